// Incompressible data that can be checked anywhere, and the patterns in which it is read.
#pragma once

#include <random>

#include "base/hash.h"
#include "epocharray/epocharray.hpp"

namespace epocharray::bench {

using Words = Array<uint64_t>;
using Random = std::mt19937_64;

/// Word `index` of an array, in the version that `key` names.
constexpr uint64_t word_at(uint64_t key, uint64_t index) { return scramble(scramble(key) + index); }

/// `first` is the index in the array of the first of `words`.
void fill(std::span<uint64_t> words, uint64_t key, uint64_t first);
/// Throws if any word differs.
void verify(std::span<const uint64_t> words, uint64_t key, uint64_t first);

/// Makes an empty array, and drops any that the store had under that name.
Words create(Job& job, const std::string& name, uint64_t blocks);
uint64_t block_count(const Words& array);
uint64_t blocks_per_extent(const Words& array);
Range block_range(const Words& array, uint64_t block);

/// Collective, and a phase. How many blocks the caches of all workers hold together.
uint64_t blocks_in_all_caches(Job& job);

/// This worker's even part of [0, count), cut at multiples of `unit`.
Range share_of(const Job& job, uint64_t count, uint64_t unit = 1);
/// This worker's even part of an array's blocks, in whole extents.
Range own_blocks(const Job& job, const Words& array);

/// Overwrites one block with the version that `key` names.
void write_block(const Words& array, uint64_t block, uint64_t key);
/// Has each worker write its own blocks through `fill_block`, in one phase.
void write_own_blocks(Job& job, const Words& array,
                      const std::function<void(std::span<uint64_t>, uint64_t first)>& fill_block);
/// The same, with the version that `key` names.
void write_version(Job& job, const Words& array, uint64_t key);

/// A seeded one-to-one map of [0, count) onto itself. `count` must not be 0.
uint64_t permute(uint64_t index, uint64_t count, uint64_t seed);

/// Zipf's law with exponent 0.99 over [0, count), scrambled. Needs no table, so any count will do.
class Zipf {
 public:
  Zipf(uint64_t count, uint64_t seed);
  uint64_t operator()(Random& random) const;

 private:
  uint64_t count_;
  uint64_t seed_;
  std::pair<double, double> bounds_;
};

}  // namespace epocharray::bench
