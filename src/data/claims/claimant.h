// The writer's side of claims.
#pragma once

#include <span>

#include "cluster/ownership/placer.h"
#include "data/claims/claim_map.h"
#include "data/claims/expected_claims.h"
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

/// Keeps a *claim state* for each extent. A claim is granted from that state alone, without a
/// message, if the extent is delegated to this worker, or if this worker has already claimed the
/// bytes or locked them ahead. Otherwise the claim goes to the Arbiter.
///
/// A claim takes its extents in ascending order, and keeps each claim state locked until it has all
/// of the extents. Until then the claim is tentative: a recall waits for the lock, and a rival
/// claim waits at the arbiter until this claim is resolved. Since a claim only ever waits for a
/// higher extent than those it holds, the waits can't form a cycle.
///
/// It lives for one epoch, on the loop.
class Claimant {
  struct ClaimState {
    /// What this worker has claimed, except in batches. Claims that the arbiter knows of are kept
    /// here only to save messages, so `pack` leaves them out if they take much memory.
    ClaimMap bytes;
    /// The latest lock-ahead, whose claims the arbiter may not know yet. A recall does not clear
    /// it: this worker's next claim may overtake the reply to the recall, and so must report the
    /// used bytes again.
    IntervalSet lock_ahead;
    bool is_lock_ahead_recalled = false;
    ExpectedClaims expected;       // It is not packed.
    bool is_asking_ahead = false;  // Whoever sets it keeps the state open.
    /// The lock's holder only asks to widen the lock-ahead, which can therefore still be used.
    bool is_widening = false;
    Placement proposal;  // The placement that was accepted, if nobody owns the extent.
    Placement moved_to;  // Where this worker has moved the extent, as its delegate.
    WorkerId preferred_owner = WorkerId::none;
    WorkerId reader = WorkerId::none;  // The backup should be on the reader's machine.
    bool delegated = false;
    bool is_reporting = false;  // The arbiter has yet to ask for the rest of a recalled delegation.
    bool asked = false;  // The arbiter has answered before, so asking for the delegation is futile.
    bool has_claimed = false;  // Once it is set, `proposal` can't change.
    bool locked = false;
    bool tentative = false;  // The arbiter waits to hear whether the claim under way succeeds.

    /// Whether these bytes can be claimed without a message.
    bool allows(Interval wanted) const;
    bool has_locked_ahead(Interval wanted) const {
      return !is_lock_ahead_recalled && lock_ahead.covers(wanted);
    }
    IntervalSet used() const;
    size_t heap_bytes() const {
      return bytes.heap_bytes() + lock_ahead.heap_bytes() + expected.heap_bytes();
    }
    std::string pack() const;
    static ClaimState unpack(std::string_view bytes);
  };

 public:
  using OpenClaimState = ExtentTable<ClaimState>::Handle;

  Claimant(Context& context, Peers& peers, const Layout& layout, Placer& placer,
           const TableSpace& space);

  /// Claims all of the bytes or none. The extents must be in ascending order. The task may be
  /// cancelled only when the epoch ends. The array's records end at `used_bytes` of each block.
  Task<std::optional<Refusal>> claim(std::span<const Claim> claims, uint32_t used_bytes);
  /// The fast path of `claim`. If it would have to wait, it returns false and changes nothing.
  bool try_claim(ExtentId extent, Interval bytes, uint32_t used_bytes);
  /// Asks for those delegations that are free, with one request to each arbiter.
  Task<> ask_for_delegations(std::vector<ExtentId> extents);
  /// A hint that these bytes will be claimed. It asks for them as a lock-ahead, or for the extent's
  /// delegation if that is free.
  void expect(ExtentId extent, Interval bytes);
  /// Asks for one copy of a new extent to be at `worker` (the owner), or on its machine (the
  /// backup). This has an effect only if this worker goes on to propose the extent's placement.
  Task<> prefer(ExtentId extent, Copy copy, WorkerId worker);
  Task<> prefer_backup_here(ExtentId extent) { return prefer(extent, Copy::backup, peers_.self()); }
  Task<> answer_recall(Incoming call);
  /// See ExtentTable::close.
  Task<> close() { return states_.close(); }

  /// `tries` is how often the same batch has been withdrawn before.
  BatchClaim begin_batch(int tries);
  /// Notes the placement that an arbiter reported when it granted a batch bytes of a new extent.
  Task<> note_placement(ExtentId extent, Placement placement);

  /// Keeps the extent's claim state in memory, for the calls below.
  Task<OpenClaimState> open(ExtentId extent) { return states_.open(extent); }
  /// This worker must have claimed something in the extent, and its claim state must be open.
  Placement placement_of(ExtentId extent) const;
  /// If the extent is delegated to this worker, no other worker has claimed anything in it. Returns
  /// false if the claim state is not open.
  bool is_delegated(ExtentId extent) const;
  bool has_preferred_owner(ExtentId extent) const;
  /// The extent must be delegated to this worker. A recall passes its new placement on.
  void note_move(ExtentId extent, Placement placement);

 private:
  Task<> ask_for_delegations(std::span<const Claim> claims);
  Task<> ask_one_arbiter(WorkerId arbiter, std::vector<ExtentId> extents);
  Task<std::optional<Refusal>> lock(ExtentId extent, const IntervalSet& bytes, bool is_last,
                                    Strides::Guess guess);
  Task<std::optional<Refusal>> ask_in_pieces(ExtentId extent, ClaimState& state,
                                             const IntervalSet& bytes);
  Task<std::optional<Refusal>> ask_arbiter(ExtentId extent, ClaimState& state,
                                           const IntervalSet& bytes, bool is_last,
                                           IntervalSet wanted);
  Task<> ask_ahead_for_ever();
  Task<> ask_ahead(ExtentId extent, OpenClaimState state);
  static wire::Reply report_piece(ClaimState& state, uint32_t from);
  Task<> conclude(std::span<const Claim> claims, std::optional<ExtentId> refused_at);
  Task<> resolve(ExtentId extent, OpenClaimState state, bool keep);
  void enter(ExtentId extent, ClaimState& state, Interval bytes);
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
  Scope& scope_;
  /// For `ask_ahead_for_ever`. Without bytes, it only says that a request may be due.
  std::vector<std::pair<ExtentId, Interval>> hints_;
  size_t requests_ahead_ = 0;
  Signal may_ask_ahead_;
};

}  // namespace epocharray
