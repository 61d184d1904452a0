// What an arbiter knows of one extent, and how it decides claims from that. There is no I/O here.
#pragma once

#include <optional>
#include <vector>

#include "cluster/ownership/layout.h"
#include "data/claims/claim_map.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

/// A record of the Arbiter's ExtentTable. The `recalling` flags are not packed, since whoever sets
/// one keeps the record open until it has cleared it.
class ExtentClaims {
 public:
  /// The id of a tentative claim that is not part of a batch. A worker has at most one such claim
  /// in an extent at a time.
  static constexpr uint32_t kOrdinaryClaim = 0;

  struct LockAhead {
    WorkerId worker{};
    IntervalSet bytes;
    /// While a recall is unanswered, the worker gets no new lock-ahead, because the reply to the
    /// recall would not report what was used of the new one.
    bool recalling = false;
  };

  Placement proposal;  ///< Where the extent will lie, if nobody owns it yet.
  WorkerId delegate = WorkerId::none;
  bool recalling = false;  ///< The delegation is being recalled.
  std::vector<LockAhead> lock_aheads;

  /// Whether no worker has claimed anything in the extent, and none has its delegation.
  bool is_free() const { return delegate == WorkerId::none && claimants_.empty(); }
  /// True if the extent is free, or if its only claims are batches of `worker`.
  bool may_be_delegated_to(WorkerId worker) const;
  /// A recall records what the delegate has claimed, piece by piece, and then ends the delegation.
  void add_delegates_claims(const IntervalSet& claimed);
  void end_delegation();

  /// Grants or refuses a claim, which must not overlap another worker's lock-ahead. Returns nothing
  /// if the claim has to wait, because it overlaps only tentative claims. If the claimant gives a
  /// `tentative_id`, the grant stays tentative until `resolve` is called with that id.
  std::optional<wire::Grant> decide(WorkerId claimant, const IntervalSet& bytes,
                                    std::optional<uint32_t> tentative_id);
  bool overlaps_batch_of_lower_id(WorkerId claimant, const IntervalSet& bytes) const;
  /// Keeps or withdraws the tentative bytes, if there are any.
  void resolve(WorkerId claimant, uint32_t tentative_id, bool keep);

  /// Grants a lock-ahead of `wanted`, up to the first byte that another worker has claimed or
  /// locked ahead. It spans at most kClaimPieceBytes. Returns the offset of that limit.
  uint32_t grant_ahead(WorkerId grantee, const IntervalSet& wanted, uint32_t extent_bytes);
  /// Call it for a claim that was just granted. If the grantee has claimed several times as many
  /// bytes nearby, with no other worker's claim in between, it is granted a lock-ahead of that
  /// range and of some more on both sides. Returns the lock-ahead, which is empty if there is none.
  Interval grant_neighbourhood(WorkerId grantee, Interval claimed, uint32_t extent_bytes);
  /// Ends the grantee's lock-ahead, and records the bytes that it has used as its claims.
  void end_lock_ahead(WorkerId grantee, const IntervalSet& used, bool ends_recall);

  /// The bytes of the window that the worker may have written, as offsets from the window's start.
  /// They include all of the worker's claims, and no byte that another worker has claimed.
  IntervalSet writable_by(WorkerId worker, Interval window) const;

  size_t heap_bytes() const;
  std::string pack() const;
  static ExtentClaims unpack(std::string_view bytes);

 private:
  /// Bytes that were granted to a claim which may yet be refused in another extent.
  struct Tentative {
    WorkerId worker{};
    uint32_t id = 0;
    IntervalSet bytes;
  };

  /// The worker's position in `claimants_`, counted from 1, or the position that it would get.
  ClaimMap::Claimant number_of(WorkerId worker) const;
  ClaimMap::Claimant enrol(WorkerId worker);
  /// Null while the grantee may get no lock-ahead.
  LockAhead* new_lock_ahead(WorkerId grantee);
  bool overlaps_tentative(WorkerId claimant, const IntervalSet& bytes) const;
  std::vector<Tentative>::iterator find_tentative(WorkerId worker, uint32_t id);

  std::vector<WorkerId> claimants_;
  ClaimMap claimed_;
  std::vector<Tentative> tentative_;
  bool was_recalled_ = false;  // A delegation was recalled, and had been used.
};

}  // namespace epocharray
