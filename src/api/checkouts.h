// What copies share with checkouts.
#pragma once

#include "api/array_state.h"

namespace epocharray::detail {

/// As RawArray::write_batch or `overwrite_batch`, except that the latter's memory is not zeroed.
/// The caller must fill all of it.
std::vector<Checkout<std::byte>> open_writes(const ArrayState& array, std::span<const Range> ranges,
                                             Intent intent);

}  // namespace epocharray::detail
