#include "epocharray/errors.hpp"

#include <cstdio>
#include <cstdlib>

#include "base/check.h"

namespace epocharray {

void check_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "epocharray: broken invariant at %s:%d: %s\n", file, line, condition);
  std::abort();
}

void die_half_way(const char* doing, const char* error) {
  std::fprintf(stderr, "epocharray: this worker can't go on after an error in %s: %s\n", doing,
               error);
  std::abort();
}

void throw_error(ErrorKind kind, const std::string& message) {
  switch (kind) {
    case ErrorKind::overlap:
      throw Overlap(message);
    case ErrorKind::epoch_aborted:
      throw EpochAborted(message);
    case ErrorKind::fenced:
      throw Fenced(message);
    case ErrorKind::cache_exhausted:
      throw CacheExhausted(message);
    case ErrorKind::out_of_disk:
      throw OutOfDisk(message);
    case ErrorKind::data_unavailable:
      throw DataUnavailable(message);
    case ErrorKind::usage:
      throw UsageError(message);
    case ErrorKind::job_failed:
      break;
  }
  throw JobFailed(message);
}

}  // namespace epocharray
