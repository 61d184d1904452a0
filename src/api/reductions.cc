// Reductions, and their Results.
#include "api/client.h"

namespace epocharray {

namespace detail {
struct ResultsState {
  wire::Outcome outcome;
};
}  // namespace detail

namespace {

wire::Reduction named(std::string_view name, wire::Reduction::Kind kind) {
  wire::Reduction reduction;
  reduction.set_name(std::string(name));
  reduction.set_kind(kind);
  return reduction;
}

wire::Reduction named(std::string_view name, Reduce how) {
  return named(name, how == Reduce::sum   ? wire::Reduction::SUM
                     : how == Reduce::min ? wire::Reduction::MIN
                                          : wire::Reduction::MAX);
}

const wire::Reduction& find(const detail::ResultsState* state, std::string_view name) {
  if (state != nullptr) {
    for (const wire::Reduction& reduction : state->outcome.reductions()) {
      if (reduction.name() == name) return reduction;
    }
  }
  return wire::Reduction::default_instance();
}

void check_holds_only(const wire::Reduction& reduction, int count, const char* what) {
  if (count != reduction.integers_size() + reduction.reals_size() + reduction.parts_size()) {
    throw UsageError("the result '" + reduction.name() + "' does not hold " + what);
  }
}

}  // namespace

void Reductions::reduce(std::string_view name, Reduce how, std::span<const int64_t> values) const {
  wire::Reduction reduction = named(name, how);
  reduction.mutable_integers()->Assign(values.begin(), values.end());
  client_->contribute(attempt_, [&](Contribution& to) { to.add(std::move(reduction)); });
}

void Reductions::reduce(std::string_view name, Reduce how, std::span<const double> values) const {
  wire::Reduction reduction = named(name, how);
  reduction.mutable_reals()->Assign(values.begin(), values.end());
  client_->contribute(attempt_, [&](Contribution& to) { to.add(std::move(reduction)); });
}

void Reductions::gather_bytes(std::string_view name, uint64_t key,
                              std::span<const std::byte> bytes) const {
  wire::Reduction reduction = named(name, wire::Reduction::GATHER);
  wire::Reduction::Part& part = *reduction.add_parts();
  part.set_key(key);
  if (!bytes.empty()) part.set_bytes(bytes.data(), bytes.size());
  client_->contribute(attempt_, [&](Contribution& to) { to.add(std::move(reduction)); });
}

void Reductions::set_attribute(std::string_view name, std::string_view value) const {
  wire::Attribute attribute;
  attribute.set_name(std::string(name));
  attribute.set_value(std::string(value));
  client_->contribute(attempt_, [&](Contribution& to) { to.set(std::move(attribute)); });
}

Reductions Accumulating::reductions() const {
  Reductions handle(client_);
  handle.attempt_ = client_->attempt_for_handle("reductions");
  return handle;
}

Results results_of(wire::Outcome outcome) {
  return Results(std::make_shared<detail::ResultsState>(detail::ResultsState{std::move(outcome)}));
}

std::vector<std::string> Results::names() const {
  std::vector<std::string> names;
  if (!state_) return names;
  for (const wire::Reduction& reduction : state_->outcome.reductions()) {
    names.push_back(reduction.name());
  }
  return names;
}

std::vector<int64_t> Results::integers(std::string_view name) const {
  const wire::Reduction& reduction = find(state_.get(), name);
  check_holds_only(reduction, reduction.integers_size(), "integers");
  return {reduction.integers().begin(), reduction.integers().end()};
}

std::vector<double> Results::reals(std::string_view name) const {
  const wire::Reduction& reduction = find(state_.get(), name);
  check_holds_only(reduction, reduction.reals_size(), "floating-point numbers");
  return {reduction.reals().begin(), reduction.reals().end()};
}

std::string Results::gathered_bytes(std::string_view name) const {
  const wire::Reduction& reduction = find(state_.get(), name);
  check_holds_only(reduction, reduction.parts_size(), "gathered values");
  std::string bytes;
  for (const wire::Reduction::Part& part : reduction.parts()) bytes += part.bytes();
  return bytes;
}

int64_t Results::integer(std::string_view name, int64_t otherwise) const {
  const std::vector<int64_t> values = integers(name);
  return values.empty() ? otherwise : values.front();
}

double Results::real(std::string_view name, double otherwise) const {
  const std::vector<double> values = reals(name);
  return values.empty() ? otherwise : values.front();
}

}  // namespace epocharray
