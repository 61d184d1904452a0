#include "trees/fof/fof.h"

#include <fmt/format.h>

#include "trees/files/input.h"
#include "trees/tables/dtype.h"
#include "trees/tasks/input_trees.h"
#include "trees/tasks/searches.h"

namespace epocharray::trees {
namespace {

/// The catalogue in the input's units, and with NaN for what the input left in doubt.
class Catalogue : public TableReader {
 public:
  Catalogue(const Job& job, const fof::Groups& groups, const PointDecoder& input)
      : stored_(table_of(job, groups.catalogue())), input_(input) {
    rows = stored_->rows;
    columns = stored_->columns;
    columns[*find_column(columns, "mass")].unit = input.units().mass;
    columns[*find_column(columns, "centre")].unit = input.units().length;
    columns[*find_column(columns, "velocity")].unit = input.units().velocity;
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    stored_->read(wanted, first_row, into);
    for (std::size_t at = 0; at < into.size(); at += sizeof(fof::Group)) {
      fof::Group group;
      std::memcpy(&group, &into[at], sizeof group);
      group.mass *= input_.doubts().mass ? NAN : input_.mass_scale();
      if (input_.doubts().velocity) group.velocity.fill(NAN);
      std::memcpy(&into[at], &group, sizeof group);
    }
  }

 private:
  std::shared_ptr<const TableReader> stored_;
  const PointDecoder& input_;
};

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
  check_spares_input(companion_of(task.output, "groups"), input.table());
  begin_task(job,
             fmt::format("fof of '{}' into '{}' (link {}, at least {} members)", task.points.name,
                         task.output.name, task.link, task.min_members),
             inputs.explanation, task.input.explain);
  check_writable(job, task.output);

  const InputTrees trees(job, "_fof", inputs, kSearchTreeShape);
  const Tree& tree = trees.points();
  const fof::Groups groups(job, "_fof", tree,
                           {Distances(input).in_tree(task.link), task.min_members});
  RowShuffle by_row(job, "_fof.results", tree, sizeof(std::int64_t));
  const PassResults sent = sweep(job, "number the points", tree, [&](const Batch& batch) {
    const std::vector<std::int64_t> numbers = groups.numbers_of(batch);
    by_row.add(batch, std::as_bytes(std::span(numbers)));
  });
  trees.drop();
  by_row.finish(sent);

  const Catalogue catalogue(job, groups, input);
  const OutputTable output(job, task.output, input.table().rows, {{"group", "<i8"}},
                           header_for(inputs), Companion{"groups", catalogue});
  output.write_rows(by_row, [](const std::byte* record, std::byte* row) {
    std::memcpy(row, record + sizeof(Point::id), sizeof(std::int64_t));
  });
  job.phase("drop the groups", [&](Phase&) { groups.drop(); });
  return {input.table().rows, catalogue.rows, groups.largest(), *inputs.skipped_rows};
}

}  // namespace epocharray::trees
