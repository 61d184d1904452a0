#include "data/accumulate/update_log.h"

#include <algorithm>
#include <map>

#include "io/off_loop.h"
#include "storage/codec/encoded_block.h"

namespace epocharray {
namespace {

constexpr size_t kMaxFanIn = 64;

}  // namespace

Task<> work_on_updates(Context& context, size_t bytes, std::function<void()> work) {
  OffLoop working(context.loop, context.settings.threads > 1 ? bytes : 0, std::move(work));
  co_await working.done();
}

/// Writes one run, with several blocks under way at a time.
class UpdateLog::Appender {
 public:
  Appender(UpdateLog& log, int level)
      : log_(log), run_{.level = level}, writes_(log.context_.loop) {}

  Task<> append(const Updates& updates) {
    for (std::span<const std::byte> rest = updates.bytes(); !rest.empty();) {
      const size_t used = run_.bytes % log_.block_bytes_;
      if (used == 0) block_ = co_await log_.write_buffers_.acquire();
      const size_t count = std::min(rest.size(), block_.size() - used);
      std::memcpy(block_.data() + used, rest.data(), count);
      rest = rest.subspan(count);
      run_.bytes += count;
      log_.spilled_bytes_ += count;
      if (used + count == block_.size()) start_write();
    }
  }

  Task<Run> finish() {
    if (block_) start_write();
    co_await writes_.wait();
    co_return std::move(run_);
  }

 private:
  void start_write() {
    writes_.spawn(write(std::exchange(block_, {}), run_.blocks.emplace_back()));
  }

  Task<> write(Buffer bytes, BlockId& place) {
    Buffer encoded;
    const auto encode = [&] { encoded = compress(bytes.data(), bytes); };
    co_await work_on_updates(log_.context_, bytes.size(), encode);
    place = co_await log_.spill_.write_block(encoded);
    log_.context_.counters.add(Counter::update_blocks_spilled);
  }

  UpdateLog& log_;
  Run run_;
  Buffer block_;  // The one that is being filled.
  TaskGroup writes_;
};

/// Reads several runs as one, and frees their blocks as it goes.
class UpdateLog::Merge {
 public:
  /// `in_memory` counts as one more run. Only if it `combines` does no index repeat.
  Merge(UpdateLog& log, std::vector<Run> runs, Updates in_memory, bool combines) : log_(log) {
    if (combines) recent_.emplace(log.combiner_, log.strips_);
    sources_.emplace_back(log.context_.loop, Run(), std::move(in_memory));
    for (Run& run : runs) {
      Source& source =
          sources_.emplace_back(log.context_.loop, std::move(run), Updates(record_bytes()));
      source.next_block = Buffer(map_memory(log.block_bytes_), log.block_bytes_);
      start_reading_ahead(source);
    }
  }

  Task<> start() {
    for (size_t number = 0; number < sources_.size(); ++number) {
      if (sources_[number].window.empty()) co_await refill(sources_[number]);
      enqueue(number);
    }
  }

  Task<Updates> read() {
    Updates merged(record_bytes());
    merged.reserve(log_.block_bytes_ / record_bytes());
    std::optional<size_t> used_up;
    const auto merge = [&] { used_up = merge_windows(merged); };
    for (;;) {
      co_await work_on_updates(log_.context_, log_.block_bytes_, merge);
      if (!used_up) break;
      co_await refill(sources_[*used_up]);
      enqueue(*used_up);
    }
    co_return merged;
  }

 private:
  struct Source {
    Source(Loop& loop, Run run, Updates first)
        : unread(std::move(run)), window(std::move(first)), reading(loop) {}

    Run unread;
    Updates window;
    size_t next = 0;    // In the window.
    Buffer next_block;  // The first of `unread`, once `reading` has ended.
    TaskGroup reading;
  };

  uint32_t record_bytes() const { return log_.combiner_.record_bytes(); }

