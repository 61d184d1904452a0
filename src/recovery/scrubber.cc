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
  const std::chrono::duration<double> time_per_byte(double(workers_on_machine) /
                                                    double(context_.settings.scrub_bytes_per_s));
  for (;;) {
    const Time now = context_.loop.now();
    if (next_read_at_ > now + kBurst) co_await sleep(context_.loop, next_read_at_ - now);
    next_read_at_ = std::max(next_read_at_, now);
    Task<uint64_t> check = next_block_ ? check_block(fetcher) : check_manifest_record();
    const uint64_t bytes = co_await check;
    next_read_at_ += std::chrono::duration_cast<Duration>(bytes * time_per_byte);
    context_.counters.add(Counter::scrubbed_bytes, bytes);
  }
}

/// Returns how many bytes it has read, as `check_block` does.
Task<uint64_t> Scrubber::check_manifest_record() {
  const Store::ManifestCheck check = co_await durable_state_.store().check_manifest_record();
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

Task<uint64_t> Scrubber::check_block(Fetcher& fetcher) {
  Store& store = durable_state_.store();
  const Buffer buffer = co_await buffers_.acquire();
  const std::optional<BlockId> block = store.next_stored(*next_block_);
  if (!block) {
    end_pass();
    co_return 0;
  }
  const Store::Read read = co_await store.read_encoded(*block, Store::Version::committed, buffer);
  bool is_healed = false;
  if (read.status == Store::Read::Status::corrupt) {
    is_healed = co_await heal(fetcher, *block, buffer);
  }
  next_block_ = next(*block);
  // Damage tends to come in runs, and mending it is more urgent than keeping to the rate.
  co_return is_healed ? 0 : round_up_to_page(read.encoded_bytes);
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
  if (!is_whole_pass_) return;
  context_.counters.add(Counter::scrub_passes);
  next_read_at_ = std::max(next_read_at_, next_pass_at_);
  next_pass_at_ = next_read_at_ + kShortestPass;
}

}  // namespace epocharray
