#include "api/array_handles.h"

#include <fmt/format.h>

namespace epocharray {
namespace {

void note_derivations(detail::ArrayState& state, const Catalogue& catalogue) {
  const wire::Array* array = catalogue.find(state.id);
  const ArrayId recipe{array != nullptr ? array->derivation().recipe() : 0};
  const wire::Array* made = catalogue.made_from(state.id);
  const std::string source_of = made != nullptr ? made->name() : "";
  if (state.recipe != recipe) state.recipe = recipe;
  if (state.source_of != source_of) state.source_of = source_of;
}

}  // namespace

void check_type(const wire::Array& array, std::string_view type) {
  if (type == "*") return;
  // Whoever names no type takes the records to be in order. See dataflow/tables/chunk_grid.h.
  if (type.empty() && array.type().starts_with("chunks")) {
    throw UsageError(fmt::format(
        "array '{}' is stored in {}, and not row by row; use it from Python, or export it",
        array.name(), array.type()));
  }
  if (!type.empty() && !array.type().empty() && array.type() != type) {
    throw UsageError(
        fmt::format("array '{}' has records of type {}, not {}", array.name(), array.type(), type));
  }
}

ArrayInfo info_of(const wire::Array& array) {
  return {array.name(), array.size(), array.record_bytes(), array.type()};
}

wire::Array encode(const ArrayInfo& info, ArrayId id) {
  wire::Array array;
  array.set_id(raw(id));
  array.set_name(info.name);
  array.set_size(info.size);
  array.set_record_bytes(info.record_bytes);
  array.set_type(info.type);
  return array;
}

RawArray ArrayHandles::handle(const wire::Array& array, const Catalogue& catalogue) {
  for (const auto& handle : handles_) {
    auto state = handle.lock();
    if (state && state->exists && state->id == ArrayId{array.id()}) return RawArray(state);
  }
  auto state = std::make_shared<detail::ArrayState>(
      detail::ArrayState{client_, ArrayId{array.id()}, info_of(array),
                         Geometry(array, block_bytes_).records_per_block, true});
  note_derivations(*state, catalogue);
  handles_.push_back(state);
  return RawArray(state);
}

/// If an array's creation is rolled back, its id is given to the next array that is created. That
/// may be a different array, so the name and the type are compared too.
void ArrayHandles::update(const Catalogue& catalogue) {
  std::erase_if(handles_, [&](const auto& handle) {
    const auto state = handle.lock();
    if (!state) return true;
    const wire::Array* array = catalogue.find(state->id);
    const bool exists = array != nullptr && array->name() == state->info.name &&
                        array->record_bytes() == state->info.record_bytes &&
                        array->type() == state->info.type;
    const uint64_t size = exists ? array->size() : 0;
    // Store only what has changed: a long loop's items may be reading the other arrays' states.
    if (state->exists != exists) state->exists = exists;
    if (state->info.size != size) state->info.size = size;
    note_derivations(*state, catalogue);
    return false;
  });
}

}  // namespace epocharray
