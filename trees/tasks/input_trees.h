// The trees over a command's inputs.
#pragma once

#include "trees/tasks/inputs.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// A shape that suits all searches.
inline constexpr TreeShape kSearchTreeShape{.leaf_points = 256};

/// A saved tree is used as it is, unless the command would read its table differently (other
/// columns, units or box). In that case, and for a plain table, a tree is built for this command
/// alone.
class InputTrees {
 public:
  /// Collective. The names of their arrays start with `name`. It loads all inputs before it sorts
  /// any, and leaves nothing behind if one has a bad row.
  InputTrees(Job& job, const std::string& name, const OpenedInputs& inputs, const TreeShape& shape);

  const Tree& points() const { return trees_.front(); }
  /// The points themselves, if no others were named.
  const Tree& references() const { return trees_.back(); }
  bool has_references() const { return trees_.size() > 1; }

  /// Collective. Drops the trees that were built, but not saved ones.
  void drop() const;

 private:
  Job& job_;
  std::vector<Tree> trees_, built_;
};

/// Lengths as the user gives and gets them: on the sky they are angles in degrees, and otherwise
/// they are those of the trees.
class Distances {
 public:
  explicit Distances(const OpenedInputs& inputs)
      : in_degrees_(inputs.points().is_on_sky()),
        unit_(in_degrees_ ? "deg" : inputs.points().units().length),
        length_factor_(inputs.length_factor) {}

  const std::string& unit() const { return unit_; }
  /// The greatest distance in the tree that the user would see as at most `given`.
  double radius_in_tree(double given) const;
  /// The least one that the user would see as at least `given`.
  double edge_in_tree(double given) const;
  double for_user(double squared_in_tree) const;

 private:
  /// The least chord that the user would see as at least that many degrees.
  static double least_chord(double degrees);

  bool in_degrees_;
  std::string unit_;
  double length_factor_;
};

}  // namespace epocharray::trees
