// The keywords of a science call, which have the names of the command's options.
#pragma once

#include "session.h"
#include "trees/files/output.h"
#include "trees/tasks/inputs.h"

namespace epocharray::python {

/// Each keyword is taken once. Use it with the GIL.
class Options {
 public:
  explicit Options(const py::dict& keywords) : left_(keywords.attr("copy")()) {}

  /// Leaves `value` as it is if there is no such keyword.
  template <class T>
  void take(const std::string& name, T& value) {
    if (!left_.contains(name)) return;
    const py::object given = left_.attr("pop")(name);
    try {
      value = given.cast<T>();
    } catch (const py::cast_error&) {
      throw py::type_error("`" + name + "` can't be " + std::string(py::repr(given)));
    }
  }
  /// A single number is taken as a list of one.
  void take(const std::string& name, std::vector<double>& values);

  /// These three take only the columns that every call has.
  trees::ColumnChoice columns(const std::string& prefix = "");
  trees::PointInput points() { return table("input", ""); }
  trees::PointInput references() { return table("reference", "reference_"); }
  void take_dynamics(trees::ColumnChoice& columns);
  /// These two results refer to this object, and must not outlive it.
  trees::Explain explain();
  trees::InputOptions input();
  trees::Destination output();
  /// Throws TypeError if a keyword is left.
  void finish() const;

 private:
  trees::PointInput table(const std::string& role, const std::string& prefix);

  py::dict left_;
  py::function explain_;
};

}  // namespace epocharray::python
