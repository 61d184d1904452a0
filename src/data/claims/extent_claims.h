// What an arbiter knows of one extent, and how it decides by that. There is no I/O here.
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
  /// The id of tentative bytes that are no batch's. A worker has one such claim at a time here.
  static constexpr uint32_t kOrdinaryClaim = 0;

  struct LockAhead {
    WorkerId worker{};
    IntervalSet bytes;
    /// While a recall is unanswered the worker gets no new lock-ahead, which the reply would not
    /// cover.
    bool recalling = false;
  };

  Placement proposal;  ///< Where the extent will lie, if nobody owns it yet.
  WorkerId delegate = WorkerId::none;
  bool recalling = false;  ///< The delegation is being recalled.
  std::vector<LockAhead> lock_aheads;

  /// Whether nobody has claimed anything here, or has the delegation.
  bool is_free() const { return delegate == WorkerId::none && claimants_.empty(); }
  /// Also true if only this worker's batches have been here.
  bool may_be_delegated_to(WorkerId worker) const;
  /// Enters what the delegate has claimed.
  void end_delegation(const IntervalSet& claimed);

  /// Grants or refuses a claim that meets nobody else's lock-ahead. Nothing if the claim has to
  /// wait, because all that it meets are tentative bytes. With a `tentative_id`, which is the
  /// claimant's own choice, the grant stays tentative until `resolve`.
  std::optional<wire::Grant> decide(WorkerId claimant, const IntervalSet& bytes,
                                    std::optional<uint32_t> tentative_id);
  bool overlaps_batch_of_lower_id(WorkerId claimant, const IntervalSet& bytes) const;
  /// Keeps or withdraws the tentative bytes, if there are any.
  void resolve(WorkerId claimant, uint32_t tentative_id, bool keep);

  /// Lends `wanted` up to the first byte of it that another has or was lent, and returns that
  /// limit.
  uint32_t grant_ahead(WorkerId grantee, const IntervalSet& wanted, uint32_t extent_bytes);
  /// For a claim that was just granted. If the grantee has several times as much nearby, with
  /// nobody else in between, it is lent that stretch and some more on both sides. Else it is empty.
  Interval grant_neighbourhood(WorkerId grantee, Interval claimed, uint32_t extent_bytes);
  /// Enters what the grantee has used.
  void end_lock_ahead(WorkerId grantee, const IntervalSet& used, bool ends_recall);

  /// Bytes of the window, counted from its start, that include all which the worker has claimed,
  /// and none that another has.
  IntervalSet writable_by(WorkerId worker, Interval window) const;

  size_t heap_bytes() const;
  std::string pack() const;
  static ExtentClaims unpack(std::string_view bytes);

 private:
  /// Claimed as part of something that may yet be refused elsewhere.
  struct Tentative {
    WorkerId worker{};
    uint32_t id = 0;
    IntervalSet bytes;
  };

  /// Its place in `claimants_`, from 1 on, or the place that it would get.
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
