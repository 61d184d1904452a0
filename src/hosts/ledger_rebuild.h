// `run --rebuild-ledger`: one host's part in replacing a ledger that has lost its quorum for good.
//
// It comes before all else that a launcher does, while no member and no worker runs. Every listed
// host takes part, and shows the others how far it has got:
//
// 1. Each *examines* what it has left, and all choose the same heir (rebuild_plan.h), or refuse.
// 2. The others *step back*: they put their members aside, and forget the ledger.
// 3. The heir founds a ledger of one member that has the old record, and all have *finished*.
//
// The others then follow that ledger like any that they hear of, and its keeper grows it. It has a
// new number, so a host that returns with the old one is taken for another store's.
#pragma once

#include <map>

#include "base/settings.h"
#include "hosts/etcd_process.h"
#include "hosts/rebuild_plan.h"

namespace epocharray {

constexpr const char* kRebuildPath = "/rebuild";

/// Use it on the loop. It blocks while it reads and copies files.
class LedgerRebuild {
 public:
  /// `workers` are this host's, and `folder` has their data and its member's.
  LedgerRebuild(RealLoop& loop, const HostList& hosts, const std::vector<Settings>& workers,
                const Tls& tls, const std::filesystem::path& folder);

  /// Throws UsageError if it refuses. If it is interrupted, it may be run again.
  Task<> run(bool drop_unsettled_commit);
  /// What this host's launcher is to serve at kRebuildPath.
  std::string page() const;

 private:
  enum class Stage { started, examined, stepped_back, finished };

  Task<> examine();
  Task<> examine_member();
  Task<> read_copy_of_member();
  Task<> found_successor();
  void put_member_aside() const;
  /// Returns their remains once they have all got that far.
  Task<std::vector<Remains>> wait_for(std::vector<std::string> hosts, Stage stage);
  Task<> ask(std::string host, Stage stage, std::optional<Remains>& answer);
  /// To the member in `scratch_`, which may be still starting.
  Task<Json> call_scratch(std::string method, Json request);

  RealLoop& loop_;
  const HostList& hosts_;
  const std::vector<Settings> workers_;
  const std::filesystem::path folder_;
  Surveyor surveyor_;
  HttpClient http_;

  /// With a secret of its own, so that no old member or worker can talk to it.
  const std::string scratch_secret_;
  std::optional<EtcdProcess> scratch_;
  EtcdClient scratch_client_;

  Stage stage_ = Stage::started;
  Remains remains_;
  /// The record's keys without their prefix, and their values.
  std::map<std::string, std::string> record_;
};

}  // namespace epocharray
