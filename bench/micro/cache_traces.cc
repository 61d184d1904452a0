// The cache's miss rates on synthetic traces, from a cold start.
#include <fmt/format.h>

#include <cmath>
#include <random>

#include "unit/storage/cache/cache_user.h"

namespace epocharray {
namespace {

struct Step {
  enum Kind { counted_read, other_read, prefetch, hold };
  uint64_t block;
  Kind kind = counted_read;
};
struct Trace {
  std::string name;
  size_t frames;
  std::vector<Step> steps;
};

constexpr size_t kFrames = 2048;
constexpr size_t kReads = 1'000'000;

std::discrete_distribution<uint64_t> zipf_over(size_t blocks) {
  return {blocks, 0.5, blocks + 0.5, [](double rank) { return std::pow(rank, -0.99); }};
}

/// As `bench read`, over 2 GiB.
Trace zipf(size_t frames) {
  Trace trace{fmt::format("Zipf, {} frames", frames), frames};
  std::mt19937_64 random;
  auto rank = zipf_over(32768);
  while (trace.steps.size() < kReads) trace.steps.push_back({rank(random)});
  return trace;
}

/// As `bench pressure`, counting the reused quarter alone. The scan goes round a ring.
Trace pressure(size_t ring_caches) {
  constexpr uint64_t kSmall = 256;
  Trace trace{fmt::format("pressure, ring of {}", ring_caches), kSmall};
  const auto scanned = [&](uint64_t step) { return kSmall + step % (ring_caches * kSmall); };
  for (uint64_t block = kSmall / 2; block < kSmall; ++block) {
    trace.steps.push_back({block, Step::hold});
  }
  for (uint64_t step = 0; step < 200 * 2 * kSmall; ++step) {
    if (step % 8 == 0) trace.steps.push_back({step / 8 % (kSmall / 4)});
    trace.steps.push_back({scanned(step + 16), Step::prefetch});
    trace.steps.insert(trace.steps.end(), 2, {scanned(step), Step::other_read});
  }
  return trace;
}

/// As `bench mixed`: a window of half the cache that moves by a tenth, over Zipf traffic.
Trace window() {
  Trace trace{"window and Zipf", kFrames};
  std::mt19937_64 random;
  auto rank = zipf_over(16 * kFrames);
  for (size_t read = 0; read < kReads; ++read) {
    const uint64_t first = 16 * kFrames + read / 10'000 * (kFrames / 20);
    trace.steps.push_back({random() % 10 == 0 ? rank(random) : first + random() % (kFrames / 2)});
  }
  return trace;
}

Trace loop() {
  Trace trace{"loop of 1.8", kFrames};
  for (size_t read = 0; read < 20 * kFrames * 18 / 10; ++read) {
    trace.steps.push_back({read % (kFrames * 18 / 10)});
  }
  return trace;
}

/// As a tree code: each cell of a cube in Morton order, with its 26 neighbours.
Trace stencil(size_t frames) {
  Trace trace{fmt::format("Morton stencil, {} frames", frames), frames};
  constexpr int kBits = 5;
  constexpr uint64_t kSide = 1 << kBits;
  for (uint64_t code = 0; code < kSide * kSide * kSide; ++code) {
    std::array<uint64_t, 3> cell{};
    for (int bit = 0; bit < 3 * kBits; ++bit) cell[bit % 3] |= (code >> bit & 1) << bit / 3;
    for (uint64_t offset = 0; offset < 27; ++offset) {
      const auto [x, y, z] =
          std::array{cell[0] + offset % 3, cell[1] + offset / 3 % 3, cell[2] + offset / 9};
      trace.steps.push_back({(x * 2 * kSide + y) * 2 * kSide + z});
    }
  }
  return trace;
}

/// Working sets of three quarters of the cache, each used at random five times over and then left.
Trace phases() {
  Trace trace{"short phases", kFrames};
  std::mt19937_64 random;
  constexpr uint64_t kSet = kFrames * 3 / 4;
  for (size_t read = 0; read < kReads; ++read) {
    trace.steps.push_back({read / (5 * kSet) * kSet + random() % kSet});
  }
  return trace;
}

double miss_percent(const Trace& trace) {
  CacheUser user(trace.frames);
  double reads = 0;
  double misses = 0;
  for (const auto [block, kind] : trace.steps) {
    if (kind == Step::prefetch) user.prefetch(block);
    if (kind == Step::hold) user.hold(block);
    if (kind == Step::other_read) user.read(block);
    if (kind != Step::counted_read) continue;
    misses += user.read(block) ? 0 : 1;
    ++reads;
  }
  return 100 * misses / reads;
}

}  // namespace
}  // namespace epocharray

int main() {
  using namespace epocharray;
  for (const Trace& trace : {zipf(2048), zipf(6144), pressure(4), pressure(1000), window(), loop(),
                             stencil(256), stencil(1024), phases()}) {
    fmt::print("{:28} {:5.1f}% misses\n", trace.name, miss_percent(trace));
  }
}
