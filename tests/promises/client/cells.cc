#include "cells.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace promises {
namespace {

constexpr std::uint64_t kGolden = 0x9e3779b97f4a7c15;

/// Which bits of each word are noise: a block of such cells takes from an eighth to all of its
/// size.
std::uint64_t noisy_bits(const Cells& cells, Stamp stamp) {
  const std::uint64_t bits = cells.compresses ? 4 + 4 * (fold(stamp) % 8) : 32;
  return ((std::uint64_t{1} << bits) - 1) * 0x100000001;
}

/// Calls `visit(offset, word, bytes)` for each word of a cell, the last of which may be short.
void for_each_word(const Cells& cells, std::uint64_t cell, Stamp stamp, auto visit) {
  const std::uint64_t seed = scramble(scramble(cell * 256 + cells.letter) ^ stamp);
  visit(0, stamp, 8);
  const std::uint64_t mask = stamp == kZeros ? 0 : noisy_bits(cells, stamp);
  const auto noise = [&](std::size_t at) { return scramble(seed + at) & mask; };
  std::size_t at = 8;
  for (; at + 8 <= cells.cell_bytes; at += 8) visit(at, noise(at), 8);
  visit(at, noise(at), cells.cell_bytes - at);
}

}  // namespace

Stamp stamp_of(std::uint64_t epoch, std::uint64_t generation, std::uint64_t rank,
               std::uint64_t serial) {
  return epoch << 40 | (generation & 0xfff) << 28 | (rank & 0xfff) << 16 | (serial & 0xffff);
}

std::uint64_t scramble(std::uint64_t value) {
  value *= kGolden;
  return value ^ value >> 32;
}

std::uint32_t fold(std::uint64_t value) { return scramble(value) & 0xffffffff; }

ea::Range Cells::from(std::uint64_t cell, std::uint64_t size) const {
  return {std::min(cell, array.size()), std::min(cell + size, array.size())};
}

void Cells::fill(std::uint64_t first, std::span<std::byte> bytes, Stamp stamp) const {
  for (; !bytes.empty(); bytes = bytes.subspan(cell_bytes)) {
    for_each_word(*this, first++, stamp, [&](std::size_t at, std::uint64_t word, std::size_t size) {
      std::memcpy(bytes.data() + at, &word, size);
    });
  }
}

Stamp Cells::identify(std::uint64_t cell, std::span<const std::byte> bytes) const {
  Stamp stamp = 0;
  std::memcpy(&stamp, bytes.data(), sizeof stamp);
  bool intact = true;
  for_each_word(*this, cell, stamp, [&](std::size_t at, std::uint64_t word, std::size_t size) {
    intact &= std::memcmp(bytes.data() + at, &word, size) == 0;
  });
  return intact ? stamp : kGarbled;
}

void Sighting::add(std::uint64_t first, std::span<const std::byte> bytes) {
  for (; !bytes.empty(); bytes = bytes.subspan(cells_.cell_bytes), ++first) {
    const Stamp stamp = cells_.identify(first, bytes);
    sum_ += stamp * (scramble(first) | 1);
    if (runs_left_ > 0 && (runs_.empty() || stamp != last_)) {
      runs_ += fmt::format(" {}:{:x}", first, stamp);
      --runs_left_;
    }
    last_ = stamp;
  }
}

std::string Sighting::text() const { return fmt::format("{:x}{}", fold(sum_), runs_); }

}  // namespace promises
