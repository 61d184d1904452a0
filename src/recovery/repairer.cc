#include "recovery/repairer.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"

namespace epocharray {
namespace {

/// Enough to keep several sources busy, and to keep the buffers in use while some extents wait to
/// be sealed.
constexpr size_t kParallelExtents = 6;

}  // namespace

Repairer::Repairer(Context& context, Peers& peers, const Layout& layout, Store& store,
                   BufferPool& buffers, Fetcher::Describe describe)
    : context_(context),
      peers_(peers),
      layout_(layout),
      store_(store),
      buffers_(buffers),
      describe_(std::move(describe)),
      finished_(context.loop) {}

Task<> Repairer::run(std::vector<ExtentId> extents) {
  EA_CHECK(!running_);
  running_ = true;
  const Time start = context_.loop.now();
  // Shuffle the extents, because neighbouring ones tend to have the same source.
  for (size_t left = extents.size(); left > 1; --left) {
    std::swap(extents[left - 1], extents[context_.loop.random() % left]);
  }
  if (store_.is_suspect()) co_await check_held_blocks();
  TaskGroup rebuilds(context_.loop);
  for (const ExtentId extent : extents) {
    if (is_wanted(extent)) rebuilds.spawn(rebuild(extent));
    co_await rebuilds.wait(kParallelExtents - 1);
  }
  co_await rebuilds.wait();
  const Duration took = context_.loop.now() - start;
  context_.counters.raise_to(Counter::max_repair_ms, took / std::chrono::milliseconds(1));
  running_ = false;
  finished_.notify_all();
}

/// The other workers that may have the extent. Leavers come last, since they may be slow.
std::vector<WorkerId> Repairer::sources_of(ExtentId extent) const {
  const auto [spare, second_spare] = layout_.spare_copies(extent);
  std::vector sources{layout_.at(extent).other_than(peers_.self()), spare, second_spare};
  std::erase(sources, WorkerId::none);
  std::erase(sources, peers_.self());
  return sources;
}

/// Takes those out of `sources` that come before the first which holds the extent.
Task<BlockMask> Repairer::list_blocks(ExtentId extent, std::vector<WorkerId>& sources) {
  for (; !sources.empty(); sources.erase(sources.begin())) {
    wire::Request request;
    request.mutable_list_blocks()->set_extent(raw(extent));
    const Answer listing = co_await peers_.call(sources.front(), std::move(request));
    if (listing.head.has_stored_blocks()) co_return listing.head.stored_blocks();
  }
  throw Malformed("block report: a source lacks its extent");
}

Task<> Repairer::rebuild(ExtentId extent) {
  EA_CHECK(layout_.at(extent).includes(peers_.self()));
  std::vector<WorkerId> sources = sources_of(extent);
  const BlockMask stored = co_await list_blocks(extent, sources);

  TaskGroup copies(context_.loop);
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const BlockId block = block_at(extent, position);
    if ((stored & mask_of(block)) == 0) continue;
    Buffer buffer = co_await buffers_.acquire();
    copies.spawn(copy_block(sources, block, std::move(buffer)));
  }
  co_await copies.wait();
  if (failures_.contains(extent) || losses_.contains(extent)) co_return;
  try {
    co_await store_.seal(extent);
    context_.counters.add(Counter::extents_repaired);
  } catch (const Error&) {
    // The failure matters only if the program keeps the extent. It may be about to drop the array.
    failures_[extent] = std::current_exception();
  }
}

Task<> Repairer::copy_block(std::span<const WorkerId> sources, BlockId block, Buffer buffer) {
  try {
    const Payload encoded = co_await fetch_copy(sources, block, buffer);
    // The leaver has noted the damage, and will leave the extent out of its next block report.
    if (!encoded.bytes && layout_.is_derived(extent_of(block))) {
      throw EpochAborted(describe_(block) + " is corrupt, and must be remade");
    }
    if (!encoded.bytes) {
      throw DataUnavailable(fmt::format("{} can't be rebuilt: its only copy, at {}, is corrupt",
                                        describe_(block),
                                        peers_.roster().describe(sources.front())));
    }
    co_await store_.restore(block, encoded.bytes, encoded.checksum);
  } catch (const DataUnavailable&) {
    note_loss(block);
  } catch (const Error&) {
    failures_[extent_of(block)] = std::current_exception();
  }
}

