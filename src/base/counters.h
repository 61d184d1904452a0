// What a worker counts: its traffic, and the rare paths that tests must prove they reached.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

namespace epocharray {

// docs/reference.md says what each one counts.
// clang-format off
#define EA_COUNTERS(X)                                                                            \
  /* Reading */                                                                                   \
  X(read_misses) X(loads) X(read_hits_on_loop) X(disk_reads) X(peer_fetches) X(part_fetches)      \
  X(part_bytes_fetched) X(prefetches) X(hedges) X(hedges_won) X(owners_avoided) X(slow_parts)     \
  X(own_writes_read_back) X(loads_restarted) X(corrupt_blocks) X(healed_blocks)                   \
  X(fetches_not_here) X(third_copies_asked) X(staged_blocks_restored) X(parts_prefetched)         \
  /* Sharing within a machine */                                                                  \
  X(max_neighbours) X(neighbour_copies) X(neighbour_file_reads) X(neighbour_fetches_awaited)      \
  X(neighbour_reads_in_vain)                                                                      \
  /* Serving */                                                                                   \
  X(blocks_sent) X(max_copies_sent) X(redirects) X(relay_misses) X(kept_for_peers) X(stampedes)   \
  X(tree_fetches) X(tree_misses) X(loads_for_children)                                            \
  /* Claims */                                                                                    \
  X(write_checkouts) X(claim_round_trips) X(recalls) X(recalls_delayed) X(redelegations)          \
  X(tentative_waits) X(claims_withdrawn) X(overlaps) X(claim_sweeps) X(claim_blocks_spilled)      \
  X(claim_blocks_read) X(claim_wait_ns) X(lock_aheads) X(lock_aheads_recalled) X(claims_locked_ahead)              \
  /* Writing */                                                                                   \
  X(blocks_flushed) X(bytes_flushed) X(disk_writes) X(merges_with_base) X(parts_logged)          \
  X(extents_moved) X(extents_released) X(peak_disk_bytes) X(prepared_disk_bytes) X(part_messages) \
  X(extents_placed) \
  X(parts_remade) \
  X(backups_placed) \
  X(backup_hints_ignored) \
  X(log_pages_read) X(log_runs_spilled) X(frames_borrowed) X(frames_recalled)                     \
  X(records_scattered) X(batches_withdrawn) X(claim_lists_asked) X(claims_asked_ahead) X(neighbourhood_lock_aheads)           \
  X(updates_sent) X(update_blocks_spilled) X(update_merges) X(network_bytes)                      \
  X(network_bytes_between_machines)                                                               \
  /* The disk, and compression */                                                                 \
  X(disk_bytes_read) X(disk_bytes_written) X(blocks_compressed) X(bytes_fetched)                  \
  X(page_reads) X(deltas_written) X(deltas_joined) X(unmerged_bytes) X(line_hits)                 \
  /* Checkpoints */                                                                               \
  X(checkpoint_bytes_written) X(checkpoint_bytes_restored) X(checkpoint_wait_us)                  \
  /* Scrubbing */                                                                                 \
  X(scrubbed_bytes) X(scrub_passes) X(corrupt_manifests)                                          \
  /* Sync */                                                                                      \
  X(syncs) X(tree_neighbours) X(sync_link_bytes) X(blocks_invalidated) X(requests_held)           \
  X(requests_late) X(sync_drain_us) X(sync_prepare_us) X(sync_commit_us) X(sync_ledger_us)        \
  X(sync_confirm_us) X(steals) X(waits_for_core) X(items_from_other_machines) X(checkpoints)                        \
  X(reads_during_syncs) X(loads_held_for_commit) X(ledger_calls) X(fsyncs)                        \
  /* Slow connections and replicas */                                                             \
  X(connections_replaced) X(calls_resent) X(repeats_dropped) X(blocks_held_back)                  \
  X(replicas_abandoned) X(blocks_copied_for_moves) X(moves_recalled) X(late_writes_refused)       \
  /* Slow machines */                                                                             \
  X(bytes_served_to_machines) X(machines_found_slow) X(slow_machines_removed)                     \
  /* Failure */                                                                                   \
  X(aborts) X(fenced) X(commits_learned_from_ledger) X(prepares_dropped) X(lease_waits)           \
  X(early_suspicions) X(false_alarms) X(leases_lengthened)                                        \
  X(old_lease_waits) X(snapshots_installed) X(extents_repaired) X(max_repair_ms) X(seals_reused)   \
  X(exclusions) X(join_requests) X(liveness_probes_unanswered) X(generations_joined) X(generations_blocked)   \
  X(machines_unreached) X(frames_kept) X(suspect_disks) X(items_kept) X(items_handed_back)
// clang-format on

enum class Counter {
#define EA_ENUMERATOR(name) name,
  EA_COUNTERS(EA_ENUMERATOR)
#undef EA_ENUMERATOR
      end
};

/// Not thread-safe: a worker uses its counters only on the loop.
class Counters {
 public:
  void add(Counter counter, uint64_t amount = 1) {
    values_[static_cast<size_t>(counter)] += amount;
  }
  void set(Counter counter, uint64_t value) { values_[static_cast<size_t>(counter)] = value; }
  void raise_to(Counter counter, uint64_t value) {
    if (value > (*this)[counter]) values_[static_cast<size_t>(counter)] = value;
  }
  uint64_t operator[](Counter counter) const { return values_[static_cast<size_t>(counter)]; }

  std::map<std::string, uint64_t> by_name() const;

 private:
  std::array<uint64_t, static_cast<size_t>(Counter::end)> values_{};
};

}  // namespace epocharray
