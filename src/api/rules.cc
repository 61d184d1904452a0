#include "api/rules.h"

#include <fmt/format.h>

#include "epocharray/errors.hpp"
#include "io/task.h"

namespace epocharray::detail {

bool Rules::choose(Style style, std::string_view call) {
  if (has_left_) throw UsageError(fmt::format("{} was called after leave", call));
  if (is_in_phase_) throw UsageError(fmt::format("{} was called inside a phase", call));
  if (is_interactive_) return false;
  if (style_ != Style::undecided && style_ != style) {
    throw UsageError("a program may use phase, or sync and recover, but not both");
  }
  if (style == Style::phases && has_accessed_early_) {
    throw UsageError(
        "a program that uses phases must not use an array's contents before the first");
  }
  if (style == Style::phases && style_ == Style::undecided && has_changes_) {
    throw UsageError(kContributedOutsidePhase);
  }
  return style_.exchange(style) != style;
}

void Rules::enter_phase() {
  is_in_phase_ = true;
  is_between_phases_ = false;
}

void Rules::exit_phase() {
  is_in_phase_ = false;
  is_between_phases_ = !is_interactive_;
}

void Rules::begin_access() {
  if (is_between_phases_) {
    throw UsageError(
        "an array's contents were used outside a phase, where a replay would see a later state");
  }
  if (style_ == Style::undecided && !is_interactive_) has_accessed_early_ = true;
}

void Rules::check_contribution() const {
  if (is_between_phases_) throw UsageError(kContributedOutsidePhase);
}

bool Rules::changes_anything(const std::function<void()>& action) {
  has_seen_change_ = false;
  is_watching_ = true;
  const Finally stop_watching([this] { is_watching_ = false; });
  action();
  return has_seen_change_;
}

bool Rules::has_nothing_to_lose() const {
  return is_between_phases_ || (is_in_setup() && !has_accessed_early_);
}

}  // namespace epocharray::detail
