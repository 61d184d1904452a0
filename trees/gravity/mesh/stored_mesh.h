// A mesh in an array, made by all workers.
#pragma once

#include "trees/gravity/mesh/mesh.h"
#include "trees/tree.h"

namespace epocharray::trees::gravity {

/// Collective. Runs each stage as a pass. Returns null if choose_mesh takes no mesh. In
/// open space it runs no phase.
std::unique_ptr<const Mesh> store_mesh(Job& job, const Tree& tree, const Settings& settings);
/// Collective.
void drop_mesh(Job& job, const Tree& tree);

}  // namespace epocharray::trees::gravity
