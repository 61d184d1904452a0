// Strong types for the things that the design names.
#pragma once

#include <compare>
#include <cstdint>
#include <type_traits>

namespace epocharray {

enum class StoreId : uint64_t { none = 0 };
/// Never reused within a store.
enum class ArrayId : uint32_t {};
/// The upper 32 bits are the ArrayId, and the lower 32 are the block's index within that array.
enum class BlockId : uint64_t {};
enum class ExtentId : uint64_t {};
/// A worker's lasting number in its store. Unlike its rank, it survives changes of membership.
enum class WorkerId : uint16_t { none = 0 };
enum class Epoch : uint64_t {};
enum class Generation : uint64_t {};

template <class Id>
constexpr std::underlying_type_t<Id> raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

template <class Id>
constexpr Id next(Id id) {
  return static_cast<Id>(raw(id) + 1);
}

/// Every message and record carries a stamp, by which stale ones are refused (fencing). A stamp
/// also names a commit: by the generation that made the commit, and the epoch that the commit
/// began. A new store is at {0, 0}.
struct Stamp {
  Generation generation{};
  Epoch epoch{};
  friend auto operator<=>(const Stamp&, const Stamp&) = default;
};

constexpr uint32_t kExtentBlocks = 32;
/// One bit for each block of an extent.
using BlockMask = uint32_t;
constexpr BlockMask kAllBlocks = ~BlockMask{0};

constexpr uint64_t kMaxArrayBlocks = uint64_t{1} << 32;

constexpr BlockId block_at(ArrayId array, uint64_t index) {
  return BlockId{raw(array) * kMaxArrayBlocks + index};
}
constexpr BlockId block_at(ExtentId extent, uint32_t position) {
  return BlockId{raw(extent) * kExtentBlocks + position};
}
constexpr ExtentId extent_of(BlockId block) { return ExtentId{raw(block) / kExtentBlocks}; }
constexpr uint32_t position_in_extent(BlockId block) { return raw(block) % kExtentBlocks; }
constexpr BlockMask mask_of(BlockId block) { return BlockMask{1} << position_in_extent(block); }
constexpr ArrayId array_of(BlockId block) { return ArrayId(raw(block) / kMaxArrayBlocks); }
constexpr ArrayId array_of(ExtentId extent) { return array_of(block_at(extent, 0)); }
constexpr uint64_t index_in_array(BlockId block) { return raw(block) % kMaxArrayBlocks; }

}  // namespace epocharray
