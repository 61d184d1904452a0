// Decides whether a job that has passed its last barrier has succeeded. The program goes on after
// that barrier, so every member of it must also reach its end. tests/model/ending.pml is a model.
#pragma once

#include <cstdint>
#include <string>

namespace epocharray {

/// How the members of the last barrier have ended, on one host or on several. A member that is not
/// counted here was lost.
struct EndTally {
  /// They have exited with 0.
  uint32_t finished = 0;
  /// They have stopped at the barrier, since their program was told another rank or size.
  uint32_t outdated = 0;
  /// One of epocharray's commands has given its result, and so has nothing left to do.
  bool has_result = false;

  EndTally& operator+=(const EndTally& other);
};

struct EndVerdict {
  enum class Kind { failed, succeeded, replay };
  Kind kind = Kind::failed;
  /// Why the job has failed, or why all of its workers start again.
  std::string cause;
};

/// `tally` has all members of a barrier of `ranks`. The end has been replayed `replays` times.
EndVerdict judge_end(const EndTally& tally, uint32_t ranks, int replays, int max_restarts);

}  // namespace epocharray
