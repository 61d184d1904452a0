#include "trees/exchange/distribute.h"

#include "trees/exchange/districts.h"

namespace epocharray::trees {
namespace {

/// Each phase gives back the disk of what it has read.
constexpr int kPhases = 3;
/// With more, the holders would read each block too often, so the exchange takes two levels.
constexpr std::uint64_t kMaxPiecesPerBlock = 2;
constexpr std::uint64_t kReadAheadBlocks = 128;

void read_ahead(const RawArray& input, Range range) {
  const std::uint64_t end = range.begin + kReadAheadBlocks * input.records_per_block();
  if (range.begin < range.end) input.prefetch({range.begin, std::min(range.end, end)});
}

void read_streaming(const RawArray& input, Range range, std::span<std::byte> into) {
  const std::uint64_t bytes = input.info().record_bytes;
  const std::uint64_t step = input.records_per_extent();
  for (std::uint64_t first = range.begin; first < range.end; first += step) {
    read_ahead(input, {first, range.end});
    input.get(first, into.subspan((first - range.begin) * bytes,
                                  std::min(step, range.end - first) * bytes));
  }
}

/// Turns each chunk of the input into a run, and discards it.
Runs scatter(Job& job, const std::string& name, const Chunks& input, const Layout& layout,
             const Runs::Shape& shape, const Router& route) {
  Runs runs(job, name, input.array.info(), shape);
  const RunBuffer buffer(job, input.records, input.array.info().record_bytes);
  const auto gather = [&](std::uint64_t run) {
    runs.expect(run, input[run].size());
    read_streaming(input.array, input[run], buffer.first(input[run].size()).records);
    input.array.discard(input[run]);
  };
  const auto body = [&](Phase& phase, std::uint64_t run) {
    const RunInMemory contents = buffer.first(input[run].size());
    route(contents.records, contents.buckets);
    runs.write(phase, run, contents);
  };
  runs.take_in(run_pass(
      job, {.name = "scatter " + input.array.name(),
            .schedule = Schedule::even(input.count(), layout.lanes, kPhases).backwards(),
            .home = [&](std::uint64_t run) { return input.array.home_of(input[run].begin); },
            .ahead = [&](std::uint64_t run) { read_ahead(input.array, input[run]); },
            .gather = gather,
            .body = body}));
  input.array.drop();
  return runs;
}

/// In one level or in two.
Runs to_buckets(Job& job, const std::string& name, const RawArray& input, const Layout& layout,
                std::uint64_t buckets, const Router& route) {
  const std::uint64_t fitting =
      RunBuffer::records_in(layout.thread_bytes, input.info().record_bytes);
  const Chunks chunks{input, even_run_records(input.size(), layout.threads() * kPhases, fitting,
                                              input.records_per_block())};
  if (buckets <= kMaxPiecesPerBlock * chunks.records / input.records_per_block()) {
    return scatter(job, name, chunks, layout, {chunks.count(), chunks.records, buckets, buckets},
                   route);
  }

  const Grouping districts = choose_districts(layout, buckets);
  const auto to_district = [&](std::span<const std::byte> records, std::span<std::uint32_t> to) {
    route(records, to);
    for (std::uint32_t& bucket : to) bucket = districts.group_of(bucket);
  };
  Runs first = scatter(job, name + ".by_district", chunks, layout,
                       shape_by_district(districts, chunks.count(), chunks.records), to_district);
  const auto schedule = [](std::uint64_t items, std::uint64_t lanes) {
    return Schedule::even(items, lanes, kPhases);
  };
  return refine(job, layout, std::move(first), {name, districts, route, schedule});
}

}  // namespace

Runs distribute(Job& job, const std::string& name, const RawArray& input, const Layout& layout,
                std::uint64_t buckets, const Router& route) {
  Runs runs = to_buckets(job, name, input, layout, buckets, route);
  runs.index(job, layout.thread_bytes);
  return runs;
}

}  // namespace epocharray::trees
