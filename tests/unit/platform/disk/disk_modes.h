#pragma once

#include <gtest/gtest.h>

#include "platform/disk/file_disk.h"

namespace epocharray {

/// The three ways in which a real disk does its work, for INSTANTIATE_TEST_SUITE_P.
inline auto all_disk_modes() {
  return testing::Values(FileDiskOptions{}, FileDiskOptions{.io_uring = false},
                         FileDiskOptions{.direct = false});
}

inline void PrintTo(const FileDiskOptions& options, std::ostream* out) {
  *out << (!options.direct ? "buffered" : options.io_uring ? "io_uring" : "threads");
}

}  // namespace epocharray
