// The files in a worker's folder.
#pragma once

#include <array>

#include "io/disk.h"

namespace epocharray::store {

/// In the order of their FileIds. Checkpoints alternate between the two manifest files.
constexpr std::array<const char*, 4> kAllFileNames = {"manifest.0", "manifest.1", "blocks",
                                                      "page-sums"};
/// The files that a store can't do without.
inline constexpr std::array kFileNames = {kAllFileNames[0], kAllFileNames[1], kAllFileNames[2]};
constexpr size_t kManifestFiles = 2;
constexpr FileId kBlocksFile{2};
constexpr FileId kPageSumsFile{3};

constexpr const char* name_of(FileId file) { return kAllFileNames.at(static_cast<size_t>(file)); }
constexpr FileId other_manifest(FileId file) { return file == FileId{0} ? FileId{1} : FileId{0}; }

}  // namespace epocharray::store
