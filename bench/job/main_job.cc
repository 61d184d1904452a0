#include "bench/job/main_job.h"

#include <fmt/format.h>

#include <bitset>
#include <cmath>

#include "bench/job/checks.h"
#include "bench/job/picture.h"
#include "bench/job/stages.h"
#include "bench/measure/stopwatch.h"
#include "trees/gravity/tree_forces.h"
#include "trees/knn/knn.h"
#include "trees/motion.h"

namespace epocharray::bench {
namespace {

using nlohmann::ordered_json;
using trees::Point;
using trees::Velocity;

constexpr int kNeighbours = 8;
constexpr trees::gravity::Settings kGravity{.softening = 1e-6, .accuracy = 1e-3};
constexpr double kTimeStep = trees::kClusteredTimeStep;
constexpr double kLeastMedianMove = 2;  // In distances to the 8th neighbour.
/// Fewer points lie too far apart for such a move, and are too few for a timing.
constexpr std::uint64_t kLeastPointsThatMove = 10'000;
constexpr std::size_t kProbes = 1000;

/// The first kick is half of one, which puts the velocities between the positions' times.
double kick_of(int step) { return step == 1 ? kTimeStep / 2 : kTimeStep; }

/// What a step should do, for the check.
void accelerate(Velocity& velocity, const trees::gravity::Force& force, int step) {
  for (int axis = 0; axis < 3; ++axis) {
    velocity[axis] = static_cast<float>(velocity[axis] + force.acceleration[axis] * kick_of(step));
  }
}

/// A small set of ids. Every point is looked up in it, so a bitset rejects most ids at once.
class ProbeIds {
 public:
  explicit ProbeIds(std::vector<std::uint64_t> ascending) : ids_(std::move(ascending)) {
    for (const std::uint64_t id : ids_) filter_.set(id % filter_.size());
  }
  bool contains(std::uint64_t id) const {
    return filter_[id % filter_.size()] && std::ranges::binary_search(ids_, id);
  }

 private:
  std::vector<std::uint64_t> ids_;
  std::bitset<1 << 16> filter_;
};

using ForcesOf = std::function<std::span<const trees::gravity::Force>(const trees::Batch& batch)>;

/// The check judges the accelerations that are applied, so any rounding counts as error.
trees::ForceKick gravity_kick(int step, const ProbeIds& probes, const ForcesOf& forces_of) {
  using Active = std::span<const trees::ActivePoint>;
  const auto pull = [forces_of](const trees::Batch& batch, Active active,
                                std::span<trees::Acceleration> into) {
    const auto forces = forces_of(batch);
    for (std::size_t i = 0; i < active.size(); ++i) into[i] = forces[active[i].place].acceleration;
  };
  const auto witness = [&probes](const trees::Batch& batch, Active active,
                                 std::span<const trees::Acceleration> applied) {
    for (std::size_t i = 0; i < active.size(); ++i) {
      const Point& point = batch.points[active[i].place];
      if (!probes.contains(point.id)) continue;
      batch.phase.gather("probes", point.id,
                         ForceProbe{join(source_of(point), active[i].state), {applied[i]}});
    }
  };
  return {{.opening = kick_of(step)}, kGravity.accuracy, pull, witness};
}

class MainJob {
 public:
  MainJob(Job& job, const MainJobOptions& options)
      : job_(job),
        options_(options),
        stages_(job, options.on_stage, options.probe_disk),
        points_(options.points != 0
                    ? options.points
                    : stages_.first().integer("cache_bytes") / sizeof(Point) * 9 / 5),
        source_(points_, options.seed, options.unkind),
        known_digest_(options.neighbour_digest ? options.neighbour_digest
                                               : source_.frozen_neighbour_digest()) {
    trees::check_k({.k = kNeighbours}, points_, "the job");
  }

