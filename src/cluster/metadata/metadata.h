// All that a commit consists of besides the blocks. Every worker has the same copy.
#pragma once

#include <functional>
#include <set>

#include "cluster/metadata/catalogue.h"
#include "cluster/metadata/saved_phases.h"
#include "cluster/ownership/derived_extents.h"
#include "cluster/ownership/ownership_map.h"

namespace epocharray {

/// The names of the parameters that the library declares begin with one of these. The first, alone,
/// has a commit forget all code that was saved before.
constexpr char kOfCode[] = "\tcode ";
constexpr char kOfOutput[] = "\toutput ";

/// The calls that read encoded bytes or deltas throw Malformed.
class Metadata {
 public:
  explicit Metadata(uint32_t block_bytes, std::string_view snapshot = {});
  std::string snapshot() const;

  uint32_t block_bytes() const { return block_bytes_; }
  const OwnershipMap& map() const { return map_; }
  const Catalogue& catalogue() const { return catalogue_; }
  const DerivedExtents& derived() const { return derived_; }
  /// For a checkpoint, which may come between the loss of derived extents and the next commit.
  /// Throws DataUnavailable if that checkpoint would depend on an input outside the store.
  void note_lost(const std::string& extents);
  /// The catalogue for anybody but the run: without the derived arrays that its end has dropped.
  Catalogue shown_catalogue() const;

  /// The copy of the ledger's record, which as a rule changes between commits and not by a delta.
  const wire::LedgerCopy& ledger() const { return ledger_; }
  void set_ledger(wire::LedgerCopy copy) { ledger_ = std::move(copy); }

  /// Its epoch is 0 unless the store was restored from a checkpoint.
  const wire::Origin& origin() const { return origin_; }

  /// The run that made the commit. Its end is no commit, and is noted apart.
  const wire::Run& run() const { return run_; }
  void finish_run() { run_.set_state(wire::Run::FINISHED); }
  /// For a checkpoint, since only the launchers see a program's last lines.
  void set_run_succeeded(bool has_succeeded) { run_.set_has_succeeded(has_succeeded); }

  /// The earlier commits since which every commit has skipped repairs, and so changed no block. A
  /// disk that was away meanwhile has all that it should have, and may hold the second copy.
  const std::vector<wire::CommitId>& same_blocks_as() const { return same_blocks_as_; }

  /// The catalogue that a replay of `run` starts from, and the phases that it skips. A run that has
  /// saved neither a phase nor a sync of its own starts from the present catalogue.
  const Catalogue& catalogue_at_start_of(uint64_t run) const {
    return run == run_.id() ? catalogue_at_run_start_ : catalogue_;
  }
  uint64_t phases_saved_by(uint64_t run) const { return run == run_.id() ? phases_.count() : 0; }
  /// For a guest, with those of the run beside it.
  size_t bytes_saved_by(uint64_t run) const;
  wire::Outcome saved_phase(uint64_t ordinal) const { return phases_.at(ordinal); }
  /// The value that the run has saved (Job::parameter), or null.
  const std::string* parameter_of(uint64_t run, const std::string& name) const;
  /// Those whose names begin with `prefix`, by the rest of their names.
  std::map<std::string, std::string> parameters_under(uint64_t run,
                                                      const std::string& prefix) const;
  /// The edits with which a program that calls `sync` itself began the run.
  std::vector<wire::Edit> setup_saved_by(uint64_t run) const {
    return run == run_.id() ? setup_ : std::vector<wire::Edit>();
  }
  /// Whether it has saved a setup, if only an empty one.
  bool has_setup_of(uint64_t run) const { return run == run_.id() && has_setup_; }
  /// The catalogue that the phase of this ordinal began with, if that is not what the phase before
  /// it left: `epocharray drop` changes a store between two phases of a run.
  const Catalogue* catalogue_changed_before(uint64_t ordinal) const;

  /// A *guest* is a job that commits scratch beside the run, which stays as it is (guest.cc). This
  /// gives the catalogue and phases of the guest `run`, or null unless it made the last commit.
  const Metadata* guest(uint64_t run) const;
  /// The generations of the phases that it had ended before its first commit (UnsavedPhases).
  const std::vector<uint64_t>& generations_before_guest() const { return guest_generations_; }
  /// The commits that `run`'s program does not see: those of guests since it began, those of
  /// visits if it calls `sync` itself, and all that only began a run.
  uint64_t commits_hidden_from(uint64_t run) const {
    return beginnings_ + (run == run_.id() ? guest_commits_ : 0);
  }
  /// The number by which users know this commit, which made `epoch`. One that only began a run
  /// has the number of the commit before, as it has for programs.
  uint64_t shown_epoch(uint64_t epoch) const { return epoch - beginnings_; }
  /// Whether an operator has dropped an array of that name since `run` began, and it is still gone.
  bool was_dropped_under(uint64_t run, std::string_view name) const {
    return run == run_.id() && dropped_by_visits_.contains(name);
  }
  bool was_written_by(uint64_t run, ArrayId array) const {
    return run == run_.id() && written_by_run_.contains(array);
  }

  /// Visits the changes that `delta` would make to the map. Those are its moves, except any beyond
  /// the end of an array, and the release of all extents that it removes by shrinking or dropping
  /// an array, or an earlier guest's scratch. An extent is visited at most once.
  using Visit = std::function<void(PlacedRange)>;
  void for_each_move(const wire::Delta& delta, const Visit& visit) const;

  void apply(const wire::Delta& delta);

 private:
  using Ends = std::map<ArrayId, ExtentId>;
  void for_each_placement(std::string_view list, const Ends& new_ends, const Visit& visit) const;
  void save_phase(wire::Outcome outcome);
  void take_in(const wire::Derived& derived);
  void save_sync(const wire::Outcome& outcome);
  void apply_for_run(const wire::Delta& delta);
  void note_drops(const wire::Delta& delta);
  void apply_for_guest(const wire::Delta& delta);
  void replace_run_by_guest();
  void restore_guest(const wire::UnsavedPhases& saved);
  std::set<ArrayId> scratch_dropped_by(const wire::Delta& delta) const;
  void drop_scratch(const std::set<ArrayId>& arrays);

  uint32_t block_bytes_;
  OwnershipMap map_;
  Catalogue catalogue_;
  DerivedExtents derived_;
  wire::Run run_;
  Catalogue catalogue_at_run_start_;
  SavedPhases phases_;
  std::map<std::string, std::string> parameters_;
  std::vector<wire::Edit> setup_;
  bool has_setup_ = false;
  std::map<uint64_t, Catalogue> between_phases_;  // By the ordinal of the next phase.
  wire::LedgerCopy ledger_;
  wire::Origin origin_;
  std::vector<wire::CommitId> same_blocks_as_;
  std::vector<Metadata> guest_;  // One at most. Its map is empty.
  std::vector<uint64_t> guest_generations_;
  uint64_t guest_commits_ = 0;
  uint64_t beginnings_ = 0;
  std::set<std::string, std::less<>> dropped_by_visits_;
  std::set<ArrayId> written_by_run_;
  std::set<ArrayId> scratch_;  // The arrays that guests have made.
};

}  // namespace epocharray
