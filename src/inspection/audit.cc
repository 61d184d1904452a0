#include "inspection/audit.h"

#include <fmt/format.h>

#include <set>

#include "base/run_list.h"
#include "commit/commit_plan.h"
#include "epocharray/errors.hpp"
#include "inspection/disk_audit.h"
#include "inspection/in_parallel.h"
#include "inspection/lost_records.h"
#include "inspection/visit.h"
#include "launcher/link/store_folder.h"
#include "ledger/record/transitions.h"
#include "rpc/roster.h"

namespace epocharray {
namespace {

/// How many numbers a run list has.
uint64_t size_of(std::string_view list) {
  uint64_t size = 0;
  for (RunReader runs(list); runs.peek(); runs.skip_to(runs.peek()->end)) {
    size += runs.peek()->end - runs.peek()->begin;
  }
  return size;
}

/// Counts what the audits found, and compares the two replicas of each extent.
class Comparison {
 public:
  Comparison(const LastCommit& commit, const std::vector<DiskAudit>& audits)
      : commit_(commit), roster_(commit.ledger) {
    for (const DiskAudit& audit : audits) audits_[audit.worker] = &audit;
    for (const DiskAudit& audit : audits) add(audit);
    commit.metadata.map().for_each([this](ExtentId extent, Placement placement) {
      if (commit_.metadata.derived().includes(extent)) return;
      if (commit_.ledger.copies() == 1 || spans_two_machines(placement)) return;
      ++on_one_machine_;
      add_problem(describe(raw(block_at(extent, 0)), kExtentBlocks) + " is on one machine only");
    });
  }

  /// A run list of the blocks that have no sound copy.
  std::string lost_blocks() const {
    RunWriter lost;
    RunReader spare(spare_extents_);
    for_each_in(unsound_everywhere_, [&](uint64_t block, uint32_t) {
      const ExtentId extent = extent_of(BlockId{block});
      if (!spare.contains(raw(extent)) && !commit_.metadata.derived().includes(extent))
        lost.add(block);
    });
    return lost.finish();
  }

  Findings findings() const {
    const DerivedExtents& derived = commit_.metadata.derived();
    const std::string lost = lost_blocks();
    return {{"ok", problems_.empty()},
            {"epoch", commit_.metadata.shown_epoch(commit_.ledger.commit_epoch())},
            {"copies", commit_.ledger.copies()},
            {"disks", audits_.size()},
            {"block_copies_read", blocks_read_},
            {"corrupt_copies", corrupt_},
            {"missing_extent_copies", missing_},
            {"extents_on_one_machine", on_one_machine_},
            {"derived_extents", derived.are_dropped() ? 0 : size_of(derived.checksums())},
            {"derived_extents_to_remake", derived.are_dropped() ? 0 : size_of(derived_to_remake())},
            {"relies_on_input",
             commit_.metadata.shown_catalogue().made_from(Catalogue::kInput) != nullptr},
            {"disagreeing_pairs", disagreeing_},
            {"blocks_without_a_sound_copy", size_of(lost)},
            {"lost", list_lost_records(lost, commit_.metadata)},
            {"problems", problems_}};
  }

 private:
  void add(const DiskAudit& audit) {
    const std::string who = roster_.describe(audit.worker);
    const uint64_t missing = size_of(audit.missing_extents);
    blocks_read_ += audit.blocks_read;
    corrupt_ += size_of(audit.corrupt_blocks);
    missing_ += missing;
    if (missing > 0) {
      add_problem(fmt::format("the disk of {} lacks {} extents{}{}", who, missing,
                              audit.trouble.empty() ? "" : ": ", audit.trouble));
    }
    for (RunReader runs(audit.corrupt_blocks); runs.peek(); runs.skip_to(runs.peek()->end)) {
      const Run run = *runs.peek();
      add_problem(describe(run.begin, run.end - run.begin) + " is corrupt at " + who);
    }
    note_unsound(merge_runs(audit.corrupt_blocks, blocks_of(audit.missing_extents)));
    if (!audit.spare_extents.empty())
      spare_extents_ = merge_runs(spare_extents_, audit.spare_extents);
    compare_with_backups(audit);
  }

  /// A block has no sound copy left once each of its replicas has found it unsound.
  void note_unsound(const std::string& blocks) {
    if (blocks.empty()) return;
    RunWriter everywhere;
    RunReader earlier(unsound_somewhere_);
    for_each_in(blocks, [&](uint64_t block, uint32_t) {
      const Placement placement = commit_.metadata.map().at(extent_of(BlockId{block}));
      if (placement.backup == WorkerId::none || earlier.contains(block)) everywhere.add(block);
    });
    unsound_everywhere_ = merge_runs(unsound_everywhere_, everywhere.finish());
    unsound_somewhere_ = merge_runs(unsound_somewhere_, blocks);
  }

