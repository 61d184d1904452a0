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
/// With less cache than this for each, threads evict each other's sources (journal/solver-0.4.md).
constexpr std::uint64_t kLeastCachePerThread = 24 << 20;

/// How many threads can solve at once without reading their blocks again and again.
int threads_with_room(const Job& job, const Tree& tree) {
  if (!tree.layout.exceeds_caches(sizeof(Point))) return job.threads();
  return int(
      std::clamp<std::uint64_t>(job.pinnable_bytes() / kLeastCachePerThread, 1, job.threads()));
}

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
  PerThread(Job& job, const Tree& tree, const Settings& settings, const Memory& memory)
      : reservation(job.scratch(memory.reserved_bytes)),
        pools(memory.is_lent ? job.scratch(memory.pool_bytes)
                             : Scratch(new std::byte[memory.pool_bytes])),
        reader(tree),
        solver(reader, settings, instruction_sets().back(), {pools.get(), memory.pool_bytes}) {}

  Scratch reservation;  // It is never touched.
  Scratch pools;
  StoredTreeReader reader;
  Solver solver;
  std::vector<Force> forces;
};

TreeForces::TreeForces(Job& job, const Tree& tree, const Settings& settings,
                       const Rotation& rotation)
    : job_(job), tree_(tree), settings_(settings), rotation_(rotation), threads_(job.threads()) {
  validate(settings, tree.space);
  mesh_ = std::make_unique<JobMesh>(job, tree, settings);
  const int threads = threads_with_room(job, tree);
  thread_limit_ = job.limit_threads(threads);
  const std::uint64_t call_bytes = bytes_per_call(tree.space, settings.accuracy);
  // Beside ample pools, a solver takes its lists from the heap, and the cells that overflow.
  const std::uint64_t heap_bytes =
      std::max<std::uint64_t>(tree.space.periodic() && threads > 1 ? kListShare * call_bytes : 0,
                              call_bytes - std::min(call_bytes, Solver::memory_bytes()));
  const double most_share = threads == 1 ? kMostCacheShareOfOne : kMostCacheShareOfSeveral;
  const auto fits = [&](std::uint64_t pool_bytes, double share) {
    return threads * (pool_bytes + heap_bytes) <= share * job.pinnable_bytes();
  };
  const std::uint64_t least_bytes =
      threads == 1
          ? Solver::memory_bytes()
          : std::min<std::uint64_t>(Solver::memory_bytes(), kLeanPoolsOverCall * call_bytes);
  if (fits(Solver::memory_bytes(), most_share) ||
      fits(least_bytes, std::min(most_share, kMostReservedShare))) {
    const std::uint64_t bytes = std::clamp(job.pinnable_bytes() / kCacheOverAmpleSolvers / threads,
                                           least_bytes, kAmpleSolverBytes);
    const std::uint64_t for_peers = kBytesPerPeer * (dataflow::worker_count(job) - 1) / threads;
    const std::uint64_t pool_bytes = bytes - std::min(for_peers, bytes - least_bytes);
    memory_ = {pool_bytes, /*is_lent=*/true, heap_bytes + bytes - pool_bytes};
    return;
  }
  const std::uint64_t reserved_bytes = bytes_to_reserve(job, most_share, call_bytes);
  const int solving =
      int(std::clamp<std::uint64_t>((kCallBytesBeside + reserved_bytes) / call_bytes, 1, threads));
  thread_limit_ = job.limit_threads(solving);
  memory_ = {std::max(kLeastSolverBytes, kSolverBytesBeside / threads), /*is_lent=*/false,
             reserved_bytes / solving};
}

/// Holes that the solvers leave in the heap would count against the worker's bound from now on.
void TreeForces::free_solvers() {
  std::vector<Scratch> reservations;  // The heap must have shrunk before the cache grows again.
  for (std::unique_ptr<PerThread>& thread : threads_) {
    if (thread) reservations.push_back(std::exchange(thread, nullptr)->reservation);
  }
  malloc_trim(0);
}

TreeForces::~TreeForces() { free_solvers(); }

void TreeForces::finish() {
  free_solvers();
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
    const Mesh* shared_mesh = mesh_->get();
    auto made = std::make_unique<PerThread>(job_, tree_, settings_, memory_);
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
