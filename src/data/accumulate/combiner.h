// The arithmetic of an array that accumulates.
#pragma once

#include <span>
#include <string>

#include "epocharray/reductions.hpp"

namespace epocharray {

/// Combines two records element by element, by sum, minimum or maximum. Integer sums wrap around,
/// and a NaN wins over any number.
class Combiner {
 public:
  /// `type` is a number as NumPy spells it ("<f8"), perhaps after a shape ("(3,)<f4"). Throws
  /// UsageError for any other type, or if a record is not a whole number of such elements.
  Combiner(Reduce how, std::string_view type, uint32_t record_bytes);

  uint32_t record_bytes() const { return record_bytes_; }
  /// "sum of <f8". Two combiners for one array are the same if their names are.
  const std::string& name() const { return name_; }
  /// Neither record needs to be aligned.
  void operator()(std::byte* into, const std::byte* value) const {
    combine_(into, value, record_bytes_);
  }
  /// Combines the records from index `first` on with updates, each an index followed by a value.
  void apply(std::span<const std::byte> updates, uint64_t first, std::byte* records) const {
    apply_(updates, first, records, record_bytes_);
  }

  using ListFunction = void (*)(std::span<const std::byte> updates, uint64_t first,
                                std::byte* records, uint32_t bytes);
  using Function = void (*)(std::byte* into, const std::byte* value, uint32_t bytes);

 private:
  Function combine_ = nullptr;
  ListFunction apply_ = nullptr;
  uint32_t record_bytes_;
  std::string name_;
};

}  // namespace epocharray
