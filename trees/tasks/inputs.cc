#include "trees/tasks/inputs.h"

#include <fmt/format.h>

#include <cmath>

#include "dataflow/passes/pass.h"
#include "dataflow/tables/chunk_grid.h"
#include "dataflow/tables/units.h"
#include "trees/files/input.h"

namespace epocharray::trees {
namespace {

using Units = PointDecoder::Units;

/// A header may give its box as a float32.
constexpr double kBoxRounding = 1e-6;
/// The codes differ by less than this in their values of G and of the Sun's mass.
constexpr double kRoundingOfG = 2e-3;
constexpr char kExamplesOfG[] =
    "It is 43009.2 in kpc, km/s and 1e10 solar masses, and 43.0092 in Mpc";

/// The column for weights that Python was given as an array. _call.py has this name too.
constexpr char kUnnamedWeights[] = "the given array";

/// Every pass works on one thread in the least cache, which can pin about so many blocks.
constexpr std::uint64_t kPinnedBlocksPerThread = 24;

/// A plain list of two or three numbers, as a table of one point.
class SinglePoint : public TableReader {
 public:
  static bool fits(const TableReader& table) {
    const Columns& columns = table.columns;
    return (table.rows == 2 || table.rows == 3) && columns.size() == 1 && columns[0].name.empty() &&
           columns[0].shape.empty();
  }
  explicit SinglePoint(std::shared_ptr<const TableReader> numbers)
      : TableReader(*numbers), numbers_(std::move(numbers)) {
    columns[0].shape = {std::exchange(rows, 1)};
  }
  void read(const Wanted& wanted, std::uint64_t, std::span<std::byte> into) const override {
    numbers_->read(wanted, 0, into);
  }
  void check_unchanged() const override { numbers_->check_unchanged(); }

