#include "data/claims/extent_case.h"

#include <algorithm>

#include "base/check.h"

namespace epocharray {
namespace {

/// Among workers that write at random, so many neighbours are seldom all of one worker.
constexpr uint32_t kClaimsForNeighbourhood = 6;

}  // namespace

ClaimMap::Claimant ExtentCase::number_of(WorkerId worker) const {
  return static_cast<ClaimMap::Claimant>(std::ranges::find(claimants_, worker) -
                                         claimants_.begin() + 1);
}

ClaimMap::Claimant ExtentCase::enrol(WorkerId worker) {
  const ClaimMap::Claimant number = number_of(worker);
  if (number > claimants_.size()) claimants_.push_back(worker);
  return number;
}

bool ExtentCase::may_be_delegated_to(WorkerId worker) const {
  const bool is_alone = claimants_.size() == 1 && claimants_[0] == worker && !was_recalled_;
  return is_free() || (delegate == WorkerId::none && is_alone);
}

void ExtentCase::end_delegation(const IntervalSet& claimed) {
  EA_CHECK(delegate != WorkerId::none && recalling);
  if (!claimed.empty()) claimed_.add(claimed, enrol(delegate));
  was_recalled_ = !claimants_.empty();
  delegate = WorkerId::none;
  recalling = false;
}

// ---- Claims

std::optional<wire::Grant> ExtentCase::judge(WorkerId claimant, const IntervalSet& bytes,
                                             std::optional<uint32_t> tentative_id) {
  // No other worker may be writing these bytes without this arbiter's knowledge.
  EA_CHECK(!recalling && (delegate == WorkerId::none || delegate == claimant));
  EA_CHECK(std::ranges::none_of(loans, [&](const Loan& loan) {
    return loan.worker != claimant && loan.bytes.first_overlap(bytes);
  }));
  wire::Grant grant;
  if (const auto conflict = claimed_.first_conflict(bytes, number_of(claimant))) {
    grant.set_verdict(wire::Grant::REFUSED);
    grant.set_rival(raw(claimants_[conflict->claimant - 1]));
    grant.set_overlap_begin(conflict->bytes.begin);
    grant.set_overlap_end(conflict->bytes.end);
    return grant;
  }
  if (meets_tentative(claimant, bytes)) return std::nullopt;
  const ClaimMap::Claimant number = enrol(claimant);
  if (!tentative_id) {
    claimed_.add(bytes, number);
  } else if (const auto own = find_tentative(claimant, *tentative_id); own != tentative_.end()) {
    own->bytes.add(bytes);
  } else {
    tentative_.push_back({claimant, *tentative_id, bytes});
  }
  grant.set_verdict(wire::Grant::GRANTED);
  grant.set_placement(proposal.packed());
  return grant;
}

bool ExtentCase::meets_batch_of_lower_id(WorkerId claimant, const IntervalSet& bytes) const {
  return std::ranges::any_of(tentative_, [&](const Tentative& rival) {
    return rival.id != kOrdinaryClaim && rival.worker < claimant &&
           rival.bytes.first_overlap(bytes);
  });
}

bool ExtentCase::meets_tentative(WorkerId claimant, const IntervalSet& bytes) const {
  return std::ranges::any_of(tentative_, [&](const Tentative& rival) {
    return rival.worker != claimant && rival.bytes.first_overlap(bytes);
  });
}

std::vector<ExtentCase::Tentative>::iterator ExtentCase::find_tentative(WorkerId worker,
                                                                        uint32_t id) {
  return std::ranges::find_if(
      tentative_, [&](const Tentative& one) { return one.worker == worker && one.id == id; });
}

void ExtentCase::settle(WorkerId claimant, uint32_t tentative_id, bool keep) {
  const auto settled = find_tentative(claimant, tentative_id);
  if (settled == tentative_.end()) return;
  if (keep) claimed_.add(settled->bytes, enrol(claimant));
  tentative_.erase(settled);
}

IntervalSet ExtentCase::writable_by(WorkerId worker, Interval window) const {
  if (delegate == worker) return IntervalSet({0, window.size()});
  IntervalSet bytes = claimed_.bytes_of(number_of(worker), window).slice(window);
  for (const Tentative& own : tentative_) {
    if (own.worker == worker) bytes.add(own.bytes.slice(window));
  }
  for (const Loan& own : loans) {
    if (own.worker == worker) bytes.add(own.bytes.slice(window));
  }
  return bytes;
}

// ---- Loans

ExtentCase::Loan* ExtentCase::new_loan(WorkerId borrower) {
  auto loan = std::ranges::find(loans, borrower, &Loan::worker);
  if (loan == loans.end()) loan = loans.insert(loans.end(), {borrower});
  if (loan->recalling) return nullptr;
  return &*loan;
}

Interval ExtentCase::lend_neighbourhood(WorkerId borrower, Interval claimed,
                                        uint32_t extent_bytes) {
  const auto [room, own, own_bytes] =
      claimed_.neighbourhood_of(claimed, number_of(borrower), extent_bytes);
  if (own_bytes / kClaimsForNeighbourhood < claimed.size()) return {};
  // The neighbours may be coming this way, and get half of each gap.
  Interval lent{own.begin - std::min(own.size(), (own.begin - room.begin + 1) / 2),
                own.end + std::min(own.size(), (room.end - own.end + 1) / 2)};
  const auto leave_out = [&](const auto& rival) {
    if (rival.worker == borrower) return;
    for (const Interval held : rival.bytes) {
      if (held.begin < claimed.begin) lent.begin = std::max(lent.begin, held.end);
      if (held.begin >= claimed.begin) lent.end = std::min(lent.end, held.begin);
    }
  };
  std::ranges::for_each(tentative_, leave_out);
  std::ranges::for_each(loans, leave_out);
  Loan* const loan = new_loan(borrower);
  if (loan == nullptr) return {};
  loan->bytes = IntervalSet(lent);
  return lent;
}

uint32_t ExtentCase::lend(WorkerId borrower, const IntervalSet& wanted, uint32_t extent_bytes) {
  Loan* const loan = new_loan(borrower);
  if (loan == nullptr) return 0;
  const auto conflict = claimed_.first_conflict(wanted, number_of(borrower));
  uint32_t limit = conflict ? conflict->bytes.begin : extent_bytes;
  const auto stop_at = [&](const auto& rival) {
    if (rival.worker == borrower) return;
    if (const auto overlap = rival.bytes.first_overlap(wanted)) {
      limit = std::min(limit, overlap->begin);
    }
  };
  std::ranges::for_each(tentative_, stop_at);
  std::ranges::for_each(loans, stop_at);
  loan->bytes = wanted.slice({0, limit});
  return limit;
}

void ExtentCase::end_loan(WorkerId borrower, const IntervalSet& drawn, bool ends_recall) {
  if (claimed_.first_conflict(drawn, number_of(borrower)) || meets_tentative(borrower, drawn)) {
    throw Malformed("loan");
  }
  claimed_.add(drawn, enrol(borrower));
  const auto loan = std::ranges::find(loans, borrower, &Loan::worker);
  if (loan == loans.end()) return;
  loan->bytes = {};
  if (ends_recall || !loan->recalling) loans.erase(loan);
}

// ---- Its memory

size_t ExtentCase::heap_bytes() const {
  size_t bytes = claimed_.heap_bytes() + claimants_.capacity() * sizeof(WorkerId) +
                 tentative_.capacity() * sizeof(Tentative) + loans.capacity() * sizeof(Loan);
  for (const Tentative& one : tentative_) bytes += one.bytes.heap_bytes();
  for (const Loan& one : loans) bytes += one.bytes.heap_bytes();
  return bytes;
}

std::string ExtentCase::pack() const {
  Packer packer;
  packer.number(proposal.packed()).number(raw(delegate)).number(was_recalled_);
  packer.number(claimants_.size());
  for (const WorkerId worker : claimants_) packer.number(raw(worker));
  claimed_.pack(packer);
  packer.number(tentative_.size());
  for (const Tentative& one : tentative_) {
    packer.number(raw(one.worker)).number(one.id).set(one.bytes);
  }
  packer.number(loans.size());
  for (const Loan& one : loans) packer.number(raw(one.worker)).set(one.bytes);
  return packer.finish();
}

ExtentCase ExtentCase::unpack(std::string_view bytes) {
  Unpacker packed(bytes);
  const auto worker = [&] { return static_cast<WorkerId>(packed.number()); };
  ExtentCase extent;
  extent.proposal = Placement::unpack(packed.number());
  extent.delegate = worker();
  extent.was_recalled_ = packed.flag();
  extent.claimants_.resize(packed.number());
  std::ranges::generate(extent.claimants_, worker);
  extent.claimed_ = ClaimMap::unpack(packed);
  extent.tentative_.resize(packed.number());
  for (Tentative& one : extent.tentative_) one = {worker(), packed.number(), packed.set()};
  extent.loans.resize(packed.number());
  for (Loan& one : extent.loans) one = {worker(), packed.set()};
  return extent;
}

}  // namespace epocharray
