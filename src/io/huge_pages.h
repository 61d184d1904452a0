#pragma once

#include <cstddef>
#include <memory>
#include <span>

namespace epocharray {

/// Zeroed memory for blocks, as much of it in huge pages as fits. A disk takes a block in a huge
/// page as one segment, so the block needs no bounce buffer. Like `map_memory`, it costs nothing
/// until it is touched, and never more than its size. Any thread may use it.
class HugePages {
 public:
  static constexpr size_t kPageBytes = 2 << 20;

  /// Whether `bytes` lie in the huge pages of any instance.
  static bool contain(std::span<const std::byte> bytes);

  explicit HugePages(size_t bytes);
  HugePages(const HugePages&) = delete;
  HugePages& operator=(const HugePages&) = delete;
  ~HugePages();

  std::byte* data() const { return data_; }

  /// Gives the memory of `bytes`, which must be whole small pages, back to the system. All memory
  /// from that huge page on has small pages from then on, so it is best to release from the end.
  void release(std::span<std::byte> bytes);

 private:
  std::shared_ptr<std::byte> mapping_;
  std::byte* data_;
};

}  // namespace epocharray
