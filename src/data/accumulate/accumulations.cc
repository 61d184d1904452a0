#include "data/accumulate/accumulations.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "cluster/collectives/barrier.h"

namespace epocharray {
namespace {

/// A full buffer may be sorted without yielding the loop, which takes about 5 ms at this size.
constexpr size_t kMaxBufferBytes = 16 << 20;
constexpr size_t kMaxParallelSends = 64;
/// Their indices go in a message's head, which is limited.
constexpr size_t kMaxUpdatesPerMessage = 1 << 19;
/// With less memory, a shard would merge so few runs at a time that it needed more passes.
constexpr size_t kLeastShardBlocks = 32;
/// With fewer extents, some shards would get none, and their memory would be wasted.
constexpr size_t kLeastShardExtents = 4;

/// One for each thread, if there is enough to share. Each pins a block of the cache at the sync.
size_t count_shards(const Settings& settings, const ArrayShape& shape) {
  const size_t bytes =
      std::min<size_t>(Accumulations::buffer_bytes(settings), settings.cache_bytes);
  const size_t extents = shape.size() * shape.record_bytes() / shape.used_bytes() / kExtentBlocks;
  const size_t most =
      std::min(bytes / shape.block_bytes() / kLeastShardBlocks, extents / kLeastShardExtents);
  return std::max<size_t>(1, std::min<size_t>(most, settings.threads));
}

}  // namespace

size_t Accumulations::cache_share_bytes(const Settings& settings) {
  return std::min<size_t>(settings.cache_bytes / 32, kMaxBufferBytes);
}

/// The second term is for tiny caches. Their share alone would make runs shorter than a block, and
/// merge them only two at a time.
size_t Accumulations::buffer_bytes(const Settings& settings) {
  return cache_share_bytes(settings) + settings.claim_bytes / 4;
}

Accumulations::Accumulations(Context& context, Peers& peers, Rounds& rounds, const Layout& layout,
                             const Store& store, Access& access, SpillArea& spill,
                             uint32_t block_bytes, Scope& scope)
    : context_(context),
      peers_(peers),
      rounds_(rounds),
      layout_(layout),
      store_(store),
      access_(access),
      spill_(spill),
      block_bytes_(block_bytes),
      scope_(scope) {}

Task<> Accumulations::begin(wire::Array array, Combiner combiner) {
  const ArrayId id{array.id()};
  const bool is_new = !arrays_.contains(id);
  // The log must exist before the barrier, since other workers may leave the barrier first, and
  // send updates at once.
  if (is_new) {
    const size_t bytes = buffer_bytes(context_.settings);
    const ArrayShape shape(array, block_bytes_);
    std::vector<Shard> shards(count_shards(context_.settings, shape));
    for (Shard& shard : shards) {
      shard.log = std::make_unique<UpdateLog>(context_, spill_, scope_, combiner, block_bytes_,
                                              bytes / shards.size());
    }
    arrays_.emplace(id, Array{shape, combiner, std::move(shards)});
  } else if (const std::string& first = arrays_.at(id).combiner.name(); first != combiner.name()) {
    throw UsageError(
        fmt::format("array '{}' already accumulates the {} in this epoch", array.name(), first));
  }
  wire::Changes mine;
  mine.mutable_outcome()->mutable_step()->set_name(
      fmt::format("accumulating the {} in '{}'", combiner.name(), array.name()));
  if (access_.has_written(id)) mine.set_writer(raw(peers_.self()));
  access_.forbid_writes(id, true);
  const wire::Changes all = co_await barrier(context_, peers_, rounds_, scope_, std::move(mine));
  if (all.writer() == 0) co_return;

  arrays_.erase(id);
  access_.forbid_writes(id, false);
  throw UsageError(fmt::format(
      "array '{}' can't accumulate in this epoch, because {} has written it; sync first",
      array.name(), peers_.roster().describe(WorkerId{static_cast<uint16_t>(all.writer())})));
}

// ---- Sending and collecting

WorkerId Accumulations::collector_of(ExtentId extent) const {
  if (const Placement placement = layout_.at(extent)) return placement.owner;
  const auto& members = peers_.roster().members();
  return members[(scramble(raw(array_of(extent))) + raw(extent)) % members.size()].id;
}

Task<> Accumulations::send(ArrayId array, const Updates& updates) {
  const ArrayShape& shape = arrays_.at(array).shape;
  std::map<WorkerId, std::vector<uint32_t>> by_collector;
  for (uint32_t position = 0; position < updates.size();) {
    // The updates of an extent lie together, since they are in the order of their strips.
    Range rest{updates.index(position), shape.size()};
    std::vector<uint32_t>& positions = by_collector[collector_of(shape.take_extent(rest).first)];
    while (position < updates.size() && updates.index(position) < rest.begin) {
      positions.push_back(position++);
    }
  }
  const size_t per_message =
      std::min<size_t>(block_bytes_ / shape.record_bytes(), kMaxUpdatesPerMessage);
  TaskGroup sends(context_.loop);
  for (const auto& [collector, positions] : by_collector) {
    for (std::span<const uint32_t> rest = positions; !rest.empty();) {
      const size_t count = std::min(rest.size(), per_message);
      sends.spawn(send_some(array, updates, collector, rest.first(count)));
      rest = rest.subspan(count);
      co_await sends.wait(kMaxParallelSends);
    }
  }
  co_await sends.wait();
  context_.counters.add(Counter::updates_sent, updates.size());
}

Task<> Accumulations::send_some(ArrayId array, const Updates& updates, WorkerId collector,
                                std::span<const uint32_t> positions) {
  const size_t record_bytes = arrays_.at(array).shape.record_bytes();
  wire::Request request;
  wire::Accumulate& head = *request.mutable_accumulate();
  head.set_array(raw(array));
  head.mutable_steps()->Reserve(static_cast<int>(positions.size()));
  std::string values(positions.size() * record_bytes, '\0');
  void* end = values.data();
  for (uint64_t last = 0; const uint32_t position : positions) {
    const uint64_t index = updates.index(position);
    head.mutable_steps()->AddAlreadyReserved(
        static_cast<int64_t>(index - std::exchange(last, index)));
    end = mempcpy(end, updates.value(position), record_bytes);
  }
  return peers_.tell(collector, std::move(request), Payload::of(Buffer::of(std::move(values))));
}

Task<> Accumulations::receive(Incoming call) {
  const wire::Accumulate& head = call.request().accumulate();
  const auto found = arrays_.find(ArrayId{head.array()});
  if (found == arrays_.end()) throw Malformed("updates of an array that does not accumulate");
  Array& array = found->second;
  const Buffer values = call.take_payload().bytes;
  const size_t record_bytes = array.shape.record_bytes();
  if (values.size() != head.steps_size() * record_bytes) throw Malformed("updates");

  SentUpdates rest{{head.steps().data(), static_cast<size_t>(head.steps_size())}, values.data()};
  std::vector<std::vector<SentUpdates>> by_shard(array.shards.size());
  while (!rest.steps.empty()) {
    const auto [shard, updates] = take_extent(array, rest);
    by_shard[shard].push_back(updates);
  }
  TaskGroup adding(context_.loop);
  for (size_t shard = 0; shard < by_shard.size(); ++shard) {
    adding.spawn(array.shards[shard].log->add(std::move(by_shard[shard])));
  }
  co_await adding.wait();
  call.reply();
}

/// Cuts the first extent's updates off `rest`, and notes their blocks. Returns their shard too.
std::pair<size_t, SentUpdates> Accumulations::take_extent(Array& array, SentUpdates& rest) {
  const ArrayShape& shape = array.shape;
  const uint64_t first = rest.last_index + static_cast<uint64_t>(rest.steps.front());
  if (first >= shape.size()) throw Malformed("updates beyond their array");
  const ExtentId extent = extent_of(shape.block_of(first));
  const uint32_t per_block = shape.used_bytes() / shape.record_bytes();
  const uint64_t begin = shape.records_of(block_at(extent, 0)).begin;
  const uint64_t records = std::min(uint64_t{per_block} * kExtentBlocks, shape.size() - begin);

  BlockMask blocks = 0;
  size_t count = 0;
  uint64_t last = rest.last_index;
  for (; count < rest.steps.size(); ++count) {
    const uint64_t index = last + static_cast<uint64_t>(rest.steps[count]);
    if (index - begin >= records) break;
    blocks |= BlockMask{1} << static_cast<uint32_t>(index - begin) / per_block;
    last = index;
  }
  const SentUpdates taken{rest.steps.first(count), rest.values, rest.last_index};
  rest = {rest.steps.subspan(count), rest.values + count * shape.record_bytes(), last};

  const size_t number = scramble(raw(extent)) % array.shards.size();
  Shard& shard = array.shards[number];
  TouchedExtent& touched = shard.touched[extent];
  for (BlockMask fresh = blocks & ~touched.blocks; fresh != 0; fresh &= fresh - 1) {
    shard.log->expect(shape.records_of(block_at(extent, std::countr_zero(fresh))).size());
  }
  touched.blocks |= blocks;
  touched.updates += count;
  return {number, taken};
}

// ---- The sync

Task<> Accumulations::apply() {
  if (arrays_.empty()) co_return;
  wire::Changes mine;
  mine.mutable_outcome()->mutable_step()->set_name("a sync after accumulating");
  co_await barrier(context_, peers_, rounds_, scope_, std::move(mine));
  for (auto& [id, array] : arrays_) {
    access_.forbid_writes(id, false);
    TaskGroup shards(context_.loop);
    for (Shard& shard : array.shards) shards.spawn(apply_to(array, shard));
    co_await shards.wait();
  }
}

Task<> Accumulations::apply_to(const Array& array, Shard& shard) {
  Applier applier(context_, access_, store_, array.shape, array.combiner, std::move(shard.touched));
  co_await applier.run(*shard.log);
}

}  // namespace epocharray