  void compare_with_backups(const DiskAudit& audit) {
    for (const auto& [packed, digest] : audit.digests) {
      const Placement placement = Placement::unpack(packed);
      if (placement.owner != audit.worker || placement.backup == WorkerId::none) continue;
      const DiskAudit& backup = *audits_.at(placement.backup);
      if (!audit.missing_extents.empty() || !backup.missing_extents.empty()) continue;
      // The manifest has no checksum of the whole of a block that has deltas.
      if (!audit.corrupt_blocks.empty() || !backup.corrupt_blocks.empty()) continue;
      if (backup.digests.at(packed) == digest) continue;
      ++disagreeing_;
      add_problem(fmt::format("{} and {} hold different bytes for some block",
                              roster_.describe(audit.worker), roster_.describe(backup.worker)));
    }
  }

  std::string derived_to_remake() const {
    RunWriter unsound;
    std::optional<ExtentId> last;
    for_each_in(unsound_everywhere_, [&](uint64_t block, uint32_t) {
      const ExtentId extent = extent_of(BlockId{block});
      if (std::exchange(last, extent) != extent && commit_.metadata.derived().includes(extent)) {
        unsound.add(raw(extent));
      }
    });
    return merge_runs(commit_.metadata.derived().lost(), unsound.finish());
  }

  bool spans_two_machines(Placement placement) const {
    return placement.backup != WorkerId::none &&
           roster_.machine_name(placement.owner) != roster_.machine_name(placement.backup);
  }

  std::string describe(uint64_t first_block, uint64_t count) const {
    return describe_blocks(commit_.metadata.catalogue(), commit_.ledger.block_bytes(),
                           BlockId{first_block}, BlockId{first_block + count});
  }

  void add_problem(std::string problem) {
    if (problems_.size() < kMaxProblemsNamed) problems_.push_back(std::move(problem));
  }

