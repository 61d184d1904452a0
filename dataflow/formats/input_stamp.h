// Knowing an input again, so that a run never mixes what it read from two versions of a file.
#pragma once

#include <string>
#include <vector>

#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// Some files as the run first saw them: their lengths, and the times at which the file system last
/// changed their contents and their inodes. No program can set the second back. So this costs one
/// `stat` a file, however large they are; but it takes a `chmod` or a fresh copy for a change too.
/// Thread-safe.
class InputStamp {
 public:
  /// Collective: a small phase. Throws UsageError on a worker that replays it and finds the files
  /// changed, and if the hosts' own copies of them visibly differ.
  InputStamp(Job& job, std::vector<std::string> paths);

  /// Throws UsageError if they have changed since.
  void check() const;

 private:
  std::string describe() const;

  std::vector<std::string> paths_;
  std::uint64_t stamp_;
};

}  // namespace epocharray::dataflow