  uint64_t next_strip(const Source& source) const {
    return log_.strips_.number_of(source.window.index(source.next));
  }

  /// Goes on until `merged` is long enough, or else returns the source whose window is used up.
  std::optional<size_t> merge_windows(Updates& merged) {
    while (!heap_.empty()) {
      const auto [strip, number] = heap_.front();
      // Only between two strips is it certain that no later result repeats an index.
      const bool may_end = !recent_ || strip != last_strip_;
      if (may_end && merged.bytes().size() >= log_.block_bytes_) break;
      last_strip_ = strip;
      std::ranges::pop_heap(heap_, std::greater());
      heap_.pop_back();
      Source& source = sources_[number];
      take_strip(source, strip, merged);
      if (source.next == source.window.size()) return number;
      enqueue(number);
    }
    return std::nullopt;
  }

  void take_strip(Source& source, uint64_t strip, Updates& into) {
    const Updates& window = source.window;
    size_t end = source.next;
    while (end < window.size() && log_.strips_.number_of(window.index(end)) == strip) ++end;
    if (recent_) {
      recent_->add(into, window, source.next, end);
    } else {
      into.append_bytes(window.bytes(source.next, end));
    }
    source.next = end;
  }

  void enqueue(size_t number) {
    const Source& source = sources_[number];
    if (source.next == source.window.size()) return;
    heap_.emplace_back(next_strip(source), number);
    std::ranges::push_heap(heap_, std::greater());
  }

  /// For a window that is used up. Afterwards it has a whole update, unless the run has ended.
  Task<> refill(Source& source) {
    source.window.clear();
    source.next = 0;
    Run& run = source.unread;
    while (source.window.empty() && !run.blocks.empty()) {
      co_await source.reading.wait();
      log_.spill_.free_block(run.blocks.front());
      run.blocks.pop_front();
      const size_t bytes = std::min<uint64_t>(run.bytes, log_.block_bytes_);
      source.window.append_bytes(source.next_block.span().first(bytes));
      run.bytes -= bytes;
      log_.merged_bytes_ += bytes;
      log_.merge_advanced_.notify_all();
      start_reading_ahead(source);
    }
  }

  void start_reading_ahead(Source& source) {
    if (source.unread.blocks.empty()) return;
    source.reading.spawn(log_.spill_.read_block(source.unread.blocks.front(), source.next_block));
  }

