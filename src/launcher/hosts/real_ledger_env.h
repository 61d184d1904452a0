// Implements `LedgerEnv` with HTTPS, this host's disk and a real etcd.
#pragma once

#include <set>

#include "base/settings.h"
#include "launcher/hosts/etcd_process.h"
#include "ledger/backends/etcd_client.h"

namespace epocharray {

/// What a launcher serves to other launchers: its status, without and with its disks.
constexpr std::string_view kLauncherPath = "/launcher";
constexpr std::string_view kLauncherWithDisksPath = "/launcher/disks";
/// It is followed by the index of a disk.
constexpr std::string_view kWholeDiskPath = "/launcher/disks/";
/// Any of them may be followed by this, and the asker's --dir in base 64.
constexpr char kFolderMark = '?';
std::string encode_status(const LauncherStatus& status);

/// Whether `other` is a host's folder that belongs to that ledger, and is not `own`.
bool is_another_folder_of(uint64_t ledger, const std::filesystem::path& other,
                          const std::filesystem::path& own);

class RealLedgerEnv final : public LedgerEnv {
 public:
  /// `workers` are this host's. If their settings have etcd endpoints, those are a site's. All
  /// arguments must outlive it. Throws UsageError.
  RealLedgerEnv(RealLoop& loop, const HostList& hosts, const std::vector<Settings>& workers,
                const std::filesystem::path& folder, bool may_discard_binding);
  ~RealLedgerEnv() override;

  /// Tells a worker where the ledger is.
  void point_at(const LedgerBinding& binding, Settings& settings) const;
  /// Writes ledger.json again if someone has removed or emptied it.
  void restore(const LedgerBinding& binding);
  /// Whether the host has refused the last poll's connection, and so is up but has no launcher.
  bool has_refused(const std::string& host) const { return refusing_.contains(host); }
  /// As in LauncherStatus, but only of this host. `dir` is its --dir, and `other_dir` another's.
  std::string find_second_folder(uint64_t ledger, const std::filesystem::path& dir,
                                 const std::filesystem::path& other_dir) const;
  /// A key of the launchers' own, beside the ledger's record. One that is missing reads as empty.
  /// These throw std::runtime_error.
  struct Key {
    std::string value;
    uint64_t revision = 0;
  };
  Task<> write_key(const LedgerBinding& binding, std::string key, std::string value);
  Task<bool> write_key_if_unchanged(const LedgerBinding& binding, std::string key,
                                    uint64_t revision, std::string value);
  Task<Key> read_key(const LedgerBinding& binding, std::string key);

  void log(LogLevel level, std::string_view message) override;
  Task<std::vector<LauncherStatus>> poll(std::vector<std::string> hosts,
                                         PollOptions options) override;
  Found examine_folder() override;
  Found examine_disks() override;
  void save(const LedgerBinding& binding) override;
  MemberState member_state() const override;
  void note_healthy() override { member_->note_healthy(); }
  std::string member_trouble() const override { return member_ ? member_->trouble() : ""; }
  bool healthy_process_runs() const override { return member_->healthy_process_runs(); }
  LogEnd log_end() override { return member_->log_end(); }
  bool member_has_crashed() const override { return member_->has_crashed(); }
  void start_member(const std::vector<EtcdMember>& cluster) override { member_->start(cluster); }
  void erase_member() override;
  void suspect_database() override { member_->suspect_database(); }
  Task<LedgerBinding> create_ledger(ClusterStatus status, std::string record) override;
  EtcdApi& etcd(const LedgerBinding& binding) override;
  EtcdApi& local_etcd(uint64_t ledger) override;
  Task<std::optional<Sample>> sample(std::string host, uint64_t ledger, uint64_t revision) override;
  std::vector<Summary> summarize_disks() override;
  Rebuilt plan_rebuild(const std::vector<std::string>& disks) override;

 private:
  class Api;
  Task<> ask(std::string host, PollOptions options, std::optional<LauncherStatus>& answer);
  LedgerBinding read_binding() const;
  std::vector<std::string> endpoints_of(const LedgerBinding& binding) const;

  RealLoop& loop_;
  const HostList& hosts_;
  const std::vector<Settings>& workers_;
  const Settings& settings_;
  const std::filesystem::path binding_file_;
  const bool may_discard_binding_;
  HttpClient http_;
  std::set<std::string> refusing_;
  /// Nothing if the ledger is in a site's etcd.
  std::optional<EtcdProcess> member_;
  std::unique_ptr<Api> any_voter_;
  bool has_chosen_voter_ = false;
  std::unique_ptr<Api> own_member_;
  /// By host, so that each keeps its connection.
  std::map<std::string, std::unique_ptr<Api>> single_members_;
};

}  // namespace epocharray
