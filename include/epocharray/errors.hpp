// Everything that epocharray throws. Each message stands alone: it names what failed and why.
#pragma once

#include <stdexcept>
#include <string>

namespace epocharray {

enum class ErrorKind {
  overlap = 1,
  epoch_aborted,
  fenced,
  cache_exhausted,
  out_of_disk,
  data_unavailable,
  usage,
  job_failed,
};

class Error : public std::runtime_error {
 public:
  Error(ErrorKind kind, const std::string& message) : std::runtime_error(message), kind_(kind) {}
  ErrorKind kind() const noexcept { return kind_; }

 private:
  ErrorKind kind_;
};

template <ErrorKind Kind>
class ErrorOf : public Error {
 public:
  explicit ErrorOf(const std::string& message) : Error(Kind, message) {}
};

/// Another worker has claimed some of these bytes in this epoch. The call has had no effect, and
/// the epoch goes on.
using Overlap = ErrorOf<ErrorKind::overlap>;
/// The epoch has been rolled back. `Job::phase` retries by itself. A program that uses `Job::sync`
/// calls `Job::recover`, and goes on from the last commit.
using EpochAborted = ErrorOf<ErrorKind::epoch_aborted>;
/// This worker has lost touch with the job, and does not know whether the epoch was committed.
/// `Job::recover` joins the job again.
using Fenced = ErrorOf<ErrorKind::fenced>;
/// This worker has pinned more than its cache can hold. The epoch goes on.
using CacheExhausted = ErrorOf<ErrorKind::cache_exhausted>;
/// Some worker's quota or disk is full. The epoch is rolled back, and `phase` does not retry it.
using OutOfDisk = ErrorOf<ErrorKind::out_of_disk>;
/// Every copy of some range is out of reach or corrupt.
using DataUnavailable = ErrorOf<ErrorKind::data_unavailable>;
/// The program or its settings are wrong.
using UsageError = ErrorOf<ErrorKind::usage>;
/// Another worker's program threw, or the job is over. The epoch is rolled back, and not retried.
using JobFailed = ErrorOf<ErrorKind::job_failed>;

/// Thrown inside a step of `Job::loop` when the other workers have already finished that step. The
/// loop catches it, and goes on from their saved state. It is not an error, and not a
/// std::exception. A program that uses `catch (...)` inside a step must rethrow it.
class Overtaken {};

/// Throws the class that belongs to `kind`.
[[noreturn]] void throw_error(ErrorKind kind, const std::string& message);

}  // namespace epocharray
