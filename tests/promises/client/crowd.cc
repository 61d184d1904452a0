#include "crowd.h"

namespace promises {
namespace {

constexpr std::uint64_t kHotBlocks = 4;
constexpr std::uint64_t kTurns = 10;
constexpr std::uint64_t kPieces = 6;

}  // namespace

void Crowd::stampede() {
  const std::uint64_t block = cells_.array.records_per_block();
  if (below(seat_.items) < 3) {
    const std::uint64_t cell = below(kHotBlocks * block);
    operations_.put(cells_, below(2) == 0 ? cells_.array.block_of(cell) : cells_.from(cell, 5));
  }
  for (std::uint64_t index = 0; index < kHotBlocks; ++index) {
    operations_.read(cells_, cells_.array.block_of(index * block));
  }
}

void Crowd::interleave() {
  const std::uint64_t size = 1 + scramble(seat_.epoch) % 9;
  const std::uint64_t first = stretch_of(seat_.epoch);
  const auto turn = [&](std::uint64_t round, std::uint64_t item) {
    return cells_.from(first + (round * seat_.items + item) * size, size);
  };
  const std::uint64_t rounds = below(4) == 0 ? below(kTurns) : kTurns;
  for (std::uint64_t round = 0; round < rounds; ++round) {
    const bool strays = below(2 * kTurns) == 0;
    const ea::Range range =
        strays ? turn(below(kTurns), below(seat_.items)) : turn(round, seat_.item);
    if (!range.empty()) operations_.put(cells_, range);
  }
  // Its own writes among the others' old bytes, or what all wrote in the epoch before.
  const std::uint64_t length = kTurns * seat_.items * size;
  const ea::Range seen = cells_.from(stretch_of(seat_.epoch - below(2)) + below(length),
                                     2 * cells_.array.records_per_block());
  if (!seen.empty()) operations_.read_batch(cells_, seen);
}

void Crowd::rewrite() {
  const std::uint64_t blocks = below(8) == 0 ? 32 : 1 + below(4);
  const std::uint64_t size = blocks * cells_.array.records_per_block();
  operations_.overwrite(cells_, cells_.from(below(cells_.array.size()) / size * size, size));
}

void Crowd::gather(const Cells& cells) {
  const std::uint64_t block = cells.array.records_per_block();
  std::vector<ea::Range> pieces;
  std::uint64_t cell = below(cells.array.size());
  while (pieces.size() < kPieces && cell < cells.array.size()) {
    const ea::Range piece =
        below(6) == 0 ? cells.array.block_of(cell) : cells.from(cell, 1 + below(block));
    pieces.push_back(piece);
    const std::uint64_t next[] = {piece.end, piece.end - 1, piece.end + below(16 * block)};
    cell = next[below(3)];
  }
  std::ranges::shuffle(pieces, random_);
  operations_.get_scattered(cells, pieces);
}

std::uint64_t Crowd::stretch_of(std::uint64_t epoch) const {
  return scramble(scramble(epoch)) % cells_.array.size();
}

}  // namespace promises
