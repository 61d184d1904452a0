// A run of `nbody` is one loop, whose iterations either take some steps or write one file. Nothing
// follows the loop, so a run that has finished can be resumed with a later end.
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "dataflow/formats/finished_file.h"
#include "trees/files/body_output.h"
#include "trees/gravity/forecast.h"
#include "trees/tasks/nbody_setup.h"
#include "trees/tasks/nbody_snapshots.h"
#include "trees/tasks/snapshot_log.h"

namespace epocharray::trees {
namespace {

using gravity::Simulation;

/// Between the names in a saved state: ASCII's unit separator.
constexpr char kSeparator[] = "\x1f";
/// Follows the saved name of an output that is an array.
constexpr char kArrayMark[] = "\x1e";
/// Between those names and the FileContents of the last file. Older states have neither.
constexpr char kContentsMark = '\x1d';
/// Between those and the moments of `--snapshot-at`, if there are any.
constexpr char kMomentsMark = '\x1a';
/// Follows those, except in the states of version 0.1, which wrote velocities as float32.
constexpr char kFloat64Mark[] = "\x1c";
/// Follows the saved description of a run's snapshots, if they are logged from the start.
constexpr char kLogMark[] = ", logged";

double total_mass(Job& job, const Tree& tree) {
  const PassResults results = sweep(job, "weigh the bodies", tree, [](const Batch& batch) {
    double mass = 0;
    for (const Point& point : batch.points) mass += point.mass;
    sum_exactly(batch.phase, "mass", {&mass, 1});
  });
  const std::vector<double> sums = results.exact_sums("mass");
  return sums.empty() ? 0 : sums[0];
}

/// What a resume has found under the names of its snapshots. Only the run's saved state tells which
/// of them are its own.
struct FoundSnapshots {
  std::vector<std::string> names;
  bool has_first_options = true;  ///< The run began with the same series.
  bool has_log = true;            ///< False if an older build began the run.
};

/// Collective. For an input that has no files. It is 0 unless the run first `needs` it.
std::uint64_t digest_of_rows(Job& job, const TableReader& input, bool needs) {
  constexpr std::uint64_t kBytesPerItem = 1 << 20;
  const std::string name = "digest the bodies";
  if (job.next_saved_phase().value_or(needs ? name : "") != name) return 0;
  const std::uint64_t bytes = row_bytes(input.columns), step = kBytesPerItem / bytes + 1;
  const Results results = job.phase(name, [&](Phase& phase) {
    phase.for_each(ceil_div(input.rows, step), [&](std::uint64_t item) {
      std::vector<std::byte> rows(std::min(step, input.rows - item * step) * bytes);
      input.read_all(item * step, rows);
      phase.sum("digest", static_cast<std::int64_t>(scramble(scramble(item) + checksum(rows))));
    });
  });
  return results.integer("digest");
}

/// Collective. What runs have in common if the later one only repeats the earlier, whose store was
/// lost. It only serves to refuse a run early: the contents decide what is replaced.
std::uint64_t start_of(Job& job, const NbodyTask& task, const TableReader& input,
                       const NbodySetup& setup) {
  const bool needs = job.start_digest() != 0 && !task.output.is_array &&
                     (task.snapshot_every > 0 || !task.snapshot_at.empty());
  const std::uint64_t digest =
      input.files.empty() ? digest_of_rows(job, input, needs) : input.digest;
  if (!needs || digest == 0) return 0;
  const std::string physics = describe(setup.physics);
  return scramble(scramble(job.start_digest()) + digest) +
         checksum(std::as_bytes(std::span(physics)));
}

/// Collective. Refuses a new run if there are any.
FoundSnapshots look_for_snapshots(Job& job, const NbodyTask& task, const NbodySetup& setup,
                                  const SnapshotLog& log) {
  const SnapshotSeries series{.output = task.output,
                              .every = task.snapshot_every,
                              .last_step = setup.goal.steps,
                              .moments = setup.snapshot_at,
                              .is_comoving = setup.physics.expansion.has_value()};
  // A snapshot may cut a step in two. Should a resume go further, the log guards the files.
  SnapshotSeries reached = series;
  if (task.steps && !task.output.is_array && *task.steps < UINT64_MAX - series.moments.size())
    reached.last_step = std::min(series.last_step, *task.steps + series.moments.size());
  const auto look = [&](const SnapshotSeries& among) {
    auto names = task.overwrite ? std::vector<std::string>() : among.existing(job);
    std::erase_if(names, [&](const std::string& name) { return log.is_of_lost_run(name); });
    return names;
  };
  FoundSnapshots found;
  found.has_log = job.next_saved_phase().value_or(kNamesPhase) == kNamesPhase;
  if (job.next_saved_phase() && !job.was_under_way()) found.names = look(series);
  const std::string wanted = series.description();
  const std::string first = check_names_are_free(job, wanted + kLogMark,
                                                 [&] { return refusal_to_replace(look(reached)); });
  found.has_first_options = absl::StripSuffix(first, kLogMark) == wanted;
  found.has_log &= first.ends_with(kLogMark);
  return found;
}

class Run {
 public:
  Run(Job& job, const NbodyTask& task, const PointDecoder& input, NbodySetup& setup,
      FoundSnapshots found, const SnapshotLog& log)
      : job_(job),
        task_(task),
        input_(input),
        setup_(setup),
        found_(std::move(found)),
        log_(log),
        state_{{setup.goal, task.snapshot_every, task.with_forces}} {}

