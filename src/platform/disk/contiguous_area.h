#pragma once

#include <bitset>
#include <cstddef>
#include <memory>
#include <span>

namespace epocharray {

/// One huge page, lent out in runs as bounce buffers for the disk. To a disk, an ordinary buffer is
/// a separate piece of memory for every 4 KiB. A virtual disk pays so much for each piece that it
/// is cheaper to copy the bytes through here. The area takes no memory until it is used.
class ContiguousArea {
 public:
  static constexpr size_t kBytes = 2 << 20;
  static constexpr size_t kUnitBytes = 16 << 10;

  /// Whether the system hands out huge pages.
  static bool is_available();
  static bool suits(size_t bytes) { return bytes >= kUnitBytes && bytes <= kBytes; }

  ContiguousArea();

  /// Empty if there is no such run now.
  std::span<std::byte> take(size_t bytes);
  void give_back(std::span<std::byte> run);

 private:
  using Units = std::bitset<kBytes / kUnitBytes>;
  static Units units_of(size_t offset, size_t bytes);

  std::shared_ptr<std::byte> memory_;
  std::byte* start_;
  Units taken_;
};

}  // namespace epocharray
