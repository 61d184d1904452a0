// Kernels are compiled once for each instruction set, and one is chosen when the program runs.
#pragma once

#include <vector>

namespace epocharray::trees {

/// Each value is the width of its vectors in bits: the EA_VECTOR_BITS of its kernels.
enum class InstructionSet { plain = 128, avx2 = 256, avx512 = 512 };

/// The allowed instruction sets that this processor supports, with the fastest last.
std::vector<InstructionSet> instruction_sets();
InstructionSet fastest_instruction_set();

/// From now on, this process allows no wider set. Each set rounds forces differently, and work
/// moves between workers, so those of a job keep to one that they all have.
void keep_to(InstructionSet widest);

}  // namespace epocharray::trees
