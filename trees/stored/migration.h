// The points that the next drift will take out of their buckets.
//
// Where a point is after a step follows mostly from the velocity that it has before. So when a tree
// is written, copies of the points that are heading for another bucket are sent there at once. The
// next step then finds, in one place, all points that a bucket will hold, and can kick, drift and
// sort them in one go. A point that its kick takes elsewhere is a *stray*: it stays in the bucket
// that was predicted, whose box then overlaps its neighbour's a little, until the following step.
#pragma once

#include "dataflow/shuffle/runs.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// The migrants of one tree. One pass writes them, with a Writer for each bucket. After `finish`,
/// later passes read them. The const functions are thread-safe.
class Migration {
 public:
  /// A pass that expects a smaller share of migrants than this need not stop halfway to count them.
  /// It is far below the share at which the migration is given up.
  static constexpr double kSafeShare = 0.12;

  struct Migrant {
    Point point;          ///< Before the drift.
    std::uint64_t index;  ///< Of the original, in the tree.
  };
  class Forecast;
  class Writer;

  /// About how much disk one migrant takes; and how much the migrants take for each point of a
  /// tree, if their share is unknown.
  static constexpr double kStoredBytes = 56;
  static constexpr double kUsualBytesPerPoint = kStoredBytes / 10;

  /// Collective. Makes the arrays, for a drift of `dt` of the points in `tree`.
  Migration(Job& job, const Tree& tree, double dt);

  double dt() const { return dt_; }
  /// The same, with the `dt` that a log has saved.
  Migration with_dt(double dt) const;
  const RawArray& records() const { return runs_.records(); }
  /// All that `arrivals` and `read` use.
  std::vector<RawArray> arrays() const { return runs_.arrays(); }
  /// The bucket that a point is heading for. `cell` is that of the bucket that holds it.
  std::uint32_t destination(const Buckets::Cell& cell, Point point) const;

  /// How many Migrants the buffer of a Writer must hold.
  static std::uint64_t run_records(const Tree& tree);
  /// Whether the pass has found too many migrants so far. `done` is the share of the pass that is
  /// complete. If there are too many, a full sort is cheaper and takes less disk.
  bool is_too_large(const PassResults& results, double done);
  /// Collective.
  void finish(Job& job, const Tree& tree, const PassResults& results);
  /// The share of the tree's points that migrate.
  double share() const { return share_; }

  /// Collective. The tree's buckets, with the sizes that they have after the drift; or nothing, if
  /// one would grow too much. The caller must drop their offsets.
  std::optional<Buckets> next_buckets(Job& job, const Tree& tree) const;
  std::uint64_t arrivals(std::uint64_t bucket) const { return runs_.size_of(bucket); }
  void prefetch(std::uint64_t bucket) const { runs_.prefetch({bucket, bucket + 1}); }
  /// Copies the bucket's arrivals from the `first` on. Their order is the same in every attempt.
  void read(std::uint64_t bucket, std::uint64_t first, std::span<Migrant> into) const;

  /// Collective.
  void drop() const;

 private:
  bool stays(const Buckets::Cell& cell, const Point& point) const;

  double dt_;
  Space space_;
  std::uint64_t points_;
  Runs runs_;
  Array<std::uint64_t> departures_;  // How many points leave each bucket.
  double share_ = 0;
};

/// Tells whether a point's `destination` is its own bucket, nearly always without finding that. It
/// is small, so that a loop can keep a copy in registers. The arguments must outlive it.
class Migration::Forecast {
 public:
  Forecast(const Migration& migration, const Buckets::Cell& cell)
      : migration_(migration),
        cell_(cell),
        dt_(migration.dt_),
        box_(migration.space_.clip(cell.box())) {}

  [[gnu::always_inline]] bool surely_stays(const Point& point) const {
    return box_.surrounds(moved(point));
  }
  [[gnu::always_inline]] bool stays(const Point& point) const {
    return surely_stays(point) || migration_.stays(cell_, point);
  }

 private:
  [[gnu::always_inline]] Position moved(const Point& point) const {
    const auto to = [&](int axis) {
      return point.position[axis] + rounded_product(point.velocity[axis], dt_);
    };
    return {to(0), to(1), to(2)};
  }

  const Migration& migration_;
  const Buckets::Cell& cell_;
  double dt_;
  Box box_;
};

/// Collects and stores the migrants of one bucket.
class Migration::Writer {
 public:
  /// The arguments must outlive the Writer. If `may_store_early` is false, it stores nothing before
  /// `finish`, and so can be abandoned. Its buffer can then overflow: see `has_overflowed`.
  Writer(const Migration& migration, const Tree& tree, const RunBuffer& buffer, Phase& phase,
         std::uint64_t bucket, bool may_store_early);

  /// Must be given all of the bucket's points, in the tree's order.
  void add(std::span<const Point> points);
  bool has_overflowed() const { return has_overflowed_; }
  void finish();

 private:
  void store_run();

  const Migration& migration_;
  const RunBuffer& buffer_;
  Phase& phase_;
  const Buckets::Cell cell_;
  const std::uint64_t bucket_;
  const std::uint64_t buckets_;
  const bool may_store_early_;
  const RunInMemory room_;
  std::uint64_t index_;         // Of the next point.
  std::uint64_t buffered_ = 0;  // Migrants in `room_`.
  std::uint64_t stored_ = 0;
  std::uint64_t runs_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace epocharray::trees
