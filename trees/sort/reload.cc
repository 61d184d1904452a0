#include "trees/sort/reload.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "dataflow/passes/arrays.h"
#include "trees/sort/derived_points.h"

namespace epocharray::trees {
namespace {

using epocharray::detail::InputRecipe;

/// With 0 no job relies on its input. With 1, jobs on several hosts do so too, and the main job
/// sends a sixth less. That is off because a slow host holds up the readers and writers of its only
/// copies, and because a host may serve the input. Turn it on where the hosts are alike, and the
/// input outlasts each of them (journal/one-copy.md).
constexpr char kRelyOnInput[] = "EPOCHARRAY_RELY_ON_INPUT";
constexpr char kDigests[] = "digests";
constexpr std::uint64_t kSampledBlocks = 16;

struct RunDigest {
  std::uint32_t run;
  std::uint32_t digest;
};

void discard_run(const Runs& runs, std::uint64_t run) {
  const RawArray& records = runs.records();
  const Range place = runs.place_of(run);
  const std::uint64_t extent = records.records_per_extent();
  for (std::uint64_t first = place.begin; first < place.end; first += extent) {
    if (records.home_of(first) >= 0) records.discard({first, first + extent});
  }
}

}  // namespace

bool may_rely_on_input(const Job& job) {
  const char* const variable = std::getenv(kRelyOnInput);
  const std::string_view setting = variable != nullptr ? variable : "";
  if (!setting.empty() && setting != "0" && setting != "1") {
    throw UsageError(fmt::format("{} must be 0 or 1", kRelyOnInput));
  }
  if (job.machines() == 1 || job.takes_checkpoints()) return false;
  return setting.empty() ? !epocharray::detail::has_several_hosts(job) : setting == "1";
}

double sample_disk_share(Job& job, const std::string& name, std::uint64_t count,
                         const PointSource& source, const PointOrigin& origin) {
  const std::uint64_t block = job.block_bytes() / sizeof(Point);
  const std::uint64_t blocks = std::min(kSampledBlocks, count / block);
  if (blocks == 0) return 1;
  const auto sample = fresh_array<Point>(job, name + ".sample", blocks * block);
  job.phase("sample blocks of " + name, [&](Phase& phase) {
    phase.for_each(blocks, [&](std::uint64_t i) {
      std::vector<Point> points(block);
      source(count / blocks * i, points);
      sample.put(i * block, points);
    });
    origin.check_unchanged();
  });
  const Results found = job.phase("measure the sample of " + name, [&](Phase& phase) {
    phase.sum("bytes", sample.owned_disk_bytes());
  });
  sample.drop();
  return 1.0 * found.integer("bytes") / (blocks * job.block_bytes());
}

Reload::Reload(LoadedRuns loaded, PointSource source, const PointOrigin& origin)
    : loaded_(std::move(loaded)),
      source_(std::move(source)),
      input_name_(origin.name),
      check_unchanged_(origin.check_unchanged) {}

void Reload::report_digest(Phase& phase, std::uint64_t run, std::uint32_t digest) {
  phase.gather(kDigests, run, RunDigest{static_cast<std::uint32_t>(run), digest});
}

void Reload::derive_runs(Job& job, const std::function<PassResults()>& write) {
  const Runs& runs = loaded_.runs;
  const auto self = shared_from_this();
  const auto make = [self](Phase&, std::uint64_t run) {
    const auto all = [](std::uint32_t) { return true; };
    self->read_again(run, {self->loaded_.runs, run, all, /*fills_all_extents=*/false});
  };
  const Recipe recipe{.arrays = {runs.records()},
                      .sources = {loaded_.buckets.partition_planes(), runs.directory().array()},
                      .parts = runs.shape().runs,
                      .records_of = std::bind_front(&Runs::place_of, runs),
                      .make = make};
  const InputRecipe input{.finish = [self](Phase&) { self->check_unchanged_(); },
                          .fills_lost_extents = true};
  PassResults results;
  try {
    epocharray::detail::derive_in_phases(
        job, recipe, [&] { results = write(); }, input);
  } catch (const DataUnavailable& error) {
    throw DataUnavailable(fmt::format("loading {}: {}", input_name_, error.what()));
  }
  digests_.resize(runs.shape().runs);
  for (const auto [run, digest] : results.gathered<RunDigest>(kDigests)) digests_.at(run) = digest;
}

std::shared_ptr<const DerivedPoints> Reload::derive_tree(Job& job, const Tree& tree,
                                                         const Runs& runs,
                                                         const std::function<void()>& build) const {
  ArrayInfo info = runs.records().info();
  info.name += ".again";
  const Runs again = runs.with_records(fresh_array(job, info));
  const auto prepare = [self = shared_from_this(), again](Phase& phase,
                                                          std::span<const std::uint64_t> buckets) {
    const auto is_lost = [&](std::uint32_t one) {
      return std::ranges::binary_search(buckets, one);
    };
    phase.for_each(again.shape().runs, [&](std::uint64_t run) {
      self->read_again(run, {again, run, is_lost, /*fills_all_extents=*/true});
    });
    self->check_unchanged_();
  };
  // Workers that are still reading see the records as of the last sync.
  const auto finish = [again](Phase& phase) {
    phase.for_each(again.shape().runs, std::bind_front(discard_run, std::cref(again)));
  };
  return derive_points(job, tree, again, build, InputRecipe{prepare, finish});
}

void Reload::read_again(std::uint64_t run, RunRewriter rewriter) const {
  if (!rewriter.wants_any()) return;
  const Range rows = loaded_.rows_of(run);
  const Router router(loaded_);
  std::vector<Point> points;
  std::vector<std::uint32_t> buckets;
  std::uint32_t digest = 0;
  bool fits = true;
  for (std::uint64_t first = rows.begin; first < rows.end && fits; first += kPointsPerCall) {
    points.resize(std::min(kPointsPerCall, rows.end - first));
    buckets.resize(points.size());
    source_(first, points);
    fits = std::ranges::all_of(points, is_usable, &Point::position);
    if (!fits) break;
    router.route(points, buckets);
    digest = checksum(std::as_bytes(std::span(points)), digest);
    fits = rewriter.add(std::as_bytes(std::span(points)), buckets);
  }
  if (fits && (digests_.empty() || digest == digests_[run])) return;
  throw UsageError(fmt::format(
      "{} has changed in rows {} to {}, which had to be read again after a failure. Start again "
      "with --start-over",
      input_name_, rows.begin, rows.end - 1));
}

}  // namespace epocharray::trees
