#include "options.h"

namespace epocharray::python {
namespace {

/// A file may have any bytes in a name, but a Python string must be UTF-8.
std::string printable(std::string line) {
  std::ranges::replace_if(
      line, [](unsigned char c) { return c > '~'; }, '?');
  return line;
}

}  // namespace

void Options::take(const std::string& name, std::vector<double>& values) {
  if (!left_.contains(name)) return;
  left_[name.c_str()] = py::module_::import("numpy").attr("ravel")(left_[name.c_str()]);
  take<std::vector<double>>(name, values);
}

void Options::take_dynamics(trees::ColumnChoice& columns) {
  take("velocity", columns.velocity);
  take("mass", columns.mass);
}

trees::ColumnChoice Options::columns(const std::string& prefix) {
  trees::ColumnChoice columns;
  take(prefix + "position", columns.position);
  take(prefix + "sky", columns.sky);
  take(prefix + "units", columns.units);
  return columns;
}

trees::PointInput Options::table(const std::string& role, const std::string& prefix) {
  trees::PointInput input{.columns = columns(prefix)};
  if (left_.contains(role) && py::isinstance<trees::HeldInput>(left_[role.c_str()])) {
    take(role, input.held);
    input.name = role;
  } else {
    take(role, input.name);
    take(role + "_type", input.type);
  }
  return input;
}

trees::Explain Options::explain() {
  take("explain", explain_);
  return [this](const std::string& line) { call_back(explain_, printable(line)); };
}

trees::InputOptions Options::input() {
  trees::InputOptions options;
  take("box", options.box);
  take("open", options.open);
  take("skip_bad", options.skip_bad);
  take("length_unit", options.length_unit);
  take("implied_unit", options.is_unit_implied);
  take("refuses_two_readings", options.refuses_two_readings);
  options.explain = explain();
  return options;
}

trees::Destination Options::output() {
  trees::Destination destination;
  take("output", destination.name);
  take("is_array", destination.is_array);
  return destination;
}

void Options::finish() const {
  if (left_.empty()) return;
  throw py::type_error("with a job, there is no option `" +
                       std::string(py::str(left_.begin()->first)) + "`");
}

}  // namespace epocharray::python
