// A group on its way to its place in the catalogue.
#pragma once

#include "trees/fof/fof.h"

namespace epocharray::trees::fof {

struct [[gnu::packed]] alignas(4) Entry {
  Group group;
  std::uint64_t first_id;  ///< The lowest of the members'.
  std::uint64_t fragment;  ///< The lowest of the group's.
  std::uint32_t padding;   ///< Blocks of 72-byte records are compressed, and of 68-byte ones not.

  /// Without a branch.
  friend bool operator<(const Entry& a, const Entry& b) {
    return a.group.members + (a.first_id < b.first_id) > b.group.members;
  }
  static void sort(std::span<Entry> entries);
};

}  // namespace epocharray::trees::fof
