// What a commit records about the extents of derived arrays, which have one copy.
#pragma once

#include <set>
#include <string>

#include "base/ids.h"
#include "rpc/wire/records.pb.h"

namespace epocharray {

/// Every worker has all of it, so a checksum outlives the extent that it describes.
///
/// An extent is *lost* from the commit that follows the loss of its only copy, until the commit
/// that remakes it. The map gives it no owner meanwhile, so it can be written like a new one.
class DerivedExtents {
 public:
  /// Stands for the checksum of a lost extent that may be remade with any bytes. Zero stands for no
  /// checksum, so real ones are greater than this.
  static constexpr uint32_t kAnyChecksum = 1;

  bool empty() const { return arrays_.empty(); }
  bool includes(ExtentId extent) const { return arrays_.contains(array_of(extent)); }
  /// A run list from each extent that was written, and not discarded since, to its checksum.
  const std::string& checksums() const { return state_.checksums(); }
  /// A run list.
  const std::string& lost() const { return state_.lost(); }
  /// Whether the program has ended, and given up all of them. Only its run still knows of the
  /// arrays, so that a resume with further phases can remake them.
  bool are_dropped() const { return state_.are_dropped(); }
  const wire::Derived& encoded() const { return state_; }

  /// Takes in a delta's or a snapshot's lists. `arrays` are all that are derived from now on.
  /// Throws Malformed.
  void apply(const wire::Derived& change, std::set<ArrayId> arrays);

 private:
  std::set<ArrayId> arrays_;
  wire::Derived state_;
};

/// Whether a run list of extents has any of `array`.
bool has_extent_of(std::string_view extents, ArrayId array);

}  // namespace epocharray