  void run() {
    std::optional<trees::LoadedPoints> loaded;
    stages_.time("load", [&] {
      loaded = trees::load_points(job_, "job", points_, std::bind_front(&JobPoints::fill, &source_),
                                  {.can_be_read_again = true});
    });
    stages_.time("sort", [&] {
      tree_ = build_tree(job_, std::move(*loaded), trees::gravity::tree_shape(), drift_of(1),
                         life_of_first_tree());
    });
    node_bytes_ = tree_.node_bytes;
    if (options_.steps == 0) return search_only();

    for (int step = 1; step < options_.steps; ++step) {
      const trees::Motion motion = take_step(step);
      const std::string name = fmt::format("sort {}", step + 1);
      stages_.time(name, [&] { tree_ = rebuild(job_, motion); });
      check("check " + name, [&] { judge(take_census(job_, tree_, expectation()), "in " + name); });
    }
    const trees::Motion motion = take_step(options_.steps);
    trees::PointSet set;
    stages_.time("drift", [&] { set = settle(job_, motion); });
    check("check points", [&] { judge(take_census(job_, set, expectation()), "at the end"); });
    if (!options_.picture.empty()) draw_points(job_, set.points.array(), options_.picture);
    if (!options_.keep) set.drop();
  }

  ordered_json figures() const;

 private:
  Expectation expectation() const { return {source_, expected_}; }

  /// Runs an untimed check, and prints its verdict at once: a long job may be stopped early.
  void check(const std::string& name, const std::function<void()>& work) {
    const std::size_t earlier = failures_.size();
    stages_.check(name, work);
    const auto found = std::span(failures_).subspan(earlier);
    stages_.print(name, found.empty() ? "right" : fmt::format("WRONG: {}", fmt::join(found, "; ")));
  }

  void require(bool condition, const std::string& failure) {
    if (!condition) failures_.push_back(failure);
  }

  /// The first census finds the neighbours' digest, and the later ones must find the same.
  void judge(const Census& census, const std::string& when) {
    require(census.every_id_once, "points were lost or doubled " + when);
    if (!census_ && known_digest_) {
      require(census.neighbour_digest == *known_digest_,
              fmt::format("the neighbour digest is {:016x}, and should be {:016x}",
                          census.neighbour_digest, *known_digest_));
    }
    require(!census_ || census.neighbour_digest == census_->neighbour_digest,
            "neighbours changed " + when);
    // The direct sum takes the masses as it finds them, so it would agree with wrong ones.
    require(census.altered == 0, "masses or user's fields changed " + when);
    require(census.misplaced == 0,
            fmt::format("{} probes were misplaced {}", census.misplaced, when));
    census_ = census;
  }

  void check_neighbours(std::span<const Point> probes) {
    const std::uint64_t wrong = count_wrong_neighbours(job_, tree_, kNeighbours, probes);
    require(wrong == 0, fmt::format("{} probes have wrong neighbours", wrong));
  }

  void search_only() {
    stages_.time("knn", [&] { store_neighbourhoods(job_, tree_, kNeighbours); });
    search_seconds_ = stages_.total("knn").seconds;
    check("check knn", [&] {
      check_neighbours(read_probes(job_, tree_, choose_probes(points_, kProbes, options_.seed)));
      judge(take_census(job_, tree_, expectation()), "by the sort");
    });
    if (!options_.keep) tree_.drop();
  }

  std::optional<trees::ShortLife> life_of_first_tree() const {
    const bool is_short = options_.steps == 0 ? !options_.keep : drift_of(1).has_value();
    return is_short ? std::optional(trees::ShortLife{sizeof(trees::Neighbourhood)}) : std::nullopt;
  }

  /// The drift of a step, if the points are sorted again after it.
  std::optional<double> drift_of(int step) const {
    return step < options_.steps ? std::optional(kTimeStep) : std::nullopt;
  }

