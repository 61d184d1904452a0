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

/// Another worker claimed some of these bytes in this epoch. Leaves no trace; the epoch goes on.
using Overlap = ErrorOf<ErrorKind::overlap>;
/// This attempt will never commit. `Job::recover` returns at the last commit.
using EpochAborted = ErrorOf<ErrorKind::epoch_aborted>;
/// This worker lost touch and does not know the outcome. `Job::recover` rejoins.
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

/// No error, and no std::exception: it unwinds a step of `Job::loop` that the other workers have
/// finished. The loop catches it. A program that catches everything must throw it on.
class Overtaken {};

/// Throws the class that belongs to `kind`.
[[noreturn]] void throw_error(ErrorKind kind, const std::string& message);

}  // namespace epocharray