  NbodyOutcome run() {
    // This is a loop so that a resumed run skips its phases, which depend on the output's name.
    bool has_tried = false;
    job_.loop(
        "try the output", has_tried, [&] { return !has_tried; },
        [&] {
          try_output();
          has_tried = true;
        });
    const LoadedPoints points = load_points(job_, "_nbody.points", input_);
    forecast_.emplace(points.space(), input_.table().rows);
    simulation_.emplace(job_, points, setup_.physics,
                        [this](const gravity::Totals& totals) { report(totals); });
    if (is_comoving()) weigh();
    if (!job_.next_saved_phase()) check_found_snapshots(found_.has_first_options);
    job_.loop("nbody",
              {[this] { return save(); }, [this](const std::string& saved) { restore(saved); },
               [this] {
                 check_found_snapshots(/*knows_own=*/true);
                 return goes_on();
               },
               [this] { iterate(); }});
    if (!has_written_output_ && !output_.name.empty() && !output_.is_array) {
      constexpr char kRemedy[] = "resume with another output";
      check_still_exists(job_, output_.name, kRemedy);
      if (!contents_.empty())
        expect_contents(job_, output_.name, FileContents::decode(contents_), kRemedy);
    }
    if (moments_.done < moments_.all.size()) {
      throw UsageError(
          fmt::format("the run has ended at {}, before --snapshot-at {}. To go on to the last "
                      "snapshot, resume it "
                      "without --steps",
                      place_in_words(now().step, now().time), moments_.all[moments_.done]));
    }
    if (!task_.keeps_bodies)
      job_.phase("drop the bodies", [&](Phase&) { simulation_->tree().drop(); });
    return {input_.table().rows, setup_.physics.gravitational_constant,
            is_comoving(),       now().first,
            now().last,          now().worst_energy_change,
            /*skipped_rows=*/0,  simulation_->individual_forces()};
  }

 private:
  /// These, `output_`, `keep_` and `moments_` are the options that a resumed run may change. An
  /// iteration uses the options that were saved before it began, since some of its phases may be
  /// replayed.
  struct Plan {
    gravity::Goal goal;
    std::uint64_t snapshot_every = 0;
    bool with_forces = false;

    friend bool operator==(const Plan&, const Plan&) = default;
  };
  struct State {
    Plan plan;
    std::uint64_t last_snapshot = 0;
    // These share a byte, because the bytes after it are undefined in older states.
    bool is_finished : 1 = false;
    bool tries_options : 1 = false;  // In the next iteration, so that its phases are known.
  };

  struct Moments {
    std::vector<double> all;
    std::size_t done = 0;
  };

  const gravity::Leapfrog::State& now() const { return simulation_->leapfrog().state(); }
  bool is_comoving() const { return setup_.physics.expansion.has_value(); }
  Plan wanted() const {
    return {setup_.goal_for(simulation_->leapfrog()), task_.snapshot_every, task_.with_forces};
  }
  bool has_other_options() const {
    return state_.plan != wanted() || output_.name != task_.output.name ||
           keep_ != task_.bodies.columns.keep || moments_.all != setup_.snapshot_at;
  }
  bool has_passed(double moment) const {
    return simulation_->leapfrog().has_passed({.time = setup_.time_of(moment)});
  }

