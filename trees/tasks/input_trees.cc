#include "trees/tasks/input_trees.h"

#include <fmt/format.h>

#include <bit>

#include "trees/pairs/counts.h"
#include "trees/resident/searches.h"
#include "trees/tasks/in_process.h"

namespace epocharray::trees {
namespace {

/// What a tree's recipe does not tell.
struct TreeFacts {
  Space space;
  std::size_t summary_bytes;
  std::uint64_t skipped_rows;
};

/// How the saved tree differs from what the command needs, in words; or null if it doesn't.
const char* difference(const OpenedInputs& inputs, std::size_t set, const TreeRecipe& recipe,
                       const TreeFacts& tree) {
  const ColumnChoice &wanted = inputs.origins[set].columns, &saved = recipe.columns;
  if (wanted.position != saved.position || wanted.sky != saved.sky) return "other coordinates";
  const TableReader& table = inputs.sets[set].table();
  if (with_chosen_units(table, wanted) != with_chosen_units(table, saved) ||
      inputs.sets[set].units().length != recipe.length_unit) {
    return "other units";
  }
  if (inputs.dynamics != PointDecoder::Dynamics::ignored &&
      (wanted.velocity != saved.velocity || wanted.mass != saved.mass)) {
    return "other velocities or masses";
  }
  const bool has_weight_sums = tree.summary_bytes == weight_sums().summary_bytes();
  if (!wanted.weight.empty() && (wanted.weight != saved.weight || !has_weight_sums))
    return "other weights";
  const bool has_own_weights = !saved.weight.empty() && find_column(table.columns, saved.weight);
  if (tree.skipped_rows > 0 &&
      (!recipe.keeps_bad_dynamics || (has_own_weights && wanted.weight.empty()))) {
    return "more columns, for which it may have left out rows";
  }
  return inputs.space == tree.space ? nullptr : "another box";
}

std::optional<Tree> usable_saved_tree(Job& job, const OpenedInputs& inputs, std::size_t set) {
  const std::string& name = inputs.origins[set].name;
  const std::optional<TreeRecipe> recipe = saved_recipe(job, name);
  if (!recipe) return std::nullopt;
  const Tree tree = open_saved_tree(job, name);
  const TreeFacts facts{tree.space, tree.nodes.summary_bytes(), tree.layout.skipped_rows};
  if (const char* other = difference(inputs, set, *recipe, facts)) {
    if (const Explain& explain = inputs.options.explain) {
      explain(
          fmt::format("tree '{}' was built with {}, so this command builds its own", name, other));
    }
    return std::nullopt;
  }
  if (const auto& on_skipped = inputs.sets[set].on_skipped()) on_skipped(tree.layout.skipped_rows);
  return tree;
}

std::shared_ptr<const ResidentTree> resident_tree(Threads& threads, const OpenedInputs& inputs,
                                                  std::size_t set, const TreeShape& shape) {
  if (const HeldInput& held = inputs.origins[set].held.value(); held.tree) {
    const TreeFacts facts{held.tree->space(), 0, held.tree->rows() - held.tree->size()};
    const char* other = difference(inputs, set, held.recipe.value(), facts);
    if (other == nullptr) return held.tree;
    if (const Explain& explain = inputs.options.explain)
      explain(fmt::format("the tree was built with {}, so this call builds its own", other));
  }
  const PointDecoder& input = inputs.sets[set];
  const std::uint64_t rows = input.table().rows;
  auto tree = std::make_shared<const ResidentTree>(
      threads, rows, std::bind_front(&PointDecoder::read, &input), inputs.space,
      shape_for_queries(shape, rows, inputs.references().table().rows));
  if (input.on_skipped()) {
    input.on_skipped()(rows - tree->size());
  } else if (const std::uint64_t row = tree->first_unusable_row(); row < rows) {
    refuse_row(input, row, input.fault_of(row));
  }
  return tree;
}

}  // namespace

ResidentTrees::ResidentTrees(Threads& threads, const OpenedInputs& inputs, const TreeShape& shape) {
  if (inputs.options.explain) std::ranges::for_each(inputs.explanation, inputs.options.explain);
  for (std::size_t set = 0; set < inputs.sets.size(); ++set)
    trees_.push_back(resident_tree(threads, inputs, set, shape));
}

InputTrees::InputTrees(Job& job, const std::string& name, const OpenedInputs& inputs,
                       const TreeShape& shape)
    : job_(job), trees_(inputs.sets.size()) {
  std::map<std::size_t, LoadedPoints> loaded;
  try {
    for (std::size_t set = 0; set < trees_.size(); ++set) {
      if (const std::optional<Tree> saved = usable_saved_tree(job, inputs, set)) {
        trees_[set] = *saved;
      } else {
        loaded[set] =
            load_points(job, name + (set == 0 ? ".queries" : ".references"), inputs.sets[set]);
      }
    }
  } catch (const UnusableRow&) {
    for (const auto& [set, points] : loaded) points.drop();
    throw;
  }
  for (const auto& [set, points] : loaded) {
    trees_[set] = built_.emplace_back(build_tree(job, points, shape, std::nullopt, ShortLife{}));
  }
}

void InputTrees::drop() const {
  job_.phase("drop the trees", [&](Phase&) { std::ranges::for_each(built_, &Tree::drop); });
}

// On the sky, an angle becomes a chord. From 180 degrees on, the result goes on rising beyond 2. So
// such a radius includes opposite points despite rounding, and ascending edges still ascend.
double Distances::least_chord(double degrees) {
  // Numbers that are not negative order as their bits do.
  std::uint64_t low = 0, high = std::bit_cast<std::uint64_t>(2.0);
  while (low < high) {
    const std::uint64_t middle = low + (high - low) / 2;
    if (degrees_of_chord(std::bit_cast<double>(middle)) < degrees) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return std::bit_cast<double>(low);
}

double Distances::radius_in_tree(double given) const {
  const double degrees = given * length_factor_;
  if (!in_degrees_ || degrees >= 180) return edge_in_tree(given);
  return std::nextafter(least_chord(std::nextafter(degrees, kInfinity)), 0);
}

double Distances::edge_in_tree(double given) const {
  given *= length_factor_;
  if (!in_degrees_ || given < 0) return given;
  return given < 180 ? least_chord(given) : (given + 1e-9) / 90;
}

double Distances::for_user(double squared_in_tree) const {
  const double distance = std::sqrt(squared_in_tree);
  return in_degrees_ ? degrees_of_chord(distance) : distance;
}

}  // namespace epocharray::trees
