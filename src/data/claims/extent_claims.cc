#include "data/claims/extent_claims.h"

#include <algorithm>

#include "base/check.h"

namespace epocharray {
namespace {

/// A lock-ahead of a neighbourhood takes this many adjacent claims of one worker. If the workers
/// write at random, that seldom happens by chance.
constexpr uint32_t kClaimsForNeighbourhood = 6;

}  // namespace

ClaimMap::Claimant ExtentClaims::number_of(WorkerId worker) const {
  return static_cast<ClaimMap::Claimant>(std::ranges::find(claimants_, worker) -
                                         claimants_.begin() + 1);
}

ClaimMap::Claimant ExtentClaims::enrol(WorkerId worker) {
  const ClaimMap::Claimant number = number_of(worker);
  if (number > claimants_.size()) claimants_.push_back(worker);
  return number;
}

bool ExtentClaims::may_be_delegated_to(WorkerId worker) const {
  const bool is_alone = claimants_.size() == 1 && claimants_[0] == worker && !was_recalled_;
  return is_free() || (delegate == WorkerId::none && is_alone);
}

void ExtentClaims::add_delegates_claims(const IntervalSet& claimed) {
  if (!claimed.empty()) claimed_.add(claimed, enrol(delegate));
}

void ExtentClaims::end_delegation() {
  EA_CHECK(delegate != WorkerId::none && recalling);
  was_recalled_ = !claimants_.empty();
  delegate = WorkerId::none;
  recalling = false;
}

// ---- Claims

std::optional<wire::Grant> ExtentClaims::decide(WorkerId claimant, const IntervalSet& bytes,
                                                std::optional<uint32_t> tentative_id) {
  // No other worker may be writing these bytes without this arbiter's knowledge.
  EA_CHECK(!recalling && (delegate == WorkerId::none || delegate == claimant));
  EA_CHECK(std::ranges::none_of(lock_aheads, [&](const LockAhead& lock_ahead) {
    return lock_ahead.worker != claimant && lock_ahead.bytes.first_overlap(bytes);
  }));
  wire::Grant grant;
  if (const auto conflict = claimed_.first_conflict(bytes, number_of(claimant))) {
    grant.set_decision(wire::Grant::REFUSED);
    grant.set_rival(raw(claimants_[conflict->claimant - 1]));
    grant.set_overlap_begin(conflict->bytes.begin);
    grant.set_overlap_end(conflict->bytes.end);
    return grant;
  }
  if (overlaps_tentative(claimant, bytes)) return std::nullopt;
  const ClaimMap::Claimant number = enrol(claimant);
  if (!tentative_id) {
    claimed_.add(bytes, number);
  } else if (const auto own = find_tentative(claimant, *tentative_id); own != tentative_.end()) {
    own->bytes.add(bytes);
  } else {
    tentative_.push_back({claimant, *tentative_id, bytes});
  }
  grant.set_decision(wire::Grant::GRANTED);
  grant.set_placement(proposal.packed());
  return grant;
}

bool ExtentClaims::overlaps_batch_of_lower_id(WorkerId claimant, const IntervalSet& bytes) const {
  return std::ranges::any_of(tentative_, [&](const Tentative& rival) {
    return rival.id != kOrdinaryClaim && rival.worker < claimant &&
           rival.bytes.first_overlap(bytes);
  });
}

bool ExtentClaims::overlaps_tentative(WorkerId claimant, const IntervalSet& bytes) const {
  return std::ranges::any_of(tentative_, [&](const Tentative& rival) {
    return rival.worker != claimant && rival.bytes.first_overlap(bytes);
  });
}

std::vector<ExtentClaims::Tentative>::iterator ExtentClaims::find_tentative(WorkerId worker,
                                                                            uint32_t id) {
  return std::ranges::find_if(
      tentative_, [&](const Tentative& one) { return one.worker == worker && one.id == id; });
}

void ExtentClaims::resolve(WorkerId claimant, uint32_t tentative_id, bool keep) {
  const auto resolved = find_tentative(claimant, tentative_id);
  if (resolved == tentative_.end()) return;
  if (keep) claimed_.add(resolved->bytes, enrol(claimant));
  tentative_.erase(resolved);
}

IntervalSet ExtentClaims::writable_by(WorkerId worker, Interval window) const {
  if (delegate == worker) return IntervalSet({0, window.size()});
  IntervalSet bytes = claimed_.bytes_of(number_of(worker), window).slice(window);
  for (const Tentative& own : tentative_) {
    if (own.worker == worker) bytes.add(own.bytes.slice(window));
  }
  for (const LockAhead& own : lock_aheads) {
    if (own.worker == worker) bytes.add(own.bytes.slice(window));
  }
  return bytes;
}

// ---- Lock-aheads

ExtentClaims::LockAhead* ExtentClaims::new_lock_ahead(WorkerId grantee) {
  auto lock_ahead = std::ranges::find(lock_aheads, grantee, &LockAhead::worker);
  if (lock_ahead == lock_aheads.end())
    lock_ahead = lock_aheads.insert(lock_aheads.end(), {grantee});
  if (lock_ahead->recalling) return nullptr;
  return &*lock_ahead;
}

Interval ExtentClaims::grant_neighbourhood(WorkerId grantee, Interval claimed,
                                           uint32_t extent_bytes) {
  if (claimed.size() > kClaimPieceBytes) return {};
  const auto [room, own, own_bytes] =
      claimed_.neighbourhood_of(claimed, number_of(grantee), extent_bytes);
  if (own_bytes / kClaimsForNeighbourhood < claimed.size()) return {};
  // The workers on either side may be writing towards this one, so they are left half of each gap.
  Interval ahead{own.begin - std::min(own.size(), (own.begin - room.begin + 1) / 2),
                 own.end + std::min(own.size(), (room.end - own.end + 1) / 2)};
  ahead = {std::max(ahead.begin, claimed.begin - std::min(claimed.begin, kClaimPieceBytes)),
           std::min(ahead.end, claimed.end + kClaimPieceBytes)};
  const auto leave_out = [&](const auto& rival) {
    if (rival.worker == grantee) return;
    for (const Interval held : rival.bytes) {
      if (held.begin < claimed.begin) ahead.begin = std::max(ahead.begin, held.end);
      if (held.begin >= claimed.begin) ahead.end = std::min(ahead.end, held.begin);
    }
  };
  std::ranges::for_each(tentative_, leave_out);
  std::ranges::for_each(lock_aheads, leave_out);
  LockAhead* const lock_ahead = new_lock_ahead(grantee);
  if (lock_ahead == nullptr) return {};
  lock_ahead->bytes = IntervalSet(ahead);
  return ahead;
}

uint32_t ExtentClaims::grant_ahead(WorkerId grantee, const IntervalSet& wanted,
                                   uint32_t extent_bytes) {
  LockAhead* const lock_ahead = new_lock_ahead(grantee);
  if (lock_ahead == nullptr) return 0;
  const auto conflict = claimed_.first_conflict(wanted, number_of(grantee));
  uint32_t limit = conflict ? conflict->bytes.begin : extent_bytes;
  limit = std::min(limit, wanted.span().begin + kClaimPieceBytes);
  const auto stop_at = [&](const auto& rival) {
    if (rival.worker == grantee) return;
    if (const auto overlap = rival.bytes.first_overlap(wanted)) {
      limit = std::min(limit, overlap->begin);
    }
  };
  std::ranges::for_each(tentative_, stop_at);
  std::ranges::for_each(lock_aheads, stop_at);
  lock_ahead->bytes.add(wanted.slice({0, limit}));
  return limit;
}

void ExtentClaims::end_lock_ahead(WorkerId grantee, const IntervalSet& used, bool ends_recall) {
  if (claimed_.first_conflict(used, number_of(grantee)) || overlaps_tentative(grantee, used)) {
    throw Malformed("lock-ahead");
  }
  claimed_.add(used, enrol(grantee));
  const auto lock_ahead = std::ranges::find(lock_aheads, grantee, &LockAhead::worker);
  if (lock_ahead == lock_aheads.end()) return;
  lock_ahead->bytes = {};
  if (ends_recall || !lock_ahead->recalling) lock_aheads.erase(lock_ahead);
}

// ---- Memory and packing

size_t ExtentClaims::heap_bytes() const {
  size_t bytes = claimed_.heap_bytes() + claimants_.capacity() * sizeof(WorkerId) +
                 tentative_.capacity() * sizeof(Tentative) +
                 lock_aheads.capacity() * sizeof(LockAhead);
  for (const Tentative& one : tentative_) bytes += one.bytes.heap_bytes();
  for (const LockAhead& one : lock_aheads) bytes += one.bytes.heap_bytes();
  return bytes;
}

std::string ExtentClaims::pack() const {
  Packer packer;
  packer.number(proposal.packed()).number(raw(delegate)).number(was_recalled_);
  packer.number(claimants_.size());
  for (const WorkerId worker : claimants_) packer.number(raw(worker));
  claimed_.pack(packer);
  packer.number(tentative_.size());
  for (const Tentative& one : tentative_) {
    packer.number(raw(one.worker)).number(one.id).set(one.bytes);
  }
  packer.number(lock_aheads.size());
  for (const LockAhead& one : lock_aheads) packer.number(raw(one.worker)).set(one.bytes);
  return packer.finish();
}

ExtentClaims ExtentClaims::unpack(std::string_view bytes) {
  Unpacker packed(bytes);
  const auto worker = [&] { return static_cast<WorkerId>(packed.number()); };
  ExtentClaims extent;
  extent.proposal = Placement::unpack(packed.number());
  extent.delegate = worker();
  extent.was_recalled_ = packed.flag();
  extent.claimants_.resize(packed.number());
  std::ranges::generate(extent.claimants_, worker);
  extent.claimed_ = ClaimMap::unpack(packed);
  extent.tentative_.resize(packed.number());
  for (Tentative& one : extent.tentative_) one = {worker(), packed.number(), packed.set()};
  extent.lock_aheads.resize(packed.number());
  for (LockAhead& one : extent.lock_aheads) one = {worker(), packed.set()};
  return extent;
}

}  // namespace epocharray
