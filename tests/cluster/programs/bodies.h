// Points that take steps under faults. Every worker keeps all of them in memory too, as the model.
#pragma once

#include <unistd.h>

#include <csignal>
#include <thread>

#include "program.h"
#include "trees/generate.h"
#include "trees/motion.h"
#include "trees/motion/step_passes.h"

namespace epocharray::test::moving {

using namespace trees;

inline constexpr uint64_t kPoints = 200'000;

/// The test's one fault: a worker dies or waits, when it is well into one place of one step. The
/// load and the first sort are step 0.
class Fault {
 public:
  enum Place : uint8_t { kKick, kSort, kBeforeRebuild, kLoad };

  void begin_step(uint64_t step) { is_due_ = step == parameter("FAULT_IN_STEP", UINT64_MAX); }
  void pass(Place place, uint64_t points) {
    if (!is_due_ || place != place_) return;
    std::this_thread::sleep_for(std::chrono::microseconds(points * delay_us_));
    const uint64_t before = points_.fetch_add(points);
    if (before > kPoints / 8 || before + points <= kPoints / 8 || !is_first_time("fault")) return;
    if (parameter("WAITS") == 0) kill(getpid(), SIGKILL);
    say("waiting");
    wait_for_flag("go");
  }

 private:
  const uint64_t place_ = parameter("PLACE");
  const uint64_t delay_us_ = parameter("DELAY_US");  // For each point, so that saves come first.
  bool is_due_ = false;
  std::atomic<uint64_t> points_ = 0;
};

/// Tells the fault how far the sort of a pass has got.
class SortWatcher : public Summarizer {
 public:
  explicit SortWatcher(Fault& fault) : fault_(fault) {}
  size_t summary_bytes() const override { return sizeof(uint64_t); }
  void of_leaf(const Node&, std::span<const Point> points, std::byte*) const override {
    fault_.pass(Fault::kSort, points.size());
  }
  void of_parent(const Node&, Child, Child, std::byte*) const override {}

 private:
  Fault& fault_;
};

/// These have so few bits that a log's rounding leaves them as they are, and that the points
/// compress well enough for the longest history.
inline Acceleration gentle(const Point& point, uint64_t step) {
  const uint64_t bits = word_at(point.id, step + 1);
  const auto part = [&](int axis) { return (int(bits >> 8 * axis & 3) * 2 - 3) * 0x1p-11f; };
  return {part(0), part(1), part(2)};
}

class Bodies {
 public:
  using Field = std::function<Acceleration(const Point&, uint64_t step)>;

  /// `on_read` sees what the source gives, and may change it.
  explicit Bodies(const Space& space = {}, const PointOrigin& origin = {},
                  const PointSource& on_read = nullptr)
      : space_(space) {
    Generator(Distribution::uniform, kPoints, 1).fill(0, model_);
    for (Point& point : model_) {
      for (double& x : point.position) x = 1 + std::floor(x * 1024) / 2048;
      point.velocity = gentle(point, 99);
      point.user = point.id % 3;
    }
    const auto source = [this, input = std::make_shared<const std::vector<Point>>(model_), on_read](
                            uint64_t first, std::span<Point> into) {
      fault_.pass(Fault::kLoad, into.size());
      std::copy_n(&(*input)[first], into.size(), into.begin());
      if (on_read) on_read(first, into);
    };
    fault_.begin_step(0);
    tree =
        build_tree(job, load_points(job, "points", kPoints, source, origin, space), {64, &watcher_},
                   1, origin.can_be_read_again ? std::optional(ShortLife{}) : std::nullopt);
  }

  ForceKick kick(const Field& field) {
    const auto pull = [this, field](const Batch& batch, std::span<const ActivePoint> active,
                                    std::span<Acceleration> into) {
      fault_.pass(Fault::kKick, active.size());
      for (size_t i = 0; i < active.size(); ++i)
        into[i] = field(batch.points[active[i].place], steps_);
    };
    ++steps_;
    fault_.begin_step(steps_);
    for (Point& point : model_) {
      const Acceleration acceleration = field(point, steps_);
      if (std::isnan(acceleration[0])) continue;
      for (int axis = 0; axis < 3; ++axis) point.velocity[axis] += acceleration[axis];
      drift(point, 1, space_);
    }
    return {{.opening = 1}, 0.1, pull};
  }

  Motion move(const Field& field = gentle, const Step& step = {.dt = 1, .next_dt = 1}) {
    return kick_and_drift(job, "move", tree, step, kick(field));
  }

  /// Returns how the points were stored: 'd' is derived, 'r' replayed, and '2' the usual way.
  char finish(const Motion& motion) {
    fault_.pass(Fault::kBeforeRebuild, kPoints);
    tree = rebuild(job, motion);
    expect_model([&](std::span<Point> into) { tree.get(0, into); });
    return tree.points.sources().is_derived() ? 'd' : motion.step->is_logged() ? 'r' : '2';
  }

  void expect_model(const std::function<void(std::span<Point>)>& get) {
    const Results found = job.phase("look", [&](Phase& phase) {
      phase.for_each(1, [&](uint64_t) {
        std::vector<Point> points(kPoints);
        get(points);
        std::ranges::sort(points, {}, &Point::id);
        phase.sum("right", std::ranges::equal(std::as_bytes(std::span(points)),
                                              std::as_bytes(std::span(model_))));
      });
    });
    EXPECT_EQ(found.integer("right"), 1) << "after step " << steps_;
  }

  void expect_that_all_is_dropped() const {
    for (const ArrayInfo& array : job.arrays()) ADD_FAILURE() << array.name << " is left";
  }

  Job job = Job::join();
  Tree tree;

 private:
  const Space space_;
  Fault fault_;
  SortWatcher watcher_{fault_};
  uint64_t steps_ = 0;
  std::vector<Point> model_ = std::vector<Point>(kPoints);
};

/// The first worker that has remade a bucket dies before that is committed.
inline std::jthread die_in_a_remake(const Job& job) {
  return std::jthread([&job](const std::stop_token& stop) {
    while (parameter("DIES_IN_REMAKE") != 0 && !stop.stop_requested()) {
      if (job.counters().at("parts_remade") == 0) continue;
      if (is_first_time("remake")) kill(getpid(), SIGKILL);
      return;
    }
  });
}

}  // namespace epocharray::test::moving
