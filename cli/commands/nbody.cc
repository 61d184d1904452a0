// nbody: moves points under their own gravity, and reports their energy on the way.
#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "launcher/link/launcher_link.h"
#include "numbers.h"
#include "point_options.h"
#include "trees/tasks/tasks.h"
#include "worker_program.h"

namespace epocharray::cli {
namespace {

using namespace trees;
using gravity::Totals;

/// One such cache holds a million bodies, which then stay in memory (journal/resident-runs.md).
constexpr uint64_t kWantedCacheBytes = 1 << 30;

struct Options {
  NbodyTask task;
  bool json = false;
};

double length(const std::array<double, 3>& v) { return std::hypot(v[0], v[1], v[2]); }

std::string describe(const Totals& now, bool is_comoving) {
  if (is_comoving) {
    return fmt::format(
        "step {}, redshift {:.6g}, a = {:.6g}: kinetic {:.7g}, potential {:.7g} (error of the "
        "cosmic energy equation {:+.1e})",
        now.step, 1 / now.time - 1, now.time, now.kinetic, now.potential, now.energy_change);
  }
  return fmt::format(
      "step {}, time {:g}: energy {:.7g} (change {:+.1e}), kinetic {:.7g}, potential {:.7g}, "
      "momentum {:.4g}, angular momentum {:.4g}",
      now.step, now.time, now.energy(), now.energy_change, now.kinetic, now.potential,
      length(now.momentum), length(now.angular_momentum));
}

nlohmann::ordered_json json_of(const Totals& totals, bool is_comoving) {
  nlohmann::ordered_json all{{"step", totals.step},
                             {"time", totals.time},
                             {"dt", totals.dt},
                             {"energy", totals.energy()},
                             {"energy_change", totals.energy_change},
                             {"kinetic", totals.kinetic},
                             {"potential", totals.potential},
                             {"momentum", totals.momentum},
                             {"angular_momentum", totals.angular_momentum}};
  if (is_comoving) all["redshift"] = 1 / totals.time - 1;
  return all;
}

int run(const Options& options) {
  NbodyTask task = options.task;
  Job job = Job::join();
  task.keeps_bodies = true;
  task.report = [&](const Totals& now, bool is_comoving) {
    print_once(job, describe(now, is_comoving));
  };
  task.input.explain = [&](const std::string& line) { print_once(job, line); };
  const NbodyOutcome outcome = run_nbody(job, task);

  nlohmann::ordered_json figures{{"points", outcome.rows},
                                 {"skipped_rows", outcome.skipped_rows},
                                 {"G", outcome.gravitational_constant},
                                 {"first", json_of(outcome.first, outcome.is_comoving)},
                                 {"last", json_of(outcome.last, outcome.is_comoving)},
                                 {"worst_energy_change", outcome.worst_energy_change}};
  std::string steps = fmt::format("{} steps", outcome.last.step);
  if (outcome.individual_forces > 0) {
    const double each = static_cast<double>(outcome.individual_forces) / outcome.rows;
    figures["forces_per_point"] = each;
    steps += fmt::format(", and with their substeps {:.1f} forces a point", each);
  }
  report_result(options.json
                    ? figures.dump()
                    : fmt::format("{} points took {}; the energy was off by {:.1e} at most",
                                  outcome.rows, steps, outcome.worst_energy_change));
  job.leave();
  return 0;
}

void add_force_options(CLI::App& app, NbodyTask& task) {
  app.add_option(
      "--G", task.gravitational_constant,
      "The gravitational constant; by default from the input's units, or 1 if it has none");
  app.add_option("--softening", task.softening,
                 "The Plummer-equivalent length, or one for each kind of particle; by default the "
                 "header's, or else 0")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option(
         "--kernel", task.kernel,
         "The spline is Newtonian from 2.8 lengths; it is the default for a header's lengths")
      ->type_name("plummer|spline");
  app.add_option("--accuracy", task.accuracy,
                 "The rms relative error that forces may have, from 1e-5 to 0.1; an output "
                 "remembers it")
      ->default_str(fmt::format("{}", gravity::Settings().accuracy));
  // For a study of some kinds alone. It is off since the forces are then not those of the whole
  // system (journal/bugs/cosmological-run-leaves-out-the-gas.md).
  app.add_flag("--partial-matter", task.partial_matter,
               "Run although the bodies lack a snapshot's gas, or don't add up to its Omega_m");
}

void add_step_options(CLI::App& app, NbodyTask& task) {
  app.add_option("--steps", task.steps,
                 "Leapfrog steps, 1 if no end is given; 0 only reports the energy")
      ->check(not_negative());
  app.add_option("--until", task.until, "The time at which to end");
  app.add_option("--to-redshift", task.to_redshift, "The redshift at which a comoving run ends");
  app.add_option(
      "--dt", task.dt,
      "One length of step for all, in ln a if comoving; by default the accelerations choose each");
  app.add_option("--step-accuracy", task.step_accuracy,
                 "A body's step is at most sqrt(2 x this x softening / acceleration)")
      ->default_str(fmt::format("{}", gravity::Physics().step_accuracy));
  // It gains nothing over the default, and is off since it refuses a run without an end. Use it to
  // be sure that a resumed run has such steps (journal/individual-steps.md).
  app.add_flag("--individual-steps", task.individual_steps,
               "On the way to an end, each body takes its own steps, as it does by default");
  // Beside a hard orbit, it keeps the other bodies' energy better. It is off since it takes up to
  // 100 times as many forces. Use it to check a result (journal/individual-steps.md).
  app.add_flag("--global-step", task.global_step,
               "All bodies take the shortest step that any needs");
  // This gains plain Newtonian steps in a box with a cosmology (not measured). It is off since such
  // a header means an expanding universe. Use it if yours does not (journal/comoving-steps.md).
  app.add_flag("--static", task.is_static,
               "Space does not expand, although the header has a cosmology");
  add_cosmology_option(app, task.cosmology);
}

}  // namespace

Action define_nbody(CLI::App& app) {
  auto options = std::make_shared<Options>();
  NbodyTask& task = options->task;
  add_point_options(app, task.bodies, task.input);
  add_dynamics_options(app, task.bodies.columns);
  add_force_options(app, task);
  add_step_options(app, task);
  accept_units_in_lengths(app, task.input);
  app.add_option("-o,--output", task.output.name,
                 "A .h5, .npy, .fits or .csv file for the final points");
  app.add_option("--snapshot-every", task.snapshot_every,
                 "Also write OUTPUT_STEP.EXT after every so many steps of all bodies")
      ->check(not_negative());
  app.add_option("--snapshot-at", task.snapshot_at,
                 "Also write OUTPUT_tTIME.EXT at these times, or OUTPUT_zREDSHIFT.EXT at these "
                 "redshifts if comoving")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform(rounded_once)
      ->type_name("T1,T2,...");
  // For repeating a run under its name. It is off since those files may be all that is left of
  // another run (journal/bugs/continued-run-replaces-the-earlier-snapshots.md).
  app.add_flag("--overwrite", task.overwrite, "Snapshots may replace those of another run");
  add_names_option(app, "--keep", task.bodies.columns.keep,
                   "The other columns to copy to the output, or none; by default all");
  // This gains each body's force and potential, which the last sweep computes anyway. It is off
  // since they make each output larger (not measured). Use it to study or check the forces
  // (journal/long-runs.md).
  app.add_flag("--forces", task.with_forces,
               "Add `acceleration` and `potential` to what is written");
  // For scripts, and off since people read text. No gain was measured; no journal entry has it.
  app.add_flag("--json", options->json, "End with the first and last totals as one line of JSON");
  app.footer(
      "It says which columns and which G it uses, and prints the energy after each step. A "
      "periodic\n"
      "snapshot with a cosmology takes comoving steps. The output has the bodies in the input's\n"
      "order and all at the final time, so another run can go on from it, by default with the "
      "same\n"
      "forces. A run with --dir can be resumed, also with more steps or a later end.\n"
      "Masses are float32.\n\n"
      "Example: epocharray generate plummer -n 100000 -o sphere.npy\n"
      "         epocharray nbody sphere.npy --until 3 --softening 0.02 -o end.npy\n"
      "         epocharray nbody ics.hdf5 --to-redshift 0 --softening 40 --snapshot-at 2,1 -o "
      "z0.hdf5");
  return worker_program(app, {.takes_whole_host = true, .wanted_cache_bytes = kWantedCacheBytes},
                        [options] { return run(*options); });
}

}  // namespace epocharray::cli
