// The files that a run has written. Each is saved with the run, as a parameter that no loop
// forgets, and a resume checks those that still exist: see epocharray/outputs.hpp.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "base/settings.h"
#include "cluster/metadata/metadata.h"
#include "epocharray/outputs.hpp"

namespace epocharray::detail {

/// A store that is restored from a checkpoint knows nothing of what its run has written since. So
/// each file that replaces an earlier output is first logged beside the checkpoints.
class Outputs {
 public:
  Outputs(CheckpointSettings checkpoints, uint64_t run)
      : checkpoints_(std::move(checkpoints)), run_(run) {}

  /// For a job that has committed nothing yet: takes in the outputs that its run has saved.
  void recall(const Metadata& metadata);
  /// Then adds the files that have replaced those from `epoch` on.
  void read_log(uint64_t epoch);
  bool has(const std::string& path) const { return recalled_.contains(path); }
  /// Whether the run has gone on to write another file of that path.
  bool has_replaced(const Output& output) const;
  /// Throws UsageError if one of this worker's part of the recalled files is there, and is not as
  /// the run wrote it. It passes over the paths that another check `covers`.
  void check(int rank, int size, const std::function<bool(const std::string&)>& covers);

  void log_replacement(const Output& output, uint64_t epoch) const;
  void log_naming(const Output& output, uint64_t epoch) const;
  static std::string parameter_name(const Output& output);
  /// For a file that has just got its name.
  static wire::Parameter parameter_for(const Output& output);

 private:
  using Contents = std::pair<uint64_t, uint64_t>;  ///< The size and the checksum.
  struct Recalled {
    std::string name;
    bool is_checked = true;
    uint64_t stamp = 0;  ///< While the file has it, it is not read.
    Contents saved;
    std::set<Contents> later;
  };

  CheckpointSettings checkpoints_;
  uint64_t run_;
  std::map<std::string, Recalled> recalled_;  // By path.
};

}  // namespace epocharray::detail
