#include "trees/distribute.h"

#include <cmath>

#include "base/check.h"

namespace epocharray::trees {
namespace {

/// Two levels get more, since the second moves records between the disks and so makes them uneven.
constexpr int kPhases = 3;
constexpr int kTwoLevelPhases = 4;
/// With more, the holders read each block too often, and the directory, which has an entry for each
/// piece, grows too large for every worker to go through.
constexpr std::uint64_t kMaxPiecesPerBlock = 2;
constexpr std::uint64_t kReadAheadBlocks = 128;

/// One thread's run, while it is being grouped.
class RunBuffer {
 public:
  RunBuffer(Job& job, std::uint64_t run_records, std::uint64_t record_bytes)
      : capacity_(run_records),
        record_bytes_(record_bytes),
        scratch_(job, run_records * (record_bytes + Runs::kWorkspaceBytes)) {}

  std::span<std::byte> records(std::uint64_t count) const {
    return scratch_.get<std::byte>(count * record_bytes_, capacity_ * Runs::kWorkspaceBytes);
  }
  void write(Phase& phase, const Runs& runs, std::uint64_t run, std::uint64_t count,
             const Router& route) const {
    const auto words = scratch_.get<std::uint32_t>(2 * count);
    route(records(count), words.first(count));
    const bool fits = runs.write(phase, run, records(count), words.first(count), words.last(count));
    EA_CHECK(fits);
  }

 private:
  std::uint64_t capacity_;
  std::uint64_t record_bytes_;
  ThreadScratch scratch_;
};

std::uint64_t choose_run_records(const RawArray& input, const Layout& layout, int phases) {
  const std::uint64_t fitting =
      layout.thread_bytes / (input.info().record_bytes + Runs::kWorkspaceBytes);
  return even_run_records(input.size(), layout.threads() * phases, fitting,
                          input.records_per_block());
}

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

/// A pass that turns chunks of the input into runs, and discards them. Item i is chunk
/// `chunk_of(i)`.
Pass scatter(const Chunks& input, std::function<std::uint64_t(std::uint64_t)> chunk_of,
             Schedule schedule, const Runs& runs, const RunBuffer& buffer, const Router& route) {
  return {
      .name = "scatter " + input.array.name(),
      .schedule = std::move(schedule),
      .home = [&, chunk_of](
                  std::uint64_t run) { return input.array.home_of(input[chunk_of(run)].begin); },
      .ahead = [&, chunk_of](std::uint64_t run) { read_ahead(input.array, input[chunk_of(run)]); },
      .gather =
          [&, chunk_of](std::uint64_t run) {
            const Range range = input[chunk_of(run)];
            read_streaming(input.array, range, buffer.records(range.size()));
            input.array.discard(range);
          },
      .body =
          [&, chunk_of](Phase& phase, std::uint64_t run) {
            buffer.write(phase, runs, run, input[chunk_of(run)].size(), route);
          }};
}

/// Sends records first to groups of buckets, and then within each group to their buckets.
class TwoLevels {
 public:
  TwoLevels(Job& job, const Chunks& input, const Layout& layout, std::uint64_t buckets,
            const Router& route)
      : job_(job),
        input_(input),
        layout_(layout),
        buckets_(buckets),
        route_(route),
        group_buckets_(choose_group_buckets()),
        buffer_(job, input.records, input.array.info().record_bytes) {}

  /// Each phase of `schedule` goes through both levels before the next starts, to bound the disk.
  Runs run(const std::string& name, const Schedule& schedule) {
    const std::uint64_t groups = Layout::ceil_div(buckets_, group_buckets_);
    const Router route_to_groups = [&](std::span<const std::byte> records,
                                       std::span<std::uint32_t> to) {
      route_(records, to);
      for (std::uint32_t& bucket : to) bucket /= group_buckets_;
    };
    const std::uint64_t most_runs = input_.count() + schedule.phases() * groups * group_lanes();
    Runs runs(job_, name, input_.array.info(),
              {most_runs, input_.records, group_buckets_, buckets_});
    for (int phase = 0; phase < schedule.phases(); ++phase) {
      const std::vector<std::uint64_t> chunks = schedule.items_of(phase);
      Runs coarse(job_, name + ".coarse", runs.records().info(),
                  {chunks.size(), input_.records, groups, groups});
      coarse.take_in(run_pass(
          job_, scatter(
                    input_, [&](std::uint64_t run) { return chunks[run]; },
                    Schedule::even(chunks.size(), 1, 1), coarse, buffer_, route_to_groups)));
      runs.take_in(refine(coarse, runs));
      coarse.drop();
    }
    return runs;
  }

 private:
  /// Some of a group's records, which become one run.
  struct Slice {
    std::uint64_t group;
    Range part;
    std::uint64_t lane;
  };

