// The links between fragments.
#pragma once

#include "trees/fof/fragments.h"

namespace epocharray::trees::fof {

/// In a sweep whose batches are the parts. Enough links to join each of the batch's points to its
/// friends in earlier parts, and to those across a face. None follows from the others.
std::vector<Components::Edge> find_links(const Batch& batch, const Tree& tree, const Labels& labels,
                                         double link);

}  // namespace epocharray::trees::fof
