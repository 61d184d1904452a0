// What a snapshot's header says of softening and of G, in the dialect of each code. What is there,
// but can't be reproduced or is not understood, is a doubt, and `nbody` then asks the user.
#pragma once

#include "dataflow/formats/hdf5_library.h"

namespace epocharray::dataflow::hdf5 {

/// Sets the lengths, or the doubt, of the kind of `kind.type`.
void read_softening(hid_t file, bool is_from_swift, bool is_comoving, ParticleKind& kind);
/// The name of the code's softening kernel, unless that is GADGET's spline or is not stated.
std::string foreign_kernel_of(hid_t file);
/// Removes every attribute that tells of softening.
void erase_softening(hid_t file);

/// The G that the run has set for itself, in the file's units. 0 if it follows from the units.
double own_gravitational_constant(hid_t file);
/// In cgs, or 0.
double swifts_gravitational_constant(hid_t file);
/// The attribute that seems to hold a G, but is not understood. Empty if there is none.
std::string unknown_gravitational_constant(hid_t file);
/// Puts `constant`, in the file's units, in place of any G that the header states.
void replace_gravitational_constant(hid_t file, double constant);

}  // namespace epocharray::dataflow::hdf5