/// The result is empty if none of them has the block intact.
Task<Payload> Repairer::fetch_copy(std::span<const WorkerId> sources, BlockId block,
                                   Buffer buffer) {
  for (const WorkerId peer : sources) {
    if (peer != sources.front()) context_.counters.add(Counter::third_copies_asked);
    const Fetched fetched =
        co_await fetch_encoded(peers_, peer, block, wire::Fetch::DIRECT, buffer);
    if (fetched.status == wire::Fetched::DATA) co_return fetched.encoded;
  }
  co_return Payload();
}

Task<> Repairer::check_held_blocks() {
  context_.log(LogLevel::warning,
               fmt::format("the blocks file of worker {} does not match its manifest; checking "
                           "every block against its checksum",
                           context_.settings.name));
  context_.counters.add(Counter::suspect_disks);
  TaskGroup checks(context_.loop);
  for (const ExtentId extent : store_.held()) {
    if (layout_.is_derived(extent)) continue;  // It counts as lost.
    for (uint32_t position = 0; position < kExtentBlocks; ++position) {
      const BlockId block = block_at(extent, position);
      if ((store_.stored(extent) & mask_of(block)) == 0) continue;
      Buffer buffer = co_await buffers_.acquire();
      checks.spawn(check_block(block, std::move(buffer)));
    }
  }
  co_await checks.wait();
  if (losses_.empty()) store_.clear_suspicion();
}

Task<> Repairer::check_block(BlockId block, Buffer buffer) {
  const Store::Read read = co_await store_.read_encoded(block, Store::Version::committed, buffer);
  if (read.status != Store::Read::Status::corrupt) co_return;
  context_.counters.add(Counter::corrupt_blocks);
  const std::vector<WorkerId> sources = sources_of(extent_of(block));
  try {
    const Payload encoded = co_await fetch_copy(sources, block, buffer);
    bool is_mended = false;
    if (encoded.bytes) is_mended = co_await store_.mend(block, encoded.bytes);
    if (!is_mended) {
      throw DataUnavailable(fmt::format("{} is lost at {}, and no sound copy is within reach",
                                        describe_(block), peers_.roster().describe(peers_.self())));
    }
    context_.counters.add(Counter::healed_blocks);
  } catch (const Error&) {
    note_loss(block);
  }
}

void Repairer::note_loss(BlockId block) {
  Loss& loss = losses_[extent_of(block)];
  loss.blocks |= mask_of(block);
  loss.error = std::current_exception();
}

bool Repairer::are_rewritten(ExtentId extent, BlockMask blocks) const {
  for (; blocks != 0; blocks &= blocks - 1) {
    if (!store_.is_staged(block_at(extent, std::countr_zero(blocks)))) return false;
  }
  return true;
}

bool Repairer::is_wanted(ExtentId extent) const {
  return !std::binary_search(unwanted_.begin(), unwanted_.end(), extent);
}

Task<> Repairer::wait() const {
  while (running_) co_await finished_.wait();
}

Task<> Repairer::wait_without(std::vector<ExtentId> unwanted) {
  EA_CHECK(std::ranges::is_sorted(unwanted));
  unwanted_ = std::move(unwanted);
  return wait();
}

Task<bool> Repairer::cannot_finish(std::vector<ExtentId> unwanted) {
  co_await wait_without(std::move(unwanted));
  const auto is_needed = [this](const auto& loss) { return is_wanted(loss.first); };
  if (layout_.copies() > 1 && std::ranges::any_of(losses_, is_needed)) co_return true;
  co_return std::ranges::any_of(failures_, [this](const auto& failure) {
    return is_wanted(failure.first) && cause_of(failure.second).kind == ErrorKind::out_of_disk;
  });
}

Task<> Repairer::finish(std::vector<ExtentId> unwanted, Staged staged) {
  co_await wait_without(std::move(unwanted));
  for (const auto& [extent, failure] : failures_) {
    if (is_wanted(extent)) std::rethrow_exception(failure);
  }
  // With one copy there is nothing to wait for, and a read of a lost block will report it.
  if (layout_.copies() == 1) co_return;
  for (const auto& [extent, loss] : losses_) {
    if (!is_wanted(extent)) continue;
    if (staged == Staged::are_dropped || !are_rewritten(extent, loss.blocks)) {
      std::rethrow_exception(loss.error);
    }
    // No seal may name this extent: after a rollback it would pass for a copy, with zeros in it.
    if (store_.holds(extent)) continue;
    store_.stage_restored(extent);
    gained_.push_back(extent);
  }
}

}  // namespace epocharray
