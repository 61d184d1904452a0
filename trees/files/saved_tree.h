// Trees that stay in the store, for later runs and commands.
//
// A saved tree called NAME is an empty array of that name, whose attribute NAME:tree tells where
// the tree's own arrays are. Beside those arrays lies a copy of the table that it was built from.
// So whatever takes a table takes a saved tree too, with all of its columns, and a search skips the
// build.
#pragma once

#include "trees/files/column_choice.h"
#include "trees/files/saved_tree_parts.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// What the user said when the tree was built. Later commands use it as their defaults.
struct TreeRecipe {
  ColumnChoice columns;
  std::vector<double> box;
  bool open = false;
  bool skip_bad = false;
  std::string length_unit;   ///< Of the tree's points, and of `box`.
  std::string options_unit;  ///< What --length-unit gave, if anything.
  /// Whether the tree has the rows that lack only a velocity or a mass. Older trees don't.
  bool keeps_bad_dynamics = false;
  /// `options_unit` is only what the box came with, so it does not speak for later lengths.
  bool is_unit_implied = false;
};

/// Runs no phase. Nothing if there is no saved tree of that name.
std::optional<TreeRecipe> saved_recipe(const Job& job, const std::string& name);
/// From the text of a tree's attribute.
TreeRecipe recipe_in(const std::string& attribute);
/// A tree's table, whose columns and header also say what the recipe does of units and space.
std::shared_ptr<const TableReader> described_by(const TreeRecipe& recipe,
                                                std::shared_ptr<const TableReader> table);
/// The name of the array with the table, if `name` is a saved tree; and otherwise `name`.
std::string array_with_rows(const Job& job, const std::string& name);

/// Collective. For a tree that is to be saved as `name`, returns the name to give to `load_points`.
/// Throws UsageError if the store has an array called `name`.
std::string prepare_to_save(Job& job, const std::string& name);
/// Collective. `table` is what the tree was loaded from. The name appears when all is in place.
void save_tree(Job& job, const std::string& name, const Tree& tree,
               const std::shared_ptr<const TableReader>& table, const TreeRecipe& recipe = {});

/// Collective: a small phase. The tree is cut into items for this job's workers, whichever job
/// built it. Sweep over it, but don't drop it or give it to a step, which would consume it.
Tree open_saved_tree(Job& job, const std::string& name);

}  // namespace epocharray::trees
