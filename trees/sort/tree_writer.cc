#include "trees/sort/tree_writer.h"

#include <malloc.h>

#include <absl/cleanup/cleanup.h>

#include <map>

#include "dataflow/passes/arrays.h"

namespace epocharray::trees {
namespace {

/// Checking out blocks costs less in batches. A batch takes at most 1/32 of a thread's memory.
constexpr std::uint64_t kMaxBatchBlocks = 8;
constexpr std::uint64_t kMemoryOverBatch = 32;
/// After a bucket this large, free memory is returned to the system. The bucket's nodes take
/// megabytes, and so do the gravity solver's overflow buffers. The allocator would keep that memory
/// after it is freed, and would rarely find a use for it.
constexpr std::uint64_t kTrimmedBucketPoints = 1 << 19;

std::uint64_t batch_blocks(const Tree& tree) {
  const std::uint64_t block_bytes = tree.points.sources().records_per_block() * sizeof(SourcePoint);
  return std::clamp<std::uint64_t>(tree.layout.thread_bytes / kMemoryOverBatch / block_bytes, 1,
                                   kMaxBatchBlocks);
}

/// A bucket of the machine whose region holds the position. A partition lies on one machine, so the
/// planes within other partitions need not be fetched.
std::uint64_t bucket_near(const Buckets& buckets, const Position& position) {
  if (buckets.partitions() == 1) return PlaneTree(buckets.planes_of(0).span()).leaf_of(position, 0);
  return buckets.top().leaf_of(position, 0) * buckets.per_partition() + buckets.per_partition() / 2;
}

/// The next pass begins at one end of each shard.
bool may_be_found_cached(const Tree& tree, std::uint64_t bucket) {
  constexpr std::uint64_t kCachedBucketsPerThread = 2;
  const Layout& layout = tree.layout;
  const std::uint64_t count = tree.buckets.count(), place = bucket * layout.shards % count;
  return !layout.exceeds_caches(sizeof(Point)) ||
         std::min(place, count - 1 - place) < kCachedBucketsPerThread * layout.threads();
}

Tree with_new_arrays(Job& job, Tree tree, const std::string& name) {
  tree.points = PointColumns(job, name, tree.layout.points);
  tree.nodes = NodeArray(job, name + ".nodes", tree.buckets, tree.shape);
  return tree;
}

}  // namespace

MigrationPass::MigrationPass(Job& job, const Tree& tree, std::optional<double> dt)
    : job_(job), tree_(tree) {
  if (!dt) return;
  migration_ = std::make_shared<Migration>(job, tree, *dt);
  buffer_.emplace(job, Migration::run_records(tree), sizeof(Migration::Migrant));
}

std::uint64_t MigrationPass::thread_bytes() const {
  return buffer_ ? RunBuffer::bytes_for(Migration::run_records(tree_), sizeof(Migration::Migrant))
                 : 0;
}

std::optional<Migration::Writer> MigrationPass::writer(Phase& phase, std::uint64_t bucket,
                                                       bool may_store_early) const {
  if (!migration_) return std::nullopt;
  return Migration::Writer(*migration_, tree_, *buffer_, phase, bucket, may_store_early);
}

PassResults MigrationPass::run(Pass pass) {
  pass.saved = [&](const PassResults& results, double done) {
    if (!migration_) return;
    const bool is_too_large = migration_->is_too_large(results, done);
    share_ = migration_->share();
    if (is_too_large) give_up();
  };
  PassResults results = run_pass(job_, pass);
  buffer_.reset();
  if (migration_) migration_->finish(job_, tree_, results);
  return results;
}

void MigrationPass::give_up() { std::exchange(migration_, nullptr)->drop(); }

TreeWriter::TreeWriter(Job& job, Tree tree, const std::string& name, std::optional<double> next_dt,
                       HomeOf home_of)
    : job_(job),
      tree_(with_new_arrays(job, std::move(tree), name)),
      home_of_(std::move(home_of)),
      migration_(job, tree_, next_dt) {}

/// The home of a bucket that this worker has stolen from another machine. If its points stayed here
/// they would be an island, with a halo of its own in every later pass.
std::optional<int> TreeWriter::distant_home(std::uint64_t bucket) const {
  const int home = home_of_(bucket);
  if (home < 0 || job_.machine_of(home) == job_.machine() || lacks_buckets()) return std::nullopt;
  return home;
}

/// A machine that is new, or has been slow, is the home of few buckets. It keeps those that it
/// steals, or it would read all of its input from other machines in every pass.
bool TreeWriter::lacks_buckets() const {
  if (lacks_buckets_ == kUnknown) {
    std::uint64_t here = 0, anywhere = 0;
    for (std::uint64_t bucket = 0; bucket < tree_.buckets.count(); ++bucket) {
      const int home = home_of_(bucket);
      anywhere += home >= 0 ? 1 : 0;
      here += home >= 0 && job_.machine_of(home) == job_.machine() ? 1 : 0;
    }
    lacks_buckets_ =
        2 * here * job_.size() < anywhere * job_.ranks_on(job_.machine()).size() ? 1 : 0;
  }
  return lacks_buckets_ == 1;
}

/// The claims also fix where the extents' replicas lie. So if backups are to be placed, the claims
/// for sources and nodes must wait until the sort has shown which of them are near a face of the
/// machine's region.
void TreeWriter::expect(std::uint64_t bucket) const {
  if (distant_home(bucket)) return;
  tree_.points.states().prefetch(tree_.buckets.points_of(bucket), Intent::overwrite);
  if (!places_backups()) expect_sources_and_nodes(bucket);
}

void TreeWriter::expect_sources_and_nodes(std::uint64_t bucket) const {
  tree_.points.sources().prefetch(tree_.buckets.points_of(bucket), Intent::overwrite);
  tree_.nodes.expect_subtree(tree_.buckets, bucket);
}

HaloReaders TreeWriter::readers_of(std::uint64_t bucket,
                                   std::span<const LocalTree::Cell> cells) const {
  const Buckets::Cell own(tree_.buckets, bucket);
  std::map<std::uint64_t, int> homes;
  return {cells, [&](Position position) -> std::optional<int> {
            position = tree_.space.wrap(position);
            if (own.surrounds(position)) return std::nullopt;
            const auto [home, is_new] = homes.try_emplace(bucket_near(tree_.buckets, position));
            if (is_new) home->second = home_of_(home->first);
            const int machine = home->second < 0 ? job_.machine() : job_.machine_of(home->second);
            if (machine == job_.machine()) return std::nullopt;
            return job_.ranks_on(machine).begin;
          }};
}

/// A stolen bucket has been placed already, and its backup stays with the worker that stole it.
void TreeWriter::place_backups(std::uint64_t bucket, std::span<const LocalTree::Cell> cells) const {
  if (!places_backups() || distant_home(bucket)) return;
  const HaloReaders readers = readers_of(bucket, cells);
  const auto place = [&](const RawArray& array, Range records) {
    array.place_backups(readers.of_extents(records, array.records_per_extent()));
  };
  place(tree_.points.sources(), tree_.buckets.points_of(bucket));
  place(tree_.nodes.array(), tree_.nodes.likely_records(tree_.buckets, bucket));
  expect_sources_and_nodes(bucket);
}

void TreeWriter::place(std::uint64_t bucket) const {
  if (const std::optional<int> home = distant_home(bucket)) {
    tree_.points.place({tree_.buckets.points_of(bucket), *home});
    const Home nodes{tree_.nodes.likely_records(tree_.buckets, bucket), *home};
    tree_.nodes.array().place({&nodes, 1});
  }
  expect(bucket);
}

/// A save may come between any two leaves, since writing the points again does no harm. A save
/// cancels the placement hints, so they are given again after it.
void TreeWriter::write_points(std::uint64_t bucket, const Sort& sort) const {
  const Range range = tree_.buckets.points_of(bucket);
  const bool keeps_cached = may_be_found_cached(tree_, bucket);
  Appender sources(tree_.points.sources(), range, batch_blocks(tree_), keeps_cached);
  Appender states(tree_.points.states(), range, batch_blocks(tree_), keeps_cached);
  const std::function<void()> release = [&] {
    sources.release();
    states.release();
  };
  std::vector<LocalTree::Cell> cells;
  const auto begin = [&](std::span<const LocalTree::Cell> all) {
    cells.assign(all.begin(), all.end());
    Phase::repeatable([&] { place_backups(bucket, cells); });
  };
  const auto append = [&](std::span<const Point> leaf) {
    const bool was_suspended = Phase::safepoint(release);
    Phase::repeatable([&] {
      if (was_suspended) {
        place(bucket);
        place_backups(bucket, cells);
      }
      sources.append(leaf);
      states.append(leaf);
    });
  };
  sort(append, begin);
}

/// The first try nearly always succeeds. It fails if the nodes don't fit their region, and the
/// second try then makes fuller leaves. That changes the points' order, so the first try stores no
/// migrants until it is known to fit. It also fails if its migrants overflow their buffer.
void TreeWriter::write(Phase& phase, std::uint64_t bucket, std::span<const Point> points,
                       std::span<std::uint64_t> workspace) const {
  Phase::repeatable([&] { place(bucket); });
  const absl::Cleanup trim = [&] {
    if (points.size() >= kTrimmedBucketPoints) malloc_trim(0);
  };
  LocalTree local;
  std::uint32_t min_leaf_points = 1;
  for (const bool is_last_try : {false, true}) {
    std::optional<Migration::Writer> migrants = migration_.writer(phase, bucket, is_last_try);
    write_points(bucket, [&](const LocalTree::LeafSink& append, const LocalTree::CellSink& begin) {
      const auto take = [&](std::span<const Point> leaf) {
        append(leaf);
        if (migrants) migrants->add(leaf);
      };
      local.build(points, workspace, tree_.shape, take, min_leaf_points, begin);
    });
    if (!tree_.nodes.fits(tree_.buckets, bucket, local)) {
      min_leaf_points = tree_.nodes.safe_leaf_points();
    } else if (!migrants || !migrants->has_overflowed()) {
      if (migrants) migrants->finish();
      break;
    }
  }
  tree_.nodes.put_subtree(tree_.buckets, bucket, local);
  phase.sum("nodes", local.nodes().size());
}

PassResults TreeWriter::run(Pass pass) {
  pass.may_hand_back = true;
  PassResults results = migration_.run(std::move(pass));
  tree_.migration = migration_.result();
  const std::uint64_t nodes = results.integer("nodes", Reduce::sum) + tree_.buckets.count() - 1;
  tree_.node_bytes = nodes * tree_.nodes.array().info().record_bytes;
  return results;
}

}  // namespace epocharray::trees
