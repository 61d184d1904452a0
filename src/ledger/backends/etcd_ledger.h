#pragma once

#include "base/settings.h"
#include "io/ledger.h"
#include "ledger/agent/cluster_status.h"
#include "ledger/backends/etcd_client.h"

namespace epocharray {

/// Another way than etcd by which bases come and go, in the form of `RecordSplit::base`.
struct BaseRoute {
  /// Returns the base with this id, or else an empty string. The caller has `held`.
  std::function<Task<std::string>(uint64_t id, const std::string& held)> fetch;
  /// Gets the base in force, after each read that finds a new record.
  std::function<void(std::string_view base)> note;
};

/// The ledger of a job on several hosts. The record is in two keys (record_split.h), and its
/// version is the revision of the delta's last change. As `open_ledger`; throws UsageError for a
/// bad URL.
std::unique_ptr<Ledger> open_etcd_ledger(RealLoop& loop, const Settings& settings,
                                         BaseRoute route = {});

// For the launchers. `prefix` is that of one ledger's keys.

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdMember, id, host, learner, rack)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterStatus, members, tolerance, healthy_voters,
                                                hosts_down, replacing, spreading, reconfiguring,
                                                tentative, wants_seven, term)
constexpr const char* kStatusKey = "/status";
/// Where a worker asks its launcher for the client URLs of etcd's voters.
constexpr const char* kEndpointsPath = "/endpoints";

/// Throws unless the key is still at `revision`.
Task<> write_cluster_status(EtcdClient& client, std::string prefix, uint64_t revision,
                            ClusterStatus status);
/// Throws if the status is damaged, and the client then moves on to another member.
Task<StatusReading> read_cluster_status(EtcdClient& client, std::string prefix);
/// Empty if there is none.
Task<std::string> read_etcd_record(EtcdClient& client, std::string prefix);
/// What one member holds, at its latest revision unless another is given.
struct LedgerKeys {
  uint64_t revision = 0;
  /// Of the status and the record.
  uint64_t digest = 0;
  /// Nothing if either is damaged. Empty if there is no record yet.
  std::optional<std::string> record;
};
Task<LedgerKeys> read_ledger_keys(EtcdClient& client, std::string prefix, uint64_t revision);
/// The request for "kv/txn" that gives a new prefix its status, and its record unless that is
/// empty. It is harmless to repeat.
Json create_ledger_request(const std::string& prefix, const ClusterStatus& status,
                           std::string_view record, uint64_t random);

}  // namespace epocharray
