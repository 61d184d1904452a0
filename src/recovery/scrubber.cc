#include "recovery/scrubber.h"

#include "io/disk.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

/// Reads come in bursts, so that an idle worker is not woken for every block.
constexpr Duration kBurst = 250ms;
/// So that a small store is not read over and over.
constexpr Duration kShortestPass = 10s;

}  // namespace

Scrubber::Scrubber(Context& context, DurableState& durable_state, BufferPool& buffers)
    : context_(context),
      durable_state_(durable_state),
      buffers_(buffers),
      next_read_at_(context.loop.now() + context.settings.failure_timeout),
      next_pass_at_(next_read_at_ + kShortestPass) {}

Task<> Scrubber::run(Fetcher& fetcher, size_t workers_on_machine) {
  if (context_.settings.scrub_bytes_per_s == 0) co_return;
  workers_on_machine_ = workers_on_machine;
  for (;;) {
    const Time now = context_.loop.now();
    const Time postponed_due = postponed_due_at();
    const Time due = std::min(next_read_at_, postponed_due);
    if (due > now + kBurst) co_await sleep(context_.loop, due - now);
    Task<> check = due == postponed_due ? check_postponed(fetcher) : check_next(fetcher);
    co_await check;
  }
}

Duration Scrubber::time_for(uint64_t bytes) const {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      double(bytes) * double(workers_on_machine_) / double(context_.settings.scrub_bytes_per_s)));
}

Task<> Scrubber::check_next(Fetcher& fetcher) {
  next_read_at_ = std::max(next_read_at_, context_.loop.now());
  Task<uint64_t> check = next_block_ ? check_next_block(fetcher) : check_manifest_record();
  const uint64_t bytes = co_await check;
  next_read_at_ += time_for(bytes);
}

// ---- Blocks that were just written

/// A block is postponed only if it is younger than this, so it is read at twice that age at most.
/// That is within a pass even while old and new versions of everything are on the disk.
Duration Scrubber::postponement() const {
  return time_for(durable_state_.store().bytes_of_blocks() / 4);
}

void Scrubber::note_prepared_blocks() {
  if (context_.settings.scrub_bytes_per_s == 0) return;
  const Store& store = durable_state_.store();
  const Time now = context_.loop.now();
  for (const ExtentId extent : store.prepared_extents()) {
    BlockMask staged = 0;
    for (uint32_t position = 0; position < kExtentBlocks; ++position) {
      const BlockId block = block_at(extent, position);
      // A delta leaves the block's older bytes where they are, so they must still be read.
      if (store.is_staged_whole(block)) staged |= mask_of(block);
    }
    Written& written = written_[extent];
    if ((written.blocks & ~staged) == 0 || written.since < now - postponement()) written = {0, now};
    written.blocks |= staged;
    if (staged == 0) written_.erase(extent);  // It is dropped, or holds nothing new.
  }
}

/// It may wrongly say no, which only costs a read.
bool Scrubber::is_written_after(BlockId block, Time time) const {
  const auto found = written_.find(extent_of(block));
  return found != written_.end() && found->second.since > time &&
         (found->second.blocks & mask_of(block)) != 0;
}

Time Scrubber::postponed_due_at() const {
  if (postponed_.empty()) return Time::max();
  return std::max(postponed_.front().at + postponement(), next_postponed_read_at_);
}

/// The pass has paid for these reads with its time, so they don't hold it up.
Task<> Scrubber::check_postponed(Fetcher& fetcher) {
  next_postponed_read_at_ = std::max(next_postponed_read_at_, context_.loop.now());
  const auto [block, at] = postponed_.front();
  if (!is_written_after(block, at)) {
    const uint64_t bytes = co_await check_block(fetcher, block);
    next_postponed_read_at_ += time_for(bytes);
  }
  postponed_.pop_front();
}

// ---- The pass

/// Returns the bytes that count toward the rate, as the checks of blocks do.
Task<uint64_t> Scrubber::check_manifest_record() {
  const Store::ManifestCheck check = co_await durable_state_.store().check_manifest_record();
  context_.counters.add(Counter::scrubbed_bytes, check.bytes_read);
  if (check.is_corrupt) {
    context_.counters.add(Counter::corrupt_manifests);
    context_.log(LogLevel::warning, "the manifest is corrupt on this disk; writing it anew");
    durable_state_.checkpoint_if_wanted();
  }
  if (!check.is_last) co_return check.bytes_read;

  // The first pass starts at a random extent. Otherwise all jobs that are shorter than a pass would
  // check the same blocks.
  const std::vector<ExtentId> starts = std::exchange(is_first_pass_, false)
                                           ? durable_state_.store().held()
                                           : std::vector<ExtentId>();
  const ExtentId start =
      starts.empty() ? ExtentId{} : starts[context_.loop.random() % starts.size()];
  next_block_ = block_at(start, 0);
  is_whole_pass_ = starts.empty() || start == starts.front();
  co_return check.bytes_read;
}

Task<uint64_t> Scrubber::check_next_block(Fetcher& fetcher) {
  const Store& store = durable_state_.store();
  const std::optional<BlockId> block = store.next_stored(*next_block_);
  if (!block) {
    end_pass();
    co_return 0;
  }
  const Time now = context_.loop.now();
  uint64_t bytes = round_up_to_page(store.place_of(*block).encoded_bytes);
  if (position_in_extent(*block) != sampled_position_ &&
      is_written_after(*block, now - postponement())) {
    postponed_.push_back({*block, now});
  } else {
    bytes = co_await check_block(fetcher, *block);
  }
  next_block_ = next(*block);
  co_return bytes;
}

Task<uint64_t> Scrubber::check_block(Fetcher& fetcher, BlockId block) {
  Store& store = durable_state_.store();
  const Buffer buffer = co_await buffers_.acquire();
  if (!store.holds(extent_of(block))) co_return 0;
  const Store::Read read = co_await store.read_encoded(block, Store::Version::committed, buffer);
  if (std::exchange(healing_, std::nullopt) == block && read.status == Store::Read::Status::data) {
    context_.counters.add(Counter::healed_blocks);  // It was cancelled after its write.
  }
  if (read.status == Store::Read::Status::corrupt) {
    written_.clear();  // This disk's recent writes deserve no trust either.
    healing_ = block;
    const bool is_healed = co_await heal(fetcher, block, buffer);
    healing_.reset();
    // Damage tends to come in runs, and mending it is more urgent than keeping to the rate.
    if (is_healed) co_return 0;
  }
  const uint64_t bytes = round_up_to_page(read.encoded_bytes);
  context_.counters.add(Counter::scrubbed_bytes, bytes);
  co_return bytes;
}

/// Reading the block as the program would has the side effect of replacing it.
Task<bool> Scrubber::heal(Fetcher& fetcher, BlockId block, Buffer buffer) {
  try {
    co_await fetcher.committed(block, std::move(buffer));
    co_return true;
  } catch (const DataUnavailable& error) {
    // The job goes on, since it may never read this block. The next pass tries again.
    context_.log(LogLevel::warning, error.what());
    co_return false;
  }
}

void Scrubber::end_pass() {
  next_block_.reset();
  sampled_position_ = (sampled_position_ + 1) % kExtentBlocks;
  const Time long_ago = context_.loop.now() - postponement();
  absl::erase_if(written_, [&](const auto& entry) { return entry.second.since < long_ago; });
  if (!is_whole_pass_) return;
  context_.counters.add(Counter::scrub_passes);
  next_read_at_ = std::max(next_read_at_, next_pass_at_);
  next_pass_at_ = next_read_at_ + kShortestPass;
}

}  // namespace epocharray
