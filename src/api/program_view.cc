#include "api/program_view.h"

namespace epocharray {

ArrayInfo info_of(const wire::Array& array) {
  return {array.name(), array.size(), array.record_bytes(), array.type()};
}

RawArray ProgramView::handle(const wire::Array& array) {
  for (const auto& handle : handles_) {
    auto state = handle.lock();
    if (state && state->exists && state->id == ArrayId{array.id()}) return RawArray(state);
  }
  auto state = std::make_shared<detail::ArrayState>(
      detail::ArrayState{client_, ArrayId{array.id()}, info_of(array),
                         Geometry(array, block_bytes_).records_per_block, true});
  handles_.push_back(state);
  return RawArray(state);
}

void ProgramView::edit(const wire::Edit& edit) {
  current_.apply(edit);
  update_handles();
}

void ProgramView::roll_back() {
  current_ = at_last_sync_;
  update_handles();
}

void ProgramView::pass(const wire::Outcome& outcome) {
  if (outcome.step().edits().empty() && outcome.attributes().empty()) return;
  at_last_sync_.apply(outcome);
  roll_back();
}

void ProgramView::jump_to(const Catalogue& catalogue) {
  at_last_sync_ = catalogue;
  roll_back();
}

void ProgramView::update_handles() {
  std::erase_if(handles_, [this](const auto& handle) {
    const auto state = handle.lock();
    if (state) update(*state);
    return !state;
  });
}

/// The id of an array whose creation was rolled back goes to the next one, which may be another.
void ProgramView::update(detail::ArrayState& state) const {
  const wire::Array* array = current_.find(state.id);
  state.exists = array != nullptr && array->name() == state.info.name &&
                 array->record_bytes() == state.info.record_bytes &&
                 array->type() == state.info.type;
  state.info.size = state.exists ? array->size() : 0;
}

}  // namespace epocharray
