#include "api/contribution.h"

#include "cluster/collectives/changes.h"

namespace epocharray {

void Contribution::add(wire::Reduction reduction) {
  const std::lock_guard lock(mutex_);
  if (const auto known = reductions_.find(reduction.name()); known != reductions_.end()) {
    combine(known->second, reduction);
  } else {
    std::string name = reduction.name();
    reductions_.emplace(std::move(name), std::move(reduction));
  }
}

void Contribution::set(wire::Attribute attribute) {
  const std::lock_guard lock(mutex_);
  wire::Attribute& place = attributes_[attribute.name()];
  place = std::move(attribute);
}

void Contribution::add(wire::Outcome outcome) {
  for (wire::Reduction& reduction : *outcome.mutable_reductions()) add(std::move(reduction));
  for (wire::Attribute& attribute : *outcome.mutable_attributes()) set(std::move(attribute));
}

wire::Outcome Contribution::outcome() const {
  const std::lock_guard lock(mutex_);
  wire::Outcome outcome;
  for (const auto& [name, reduction] : reductions_) *outcome.add_reductions() = reduction;
  for (const auto& [name, attribute] : attributes_) *outcome.add_attributes() = attribute;
  return outcome;
}

void Contribution::clear() {
  const std::lock_guard lock(mutex_);
  reductions_.clear();
  attributes_.clear();
}

}  // namespace epocharray