  /// Finds out now, and not after days, whether the output can be written.
  void try_output() const {
    if (task_.output.name.empty()) return;
    BodyOutput(job_, task_.output, input_, setup_.header,
               {task_.with_forces, task_.bodies.columns.keep, writes_float64_})
        .abandon();
  }

  void apply_new_options() {
    try_output();
    // A trial that was stopped may be resumed without a file, so the phases are always a file's.
    if (task_.output.name.empty() || task_.output.is_array)
      PartialFile(job_, "", nullptr, Need::unwanted).remove();
    state_.tries_options = false;
    if (!has_other_options()) return;
    state_.plan = wanted();
    state_.is_finished = false;
    const std::span written(moments_.all.data(),
                            output_.name == task_.output.name ? moments_.done : 0);
    const std::size_t done = std::ranges::count_if(setup_.snapshot_at, [&](double moment) {
      return has_passed(moment) || std::ranges::count(written, moment) > 0;
    });
    moments_ = {setup_.snapshot_at, done};
    output_ = task_.output;
    keep_ = task_.bodies.columns.keep;
  }

  void weigh() {
    const Tree& tree = simulation_->tree();
    const auto line =
        setup_.derive_hubble_constant(total_mass(job_, tree) * input_.mass_scale(), tree.space);
    if (line && task_.input.explain) task_.input.explain(*line);
  }

  /// A resume with other options must not replace another run's snapshots either. It `knows_own`
  /// names if the state has the options that the run was checked with.
  void check_found_snapshots(bool knows_own) {
    if (found_.names.empty()) return;
    const SnapshotSeries own{.output = output_,
                             .every = state_.plan.snapshot_every,
                             .last_step = state_.plan.goal.steps,
                             .moments = moments_.all,
                             .is_comoving = is_comoving()};
    SnapshotSeries due{.output = task_.output,
                       .every = task_.snapshot_every,
                       .first_step = std::max(now().step, state_.last_snapshot + 1),
                       .moments = setup_.snapshot_at,
                       .is_comoving = is_comoving()};
    std::erase_if(due.moments, [&](double moment) { return has_passed(moment); });
    std::erase_if(found_.names, [&](const std::string& name) {
      return !due.has(name) || (knows_own && own.has(name));
    });
    if (!found_.names.empty()) throw UsageError(refusal_to_replace(found_.names));
  }

  bool goes_on() const {
    if (simulation_->leapfrog().has_passed(wanted().goal)) {
      throw UsageError(fmt::format("the run that this one continues is past its end already, at {}",
                                   place_in_words(now().step, now().time)));
    }
    for (const double moment : setup_.snapshot_at) {
      if (!has_passed(moment) || std::ranges::count(moments_.all, moment) > 0) continue;
      throw UsageError(
          fmt::format("the run that this one continues is past --snapshot-at {} already, at {}",
                      moment, place_in_words(now().step, now().time)));
    }
    return !state_.is_finished || state_.tries_options || has_other_options();
  }

  void iterate() {
    if (state_.tries_options) return apply_new_options();
    if (!state_.is_finished) work();
    state_.tries_options = has_other_options();
  }

  void work() {
    const auto [goal, every, with_forces] = state_.plan;
    const std::uint64_t step = now().step;
    const bool has_moment = moments_.done < moments_.all.size();
    const auto stop = has_moment ? setup_.time_of(moments_.all[moments_.done]) : goal.time;
    if (every > 0 && step % every == 0 && step > state_.last_snapshot) {
      if (write_snapshot(snapshot_after(output_, step))) state_.last_snapshot = step;
    } else if (has_moment && simulation_->leapfrog().has_reached({.time = stop})) {
      if (write_snapshot(snapshot_at(output_, moments_.all[moments_.done], is_comoving())))
        ++moments_.done;
    } else if (!simulation_->leapfrog().has_reached(goal)) {
      const std::uint64_t next_snapshot = every > 0 ? (step / every + 1) * every : UINT64_MAX;
      simulation_->advance({std::min(goal.steps, next_snapshot), stop},
                           goal.time ? setup_.stepping : gravity::Stepping::global);
      show_progress(now().last);
    } else if (output_.name.empty()) {
      simulation_->measure();
      state_.is_finished = true;
    } else {
      const std::uint64_t epoch_before = job_.epoch();
      state_.is_finished = write(output_);
      has_written_output_ = job_.epoch() != epoch_before;
    }
  }

