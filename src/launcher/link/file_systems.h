// What the type of a file system says about where its files lie.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace epocharray {

/// Any medium but a disk of the host's own. A virtual machine's disk looks like one of those.
struct Medium {
  enum class Kind {
    may_be_shared,  ///< Its server may hold other hosts' disks too.
    file_server,
    memory,
  };
  Kind kind;
  std::string name;  ///< Such as "iSCSI (sdb)".
};

/// `type` is as `statfs` gives it. Nothing if the file system's devices decide.
std::optional<Medium> medium_of_type(uint32_t type);

/// Whether other hosts may see the same files there. FUSE counts.
bool is_on_network(const std::filesystem::path& path);

}  // namespace epocharray
