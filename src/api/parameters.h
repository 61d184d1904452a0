// The values on which all workers of a run must agree: see Job::parameter.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/metadata/metadata.h"

namespace epocharray::detail {

/// What this worker's program has declared. A value rides on each sync, which compares it among the
/// workers, until this worker finds it in the run's metadata. Not thread-safe.
class Parameters {
 public:
  /// Throws UsageError if the program has declared another value for that name.
  void declare(std::string_view name, std::string_view value);
  bool are_all_saved() const { return unsaved_.empty(); }
  /// Notes which values the run has saved. If it has saved another one, returns the error's
  /// message, now and at every later call.
  std::optional<std::string> compare_with(const Metadata& metadata, uint64_t run);
  void add_unsaved_to(wire::Outcome& contribution) const;

 private:
  std::map<std::string, std::string> declared_, unsaved_;
};

}  // namespace epocharray::detail
