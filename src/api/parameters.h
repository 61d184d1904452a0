// The values on which all workers of a run must agree: see Job::parameter.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "cluster/metadata/metadata.h"
#include "launcher/link/loaded_code.h"

namespace epocharray::detail {

/// What this worker's program has declared, and the code that it has loaded. A value rides on each
/// sync, which compares it among the workers, until this worker finds it in the run's metadata.
/// Thread-safe.
class Parameters {
 public:
  /// Throws UsageError if the program has declared another value for that name.
  void declare(std::string_view name, std::string_view value);
  void declare(const Code& code);
  /// What the next sync carries.
  enum class Sync {
    news,         ///< What the run has not saved.
    all,          ///< For a worker's first, since other workers may bring a replacement.
    replacement,  ///< All, in place of the code that is saved, as for --resume-changed.
  };
  void expect(Sync sync) { sync_ = sync; }
  bool are_all_saved() const;
  /// Notes which values the run has saved. If it has saved another one, returns the error's
  /// message, now and at every later call. `is_job_new` holds until the job's first commit.
  std::optional<std::string> compare_with(const Metadata& metadata, uint64_t run, bool is_job_new);
  void add_unsaved_to(wire::Outcome& contribution) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::string> declared_, unsaved_;
  std::map<std::string, std::string> files_;  // Of code, by its parameter's name.
  std::optional<std::string> reloaded_file_;  // It has been loaded in two versions.
  bool is_resume_ = false;                    // An earlier job has saved the run's code.
  std::atomic<Sync> sync_ = Sync::all;
};

}  // namespace epocharray::detail
