#include "trees/gravity/tree_forces.h"

#include <absl/cleanup/cleanup.h>
#include <malloc.h>

#include "dataflow/passes/workers.h"
#include "trees/gravity/mesh/job_mesh.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// The solvers' memory is taken out of the cache, so that it counts towards what the user allowed,
/// if it is at most this share of the cache. The share is lower for a single solver, which also
/// fits in the memory that a worker may use beside its cache.
constexpr double kMostCacheShareOfOne = 0.125;
constexpr double kMostCacheShareOfSeveral = 0.5;
/// A cache that is too small to hold the solvers still gives up that share, up to
/// kMostReservedShare, unless it is smaller than this. The solvers then share kSolverBytesBeside.
constexpr std::uint64_t kLeastCacheToReserveFrom = 16 << 20;
constexpr double kMostReservedShare = 0.375;
constexpr std::uint64_t kSolverBytesBeside = 5 << 20, kLeastSolverBytes = 1 << 20;
/// However small its pools are, a solver needs about this much for the cells and lists of one call.
/// So only as many threads solve as that share and kCallBytesBeside pay for, and at least one.
constexpr std::uint64_t kBytesPerCall = 4 << 20, kCallBytesBeside = 8 << 20;
/// In a box a call opens more cells, the more so at a fine accuracy. A share of this goes to its
/// lists, for which even ample pools have no room.
constexpr std::uint64_t kBytesPerCallInBox = 10 << 20;
constexpr double kListShare = 0.4;
/// Where the cache can spare it, a solver gets enough to keep the leaves of the last few batches
/// open. A step's arrivals need those again.
constexpr std::uint64_t kAmpleSolverBytes = 20 << 20;
constexpr std::uint64_t kCacheOverAmpleSolvers = 6;
/// Where it can't, several solvers make do with this many times what a call needs. To open a leaf
/// again costs far less than to read its block again (journal/small-caches.md).
constexpr double kLeanPoolsOverCall = 1.5;
/// In a large job, the connections use up the memory that a worker may have beside its cache. To
/// make up for that, this much of the solvers' ample memory stays untouched for each peer.
constexpr std::uint64_t kBytesPerPeer = 8 << 10;
/// A cache of fewer blocks would have too few left beside kMostReservedShare and a step's scratch.
constexpr std::uint64_t kLeastBlocksForFineCalls = 192;

/// At an accuracy of 1e-5, a call takes five times as much as at the default.
std::uint64_t bytes_per_call(const Space& space, double accuracy) {
  return (space.periodic() ? kBytesPerCallInBox : kBytesPerCall) *
         std::pow(std::max(1.0, tuning::room_for(accuracy)), 0.7);
}

/// What a cache gives up for solvers that it can't hold. A call that outgrows even ample pools, as
/// at a fine accuracy, gets more than the usual share.
std::uint64_t bytes_to_reserve(const Job& job, double usual_share, std::uint64_t call_bytes) {
  const std::uint64_t cache_bytes = job.pinnable_bytes();
  std::uint64_t bytes = cache_bytes >= kLeastCacheToReserveFrom ? usual_share * cache_bytes : 0;
  if (call_bytes > Solver::memory_bytes() &&
      cache_bytes >= kLeastBlocksForFineCalls * job.block_bytes()) {
    bytes = std::max(bytes, call_bytes);
  }
  return std::min<std::uint64_t>(bytes, kMostReservedShare * cache_bytes);
}

constexpr char kSurveyedPoints[] = "gravity.surveyed points";
constexpr char kSurveyedSquares[] = "gravity.surveyed squares";

Targets targets_of(const Batch& batch) { return {batch.points, batch.indices, batch.nodes}; }

}  // namespace

struct TreeForces::PerThread {
  /// Without `lent` memory, it takes as much from the heap.
  PerThread(const Tree& tree, const Settings& settings, std::byte* lent, std::size_t bytes)
      : own(lent ? nullptr : std::make_unique_for_overwrite<std::byte[]>(bytes)),
        reader(tree),
        solver(reader, settings, instruction_sets().back(), {lent ? lent : own.get(), bytes}) {}

  std::unique_ptr<std::byte[]> own;
  StoredTreeReader reader;
  Solver solver;
  std::vector<Force> forces;
};

