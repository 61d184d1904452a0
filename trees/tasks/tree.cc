#include <fmt/format.h>

#include "trees/tasks/input_trees.h"
#include "trees/tasks/searches.h"

namespace epocharray::trees {

TreeOutcome run_tree(Job& job, const TreeTask& task) {
  const std::string stem = prepare_to_save(job, task.name);
  const OpenedInputs inputs =
      open_inputs(job, task.points, {}, task.input, PointDecoder::Dynamics::if_clear);
  const PointDecoder& input = inputs.points();
  begin_task(job, fmt::format("a tree of '{}' called '{}'", task.points.name, task.name),
             inputs.explanation, task.input.explain);
  const Tree tree =
      build_tree(job, load_points(job, stem, input),
                 {kSearchTreeShape.leaf_points, input.has_weights() ? &weight_sums() : nullptr});
  save_tree(job, task.name, tree, input.shared_table(),
            {inputs.origins[0].columns, inputs.options.box, inputs.options.open,
             input.on_skipped() != nullptr, input.units().length});
  return {tree.layout.points, *inputs.skipped_rows};
}

}  // namespace epocharray::trees
