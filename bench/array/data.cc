#include "bench/array/data.h"

#include <fmt/format.h>

#include <bit>
#include <cmath>

namespace epocharray::bench {
namespace {

constexpr double kExponent = 0.99;
/// Beyond this rank the curve is so flat that no draw needs to be rejected.
constexpr double kLastCurvedRank = 100;
/// How far ahead a writer asks for its claims.
constexpr uint64_t kExtentsAhead = 4;

/// The area under x^-kExponent from 0 to x, and its inverse.
double area(double x) { return std::pow(x, 1 - kExponent) / (1 - kExponent); }
double reach(double area) { return std::pow(area * (1 - kExponent), 1 / (1 - kExponent)); }

}  // namespace

// These attributes are for GCC alone. They are left out under TSan, because the loader would pick
// the clone before TSan has started, and crash.
#if !defined(__clang__) && !defined(__SANITIZE_THREAD__)
[[gnu::target_clones("arch=x86-64-v4", "default"), gnu::optimize("O3")]]
#endif
void fill(std::span<uint64_t> words, uint64_t key, uint64_t first) {
  for (size_t index = 0; index < words.size(); ++index) words[index] = word_at(key, first + index);
}

void verify(std::span<const uint64_t> words, uint64_t key, uint64_t first) {
  uint64_t difference = 0;
  for (size_t index = 0; index < words.size(); ++index) {
    difference |= words[index] ^ word_at(key, first + index);
  }
  if (difference != 0) {
    throw std::runtime_error(
        fmt::format("wrong answer in words [{}, {})", first, first + words.size()));
  }
}

Words create(Job& job, const std::string& name, uint64_t blocks) {
  if (job.exists(name)) job.open(name).drop();
  return job.array<uint64_t>(name, blocks * job.block_bytes() / sizeof(uint64_t));
}

uint64_t block_count(const Words& array) { return array.size() / array.records_per_block(); }

uint64_t blocks_per_extent(const Words& array) {
  return array.records_per_extent() / array.records_per_block();
}

Range block_range(const Words& array, uint64_t block) {
  return {block * array.records_per_block(), (block + 1) * array.records_per_block()};
}

uint64_t blocks_in_all_caches(Job& job) {
  const Results results = job.phase("measure the caches", [&](Phase& phase) {
    phase.sum("blocks", job.cache_bytes() / job.block_bytes());
  });
  return results.integer("blocks");
}

Range share_of(const Job& job, uint64_t count, uint64_t unit) {
  const uint64_t units = (count + unit - 1) / unit;
  const auto start = [&](uint64_t rank) {
    return std::min(count, units * rank / job.size() * unit);
  };
  return {start(job.rank()), start(job.rank() + 1)};
}

Range own_blocks(const Job& job, const Words& array) {
  return share_of(job, block_count(array), blocks_per_extent(array));
}

void write_block(const Words& array, uint64_t block, uint64_t key) {
  const Range range = block_range(array, block);
  fill(array.overwrite(range).span(), key, range.begin);
}

void write_own_blocks(Job& job, const Words& array,
                      const std::function<void(std::span<uint64_t>, uint64_t first)>& fill_block) {
  job.phase("write " + array.name(), [&](Phase&) {
    const Range blocks = own_blocks(job, array);
    const uint64_t end = blocks.end * array.records_per_block();
    for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
      const Range range = block_range(array, block);
      if (const uint64_t extent = array.records_per_extent(); range.begin % extent == 0) {
        array.prefetch({range.begin, std::min(end, range.begin + kExtentsAhead * extent)},
                       Intent::overwrite);
      }
      fill_block(array.overwrite(range).span(), range.begin);
    }
  });
}

void write_version(Job& job, const Words& array, uint64_t key) {
  write_own_blocks(job, array,
                   [&](std::span<uint64_t> words, uint64_t first) { fill(words, key, first); });
}

/// Multiplying by an odd number and folding the top half down are both one-to-one on n bits.
/// Repeating that until the result is in range gives a one-to-one map on [0, count).
uint64_t permute(uint64_t index, uint64_t count, uint64_t seed) {
  const int bits = std::bit_width(count);
  const uint64_t mask = (uint64_t{1} << bits) - 1;
  do {
    for (uint64_t round = 1; round <= 3; ++round) {
      const uint64_t key = scramble(seed * 4 + round);
      index = (index * (key | 1) + (key >> 32)) & mask;
      index ^= index >> (bits / 2 + 1);
    }
  } while (index >= count);
  return index;
}

Zipf::Zipf(uint64_t count, uint64_t seed)
    : count_(count), seed_(seed), bounds_(area(0.5), area(static_cast<double>(count) + 0.5)) {}

/// Draws from the continuous law and rounds. The curve is convex, so each rank's strip is a little
/// larger than its true weight; a draw in the excess is rejected.
uint64_t Zipf::operator()(Random& random) const {
  for (;;) {
    const double drawn = std::uniform_real_distribution(bounds_.first, bounds_.second)(random);
    const double rank = std::clamp(std::round(reach(drawn)), 1.0, static_cast<double>(count_));
    if (rank > kLastCurvedRank || area(rank + 0.5) - drawn <= std::pow(rank, -kExponent)) {
      return permute(static_cast<uint64_t>(rank) - 1, count_, seed_);
    }
  }
}

}  // namespace epocharray::bench
