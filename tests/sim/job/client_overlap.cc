// Reads that go on during a sync, as those of a long loop's items do.
#include "sim/job/client.h"
#include "sim/job/scenario.h"

namespace epocharray::sim {

Task<wire::Outcome> Client::sync_beside_reads(wire::Outcome contribution) {
  bool is_syncing = true;
  TaskGroup readers(loop());
  for (uint64_t left = random_.between(1, 2); left > 0; --left) {
    readers.spawn(read_while(is_syncing));
  }
  wire::Outcome outcome;
  std::exception_ptr error;
  try {
    outcome = co_await worker_.sync(std::move(contribution), Reads::go_on);
  } catch (const Error&) {
    error = std::current_exception();
  }
  is_syncing = false;
  co_await readers.wait();
  if (error) std::rethrow_exception(error);
  co_return outcome;
}

/// Unlike an item, it also reads what is being changed, and most often this worker's own writes.
Task<> Client::read_while(const bool& goes_on) try {
  for (int left = 30; left > 0 && goes_on; --left) {
    const wire::Array& array = random_.pick(arrays()).second;
    const uint64_t per_block = kBlockBytes / array.record_bytes();
    uint64_t first = random_.below(array.size());
    if (!uncommitted_->blocks.empty() && random_.percent(50)) {
      const BlockId own = random_.pick(uncommitted_->blocks).first;
      const uint64_t record = (raw(own) - raw(block_at(ArrayId{array.id()}, 0))) * per_block;
      if (array_of(own) == ArrayId{array.id()} && record < array.size()) first = record;
    }
    const uint64_t end_of_block = std::min(array.size(), (first / per_block + 1) * per_block);
    const Range range{first, random_.percent(50) ? first + 1 : end_of_block};
    co_await read_during_sync(ArrayId{array.id()}, range);
    co_await sleep(loop(), std::chrono::microseconds(random_.below(2000)));
  }
} catch (const Error&) {
  // The sync, or the next call, will hear of an abort too.
}

Task<> Client::read_during_sync(ArrayId array, Range range) {
  const std::vector<Range> ranges(1, range);
  const bool was_stale =
      raw(oracle_.last_commit().stamp.epoch) >
      raw(uncommitted_->stamp.epoch) + (oracle_.has_committed(*uncommitted_) ? 1 : 0);
  if (Attempt* attempt = worker_.attempt_for_reads(); attempt && random_.percent(30)) {
    attempt->access().prefetch(array, ranges, Intent::read);
  }
  std::vector<Segment> segments = try_hit(array, ranges);
  if (segments.empty()) {
    const auto call = [&](Attempt& attempt) { return attempt.access().read(array, ranges); };
    segments = co_await worker_.read_through_syncs<std::vector<Segment>>(std::cref(call));
  }
  if (was_stale) report_.fail("rollback: " + name() + " answered after the job had gone on");
  check_is_of_either_epoch(segments[0]);
  const std::span<const std::byte> held = segments[0].span();
  const std::vector<std::byte> at_first(held.begin(), held.end());
  co_await sleep(loop(), std::chrono::microseconds(random_.below(3000)));
  check_is_of_either_epoch(segments[0]);
  if (!std::ranges::equal(held, at_first)) {
    report_.fail("snapshot: a checkout that " + name() + " held during a sync has changed");
  }
}

void Client::check_is_of_either_epoch(const Segment& segment) {
  const std::string_view seen(reinterpret_cast<const char*>(segment.span().data()),
                              segment.bytes.size());
  const auto expected_by = [&](const Uncommitted& uncommitted) {
    return oracle_.expected(uncommitted, segment.block)
        .substr(segment.bytes.begin, segment.bytes.size());
  };
  if (seen == expected_by(*uncommitted_)) return;
  const Uncommitted next_epoch{
      .stamp = {uncommitted_->stamp.generation, next(uncommitted_->stamp.epoch)}};
  check_bytes(segment.block, segment.bytes, seen,
              expected_by(oracle_.has_committed(*uncommitted_) ? next_epoch : *uncommitted_),
              "during a sync");
}

}  // namespace epocharray::sim
