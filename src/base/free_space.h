// How the last free bytes of a file system are shared out. The ledger lies on the same disk as the
// workers' blocks, and a store whose ledger can't write can't even drop an array.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace epocharray {

/// The marks are shares of the file system's size, so that a small one is of use too.
struct FreeSpace {
  uint64_t available_bytes = 0;
  /// What blocks must leave free. At its largest it has room for the files of a new member of etcd.
  uint64_t headroom_bytes = 0;

  /// What a launcher sets aside, in case other programs take the headroom.
  uint64_t reserve_bytes() const;
  /// What manifests must leave free too. Below this a launcher draws on its reserve.
  uint64_t ledger_bytes() const;

  bool has_room_for_blocks(uint64_t bytes) const;
  bool has_room_for_metadata(uint64_t bytes) const;
};

/// Of the file system that holds an open file, within the user's and the group's quotas. Nothing if
/// it does not say how large it is.
std::optional<FreeSpace> free_space_at(int descriptor);

/// Makes a write beyond `ulimit -f` fail with EFBIG, where it would kill this process. Returns that
/// limit in bytes.
uint64_t heed_file_size_limit();

/// Whether an error's text, be it ours or etcd's, names a full file system or a user's quota.
bool tells_of_full_disk(std::string_view error);

}  // namespace epocharray
