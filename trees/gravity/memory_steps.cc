#include "trees/gravity/memory_steps.h"

#include "dataflow/passes/integers.h"
#include "trees/gravity/mesh/mesh.h"
#include "trees/gravity/solver.h"
#include "trees/memory_tree.h"

namespace epocharray::trees::gravity {
namespace {

/// The forces depend on how the points are divided among the solver's calls, so that depends only
/// on the points. Large calls are cheaper, and many keep more threads busy.
constexpr std::uint64_t kLeastPointsPerCall = 2048, kMostPointsPerCall = 1 << 14;
constexpr std::uint64_t kAmpleCalls = 48;
constexpr std::size_t kSolverBytes = 8 << 20;

/// Each call gets whole leaves.
std::vector<std::span<const Range>> calls_for(std::span<const Range> leaves) {
  std::vector<std::span<const Range>> calls;
  const std::uint64_t points = leaves.empty() ? 0 : leaves.back().end;
  const std::uint64_t count = MemorySteps::useful_threads(points);
  for (std::uint64_t call = 1; !leaves.empty(); ++call) {
    const auto is_taken = [&](Range leaf) { return leaf.begin < call * points / count; };
    const std::size_t taken = std::ranges::partition_point(leaves, is_taken) - leaves.begin();
    calls.push_back(leaves.first(taken));
    leaves = leaves.subspan(taken);
  }
  return calls;
}

/// With several softening lengths, each kind gets a subtree, which halves the cost of the forces.
MemoryTree tree_of(std::span<Point> points, const Settings& settings, const Space& space) {
  const Kinds kinds(settings);
  const auto kind_of = [&](const Point& point) { return kinds.of(point.id); };
  std::vector<std::size_t> cuts;
  if (kinds.count() > 1) {
    if (!std::ranges::is_sorted(points, {}, kind_of)) std::ranges::stable_sort(points, {}, kind_of);
    for (int kind = 1; kind < kinds.count(); ++kind) {
      const std::size_t cut = std::ranges::lower_bound(points, kind, {}, kind_of) - points.begin();
      if (cut > (cuts.empty() ? 0 : cuts.back()) && cut < points.size()) cuts.push_back(cut);
    }
  }
  return {points, cuts, MultipoleSummarizer(settings).shape(), space};
}

Range places_of(std::span<const Range> leaves) { return {leaves.front().begin, leaves.back().end}; }

}  // namespace

/// The tree of some points, and their forces in its order.
class MemorySteps::Solution {
 public:
  Solution(MemorySteps& steps, std::span<Point> points, const Leapfrog& leapfrog)
      : threads_(steps.threads_),
        leapfrog_(leapfrog),
        settings_(leapfrog.settings()),
        tree_(tree_of(points, settings_, steps.space_)),
        leaves_(leaves_below(tree_.nodes())),
        calls_(calls_for(leaves_)),
        forces_(points.size()) {
    steps.count_(points.size());
    const ForEach on_threads = [&](std::uint64_t items, const auto& body) {
      threads_.for_each(items, [&](std::uint64_t item, int) { body(item); });
    };
    const auto mesh = tree_.space().periodic()
                          ? mesh_in_memory(tree_, settings_, fastest_instruction_set(), on_threads)
                          : nullptr;
    std::vector<std::optional<Solver>> solvers(threads_.count());
    for_each_call([&](std::uint64_t, Range places, int thread) {
      std::unique_ptr<std::byte[]>& memory = steps.solver_memory_[thread];
      if (!memory) memory = std::make_unique_for_overwrite<std::byte[]>(kSolverBytes);
      std::optional<Solver>& solver = solvers[thread];
      if (!solver) {
        solver.emplace(tree_, settings_, fastest_instruction_set(),
                       std::span(memory.get(), kSolverBytes));
        solver->set_mesh(mesh.get());
      }
      solver->evaluate(places, std::span(forces_).subspan(places.begin, places.size()));
    });
  }

  std::span<const Point> points() { return tree_.points(); }
  std::span<const Force> forces() const { return forces_; }

  /// body(the call's number, its places, the thread's number)
  void for_each_call(const std::function<void(std::uint64_t, Range, int)>& body) {
    threads_.for_each(calls_.size(), [&](std::uint64_t call, int thread) {
      body(call, places_of(calls_[call]), thread);
    });
  }

