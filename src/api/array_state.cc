#include "api/array_state.h"

#include <fmt/format.h>

#include "api/client.h"

namespace epocharray::detail {

void ArrayState::check_bounds(Range range) const {
  epocharray::check_bounds(range, info.size, info.name);
}

void ArrayState::check_is_no_source() const {
  if (source_of.empty()) return;
  throw UsageError(
      fmt::format("array '{}' can't change until '{}', which is derived from it, is dropped",
                  info.name, source_of));
}

void check_indices(const ArrayInfo& array, std::span<const uint64_t> indices, size_t record_bytes) {
  if (record_bytes != indices.size() * array.record_bytes) {
    throw UsageError(fmt::format("there are {} indices, but {} records of array '{}'",
                                 indices.size(), double(record_bytes) / array.record_bytes,
                                 array.name));
  }
  for (const uint64_t& index : indices) {
    if (index < array.size) continue;
    throw UsageError(fmt::format("index {}, at position {}, is out of bounds: array '{}' has {}",
                                 index, &index - indices.data(), array.name, array.size));
  }
}

const ArrayState& existing(const std::shared_ptr<ArrayState>& state) {
  if (!state) throw UsageError("this array handle is empty");
  if (!state->exists) {
    throw UsageError(
        fmt::format("array '{}' was dropped or rolled back, or has outlived its Job. "
                    "To make it anew, call `job.array` again. If it was dropped during a stop, do "
                    "that just before the phase that needs it, and give --resume-changed",
                    state->info.name));
  }
  return *state;
}

const ArrayState& for_access(const std::shared_ptr<ArrayState>& state) {
  existing(state).client->begin_access();
  check_recipe_may_use(*state);
  if (state->is_derived()) state->client->check_is_whole(*state);
  return existing(state);  // The program may have caught up with a commit that lacks the array.
}

static Target for_changing(const std::shared_ptr<ArrayState>& state, AttemptId handle) {
  Client& client = *existing(state).client;
  const AttemptId attempt = client.runtime().attempts().of_change(handle, state->info.name);
  const ArrayState& array = for_access(state);
  client.check_may_change(array.id);
  client.begin_change();
  return {array, attempt};
}

Target for_writing(const std::shared_ptr<ArrayState>& state, AttemptId handle) {
  existing(state).client->check_may_write(*state);
  return for_changing(state, handle);
}

Target for_discarding(const std::shared_ptr<ArrayState>& state, AttemptId handle, Range range) {
  const ArrayState& array = existing(state);
  const uint64_t each = array.records_per_block * kExtentBlocks;
  // A short last extent would keep its place in the map, and so get a checksum of zeros.
  const bool are_whole = range.begin % each == 0 && range.end % each == 0;
  return array.is_derived() && are_whole ? for_changing(state, handle) : for_writing(state, handle);
}

}  // namespace epocharray::detail
