// A mesh in an array, made by all workers.
#pragma once

#include "trees/gravity/mesh/mesh.h"
#include "trees/tree.h"

namespace epocharray::trees::gravity {

/// Collective. Runs each stage as a pass. Null if the tree is better off without a mesh; in open
/// space that takes no phase.
std::unique_ptr<const Mesh> store_mesh(Job& job, const Tree& tree, const Settings& settings);
/// Collective.
void drop_mesh(Job& job, const Tree& tree);

}  // namespace epocharray::trees::gravity
