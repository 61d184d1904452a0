// The benchmarks of the array itself. Each is a collective call that checks every answer, throws on
// a wrong one, and returns the same figures on every worker.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "epocharray/epocharray.hpp"

namespace epocharray::bench {

using Figures = nlohmann::ordered_json;

/// The checkout and release of one cached block, by one thread and by 16.
struct HitOptions {
  uint64_t seed = 1;
  double seconds = 1;
};
Figures hit(Job& job, const HitOptions& options);

/// Every thread checks out whole blocks, and verifies 64 bytes of each.
struct ReadOptions {
  uint64_t seed = 1;
  uint64_t bytes = uint64_t{2} << 30;
  /// One of "zipf", "uniform", "scan", "own" and "peer". With "own" a worker reads only blocks that
  /// it owns. With "peer" only the first machine reads, and only blocks that it must fetch from the
  /// second.
  std::string pattern = "zipf";
  uint32_t prefetch = 0;  ///< How many reads ahead.
  bool is_small = false;  ///< Check out only the 64 bytes that are verified.
  double seconds = 4;
};
Figures read(Job& job, const ReadOptions& options);

/// The workers rewrite an array and sync.
struct WriteOptions {
  uint64_t seed = 1;
  uint64_t bytes = uint64_t{2} << 30;
  std::string pattern = "partitioned";  ///< Or "interleaved": all workers write in every block.
};
Figures write(Job& job, const WriteOptions& options);

/// Each worker mostly reads within a window of its own blocks, and otherwise anywhere, by Zipf's
/// law. One operation in a hundred is a write.
struct MixedOptions {
  uint64_t seed = 1;
  double array_over_cache = 1.8;
  double seconds = 20;
  /// The last machine falls silent for good in the last round.
  bool loses_machine = false;
};
Figures mixed(Job& job, const MixedOptions& options);

/// Small, scattered accesses: gathers of rows of 256 bytes by Zipf's law, epochs that change a few
/// rows of each block or add to rows by Zipf's law, and sums of 8 bytes at random.
struct SparseOptions {
  uint64_t seed = 1;
  double array_over_cache = 1.8;
  double gathered = 0.5;  ///< The rows that are asked for, over those of the array.
  double changed = 0.02;  ///< The share of the rows that each epoch changes.
  int epochs = 10;
  std::string only;  ///< "rows", "row-sums" or "sums", to leave out the others.
};
Figures sparse(Job& job, const SparseOptions& options);

/// Single checkouts of 16 to 512 bytes by Zipf's law, each chosen by the bytes of the last. One
/// stage only reads, one only writes into blocks that others write too, and the last mixes the two.
struct WalkOptions {
  uint64_t seed = 1;
  double array_over_cache = 1.8;
  uint64_t steps = 50'000;  ///< Of each thread.
  double writes = 0.05;     ///< The share of the steps that write.
  bool is_compressible = false;
};
Figures walk(Job& job, const WalkOptions& options);

/// Syncs that change few blocks of an array in which every extent is in use.
struct SyncOptions {
  uint64_t seed = 1;
  uint64_t blocks = 50'000;
  uint64_t changed = 1;
  int syncs = 500;
};
Figures sync(Job& job, const SyncOptions& options);

/// In each epoch all workers read the same 64 blocks, which one of them has just rewritten.
struct HotOptions {
  uint64_t seed = 1;
  int epochs = 10;
};
Figures hot(Job& job, const HotOptions& options);

/// Records of several sizes are written and read in several orders, singly and in batches.
struct PatternsOptions {
  uint64_t seed = 1;
  std::string only;  ///< Run the cases that have this in their name.
  double scale = 1;  ///< Multiplies the number of records in every case.
};
Figures patterns(Job& job, const PatternsOptions& options);

/// Pins, prefetched scans and rewrites compete with a reused set of blocks for a small cache.
struct PressureOptions {
  uint64_t seed = 1;
  int epochs = 200;
  // The fraction of each cache that is pinned throughout an epoch, and the fraction that is read
  // again and again.
  double pinned = 0.5;
  double reused = 0.25;
};
Figures pressure(Job& job, const PressureOptions& options);

}  // namespace epocharray::bench
