// What the client writes: cells that tell which write made them, so that a read can be recorded in
// a few bytes. model.py does the same arithmetic.
#pragma once

#include <cstdint>
#include <epocharray/epocharray.hpp>
#include <span>
#include <string>

namespace promises {

namespace ea = epocharray;

/// Names one write. A cell is its stamp, followed by noise that depends on the stamp and its place.
using Stamp = std::uint64_t;
constexpr Stamp kZeros = 0;
constexpr Stamp kGarbled = ~Stamp{0};  ///< Bytes that nobody ever wrote to this cell.

Stamp stamp_of(std::uint64_t epoch, std::uint64_t generation, std::uint64_t rank,
               std::uint64_t serial);
std::uint64_t scramble(std::uint64_t value);
std::uint32_t fold(std::uint64_t value);

/// An array of cells, and the letter by which the record knows it.
struct Cells {
  char letter = 0;
  ea::RawArray array;
  std::uint32_t cell_bytes = 0;
  /// Whether most writes use only some bits of each word, some more and some fewer.
  bool compresses = false;

  /// `size` cells from `cell` on, or fewer at the array's end.
  ea::Range from(std::uint64_t cell, std::uint64_t size) const;
  void fill(std::uint64_t first, std::span<std::byte> bytes, Stamp stamp) const;
  Stamp identify(std::uint64_t cell, std::span<const std::byte> bytes) const;
};

/// What one read saw, taken in piece by piece.
class Sighting {
 public:
  /// The first `runs` runs of equal stamps are spelled out, for whoever has to explain a breach.
  Sighting(const Cells& cells, int runs) : cells_(cells), runs_left_(runs) {}

  void add(std::uint64_t first, std::span<const std::byte> bytes);
  /// The digest of all stamps, and then the runs.
  std::string text() const;

 private:
  const Cells& cells_;
  int runs_left_;
  std::uint64_t sum_ = 0;
  Stamp last_ = kZeros;
  std::string runs_;
};

}  // namespace promises
