// What a launcher tells any holder of the secret who asks. It is all that launchers say to each
// other: each decides for itself what to do about it.
#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "hosts/host_list.h"
#include "https/http_client.h"

namespace epocharray {

enum class MemberState {
  none,  ///< Or one that keeps failing.
  held,  ///< See comeback.h.
  running
};

struct Inventory {
  std::string host;
  /// The ledger that it follows, or 0.
  uint64_t ledger = 0;
  /// It has taken that ledger for its store's (ledger_memory.h).
  bool adopted = false;
  /// It has started that ledger itself, which is not yet fit to adopt.
  bool founding = false;
  /// It has heard of a ledger that may be its store's, or only an earlier job's (elders.h).
  bool undecided = false;
  /// Its folder holds workers' data.
  bool has_data = false;
  /// It has at most heard of a store: it has no data and no member, and has found no ledger usable.
  bool holds_nothing = false;
  /// Ledgers of which every host was found to hold nothing (ledger_search.h).
  std::set<uint64_t> vanished_ledgers;
  /// Its member of the ledger, and while that is held, the term and index at which its log ends.
  MemberState member = MemberState::none;
  std::pair<uint64_t, uint64_t> last_entry;
  /// It found that member's folder to be a copy, or to have been put back.
  bool had_old_member = false;
  /// The client URLs of that ledger's members, as last seen.
  std::vector<std::string> endpoints;
  /// Its workers are running, or are yet to start.
  bool busy = false;
  /// It knows that its job has ended or failed, though its workers may still be running.
  bool job_is_over = false;
  /// Since the launcher was started.
  int64_t age_ms = 0;
  /// Since it first started its workers, or 0.
  int64_t workers_age_ms = 0;
  /// By the clock of whoever asked. Not sent.
  Time heard_at{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Inventory, host, ledger, adopted, founding, undecided, has_data,
                                   holds_nothing, vanished_ledgers, member, last_entry,
                                   had_old_member, endpoints, busy, job_is_over, age_ms,
                                   workers_age_ms)

/// Asks other launchers. Use it on the loop.
class Surveyor {
 public:
  static constexpr Duration kPatience = std::chrono::seconds(1);

  Surveyor(RealLoop& loop, const HostList& hosts, const Tls& tls);

  /// Returns those that answered, in order. Takes twice `patience` at most for every 128 hosts.
  Task<std::vector<Inventory>> survey(std::vector<std::string> hosts,
                                      Duration patience = kPatience);

 private:
  Task<> ask(std::string host, Duration patience, std::optional<Inventory>& answer);

  RealLoop& loop_;
  const HostList& hosts_;
  HttpClient http_;
};

}  // namespace epocharray