  /// The first step also finds the neighbours, since both read the same points around each batch.
  trees::Motion take_step(int step) {
    const std::string name = fmt::format("{}gravity {}", step == 1 ? "knn and " : "", step);
    const ProbeIds probes(choose_probes(points_, kProbes, options_.seed + step));
    const trees::Then last =
        options_.keep || !options_.picture.empty() ? trees::Then::settle : trees::Then::read;
    const trees::Step plan{
        .dt = kTimeStep,
        .then = drift_of(step) ? trees::Then::rebuild : last,
        .next_dt = drift_of(step + 1),
        .filled_bytes = step == 1 ? std::uint32_t{sizeof(trees::Neighbourhood)} : 0};
    trees::Motion motion;
    stages_.time(name, [&] {
      trees::TreeNeighbours search(job_, tree_, {.k = kNeighbours, .keeps_lists = false});
      trees::gravity::TreeForces solver(job_, tree_, kGravity, rotation_);
      const auto solve = [&](const trees::Batch& batch) {
        const std::uint64_t before = solver.work().interactions();
        const auto forces = solver.of(batch);
        batch.phase.sum("interactions", solver.work().interactions() - before);
        return forces;
      };
      const auto with_search = [&](const trees::Batch& batch,
                                   std::span<trees::ActivePoint> active) {
        const auto forces = solve(batch);
        add_neighbourhoods(search, batch, active);
        gravity_kick(step, probes, [&](const trees::Batch&) {
          return forces;
        }).unlogged()(batch, active);
      };
      motion = step == 1
                   ? kick_and_drift(job_, name, tree_, plan, with_search)
                   : kick_and_drift(job_, name, tree_, plan, gravity_kick(step, probes, solve));
    });
    if (drift_of(step)) migrant_shares_.push_back(motion.migrant_share);
    rotation_ = trees::gravity::rotation_after(rotation_, motion.results);
    interactions_ += motion.results.integer("interactions", Reduce::sum);
    search_seconds_ +=
        motion.results.real("search seconds", Reduce::sum) / stages_.first().integer("threads");
    check("check " + name,
          [&] { check_step(step, motion.results.gathered<ForceProbe>("probes")); });
    return motion;
  }

  static void add_neighbourhoods(trees::TreeNeighbours& search, const trees::Batch& batch,
                                 std::span<trees::ActivePoint> active) {
    const Stopwatch watch;
    trees::NeighbourSearch& found = search.of(batch);
    for (auto& [i, state] : active) state.neighbourhood = found.neighbourhood(i);
    batch.phase.sum("search seconds", watch.seconds());
  }

  void check_step(int step, const std::vector<ForceProbe>& probes) {
    require(probes.size() == std::min<std::uint64_t>(kProbes, points_),
            fmt::format("step {} kicked {} probes", step, probes.size()));
    if (step == 1) {
      std::vector<Point> points(probes.size());
      std::ranges::transform(probes, points.begin(), &ForceProbe::point);
      check_neighbours(points);
    }
    const trees::gravity::ForceErrors errors =
        check_forces(job_, tree_, kGravity.softening, probes);
    require(errors.rms <= kGravity.accuracy,
            fmt::format("step {} has an rms force error of {}", step, errors.rms));
    force_errors_.push_back(errors);

    expected_.clear();
    std::vector<double> moves;
    for (const auto& [point, force] : probes) {
      Point& moved = expected_.emplace_back(point);
      accelerate(moved.velocity, force, step);
      drift(moved, kTimeStep);
      moves.push_back(std::sqrt(trees::squared_distance(moved.position, point.position)) /
                      point.neighbourhood.kth_distance);
    }
    std::ranges::sort(moves);
    median_moves_.push_back(moves[moves.size() / 2]);
    require(median_moves_.back() >= kLeastMedianMove || options_.points < kLeastPointsThatMove,
            fmt::format("step {} moves too little", step));
  }

