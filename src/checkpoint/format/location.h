// How users name a checkpoint: CKPT or CKPT@EPOCH.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace epocharray::checkpoint {

struct Location {
  std::filesystem::path folder;
  std::optional<uint64_t> epoch;
};

/// The text alone decides. So a folder whose own name ends in `@12` is written `NAME@12/`.
Location parse_checkpoint_path(const std::string& text);

}  // namespace epocharray::checkpoint
