// A job's part in the heads of its folder of checkpoints (checkpoint/format/heads.h).
#pragma once

#include "checkpoint/format/heads.h"
#include "checkpoint/member.h"

namespace epocharray::checkpoint {

/// Lives for one generation. The ledger has the number of the head that the job holds, so a
/// failover does not need the folder. A new job, and a new ledger, take the next head in rounds:
///
/// 1. The root reads the last head, and chooses between the store and a checkpoint.
/// 2. All members have answered since, so no later opening of this store had taken effect when it
///    read. The root adds the next head. If that number is taken, they begin again.
/// 3. If the folder is new to the store, every member's disk has recorded it.
class HeadKeeper {
 public:
  explicit HeadKeeper(Member& member) : member_(member) {}

  /// Every member calls this before its first attempt. Returns the plan of `choose_start`,
  /// without its saved phases.
  Task<Part> take(const wire::LedgerRecord& record);
  /// Collective. Returns those.
  Task<std::string> share_saved_phases();

 private:
  /// A head that the job means to add.
  struct Claim {
    SharedFolder* folder = nullptr;
    Head last;
    Head next;
    uint64_t next_sequence = 0;  ///< Of the folder's checkpoints, when the job chose.
  };

  // The root's steps.
  Task<> consult(Part& plan);
  Task<> choose(const Head& head, Part& plan);
  Task<> consult_recorded_folder(const Head& given, const Part& plan);
  Task<> name_run(Claim& claim, const Part& plan);
  Task<> add_heads(Part& outcome);

  Member& member_;
  std::unique_ptr<SharedFolder> recorded_;
  /// That in --checkpoint comes last.
  std::vector<Claim> claims_;
  std::string folder_to_record_;
  std::string saved_phases_;
};

/// For the root, before a checkpoint: returns the head that the job holds in its --checkpoint, and
/// makes it again if that folder has been emptied. Throws UsageError if another head has followed.
Task<Head> check_holds_head(Member& member);

/// For the root, once the last checkpoint has a commit after which this generation makes none. If
/// the first step throws, the job still holds its head. If the second does, it is EpochAborted.
Task<> draft_closed_head(Member& member, std::string& draft);
Task<> close_head(Member& member, std::string draft);

/// A folder's error would otherwise be retried, as a fault of this worker.
Task<> unavailable_on_error(Task<> step);

}  // namespace epocharray::checkpoint
