// The work of `epocharray bench read --pattern zipf`, for one client of another system.
#pragma once

#include <iostream>

#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/measure/latencies.h"
#include "bench/measure/stopwatch.h"

namespace epocharray::bench {

constexpr uint64_t kBlockWords = 8192;
constexpr uint64_t kBlocks = 32'768;
constexpr uint64_t kSeed = 1;

struct ClientFigures {
  double ops_per_s = 0;
  Latencies latencies;
};

/// `get(block)` returns the block's words, which need last only until the next call.
template <class Get>
ClientFigures zipf_reads(int client, Get get) {
  constexpr uint64_t kWordsVerified = 8;
  const Zipf zipf(kBlocks, kSeed);
  Random random(scramble(kSeed) + client);
  const auto run = [&](double seconds) {
    ClientFigures figures;
    const Stopwatch watch;
    double operations = 0;
    for (double before = 0; before < seconds; ++operations) {
      const uint64_t block = zipf(random);
      const uint64_t place = random() % (kBlockWords / kWordsVerified) * kWordsVerified;
      verify(get(block).subspan(place, kWordsVerified), kSeed, block * kBlockWords + place);
      const double now = watch.seconds();
      figures.latencies.record(now - std::exchange(before, now));
    }
    figures.ops_per_s = operations / watch.seconds();
    return figures;
  };
  run(ReadOptions().seconds / 2);
  return run(ReadOptions().seconds);
}

inline void print_total(std::span<const ClientFigures> clients) {
  ClientFigures total;
  for (const ClientFigures& client : clients) {
    total.ops_per_s += client.ops_per_s;
    total.latencies += client.latencies;
  }
  std::cout << Figures{{"ok", true},
                       {"ops_per_s", total.ops_per_s},
                       {"p50_us", total.latencies.quantile_seconds(0.5) * 1e6},
                       {"p99_us", total.latencies.quantile_seconds(0.99) * 1e6}}
            << '\n';
}

}  // namespace epocharray::bench