  Survey survey(std::optional<float> lightest, std::span<Rung> rungs) {
    const bool chooses = leapfrog_.physics().dt == 0;
    const Pacer pacer(leapfrog_, chooses ? frame_of(points()) : Velocity64{}, lightest);
    std::optional<Clumps> clumps;
    if (pacer.is_needed()) clumps.emplace(tree_, settings_).complete();
    std::vector<Survey> parts(calls_.size());
    for_each_call([&](std::uint64_t call, Range places, int) {
      Survey found;
      if (clumps) {
        Clumps view(tree_, *clumps);
        found.add(pacer.of({points(), forces_}, calls_[call], view, rungs));
      }
      for (std::size_t i = places.begin; i < places.end; ++i) {
        leapfrog_.measure(points()[i], forces_[i], settings_, found.sums);
        if (lightest) found.census.add(rungs[i]);
      }
      parts[call] = found;
    });
    Survey all;
    all.is_in_memory = true;
    for (const Survey& part : parts) all.add(part);
    check_finite(all.sums);
    return all;
  }

 private:
  Threads& threads_;
  const Leapfrog& leapfrog_;
  const Settings settings_;
  MemoryTree tree_;
  const std::vector<Range> leaves_;
  const std::vector<std::span<const Range>> calls_;
  std::vector<Force> forces_;
};

MemorySteps::MemorySteps(const Space& space, int threads, Count count)
    : space_(space), threads_(threads), count_(std::move(count)), solver_memory_(threads) {}

std::uint64_t MemorySteps::useful_threads(std::uint64_t bodies) {
  const std::uint64_t each =
      std::clamp(bodies / kAmpleCalls, kLeastPointsPerCall, kMostPointsPerCall);
  return std::max<std::uint64_t>(1, ceil_div(bodies, each));
}

StepPlan MemorySteps::move_slow(std::vector<Point>& points, const Leapfrog& leapfrog,
                                std::optional<float> lightest, const Plan& plan,
                                std::vector<std::uint32_t>& fast) {
  Solution solution(*this, points, leapfrog);
  std::vector<Rung> rungs(points.size());
  const StepPlan chosen = plan(solution.survey(lightest, rungs));
  solution.for_each_call([&](std::uint64_t, Range places, int) {
    for (std::size_t i = places.begin; i < places.end; ++i) {
      Point& point = points[i] =
          leapfrog.after_kick(solution.points()[i], solution.forces()[i], chosen.step);
      if (chosen.is_fast(rungs[i])) continue;
      leapfrog.has_remainders() ? drift64(point, chosen.step.drift, space_)
                                : drift(point, chosen.step.drift, space_);
    }
  });
  for (std::uint32_t i = 0; chosen.last_slow_rung && i < points.size(); ++i) {
    if (chosen.is_fast(rungs[i])) fast.push_back(i);
  }
  return chosen;
}

StepPlan MemorySteps::step(std::vector<Point>& points, const Leapfrog& leapfrog,
                           std::optional<float> lightest, const Plan& plan) {
  std::vector<std::uint32_t> fast;
  const StepPlan chosen = move_slow(points, leapfrog, lightest, plan, fast);
  if (fast.empty()) return chosen;

  const Substeps substeps(leapfrog, chosen.step);
  std::vector<Point> entered(fast.size());
  for (Slot slot = 0; slot < fast.size(); ++slot)
    entered[slot] = substeps.enter(points[fast[slot]], slot);
  for (auto place = fast.begin();
       const Landing& landing : land(std::move(entered), substeps, lightest.value())) {
    points[*place].position = landing.position;
    set_velocity64(points[*place++], landing.velocity);
  }
  return chosen;
}

std::vector<Landing> MemorySteps::land(std::vector<Point> points, Substeps substeps,
                                       float lightest) {
  const Plan plan = [&](const Survey& survey) { return substeps.plan(survey, space_); };
  while (!substeps.has_ended())
    substeps.pass(step(points, substeps.leapfrog(), lightest, plan).step);
  Solution solution(*this, points, substeps.leapfrog());
  points = std::vector<Point>();
  std::vector<Landing> landings(solution.points().size());
  for (auto force = solution.forces().begin(); const Point& point : solution.points())
    landings[Substeps::slot_of(point)] = substeps.landing_of(point, *force++);
  return landings;
}

}  // namespace epocharray::trees::gravity
