// Implements `LedgerEnv` with HTTPS, this host's disk and a real etcd.
#pragma once

#include <set>

#include "base/settings.h"
#include "launcher/hosts/etcd_process.h"
#include "launcher/hosts/host_folder.h"
#include "ledger/backends/etcd_client.h"

namespace epocharray {

/// A poll is the path of a request, and its answer is the body of the response.
LedgerEnv::PollOptions parse_poll(std::string_view path);
std::string encode_status(const LauncherStatus& status);

class RealLedgerEnv final : public LedgerEnv {
 public:
  /// All arguments must outlive it. Throws UsageError.
  RealLedgerEnv(RealLoop& loop, const HostList& hosts, const Settings& settings,
                HostFolder& folder);
  ~RealLedgerEnv() override;

  /// Tells a worker where the ledger is.
  void point_at(const LedgerBinding& binding, Settings& settings) const;
  /// Whether the host has refused the last poll's connection, and so is up but has no launcher.
  bool has_refused(const std::string& host) const { return refusing_.contains(host); }

  /// A key of the launchers' own, beside the ledger's record. One that is missing reads as empty.
  /// These throw std::runtime_error.
  Task<> write_key(const LedgerBinding& binding, std::string key, std::string value);
  Task<std::string> read_key(const LedgerBinding& binding, std::string key);
  /// All keys that begin with `folder`, by the rest of their names.
  Task<std::map<std::string, std::string>> read_keys_in(const LedgerBinding& binding,
                                                        std::string folder);
  Task<wire::LedgerRecord> read_record(const LedgerBinding& binding);

  void log(LogLevel level, std::string_view message) override;
  Task<std::vector<LauncherStatus>> poll(std::vector<std::string> hosts,
                                         PollOptions options) override;
  HostRecord load() override { return folder_.load(); }
  void save(const HostRecord& record) override { folder_.save(record); }
  wire::Offer examine_disks() override { return folder_.examine_disks(); }
  PathChange path_change() const override { return folder_.home().path_change(); }
  bool has_gone_elsewhere(PathChange other) const override {
    return folder_.home().has_gone_elsewhere(other);
  }
  DiskStanding consult_head() override { return folder_.consult_head(); }
  void set_disks_aside() override { folder_.set_disks_aside(); }
  wire::DiskSummary in_brief(const wire::DiskSummary& disk) const override;
  OpeningPlan plan_opening(std::span<const wire::Offer> offers, const OpeningTerms& terms) override;
  MemberState member_state() const override { return member_.state(); }
  void note_healthy() override { member_.note_healthy(); }
  std::string member_trouble() const override { return member_.trouble(); }
  void start_member(const std::vector<EtcdMember>& cluster) override { member_.start(cluster); }
  void erase_member() override { member_.erase(); }
  void expect_removal_of_member(bool is_expected) override { member_.expect_removal(is_expected); }
  Task<LedgerBinding> create_ledger(ClusterStatus status, wire::LedgerRecord record) override;
  EtcdApi& etcd(const LedgerBinding& binding) override;
  EtcdApi& local_etcd(uint64_t ledger) override;
  Task<std::optional<Sample>> sample(std::string host, uint64_t ledger, uint64_t revision) override;

 private:
  class Api;
  Task<> ask(std::string host, PollOptions options, std::optional<LauncherStatus>& answer);
  Api& any_voter_of(const LedgerBinding& binding);
  std::vector<std::string> endpoints_of(const LedgerBinding& binding) const;

  RealLoop& loop_;
  const HostList& hosts_;
  const Settings& settings_;
  HostFolder& folder_;
  HttpClient http_;
  std::set<std::string> refusing_;
  EtcdProcess member_;
  std::unique_ptr<Api> any_voter_;
  uint64_t has_chosen_voter_of_ = 0;
  std::unique_ptr<Api> own_member_;
  /// By host, so that each keeps its connection.
  std::map<std::string, std::unique_ptr<Api>> single_members_;
};

}  // namespace epocharray
