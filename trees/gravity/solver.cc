#include "trees/gravity/solver.h"

#include <fmt/format.h>

#include "base/check.h"
#include "epocharray/errors.hpp"
#include "trees/gravity/cell_cache.h"

namespace epocharray::trees::gravity {
namespace {

/// The number of near images grows with the square of this.
constexpr double kLargestAspect = 128;

void validate_box(const Space& space) {
  if (std::ranges::max(space.lengths()) > kLargestAspect * space.shortest_length()) {
    throw UsageError(fmt::format(
        "for gravity, the sides of a box may differ by a factor of {}, and ({}) differ by more",
        kLargestAspect, fmt::join(space.lengths(), ", ")));
  }
}

}  // namespace

void validate(const Settings& settings, const Space& space) {
  if (space.periodic()) validate_box(space);
  if (!(settings.softening >= 0 && settings.softening <= kMaxCoordinate)) {
    throw UsageError(fmt::format("the softening must be from 0 to {}, not {}", kMaxCoordinate,
                                 settings.softening));
  }
  if (!(settings.accuracy >= Settings::kFinestAccuracy &&
        settings.accuracy <= Settings::kCoarsestAccuracy)) {
    throw UsageError(fmt::format("the accuracy must be from {} to {}, not {}",
                                 Settings::kFinestAccuracy, Settings::kCoarsestAccuracy,
                                 settings.accuracy));
  }
  if (settings.kernel != Kernel::plummer || !settings.kinds.empty()) {
    throw UsageError("the solver has only Plummer's softening, with one length");
  }
}

std::size_t Solver::memory_bytes() { return CellCache::memory_bytes(); }

Solver::Solver(TreeReader& tree, const Settings& settings, const Space& space,
               [[maybe_unused]] InstructionSet instructions, std::span<std::byte> memory) {
  validate(settings, space);
  if (memory.empty()) {
    own_memory_ = std::make_unique_for_overwrite<std::byte[]>(memory_bytes());
    memory = {own_memory_.get(), memory_bytes()};
  }
#ifdef __x86_64__
  if (instructions == InstructionSet::avx512)
    kernels_ = make_kernels<512>(tree, settings, space, memory);
  if (instructions == InstructionSet::avx2)
    kernels_ = make_kernels<256>(tree, settings, space, memory);
#endif
  if (!kernels_) kernels_ = make_kernels<128>(tree, settings, space, memory);
}

void Solver::evaluate(Range points, std::span<Force> forces) {
  EA_CHECK(points.size() == forces.size());
  if (!points.empty()) kernels_->evaluate(points, forces, work_);
}

void Solver::evaluate_scattered(const Targets& targets, std::span<Force> forces) {
  EA_CHECK(targets.points.size() == forces.size() && targets.indices.size() == forces.size());
  if (!forces.empty()) kernels_->evaluate(targets, forces, work_);
}

}  // namespace epocharray::trees::gravity
