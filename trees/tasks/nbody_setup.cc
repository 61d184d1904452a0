#include "trees/tasks/nbody_setup.h"

#include <fmt/format.h>

#include <cmath>
#include <numbers>

#include "dataflow/formats/snapshot_kinds.h"
#include "trees/gravity/solver.h"

namespace epocharray::trees {
namespace {

using gravity::Physics;

constexpr double kMostErrorOfDensity = 0.01;
constexpr char kTakeAllMatter[] =
    "To take all particles, name the original snapshot as FILE:all. To move only these, give "
    "--partial-matter";

// ---- Forces

gravity::Kernel kernel_named(const std::string& name) {
  if (name == "plummer") return gravity::Kernel::plummer;
  if (name == "spline") return gravity::Kernel::spline;
  throw UsageError(fmt::format("--kernel is plummer or spline, not '{}'", name));
}

const char* name_of(gravity::Kernel kernel) {
  return kernel == gravity::Kernel::spline ? "spline" : "plummer";
}

/// Throws unless the header tells which row has which length, and which kernel goes with those.
void check_header_tells_softening(const NbodyTask& task, const TableHeader& header) {
  if (!header.lost_softening.empty()) {
    throw UsageError(fmt::format(
        "the input's rows were sorted, cut or joined, or have lost their PartType, so its header "
        "no longer tells which has which softening ({:g}, of a {}): give --softening and --kernel",
        fmt::join(header.lost_softening, ", "),
        header.run && header.run->kernel == "plummer" ? "Plummer kernel" : "spline"));
  }
  for (const ParticleKind& kind : header.kinds) {
    if (kind.softening_doubt.empty()) continue;
    throw UsageError(
        fmt::format("the softening of PartType{} does not follow from the input's header: {}. Give "
                    "--softening, with one length or one for each kind, and --kernel",
                    kind.type, kind.softening_doubt));
  }
  if (!header.foreign_kernel.empty() && task.kernel.empty()) {
    throw UsageError(fmt::format(
        "the input was softened with {}, a kernel that nbody lacks. To use the header's "
        "Plummer-equivalent lengths all the same, give --kernel spline",
        header.foreign_kernel));
  }
}

void forget_doubts_of_softening(TableHeader& header) {
  for (ParticleKind& kind : header.kinds) kind.softening_doubt.clear();
  header.foreign_kernel.clear();
}

/// Puts the lengths that the user gave in place of the header's.
void replace_softening(const std::vector<double>& given, double length_factor,
                       TableHeader& header) {
  std::vector<ParticleKind>& kinds = header.kinds;
  if (given.size() > 1 && given.size() != kinds.size()) {
    throw UsageError(
        fmt::format("--softening has {} lengths, but the input has {} kinds of particle: give one, "
                    "or one for each",
                    given.size(), std::max<std::size_t>(1, kinds.size())));
  }
  for (std::size_t i = 0; i < kinds.size(); ++i) {
    kinds[i].softening = given[given.size() > 1 ? i : 0] * length_factor;
    kinds[i].max_physical_softening = 0;
    kinds[i].softening_doubt.clear();
  }
  header.lost_softening.clear();
}

/// Returns the lengths in words.
std::string soften_each_kind(const std::vector<ParticleKind>& kinds, Physics& physics) {
  std::vector<std::string> said;
  for (const ParticleKind& kind : kinds) {
    const double most = physics.expansion ? kind.max_physical_softening : 0;
    physics.settings.kinds.push_back({kind.first_row, kind.softening});
    physics.max_physical_softening.push_back(most);
    said.push_back(fmt::format("{:g} for PartType{}{}", kind.softening, kind.type,
                               most > 0 ? fmt::format(" (physically at most {:g})", most) : ""));
  }
  return fmt::format("{}", fmt::join(said, ", "));
}

/// Leaves the lengths that are used in the header's kinds. Returns a line for the user if the
/// lengths or the kernel come from the header.
std::optional<std::string> choose_softening(const NbodyTask& task, double length_factor,
                                            TableHeader& header, Physics& physics) {
  const std::vector<double>& given = task.softening;
  if (given.empty()) {
    check_header_tells_softening(task, header);
  } else {
    replace_softening(given, length_factor, header);
  }
  header.foreign_kernel.clear();
  const bool is_by_kind =
      given.size() > 1 || (given.empty() && std::ranges::any_of(header.kinds, [](const auto& kind) {
                             return kind.softening > 0;
                           }));
  gravity::Settings& settings = physics.settings;
  if (!is_by_kind) {
    settings.softening = !given.empty() ? given[0] * length_factor
                         : header.run   ? header.run->softening
                                        : 0;
  }
  const std::string lengths = is_by_kind ? soften_each_kind(header.kinds, physics)
                                         : fmt::format("{:g}", settings.softening);
  const bool is_from_header = given.empty() && (is_by_kind || settings.softening > 0);
  const std::string kernel = !task.kernel.empty() ? task.kernel
                             : header.run         ? header.run->kernel
                             : is_from_header     ? "spline"
                                                  : "plummer";
  settings.kernel = kernel_named(kernel);
  if (is_from_header) return fmt::format("{} softening, from the header: {}", kernel, lengths);
  if (given.empty() || !task.kernel.empty() || kernel == "plummer") return std::nullopt;
  return fmt::format("the kernel is {}, from the header", kernel);
}

/// Returns a line for the user if an accuracy comes from the header, and is not the default.
std::optional<std::string> choose_accuracies(const NbodyTask& task, const TableHeader& header,
                                             Physics& physics) {
  std::vector<std::string> said;
  const auto choose = [&](const char* option, std::optional<double> given,
                          double RunRecord::*recorded, double& value) {
    const double usual = value;
    value = given.value_or(header.run ? *header.run.*recorded : usual);
    if (!given && value != usual) said.push_back(fmt::format("{} {:g}", option, value));
  };
  choose("--accuracy", task.accuracy, &RunRecord::accuracy, physics.settings.accuracy);
  choose("--step-accuracy", task.step_accuracy, &RunRecord::step_accuracy, physics.step_accuracy);
  if (!(std::isnormal(physics.step_accuracy) && physics.step_accuracy > 0)) {
    throw UsageError("--step-accuracy must be above 0");
  }
  if (said.empty()) return std::nullopt;
  return fmt::format("{}, from the header", fmt::join(said, " and "));
}

/// A run that takes no step and has only the defaults needs no record, and so a .csv file of it
/// needs no comment.
std::optional<RunRecord> record_of(const Physics& physics, const TableHeader& header,
                                   bool takes_steps) {
  const gravity::Settings& settings = physics.settings;
  if (!takes_steps && settings.softening == 0 && settings.kinds.empty() &&
      settings.accuracy == gravity::Settings().accuracy &&
      physics.step_accuracy == Physics().step_accuracy)
    return std::nullopt;
  return RunRecord{name_of(settings.kernel), header.kinds.empty() ? settings.softening : 0,
                   settings.accuracy, physics.step_accuracy,
                   physics.runs_backward ? -physics.dt : physics.dt};
}

bool is_softened(const gravity::Settings& settings) {
  if (settings.kinds.empty()) return settings.softening > 0;
  return std::ranges::all_of(settings.kinds, [](const auto& kind) { return kind.length > 0; });
}

// ---- Matter

/// As in FILE:PartType1.
bool names_kinds(const std::string& input) {
  return input.find("PartType", input.rfind(':')) != std::string::npos;
}

void check_has_the_gas(const TableReader& table) {
  if (std::ranges::count(table.header.other_particles, "PartType0") == 0) return;
  throw UsageError(fmt::format(
      "{}: these bodies lack the snapshot's gas (PartType0), so the forces would lack its pull. {}",
      table.origin, kTakeAllMatter));
}

// ---- Time

/// Three steps of 0.3 end at 0.9, although their product is a little less.
constexpr double kRoundingOfEnd = 1e-12;

/// How a run's saved phases name its steps.
constexpr std::string_view kSavedGlobal = "nbody with --global-step";
constexpr std::string_view kSavedIndividual = "nbody with individual steps that follow the growth";
constexpr std::string_view kSavedOlderIndividual = "nbody without --global-step";

[[noreturn]] void refuse_other_steps(const char* steps, const char* option) {
  throw UsageError(
      fmt::format("the run that this one continues has {} steps: leave out {}, or start a new run "
                  "from an output",
                  steps, option));
}

/// The stored velocities stay as they are, and the kicks and drifts take their scale into account.
void expand(const Cosmology& cosmology, Physics& physics) {
  physics.expansion = gravity::Expansion{cosmology.hubble_constant, cosmology.contents()};
  physics.start_time = cosmology.scale_factor;
  physics.momentum_scale = std::pow(cosmology.scale_factor, 1 + cosmology.velocity_exponent);
}

std::optional<double> end_time_of(const NbodyTask& task, bool is_comoving) {
  if (task.until && is_comoving) {
    throw UsageError("this run is comoving, so give its end with --to-redshift, not --until");
  }
  if (task.to_redshift && !is_comoving) {
    throw UsageError(
        "--to-redshift needs a periodic box and a header with a cosmology, and neither --open nor "
        "--static");
  }
  if (task.until && !std::isfinite(*task.until)) throw UsageError("--until must be finite");
  if (!task.to_redshift) return task.until;
  if (!(std::isfinite(*task.to_redshift) && *task.to_redshift > -1)) {
    throw UsageError("--to-redshift must be finite, and above -1");
  }
  return 1 / (1 + *task.to_redshift);
}

}  // namespace

/// A header's scale factor may be the float32 of the redshift that the user knows it by.
double NbodySetup::time_of(double moment) const {
  constexpr double kRounding = 1e-7;
  if (!physics.expansion) return moment;
  const double time = 1 / (1 + moment);
  return std::abs(time / physics.start_time - 1) <= kRounding ? physics.start_time : time;
}

void NbodySetup::order_snapshots(const NbodyTask& task) {
  snapshot_at = task.snapshot_at;
  for (const double moment : snapshot_at) {
    if (std::isfinite(moment) && (!physics.expansion || moment > -1)) continue;
    throw UsageError(fmt::format("--snapshot-at takes finite {}, not {}",
                                 physics.expansion ? "redshifts above -1" : "times", moment));
  }
  std::ranges::sort(snapshot_at, {},
                    [&](double moment) { return std::abs(time_of(moment) - physics.start_time); });
  snapshot_at.erase(std::ranges::unique(snapshot_at).begin(), snapshot_at.end());
}

double NbodySetup::time_after(std::uint64_t steps) const {
  const double length =
      static_cast<double>(steps) * (physics.runs_backward ? -physics.dt : physics.dt);
  return physics.expansion ? physics.start_time * std::exp(length) : physics.start_time + length;
}

gravity::Goal NbodySetup::goal_for(const gravity::Leapfrog& run) const {
  constexpr double kLeastLoss = 1e-6;  // Of a step. Less is rounding.
  const bool has_cut_steps =
      end_of_steps_ && goal.steps > 0 &&
      run.length_until(time_after(run.state().step)) > kLeastLoss * physics.dt;
  return has_cut_steps && !goal.time ? gravity::Goal{.time = end_of_steps_} : goal;
}

void NbodySetup::choose_steps(const NbodyTask& task) {
  std::optional<double> end = end_time_of(task, physics.expansion.has_value());
  order_snapshots(task);
  if (!end && !task.steps && !snapshot_at.empty()) end = time_of(snapshot_at.back());
  const double start = physics.start_time;
  const double span = !end ? 0 : physics.expansion ? std::log(*end / start) : *end - start;
  // Steps are not counted toward an end: a snapshot, also one before a resume, may cut one in two.
  goal = {end ? UINT64_MAX : task.steps.value_or(1), end};
  if (end && task.steps && (task.dt || *task.steps == 0)) {
    throw UsageError(
        "--steps and an end divide the run into equal steps, so give at least one, and no --dt");
  }
  if (task.dt && goal.steps > 0 && !std::isnormal(*task.dt)) {
    throw UsageError("--dt must be finite and not 0");
  }
  if (task.dt && *task.dt * span < 0) {
    throw UsageError(fmt::format(
        "steps of --dt {:g} lead away from the end: the run starts at {:g}", *task.dt, start));
  }
  const double dt = end && task.steps ? span / *task.steps : task.dt.value_or(0);
  physics.dt = std::abs(dt);
  physics.runs_backward = dt < 0 || span < 0;
  if (task.individual_steps && (task.global_step || task.dt || task.steps || !end)) {
    throw UsageError(
        "--individual-steps needs an end, such as --until, and none of --steps, --dt and "
        "--global-step");
  }
  if (!end && (task.dt || goal.steps == 0)) end_of_steps_ = time_after(goal.steps);
  if (end_of_steps_ && !snapshot_at.empty()) {
    const double last = time_of(snapshot_at.back());
    end = end_of_steps_;
    if (std::abs(last - *end) <= kRoundingOfEnd * std::abs(*end - start)) end = last;
    if (goal.steps > 0) goal = {.time = end};
  }
  for (const double moment : snapshot_at) {
    const double sign = physics.runs_backward ? -1 : 1, time = time_of(moment);
    const bool is_early = sign * time < sign * start;
    if (!is_early && sign * time <= sign * end.value_or(time)) continue;
    throw UsageError(fmt::format("--snapshot-at {} is {} the run, which starts at {} {:g}", moment,
                                 is_early ? "before the start of" : "after the end of",
                                 physics.expansion ? "redshift" : "time",
                                 physics.expansion ? 1 / start - 1 : start));
  }
}

NbodySetup::NbodySetup(const NbodyTask& task, const OpenedInputs& opened,
                       const std::optional<std::string>& next_saved_phase)
    : header(opened.points().converted_header()), explanation(opened.explanation) {
  const PointDecoder& input = opened.points();
  header.link.reset();
  header.settings.clear();
  if (const auto line = complete_cosmology(task.cosmology, header.cosmology))
    explanation.push_back(*line);
  const bool is_comoving = header.cosmology && opened.space.periodic() && !task.is_static;
  physics.start_time = header.time.value_or(0);
  if (is_comoving) expand(*header.cosmology, physics);
  choose_steps(task);
  const bool takes_steps = !gravity::Leapfrog(physics).has_reached(goal);
  if (!is_comoving && takes_steps && task.cosmology != GivenCosmology())
    throw UsageError(
        "--cosmology is for a periodic box that expands, and not with --open or --static");
  if (is_comoving && takes_steps)
    check_expansion_is_known(*header.cosmology, input.table().origin, task.partial_matter);
  // An output of `nbody` has the bodies that were chosen for the run that wrote it.
  allows_partial_matter_ =
      task.partial_matter || names_kinds(task.bodies.name) || next_saved_phase == kBeginPhase ||
      (header.run && !header.run->lacks_matter_unasked && !header.other_particles.empty());
  if (!allows_partial_matter_ && (takes_steps || task.with_forces))
    check_has_the_gas(input.table());

  const GravitationalConstant constant =
      choose_gravitational_constant(input, task.gravitational_constant, is_comoving);
  explanation.insert(explanation.end(), constant.explanation.begin(), constant.explanation.end());
  physics.gravitational_constant = constant.value;
  physics.mass_scale = input.mass_scale();
  physics.has_remainders = true;
  // Record G and the box, so that a run which starts from the output uses the same.
  if (!constant.is_default) {
    header.gravitational_constant = constant.value;
    header.unknown_constant.clear();
    header.units_of_constant = {input.units().length, input.units().velocity, input.units().mass};
  }
  is_periodic = opened.space.periodic();
  if (is_periodic) header.box = opened.space.lengths();
  header.left_out.clear();  // The output has masses and velocities, whatever the input lacked.
  header.has_unread_names = false;

  // Without PartType, nothing shows that the rows are still in the order of the kinds. A length for
  // each kind is the user's word for that.
  if (header.kinds.size() > 1 && task.softening.size() <= 1 &&
      !find_column(input.table().columns, hdf5::kTypeColumn))
    header.forget_kinds();
  if (next_saved_phase == kNamesPhase || next_saved_phase == kBeginPhase)
    forget_doubts_of_softening(header);
  if (const auto line = choose_softening(task, opened.length_factor, header, physics))
    explanation.push_back(*line);
  if (const auto line = choose_accuracies(task, header, physics)) explanation.push_back(*line);
  header.run = record_of(physics, header, takes_steps);
  if (header.run)
    header.run->lacks_matter_unasked =
        !takes_steps && !allows_partial_matter_ && !header.other_particles.empty();
  gravity::validate(physics.settings, opened.space);
  if (takes_steps && physics.dt == 0 && !is_softened(physics.settings)) {
    throw UsageError(
        "give the length of a step with --dt; or a --softening above 0, from which and the "
        "accelerations the steps are then chosen");
  }
}

/// A run that version 0.1 began has no such phase, and goes on with its global steps.
void NbodySetup::agree_on_stepping(Job& job, const NbodyTask& task) {
  if (physics.dt != 0 || job.next_saved_phase().value_or(kBeginPhase) != kBeginPhase) {
    if (task.individual_steps) refuse_other_steps("global", "--individual-steps");
    return;
  }
  const Results saved = job.phase(kBeginPhase, [&](Phase& phase) {
    const std::string_view wanted = task.global_step ? kSavedGlobal : kSavedIndividual;
    if (job.rank() == 0) phase.gather_bytes("task", 0, std::as_bytes(std::span(wanted)));
  });
  physics.follows_growth = saved.gathered_bytes("task") == kSavedIndividual;
  const bool is_global =
      !physics.follows_growth && saved.gathered_bytes("task") != kSavedOlderIndividual;
  if (is_global && task.individual_steps) refuse_other_steps("global", "--individual-steps");
  if (!is_global && task.global_step) refuse_other_steps("individual", "--global-step");
  if (!is_global) stepping = gravity::Stepping::individual;
  if (header.run) header.run->individual_steps = !is_global && goal.time;
}

std::optional<std::string> NbodySetup::derive_hubble_constant(double total_mass,
                                                              const Space& space) {
  auto& [hubble_constant, contents] = *physics.expansion;
  const double omega_matter = contents.omega_matter;
  const double density = total_mass / (space.length(0) * space.length(1) * space.length(2));
  const double matter_term = 8 * std::numbers::pi / 3 * physics.gravitational_constant * density;
  const bool is_from_density = hubble_constant == 0;
  // As a float32, so that the order in which the masses were added does not show in the result.
  if (is_from_density) hubble_constant = static_cast<float>(std::sqrt(matter_term / omega_matter));
  if (!std::isnormal(hubble_constant)) {
    if (gravity::Leapfrog(physics).has_reached(goal)) return std::nullopt;
    throw UsageError("H0 follows neither from the header's units nor from G and the density");
  }
  std::string line = fmt::format("comoving, with Omega_m = {:g}{} and H0 = {:.6g}{}{}",
                                 omega_matter, describe_beyond_lcdm(contents), hubble_constant,
                                 is_from_density ? ", from G and the density" : "",
                                 contents.omega_radiation == 0 ? ", without radiation" : "");
  const auto object = [&](const std::string& fault) {
    if (allows_partial_matter_ || gravity::Leapfrog(physics).has_reached(goal))
      return fmt::format("{}. Warning: {}", line, fault);
    throw UsageError(fmt::format(
        "this run is {}, but {}. {}", line, fault,
        header.other_particles.empty()
            ? "Check the masses, the box and G. To run all the same, give --partial-matter"
            : kTakeAllMatter));
  };
  if (is_from_density && !header.other_particles.empty()) {
    return object(
        fmt::format("that density lacks the masses of {}, so H0 and the velocities will be wrong",
                    fmt::join(header.other_particles, ", ")));
  }
  const double of_bodies = matter_term / (hubble_constant * hubble_constant);
  if (std::abs(of_bodies / omega_matter - 1) <= kMostErrorOfDensity) return line;
  return object(fmt::format(
      "the bodies' masses add up to Omega_m = {:.4g}, so structure will grow at a wrong rate",
      of_bodies));
}

std::string describe(const Physics& physics) {
  std::vector<double> lengths{physics.settings.softening};
  if (!physics.settings.kinds.empty()) lengths.clear();
  for (const gravity::KindSoftening& kind : physics.settings.kinds) lengths.push_back(kind.length);
  return fmt::format("{} steps {} {}, {} softening {}, accuracy {}, G {}{}",
                     physics.expansion ? "comoving" : "static",
                     physics.runs_backward ? "backward" : "forward",
                     physics.dt != 0 ? fmt::format("of {}", physics.dt)
                                     : fmt::format("of accuracy {}", physics.step_accuracy),
                     name_of(physics.settings.kernel), fmt::join(lengths, ","),
                     physics.settings.accuracy, physics.gravitational_constant,
                     physics.expansion ? describe_beyond_lcdm(physics.expansion->contents) : "");
}

}  // namespace epocharray::trees
