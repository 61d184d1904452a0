#include "trees/simd/instruction_set.h"

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <string_view>

#include "epocharray/errors.hpp"

namespace epocharray::trees {
namespace {

std::atomic<InstructionSet> widest_shared_set = InstructionSet::avx512;

InstructionSet widest_allowed_set() {
  const char* const setting = std::getenv("EPOCHARRAY_VECTOR_BITS");
  const std::string_view bits = setting != nullptr ? setting : "512";
  if (bits == "128") return InstructionSet::plain;
  if (bits == "256") return InstructionSet::avx2;
  if (bits == "512") return InstructionSet::avx512;
  throw UsageError("EPOCHARRAY_VECTOR_BITS must be 128, 256 or 512");
}

}  // namespace

std::vector<InstructionSet> instruction_sets() {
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
  const InstructionSet widest = std::min(widest_allowed_set(), widest_shared_set.load());
  std::erase_if(sets, [&](InstructionSet set) { return set > widest; });
  return sets;
}

InstructionSet fastest_instruction_set() {
  static const InstructionSet kFastest = instruction_sets().back();
  return std::min(kFastest, widest_shared_set.load(std::memory_order_relaxed));
}

void keep_to(InstructionSet widest) {
  widest_shared_set = std::min(widest, widest_shared_set.load());
}

}  // namespace epocharray::trees
