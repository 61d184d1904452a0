#include "api/array_state.h"

#include <fmt/format.h>

#include "api/client.h"

namespace epocharray::detail {

void ArrayState::check_bounds(Range range) const {
  epocharray::check_bounds(range, info.size, info.name);
}

const ArrayState& existing(const std::shared_ptr<ArrayState>& state) {
  if (!state) throw UsageError("this array handle is empty");
  if (!state->exists) {
    throw UsageError(fmt::format("array '{}' was dropped or rolled back, or has outlived its Job",
                                 state->info.name));
  }
  return *state;
}

const ArrayState& for_access(const std::shared_ptr<ArrayState>& state) {
  const ArrayState& array = existing(state);
  array.client->rules().begin_access();
  return array;
}

}  // namespace epocharray::detail
