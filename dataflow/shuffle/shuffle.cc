#include "dataflow/shuffle/shuffle.h"

#include <fmt/format.h>

#include "dataflow/shuffle/partitions.h"

namespace epocharray::dataflow {
namespace {

/// Each phase of a pass that consumes its input frees the disk space of what it has read.
constexpr int kPhases = 3;
/// With more pieces in a block, its replicas would read it too often, so the shuffle takes two
/// levels.
constexpr std::uint64_t kMaxPiecesPerBlock = 3;
constexpr std::uint64_t kMostLightBuckets = 1024;
/// Each piece may cost its reader a request and a connection. So a small array is sent as a few
/// runs of this length, although most threads then have nothing to do.
constexpr std::uint64_t kLeastRunBytes = 4 << 20;
constexpr std::uint64_t kReadAheadBlocks = 128;

/// An item that does not fit in a thread's memory is cut into equal runs.
std::uint64_t run_records_for(const Layout& layout, const Shuffle::Shape& shape) {
  const std::uint64_t fitting =
      std::max<std::uint64_t>(1, RunBuffer::records_in(layout.thread_bytes, shape.record_bytes));
  const std::uint64_t records = std::max<std::uint64_t>(1, shape.item_records);
  return ceil_div(records, ceil_div(records, fitting));
}

std::optional<Grouping> partitions_for(const Job& job, const Layout& layout,
                                       const Shuffle::Shape& shape, std::uint64_t run_records) {
  if (shape.is_light && shape.buckets <= kMostLightBuckets) return std::nullopt;
  const std::uint64_t most =
      Shuffle::most_buckets_in_one_level(job, layout, run_records * shape.record_bytes);
  const Grouping partitions = choose_partitions(layout, shape.buckets);
  if (shape.buckets <= std::max(most, 2 * partitions.count())) {
    return std::nullopt;
  }
  return partitions;
}

void read_ahead(const RawArray& input, Range range) {
  const std::uint64_t end = range.begin + kReadAheadBlocks * input.records_per_block();
  if (range.begin < range.end) input.prefetch({range.begin, std::min(range.end, end)});
}

}  // namespace

struct Shuffle::State {
  State(Job& job, const Layout& layout, const Shape& shape)
      : layout(layout),
        shape(shape),
        run_records(run_records_for(layout, shape)),
        runs_per_item(ceil_div(shape.item_records, run_records)),
        partitions(partitions_for(job, layout, shape, run_records)),
        runs(job, partitions ? shape.name + ".by_partition" : shape.name,
             {.record_bytes = shape.record_bytes},
             partitions ? shape_by_partition(*partitions, shape.items * runs_per_item, run_records)
                        : Runs::Shape{shape.items * runs_per_item, run_records, shape.buckets,
                                      shape.buckets}),
        buffer(std::in_place, job, run_records, shape.record_bytes) {}

  void write(Phase& phase, std::uint64_t run, std::uint64_t records) const {
    const RunInMemory contents = buffer->first(records);
    shape.route(contents.records, contents.buckets);
    for (std::uint32_t& bucket : contents.buckets) {
      if (bucket >= shape.buckets) {
        throw UsageError(fmt::format("'{}' has {} buckets, but a record was sent to bucket {}",
                                     shape.name, shape.buckets, bucket));
      }
      if (partitions) bucket = partitions->group_of(bucket);
    }
    runs.write(phase, run, contents);
  }

