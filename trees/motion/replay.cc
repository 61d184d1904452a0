#include "trees/motion/replay.h"

#include "base/check.h"
#include "dataflow/passes/arrays.h"
#include "trees/motion/force_log.h"
#include "trees/sort/derived_points.h"
#include "trees/stored/migration.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kArrivalsPerRead = 1 << 12;
static_assert(sizeof(Acceleration) <= LocalTree::kWorkspaceBytes);

/// A region is sized for the worst case, since words that are never written cost nothing. It starts
/// an extent, so that the bucket's writer owns all of it.
std::uint64_t region_start(std::uint64_t extent_words, std::uint64_t bucket,
                           std::uint64_t first_point) {
  return (first_point * kMostLogWordsPerPoint / extent_words + 2 * bucket) * extent_words;
}

std::uint64_t region_start(const LoggedStep& step, std::uint64_t bucket) {
  return region_start(step.log.records_per_extent(), bucket, step.to.offset(bucket));
}

ForceLogHeader get_header(const LoggedStep& step, std::uint64_t bucket) {
  std::array<std::uint64_t, kLogHeaderWords> words{};
  step.log.get(region_start(step, bucket), words);
  return header_of(words);
}

void get_log(const LoggedStep& step, std::uint64_t bucket, std::vector<std::uint64_t>& into) {
  into.resize(get_header(step, bucket).words);
  const std::uint64_t start = region_start(step, bucket);
  step.log.prefetch({start, start + into.size()});
  step.log.get(start, into);
}

void remake(Job& job, const History& history, const Tree& tree, std::uint64_t bucket) {
  // The step may be under way. A bucket that it has not logged has no points yet.
  if (get_header(history.steps.back(), bucket).version == 0) return;
  const BucketReplay replay(history, bucket);
  replay.prefetch();
  const Scratch memory = memory_for_remake(job, tree.layout, replay.memory_bytes());
  const auto [points, workspace] = replay.run({memory.get(), replay.memory_bytes()});
  write_again(tree, bucket, points, workspace);
}

}  // namespace

LoggedStep begin_logged_step(Job& job, Tree from, const Buckets& to) {
  const std::uint64_t extent_words = job.block_bytes() / sizeof(std::uint64_t) * kExtentBlocks;
  const auto log =
      fresh_array<std::uint64_t>(job, from.points.name() + kLogSuffix,
                                 region_start(extent_words, to.count(), to.total_points()));
  EA_CHECK(log.records_per_extent() == extent_words);
  from.derived = nullptr;
  return {std::move(from), to, log};
}

void put_log(const LoggedStep& step, std::uint64_t bucket, std::span<const std::uint64_t> log) {
  const std::uint64_t start = region_start(step, bucket);
  EA_CHECK(start + log.size() <= region_start(step, bucket + 1));
  EA_CHECK(header_of(log).points == step.to.points_of(bucket).size());
  step.log.put(start, log);
  step.log.evict_first({start, start + log.size()});
}

std::uint64_t most_points_in(const History& history) {
  std::uint64_t most = 0;
  for (const LoggedStep& step : history.steps) {
    most = std::max({most, step.from.buckets.most_points(), step.to.most_points()});
  }
  return most;
}

BucketReplay::BucketReplay(const History& history, std::uint64_t bucket)
    : history_(history), bucket_(bucket) {
  most_points_ = history.base().buckets.points_of(bucket).size();
  for (const LoggedStep& step : history.steps) {
    most_points_ = std::max(most_points_, step.to.points_of(bucket).size());
  }
}

void BucketReplay::prefetch() const {
  constexpr std::uint64_t kPointsPerUsualLogWord = 2;
  history_.base().points.prefetch(history_.base().buckets.points_of(bucket_));
  for (const LoggedStep& step : history_.steps) {
    const std::uint64_t start = region_start(step, bucket_);
    const std::uint64_t words = step.to.points_of(bucket_).size() / kPointsPerUsualLogWord;
    step.log.prefetch({start, start + kLogHeaderWords + words});
    if (step.from.migration) step.from.migration->prefetch(bucket_);
  }
}

BucketReplay::Result BucketReplay::run(std::span<std::byte> memory) const {
  EA_CHECK(memory.size() >= memory_bytes());
  const std::span sorted(reinterpret_cast<Point*>(memory.data()), most_points_);
  const std::span moved(sorted.data() + most_points_, most_points_);
  void* const workspace = moved.data() + most_points_;
  const std::span words(static_cast<std::uint64_t*>(workspace),
                        most_points_ * LocalTree::kWorkspaceWords);
  std::vector<std::uint64_t> log;
  std::span<Point> points;
  for (const LoggedStep& step : history_.steps) {
    const Range before = step.from.buckets.points_of(bucket_);
    if (&step == &history_.steps.front()) {
      step.from.points.get(before.begin, sorted.first(before.size()));
      step.from.points.sources().evict_first(before);
      step.from.points.states().evict_first(before);
    } else {
      sort_as_written(step.from, bucket_, points, words, [&] {
        return [next = sorted.data()](std::span<const Point> leaf) mutable {
          next = std::ranges::copy(leaf, next).out;
        };
      });
    }
    get_log(step, bucket_, log);
    points = moved.first(step.to.points_of(bucket_).size());
    collect(step, header_of(log).factors.migration_dt, sorted.first(before.size()), points);
    replay_log(log, step.from.space, points,
               {new (workspace) Acceleration[points.size()], points.size()});
  }
  return {points, {new (workspace) std::uint64_t[words.size()], words.size()}};
}

/// The points that stay come first, in their old order, and then the arrivals.
void BucketReplay::collect(const LoggedStep& step, double migration_dt,
                           std::span<const Point> sorted, std::span<Point> into) const {
  if (!step.from.migration) {
    std::ranges::copy(sorted, into.begin());
    return;
  }
  const Migration migration = step.from.migration->with_dt(migration_dt);
  const Buckets::Cell cell(step.from.buckets, bucket_);
  const Migration::Forecast forecast(migration, cell);
  const std::span arrivals = into.last(migration.arrivals(bucket_));
  Point* next = into.data();
  for (const Point& point : sorted) {
    if (!forecast.stays(point)) continue;
    EA_CHECK(next < arrivals.data());
    *next++ = point;
  }
  EA_CHECK(next == arrivals.data());
  std::vector<Migration::Migrant> migrants;
  for (std::uint64_t first = 0; first < arrivals.size(); first += migrants.size()) {
    migrants.resize(std::min(kArrivalsPerRead, arrivals.size() - first));
    migration.read(bucket_, first, migrants);
    next = std::ranges::transform(migrants, next, &Migration::Migrant::point).out;
  }
}

std::shared_ptr<const DerivedPoints> derive_from(Job& job, const History& history, const Tree& tree,
                                                 const std::function<void()>& take_step) {
  const auto derived = std::make_shared<const DerivedPoints>(
      DerivedPoints{std::nullopt, tree.points.states(), history});
  const auto make = [&job, derived](const Tree& own, std::uint64_t bucket) {
    remake(job, derived->history, own, bucket);
  };
  derive_buckets(job, tree, history.arrays(), make, take_step);
  return derived;
}

}  // namespace epocharray::trees
