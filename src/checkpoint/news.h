#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace epocharray::checkpoint {

/// How an attempt at a checkpoint has ended. Every worker gets the same, but for `seconds`.
struct News {
  uint64_t attempt = 0;
  uint64_t epoch = 0;
  /// Empty if the checkpoint is durable.
  std::string error;
  uint64_t written_bytes = 0;
  double seconds = 0;
  /// If not, the folder had this commit already.
  bool is_new = false;
  /// The job will commit nothing more, and is to be stopped.
  bool stops = false;
  /// The program has come to its end, so the job does not try again.
  bool is_last = false;
  /// The id of the named run whose end this checkpoint records, or 0.
  uint64_t finished_run = 0;
  /// The ids of the requests that this answers.
  std::vector<uint64_t> requests;
};

}  // namespace epocharray::checkpoint
