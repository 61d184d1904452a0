// A catalogue of groups as the user gets it: its columns, their units, and its header.
#pragma once

#include "trees/fof/fof.h"
#include "trees/tasks/inputs.h"

namespace epocharray::trees {

class GroupCatalogue {
 public:
  /// `link` is in the unit of the options. `inputs` must outlive this object.
  GroupCatalogue(const OpenedInputs& inputs, double link);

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
