#pragma once

#include <bitset>
#include <cstddef>
#include <memory>
#include <span>

#include "io/huge_pages.h"

namespace epocharray {

/// One huge page, from which bounce buffers for the disk are allocated. A buffer in small pages is
/// not physically contiguous, so a disk sees it as one segment for every 4 KiB. Each segment costs
/// a virtual disk so much that it is cheaper to copy the bytes through this area. The area takes no
/// memory until it is used.
class ContiguousArea {
 public:
  static constexpr size_t kBytes = HugePages::kPageBytes;
  static constexpr size_t kUnitBytes = 16 << 10;

  /// Whether the system hands out huge pages.
  static bool is_available();
  static bool suits(size_t bytes) { return bytes >= kUnitBytes && bytes <= kBytes; }

  /// Allocates a buffer. Returns an empty span if no free range is long enough at present.
  std::span<std::byte> take(size_t bytes);
  void give_back(std::span<std::byte> run);

 private:
  using Units = std::bitset<kBytes / kUnitBytes>;
  static Units units_of(size_t offset, size_t bytes);

  std::unique_ptr<HugePages> memory_ = std::make_unique<HugePages>(kBytes);
  Units taken_;
};

}  // namespace epocharray
