#include "claims/extent_case.h"

#include <algorithm>

#include "claims/packing.h"

namespace epocharray {

void ExtentCase::Stake::end_loan(const IntervalSet& drawn) {
  bytes.add(drawn);
  loan.clear();
}

void ExtentCase::Stake::settle(bool keep) {
  if (keep) bytes.add(tentative);
  tentative.clear();
}

ExtentCase::Stake& ExtentCase::stake_of(WorkerId worker) {
  const auto found = std::ranges::find(stakes, worker, &Stake::worker);
  return found != stakes.end() ? *found : stakes.emplace_back(Stake{worker});
}

std::optional<wire::Grant> ExtentCase::judge(WorkerId claimant, const IntervalSet& bytes,
                                             bool tentative) {
  wire::Grant grant;
  bool must_wait = false;
  for (const Stake& rival : stakes) {
    if (rival.worker == claimant) continue;
    if (const std::optional<Interval> overlap = rival.bytes.first_overlap(bytes)) {
      grant.set_verdict(wire::Grant::REFUSED);
      grant.set_rival(raw(rival.worker));
      grant.set_overlap_begin(overlap->begin);
      grant.set_overlap_end(overlap->end);
      return grant;
    }
    must_wait = must_wait || rival.tentative.first_overlap(bytes);
  }
  if (must_wait) return std::nullopt;
  Stake& stake = stake_of(claimant);
  (tentative ? stake.tentative : stake.bytes).add(bytes);
  grant.set_verdict(wire::Grant::GRANTED);
  grant.set_placement(proposal.packed());
  return grant;
}

uint32_t ExtentCase::lend(WorkerId borrower, const IntervalSet& wanted, uint32_t extent_bytes) {
  Stake& stake = stake_of(borrower);
  if (stake.recalling) return 0;
  uint32_t limit = extent_bytes;
  for (const Stake& rival : stakes) {
    if (rival.worker == borrower) continue;
    for (const IntervalSet* held : {&rival.bytes, &rival.tentative, &rival.loan}) {
      if (const auto overlap = held->first_overlap(wanted)) limit = std::min(limit, overlap->begin);
    }
  }
  stake.loan = wanted.slice({0, limit});
  return limit;
}

size_t ExtentCase::heap_bytes() const {
  size_t bytes = stakes.capacity() * sizeof(Stake);
  for (const Stake& one : stakes) {
    bytes += one.bytes.heap_bytes() + one.tentative.heap_bytes() + one.loan.heap_bytes();
  }
  return bytes;
}

std::string ExtentCase::pack() const {
  Packer packer;
  packer.number(proposal.packed()).number(raw(delegate)).number(stakes.size());
  for (const Stake& one : stakes) {
    packer.number(raw(one.worker)).set(one.bytes).set(one.tentative).set(one.loan);
  }
  return packer.finish();
}

ExtentCase ExtentCase::unpack(std::string_view bytes) {
  Unpacker packed(bytes);
  ExtentCase extent{Placement::unpack(packed.number()), static_cast<WorkerId>(packed.number())};
  extent.stakes.resize(packed.number());
  for (Stake& one : extent.stakes) {
    one = {static_cast<WorkerId>(packed.number()), packed.set(), packed.set(), packed.set()};
  }
  return extent;
}

}  // namespace epocharray