  TableHeader header_now() const {
    TableHeader header = setup_.header;
    if (is_comoving()) {
      header.cosmology->scale_factor = now().time;
    } else if (now().step > 0) {  // The bodies have left the input's universe, if it had one.
      header.cosmology.reset();
      header.time = now().time;
      if (!setup_.is_periodic) {  // And its box, into which the next command would wrap them.
        header.box.reset();
        header.box_doubt.clear();
      }
    }
    return header;
  }

  /// False if the file is given up, because it is gone or the options have changed. The next
  /// iteration then begins it again. The closing kick is given only to what is written, so a
  /// snapshot does not disturb the run.
  bool write(Destination destination) {
    // An output that version 0.1 began has other columns, and lacks the record of the run.
    destination.need = has_other_options() || !writes_float64_ ? Need::unwanted : Need::replaceable;
    const TableHeader header = header_now();
    const double to_file = !is_comoving() ? 1
                                          : std::pow(setup_.physics.start_time / now().time,
                                                     1 + header.cosmology->velocity_exponent);
    BodyOutput output(job_, destination, input_, header,
                      {state_.plan.with_forces, keep_, writes_float64_});
    if (output.is_given_up()) return false;
    const auto sweep_with = [&](const Simulation::Probe& probe) {
      return output.collect(simulation_->tree(), [&](const Batch& batch, std::span<Body> bodies) {
        for (auto body = bodies.begin(); const gravity::Measured& measured : probe(batch)) {
          const Velocity64 velocity =
              simulation_->leapfrog().velocity_for_output(measured, to_file);
          body->velocity = nearest_float32(velocity);
          body->remainders = remainders_of(velocity);
          body->acceleration = measured.acceleration;
          body++->potential = measured.potential;
        }
      });
    };
    simulation_->measure(sweep_with);
    output.write();
    contents_ = output.contents().encode();
    return !output.is_given_up();
  }

  bool write_snapshot(Destination snapshot) {
    if (!has_other_options()) check_snapshot_keeps_input(snapshot, input_.table());
    snapshot.before_naming = [this, name = snapshot.name](const FileContents& contents) {
      log_.add(name, contents);
      if (task_.overwrite || !found_.has_log || log_.may_replace(name, contents)) return;
      throw UsageError(name +
                       " is in the way of a snapshot, and is not as this run wrote it. Move it "
                       "away or give --overwrite, and resume");
    };
    return write(snapshot);
  }

  std::string place_in_words(std::uint64_t step, double time) const {
    const std::uint64_t steps =
        task_.snapshot_at.empty() ? task_.steps.value_or(setup_.goal.steps) : setup_.goal.steps;
    return fmt::format("step {}{}, {} {:.4g}", step,
                       steps >= step && steps != UINT64_MAX ? fmt::format(" of {}", steps) : "",
                       is_comoving() ? "redshift" : "time", is_comoving() ? 1 / time - 1 : time);
  }

  void report(const gravity::Totals& totals) {
    if (task_.report) task_.report(totals, is_comoving());
    if (totals.step == now().step) show_progress(totals);
  }

  void show_progress(const gravity::Totals& totals) {
    const gravity::Leapfrog& leapfrog = simulation_->leapfrog();
    forecast_->note(leapfrog,
                    static_cast<double>(simulation_->individual_forces()) /
                        static_cast<double>(std::max<std::uint64_t>(input_.table().rows, 1)));
    const double done = forecast_->work_done();
    job_.set_progress(place_in_words(totals.step, totals.time), done,
                      done + forecast_->work_left(leapfrog, setup_.goal));
  }

  std::string save() const {
    const std::string state(reinterpret_cast<const char*>(&state_), sizeof state_);
    std::string names = output_.name + (output_.is_array ? kArrayMark : "");
    for (const std::string& column : keep_) names += kSeparator + column;
    names += kContentsMark + contents_;
    if (!moments_.all.empty())
      names += kMomentsMark + nlohmann::json::array({moments_.all, moments_.done}).dump();
    return state + names + kFloat64Mark + '\0' + simulation_->save();
  }

