#include "data/accumulate/accumulations.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "cluster/collectives/barrier.h"

namespace epocharray {
namespace {

/// A full buffer is sorted without yielding the loop, which takes about 5 ms at this size.
constexpr size_t kMaxBufferBytes = 16 << 20;
constexpr size_t kMaxParallelSends = 64;
/// Their indices go in a message's head, which is limited.
constexpr size_t kMaxUpdatesPerMessage = 1 << 19;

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
                             Access& access, SpillArea& spill, uint32_t block_bytes, Scope& scope)
    : context_(context),
      peers_(peers),
      rounds_(rounds),
      layout_(layout),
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
    auto log = std::make_unique<UpdateLog>(context_, spill_, scope_, combiner, block_bytes_,
                                           buffer_bytes(context_.settings));
    arrays_.emplace(id, Array{{array, block_bytes_}, combiner, std::move(log)});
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

  Arriving rest{{head.steps().data(), static_cast<size_t>(head.steps_size())}, values.data()};
  while (!rest.steps.empty()) {
    co_await array.log->make_room();
    rest = collect(array, rest);
  }
  call.reply();
}

/// Adds updates to the log until it is full, and returns the others.
Accumulations::Arriving Accumulations::collect(Array& array, Arriving updates) {
  const size_t record_bytes = array.shape.record_bytes();
  UpdateLog& log = *array.log;
  Range records;  // Of the last update's block.
  auto [steps, value, index] = updates;
  for (; !steps.empty() && !log.is_full(); steps = steps.subspan(1), value += record_bytes) {
    index += static_cast<uint64_t>(steps.front());
    if (index < records.begin || index >= records.end) {
      if (index >= array.shape.size()) throw Malformed("updates beyond their array");
      const BlockId block = array.shape.block_of(index);
      records = array.shape.records_of(block);
      BlockMask& touched = array.touched[extent_of(block)];
      if ((touched & mask_of(block)) == 0) log.expect(records.size());
      touched |= mask_of(block);
    }
    log.add(index, value);
  }
  return {steps, value, index};
}

// ---- The sync

Task<> Accumulations::apply() {
  if (arrays_.empty()) co_return;
  wire::Changes mine;
  mine.mutable_outcome()->mutable_step()->set_name("a sync after accumulating");
  co_await barrier(context_, peers_, rounds_, scope_, std::move(mine));
  for (auto& [id, array] : arrays_) {
    access_.forbid_writes(id, false);
    co_await apply_to(id, array);
  }
}

Task<> Accumulations::apply_to(ArrayId id, Array& array) {
  const size_t record_bytes = array.shape.record_bytes();
  std::vector<Range> records(1);  // Of the block that is open.
  std::vector<OpenWrite> open;
  std::optional<ExtentId> extent;
  prefetch_next_extent(id, array);
  for (;;) {
    const Updates updates = co_await array.log->read();
    if (updates.empty()) break;
    for (size_t position = 0; position < updates.size(); ++position) {
      const uint64_t index = updates.index(position);
      if (index >= records[0].end) {
        if (!open.empty()) access_.release(std::move(open[0]));
        const BlockId block = array.shape.block_of(index);
        if (std::exchange(extent, extent_of(block)) != extent_of(block)) {
          prefetch_next_extent(id, array);
        }
        records[0] = array.shape.records_of(block);
        open = co_await access_.write(id, records, Intent::write);
      }
      array.combiner(open[0].span().data() + (index - records[0].begin) * record_bytes,
                     updates.value(position));
    }
  }
  if (!open.empty()) access_.release(std::move(open[0]));
}

/// Prefetches the touched blocks of the first extent for which that has not been done.
void Accumulations::prefetch_next_extent(ArrayId id, Array& array) {
  if (array.touched.empty()) return;
  const auto [extent, blocks] = *array.touched.begin();
  array.touched.erase(array.touched.begin());
  std::vector<Range> ranges;
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const BlockId block = block_at(extent, position);
    if ((blocks & mask_of(block)) != 0) ranges.push_back(array.shape.records_of(block));
  }
  access_.prefetch(id, ranges, Intent::write);
}

}  // namespace epocharray
