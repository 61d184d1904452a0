// What the two workloads share.
#pragma once

#include <bit>
#include <random>

#include "calls.h"

namespace outside {

namespace fs = std::filesystem;
inline constexpr int64_t kMillisecond = 1'000'000;

struct Settings {
  fs::path folder;
  uint64_t big_bytes;
  std::string run;
  std::vector<std::byte> pool;  // What is written. Only its second half can be compressed.
};

class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}
  uint64_t Below(uint64_t limit) { return engine_() % limit; }
  bool OneIn(uint64_t n) { return Below(n) == 0; }
  // From 1 to `most`, with every magnitude alike.
  uint64_t Size(uint64_t most) {
    return 1 + Below(std::max(1UL, most >> Below(std::bit_width(most))));
  }

 private:
  std::mt19937_64 engine_;
};

inline const char* Machine() { return std::getenv("EPOCHARRAY_MACHINE"); }

// The workload of passes.cc. It returns after the driver has asked it to stop.
void RunPasses(ea::Job& job, const Settings& settings, const Log& outcomes);

}  // namespace outside
