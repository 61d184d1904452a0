#include "data/view/prefetched_parts.h"

#include <algorithm>
#include <utility>

namespace epocharray {
namespace {

constexpr uint64_t kSampledOneIn = 8;
constexpr double kFading = 1 - 1.0 / 64;
/// If a larger share of the blocks is missed again, the second round trips cost more than the parts
/// save.
constexpr double kHighestReturnRate = 0.3;

/// About so many hits in the LineCache cost as much as loading a block.
constexpr int kLineHitsPerLoad = 32;

constexpr size_t kMaxBytes = 1 << 20;
constexpr size_t kOverheadBytes = 192;  // For each part.
constexpr size_t kMaxRequests = 256;
/// Requests that go out together share wake-ups, and those for one replica share a message.
constexpr size_t kBurstParts = 8;
static_assert(kBurstParts <= PartPolicy::kSmallCheckoutsPerBlock, "a burst must fit in one reply");

}  // namespace

bool PartPolicy::copy_takes_part(BlockId block, const IntervalSet& bytes, size_t blocks) {
  uint32_t& spent = misses_[block].spent_bytes;
  if (bytes.bytes() == block_bytes_ || spent >= block_bytes_) return false;
  spent += bytes_of_pages(bytes) + block_bytes_ / blocks;
  return true;
}

bool PartPolicy::checkout_takes_part(BlockId block, uint32_t bytes) {
  Misses& misses = misses_[block];
  ArrayStats& stats = stats_of(block);
  if (std::exchange(misses.is_on_trial, false)) stats.returns += 1;
  const bool is_repeated = std::exchange(misses.spent_bytes, block_bytes_) >= block_bytes_;
  if (is_repeated || bytes > block_bytes_ / kSmallCheckoutsPerBlock) return false;
  const bool is_sampled = scramble(raw(block)) % kSampledOneIn == 0;
  if (!is_sampled && stats.returns > kHighestReturnRate * stats.trials) return false;
  stats.trials = stats.trials * kFading + 1;
  stats.returns *= kFading;
  misses.is_on_trial = true;
  return true;
}

bool PartPolicy::checkout_takes_line(BlockId block) {
  uint8_t& hits = misses_[block].line_hits;
  hits = (hits + 1) % kLineHitsPerLoad;
  return hits != 0;
}

PartPolicy::ArrayStats& PartPolicy::stats_of(BlockId block) {
  ArrayStats& stats = stats_by_array_[raw(array_of(block)) % stats_by_array_.size()];
  if (stats.array != array_of(block)) stats = {array_of(block)};
  return stats;
}

PrefetchedParts::PrefetchedParts(Context& context, Peers& peers, PartPolicy& policy,
                                 uint32_t block_bytes, Scope::OnError on_error)
    : context_(context),
      peers_(peers),
      policy_(policy),
      block_bytes_(block_bytes),
      scope_(std::move(on_error)) {}

const PrefetchedParts::Part* PrefetchedParts::find(BlockId block, Interval bytes) const {
  const auto found = parts_.find(block);
  if (found == parts_.end()) return nullptr;
  const Part& part = *found->second;
  return part.bytes.begin <= bytes.begin && bytes.end <= part.bytes.end ? &part : nullptr;
}

bool PrefetchedParts::is_busy() const { return requests_ >= kMaxRequests; }

void PrefetchedParts::start(BlockId block, Interval bytes, WorkerId replica) {
  while (bytes_ >= kMaxBytes) policy_.note_unused(remove(by_age_.front().block)->block);
  const auto part = std::make_shared<Part>(context_.loop, block, bytes, replica);
  parts_[block] = part;
  by_age_.push_back(*part);
  bytes_ += bytes.size() + kOverheadBytes;
  queued_.push_back(part);
  context_.counters.add(Counter::parts_prefetched);
  if (requests_ == 0 || queued_.size() >= kBurstParts) send_queued();
}

std::shared_ptr<PrefetchedParts::Part> PrefetchedParts::take(BlockId block, Interval bytes) {
  const Part* const part = find(block, bytes);
  if (part == nullptr) return nullptr;
  if (!part->is_answered) send_queued();
  return remove(block);
}

std::shared_ptr<PrefetchedParts::Part> PrefetchedParts::remove(BlockId block) {
  std::shared_ptr<Part> part = std::move(parts_.extract(block).mapped());
  by_age_.erase(by_age_.iterator_to(*part));
  bytes_ -= part->bytes.size() + kOverheadBytes;
  return part;
}

void PrefetchedParts::drop(BlockId block) {
  if (parts_.contains(block)) remove(block);
}

void PrefetchedParts::close() {
  queued_.clear();
  scope_.clear();
}

void PrefetchedParts::send_queued() {
  Parts queued = std::exchange(queued_, {});
  std::ranges::stable_sort(queued, {}, [](const auto& part) { return part->replica; });
  for (auto next = queued.begin(); next != queued.end();) {
    const WorkerId replica = (*next)->replica;
    PartsRequest request(replica, block_bytes_, true);
    Parts parts;
    for (; next != queued.end() && (*next)->replica == replica; ++next) {
      request.add((*next)->block, IntervalSet((*next)->bytes));
      parts.push_back(*next);
    }
    scope_.spawn(fetch(std::move(request), std::move(parts)));
  }
}

Task<> PrefetchedParts::fetch(PartsRequest request, Parts parts) {
  ++requests_;
  co_await request.send(context_, peers_);
  for (size_t position = 0; const auto& part : parts) {
    if (const std::byte* bytes = request.bytes_of(position++)) {
      part->data.assign(bytes, bytes + part->bytes.size());
    }
    part->is_answered = true;
    part->answered.notify_all();
  }
  if (--requests_ == 0) send_queued();
}

}  // namespace epocharray
