// Keeps the ledger's record in two parts, so that a commit sends etcd only the end of it.
//
// The record lists every worker, but a commit changes only a few of its last bytes. Writing all of
// it each time would be costly, since etcd holds thousands of old values in memory. So the *base*
// is some earlier record, which is seldom replaced. The *delta* says how many leading bytes of the
// base are still valid, and holds the bytes that follow them. The two change in one transaction.
// The delta also has a checksum of the whole record, since etcd keeps none.
//
// The base is compressed. It names a worker's host three times, every worker reads it at each view
// change, and etcd takes only 1.5 MiB in one request.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace epocharray {

/// Remembers the latest base. Does no I/O.
class RecordSplit {
 public:
  static constexpr size_t kMaxDeltaBytes = 2048;

  struct Parts {
    std::string delta;
    std::optional<std::string> base;  ///< Only if it changes.
  };

  /// What to write in order to replace version `expected` by `record`. `random` names a new base.
  Parts split(uint64_t expected, std::string_view record, uint64_t random) const;

  /// Takes note of what was written or read at `version`, and returns the record. Nothing if that
  /// needs a base which is neither given nor known. Throws std::runtime_error for garbage.
  std::optional<std::string> join(uint64_t version, const Parts& parts);
  /// The same with a base in the form of `base()`.
  std::optional<std::string> join(uint64_t version, std::string_view delta, std::string_view base);

  const std::string& base() const { return base_; }
  /// Of a base, or of the one that a delta needs. 0 for none.
  static uint64_t base_id(std::string_view delta_or_base);

 private:
  /// Not compressed, and with its id in front; empty if there is none.
  std::string base_;
  /// The latest version seen. `base_` is known to be in force only at that one.
  uint64_t version_ = 0;
};

}  // namespace epocharray
