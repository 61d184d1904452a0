// The arbiter's side of claims: who may write which bytes of an extent in this epoch.
#pragma once

#include "claims/extent_table.h"
#include "membership/peers.h"
#include "ownership/layout.h"

namespace epocharray {

/// The owner; or, for an extent that nobody owns, a member chosen by hash.
WorkerId arbiter_of(ExtentId extent, const Layout& layout);

/// An extent is *free*, then *delegated* to its first claimant, who keeps its own books. A second
/// claimant makes the arbiter recall those books, and the extent is *contested* from then on:
/// every claim is judged here. If the books come back empty, it is simply free again.
///
/// In a contested extent a claimant may get a *loan* of bytes that it expects to claim next, and
/// that nobody else has or was lent. It draws on them without a message. A loan refuses nobody: a
/// claim that meets it waits until the borrower has said what it drew.
class Arbiter {
 public:
  Arbiter(Context& context, Peers& peers, const Layout& layout, const TableSpace& space);

  Task<> delegate(Incoming call);
  Task<> claim(Incoming call);
  Task<> settle(Incoming call);
  Task<> close() { return cases_.close(); }

 private:
  struct Holder {
    WorkerId worker{};
    IntervalSet bytes;
    IntervalSet tentative;
    IntervalSet loan;
    /// Only while the case is open. Meanwhile it gets no new loan, which the reply would not cover.
    bool recalling = false;

    void end_loan(const IntervalSet& drawn);
  };
  struct Case {
    Placement proposal;  // The delegate's, if nobody owns the extent.
    WorkerId delegate = WorkerId::none;
    bool recalling = false;       // Only while it is open.
    std::vector<Holder> holders;  // Not empty once it is contested.

    bool is_free() const { return delegate == WorkerId::none && holders.empty(); }
    Holder& holder(WorkerId worker);
    size_t heap_bytes() const;
    std::string pack() const;
    static Case unpack(std::string_view bytes);
  };

  wire::Grant grant_delegation(Case& extent, const wire::Wish& wish, WorkerId claimant) const;
  Task<> recall(ExtentId id, Case& extent);
  bool recall_loans(ExtentId id, Case& extent, WorkerId claimant, const IntervalSet& bytes);
  Task<> recall_loan(ExtentId id, WorkerId borrower);
  Task<IntervalSet> ask_what_was_claimed(ExtentId id, WorkerId worker);
  static std::optional<wire::Grant> judge(Case& extent, WorkerId claimant, const IntervalSet& bytes,
                                          bool tentative);
  uint32_t lend(Case& extent, WorkerId claimant, const IntervalSet& wanted);

  Context& context_;
  Peers& peers_;
  const Layout& layout_;
  Scope& scope_;
  const uint32_t extent_bytes_;
  ExtentTable<Case> cases_;
  Signal changed_;
};

}  // namespace epocharray