  /// One machine's buckets, unless that is far from making the two levels equally wide. The second
  /// level is then written and read within machines, and spares the network.
  std::uint64_t choose_group_buckets() const {
    const auto balanced = static_cast<std::uint64_t>(std::ceil(std::sqrt(buckets_)));
    const std::uint64_t of_machine = Layout::ceil_div(buckets_, layout_.machines);
    return of_machine <= 3 * balanced && balanced <= 3 * of_machine ? of_machine : balanced;
  }
  std::uint64_t group_lanes() const {
    return Layout::ceil_div(group_buckets_ * layout_.lanes, buckets_);
  }

  /// Equally many for each of the lanes in which the group's buckets will be read.
  std::vector<Slice> slices_of(const Runs& coarse) const {
    std::vector<Slice> slices;
    const std::uint64_t lanes = group_lanes();
    for (std::uint64_t group = 0; group < coarse.sizes().size(); ++group) {
      const std::uint64_t size = coarse.sizes()[group];
      const std::uint64_t count = Layout::ceil_div(size, input_.records * lanes) * lanes;
      const std::uint64_t first_lane = group * group_buckets_ * layout_.lanes / buckets_;
      for (std::uint64_t i = 0; i < count; ++i) {
        slices.push_back({group,
                          {size * i / count, size * (i + 1) / count},
                          std::min(first_lane + i * lanes / count, layout_.lanes - 1)});
      }
    }
    return slices;
  }

  PassResults refine(const Runs& coarse, const Runs& runs) {
    const std::vector<Slice> slices = slices_of(coarse);
    const std::uint64_t first_run = std::exchange(next_run_, next_run_ + slices.size());
    return run_pass(
        job_,
        {.name = "refine " + input_.array.name(),
         .schedule = Schedule::even(slices.size(), 1, 1),
         .home = [&](std::uint64_t i) { return int(slices[i].lane * job_.size() / layout_.lanes); },
         .body =
             [&](Phase& phase, std::uint64_t i) {
               const Slice& slice = slices[i];
               coarse.read_part(slice.group, slice.part, buffer_.records(slice.part.size()));
               buffer_.write(phase, runs, first_run + i, slice.part.size(), route_);
             }});
  }

  Job& job_;
  const Chunks& input_;
  const Layout& layout_;
  const std::uint64_t buckets_;
  const Router& route_;
  const std::uint64_t group_buckets_;
  const RunBuffer buffer_;
  std::uint64_t next_run_ = 0;
};

Runs in_one_level(Job& job, const std::string& name, const Chunks& input, const Schedule& schedule,
                  std::uint64_t buckets, const Router& route) {
  Runs runs(job, name, input.array.info(), {input.count(), input.records, buckets, buckets});
  const RunBuffer buffer(job, input.records, runs.records().info().record_bytes);
  runs.take_in(run_pass(job, scatter(input, std::identity(), schedule, runs, buffer, route)));
  return runs;
}

}  // namespace

Runs refine(Job& job, const std::string& name, const Runs& coarse, const Layout& layout,
            const Router& route) {
  const std::uint64_t lanes = layout.lanes / layout.machines, groups = coarse.sizes().size();
  const std::uint64_t run_records = even_run_records(
      layout.points * 21 / 20, layout.threads(), layout.thread_bytes / 72, job.block_bytes() / 64);
  const std::uint64_t slices =
      lanes * Layout::ceil_div(std::ranges::max(coarse.sizes()), run_records * lanes);
  Runs runs(job, name, coarse.records().info(),
            {groups * slices, run_records, layout.coarse_buckets, layout.buckets});
  const RunBuffer buffer(job, run_records, coarse.records().info().record_bytes);
  const auto body = [&](Phase& phase, std::uint64_t run) {
    const std::uint64_t size = coarse.sizes()[run / slices], i = run % slices;
    const Range part{size * i / slices, size * (i + 1) / slices};
    runs.expect(run, part.size());
    coarse.read_part(run / slices, part, buffer.records(part.size()));
    buffer.write(phase, runs, run, part.size(), route);
  };
  runs.take_in(run_pass(
      job,
      {.name = "refine " + name, .schedule = Schedule::even(groups * slices, 1, 1), .body = body}));
  coarse.drop();
  return runs;
}

Runs distribute(Job& job, const std::string& name, const RawArray& input, const Layout& layout,
                std::uint64_t buckets, const Router& route) {
  const std::uint64_t run_blocks =
      choose_run_records(input, layout, kPhases) / input.records_per_block();
  const bool is_narrow = buckets <= kMaxPiecesPerBlock * run_blocks;
  const int phases = is_narrow ? kPhases : kTwoLevelPhases;
  const Chunks chunks{input, choose_run_records(input, layout, phases)};
  const Schedule schedule = Schedule::even(chunks.count(), layout.lanes, phases).backwards();
  Runs runs = is_narrow ? in_one_level(job, name, chunks, schedule, buckets, route)
                        : TwoLevels(job, chunks, layout, buckets, route).run(name, schedule);
  input.drop();
  return runs;
}

}  // namespace epocharray::trees
