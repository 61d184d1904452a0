#pragma once

#include <optional>

#include "rpc/cause.h"

namespace epocharray {

/// What a worker's program must be told before it may go on. A *verdict* says why the generation
/// that the program was in has ended, and stands until the program has recovered. A *stop* is for
/// good.
class Verdicts {
 public:
  bool has_verdict() const { return verdict_.has_value(); }
  bool is_stopped() const { return stopped_by_ != nullptr; }
  std::string why_stopped() const { return cause_of(stopped_by_).message; }

  /// It replaces the last one, unless that must not be retried and the program has yet to see it.
  void pass(Cause verdict) {
    if (has_unseen_failure()) return;
    verdict_ = std::move(verdict);
    was_thrown_ = false;
  }
  void stop(std::exception_ptr error) { stopped_by_ = std::move(error); }

  void throw_if_any() {
    if (stopped_by_) std::rethrow_exception(stopped_by_);
    if (!verdict_) return;
    was_thrown_ = true;
    throw_error(verdict_->kind, verdict_->message);
  }
  /// Throws only what a recovery must not pass over.
  void throw_unless_recoverable() {
    if (stopped_by_ || has_unseen_failure()) throw_if_any();
  }
  void recovered() { verdict_.reset(); }

 private:
  bool has_unseen_failure() const {
    return verdict_ && !was_thrown_ && !verdict_->worth_retrying();
  }

  std::optional<Cause> verdict_ = Cause{ErrorKind::fenced, "this worker has not joined yet"};
  bool was_thrown_ = true;
  std::exception_ptr stopped_by_;
};

}  // namespace epocharray
