#include "data/claims/expected_claims.h"

#include <algorithm>

namespace epocharray {
namespace {

constexpr size_t kMaxExpected = 1024;

}  // namespace

void ExpectedClaims::add(Interval bytes) {
  if (claims_.size() == kMaxExpected) claims_.erase(claims_.begin());
  claims_.push_back({bytes});
}

void ExpectedClaims::note_claim(Interval bytes) {
  const auto claimed = std::ranges::find_if(claims_, [bytes](const Expected& each) {
    return each.bytes.begin < bytes.end && bytes.begin < each.bytes.end;
  });
  if (claimed == claims_.end()) return;
  for (Expected& earlier : std::ranges::subrange(claims_.begin(), claimed)) {
    earlier.is_overtaken = true;
  }
  claims_.erase(claimed);
}

bool ExpectedClaims::is_request_due() const {
  if (claims_.empty() || claims_.back().stage != Expected::Stage::announced) return false;
  int surplus = 0;
  for (const Expected& each : claims_) {
    if (!each.is_overtaken) surplus += each.stage == Expected::Stage::announced ? 1 : -1;
  }
  return surplus >= 0 && !claims_.back().is_overtaken;
}

IntervalSet ExpectedClaims::begin_request() {
  IntervalSet bytes;
  for (Expected& each : claims_) {
    each.stage = Expected::Stage::requested;
    bytes.add(each.bytes);
  }
  std::erase_if(claims_, [](const Expected& each) { return each.is_overtaken; });
  return bytes;
}

void ExpectedClaims::note_grant(const IntervalSet& lock_ahead, bool is_delegated) {
  for (Expected& each : claims_) {
    if (is_delegated) each.stage = Expected::Stage::announced;
    if (each.stage == Expected::Stage::requested && lock_ahead.covers(each.bytes))
      each.stage = Expected::Stage::granted;
  }
  std::erase_if(claims_,
                [](const Expected& each) { return each.stage == Expected::Stage::requested; });
}

}  // namespace epocharray
