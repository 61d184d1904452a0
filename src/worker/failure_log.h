// The failures that have ended generations, and which of them the program has yet to get.
#pragma once

#include <deque>

#include "rpc/cause.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

/// A *failure* is an abort cause that is not worth a retry. A program may catch one and go on to
/// something else, so every worker's program must get every failure before the next commit.
/// Otherwise one worker would commit its second try together with another's third.
///
/// A worker that was paused or restarted has *missed* failures, and learns of them from the next
/// block report. They are withheld until its program has caught up with the last commit, because
/// only there do they belong.
class FailureLog {
 public:
  /// Adds a failure of this worker's own generation, whose last commit was `epoch`.
  void add(Cause failure, Epoch epoch);

  /// The failures since the commit of `epoch`, for the block report.
  wire::Failures since(Epoch epoch);
  /// Adds those that this worker has missed, from the longest list in that block report.
  void learn(const wire::Failures& longest);

  /// Withholds new failures too, since the program must first replay or reread the last commit.
  void fall_behind() { is_behind_ = true; }
  /// Makes all failures due. Returns whether any had been withheld.
  bool catch_up();

  bool has_due() const { return taken_ < due_; }
  Cause take_due();

 private:
  void begin(Epoch epoch);
  void append(Cause failure);

  // Failures are numbered from 0, and `taken_ <= due_ <= count_`.
  uint64_t count_ = 0;
  uint64_t due_ = 0;
  uint64_t taken_ = 0;
  std::deque<Cause> latest_;  // The causes of the last ones.
  Epoch epoch_{};
  uint64_t first_of_epoch_ = 0;
  bool is_behind_ = false;
};

}  // namespace epocharray
