#pragma once

#include <string>

#include "rpc/wire/records.pb.h"

namespace epocharray {

/// The result in which a long loop lists its unfinished items. Only the latest list is needed, so
/// it is emptied when the next phase is saved.
inline constexpr char kUnfinishedItems[] = "for_each.unfinished";

/// The outcomes of one run's committed phases, for replay. A run may have millions. So they are
/// kept encoded, and a phase that equals the one before takes no more room.
class SavedPhases {
 public:
  SavedPhases() = default;
  /// Throws Malformed.
  explicit SavedPhases(std::string encoded);
  const std::string& encoded() const { return bytes_; }

  uint64_t count() const { return count_; }
  void append(wire::Outcome outcome);
  /// Forgets the phases from the outcome's `loop.first_ordinal` on, and appends `outcome`. `at`
  /// then returns this outcome for the new ordinal and for each forgotten one. Throws Malformed.
  void replace_loop(wire::Outcome outcome);
  /// Quick for ascending ordinals.
  wire::Outcome at(uint64_t ordinal) const;

 private:
  struct Header {
    uint32_t repeats = 0;
    uint32_t bytes = 0;
  };
  struct Cursor {
    size_t offset = 0;
    uint64_t ordinal = 0;
  };

  void append(const std::string& body, uint64_t repeats);
  void forget_unfinished_items();
  void truncate(uint64_t count);
  Header header_at(size_t offset) const;
  std::string_view body_at(size_t offset) const;

  std::string bytes_;  // Header, outcome without its ordinal, header, ...
  size_t last_offset_ = 0;
  uint64_t count_ = 0;
  mutable Cursor cursor_;
};

}  // namespace epocharray
