#include "write/segments.h"

#include <cstring>
#include <ranges>

namespace epocharray {
namespace {

/// It borrows at most a quarter of the cache's frames, and is crowded from a quarter of that on.
constexpr size_t kBorrowedDivisor = 4;
constexpr size_t kCrowdedDivisor = 4;
/// Writers that keep pace finish their blocks sooner than this. A segment that has waited longer
/// goes to the disk before another frame is borrowed.
constexpr Duration kStaleAfter = std::chrono::milliseconds(500);
/// An aborted epoch's I/O may still hold the reserve, and nothing signals here when it lets go.
constexpr Duration kRetryPause = std::chrono::milliseconds(10);

}  // namespace

Segments::Segments(Context& context, SpillArea& spill, BufferPool& reserve, Cache& cache,
                   Scope& scope)
    : context_(context),
      spill_(spill),
      reserve_(reserve),
      cache_(cache),
      segment_bytes_(static_cast<uint32_t>(reserve.buffer_bytes())),
      changed_(context.loop) {
  EA_CHECK(reserve.count() >= 2);
  scope.spawn(repay_on_demand());
}

Task<> Segments::make_room() {
  while (room() == 0) {
    const uint32_t number = next_number_++;
    co_await give_buffer(segments_[number]);
    if (filling_) {  // Another task was quicker.
      make_idle(number);
    } else {
      filling_ = number;
      filled_bytes_ = 0;
    }
  }
}

Segments::Run Segments::put(std::span<const std::byte> bytes) {
  EA_CHECK(bytes.size() <= room());
  const Run run{*filling_, filled_bytes_};
  Segment& segment = segments_.at(run.segment);
  std::memcpy(segment.buffer.data() + run.offset, bytes.data(), bytes.size());
  ++segment.runs;
  filled_bytes_ += static_cast<uint32_t>(bytes.size());
  if (room() == 0) finish_filling();
  return run;
}

void Segments::finish_filling() { make_idle(*std::exchange(filling_, std::nullopt)); }

const std::byte* Segments::find(Run run) const {
  const Segment& segment = segments_.at(run.segment);
  const bool is_loading = segment.is_busy && segment.spilled;
  return segment.buffer && !is_loading ? segment.buffer.data() + run.offset : nullptr;
}

Task<> Segments::load(Run run) {
  Segment& segment = segments_.at(run.segment);
  while (find(run) == nullptr && segment.is_busy) co_await changed_.wait();
  if (find(run) != nullptr) co_return;
  segment.is_busy = true;
  co_await give_buffer(segment);
  co_await spill_.read_block(*segment.spilled, segment.buffer);
  context_.counters.add(Counter::disk_reads);
  context_.counters.add(Counter::segments_read);
  make_idle(run.segment);
}

void Segments::release(Run run) {
  --segments_.at(run.segment).runs;
  drop_if_dead(run.segment);
}

/// From the reserve, else a stale segment's, else borrowed from the cache, else any idle segment's.
Task<> Segments::give_buffer(Segment& segment) {
  while (!(segment.buffer = reserve_.try_acquire())) {
    std::optional<uint32_t> victim = stale_segment();
    if (!victim && try_borrow(segment)) break;
    if (!victim) victim = least_needed_segment();
    if (victim) {
      co_await evict(*victim);
    } else {
      co_await changed_.wait_for(kRetryPause);
    }
  }
}

bool Segments::try_borrow(Segment& segment) {
  if (is_repaying_ || borrowed_frames_ >= cache_.frames() / kBorrowedDivisor) return false;
  segment.buffer = cache_.try_allocate(/*spare_reused=*/true);
  if (!segment.buffer) return false;
  segment.is_borrowed = true;
  ++borrowed_frames_;
  context_.counters.add(Counter::frames_borrowed);
  return true;
}

std::optional<uint32_t> Segments::stale_segment() const {
  if (idle_.empty()) return std::nullopt;
  const Duration idle = context_.loop.now() - segments_.at(idle_.front()).idle_since;
  return idle > kStaleAfter ? std::optional(idle_.front()) : std::nullopt;
}

/// Blocks tend to be finished in the order in which they were begun, and a segment that was loaded
/// is being used up. So it is the newest that has not been spilled, if there is one.
std::optional<uint32_t> Segments::least_needed_segment() const {
  for (auto number = idle_.rbegin(); number != idle_.rend(); ++number) {
    if (!segments_.at(*number).spilled) return *number;
  }
  return idle_.empty() ? std::nullopt : std::optional(idle_.front());
}

Task<> Segments::evict(uint32_t number) {
  Segment& segment = segments_.at(number);
  end_idleness(segment);
  if (!segment.spilled) {
    segment.is_busy = true;
    context_.counters.add(Counter::disk_writes);
    segment.spilled = co_await spill_.write_block(segment.buffer);
    segment.is_busy = false;
  }
  drop_buffer(segment);
  drop_if_dead(number);
}

/// The program may pin every frame of the cache, and waits for those that are lent.
Task<> Segments::repay_on_demand() {
  const auto is_borrowed = [this](uint32_t number) { return segments_.at(number).is_borrowed; };
  for (;;) {
    co_await cache_.exhausted().wait();
    is_repaying_ = true;
    while (borrowed_frames_ > 0) {
      if (filling_ && is_borrowed(*filling_)) {
        finish_filling();
      } else if (const auto idle = std::ranges::find_if(idle_, is_borrowed); idle != idle_.end()) {
        context_.counters.add(Counter::frames_recalled);
        co_await evict(*idle);
      } else {
        co_await changed_.wait();
      }
    }
    is_repaying_ = false;
    changed_.notify_all();
  }
}

bool Segments::is_crowded() const {
  return borrowed_frames_ > cache_.frames() / kBorrowedDivisor / kCrowdedDivisor;
}

Task<> Segments::close() {
  while (is_repaying_) co_await changed_.wait();
}

void Segments::make_idle(uint32_t number) {
  Segment& segment = segments_.at(number);
  segment.is_busy = false;
  segment.idle_since = context_.loop.now();
  segment.place = idle_.insert(idle_.end(), number);
  drop_if_dead(number);
  changed_.notify_all();
}

void Segments::end_idleness(Segment& segment) {
  if (const auto place = std::exchange(segment.place, std::nullopt)) idle_.erase(*place);
}

void Segments::drop_buffer(Segment& segment) {
  segment.buffer = {};
  if (std::exchange(segment.is_borrowed, false)) --borrowed_frames_;
  changed_.notify_all();
}

void Segments::drop_if_dead(uint32_t number) {
  Segment& segment = segments_.at(number);
  if (segment.runs > 0 || segment.is_busy) return;
  if (segment.spilled) spill_.free_block(*segment.spilled);
  drop_buffer(segment);
  end_idleness(segment);
  segments_.erase(number);
}

}  // namespace epocharray
