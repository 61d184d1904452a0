// What a worker does while a generation is running without it.
#pragma once

#include <set>

#include "io/network.h"
#include "ledger/record/ledger_client.h"

namespace epocharray {

/// A joiner costs the job no abort. It notes its name in the ledger, and the next commit admits it.
/// Each of the two public tasks takes one step, based on the record as last read, and is called
/// again and again.
class Joiner {
 public:
  Joiner(Context& context, LedgerClient& ledger, Network& network)
      : context_(context), ledger_(ledger), network_(network) {}

  Task<> ask_to_join();
  /// A worker that was excluded joins no generation for a while. That time doubles with each
  /// back-off.
  bool is_backing_off() const { return context_.loop.now() < back_off_until_; }
  /// A few of the processes that have not answered the last probes. They keep this worker out of a
  /// view change in which they register (`leave_out_unfit`).
  const std::vector<uint64_t>& unreached() const { return unreached_processes_; }
  void forget_probes() { unreached_processes_.clear(); }

  /// If all members die, only a joiner is left to start a view change. But a joiner that merely
  /// can't reach the members must not abort them. So it asks through the ledger whether they are
  /// alive, with a *liveness probe*.
  ///
  /// `pause` is the time between two calls. Only those pauses count as waiting, so that an outage
  /// of the ledger is not held against the members.
  Task<bool> members_are_gone(Duration pause);
  /// Whether a member of the running generation has answered a probe that this worker has seen.
  bool members_have_answered() const;

 private:
  void back_off_if_excluded();
  bool must_wait_for_listed_host();
  Task<> try_links();

  Context& context_;
  LedgerClient& ledger_;
  Network& network_;

  Generation excluded_from_{};
  Time back_off_until_{};

  Generation tried_links_in_{};
  std::set<std::string> unreached_;  // The addresses that have not answered.
  std::vector<uint64_t> unreached_processes_;
  Time next_try_of_links_{};

  Generation judged_list_in_{};
  std::string why_kept_out_;

  Generation probed_in_{};
  uint64_t liveness_probe_ = 0;    // The last one seen, or 0 for none,
  Duration liveness_probe_age_{};  // and for how long this worker has been seeing it.
};

}  // namespace epocharray
