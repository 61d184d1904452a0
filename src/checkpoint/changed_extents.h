// Which extents have changed since which commit, so that a checkpoint writes only those.
#pragma once

#include <array>
#include <map>

#include "cluster/metadata/metadata.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray::checkpoint {

/// The root keeps this in memory, in four bytes for each extent. It may take an extent for changed
/// that is not, but never the reverse.
class ChangedExtents {
 public:
  /// It must be told of every commit after `since`.
  explicit ChangedExtents(Epoch since) : since_(since) {}

  /// Call it before the commit is made, with the metadata of the commit before. The commit may yet
  /// be aborted, so its changes only add marks.
  void note(Epoch commit, const wire::Changes& changes, const Metadata& metadata);
  bool is_unchanged_since(Epoch ancestor, ExtentId extent) const;
  /// A run list of the map's extents that are known to be as they were at `ancestor`.
  std::string unchanged_since(Epoch ancestor, const OwnershipMap& map) const;

 private:
  static constexpr uint64_t kPageExtents = 64;
  using Page = std::array<uint32_t, kPageExtents>;  // The last changes, counted from `since_`.

  void forget_arrays_not_in(const OwnershipMap& committed);

  Epoch since_;
  std::map<uint64_t, Page> pages_;
};

}  // namespace epocharray::checkpoint
