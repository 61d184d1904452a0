// Kernels are compiled once for each instruction set, and one is chosen when the program runs.
#pragma once

#include <vector>

namespace epocharray::trees {

/// Each value is the width of its vectors in bits: the EA_VECTOR_BITS of its kernels.
enum class InstructionSet { plain = 128, avx2 = 256, avx512 = 512 };

/// The instruction sets that this processor supports, with the fastest last.
inline std::vector<InstructionSet> instruction_sets() {
  std::vector<InstructionSet> sets{InstructionSet::plain};
#ifdef __x86_64__
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma")) return sets;
  sets.push_back(InstructionSet::avx2);
  if (__builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl") &&
      __builtin_cpu_supports("avx512bw")) {
    sets.push_back(InstructionSet::avx512);
  }
#endif
  return sets;
}

inline InstructionSet fastest_instruction_set() {
  static const InstructionSet kFastest = instruction_sets().back();
  return kFastest;
}

}  // namespace epocharray::trees
