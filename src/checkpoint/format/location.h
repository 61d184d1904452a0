// How users name a checkpoint: CKPT, CKPT@EPOCH or CKPT@EPOCH:NUMBER.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace epocharray::checkpoint {

struct Location {
  std::filesystem::path folder;
  std::optional<uint64_t> epoch;
  /// Of the manifest. A run that has just begun has the epoch at which the one before it ended.
  std::optional<uint64_t> sequence;
};

/// The text alone decides. So a folder whose own name ends in `@12` is written `NAME@12/`.
Location parse_checkpoint_path(const std::string& text);

}  // namespace epocharray::checkpoint
