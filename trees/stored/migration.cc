#include "trees/stored/migration.h"

#include "base/check.h"
#include "dataflow/passes/arrays.h"
#include "trees/stored/derived_points.h"

namespace epocharray::trees {
namespace {

/// Beyond any of these three limits, a step is followed by a full sort: the migrants' copies would
/// take too much disk, or the buckets have drifted so far from equal that they would balance badly.
constexpr double kMaxShare = 0.25;
constexpr std::uint64_t kMaxDestinations = 128;  // Of one run.
constexpr double kMaxBucketGrowth = 2.5;
/// A bucket mostly needs one run, which keeps the Writers' memory small.
constexpr std::uint64_t kRunsPerBucket = 4;

constexpr char kCount[] = "migration.count";
constexpr char kOverflows[] = "migration.overflows";

std::string free_name_for_sizes(const Buckets& buckets, const History& history) {
  for (int number = 0;; ++number) {
    std::string name = buckets.partition_planes().name() + ".offsets" + std::to_string(number);
    const auto has_it = [&](const LoggedStep& step) {
      return step.from.buckets.offsets().name() == name;
    };
    if (name != buckets.offsets().name() && std::ranges::none_of(history.steps, has_it))
      return name;
  }
}

}  // namespace

Migration::Migration(Job& job, const Tree& tree, double dt)
    : dt_(dt),
      space_(tree.space),
      points_(tree.layout.points),
      runs_(job, tree.points.name() + ".migrants", {.record_bytes = sizeof(Migrant)},
            {.runs = kRunsPerBucket * tree.buckets.count(),
             .run_records = run_records(tree),
             .run_pieces = std::min(kMaxDestinations, tree.buckets.count()),
             .buckets = tree.buckets.count(),
             .is_local = true}),
      departures_(fresh_array<std::uint64_t>(job, tree.points.name() + ".departures",
                                             tree.buckets.count())) {}

Migration Migration::with_dt(double dt) const {
  Migration copy = *this;
  copy.dt_ = dt;
  return copy;
}

std::uint32_t Migration::destination(const Buckets::Cell& cell, Point point) const {
  drift(point, dt_, space_);
  return cell.route(point);
}

bool Migration::stays(const Buckets::Cell& cell, const Point& point) const {
  unsigned is_outside = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double x = point.position[axis] + rounded_product(point.velocity[axis], dt_);
    const bool may_wrap = space_.periodic() && (x < 0 || x >= space_.length(axis));
    is_outside |= (unsigned{x < cell.box().low[axis]} | unsigned{x > cell.box().high[axis]}) &
                  unsigned{!may_wrap};
  }
  return is_outside == 0 && destination(cell, point) == cell.bucket();
}

std::uint64_t Migration::run_records(const Tree& tree) {
  return ceil_div(tree.buckets.most_points() + 1, kRunsPerBucket);
}

bool Migration::is_too_large(const PassResults& results, double done) {
  share_ = results.integer(kCount, Reduce::sum) / std::max(1.0, done * points_);
  return share_ > kMaxShare || results.integer(kOverflows, Reduce::sum) > 0;
}

void Migration::finish(Job& job, const Tree& tree, const PassResults& results) {
  runs_.take_in(results);
  runs_.index(job, tree.layout.thread_bytes);
}

std::optional<Buckets> Migration::next_buckets(Job& job, const Tree& tree) const {
  const auto measure = [&](Range buckets, std::span<std::uint64_t> sizes) {
    runs_.measure(buckets, sizes);
    for (std::uint64_t bucket = buckets.begin; std::uint64_t & size : sizes) {
      size += tree.buckets.points_of(bucket).size() - departures_.get(bucket);
      ++bucket;
    }
  };
  const Buckets& old = tree.buckets;
  Buckets next(old.top_planes(), old.partition_planes(),
               Offsets(job, free_name_for_sizes(old, history_of(tree)), old.count(), measure));
  EA_CHECK(next.total_points() == points_);
  const std::uint64_t most = next.most_points();
  if (most <= tree.layout.max_bucket_points && most <= kMaxBucketGrowth * points_ / next.count()) {
    return next;
  }
  next.drop_offsets();
  return std::nullopt;
}

void Migration::drop() const {
  runs_.drop();
  departures_.drop();
}

void Migration::read(std::uint64_t bucket, std::uint64_t first, std::span<Migrant> into) const {
  runs_.read_part(bucket, {first, first + into.size()}, std::as_writable_bytes(into));
}

Migration::Writer::Writer(const Migration& migration, const Tree& tree, const RunBuffer& buffer,
                          Phase& phase, std::uint64_t bucket, bool may_store_early)
    : migration_(migration),
      buffer_(buffer),
      phase_(phase),
      cell_(tree.buckets, bucket),
      bucket_(bucket),
      buckets_(tree.buckets.count()),
      may_store_early_(may_store_early),
      room_(buffer.first(run_records(tree))),
      index_(tree.buckets.offset(bucket)) {
  migration.runs_.expect(bucket, 1);
}

void Migration::Writer::add(std::span<const Point> points) {
  const Forecast forecast(migration_, cell_);
  const std::uint64_t first = std::exchange(index_, index_ + points.size());
  for (const Point& point : points) {
    if (forecast.surely_stays(point)) continue;
    const std::uint64_t index = first + (&point - points.data());
    const std::uint32_t to = migration_.destination(cell_, point);
    if (to == bucket_) continue;
    if (buffered_ == room_.buckets.size()) {
      has_overflowed_ = !may_store_early_;
      if (has_overflowed_) return;
      store_run();
    }
    room_.records_as<Migrant>()[buffered_] = {point, index};
    room_.buckets[buffered_++] = to;
  }
}

/// The first runs of all buckets lie together, so that readers need not scan the unused ones.
void Migration::Writer::store_run() {
  EA_CHECK(runs_ < kRunsPerBucket);
  const std::uint64_t run = runs_++ * buckets_ + bucket_;
  if (!migration_.runs_.try_write(phase_, run, buffer_.first(buffered_))) phase_.sum(kOverflows, 1);
  stored_ += std::exchange(buffered_, 0);
}

void Migration::Writer::finish() {
  EA_CHECK(!has_overflowed_);
  store_run();
  phase_.sum(kCount, stored_);
  migration_.departures_.set(bucket_, stored_);
}

}  // namespace epocharray::trees
