#include "accumulate/update_log.h"

#include <algorithm>
#include <map>

namespace epocharray {
namespace {

constexpr size_t kMaxFanIn = 64;

Buffer block_buffer(uint32_t block_bytes) { return {map_memory(block_bytes), block_bytes}; }

}  // namespace

/// Writes one run.
class UpdateLog::Appender {
 public:
  Appender(UpdateLog& log, int level) : log_(log), run_{.level = level} {}

  Task<> append(const Updates& updates) {
    for (std::span<const std::byte> rest = updates.bytes(); !rest.empty();) {
      const size_t used = run_.bytes % block_.size();
      const size_t count = std::min(rest.size(), block_.size() - used);
      std::memcpy(block_.data() + used, rest.data(), count);
      rest = rest.subspan(count);
      run_.bytes += count;
      if (used + count == block_.size()) co_await write_block();
    }
  }

  Task<> finish() {
    if (run_.bytes % block_.size() != 0) co_await write_block();
    log_.runs_.push_back(std::move(run_));
  }

 private:
  Task<> write_block() {
    const BlockId block = co_await log_.spill_.write_block(block_);
    run_.blocks.push_back(block);
    log_.context_.counters.add(Counter::update_blocks_spilled);
  }

  UpdateLog& log_;
  Run run_;
  const Buffer block_ = block_buffer(log_.block_bytes_);
};

/// Reads several runs as one, and frees their blocks as it goes.
class UpdateLog::Merge {
 public:
  /// `in_memory` counts as one more run.
  Merge(UpdateLog& log, std::vector<Run> runs, Updates in_memory) : log_(log) {
    sources_.push_back({{}, std::move(in_memory)});
    for (Run& run : runs) sources_.push_back({std::move(run), Updates(record_bytes())});
  }

  Task<> start() {
    for (Source& source : sources_) {
      co_await refill(source);
      enqueue(source);
    }
  }

  Task<Updates> read() {
    Updates merged(record_bytes());
    uint64_t last = 0;
    while (!heap_.empty()) {
      const auto [index, source] = heap_.front();
      if (!merged.empty() && index == last) {
        log_.combiner_(merged.last_value(), source->window.value(source->next));
      } else if (merged.bytes().size() < log_.block_bytes_) {
        merged.append(index, source->window.value(source->next));
        last = index;
      } else {
        break;
      }
      std::ranges::pop_heap(heap_, std::greater());
      heap_.pop_back();
      if (++source->next == source->window.size()) co_await refill(*source);
      enqueue(*source);
    }
    co_return merged;
  }

 private:
  struct Source {
    Run unread;
    Updates window;
    size_t next = 0;  // In the window.
  };

  uint32_t record_bytes() const { return log_.combiner_.record_bytes(); }

  void enqueue(Source& source) {
    if (source.next == source.window.size()) return;
    heap_.emplace_back(source.window.index(source.next), &source);
    std::ranges::push_heap(heap_, std::greater());
  }

  /// Afterwards the window has a whole update, unless the run has ended.
  Task<> refill(Source& source) {
    source.window.erase_first(std::exchange(source.next, 0));
    Run& run = source.unread;
    while (source.window.empty() && !run.blocks.empty()) {
      co_await log_.spill_.read_block(run.blocks.front(), block_);
      log_.spill_.free_block(run.blocks.front());
      run.blocks.pop_front();
      const size_t bytes = std::min<uint64_t>(run.bytes, block_.size());
      source.window.append_bytes(block_.span().first(bytes));
      run.bytes -= bytes;
    }
  }

  UpdateLog& log_;
  std::vector<Source> sources_;
  std::vector<std::pair<uint64_t, Source*>> heap_;  // Each source's next index, the least on top.
  const Buffer block_ = block_buffer(log_.block_bytes_);
};

UpdateLog::UpdateLog(Context& context, SpillArea& spill, Scope& scope, const Combiner& combiner,
                     uint32_t block_bytes, size_t memory_bytes)
    : context_(context),
      spill_(spill),
      scope_(scope),
      combiner_(combiner),
      block_bytes_(block_bytes),
      fan_in_(std::clamp<size_t>(memory_bytes / block_bytes / 2, 2, kMaxFanIn)),
      buffer_(combiner, memory_bytes),
      changed_(context.loop) {}

UpdateLog::~UpdateLog() = default;

// The flags need no guards: whatever makes a task here fail or be cancelled ends the epoch.
Task<> UpdateLog::make_room() {
  while (is_full()) {
    if (is_spilling_) {
      co_await changed_.wait();
      continue;
    }
    is_spilling_ = true;
    const Updates updates = buffer_.take();
    Appender run(*this, 0);
    co_await run.append(updates);
    co_await run.finish();
    is_spilling_ = false;
    changed_.notify_all();
    // A merge can take seconds, and the worker that sent these updates must not wait for it.
    if (!is_merging_) scope_.spawn(merge_in_background());
  }
}

Task<> UpdateLog::merge_in_background() {
  is_merging_ = true;
  while (const std::optional<int> level = crowded_level()) co_await merge_runs(*level);
  is_merging_ = false;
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

/// Replaces `fan_in_` runs by one. It takes those of the lowest levels from `lowest_level` up.
Task<> UpdateLog::merge_runs(int lowest_level) {
  std::ranges::stable_sort(runs_, {}, &Run::level);
  const auto first = std::ranges::lower_bound(runs_, lowest_level, {}, &Run::level);
  const auto last = first + static_cast<ptrdiff_t>(fan_in_);
  std::vector<Run> inputs(std::make_move_iterator(first), std::make_move_iterator(last));
  runs_.erase(first, last);

  Appender run(*this, inputs.back().level + 1);
  Merge merge(*this, std::move(inputs), Updates(combiner_.record_bytes()));
  co_await merge.start();
  for (;;) {
    const Updates updates = co_await merge.read();
    if (updates.empty()) break;
    co_await run.append(updates);
  }
  co_await run.finish();
  context_.counters.add(Counter::update_merges);
}

Task<> UpdateLog::start_reading() {
  while (is_spilling_ || is_merging_) co_await changed_.wait();
  while (runs_.size() > fan_in_) co_await merge_runs(0);
  reader_ = std::make_unique<Merge>(*this, std::exchange(runs_, {}), buffer_.take());
  co_await reader_->start();
}

Task<Updates> UpdateLog::read() {
  if (!reader_) co_await start_reading();
  co_return co_await reader_->read();
}

}  // namespace epocharray