TreeForces::TreeForces(Job& job, const Tree& tree, const Settings& settings,
                       const Rotation& rotation)
    : job_(job), tree_(tree), settings_(settings), rotation_(rotation), threads_(job.threads()) {
  validate(settings, tree.space);
  mesh_ = std::make_unique<JobMesh>(job, tree, settings);
  const std::uint64_t call_bytes = bytes_per_call(tree.space, settings.accuracy);
  // Beside ample pools, a solver takes its lists from the heap, and the cells that overflow.
  const std::uint64_t heap_bytes = std::max<std::uint64_t>(
      tree.space.periodic() && job.threads() > 1 ? kListShare * call_bytes : 0,
      call_bytes - std::min(call_bytes, Solver::memory_bytes()));
  const double most_share = job.threads() == 1 ? kMostCacheShareOfOne : kMostCacheShareOfSeveral;
  const auto fits = [&](std::uint64_t pool_bytes, double share) {
    return job.threads() * (pool_bytes + heap_bytes) <= share * job.pinnable_bytes();
  };
  const std::uint64_t least_bytes =
      job.threads() == 1
          ? Solver::memory_bytes()
          : std::min<std::uint64_t>(Solver::memory_bytes(), kLeanPoolsOverCall * call_bytes);
  if (fits(Solver::memory_bytes(), most_share) ||
      fits(least_bytes, std::min(most_share, kMostReservedShare))) {
    const std::uint64_t bytes =
        std::clamp(job.pinnable_bytes() / kCacheOverAmpleSolvers / job.threads(), least_bytes,
                   kAmpleSolverBytes);
    scratch_.emplace(job, bytes);
    if (heap_bytes > 0) reservation_.emplace(job, heap_bytes);
    const std::uint64_t for_peers =
        kBytesPerPeer * (dataflow::worker_count(job) - 1) / job.threads();
    solver_bytes_ = bytes - std::min(for_peers, bytes - least_bytes);
    return;
  }
  const std::uint64_t reserved_bytes = bytes_to_reserve(job, most_share, call_bytes);
  if (reserved_bytes > 0) reservation_.emplace(job, reserved_bytes / job.threads());
  thread_limit_ = job.limit_threads(
      std::max<std::uint64_t>(1, (kCallBytesBeside + reserved_bytes) / call_bytes));
  solver_bytes_ = std::max(kLeastSolverBytes, kSolverBytesBeside / job.threads());
}

/// Holes that the solvers leave in the heap would count against the worker's bound from now on.
TreeForces::~TreeForces() {
  threads_.clear();
  malloc_trim(0);
}

void TreeForces::finish() {
  for (std::unique_ptr<PerThread>& thread : threads_) thread.reset();
  thread_limit_.reset();
  if (const std::unique_ptr<JobMesh> mesh = std::move(mesh_)) mesh->drop();
}

Work TreeForces::work() const {
  const std::unique_ptr<PerThread>& mine = threads_[Phase::thread_index()];
  return mine ? mine->solver.work() : Work{};
}

std::span<const Force> TreeForces::of(const Batch& batch) {
  // Made here, because a solver reads the root, and nothing may be read between phases. What it
  // keeps is a copy of committed data, which an abort does not change.
  std::unique_ptr<PerThread>& mine = threads_[Phase::thread_index()];
  if (!mine) {
    if (reservation_) reservation_->get<std::byte>(0);
    const Mesh* shared_mesh = mesh_->get();
    std::byte* lent = scratch_ ? scratch_->get<std::byte>(solver_bytes_).data() : nullptr;
    auto made = std::make_unique<PerThread>(tree_, settings_, lent, solver_bytes_);
    made->solver.set_mesh(shared_mesh);
    made->solver.set_rotation(rotation_);
    mine = std::move(made);
  }
  const absl::Cleanup release = [&] { mine->reader.release(); };
  mine->forces.resize(batch.points.size());
  mine->reader.request_together([&] {
    for (const Range upcoming : batch.upcoming) mine->solver.expect(upcoming);
    if (const Batch* next = batch.upcoming_scattered)
      mine->solver.expect_scattered(targets_of(*next));
  });
  const Work before = mine->solver.work();
  if (batch.indices.empty()) {
    mine->solver.evaluate({batch.first, batch.first + batch.points.size()}, mine->forces);
  } else {
    mine->solver.evaluate_scattered(targets_of(batch), mine->forces);
  }
  const Work& after = mine->solver.work();
  batch.phase.sum(kSurveyedPoints, after.surveyed_points - before.surveyed_points);
  batch.phase.sum(kSurveyedSquares, after.surveyed_squares - before.surveyed_squares);
  return mine->forces;
}

Rotation rotation_after(const Rotation& last, const PassResults& sweeps) {
  return rotation_after(last, sweeps.integer(kSurveyedPoints, Reduce::sum),
                        sweeps.integer(kSurveyedSquares, Reduce::sum));
}

}  // namespace epocharray::trees::gravity
