// How every science command opens its points: what their header and units mean for the computation,
// and how the user is told.
#pragma once

#include "trees/files/point_decoder.h"
#include "trees/files/saved_tree.h"

namespace epocharray::trees {

class ResidentTree;

/// A table that the caller has opened. With a recipe, it counts as a saved tree.
struct HeldInput {
  std::shared_ptr<const TableReader> table;
  std::optional<TreeRecipe> recipe;
  std::shared_ptr<const ResidentTree> tree;
};

struct PointInput {
  std::string name;  ///< As for open_table.
  ColumnChoice columns;
  std::optional<HeldInput> held = std::nullopt;  ///< What the name stands for, if there is no job.
  std::string type{};                            ///< For an array, as for table_of.
};

/// Called on every worker before the work begins, with each line that tells the user how the input
/// was understood: which columns, in which units, with which G.
using Explain = std::function<void(const std::string& line)>;

/// What a user says about all inputs of a command.
struct InputOptions {
  /// One length, or one for each axis, which make space periodic. By default they come from the
  /// header.
  std::vector<double> box;
  /// Space is open, although a header has a box.
  bool open = false;
  /// Leave out the rows that would be refused for a missing or impossible value. They keep their
  /// place in an output, with NaN or -1.
  bool skip_bad = false;
  Explain explain = nullptr;
  /// The unit of the lengths or angles among the options. By default that of the points, or
  /// degrees.
  std::string length_unit;
  /// The lengths came with that unit themselves. A saved tree then does not pass it on to plain
  /// ones.
  bool is_unit_implied = false;
  /// Whether the command has lengths beside the box, such as a radius.
  bool has_lengths = true;
  /// Refuse points that the references' choice of columns and units fits, but would read otherwise,
  /// and plain lengths if the two differ in their unit.
  /// It is for callers that show no explanation, as Python's Tree does not
  /// (journal/bugs/tree-reads-its-queries-by-other-columns-and-units.md).
  bool refuses_two_readings = false;
  /// For a command that weighs an input without a weight by its masses, and not by 1.
  bool weighs_by_mass = false;
};

/// For a command whose only length is the box.
inline InputOptions without_lengths(InputOptions options) {
  options.has_lengths = false;
  return options;
}

struct OpenedInputs {
  /// The points, and then the references if there are any. Both decoders give lengths in the
  /// points' unit, and know the space. Give each to `load_points`.
  std::vector<PointDecoder> sets;
  /// The input of each set, and the options for all. They are what the user gave, with defaults
  /// from a saved tree's recipe.
  std::vector<PointInput> origins;
  InputOptions options;
  PointDecoder::Dynamics dynamics = PointDecoder::Dynamics::ignored;
  Space space;
  /// For `begin_task`.
  std::vector<std::string> explanation;
  /// How many rows the loads have left out so far, of all sets.
  std::shared_ptr<std::uint64_t> skipped_rows = std::make_shared<std::uint64_t>(0);
  /// What a length among the options is multiplied by, to be in the points' unit or in degrees.
  double length_factor = 1;
  /// While it lives, the job's loops use only as many threads as the cache has room for.
  std::shared_ptr<void> thread_limit;

  const PointDecoder& points() const { return sets.front(); }
  /// The points themselves, if no others were named.
  const PointDecoder& references() const { return sets.back(); }
};

/// Collective. `references` may have no name. Throws UsageError if the two can't be compared, or if
/// the options contradict each other.
OpenedInputs open_inputs(Job& job, const PointInput& points, const PointInput& references,
                         const InputOptions& options,
                         PointDecoder::Dynamics dynamics = PointDecoder::Dynamics::ignored);
/// The same without a job, for inputs that are `held`.
OpenedInputs open_inputs(const PointInput& points, const PointInput& references,
                         const InputOptions& options,
                         PointDecoder::Dynamics dynamics = PointDecoder::Dynamics::ignored);

/// Throws UsageError if it is in doubt which column has the masses.
void require_clear_masses(const PointDecoder& input);

struct GravitationalConstant {
  double value = 1;
  bool is_default = false;  ///< G is 1 because neither the user nor the input gave a value.
  /// Where it comes from, and what of a snapshot's physics is left out.
  std::vector<std::string> explanation;
};
/// Throws UsageError, which asks for --G, if no G is `given` and the input has units that don't
/// determine it.
GravitationalConstant choose_gravitational_constant(const PointDecoder& input,
                                                    std::optional<double> given, bool is_comoving);

/// Collective. Declares the task, so that no run is resumed with another reading of its inputs, and
/// then gives the lines to `explain`, if that is set.
void begin_task(Job& job, const std::string& task, const std::vector<std::string>& lines,
                const Explain& explain);

}  // namespace epocharray::trees