  const Layout layout;
  Shape shape;
  const std::uint64_t run_records;
  const std::uint64_t runs_per_item;
  const std::optional<Grouping> partitions;  // Of the first level, if there are two.
  Runs runs;
  std::optional<RunBuffer> buffer;  // Until `finish`.
};

Shuffle::Shuffle(Job& job, const Layout& layout, const Shape& shape) {
  if (shape.buckets == 0 || shape.buckets > UINT32_MAX || shape.record_bytes == 0) {
    throw UsageError(fmt::format("'{}' can't have {} buckets and records of {} bytes", shape.name,
                                 shape.buckets, shape.record_bytes));
  }
  state_ = std::make_shared<State>(job, layout, shape);
}

std::uint64_t Shuffle::most_buckets_in_one_level(const Job& job, const Layout& layout,
                                                 std::uint64_t item_bytes) {
  return kMaxPiecesPerBlock *
         ceil_div(std::min(item_bytes, layout.thread_bytes), job.block_bytes());
}

Shuffle::Writer::Writer(const Shuffle& shuffle, Phase& phase, std::uint64_t item)
    : state_(*shuffle.state_),
      phase_(phase),
      run_(item * state_.runs_per_item),
      records_left_(state_.shape.item_records) {
  if (item >= state_.shape.items || !state_.buffer) {
    throw UsageError(fmt::format("'{}' takes no records from item {}", state_.shape.name, item));
  }
}

std::span<std::byte> Shuffle::Writer::append(std::uint64_t count) {
  if (records_left_ == 0) {
    throw UsageError(
        fmt::format("an item has sent '{}' more than its {} records, or sent after `close`",
                    state_.shape.name, state_.shape.item_records));
  }
  if (records_in_run_ == state_.run_records) {
    state_.write(phase_, run_++, std::exchange(records_in_run_, 0));
  }
  if (records_in_run_ == 0) state_.runs.expect(run_, std::min(records_left_, state_.run_records));
  count = std::min({count, records_left_, state_.run_records - records_in_run_});
  records_left_ -= count;
  records_in_run_ += count;
  return state_.buffer->first(records_in_run_).records.last(count * state_.shape.record_bytes);
}

void Shuffle::Writer::add(std::span<const std::byte> records) {
  const std::uint64_t bytes = state_.shape.record_bytes;
  if (records.size() % bytes != 0) {
    throw UsageError(fmt::format("'{}' has records of {} bytes, but was sent {} bytes",
                                 state_.shape.name, bytes, records.size()));
  }
  while (!records.empty()) {
    const std::span<std::byte> room = append(records.size() / bytes);
    std::copy_n(records.begin(), room.size(), room.begin());
    records = records.subspan(room.size());
  }
}

void Shuffle::Writer::close() {
  records_left_ = 0;
  if (records_in_run_ > 0) state_.write(phase_, run_, std::exchange(records_in_run_, 0));
}

void Shuffle::finish(Job& job, const PassResults& results) {
  State& state = *state_;
  state.buffer.reset();
  state.runs.take_in(results);
  if (state.partitions) {
    const auto schedule = [](std::uint64_t items, std::uint64_t shards) {
      return Schedule::even(items, shards, kPhases);
    };
    state.runs = refine(job, state.layout, state.runs,
                        {state.shape.name, *state.partitions, state.shape.route, schedule});
  }
  state.runs.index(job, state.layout.thread_bytes);
  state.shape.route = nullptr;  // It may refer to the caller's variables.
}

std::uint64_t Shuffle::size_of(std::uint64_t bucket) const { return state_->runs.size_of(bucket); }

void Shuffle::prefetch(std::uint64_t bucket) const { state_->runs.prefetch({bucket, bucket + 1}); }

void Shuffle::read(std::uint64_t bucket, std::span<std::byte> into) const {
  state_->runs.read({bucket, bucket + 1}, into);
}

void Shuffle::read_part(std::uint64_t bucket, Range part, std::span<std::byte> into) const {
  state_->runs.read_part(bucket, part, into);
}

void Shuffle::drop() const { state_->runs.drop(); }

Shuffle shuffle_array(Job& job, const std::string& name, const RawArray& input,
                      const Layout& layout, std::uint64_t buckets, const Router& route) {
  const std::uint32_t bytes = input.info().record_bytes;
  const std::uint64_t shares = std::clamp<std::uint64_t>(input.size() * bytes / kLeastRunBytes, 1,
                                                         layout.threads() * kPhases);
  const Chunks chunks{input, even_run_records(input.size(), shares,
                                              RunBuffer::records_in(layout.thread_bytes, bytes),
                                              input.records_per_block())};
  Shuffle shuffle(job, layout, {name, bytes, chunks.count(), chunks.records, buckets, route});
  const auto body = [&](Phase& phase, std::uint64_t item) {
    Shuffle::Writer writer(shuffle, phase, item);
    for (Range left = chunks[item]; !left.empty();) {
      read_ahead(input, left);
      const auto room = writer.append(std::min(left.size(), input.records_per_extent()));
      input.get(left.begin, room);
      left.begin += room.size() / bytes;
    }
    input.discard(chunks[item]);
    writer.close();
  };
  const PassResults results =
      run_pass(job, {.name = "scatter " + input.name(),
                     .schedule = Schedule::even(chunks.count(), layout.shards, kPhases).backwards(),
                     .home = [&](std::uint64_t item) { return input.home_of(chunks[item].begin); },
                     .body = body});
  input.drop();
  shuffle.finish(job, results);
  return shuffle;
}

}  // namespace epocharray::dataflow
