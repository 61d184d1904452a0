#include "storage/cache/history.h"

#include <algorithm>
#include <limits>

#include "base/hash.h"

namespace epocharray {
namespace {

uint32_t fingerprint_of(BlockId block) { return static_cast<uint32_t>(scramble(raw(block))) | 1; }

}  // namespace

History::History(size_t blocks) : buckets_(blocks / std::tuple_size_v<Bucket> + 1) {}

History::Bucket& History::bucket_of(BlockId block) {
  return buckets_[(scramble(raw(block)) >> 32) % buckets_.size()];
}

void History::remember(BlockId block, Past past, Ticks now) {
  const auto age = [now](const Slot& slot) {
    return slot.fingerprint == 0 ? std::numeric_limits<Ticks>::max() : now - slot.past.last_use;
  };
  *std::ranges::max_element(bucket_of(block), {}, age) = {fingerprint_of(block), past};
}

std::optional<Past> History::recall(BlockId block) {
  Bucket& bucket = bucket_of(block);
  const auto slot = std::ranges::find(bucket, fingerprint_of(block), &Slot::fingerprint);
  if (slot == bucket.end()) return std::nullopt;
  slot->fingerprint = 0;
  return slot->past;
}

void History::count_waiting(Prospects& prospects, Ticks now, size_t step, size_t steps) const {
  constexpr size_t kStride = 8;
  const size_t samples = buckets_.size() / kStride + 1;
  const size_t end = std::min((step + 1) * samples / steps * kStride, buckets_.size());
  for (size_t bucket = step * samples / steps * kStride + now % kStride; bucket < end;
       bucket += kStride) {
    for (const Slot& slot : buckets_[bucket]) {
      if (slot.fingerprint != 0) prospects.count_waiting(slot.past, now, kStride);
    }
  }
}

}  // namespace epocharray
