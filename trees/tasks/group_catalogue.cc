#include "trees/tasks/group_catalogue.h"

#include <fmt/format.h>

#include <cmath>

#include "dataflow/tables/dtype.h"
#include "trees/tasks/peculiar_velocities.h"

namespace epocharray::trees {

void check_group_outputs(Job& job, const Destination& output, const TableReader& input) {
  check_keeps_input(output, input);
  check_keeps_input(companion_of(output, kGroupsTable), input);
  check_companion_is_free(job, output, kGroupsTable, "members");
}

void write_group_numbers(Job& job, const fof::Groups& groups, const Tree& tree,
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

GroupCatalogue::GroupCatalogue(const OpenedInputs& inputs, double link,
                               const std::optional<Cosmology>& completed)
    : inputs_(&inputs) {
  const PointDecoder& input = inputs.points();
  if (std::isfinite(link)) header_.link = link * inputs.length_factor;
  if (inputs.space.periodic()) {
    header_.box = inputs.space.lengths();
    if (!input.units().length.empty()) header_.units_of_constant = {input.units().length, "", ""};
  }
  const PeculiarVelocities peculiar(input, completed);
  header_.cosmology = peculiar.cosmology();
  to_peculiar_ = peculiar.factor();
  velocity_unit_ = peculiar.unit();
}

Columns GroupCatalogue::columns() const {
  const PointDecoder::Units& units = inputs_->points().units();
  Columns columns = columns_of_record(fof::Group::kRecordType, sizeof(fof::Group));
  columns[find_column(columns, "mass").value()].unit = units.mass;
  columns[find_column(columns, "centre").value()].unit = units.length;
  columns[find_column(columns, "velocity").value()].unit = velocity_unit_;
  return columns;
}

std::vector<std::string> GroupCatalogue::explanation() const {
  std::vector<std::string> lines = inputs_->explanation;
  if (to_peculiar_ != 1) {
    lines.push_back(
        fmt::format("the groups get peculiar velocities, which are {:.6g} times the stored ones",
                    to_peculiar_));
  }
  return lines;
}

void GroupCatalogue::put_in_users_terms(std::span<fof::Group> groups) const {
  const PointDecoder& input = inputs_->points();
  const double to_velocity = input.doubts().velocity ? NAN : to_peculiar_;
  for (fof::Group& group : groups) {
    group.mass *= input.doubts().mass ? NAN : input.mass_scale();
    for (int axis = 0; axis < 3; ++axis)
      group.velocity[axis] = static_cast<float>(group.velocity[axis] * to_velocity);
  }
}

}  // namespace epocharray::trees