  const LastCommit& commit_;
  const Roster roster_;
  std::map<WorkerId, const DiskAudit*> audits_;
  uint64_t blocks_read_ = 0;
  uint64_t corrupt_ = 0;
  uint64_t missing_ = 0;
  uint64_t on_one_machine_ = 0;
  uint64_t disagreeing_ = 0;
  // Run lists: two of blocks, and one of extents.
  std::string unsound_somewhere_;
  std::string unsound_everywhere_;
  std::string spare_extents_;
  std::vector<std::string> problems_;
};

DiskAudit audit_own_disk(const Settings& worker, const LastCommit& commit) {
  DiskAudit audit =
      audit_disk(worker.data_folder, id_of(*find_member(commit.ledger, worker.name)), commit);
  // With one copy, or with the other on a lost machine, there is nothing to compare.
  const Roster roster(commit.ledger);
  std::erase_if(audit.digests, [&](const auto& entry) {
    return !roster.contains(Placement::unpack(entry.first).other_than(audit.worker));
  });
  return audit;
}

/// Adds to the findings what the workers have counted.
void add_counts(Findings& findings, const Job& job, const Settings& worker) {
  wire::Reduction mine;
  mine.set_name("the counts of repairs");
  mine.add_integers(worker.shared_disk);
  for (const char* name : {"healed_blocks", "extents_repaired"}) {
    mine.add_integers(static_cast<int64_t>(job.counters()[name]));
  }
  const wire::Reduction all = reduce_now(std::move(mine));
  findings["shared_disk"] = all.integers(0) > 0;
  findings["corrupt_copies_replaced"] = all.integers(1);
  findings["extent_copies_rebuilt"] = all.integers(2);
}

/// A replica that reads a corrupt block of its own replaces it from the other copy.
void read_to_heal(Job& job, const Catalogue& catalogue, std::string_view blocks) {
  for_each_in(blocks, [&](uint64_t number, uint32_t) {
    const BlockId block{number};
    const wire::Array& entry = *catalogue.find(array_of(block));
    const RawArray array = job.open(entry.name(), entry.type());
    try {
      array.read(array.block_of(index_in_array(block) * array.records_per_block()));
    } catch (const DataUnavailable&) {
      // It stays corrupt, and the second audit will say so.
    }
  });
}

/// The map still names the workers of a lost machine if their copies could not be rebuilt.
std::vector<DiskAudit> with_absent_workers(const LastCommit& commit,
                                           std::vector<DiskAudit> audits) {
  std::set<WorkerId> audited{WorkerId::none};
  for (const DiskAudit& audit : audits) audited.insert(audit.worker);
  std::map<WorkerId, RunWriter> absent;
  commit.metadata.map().for_each([&](ExtentId extent, Placement placement) {
    for (const WorkerId worker : {placement.owner, placement.backup}) {
      if (!audited.contains(worker)) absent[worker].add(raw(extent));
    }
  });
  for (auto& [worker, extents] : absent) {
    audits.push_back(
        {.worker = worker,
         .trouble = "it is not in the job, and the others have no room for them, or no copy",
         .missing_extents = extents.finish()});
  }
  return audits;
}

std::vector<DiskAudit> audits_of_all(DiskAudit own, const LastCommit& commit) {
  return exchange_audits(std::move(own), commit.ledger.identities_size(),
                         commit.ledger.members_size(), reduce_now);
}

}  // namespace

Findings list_lost_records(std::string_view blocks, const Metadata& metadata) {
  Findings ranges = Findings::array();
  for (const LostRange& lost : rows_in(blocks, metadata)) {
    ranges.push_back({{"array", lost.array}, {"begin", lost.rows.begin}, {"end", lost.rows.end}});
    if (lost.rows.is_chunked) ranges.back()["in_part"] = true;
  }
  return ranges;
}

Findings findings_of(const LastCommit& commit, std::vector<DiskAudit> audits) {
  return Comparison(commit, with_absent_workers(commit, std::move(audits))).findings();
}

std::string find_lost_blocks(const Settings& worker, const LastCommit& commit) {
  DiskAudit own = audit_own_disk(worker, commit);
  // A member's disk is current. If it can't be read back, that is no proof that its copies are
  // lost.
  if (!own.trouble.empty()) {
    throw DataUnavailable(fmt::format("{} can't be checked: {}", worker.data_folder, own.trouble));
  }
  const std::vector<DiskAudit> audits = audits_of_all(std::move(own), commit);
  return Comparison(commit, with_absent_workers(commit, audits)).lost_blocks();
}

std::string format_findings(const Findings& findings) {
  const auto count = [&](const char* key) { return findings.value(key, uint64_t{0}); };
  std::string text;
  for (const std::string problem : findings["problems"]) text += problem + "\n";
  for (const Findings& lost : findings["lost"]) {
    const RowRange rows{lost["begin"], lost["end"], lost.contains("in_part")};
    text += fmt::format("no sound copy: {}\n",
                        describe(LostRange{.array = lost["array"], .rows = rows}));
  }
  if (findings.contains("checkpoint_files")) {
    return text + fmt::format("read {} blocks of the checkpoint of epoch {}: {}",
                              count("block_copies_read"), count("epoch"),
                              findings["ok"] ? "all are intact"
                                             : "it is damaged. `ls` shows the folder's others");
  }
  if (count("corrupt_copies_replaced") + count("extent_copies_rebuilt") > 0) {
    text += fmt::format("replaced {} corrupt copies of blocks, and rebuilt {} copies of extents\n",
                        count("corrupt_copies_replaced"), count("extent_copies_rebuilt"));
  }
  if (count("derived_extents") > 0) {
    text += fmt::format(
        "{} extents of derived arrays need no second copy, and a resume will remake {} of them\n",
        count("derived_extents"), count("derived_extents_to_remake"));
  }
  if (findings.value("relies_on_input", false))
    text += "the points are not saved yet: after a loss, their run reads its input again\n";
  text += fmt::format("read {} copies of blocks on {} disks: ", count("block_copies_read"),
                      count("disks"));
  if (findings["ok"] && findings.value("shared_disk", false) && count("copies") > 1) {
    return text + "every block has two intact copies, but on a disk that the hosts share";
  }
  if (findings["ok"]) {
    return text + (count("copies") == 1 ? "all are intact, but this store keeps only one copy"
                                        : "every block is intact on two machines");
  }
  if (const uint64_t lost = count("blocks_without_a_sound_copy"); lost > 0) {
    return text + fmt::format(
                      "{} blocks have NO sound copy here. If no missing disk can be brought back, "
                      "`drop` removes their arrays, and `drop --lost` only those records",
                      lost);
  }
  return text + (count("disagreeing_pairs") > 0
                     ? "some copies differ, and nothing says which is right"
                     : "every block has a sound copy, from which --repair can mend the other");
}

Findings audit_folder(const std::filesystem::path& store_folder) {
  const Descriptor lock = keep_jobs_out_of(store_folder);
  const LastCommit commit = last_commit_in(store_folder);
  require_a_commit(commit.ledger.commit_epoch(), store_folder);
  const auto& identities = commit.ledger.identities();
  std::vector<DiskAudit> audits(identities.size());
  in_parallel(audits.size(), kDiskThreads, [&](size_t place) {
    const std::string& name = identities[static_cast<int>(place)].name();
    audits[place] = audit_disk(data_folder_of(store_folder, name),
                               WorkerId{static_cast<uint16_t>(place + 1)}, commit);
  });
  return findings_of(commit, audits);
}

Findings audit_as_worker(const Settings& worker, bool repair) {
  Findings findings;
  visit_store(worker, [&](Job& job) {
    if (wait_for_repairs()) job.sync();
    LastCommit commit = last_commit_seen_by(worker);
    DiskAudit audit = audit_own_disk(worker, commit);
    if (repair) {
      give_up_corrupt_derived(audit.corrupt_blocks);
      read_to_heal(job, commit.metadata.catalogue(), audit.corrupt_blocks);
      job.sync();
      commit = last_commit_seen_by(worker);
      if (!audit.corrupt_blocks.empty()) audit = audit_own_disk(worker, commit);
    }
    findings = findings_of(commit, audits_of_all(std::move(audit), commit));
    add_counts(findings, job, worker);
  });
  return findings;
}

}  // namespace epocharray
