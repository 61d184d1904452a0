// nbody: moves points under their own gravity, and reports their energy on the way.
#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "launch/launcher_link.h"
#include "point_options.h"
#include "trees/tasks/tasks.h"
#include "worker_program.h"

namespace epocharray::cli {
namespace {

using namespace trees;
using gravity::Totals;

struct Options {
  NbodyTask task;
  bool json = false;
};

double length(const std::array<double, 3>& v) { return std::hypot(v[0], v[1], v[2]); }

/// As a share of the first energy, unless that is 0.
double energy_change(const Totals& first, const Totals& now) {
  return (now.energy() - first.energy()) / (first.energy() == 0 ? 1 : std::abs(first.energy()));
}

std::string describe(const Totals& first, const Totals& now) {
  return fmt::format(
      "step {}, time {:g}: energy {:.7g} (change {:+.1e}), kinetic {:.7g}, potential {:.7g}, "
      "momentum {:.4g}, angular momentum {:.4g}",
      now.step, now.time, now.energy(), energy_change(first, now), now.kinetic, now.potential,
      length(now.momentum), length(now.angular_momentum));
}

nlohmann::ordered_json json_of(const Totals& totals) {
  return {{"step", totals.step},
          {"time", totals.time},
          {"energy", totals.energy()},
          {"kinetic", totals.kinetic},
          {"potential", totals.potential},
          {"momentum", totals.momentum},
          {"angular_momentum", totals.angular_momentum}};
}

int run(const Options& options) {
  NbodyTask task = options.task;
  Job job = Job::join();
  Totals first, last;
  double worst_change = 0;
  task.simulation.report = [&](const Totals& totals) {
    if (totals.step == 0) first = totals;
    last = totals;
    worst_change = std::max(worst_change, std::abs(energy_change(first, last)));
    print_once(job, describe(first, last));
  };
  task.input.explain = [&](const std::string& line) { print_once(job, line); };
  const auto [rows, constant] = run_nbody(job, task);

  const nlohmann::ordered_json figures{{"points", rows},
                                       {"G", constant},
                                       {"first", json_of(first)},
                                       {"last", json_of(last)},
                                       {"worst_energy_change", worst_change}};
  report_result(options.json ? figures.dump()
                             : fmt::format("{} points took {} steps; the energy changed by {:.1e} "
                                           "at most",
                                           rows, last.step, worst_change));
  return 0;
}

}  // namespace

Action define_nbody(CLI::App& app) {
  auto options = std::make_shared<Options>();
  gravity::Simulation& simulation = options->task.simulation;
  add_point_options(app, options->task.bodies, options->task.input);
  add_dynamics_options(app, options->task.bodies.columns);
  app.add_option("-o,--output", options->task.output.name,
                 "A .h5, .npy, .fits or .csv file for the final points");
  app.add_option(
      "--G", options->task.gravitational_constant,
      "The gravitational constant; by default from the input's units, or 1 if it has none");
  app.add_option("--steps", simulation.steps, "Leapfrog steps; 0 only reports the energy")
      ->check(not_negative())
      ->capture_default_str();
  app.add_option("--dt", simulation.dt, "The length of a step");
  app.add_option("--softening", simulation.settings.softening, "Plummer's softening length")
      ->capture_default_str();
  app.add_option("--accuracy", simulation.settings.accuracy,
                 "The rms relative error that forces may have, from 1e-5 to 0.1. It does not hold "
                 "for a point whose pulls cancel almost exactly, as at the centre of a lattice")
      ->capture_default_str();
  app.add_flag("--json", options->json, "End with the first and last totals as one line of JSON");
  app.footer(
      "It says which columns and which G it uses, and prints energy and momentum after each step.\n"
      "The output has `id`, `position`, `velocity` and `mass`, in the input's order and all at\n"
      "the final time, so it can be the input of another run. An id is a row's number, from 0,\n"
      "whatever ids the input has. Velocities and masses are float32.\n\n"
      "Example: epocharray generate plummer -n 100000 -o sphere.npy\n"
      "         epocharray nbody sphere.npy --steps 200 --dt 0.015625 --softening 0.02 -o end.npy");
  return worker_program(app, {.takes_whole_host = true}, [options] { return run(*options); });
}

}  // namespace epocharray::cli