  UpdateLog& log_;
  std::optional<RecentUpdates> recent_;
  uint64_t last_strip_ = 0;
  std::deque<Source> sources_;
  /// Each source's next strip, with the source's number. The least is on top.
  std::vector<std::pair<uint64_t, size_t>> heap_;
};

UpdateLog::UpdateLog(Context& context, SpillArea& spill, Scope& scope, const Combiner& combiner,
                     uint32_t block_bytes, size_t memory_bytes)
    : context_(context),
      spill_(spill),
      scope_(scope),
      combiner_(combiner),
      block_bytes_(block_bytes),
      strips_(block_bytes / combiner.record_bytes()),
      fan_in_(std::clamp<size_t>(memory_bytes / block_bytes / 2, 2, kMaxFanIn)),
      write_buffers_(context.loop, fan_in_, block_bytes),
      buffer_(combiner, strips_, memory_bytes),
      changed_(context.loop),
      merge_advanced_(context.loop) {}

UpdateLog::~UpdateLog() = default;

// The flags need no scope guards: whatever makes a task here fail or be cancelled also ends the
// epoch, and destroys the log.
Task<> UpdateLog::add(std::vector<SentUpdates> updates) {
  size_t bytes = 0;
  for (const SentUpdates& some : updates) {
    bytes += some.steps.size() * (sizeof(uint64_t) + combiner_.record_bytes());
  }
  std::span<SentUpdates> rest = updates;
  const auto fill_buffer = [&] {
    while (!rest.empty() && !buffer_.is_full()) {
      buffer_.add(rest.front());
      if (rest.front().steps.empty()) rest = rest.subspan(1);
    }
  };
  while (!rest.empty()) {
    while (is_buffer_in_use_ || (buffer_.is_full() && is_spilling_)) co_await changed_.wait();
    if (buffer_.is_full()) scope_.spawn(spill(buffer_.take()));
    is_buffer_in_use_ = true;
    co_await work_on_updates(context_, buffer_.bytes_to_handle(bytes), fill_buffer);
    is_buffer_in_use_ = false;
    changed_.notify_all();
  }
}

Task<> UpdateLog::spill(Updates updates) {
  is_spilling_ = true;
  // A merge can take seconds, and the workers that send updates must not wait for all of it. It is
  // enough that it goes twice as fast as they do.
  const uint64_t due_bytes = merged_bytes_ + 2 * updates.bytes().size();
  while (is_merging_ && takes_too_much_disk() && merged_bytes_ < due_bytes) {
    co_await merge_advanced_.wait();
  }
  Appender appender(*this, 0);
  co_await appender.append(updates);
  Run run = co_await appender.finish();
  runs_.push_back(std::move(run));
  is_spilling_ = false;
  changed_.notify_all();
  if (!is_merging_) scope_.spawn(merge_in_background());
}

Task<> UpdateLog::merge_in_background() {
  is_merging_ = true;
  for (;;) {
    if (runs_.size() > 1 && takes_too_much_disk()) {
      co_await merge_all();
    } else if (const std::optional<int> level = crowded_level()) {
      co_await merge_some(runs_, *level);
    } else {
      break;
    }
  }
  is_merging_ = false;
  merge_advanced_.notify_all();
  changed_.notify_all();
}

/// The lowest level that has enough runs for a merge.
std::optional<int> UpdateLog::crowded_level() const {
  std::optional<int> lowest;
  std::map<int, size_t> counts;
  for (const Run& run : runs_) {
    if (++counts[run.level] == fan_in_) lowest = std::min(run.level, lowest.value_or(run.level));
  }
  return lowest;
}

/// Runs that are spilled meanwhile are left for the next time.
Task<> UpdateLog::merge_all() {
  std::vector<Run> runs = std::exchange(runs_, {});
  while (runs.size() > 1) co_await merge_some(runs, 0);
  runs_.push_back(std::move(runs.front()));
}

/// Replaces up to `fan_in_` runs by one. It takes those of the lowest levels from `lowest_level`
/// up.
Task<> UpdateLog::merge_some(std::vector<Run>& runs, int lowest_level) {
  std::ranges::stable_sort(runs, {}, &Run::level);
  const auto first = std::ranges::lower_bound(runs, lowest_level, {}, &Run::level);
  const auto last = first + std::min(static_cast<ptrdiff_t>(fan_in_), runs.end() - first);
  std::vector<Run> inputs(std::make_move_iterator(first), std::make_move_iterator(last));
  runs.erase(first, last);

  Appender appender(*this, inputs.back().level + 1);
  Merge merge(*this, std::move(inputs), Updates(combiner_.record_bytes()), /*combines=*/true);
  co_await merge.start();
  for (;;) {
    const Updates updates = co_await merge.read();
    if (updates.empty()) break;
    co_await appender.append(updates);
  }
  Run run = co_await appender.finish();
  runs.push_back(std::move(run));
  context_.counters.add(Counter::update_merges);
}

Task<> UpdateLog::start_reading() {
  while (is_spilling_ || is_merging_) co_await changed_.wait();
  while (runs_.size() > fan_in_) co_await merge_some(runs_, 0);
  reader_ =
      std::make_unique<Merge>(*this, std::exchange(runs_, {}), buffer_.take(), /*combines=*/false);
  co_await reader_->start();
}

Task<Updates> UpdateLog::read() {
  if (!reader_) co_await start_reading();
  co_return co_await reader_->read();
}

}  // namespace epocharray
