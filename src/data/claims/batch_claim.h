// A claim of many scattered records, in one round trip.
#pragma once

#include <map>
#include <set>

#include "data/claims/claimant.h"

namespace epocharray {

/// An ordinary claim visits its extents one after another, so that claims can wait for each other
/// without deadlock. A batch asks all of its arbiters at once. They grant it tentatively, and let
/// it wait for other claims only until a short timeout. If the timeout expires, or if the batch has
/// to give way to another claim, the batch is withdrawn. The caller then pauses, and tries again
/// with a longer timeout. A batch waits only if it really overlaps another claim, or needs a
/// recall.
///
/// It needs no delegation and locks no claim state: the arbiters record all of it. Use it on the
/// loop.
class BatchClaim {
 public:
  /// See Claimant::begin_batch.
  BatchClaim(Context& context, Peers& peers, const Layout& layout, Claimant& claimant, uint32_t id,
             int tries);

  /// Adds tentative claims of one extent each. After a failure, the batch can only be withdrawn.
  Task<> add(std::span<const Claim> claims);
  bool has_failed() const { return has_failed_; }
  /// Empty if the batch has merely timed out or given way, and so can be tried again.
  const std::optional<Refusal>& refusal() const { return refusal_; }

  /// Keeps or withdraws the whole batch. The task does not use this object, and the caller need not
  /// wait for it: until it arrives, a claim that overlaps these bytes waits at the arbiter.
  Task<> resolve(bool keep);
  /// How long to wait before the next try.
  Duration pause() const { return std::chrono::microseconds(timeout_us_) / 8; }

 private:
  using ExtentsByArbiter = std::map<WorkerId, std::set<ExtentId>>;

  Task<> ask(WorkerId arbiter, wire::Request request);
  static Task<> send_resolutions(Loop& loop, Peers& peers, ExtentsByArbiter extents,
                                 wire::ResolveBatch resolution);

  Context& context_;
  Peers& peers_;
  const Layout& layout_;
  Claimant& claimant_;
  const uint32_t id_;
  const uint32_t timeout_us_;
  ExtentsByArbiter extents_;
  bool has_failed_ = false;
  std::optional<Refusal> refusal_;
};

}  // namespace epocharray
