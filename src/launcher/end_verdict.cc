#include "launcher/end_verdict.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"

namespace epocharray {
namespace {

/// A replay saves nothing, so a large --max-restarts must not keep a job in its end for days.
constexpr int kMaxReplays = 10;

}  // namespace

EndTally& EndTally::operator+=(const EndTally& other) {
  finished += other.finished;
  outdated += other.outdated;
  has_result |= other.has_result;
  return *this;
}

EndVerdict judge_end(const EndTally& tally, uint32_t ranks, int replays, int max_restarts) {
  using Kind = EndVerdict::Kind;
  EA_CHECK(tally.finished + tally.outdated <= ranks);
  if (tally.finished == ranks || tally.has_result) return {Kind::succeeded};
  const int most = std::min(max_restarts, kMaxReplays);
  const uint32_t lost = ranks - tally.finished - tally.outdated;
  if (lost == 0) {
    // Nobody has died, so even --max-restarts 0 allows one replay.
    return {replays < std::max(most, 1) ? Kind::replay : Kind::failed,
            "the ranks have changed since the program last asked for them"};
  }
  return {replays < most ? Kind::replay : Kind::failed,
          fmt::format("the job has lost {} of {} workers after its last barrier", lost, ranks)};
}

}  // namespace epocharray