  void restore(const std::string& saved) {
    saved.copy(reinterpret_cast<char*>(&state_), sizeof state_);
    const std::string marked = &saved.at(sizeof state_);
    std::string names(absl::StripSuffix(marked, kFloat64Mark));
    writes_float64_ = names != marked;
    moments_ = {};
    if (const std::size_t at = names.rfind(kMomentsMark); at != std::string::npos) {
      const auto moments = nlohmann::json::parse(names.substr(at + 1));
      moments_ = {moments.at(0), moments.at(1)};
      names.resize(at);
    }
    const std::size_t mark = std::min(names.rfind(kContentsMark), names.size());
    contents_ = names.substr(std::min(mark + 1, names.size()));
    keep_ = absl::StrSplit(names.substr(0, mark), kSeparator);
    const std::string name(absl::StripSuffix(keep_.front(), kArrayMark));
    const bool is_marked = name != keep_.front();  // The states of older versions have no mark.
    output_ = name == task_.output.name ? task_.output : Destination{name, is_marked};
    keep_.erase(keep_.begin());
    simulation_->restore(saved.substr(sizeof state_ + marked.size() + 1));
  }

  Job& job_;
  const NbodyTask& task_;
  const PointDecoder& input_;
  NbodySetup& setup_;
  FoundSnapshots found_;
  const SnapshotLog& log_;
  State state_;
  Destination output_ = task_.output;
  std::vector<std::string> keep_ = task_.bodies.columns.keep;
  Moments moments_{setup_.snapshot_at};
  std::string contents_;  // Of the last file that was written.
  std::optional<Simulation> simulation_;
  std::optional<gravity::Forecast> forecast_;
  // False for one iteration after a state of version 0.1, which may have begun a file.
  bool writes_float64_ = true;
  bool has_written_output_ = false;  // Not merely replayed.
};

}  // namespace

NbodyOutcome run_nbody(Job& job, const NbodyTask& task) {
  if (task.output.name.empty() &&
      (task.snapshot_every > 0 || !task.snapshot_at.empty() || task.with_forces)) {
    throw UsageError("--snapshot-every, --snapshot-at and --forces need an --output");
  }
  const OpenedInputs opened = open_inputs(
      job, task.bodies, {}, task.softening.empty() ? without_lengths(task.input) : task.input,
      PointDecoder::Dynamics::read);
  PointDecoder input = opened.points();
  input.keep_remainders();
  if (input.is_on_sky()) {
    throw UsageError(input.table().origin + ": bodies need positions, and it has only directions");
  }
  // The bodies may move on within their array.
  if (!task.output.is_array) check_keeps_input(task.output, input.table());
  NbodySetup setup(task, opened, job.next_saved_phase());
  check_snapshots(task, input.table(), setup.physics.expansion.has_value());
  const SnapshotLog log(job, task.output.name, start_of(job, task, input.table(), setup));
  FoundSnapshots found = look_for_snapshots(job, task, setup, log);
  begin_task(job, fmt::format("nbody of '{}' ({})", task.bodies.name, describe(setup.physics)),
             setup.explanation, task.input.explain);
  setup.agree_on_stepping(job, task);
  // The input may be an output whose record of its run another program has dropped.
  const gravity::Settings& forces = setup.physics.settings;
  if (task.softening.empty() && forces.softening == 0 && forces.kinds.empty() && task.input.explain)
    task.input.explain("no softening, since neither the input nor --softening gives one");
  if (const auto renamed = renamed_columns(input, task.bodies.columns.keep);
      !renamed.empty() && !task.output.name.empty() && task.input.explain) {
    task.input.explain(
        fmt::format("the output has the input's {} with '{}' before the name, since a later run "
                    "would take that for the bodies' own",
                    fmt::join(renamed, ", "), kInputPrefix));
  }
  NbodyOutcome outcome = Run(job, task, input, setup, std::move(found), log).run();
  outcome.skipped_rows = *opened.skipped_rows;
  return outcome;
}

}  // namespace epocharray::trees
