// A catalogue of groups as the user gets it: its columns, their units, and its header.
#pragma once

#include "trees/files/output.h"
#include "trees/fof/fof.h"
#include "trees/tasks/inputs.h"

namespace epocharray::trees {

inline constexpr char kGroupsTable[] = "groups";

/// Collective, before `begin_task`. Throws UsageError if the output or its table of groups would
/// replace the input, or something that is no such table.
void check_group_outputs(Job& job, const Destination& output, const TableReader& input);
/// Collective. Writes each row's group, and drops the groups. Of the tree it needs only the layout.
void write_group_numbers(Job& job, const fof::Groups& groups, const Tree& tree,
                         const OutputTable& output);

class GroupCatalogue {
 public:
  /// `link` is in the unit of the options. `inputs` must outlive this object. A `completed`
  /// cosmology is in the points' units, and replaces the header's.
  GroupCatalogue(const OpenedInputs& inputs, double link,
                 const std::optional<Cosmology>& completed = std::nullopt);

  Columns columns() const;
  /// Has the link, the box and the cosmology, so that the centres can be the input of another
  /// command in the same space.
  const TableHeader& header() const { return header_; }
  /// The inputs' lines for the user, and one on velocities that are converted.
  std::vector<std::string> explanation() const;
  /// Scales the masses and the velocities. What the input has left in doubt becomes NaN.
  void put_in_users_terms(std::span<fof::Group> groups) const;

 private:
  const OpenedInputs* inputs_;
  TableHeader header_;
  std::string velocity_unit_;
  double to_peculiar_ = 1;  // The factor on a stored velocity.
};

}  // namespace epocharray::trees