  Job& job_;
  const MainJobOptions options_;
  Stages stages_;
  const std::uint64_t points_;
  const JobPoints source_;
  const std::optional<std::uint64_t> known_digest_;
  trees::Tree tree_;
  trees::gravity::Rotation rotation_;
  std::uint64_t node_bytes_ = 0;
  /// The search's part of the job's wall time. Within a step it is the threads' mean time in the
  /// search.
  double search_seconds_ = 0;
  double interactions_ = 0;
  std::optional<Census> census_;
  std::vector<Point> expected_;  // The last step's probes, where it should have put them.
  std::vector<trees::gravity::ForceErrors> force_errors_;
  std::vector<double> median_moves_;
  std::vector<double> migrant_shares_;
  std::vector<std::string> failures_;
};

ordered_json details_of(const Stage& stage) {
  ordered_json details = {{"name", stage.name},
                          {"started_unix_s", stage.started_unix_s},
                          {"seconds", stage.seconds},
                          {"cpu_seconds", stage.cpu_seconds},
                          {"peak_disk_bytes", stage.peak_disk_bytes},
                          {"rss_over_cache_bytes", stage.rss_over_cache_bytes}};
  details.update(ordered_json(stage.counters));
  details.update(stage.cores.to_json());
  return details;
}

ordered_json MainJob::figures() const {
  const auto at_start = [&](const char* name) { return stages_.first().integer(name); };
  const auto peak = [&](const char* name) { return double(stages_.latest().integer(name)); };
  const auto per_core_s = [&](double seconds, int times) {
    return times == 0 ? 0 : times * points_ / seconds / at_start("threads");
  };
  // This includes the sorting and the writing that the same passes do.
  const double gravity_seconds =
      stages_.total("knn and").seconds + stages_.total("gravity").seconds - search_seconds_;
  const auto worst = [&](double trees::gravity::ForceErrors::*which) {
    return force_errors_.empty() ? 0 : std::ranges::max(force_errors_, {}, which).*which;
  };
  ordered_json phases, details;
  for (const Stage& stage : stages_.all()) {
    if (!stage.is_check) phases[stage.name] = stage.seconds;
    details.push_back(details_of(stage));
  }
  const Stage total = stages_.total();
  const auto per_point = [&](const char* name) {
    return double(total.counters.at(name)) / points_;
  };
  const auto array_bytes = static_cast<double>(points_ * sizeof(Point) + node_bytes_);
  return {
      {"ok", failures_.empty()},
      {"failures", failures_},
      {"seed", options_.seed},
      {"steps", options_.steps},
      {"disk_probes_mb_per_s", stages_.disk_probes()},
      {"unkind", options_.unkind},
      {"workers", at_start("workers")},
      {"machines", at_start("machines")},
      {"threads", at_start("threads") / at_start("workers")},
      {"cache", at_start("cache_bytes") / at_start("workers")},
      {"points", points_},
      {"seconds", total.seconds},
      {"cpu_seconds", total.cpu_seconds},
      {"hosts", total.cores.to_json()},
      {"recoveries", stages_.latest().integer("generation") - at_start("generation")},
      {"check_seconds", stages_.check_seconds()},
      {"phases", phases},
      {"array_over_cache", array_bytes / at_start("cache_bytes")},
      {"checkouts_per_s", total.checkouts / total.seconds},
      {"disk_written_bytes_per_point", per_point("disk_bytes_written")},
      {"disk_read_bytes_per_point", per_point("disk_bytes_read")},
      {"network_bytes_per_point", per_point("network_bytes_between_machines")},
      {"interactions_per_point_and_step", interactions_ / points_ / std::max(options_.steps, 1)},
      {"knn_points_per_core_s", per_core_s(search_seconds_, 1)},
      {"gravity_points_per_core_s", per_core_s(gravity_seconds, options_.steps)},
      {"force_rms_error", worst(&trees::gravity::ForceErrors::rms)},
      {"force_p99_error", worst(&trees::gravity::ForceErrors::p99)},
      {"median_move_over_kth_distance", median_moves_},
      {"migrant_shares", migrant_shares_},
      {"neighbour_digest", fmt::format("{:016x}", census_->neighbour_digest)},
      {"neighbour_digest_compared", known_digest_.has_value()},
      {"motion_digest", fmt::format("{:016x}", census_->motion_digest)},
      {"rss_over_cache_mib", peak("rss_over_cache_bytes") / (1 << 20)},
      {"peak_disk_over_array", peak("disk_bytes") / array_bytes},
      {"fullest_disk_over_mean", peak("worker_disk_bytes") * peak("workers") / peak("disk_bytes")},
      {"stages", details}};
}

}  // namespace

ordered_json run_main_job(Job& job, const MainJobOptions& options) {
  MainJob main_job(job, options);
  main_job.run();
  return main_job.figures();
}

}  // namespace epocharray::bench
