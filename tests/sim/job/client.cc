#include "sim/job/client.h"

#include <algorithm>

#include <fmt/format.h>

#include <cstring>

#include "sim/job/scenario.h"

namespace epocharray::sim {
namespace {

/// Slices of this are what programs write: far cheaper than fresh random bytes, and as telling.
/// Blocks that come from its second half can be compressed.
std::string_view noise() {
  static const std::string bytes = [] {
    Random random(0);
    std::string made(64 << 10, '\0');
    for (char& byte : made) byte = static_cast<char>(random.between(1, 255));
    for (size_t at = made.size() / 2; at < made.size(); ++at) made[at] |= 0x61;
    return made;
  }();
  return bytes;
}

std::string_view view_of(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Nothing unless the records are some of one block, but not all of it.
std::optional<BlockPart> as_block_part(const wire::Array& array, Range range) {
  const uint32_t used_bytes = kBlockBytes / array.record_bytes() * array.record_bytes();
  std::vector<BlockPart> parts;
  for_each_block(array, range, [&](BlockId block, Interval bytes) {
    parts.push_back({block, bytes, array.record_bytes(), used_bytes});
  });
  if (parts.size() != 1 || parts[0].bytes.size() == used_bytes) return std::nullopt;
  return parts[0];
}

}  // namespace

Client::Client(Context& context, Worker& worker, const Time& hits_until, Oracle& oracle,
               Report& report)
    : context_(context),
      worker_(worker),
      hits_until_(hits_until),
      oracle_(oracle),
      report_(report),
      random_(context.loop.random()) {}

Task<> Client::edit(wire::Edit::Kind kind, wire::Array array) {
  wire::Edit edit;
  edit.set_kind(kind);
  *edit.mutable_array() = array;
  const auto apply = [&](Attempt& attempt) -> Task<> { co_return attempt.edit(edit); };
  co_await in_attempt<void>(apply);
  replay_->edit(edit);
  uncommitted_->arrays[ArrayId{array.id()}] = array;
  if (kind == wire::Edit::DROP) uncommitted_->arrays.erase(ArrayId{array.id()});
}

// ---- Checkouts

std::vector<Segment> Client::try_hit(ArrayId array, const std::vector<Range>& ranges) {
  std::vector<Segment> segments;
  if (ranges.size() != 1 || loop().now() >= hits_until_) return segments;
  for_each_block(arrays().at(array), ranges[0], [&](BlockId block, Interval bytes) {
    segments.push_back({block, bytes});
  });
  if (segments.size() != 1) return {};
  segments[0].pinned = Pinned(worker_.memory().cache.try_pin(segments[0].block));
  if (!segments[0].pinned) return {};
  ++report_.counts["sim.hits"];
  return segments;
}

bool Client::is_stale() {
  const bool is_stale = oracle_.last_commit().stamp.epoch > uncommitted_->stamp.epoch;
  if (is_stale) ++report_.counts["sim.checkouts_by_stale_workers"];
  return is_stale;
}

Task<std::vector<Segment>> Client::check_out(ArrayId array, const std::vector<Range>& ranges) {
  const bool was_stale = is_stale();
  std::vector<Segment> segments = try_hit(array, ranges);
  if (segments.empty()) {
    const auto call = [&](Attempt& attempt) { return attempt.access().read(array, ranges); };
    segments = co_await in_attempt<std::vector<Segment>>(call);
  }
  if (was_stale)
    report_.fail("rollback: " + uncommitted_->worker + " answered after the job had gone on");
  check_bytes(segments, "at its checkout");
  co_return segments;
}

void Client::check_bytes(const std::vector<Segment>& segments, const char* when) {
  for (const Segment& segment : segments)
    check_present(segment.block, segment.bytes, segment.span(), when);
}

void Client::check_present(BlockId block, Interval bytes, std::span<std::byte> seen,
                           const char* when) {
  check_bytes(block, bytes, view_of(seen),
              oracle_.expected(*uncommitted_, block).substr(bytes.begin, bytes.size()), when);
}

void Client::check_bytes(BlockId block, Interval bytes, std::string_view seen,
                         std::string_view expected, const char* when) {
  if (seen == expected) return;
  const auto [got, wanted] = std::ranges::mismatch(seen, expected);
  report_.fail(fmt::format("snapshot: in epoch {}, {} saw {} and not {} at byte {} of {}, {}",
                           raw(uncommitted_->stamp.epoch), uncommitted_->worker,
                           static_cast<uint8_t>(*got), static_cast<uint8_t>(*wanted),
                           bytes.begin + (got - seen.begin()), describe(block), when));
}

Task<> Client::read(ArrayId array, std::vector<Range> ranges, Duration hold) {
  std::vector<Segment> segments = co_await check_out(array, ranges);
  if (hold == Duration()) co_return;
  co_await sleep(loop(), hold);
  check_bytes(segments, "while it was held");
  if (worker_.attempt() != nullptr) co_return;
  for (Segment& segment : segments) {
    std::string bytes(view_of(segment.span()));
    leftovers_.push_back({std::move(segment), {}, std::move(bytes)});
  }
}

Task<> Client::get_scattered(ArrayId array, std::vector<Range> ranges) {
  std::string expected;
  for (const Range range : ranges) {
    for_each_block(arrays().at(array), range, [&](BlockId block, Interval bytes) {
      expected += oracle_.expected(*uncommitted_, block).substr(bytes.begin, bytes.size());
    });
  }
  std::string seen(expected.size(), '\0');
  const auto call = [&](Attempt& attempt) {
    return attempt.access().get_scattered(array, ranges, std::as_writable_bytes(std::span(seen)));
  };
  co_await in_attempt<void>(call);
  if (seen != expected) report_.fail("snapshot: " + uncommitted_->worker + " gathered other bytes");
}

Task<bool> Client::claim(ArrayId array, std::vector<Range> ranges, Task<> call) {
  ClaimRecord& record = oracle_.claiming(*uncommitted_, array, std::move(ranges));
  try {
    co_await call;
  } catch (const Overlap&) {
    oracle_.refused(record);
    co_return false;
  }
  oracle_.granted(record);
  co_return true;
}

Task<> Client::open_writes(ArrayId array, const std::vector<Range>& ranges, Intent intent,
                           std::vector<OpenWrite>& writes) {
  const bool was_stale = is_stale();
  const auto part =
      ranges.size() == 1 ? as_block_part(arrays().at(array), ranges[0]) : std::nullopt;
  const auto call = [&](Attempt& attempt) -> Task<std::vector<OpenWrite>> {
    std::optional<OpenWrite> prompt;
    if (part) prompt = attempt.access().try_write(*part, intent);
    if (prompt) co_return std::vector<OpenWrite>(1, *prompt);
    co_return co_await attempt.access().write(array, ranges, intent);
  };
  writes = co_await in_attempt<std::vector<OpenWrite>>(call);
  if (was_stale)
    report_.fail("rollback: " + uncommitted_->worker + " answered after the job had gone on");
  if (intent == Intent::overwrite) co_return;
  for (const OpenWrite& write : writes) {
    check_present(write.block(), write.bytes, write.span(), "at its checkout");
  }
}

Task<bool> Client::write(ArrayId array, std::vector<Range> ranges, WriteStyle style) {
  std::vector<OpenWrite> writes;
  const bool granted =
      co_await claim(array, ranges, open_writes(array, ranges, style.intent, writes));
  if (granted) co_await fill_and_end(array, ranges, std::move(writes), style);
  co_return granted;
}

std::string_view Client::draw_bytes(size_t count) {
  return noise().substr(random_.below(noise().size() - kBlockBytes), count);
}

void Client::scribble(std::span<std::byte> bytes) {
  std::memcpy(bytes.data(), draw_bytes(bytes.size()).data(), bytes.size());
}

Task<> Client::fill_and_end(ArrayId array, const std::vector<Range>& ranges,
                            std::vector<OpenWrite> writes, WriteStyle style) {
  for (const OpenWrite& write : writes) scribble(write.span());
  std::vector<std::string> filled;
  for (const OpenWrite& write : writes) filled.emplace_back(view_of(write.span()));
  std::vector<Segment> beside;
  if (style.reads_beside) {
    beside = co_await check_out(array, ranges);
    ++report_.counts["sim.reads_beside_writes"];
    if (random_.percent(50)) beside.clear();
  }
  if (style.hold > Duration()) {
    co_await sleep(loop(), style.hold);
    for (size_t index = 0; index < writes.size(); ++index) {
      const OpenWrite& write = writes[index];
      check_bytes(write.block(), write.bytes, view_of(write.span()), filled[index],
                  "while it was being written");
    }
    for (const OpenWrite& write : writes) scribble(write.span());
    check_bytes(beside, "beside an unreleased write");
  }
  end_writes(std::move(writes), style.cancel_percent);
  check_bytes(beside, "after a write had ended beside it");
}

void Client::end_writes(std::vector<OpenWrite> writes, int cancel_percent) {
  for (OpenWrite& write : writes) {
    Attempt* attempt = worker_.attempt();
    std::string bytes(view_of(write.span()));
    if (attempt == nullptr) {
      leftovers_.push_back({{}, std::move(write), std::move(bytes)});
    } else if (cancel_percent > 0 && random_.percent(cancel_percent)) {
      ++report_.counts["sim.writes_cancelled"];
      attempt->access().cancel(std::move(write));
    } else {
      oracle_.wrote(*uncommitted_, write.block(), write.bytes.begin, bytes);
      attempt->access().release(std::move(write));
    }
  }
}

/// They are kept through the recovery and into the next attempt, and written to to the last.
void Client::release_leftovers() {
  for (const Leftover& leftover : leftovers_) {
    const bool is_write = leftover.write.copy != nullptr;
    check_bytes(is_write ? leftover.write.block() : leftover.read.block,
                is_write ? leftover.write.bytes : leftover.read.bytes, view_of(leftover.span()),
                leftover.bytes, "held across an abort");
    ++report_.counts["sim.checkouts_held_across_aborts"];
  }
  for (const Leftover& leftover : std::exchange(leftovers_, {})) {
    if (leftover.write.copy) scribble(leftover.span());
  }
}

Task<> Client::put_in_block(ArrayId array, Range range) {
  const bool was_stale = is_stale();
  const wire::Array& shape = arrays().at(array);
  const std::string_view bytes = draw_bytes(range.size() * shape.record_bytes());
  const auto from = std::as_bytes(std::span(bytes));
  const BlockPart part = as_block_part(shape, range).value();
  // An abort may end the call after the bytes have been written, and other tasks may then see them.
  const auto call = [&](Attempt& attempt) -> Task<> {
    if (!attempt.access().try_put(part, from)) {
      co_await attempt.access().put_in_block(array, range.begin, from);
    }
    oracle_.wrote(*uncommitted_, part.block, part.bytes.begin, bytes);
  };
  co_await in_attempt<void>(call);
  if (was_stale)
    report_.fail("rollback: " + uncommitted_->worker + " answered after the job had gone on");
}

Task<bool> Client::put(ArrayId array, Range range) {
  std::vector<Range> ranges(1, range);
  const uint64_t per_block = kBlockBytes / arrays().at(array).record_bytes();
  if (as_block_part(arrays().at(array), range)) {
    co_return co_await claim(array, ranges, put_in_block(array, range));
  }
  const auto call = [&](Attempt& attempt) { return attempt.access().claim(array, range); };
  const bool granted = co_await claim(array, ranges, in_attempt<void>(call));
  if (!granted) co_return false;
  for (uint64_t first = range.begin; first < range.end; first = ranges[0].end) {
    ranges[0] = {first, std::min(range.end, (first / per_block + 2) * per_block)};
    std::vector<OpenWrite> writes;
    co_await open_writes(array, ranges, Intent::overwrite, writes);
    for (const OpenWrite& write : writes) scribble(write.span());
    end_writes(std::move(writes), 0);
  }
  co_return true;
}

Task<bool> Client::scatter(ArrayId array, std::vector<uint64_t> indices) {
  const bool was_stale = is_stale();
  const wire::Array& shape = arrays().at(array);
  std::string records;
  std::vector<Range> ranges;
  for (const uint64_t index : indices) {
    records += draw_bytes(shape.record_bytes());
    ranges.push_back({index, index + 1});
  }
  ScatterOrder order(indices);
  const auto call = [&](Attempt& attempt) {
    return attempt.access().scatter(array, order, std::as_bytes(std::span(records)));
  };
  const bool granted = co_await claim(array, ranges, in_attempt<void>(call));
  if (!granted) co_return false;
  if (was_stale)
    report_.fail("rollback: " + uncommitted_->worker + " answered after the job had gone on");
  for (std::string_view rest = records; const Range range : ranges) {
    for_each_block(shape, range, [&](BlockId block, Interval bytes) {
      oracle_.wrote(*uncommitted_, block, bytes.begin, rest.substr(0, bytes.size()));
      rest.remove_prefix(bytes.size());
    });
  }
  co_return true;
}

Task<bool> Client::discard(ArrayId array, Range range) {
  const auto call = [&](Attempt& attempt) { return attempt.access().discard(array, range); };
  const std::vector<Range> ranges(1, range);
  const bool granted = co_await claim(array, ranges, in_attempt<void>(call));
  if (!granted) co_return false;
  for_each_block(arrays().at(array), range, [&](BlockId block, Interval bytes) {
    oracle_.wrote(*uncommitted_, block, bytes.begin, zero_block().substr(0, bytes.size()));
  });
  co_return true;
}

Task<> Client::prefetch(ArrayId array, Range range, Intent intent) {
  const auto call = [&](Attempt& attempt) -> Task<> {
    attempt.access().prefetch(array, {&range, 1}, intent);
    co_return;
  };
  co_await in_attempt<void>(call);
}

Task<> Client::place(ArrayId array, Home home, Copy copy) {
  const auto call = [&](Attempt& attempt) {
    return attempt.access().place(array, copy, {&home, 1});
  };
  co_await in_attempt<void>(call);
}

// ---- Accumulating

Task<bool> Client::accumulate(ArrayId array, Reduce how) {
  const Combiner combiner(how, "|u1", arrays().at(array).record_bytes());
  accumulating_in_ = uncommitted_;
  const auto call = [&](Attempt& attempt) { return attempt.accumulate(array, combiner); };
  try {
    co_await in_attempt<void>(call);
  } catch (const UsageError&) {
    if (!oracle_.is_claimed(*uncommitted_, array)) throw;
    ++report_.counts["sim.accumulations_refused"];
    co_return false;
  }
  if (oracle_.is_claimed(*uncommitted_, array))
    report_.fail("overlap: a written array accumulates");
  co_return true;
}

Task<> Client::add(ArrayId array, Reduce how, std::vector<uint64_t> indices) {
  const wire::Array& shape = arrays().at(array);
  UpdateBuffer buffer(Combiner(how, "|u1", shape.record_bytes()),
                      Strips(kBlockBytes / shape.record_bytes()), 0);
  for (const uint64_t index : indices) {
    const std::string_view value = draw_bytes(shape.record_bytes());
    buffer.add(index, reinterpret_cast<const std::byte*>(value.data()));
    for_each_block(shape, {index, index + 1}, [&](BlockId block, Interval bytes) {
      uncommitted_->updates.push_back({how, block, bytes.begin, value});
    });
  }
  const Updates updates = buffer.take();
  const auto call = [&](Attempt& attempt) { return attempt.accumulations().send(array, updates); };
  co_await in_attempt<void>(call);
}

// ---- Parallel loops

Task<> Client::open_loop(uint64_t count, std::function<int(uint64_t)> home) {
  uncommitted_->loop_size = count;
  const auto call = [&](Attempt& attempt) -> Task<> {
    co_return attempt.work().open(assign_items(count, home, rank_info_.rank, rank_info_.size));
  };
  co_await in_attempt<void>(call);
}

Task<> Client::open_long_loop(uint64_t count, const Assignment& assignment) {
  uncommitted_->loop_size = count;
  uncommitted_->is_in_long_loop = true;
  const auto call = [&](Attempt& attempt) -> Task<> { co_return attempt.work().open(assignment); };
  co_await in_attempt<void>(call);
}

Task<std::optional<uint64_t>> Client::take_item() {
  const auto call = [](Attempt& attempt) { return attempt.work().take(); };
  const auto taken = co_await in_attempt<std::optional<WorkQueue::Taken>>(call);
  if (!taken) co_return std::nullopt;
  if (!uncommitted_->is_in_long_loop) finish_item(taken->item);
  co_return taken->item;
}

Task<bool> Client::wait_for_core() {
  const auto call = [](Attempt& attempt) { return attempt.work().wait_for_core(); };
  co_return co_await in_attempt<bool>(call);
}

Task<bool> Client::wait_for_thieves() {
  const auto call = [](Attempt& attempt) { return attempt.work().wait_for_thieves(); };
  co_return co_await in_attempt<bool>(call);
}

Task<std::deque<Range>> Client::withdraw_items() {
  const auto call = [](Attempt& attempt) -> Task<std::deque<Range>> {
    co_return attempt.work().withdraw();
  };
  co_return co_await in_attempt<std::deque<Range>>(call);
}

}  // namespace epocharray::sim
