#include "api/contribution.h"

#include "cluster/collectives/changes.h"

namespace epocharray {

void Contribution::add(wire::Reduction reduction) {
  const std::lock_guard lock(mutex_);
  check_is_open();
  if (const auto known = reductions_.find(reduction.name()); known != reductions_.end()) {
    combine(known->second, reduction);
  } else {
    std::string name = reduction.name();
    reductions_.emplace(std::move(name), std::move(reduction));
  }
}

void Contribution::set(wire::Attribute attribute) {
  const std::lock_guard lock(mutex_);
  check_is_open();
  wire::Attribute& place = attributes_[attribute.name()];
  place = std::move(attribute);
}

void Contribution::set(const wire::Parameter& parameter) {
  const std::lock_guard lock(mutex_);
  check_is_open();
  parameters_[parameter.name()] = parameter;
}

void Contribution::add(wire::Outcome outcome) {
  for (const wire::Parameter& parameter : outcome.parameters()) set(parameter);
  for (wire::Reduction& reduction : *outcome.mutable_reductions()) add(std::move(reduction));
  for (wire::Attribute& attribute : *outcome.mutable_attributes()) set(std::move(attribute));
}

void Contribution::forget_attributes(const std::function<bool(const std::string&)>& is_chosen) {
  const std::lock_guard lock(mutex_);
  std::erase_if(attributes_, [&](const auto& attribute) { return is_chosen(attribute.first); });
}

wire::Outcome Contribution::outcome() const {
  const std::lock_guard lock(mutex_);
  wire::Outcome outcome;
  for (const auto& [name, reduction] : reductions_) *outcome.add_reductions() = reduction;
  for (const auto& [name, attribute] : attributes_) *outcome.add_attributes() = attribute;
  for (const auto& [name, parameter] : parameters_) *outcome.add_parameters() = parameter;
  return outcome;
}

wire::Outcome Contribution::close() {
  {
    const std::lock_guard lock(mutex_);
    is_open_ = false;
  }
  return outcome();
}

void Contribution::reopen() {
  const std::lock_guard lock(mutex_);
  is_open_ = true;
}

void Contribution::clear() {
  const std::lock_guard lock(mutex_);
  reductions_.clear();
  attributes_.clear();
  parameters_.clear();
  is_open_ = true;
}

void Contribution::check_is_open() const {
  if (is_open_) return;
  throw UsageError(
      "one thread gave a reduction or attribute while another was in a sync. Wait for the threads "
      "before the sync, or before the phase's body returns");
}

}  // namespace epocharray
