// The simulator's command line. `simulate --seed N` replays one seed and tells its story.
#include <fmt/format.h>
#include <sched.h>

#include <CLI/CLI.hpp>

#include "sim/job/campaign.h"
#include "sim/job/simulation.h"

namespace epocharray::sim {
namespace {

/// A campaign that never got to one of these has not tested it, whatever else it reports.
constexpr const char* kRarePaths[] = {"hedges_won",
                                      "sim.writes_cancelled",
                                      "sim.reads_beside_writes",
                                      "own_writes_read_back",
                                      "loads_restarted",
                                      "healed_blocks",
                                      "staged_blocks_restored",
                                      "suspect_disks",
                                      "fetches_not_here",
                                      "redirects",
                                      "neighbour_copies",
                                      "neighbour_file_reads",
                                      "neighbour_fetches_awaited",
                                      "neighbour_reads_in_vain",
                                      "relay_misses",
                                      "loads_for_children",
                                      "tree_misses",
                                      "owners_avoided",
                                      "recalls_delayed",
                                      "redelegations",
                                      "lock_aheads_recalled",
                                      "part_fetches",
                                      "parts_prefetched",
                                      "update_merges",
                                      "sim.accumulations_refused",
                                      "claims_locked_ahead",
                                      "claims_asked_ahead",
                                      "batches_withdrawn",
                                      "neighbourhood_lock_aheads",
                                      "log_pages_read",
                                      "frames_recalled",
                                      "claim_lists_asked",
                                      "tentative_waits",
                                      "claims_withdrawn",
                                      "overlaps",
                                      "kept_for_peers",
                                      "claim_blocks_read",
                                      "merges_with_base",
                                      "deltas_written",
                                      "deltas_joined",
                                      "blocks_compressed",
                                      "extents_moved",
                                      "extents_released",
                                      "calls_resent",
                                      "repeats_dropped",
                                      "blocks_held_back",
                                      "replicas_abandoned",
                                      "blocks_copied_for_moves",
                                      "moves_recalled",
                                      "blocks_invalidated",
                                      "requests_held",
                                      "requests_late",
                                      "steals",
                                      "waits_for_core",
                                      "fenced",
                                      "commits_learned_from_ledger",
                                      "prepares_dropped",
                                      "lease_waits",
                                      "frames_kept",
                                      "old_lease_waits",
                                      "snapshots_installed",
                                      "extents_repaired",
                                      "seals_reused",
                                      "exclusions",
                                      "join_requests",
                                      "machines_unreached",
                                      "generations_blocked",
                                      "checkpoints",
                                      "sim.reopenings",
                                      "sim.machines_drained",
                                      "sim.phases_replayed",
                                      "sim.phases_saved_despite_an_error",
                                      "sim.loops_resumed",
                                      "sim.loops_overtaken_in_an_iteration",
                                      "sim.inner_loops_unwound",
                                      "sim.creations_deferred",
                                      "sim.long_loops_entered_again",
                                      "sim.items_suspended",
                                      "sim.items_kept",
                                      "reads_during_syncs",
                                      "loads_held_for_commit",
                                      "sim.commits_undone",
                                      "sim.hits",
                                      "sim.checkouts_by_stale_workers",
                                      "sim.checkouts_held_across_aborts",
                                      "sim.torn_writes",
                                      "sim.exits_for_disk",
                                      "sim.out_of_disk_errors",
                                      "sim.jobs_ended_by_lost_data"};

unsigned available_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

int replay(Scenario scenario, bool quiet) {
  scenario.verbose = !quiet;
  fmt::print("{}\n", scenario.describe());
  const Report report = simulate(scenario);
  fmt::print("{} events, trace {:016x}: {}\n", report.counts.at("sim.events"), report.trace_hash,
             report.failed() ? report.failure : "passed");
  return report.failed() ? 1 : 0;
}

int search(const Campaign& campaign, bool quiet, bool require_rare_paths) {
  Totals totals = run_campaign(campaign);
  for (const auto& [name, count] : totals.counts) {
    if (!quiet) fmt::print("{:>12} {}\n", count, name);
  }
  for (const char* path : kRarePaths) {
    if (!require_rare_paths || totals.counts[path] > 0) continue;
    fmt::print("no seed reached {}\n", path);
    ++totals.failed;
  }
  fmt::print("seeds: {} passed, {} failed\n", totals.passed, totals.failed);
  return totals.failed > 0 ? 1 : 0;
}

}  // namespace
}  // namespace epocharray::sim

int main(int argc, char** argv) {
  namespace sim = epocharray::sim;
  CLI::App app("Runs the real workers under simulated faults, and checks the four promises.");
  sim::Campaign campaign{.seeds = 2000, .processes = sim::available_cores()};
  std::optional<uint64_t> seed;
  bool quiet = false;
  bool require_rare_paths = false;
  app.add_option("--seed", seed, "Replay this one seed");
  app.add_option("--first", campaign.first_seed, "The first seed to run");
  app.add_option("--seeds", campaign.seeds, "How many to run");
  app.add_option("--processes", campaign.processes, "How many at once")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", campaign.max_failures, "Stop after this many");
  app.add_flag("--checkpoints", campaign.takes_checkpoints, "Jobs take them, and each is audited");
  app.add_flag("--quiet", quiet, "Print only the verdicts");
  app.add_flag("--require-rare-paths", require_rare_paths, "Fail if one was never reached");
  CLI11_PARSE(app, argc, argv);
  return seed ? sim::replay(campaign.scenario_of(*seed), quiet)
              : sim::search(campaign, quiet, require_rare_paths);
}
