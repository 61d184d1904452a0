// The writer's side of claims.
#pragma once

#include <span>

#include "cluster/ownership/placer.h"
#include "data/claims/claim_map.h"
#include "data/claims/strides.h"
#include "rpc/peers.h"
#include "storage/spill/extent_table.h"

namespace epocharray {

class BatchClaim;

/// The same bytes of each of `extents` consecutive extents.
struct Claim {
  ExtentId first{};
  IntervalSet bytes;
  uint64_t extents = 1;
};

/// One of an extent's two copies.
enum class Copy { owner, backup };

/// Why a claim was refused.
struct Refusal {
  ExtentId extent{};
  Interval bytes;
  WorkerId rival{};

  static Refusal of(ExtentId extent, const wire::Grant& grant) {
    return {
        extent, {grant.overlap_begin(), grant.overlap_end()}, static_cast<WorkerId>(grant.rival())};
  }
};

/// It keeps a *claim state* for each extent. A claim is resolved in that claim state alone if the
/// extent is delegated to this worker, or the bytes are locked ahead by it; otherwise it goes to
/// the Arbiter.
///
/// A claim takes its extents in ascending order, and keeps each claim state locked until it has
/// them all. Until then it is tentative: a recall waits for the lock, and a rival at the arbiter
/// waits for the claim to be resolved. Since every wait is for a higher extent, none can be
/// circular.
///
/// It lives for one epoch, on the loop.
class Claimant {
  struct ClaimState {
    /// What this worker has claimed, batches aside. What the arbiter knows too only saves
    /// messages, and is not packed if it is much.
    ClaimMap bytes;
    IntervalSet lock_ahead;
    /// The arbiter has yet to hear of the claims in here. That outlasts a recall, since the next
    /// claim may overtake the recall's reply, and so has to say it again.
    Interval lock_ahead_span;
    Placement proposal;  // The one that was accepted, if nobody owns the extent.
    WorkerId preferred_owner = WorkerId::none;
    WorkerId reader = WorkerId::none;  // Its machine should get the backup.
    bool delegated = false;
    bool asked = false;  // The arbiter has answered before, so asking for the delegation is futile.
    bool has_claimed = false;  // So `proposal` can no longer change.
    bool locked = false;
    bool tentative = false;  // The arbiter waits to hear whether the claim under way succeeds.

    /// Whether these bytes can be claimed without a message.
    bool allows(Interval wanted) const;
    IntervalSet used() const;
    size_t heap_bytes() const { return bytes.heap_bytes() + lock_ahead.heap_bytes(); }
    std::string pack() const;
    static ClaimState unpack(std::string_view bytes);
  };

 public:
  using OpenClaimState = ExtentTable<ClaimState>::Handle;

  Claimant(Context& context, Peers& peers, const Layout& layout, Placer& placer,
           const TableSpace& space);

  /// All or nothing. The extents must ascend. Cancel it only together with the epoch. The array's
  /// records end at `used_bytes` of each block.
  Task<std::optional<Refusal>> claim(std::span<const Claim> claims, uint32_t used_bytes);
  /// The same, if it needs no wait. Otherwise false, and nothing has happened.
  bool try_claim(ExtentId extent, Interval bytes, uint32_t used_bytes);
  /// Asks for those delegations that are free, with one request to each arbiter.
  Task<> ask_for_delegations(std::vector<ExtentId> extents);
  /// Has an effect only if this worker goes on to propose the extent's placement.
  Task<> prefer(ExtentId extent, Copy copy, WorkerId worker);
  Task<> answer_recall(Incoming call);
  /// See ExtentTable::close.
  Task<> close() { return states_.close(); }

  /// `tries` is how often the same batch has been withdrawn before.
  BatchClaim begin_batch(int tries);
  /// A batch was granted bytes in an extent that nobody owns yet, and that will lie there.
  Task<> note_placement(ExtentId extent, Placement placement);

  /// Keeps the extent's claim state in memory, for the three calls below.
  Task<OpenClaimState> open(ExtentId extent) { return states_.open(extent); }
  /// Of an extent in which this worker has claimed something, and whose claim state is open.
  Placement placement_of(ExtentId extent) const;
  /// If so, nobody else has claimed anything in it. False if its claim state is not open.
  bool is_delegated(ExtentId extent) const;
  bool has_preferred_owner(ExtentId extent) const;

 private:
  Task<> ask_for_delegations(std::span<const Claim> claims);
  Task<> ask_one_arbiter(WorkerId arbiter, std::vector<ExtentId> extents);
  Task<std::optional<Refusal>> lock(ExtentId extent, const IntervalSet& bytes, bool is_last,
                                    Strides::Guess guess);
  Task<std::optional<Refusal>> ask_arbiter(ExtentId extent, ClaimState& state,
                                           const IntervalSet& bytes, bool is_last,
                                           Strides::Guess guess);
  Task<> conclude(std::span<const Claim> claims, std::optional<ExtentId> refused_at);
  Task<> resolve(ExtentId extent, OpenClaimState state, bool keep);
  void enter(ClaimState& state, Interval bytes);
  void unlock(ClaimState& state);
  wire::ExtentRequest extent_request_for(ExtentId extent, const ClaimState& state);
  void note_grant(ClaimState& state, const wire::ExtentRequest& extent_request,
                  const wire::Grant& grant);
  void count_round_trip(WorkerId arbiter);

  Context& context_;
  Peers& peers_;
  const Layout& layout_;
  Placer& placer_;
  Strides strides_;
  ExtentTable<ClaimState> states_;
  Signal unlocked_;
  uint32_t batches_ = 0;
};

}  // namespace epocharray
