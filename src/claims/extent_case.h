// What an arbiter knows of one extent, and how it judges by that. There is no I/O here.
#pragma once

#include <optional>
#include <vector>

#include "base/interval_set.h"
#include "ownership/layout.h"
#include "wire/messages.pb.h"

namespace epocharray {

/// A record of the Arbiter's ExtentTable. The `recalling` flags are not packed, since whoever sets
/// one keeps the record open until it has cleared it.
struct ExtentCase {
  /// One worker's bytes in a contested extent.
  struct Stake {
    WorkerId worker{};
    IntervalSet bytes;      ///< Claimed for good.
    IntervalSet tentative;  ///< Claimed as part of something that may yet be refused elsewhere.
    IntervalSet loan;
    /// Its loan is being recalled. Meanwhile it gets no new one, which the reply would not cover.
    bool recalling = false;

    void end_loan(const IntervalSet& drawn);
    /// Keeps or withdraws the tentative bytes.
    void settle(bool keep);
  };

  Placement proposal;  ///< The delegate's, if nobody owns the extent.
  WorkerId delegate = WorkerId::none;
  bool recalling = false;     ///< The delegation is being recalled.
  std::vector<Stake> stakes;  ///< Not empty once it is contested.

  bool is_free() const { return delegate == WorkerId::none && stakes.empty(); }
  /// Makes it if there is none, which may move the others.
  Stake& stake_of(WorkerId worker);

  /// Grants or refuses a claim that meets nobody else's loan. Nothing if the claim has to wait,
  /// because all that it meets are tentative bytes.
  std::optional<wire::Grant> judge(WorkerId claimant, const IntervalSet& bytes, bool tentative);
  /// Lends `wanted` up to the first byte of it that another has or was lent, and returns that
  /// limit.
  uint32_t lend(WorkerId borrower, const IntervalSet& wanted, uint32_t extent_bytes);

  size_t heap_bytes() const;
  std::string pack() const;
  static ExtentCase unpack(std::string_view bytes);
};

}  // namespace epocharray
