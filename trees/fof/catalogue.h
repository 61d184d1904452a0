// Summing the members, mass and momentum of every group.
#pragma once

#include "trees/fof/fragments.h"
#include "trees/sorted_records.h"

namespace epocharray::trees::fof {

/// Collective: a sweep, and a small pass for the groups that have several fragments. They send
/// `entries` those that are large enough, and so are twice as many items as the layout has.
PassResults sum_groups(Job& job, const std::string& name, const Tree& tree,
                       const Fragments& fragments, std::uint64_t min_members,
                       const SortedRecords<Entry>& entries);

}  // namespace epocharray::trees::fof
