#pragma once

#include <fmt/format.h>

#include <string>

#include "epocharray/errors.hpp"

namespace epocharray::store {

/// The one account of disk space that a store's files share.
struct Quota {
  std::string worker_name;
  uint64_t limit_bytes = 0;
  uint64_t slot_bytes = 0;
  uint64_t manifest_bytes = 0;
  uint64_t page_sum_bytes = 0;

  /// All but the slots.
  uint64_t other_bytes() const { return manifest_bytes + page_sum_bytes; }
  uint64_t used_bytes() const { return slot_bytes + other_bytes(); }

  /// The error for a failed request of `more_bytes`. It says whether the quota or the file system
  /// was the limit.
  OutOfDisk refusal(uint64_t more_bytes) const {
    const uint64_t need_bytes = used_bytes() + more_bytes;
    const bool is_quota = need_bytes > limit_bytes;
    return OutOfDisk(fmt::format(
        "worker {} is out of disk: it needs at least {} bytes, but {} {} bytes "
        "(--disk, or ulimit -f)",
        worker_name, need_bytes,
        is_quota
            ? "its quota is"
            : "its file system is full (apart from room for the ledger), short of its quota of",
        limit_bytes));
  }
};

}  // namespace epocharray::store
