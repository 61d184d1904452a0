#include "trees/tasks/input_trees.h"

#include <numbers>

namespace epocharray::trees {

InputTrees::InputTrees(Job& job, const std::string& name, const OpenedInputs& inputs,
                       const TreeShape& shape)
    : job_(job) {
  std::vector<LoadedPoints> sets;
  try {
    for (const PointDecoder& input : inputs.sets) {
      sets.push_back(load_points(job, name + (sets.empty() ? ".queries" : ".references"), input));
    }
  } catch (const UnusableRow&) {
    for (const LoadedPoints& set : sets) set.drop();
    throw;
  }
  for (const LoadedPoints& set : sets) trees_.push_back(build_tree(job, set, shape));
}

void InputTrees::drop() const {
  job_.phase("drop the trees", [&](Phase&) { std::ranges::for_each(trees_, &Tree::drop); });
}

// From 180 degrees on the chords go on rising, so that they take in opposite points despite
// rounding, and edges that ascend still do.
double Distances::in_tree(double given) const {
  if (!in_degrees_ || given < 0) return given;
  return given < 180 ? 2 * std::sin(given * std::numbers::pi / 360) : (given + 1e-9) / 90;
}

double Distances::for_user(double squared_in_tree) const {
  const double distance = std::sqrt(squared_in_tree);
  return in_degrees_ ? degrees_of_chord(distance) : distance;
}

}  // namespace epocharray::trees
