// Kernels are compiled once for each instruction set, and one is chosen when the program runs.
#pragma once

#include <cstdlib>
#include <string_view>
#include <vector>

#include "epocharray/errors.hpp"

namespace epocharray::trees {

/// Each value is the width of its vectors in bits: the EA_VECTOR_BITS of its kernels.
enum class InstructionSet { plain = 128, avx2 = 256, avx512 = 512 };

/// Forces are rounded differently by each instruction set, so a site with several kinds of
/// processor may hold them all to the one that they share.
inline InstructionSet widest_allowed_set() {
  const char* const setting = std::getenv("EPOCHARRAY_VECTOR_BITS");
  const std::string_view bits = setting != nullptr ? setting : "512";
  if (bits == "128") return InstructionSet::plain;
  if (bits == "256") return InstructionSet::avx2;
  if (bits == "512") return InstructionSet::avx512;
  throw UsageError("EPOCHARRAY_VECTOR_BITS must be 128, 256 or 512");
}

/// The allowed instruction sets that this processor supports, with the fastest last.
inline std::vector<InstructionSet> instruction_sets() {
  std::vector<InstructionSet> sets{InstructionSet::plain};
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) {
    sets.push_back(InstructionSet::avx2);
  }
  if (__builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl") &&
      __builtin_cpu_supports("avx512bw")) {
    sets.push_back(InstructionSet::avx512);
  }
#endif
  std::erase_if(sets, [widest = widest_allowed_set()](InstructionSet set) { return set > widest; });
  return sets;
}

inline InstructionSet fastest_instruction_set() {
  static const InstructionSet kFastest = instruction_sets().back();
  return kFastest;
}

}  // namespace epocharray::trees
