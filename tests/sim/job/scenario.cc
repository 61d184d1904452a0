#include "sim/job/scenario.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <numeric>

namespace epocharray::sim {

using namespace std::chrono_literals;

namespace {

uint64_t draw_workers(Random& random) {
  const uint64_t per_mille = random.below(1000);
  if (per_mille < 2) return random.pick({random.between(100, 400), uint64_t{400}});
  if (per_mille < 20) return random.between(25, 80);
  if (per_mille < 150) return random.between(9, 24);
  return random.between(3, 8);
}

std::vector<int> draw_machines(Random& random) {
  const uint64_t workers = draw_workers(random);
  const uint64_t many = random.percent(50) ? workers : std::min<uint64_t>(workers, 6);
  std::vector<int> machines(random.percent(4) ? 2 : random.between(3, many), 1);
  for (uint64_t placed = machines.size(); placed < workers; ++placed) ++random.pick(machines);
  return machines;
}

Severity draw_severity(Random& random) {
  const uint64_t percent = random.below(100);
  if (percent < 8) return Severity::none;
  if (percent < 18) return Severity::slowness;
  if (percent < 78) return Severity::survivable;
  return percent < 90 ? Severity::rot : Severity::disaster;
}

}  // namespace

const char* name_of(Severity severity) {
  constexpr const char* kNames[] = {"none", "slowness", "survivable", "rot", "disaster"};
  return kNames[static_cast<int>(severity)];
}

Scenario Scenario::of_seed(uint64_t seed) {
  Random random(~seed);
  Scenario scenario;
  scenario.seed = seed;
  scenario.machines = draw_machines(random);
  scenario.cache_blocks = random.pick<uint64_t>({kMinCacheBlocks, kMinCacheBlocks, 48, 96, 200});
  scenario.manifest_log_bytes = random.pick<uint64_t>({1, 16 << 10, 256 << 10});
  scenario.failure_timeout = random.pick<Duration>({500ms, 500ms, 1s, 1s, 1s, 5s});
  scenario.network_latency = random.pick<Duration>({50us, 500us, 2ms});
  scenario.fabric.window_bytes = random.pick<size_t>({1, 16 << 10, 256 << 10});
  scenario.fabric.connections_per_traffic_class = random.pick<uint64_t>({1, 1, 3});
  scenario.fixed_ports = random.percent(50);
  scenario.phases = random.between(3, 7);
  scenario.array_extents = random.pick<uint64_t>({2, 4, 4, 8, 20});
  scenario.is_leisurely = random.percent(40);
  scenario.severity = draw_severity(random);
  scenario.faults = scenario.severity == Severity::none ? 0 : random.between(1, 8);
  scenario.last_fault_stays = scenario.severity == Severity::survivable && random.percent(30);
  scenario.claim_bytes = random.pick<uint64_t>({0, 4 << 10, scenario.claim_bytes});
  scenario.scrub_bytes_per_s =
      random.pick<uint64_t>({0, 50 * kBlockBytes, Settings().scrub_bytes_per_s});
  scenario.machine_sharing = random.percent(80);
  scenario.needs_quorums = random.percent(70);
  // Only a failure timeout that the user has chosen promises that a shorter pause aborts nothing.
  scenario.adapts_timeouts = random.percent(50) && scenario.severity != Severity::slowness;
  if (scenario.needs_quorums && random.percent(35)) {
    for (size_t machine = 0; machine < scenario.machines.size(); ++machine)
      scenario.racks += char('a' + (random.percent(70) ? machine % 3 : random.below(4)));
  }
  scenario.pools_ledger_calls = scenario.needs_quorums && scenario.seed % 3 == 0;
  return scenario;
}

int Scenario::workers() const { return std::accumulate(machines.begin(), machines.end(), 0); }

std::string Scenario::describe() const {
  return fmt::format(
      "{} workers on {} machines, caches of {} blocks, timeout {}, {} phases, {} faults ({})",
      workers(), machines.size(), cache_blocks,
      std::chrono::duration_cast<std::chrono::milliseconds>(failure_timeout), phases, faults,
      name_of(severity));
}

}  // namespace epocharray::sim