 private:
  std::shared_ptr<const TableReader> numbers_;
};

/// G in these units. Returns nothing unless they are a length, a velocity and a mass in which the
/// powers of h cancel.
std::optional<double> constant_in(const Units& units) {
  const std::optional<Unit> length = parse_unit(units.length),
                            velocity = parse_unit(units.velocity), mass = parse_unit(units.mass);
  if (!length || !velocity || !mass) return std::nullopt;
  if (!length->is_length() || !velocity->is_velocity() || !mass->is_mass()) return std::nullopt;
  const Unit constant = kGravitationalConstant * *mass * length->to_the(-1) * velocity->to_the(-2);
  return constant.dimension == Dimension{} ? std::optional(constant.in_cgs) : std::nullopt;
}

/// Such as "; the unit of time is 0.9778 Gyr/h", if the units say.
std::string describe_time_unit(const Units& units) {
  const std::optional<Unit> length = parse_unit(units.length),
                            velocity = parse_unit(units.velocity);
  if (!length || !velocity || !length->is_length() || !velocity->is_velocity()) return "";
  const Unit time = *length * velocity->to_the(-1);
  const int power_of_h = time.dimension.back();
  if (power_of_h != 0 && power_of_h != -1) return "";
  const auto is_short = [&](const char* name) {
    return time.in_cgs < parse_unit(name)->in_cgs / 10;
  };
  const char* name = is_short("yr")    ? "s"
                     : is_short("Myr") ? "yr"
                     : is_short("Gyr") ? "Myr"
                                       : "Gyr";
  return fmt::format("; the unit of time is {:.6g} {}{}", time.in_cgs / parse_unit(name)->in_cgs,
                     name, power_of_h == 0 ? "" : "/h");
}

/// The header's G, in the units of the columns that are used. Those may be other columns than it
/// was meant for, or may have been converted since.
double constant_in_header(const PointDecoder& input) {
  const TableHeader& header = input.table().header;
  const Units& units = input.units();
  double constant = *header.gravitational_constant;
  const auto refuse = [&] {
    throw UsageError(fmt::format(
        "{}: its header has G = {:.6g}, which is not meant for these units: "
        "{}. Give it with --G. {}",
        input.table().origin, *header.gravitational_constant, input.description(), kExamplesOfG));
  };
  if (!header.units_of_constant) {
    if (std::abs(constant_in(units).value_or(constant) / constant - 1) > kRoundingOfG) refuse();
    return constant;
  }
  for (const Quantity quantity : {kOfLength, kOfVelocity, kOfMass}) {
    if (!input.has_lost_unit(quantity)) continue;
    throw UsageError(fmt::format(
        "{}: its header's G = {:.6g} is in terms of '{}', but a column has lost that unit, and may "
        "have been converted: {}. Give --G, or the columns' units with --units",
        input.table().origin, constant, (*header.units_of_constant)[quantity],
        input.description()));
  }
  const auto convert = [&](const std::string& from, const std::string& to, int power) {
    if (from.empty() || to.empty()) return;
    const std::optional<double> factor = conversion_factor(from, to);
    if (!factor) refuse();
    constant *= std::pow(*factor, power);
  };
  const auto& [length, velocity, mass] = *header.units_of_constant;
  convert(length, units.length, 1);
  convert(velocity, units.velocity, 2);
  convert(mass, units.mass, -1);
  return constant;
}

GravitationalConstant infer_constant(const PointDecoder& input, bool is_comoving) {
  const TableHeader& header = input.table().header;
  const std::string& origin = input.table().origin;
  if (!is_comoving && header.cosmology && header.cosmology->scale_factor != 1) {
    throw UsageError(fmt::format(
        "{}: its coordinates are comoving, at a scale factor of {:.6g}, but space expands only in "
        "a periodic box, and without --static. To take its numbers as those of a static system, "
        "give --G{}",
        origin, header.cosmology->scale_factor,
        header.gravitational_constant ? fmt::format(" {:.6g}", *header.gravitational_constant)
                                      : ""));
  }
  if (!header.gravitational_constant && !header.unknown_constant.empty()) {
    throw UsageError(fmt::format(
        "{}: its header has {}, which may be G, but in units that are not known. Give G with --G",
        origin, header.unknown_constant));
  }
  const Units& units = input.units();
  if (header.gravitational_constant && !input.has_corrected_units()) {
    return {constant_in_header(input), false, {"from the header"}};
  }
  if (const std::optional<double> constant = constant_in(units)) {
    return {*constant, false, {"from the columns' units"}};
  }
  const bool has_units = !(units.length + units.velocity + units.mass).empty();
  if (!has_units && !header.is_snapshot) return {1, true, {"since the input has no units"}};
  throw UsageError(fmt::format(
      "{}: G does not follow from {}. Give it with --G, or give the units of the position, the "
      "velocity and the mass with --units. {}",
      origin,
      has_units ? "its units: " + input.description()
                : "this snapshot's header, which has no units",
      kExamplesOfG));
}

std::string describe(const PointDecoder& input) {
  const TableReader& table = input.table();
  std::string line = fmt::format("{}: {}", table.origin, input.description());
  if (const std::string others = describe_other_particles(table); !others.empty())
    line += "; " + others;
  const std::optional<Cosmology>& cosmology = table.header.cosmology;
  if (!input.has_sky_coordinates() && cosmology && cosmology->scale_factor != 1) {
    line +=
        fmt::format("; lengths are comoving, at a scale factor of {:.6g}", cosmology->scale_factor);
  }
  return line;
}

/// Here and below, there is no `job` if the inputs are held.
std::optional<TreeRecipe> recipe_of(const Job* job, const PointInput& input) {
  return job ? saved_recipe(*job, input.name) : input.held.value().recipe;
}

/// Fills in what the user left open from a saved tree's recipe. The weight is never filled in,
/// since it changes what is counted.
PointInput with_saved_choice(const Job* job, PointInput input) {
  const std::optional<TreeRecipe> recipe = recipe_of(job, input);
  if (!recipe) return input;
  ColumnChoice& given = input.columns;
  const ColumnChoice& saved = recipe->columns;
  if (given.position.empty() && given.sky.empty()) {
    given.position = saved.position;
    given.sky = saved.sky;
  }
  if (given.velocity.empty()) given.velocity = saved.velocity;
  if (given.mass.empty()) given.mass = saved.mass;
  // Of two units for a column, the later one counts.
  given.units.insert(given.units.begin(), saved.units.begin(), saved.units.end());
  return input;
}

/// The recipe's box, in the unit of the decoded positions.
std::vector<double> saved_box(const TreeRecipe& recipe, const ColumnChoice& chosen,
                              const PointDecoder& set) {
  if (recipe.box.empty()) return {};
  // A box that was given without a unit is in that of the tree's columns, which `chosen` may
  // correct.
  const ColumnChoice corrected{
      .position = recipe.columns.position, .sky = recipe.columns.sky, .units = chosen.units};
  const std::string unit =
      recipe.options_unit.empty()
          ? PointDecoder(set.shared_table(), corrected, PointDecoder::Dynamics::ignored)
                .units()
                .length
          : recipe.length_unit;
  const double factor = conversion_factor(unit, set.units().length).value_or(1);
  std::vector<double> box = recipe.box;
  for (double& length : box) length *= factor;
  return box;
}

/// Throws if the queries have the columns that the tree was told of, but are read by others.
void check_same_columns(const PointDecoder& queries, const ColumnChoice& of_tree) {
  const TableReader& table = queries.table();
  const std::vector<std::string>& names = of_tree.sky.empty() ? of_tree.position : of_tree.sky;
  std::vector<std::size_t> named;
  for (const std::string& name : names) {
    const std::optional<std::size_t> index = find_column(table.columns, name);
    if (!index) return;
    named.push_back(*index);
  }
  if (named.empty() || (named == queries.columns_of(PointDecoder::Role::position) &&
                        queries.has_sky_coordinates() != of_tree.sky.empty()))
    return;
  throw UsageError(fmt::format(
      "{}: the tree was given --{} {}, but these would be read as {}. Name their columns too",
      table.origin, of_tree.sky.empty() ? "position" : "sky", fmt::join(names, ","),
      queries.description()));
}

/// Throws if a column of the queries is described as the tree's was before that got another unit.
void check_same_units(const PointDecoder& queries, const ColumnChoice& chosen,
                      const PointDecoder& tree) {
  const TableReader& table = queries.table();
  std::set<std::size_t> given;
  for (const std::string& entry : chosen.units)
    given.insert(column_named(table, entry.substr(0, entry.rfind('='))));
  for (const std::size_t index : queries.columns_of(PointDecoder::Role::position)) {
    const Column& column = table.columns[index];
    const std::optional<std::size_t> same = find_column(tree.table().columns, column.name);
    if (given.contains(index) || !same || tree.table().columns[*same].unit != column.unit) continue;
    const std::string &in_tree = tree.unit_of(*same), &own = queries.unit_of(index);
    const std::string& read = own.empty() ? tree.units().length : own;
    if (in_tree == column.unit || conversion_factor(read, in_tree) == 1) continue;
    throw UsageError(fmt::format(
        "{0}: the tree has '{1}' in {2}, but here it would be read in {3}. Say which is meant, as "
        "in --units '{1}={2}'",
        table.origin, column.name, in_tree, read));
  }
}

void check_has_one_reading(const OpenedInputs& inputs) {
  const ColumnChoice& chosen = inputs.origins.front().columns;
  if (chosen.position.empty() && chosen.sky.empty())
    check_same_columns(inputs.points(), inputs.origins.back().columns);
  check_same_units(inputs.points(), chosen, inputs.references());
}

void make_comparable(const PointDecoder& points, PointDecoder& references) {
  if (points.is_on_sky() != references.is_on_sky()) {
    throw UsageError(fmt::format("of {} and {}, one has directions and the other positions",
                                 points.table().origin, references.table().origin));
  }
  if (points.is_in_plane() != references.is_in_plane()) {
    throw UsageError(fmt::format("of {} and {}, one has two coordinates and the other three",
                                 points.table().origin, references.table().origin));
  }
  if (!points.units().length.empty() && !references.units().length.empty()) {
    references.convert_lengths_to(points.units().length);
  }
}

Position sides_of(const std::vector<double>& box) {
  return {box.front(), box[box.size() / 2], box.back()};
}

void check_boxes_agree(const PointDecoder& one, const Position& first, const PointDecoder& other,
                       const Position& second) {
  for (int axis = 0; axis < (one.is_in_plane() ? 2 : 3); ++axis) {
    if (std::abs(first[axis] / second[axis] - 1) <= kBoxRounding) continue;
    throw UsageError(fmt::format(
        "{} has a box of {:.7g}, but {} one of {:.7g}. Choose with --box, or give --open",
        one.table().origin, fmt::join(first, " x "), other.table().origin,
        fmt::join(second, " x ")));
  }
}

/// The box that the headers agree on, if any has one.
std::optional<Position> box_in_headers(const std::vector<PointDecoder>& sets) {
  const std::optional<Position> first = sets.front().sure_box(), second = sets.back().sure_box();
  if (first && second) check_boxes_agree(sets.front(), *first, sets.back(), *second);
  return first ? first : second;
}

/// Unless the options say what the space is, the saved trees' recipes do. A recipe overrules only
/// the header of its own table, so the other input must agree with it, or have that header's box.
void take_saved_space(const Job* job, OpenedInputs& inputs) {
  InputOptions& options = inputs.options;
  if (options.open || !options.box.empty()) return;
  const PointDecoder *speaker = nullptr, *silent = nullptr;
  for (std::size_t i = 0; i < inputs.sets.size(); ++i) {
    const PointDecoder& set = inputs.sets[i];
    const TreeRecipe recipe = recipe_of(job, inputs.origins[i]).value_or(TreeRecipe());
    const std::vector<double> box = saved_box(recipe, inputs.origins[i].columns, set);
    if (!recipe.open && box.empty()) {
      silent = &set;
    } else if (speaker == nullptr) {
      speaker = &set;
      options.open = recipe.open;
      options.box = box;
    } else if (recipe.open != options.open) {
      throw UsageError(fmt::format(
          "of {} and {}, one has a box and the other is open. Choose with --box or --open",
          speaker->table().origin, set.table().origin));
    } else if (!box.empty()) {
      check_boxes_agree(*speaker, sides_of(options.box), set, sides_of(box));
    }
  }
  if (speaker == nullptr || silent == nullptr || options.open ||
      silent->table().header.box == speaker->table().header.box)
    return;
  if (const std::optional<Position> box = silent->box())
    check_boxes_agree(*speaker, sides_of(options.box), *silent, *box);
}

Space given_space(const InputOptions& options, const PointDecoder& points) {
  const std::vector<double>& box = options.box;
  if (options.open) throw UsageError("give either --box or --open, not both");
  if (points.is_on_sky()) {
    throw UsageError(points.table().origin + ": it has directions, and the sky has no --box");
  }
  if (box.size() != 1 && box.size() != 3 && !(box.size() == 2 && points.is_in_plane())) {
    throw UsageError(fmt::format("--box takes one length or {}, not {}",
                                 points.is_in_plane() ? "two" : "three", box.size()));
  }
  return Space(sides_of(box));
}

void choose_space(const InputOptions& options, OpenedInputs& inputs) {
  if (!options.box.empty()) {
    inputs.space = given_space(options, inputs.points());
  } else if (options.open) {
    for (std::size_t i = 0; i < inputs.sets.size(); ++i) {
      if (inputs.sets[i].table().header.box && !inputs.sets[i].has_sky_coordinates())
        inputs.explanation[i] += "; its box is ignored";
    }
  } else if (const std::optional<Position> box = box_in_headers(inputs.sets)) {
    inputs.space = Space(*box);
  }
  for (PointDecoder& set : inputs.sets) set.set_space(inputs.space);
  if (!inputs.space.periodic()) return;
  const Position lengths = inputs.space.lengths();
  const auto sides = std::span(lengths).first(inputs.points().is_in_plane() ? 2 : 3);
  inputs.explanation.push_back(
      fmt::format("space is a periodic box of {:.9g}, {}", fmt::join(sides, " x "),
                  options.box.empty() ? "from the header (--open turns that off)" : "as given"));
}

/// Takes the --length-unit that the saved trees among the inputs were given, if any. Throws if a
/// plain length may be meant in either of two units.
void choose_unit_of_plain_lengths(const Job* job, OpenedInputs& inputs) {
  InputOptions& options = inputs.options;
  std::set<std::string> given, implied;
  for (const PointInput& input : inputs.origins) {
    const TreeRecipe recipe = recipe_of(job, input).value_or(TreeRecipe());
    if (!recipe.options_unit.empty())
      (recipe.is_unit_implied ? implied : given).insert(recipe.options_unit);
  }
  if (given.size() > 1) {
    throw UsageError(fmt::format("the trees take options in {}: choose with --length-unit",
                                 fmt::join(given, " and in ")));
  }
  if (!given.empty()) options.length_unit = *given.begin();
  if (!given.empty() || (!options.has_lengths && options.box.empty())) return;
  const std::string& own = inputs.points().units().length;
  const auto check = [&](const std::string& unit, const char* owner) {
    if (own.empty() || conversion_factor(unit, own).value_or(1) == 1) return;
    throw UsageError(fmt::format(
        "{}: its lengths are in '{}', but {} in '{}'. So give each length among the options a unit",
        inputs.points().table().origin, own, owner, unit));
  };
  for (const std::string& unit : implied) check(unit, "the tree's box was given");
  if (options.refuses_two_readings) check(inputs.references().units().length, "the tree's are");
}

void take_length_unit(OpenedInputs& inputs) {
  const std::string& given = inputs.options.length_unit;
  if (given.empty()) return;
  const PointDecoder& points = inputs.points();
  const std::string own = points.is_on_sky() ? "deg" : points.units().length;
  const std::optional<double> factor = conversion_factor(given, own);
  if (!factor) {
    throw UsageError(fmt::format(
        "{}: its distances {}, so the options can't be in '{}'", points.table().origin,
        own.empty() ? "have no unit (see --units)" : fmt::format("are in '{}'", own), given));
  }
  inputs.length_factor = *factor;
  for (double& length : inputs.options.box) length *= *factor;
  inputs.explanation[0] += fmt::format("; options are in {}", given);
}

void skip_bad_rows(const Explain& explain, std::size_t set, OpenedInputs& inputs) {
  inputs.explanation[set] += "; bad rows are left out";
  inputs.sets[set].skip_bad_rows([explain, &table = inputs.sets[set].table(),
                                  total = inputs.skipped_rows](std::uint64_t count) {
    *total += count;
    if (!explain) return;
    explain(fmt::format("{}: left out {} of {} rows, for missing or impossible values",
                        table.origin, count, table.rows));
  });
}

/// Without a reference, these would leave a search of the points against themselves.
void refuse_columns_of_no_reference(const ColumnChoice& columns) {
  const std::pair<const char*, bool> options[] = {{"position", !columns.position.empty()},
                                                  {"sky", !columns.sky.empty()},
                                                  {"units", !columns.units.empty()},
                                                  {"weight", !columns.weight.empty()}};
  for (const auto& [name, is_given] : options) {
    if (is_given) throw UsageError(fmt::format("--reference-{} needs a --reference", name));
  }
}

/// The references use their column of the name that the points' `weight` has. Empty if none.
std::string default_weight(const TableReader& references, const TableReader& points,
                           const std::string& weight) {
  const auto has = [&](const std::string& name) {
    return find_column(references.columns, name) || was_left_out(references, name);
  };
  if (weight == kUnnamedWeights && has("weight")) {
    throw UsageError(references.origin +
                     ": it has a column 'weight', but the points' weights have no name. Give "
                     "--reference-weight that name, or give --reference-weight 1");
  }
  return has(weight) && find_column(points.columns, weight) ? weight : "";
}

/// Reads either the weights or the masses, and gives both as weights.
PointDecoder weighing_decoder(const std::shared_ptr<const TableReader>& table, ColumnChoice columns,
                              PointDecoder::Dynamics dynamics) {
  if (columns.weight.empty()) {
    PointDecoder decoder(table, columns, dynamics);
    decoder.weigh_by_mass();
    return decoder;
  }
  columns.mass = as_constant(*table, "1");
  const bool needs_none = dynamics == PointDecoder::Dynamics::masses;
  return PointDecoder(table, columns, needs_none ? PointDecoder::Dynamics::ignored : dynamics);
}

OpenedInputs open_with(Job* job, const PointInput& points, const PointInput& references,
                       const InputOptions& options, PointDecoder::Dynamics dynamics) {
  OpenedInputs inputs{
      .origins = {with_saved_choice(job, points)}, .options = options, .dynamics = dynamics};
  if (job) {
    inputs.thread_limit = job->limit_threads(
        static_cast<int>(job->pinnable_bytes() / job->block_bytes() / kPinnedBlocksPerThread));
  }
  if (references.name.empty()) {
    refuse_columns_of_no_reference(references.columns);
  } else {
    inputs.origins.push_back(with_saved_choice(job, references));
  }
  const std::string& weight = inputs.origins[0].columns.weight;
  for (auto& [name, columns, held, type] : inputs.origins) {
    auto table = !job ? held.value().table
                 : type.empty()
                     ? open_table(*job, name, coordinate_names(columns), options.skip_bad)
                     : table_of(*job, job->open(name, kAnyLayout), type);
    if (!references.name.empty() && SinglePoint::fits(*table))
      table = std::make_shared<SinglePoint>(table);
    if (columns.weight.empty() && !(weight + references.columns.weight).empty()) {
      if (!inputs.sets.empty())
        columns.weight = default_weight(*table, inputs.points().table(), weight);
      if (columns.weight.empty() && !options.weighs_by_mass)
        columns.weight = as_constant(*table, "1");
    }
    inputs.sets.push_back(options.weighs_by_mass ? weighing_decoder(table, columns, dynamics)
                                                 : PointDecoder(table, columns, dynamics));
  }
  if (options.length_unit.empty()) choose_unit_of_plain_lengths(job, inputs);
  if (inputs.sets.size() > 1 && options.refuses_two_readings) check_has_one_reading(inputs);
  if (inputs.sets.size() > 1) make_comparable(inputs.sets[0], inputs.sets[1]);
  for (const PointDecoder& set : inputs.sets) inputs.explanation.push_back(describe(set));
  if (inputs.points().units().length.empty() != inputs.references().units().length.empty()) {
    inputs.explanation.emplace_back(
        "only one input has a unit of length, and the other is taken to be in the same");
  }
  take_length_unit(inputs);
  for (std::size_t i = 0; i < inputs.sets.size(); ++i) {
    if (dynamics != PointDecoder::Dynamics::ignored)
      job ? inputs.sets[i].fit_masses(*job) : inputs.sets[i].fit_masses();
    const std::optional<TreeRecipe> recipe = recipe_of(job, inputs.origins[i]);
    if (options.skip_bad || (recipe && recipe->skip_bad)) skip_bad_rows(options.explain, i, inputs);
  }
  take_saved_space(job, inputs);
  choose_space(inputs.options, inputs);
  return inputs;
}

}  // namespace

OpenedInputs open_inputs(Job& job, const PointInput& points, const PointInput& references,
                         const InputOptions& options, PointDecoder::Dynamics dynamics) {
  return open_with(&job, points, references, options, dynamics);
}

OpenedInputs open_inputs(const PointInput& points, const PointInput& references,
                         const InputOptions& options, PointDecoder::Dynamics dynamics) {
  return open_with(nullptr, points, references, options, dynamics);
}

void require_clear_masses(const PointDecoder& input) {
  if (input.doubts().mass) {
    throw UsageError(input.table().origin +
                     ": it is unclear which column has the masses. Name it with --mass, "
                     "or give --mass the mass of every point");
  }
}

GravitationalConstant choose_gravitational_constant(const PointDecoder& input,
                                                    std::optional<double> given, bool is_comoving) {
  if (given && !(std::isfinite(*given) && *given >= 0)) {
    throw UsageError(fmt::format("--G must be finite and not below 0, not {}", *given));
  }
  GravitationalConstant constant = given ? GravitationalConstant{*given, false, {"as given"}}
                                         : infer_constant(input, is_comoving);
  std::vector<std::string>& lines = constant.explanation;
  lines[0] =
      fmt::format("G = {:.6g}, {}{}", constant.value, lines[0], describe_time_unit(input.units()));
  const TableHeader& header = input.table().header;
  if (header.cosmology && !is_comoving) {
    lines.push_back(
        "the snapshot is cosmological, but space does not expand in these steps: its positions and "
        "velocities are used as they are");
  }
  if (!header.other_particles.empty()) {
    lines.push_back(fmt::format(
        "the snapshot's other particles ({}) exert no force here, and are not in the output",
        fmt::join(header.other_particles, ", ")));
  }
  if (!header.kinds.empty() && header.kinds[0].type == 0) {
    lines.emplace_back("the gas (PartType0) feels only gravity here, and no pressure");
  }
  return constant;
}

void begin_task(Job& job, const std::string& task, const std::vector<std::string>& lines,
                const Explain& explain) {
  declare_task(job, fmt::format("{}, with {}", task, fmt::join(lines, "; ")));
  if (explain) std::ranges::for_each(lines, explain);
}

}  // namespace epocharray::trees
