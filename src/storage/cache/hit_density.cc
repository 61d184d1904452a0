#include "storage/cache/hit_density.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "base/hash.h"

namespace epocharray {
namespace {

/// Where each span of ages begins, and where the last one is taken to end.
constexpr std::array<Ticks, 17> kSpanEdges = {0,  2,  3,  4,  6,   8,   11,  16,      23,
                                              32, 45, 64, 84, 112, 148, 196, kHorizon};
constexpr auto kSpanOfAge = [] {
  std::array<uint8_t, kHorizon> spans{};
  for (uint8_t span = 0; span + 1U < kSpanEdges.size(); ++span) {
    std::fill(spans.begin() + kSpanEdges[span], spans.end(), span);
  }
  return spans;
}();

constexpr Ticks kTicksPerUpdate = 4;
/// Evidence fades with this time constant.
constexpr float kMemoryTicks = 32 * kTicksPerCache;

uint32_t fingerprint_of(BlockId block) { return static_cast<uint32_t>(scramble(raw(block))) | 1; }

}  // namespace

void AccessHistory::add_use(Ticks now, Arrival how) {
  if (const auto age = static_cast<uint16_t>(std::min(now - last_use, kHorizon)); age > 1) {
    interval = reuses == 0 ? age : std::midpoint(interval, age);
    if (reuses < kOften) ++reuses;
    arrival = how;
  }
  last_use = now;
}

HitDensity::HitDensity() {
  static_assert(kSpanEdges.size() == kSpans + 1);
  for (size_t kind = 0; kind < kKinds; ++kind) learn(kind);
}

size_t HitDensity::span_of(Ticks age) { return kSpanOfAge[std::min(age, kHorizon - 1)]; }

size_t HitDensity::kind_of(const AccessHistory& accesses) {
  const size_t pace = accesses.reuses == 0 ? 0 : span_of(accesses.interval) / kSpansPerReuseClass;
  return static_cast<size_t>(accesses.arrival) * kReuseClasses + pace * AccessHistory::kOften +
         accesses.reuses;
}

Ticks HitDensity::typical_interval(size_t kind) {
  const size_t reuse_class = kind % kReuseClasses;
  if (reuse_class == 0) return kHorizon;
  return kSpanEdges[(reuse_class - 1) / AccessHistory::kOften * kSpansPerReuseClass +
                    kSpansPerReuseClass / 2];
}

void HitDensity::end_tick() {
  if (++ticks_ % kTicksPerUpdate != 0) return;
  for (size_t kind = 0; kind < kKinds; ++kind) {
    if (std::exchange(has_new_samples_[kind], false)) learn(kind);
  }
}

void HitDensity::learn(size_t kind) {
  // For a block that enters a span: the chance of a use within it, and its mean stay there.
  std::array<float, kSpans> chance{};
  std::array<float, kSpans> stay{};
  for (size_t span = 0; span < kSpans; ++span) {
    Cell& cell = cells_[kind][span];
    // Half an imagined use acts as a prior. While there are no samples, it favours blocks that are
    // young and often used.
    const auto imagined_wait = static_cast<float>(kSpanEdges[span + 1] + typical_interval(kind));
    const float rate = (cell.uses + 0.5F) / (cell.waited + imagined_wait);
    chance[span] = -std::expm1(-rate * static_cast<float>(kSpanEdges[span + 1] - kSpanEdges[span]));
    stay[span] = chance[span] / rate;
    cell.uses *= 1 - kTicksPerUpdate / kMemoryTicks;
    cell.waited *= 1 - kTicksPerUpdate / kMemoryTicks;
  }
  for (size_t first = 0; first < kSpans; ++first) {
    float unused = 1;
    float ticks = 0;
    float best = 0;
    for (size_t last = first; last < kSpans; ++last) {
      ticks += unused * stay[last];
      unused *= 1 - chance[last];
      best = std::max(best, (1 - unused) / ticks);
    }
    cells_[kind][first].density = std::min(best, 1.0F);
  }
}

GhostList::GhostList(size_t blocks) : buckets_(blocks / std::tuple_size_v<Bucket> + 1) {}

GhostList::Bucket& GhostList::bucket_of(BlockId block) {
  return buckets_[(scramble(raw(block)) >> 32) % buckets_.size()];
}

void GhostList::remember(BlockId block, AccessHistory accesses, Ticks now) {
  const auto age = [now](const Slot& slot) {
    return slot.fingerprint == 0 ? std::numeric_limits<Ticks>::max() : now - slot.accesses.last_use;
  };
  *std::ranges::max_element(bucket_of(block), {}, age) = {fingerprint_of(block), accesses};
}

std::optional<AccessHistory> GhostList::recall(BlockId block) {
  Bucket& bucket = bucket_of(block);
  const auto slot = std::ranges::find(bucket, fingerprint_of(block), &Slot::fingerprint);
  if (slot == bucket.end()) return std::nullopt;
  slot->fingerprint = 0;
  return slot->accesses;
}

void GhostList::count_waiting(HitDensity& hit_density, Ticks now, size_t step, size_t steps) const {
  constexpr size_t kStride = 8;
  const size_t samples = buckets_.size() / kStride + 1;
  const size_t end = std::min((step + 1) * samples / steps * kStride, buckets_.size());
  for (size_t bucket = step * samples / steps * kStride + now % kStride; bucket < end;
       bucket += kStride) {
    for (const Slot& slot : buckets_[bucket]) {
      if (slot.fingerprint != 0) hit_density.count_waiting(slot.accesses, now, kStride);
    }
  }
}

}  // namespace epocharray
