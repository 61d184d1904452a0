#include "trees/fof/fof.h"

#include <fmt/format.h>

#include "dataflow/tables/dtype.h"
#include "trees/tasks/input_trees.h"
#include "trees/tasks/searches.h"

namespace epocharray::trees {
namespace {

constexpr char kCatalogue[] = "groups";

Columns catalogue_columns(const PointDecoder::Units& units) {
  Columns columns = columns_of_record(fof::Group::kRecordType, sizeof(fof::Group));
  columns[*find_column(columns, "mass")].unit = units.mass;
  columns[*find_column(columns, "centre")].unit = units.length;
  columns[*find_column(columns, "velocity")].unit = units.velocity;
  return columns;
}

/// What the input has left in doubt becomes NaN.
void write_catalogue(fof::Groups& groups, const PointDecoder& input, const OutputTable& output) {
  const auto produce = [&](Phase& phase, std::uint64_t item, const OutputTable::Sink& sink) {
    groups.list(phase, item, [&](std::uint64_t first, std::span<fof::Group> some) {
      for (fof::Group& group : some) {
        group.mass *= input.doubts().mass ? NAN : input.mass_scale();
        for (int axis = 0; input.doubts().velocity && axis < 3; ++axis) group.velocity[axis] = NAN;
      }
      sink(first, std::as_writable_bytes(some));
    });
  };
  groups.finish(output.write(groups.schedule(), produce));
}

/// Of the tree it needs only the layout.
void write_numbers(Job& job, const fof::Groups& groups, const Tree& tree,
                   const OutputTable& output) {
  RowShuffle by_row(job, "_fof.results", tree, sizeof(std::int64_t));
  const PassResults sent = groups.visit_points(
      "number the points", [&](Phase& phase, std::uint64_t first, auto ids, auto numbers) {
        by_row.add(phase, first, ids, std::as_bytes(numbers));
      });
  job.phase("drop the groups", [&](Phase&) { groups.drop(); });
  by_row.finish(sent);
  output.write_rows(by_row, [](const std::byte* record, std::byte* row) {
    std::memcpy(row, record + sizeof(Point::id), sizeof(std::int64_t));
  });
}

/// So that the catalogue's centres can be the input of another command in the same space.
TableHeader header_for(const OpenedInputs& inputs) {
  TableHeader header;
  if (inputs.space.periodic()) header.box = inputs.space.lengths();
  return header;
}

}  // namespace

FofOutcome run_fof(Job& job, const FofTask& task) {
  if (!(task.link >= 0)) throw UsageError(fmt::format("--link can't be {}", task.link));
  const OpenedInputs inputs =
      open_inputs(job, task.points, {}, task.input, PointDecoder::Dynamics::if_clear);
  const PointDecoder& input = inputs.points();
  check_spares_input(task.output, input.table());
  check_spares_input(companion_of(task.output, kCatalogue), input.table());
  begin_task(job,
             fmt::format("fof of '{}' into '{}' (link {}, at least {} members)", task.points.name,
                         task.output.name, task.link, task.min_members),
             inputs.explanation, task.input.explain);
  check_writable(job, task.output);

  const InputTrees trees(job, "_fof", inputs, kSearchTreeShape);
  fof::Groups groups(job, "_fof", trees.points(),
                     {Distances(inputs).in_tree(task.link), task.min_members});
  trees.drop();
  const OutputTable output(job, task.output, input.table().rows, {{"group", "<i8"}},
                           header_for(inputs),
                           Companion{kCatalogue, groups.size(), catalogue_columns(input.units())});
  write_catalogue(groups, input, output.companion());
  write_numbers(job, groups, trees.points(), output);
  return {input.table().rows, groups.size(), groups.largest(), *inputs.skipped_rows};
}

}  // namespace epocharray::trees
