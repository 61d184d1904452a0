// What all checks of a run's finished outputs have in common.
#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace epocharray {

/// The sum of `bytes`, which begin at `offset` in their file, each times a random weight that
/// depends on its offset. So a file's sum is that of its pieces, however it is cut.
uint64_t weighted_sum(uint64_t offset, std::span<const std::byte> bytes);

/// Whether EPOCHARRAY_CHANGED_OUTPUTS names it. No check can tell a program's own edit of its
/// output from a foreign file, so the user says it.
bool is_declared_changed(const std::string& name);

constexpr char kHasOtherContents[] = "the file of that name has other contents";
std::string why_output_is_refused(const std::string& name, std::string_view finding,
                                  std::string_view remedy);

}  // namespace epocharray
