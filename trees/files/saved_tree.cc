#include "trees/files/saved_tree.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "dataflow/tables/units.h"
#include "trees/files/input.h"
#include "trees/sort/plan_layout.h"
#include "trees/stored/description.h"

namespace epocharray::trees {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ColumnChoice, position, sky, velocity, mass, units, weight)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TreeRecipe, columns, box, open, skip_bad,
                                                length_unit, options_unit, keeps_bad_dynamics,
                                                is_unit_implied)

namespace {

using nlohmann::json;

std::optional<json> find_saved(const Job& job, const std::string& name) {
  const std::optional<std::string> text = job.attribute(tree_attribute_of(name));
  if (!text || !job.exists(name) || !job.exists(tree_rows_of(name))) return std::nullopt;
  return json::parse(*text);
}

/// 0.2.0 has not recorded whether the unit came with the box or from --length-unit.
TreeRecipe recipe_of(const json& saved) {
  TreeRecipe recipe = saved.at("recipe");
  recipe.is_unit_implied = saved.at("recipe").value(
      "is_unit_implied", !recipe.box.empty() && !recipe.options_unit.empty());
  return recipe;
}

class DescribedTable : public TableReader {
 public:
  DescribedTable(const TreeRecipe& recipe, std::shared_ptr<const TableReader> table)
      : TableReader(*table), table_(std::move(table)) {
    columns = with_chosen_units(*table_, recipe.columns);
    if (columns != table_->columns && header.units_of_constant) follow_corrected_units(recipe);
    if (!recipe.open && recipe.box.empty()) return;
    header.box.reset();
    header.box_doubt.clear();
    if (recipe.open) return;
    if (!recipe.columns.sky.empty()) {
      header.box_doubt = "its tree had a box, which a header can't give to sky coordinates";
      return;
    }
    const std::string unit = header.units_of_constant ? (*header.units_of_constant)[kOfLength] : "";
    const double factor = conversion_factor(recipe.length_unit, unit).value_or(1);
    const std::vector<double>& box = recipe.box;
    header.box = {box.front() * factor, box[box.size() / 2] * factor, box.back() * factor};
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    table_->read(wanted, first_row, into);
  }

 private:
  /// A corrected unit converts no number of the header, and its G no longer counts.
  void follow_corrected_units(const TreeRecipe& recipe) try {
    const PointDecoder input(table_, recipe.columns, PointDecoder::Dynamics::if_clear);
    if (!input.has_corrected_units()) return;
    header = input.converted_header();
    header.gravitational_constant.reset();
    header.units_of_constant = {input.units().length, input.units().velocity, input.units().mass};
  } catch (const UsageError&) {
    return;  // The header's units don't convert, and a reader of the export will be told so too.
  }

  std::shared_ptr<const TableReader> table_;
};

}  // namespace

TreeRecipe recipe_in(const std::string& attribute) { return recipe_of(json::parse(attribute)); }

std::shared_ptr<const TableReader> described_by(const TreeRecipe& recipe,
                                                std::shared_ptr<const TableReader> table) {
  return std::make_shared<DescribedTable>(recipe, std::move(table));
}

std::optional<TreeRecipe> saved_recipe(const Job& job, const std::string& name) {
  const std::optional<json> saved = find_saved(job, name);
  return saved ? std::optional(recipe_of(*saved)) : std::nullopt;
}

std::string array_with_rows(const Job& job, const std::string& name) {
  if (!job.attribute(tree_attribute_of(name))) return name;
  if (job.exists(tree_rows_of(name))) return tree_rows_of(name);
  throw UsageError(fmt::format(
      "the arrays of the tree '{}' were dropped: drop it too, and build it again", name));
}

std::string prepare_to_save(Job& job, const std::string& name) {
  if (name.empty() || name.find(']') != std::string::npos) {
    throw UsageError(fmt::format("a tree can't be called '{}'", name));
  }
  if (job.exists(name)) {
    throw UsageError(
        fmt::format("the store has '{}' already: drop it, or take another name", name));
  }
  for (const std::string& left_over : tree_parts_of(job, name)) job.open(left_over).drop();
  return tree_stem_of(name);
}

void save_tree(Job& job, const std::string& name, const Tree& tree,
               const std::shared_ptr<const TableReader>& table, const TreeRecipe& recipe) {
  if (tree.name != tree_stem_of(name) || tree.migration) {
    throw UsageError(
        "to be saved, a tree must have the name that prepare_to_save gave, and be "
        "built without a next step");
  }
  import_table(job, tree_rows_of(name), table, /*check=*/false);
  json saved{{"points", tree.layout.points},
             {"box", tree.space.periodic() ? json(tree.space.lengths()) : json()},
             {"arrays", tree_parts_of(job, name)},
             {"recipe", recipe},
             {"tree", description_of(tree)}};
  job.phase("save the tree " + name, [&](Phase& phase) {
    job.array<std::uint8_t>(name, 0);
    phase.set_attribute(tree_attribute_of(name), saved.dump());
  });
  if (!job.exists(name)) {
    throw UsageError(
        fmt::format("the tree '{}' was dropped after this run had saved it. Use --start-over to "
                    "build it again",
                    name));
  }
}

Tree open_saved_tree(Job& job, const std::string& name) {
  const std::optional<json> saved = find_saved(job, name);
  if (!saved) throw UsageError(fmt::format("the store has no saved tree called '{}'", name));
  Tree tree = tree_described_by(job, saved->at("tree"), nullptr);
  const Layout now = plan_layout(job, name, tree.layout.points);
  tree.layout.shards = now.shards;
  tree.layout.machines = now.machines;
  tree.layout.workers = now.workers;
  tree.layout.threads_per_shard = now.threads_per_shard;
  tree.layout.thread_bytes = now.thread_bytes;
  tree.layout.item_points = now.item_points;
  return tree;
}

}  // namespace epocharray::trees
