#include "api/phase_counter.h"

#include <fmt/format.h>

#include "epocharray/errors.hpp"
#include "sync/changes.h"

namespace epocharray::detail {
namespace {

/// Throws UsageError unless that is the saved edit of that index.
void check_edit(const wire::Edit& edit, const wire::Step& saved, int index) {
  if (index >= 0 && index < saved.edits_size() &&
      saved.edits(index).SerializeAsString() == edit.SerializeAsString()) {
    return;
  }
  const wire::Array& array = edit.array();
  throw UsageError(fmt::format(
      "the program wants {} records of {} bytes and type '{}' in array '{}', but the run that it "
      "continues saved {}",
      array.size(), array.record_bytes(), array.type(), array.name(), describe(saved)));
}

}  // namespace

wire::Step PhaseCounter::step(std::string_view name) const {
  wire::Step step;
  step.set_kind(wire::Step::PHASE);
  step.set_name(std::string(name));
  step.set_ordinal(ordinal_);
  step.set_failed_before(failures_);
  return step;
}

void PhaseCounter::check_replays(std::string_view name, const wire::Step& saved) const {
  if (!saved.has_loop() && saved.name() == name && saved.failed_before() == failures_) return;
  throw UsageError(fmt::format("the program is at {}, but the run that it continues saved {} there",
                               describe(step(name)), describe(saved)));
}

void PhaseCounter::pass() { pass_all_through(ordinal_); }

void PhaseCounter::pass_all_through(uint64_t ordinal) {
  ordinal_ = ordinal + 1;
  failures_ = 0;
}

void PhaseCounter::count_failure_of(const std::function<void()>& action) try {
  action();
} catch (...) {
  ++failures_;
  throw;
}

std::string name_of(const wire::Edit& edit) {
  const char* verb = edit.kind() == wire::Edit::CREATE ? "create"
                     : edit.kind() == wire::Edit::DROP ? "drop"
                                                       : "resize";
  return fmt::format("{} {}", verb, edit.array().name());
}

void check_same_edit(const wire::Edit& edit, const wire::Step& saved) {
  check_edit(edit, saved, saved.edits_size() - 1);
}

void check_begins_with(const std::vector<wire::Edit>& edits, const wire::Step& saved) {
  for (int index = 0; const wire::Edit& edit : edits) check_edit(edit, saved, index++);
}

}  // namespace epocharray::detail
