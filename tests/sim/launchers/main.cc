// simulate_launchers --seeds 1000    runs that many seeds, and prints those that break a promise
// simulate_launchers --seed 17       runs one, and prints all that happens
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "sim/launchers/faults.h"

int main(int argc, char** argv) {
  CLI::App app("Runs the launchers' state machine against a model of etcd, under faults.");
  uint64_t first = 1, seeds = 1, max_failures = 10;
  CLI::Option* one = app.add_option("--seed", first, "Run this seed alone, with a log");
  app.add_option("--first", first, "The first seed")->excludes(one);
  app.add_option("--seeds", seeds, "How many")->excludes(one);
  app.add_option("--max-failures", max_failures, "Stop after so many");
  std::string only;
  app.add_option("--fault", only, "Inflict only this kind of fault");
  CLI11_PARSE(app, argc, argv);

  std::map<std::string, uint64_t> totals;
  uint64_t failures = 0;
  for (uint64_t seed = first; seed < first + seeds && failures < max_failures; ++seed) {
    const auto outcome = epocharray::sim::simulate_launchers(seed, one->count() != 0, only);
    for (const auto& [name, count] : outcome.counts) totals[name] += count;
    if (outcome.breach.empty()) continue;
    fmt::print("seed {}: {}\n", seed, outcome.breach);
    ++failures;
  }
  for (const auto& [name, count] : totals) fmt::print("{:>10} {}\n", count, name);
  return failures == 0 ? 0 : 1;
}
