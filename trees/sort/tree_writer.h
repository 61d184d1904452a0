// The second half of a sort: each bucket is sorted in memory, and written with its subtree. Shared
// by the first build and by the steps.
#pragma once

#include "dataflow/passes/pass.h"
#include "trees/memory/local_tree.h"
#include "trees/sort/halo_readers.h"
#include "trees/stored/migration.h"

namespace epocharray::trees {

/// Writes a tree's Migration during one pass over its buckets, unless it turns out to be too large.
class MigrationPass {
 public:
  /// Collective. `tree` must outlive this object. Without a `dt`, no migration is written.
  MigrationPass(Job& job, const Tree& tree, std::optional<double> dt);

  /// The memory that its buffer takes out of the cache for each thread.
  std::uint64_t thread_bytes() const;
  /// Empty if there is nothing to write. Called from many threads.
  std::optional<Migration::Writer> writer(Phase& phase, std::uint64_t bucket,
                                          bool may_store_early) const;
  /// Collective. Runs the pass, whose body uses `writer`.
  PassResults run(Pass pass);
  /// Null if there was no `dt`, or if a full sort will be needed.
  std::shared_ptr<const Migration> result() const { return migration_; }
  /// The share of the points that migrate. It is an estimate if the migration was given up.
  double share() const { return share_; }

 private:
  void give_up();

  Job& job_;
  const Tree& tree_;
  std::shared_ptr<Migration> migration_;
  std::optional<RunBuffer> buffer_;
  double share_ = 0;
};

class TreeWriter {
 public:
  /// The rank that should hold a bucket, or -1 if any may. Called in phases, from many threads.
  using HomeOf = std::function<int(std::uint64_t bucket)>;

  /// Collective. Makes the arrays for a tree that has none yet, whose names begin with `name`.
  /// `next_dt` is as for `build_tree`. Each bucket goes to the machine of its home, whoever writes
  /// it, unless that machine is slow or the writer's lacks buckets.
  TreeWriter(Job& job, Tree tree, const std::string& name, std::optional<double> next_dt,
             HomeOf home_of);
  TreeWriter(const TreeWriter&) = delete;

  const Tree& tree() const { return tree_; }
  /// The memory that the writer takes out of the cache for each thread, and the disk space that it
  /// adds for each point.
  std::uint64_t thread_bytes() const { return migration_.thread_bytes(); }
  double added_bytes() const { return migration_.result() ? Migration::kUsualBytesPerPoint : 0; }

  /// Null if it sends no migrants.
  const Migration* migration() const { return migration_.result().get(); }

  /// Starts the claims that writing the bucket will need, so that their round trips overlap other
  /// work.
  void expect(std::uint64_t bucket) const;
  /// Sorts one bucket's points, and writes them with their subtree. `workspace` as for LocalTree.
  /// Called from many threads. It has safepoints, so the caller must hold no checkout.
  void write(Phase& phase, std::uint64_t bucket, std::span<const Point> points,
             std::span<std::uint64_t> workspace) const;
  /// Collective. Runs a pass that writes all buckets. Then the tree lacks only NodeArray::put_top.
  PassResults run(Pass pass);

 private:
  /// Sorts a bucket: passes its cells to the CellSink, and then its leaves to the LeafSink.
  using Sort = std::function<void(const LocalTree::LeafSink&, const LocalTree::CellSink&)>;

  void write_points(std::uint64_t bucket, const Sort& sort) const;
  void place(std::uint64_t bucket) const;
  /// With two machines, each has a copy of everything.
  bool places_backups() const { return job_.machines() > 2; }
  std::optional<int> distant_home(std::uint64_t bucket) const;
  bool lacks_buckets() const;
  void expect_sources_and_nodes(std::uint64_t bucket) const;
  HaloReaders readers_of(std::uint64_t bucket, std::span<const LocalTree::Cell> cells) const;
  void place_backups(std::uint64_t bucket, std::span<const LocalTree::Cell> cells) const;

  Job& job_;
  Tree tree_;
  HomeOf home_of_;
  MigrationPass migration_;
  static constexpr int kUnknown = -1;
  mutable std::atomic<int> lacks_buckets_ = kUnknown;  // Any thread may count them.
};

}  // namespace epocharray::trees
