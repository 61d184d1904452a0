// The model that a job is held against. It sees the ledger's true state and every program's calls,
// and shares no logic with the protocol.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/hash.h"
#include "base/interval_set.h"
#include "epocharray/checkout.hpp"
#include "epocharray/reductions.hpp"
#include "rpc/wire/convert.h"
#include "sim/job/report.h"

namespace epocharray::sim {

using Arrays = std::map<ArrayId, wire::Array>;

/// Which phase of which run a worker believes that it is in, and the command that it runs.
struct Place {
  uint64_t command = 0;
  uint64_t run = 0;
  uint64_t ordinal = 0;
  friend bool operator==(const Place&, const Place&) = default;
};

/// What the store must hold after one commit. Blocks that are not listed are zeros.
struct Commit {
  Stamp stamp;
  uint32_t copies = 2;
  Arrays arrays;
  std::map<BlockId, std::shared_ptr<const std::string>> blocks;
  /// Of the contributions to the sync that made it.
  int64_t sum = 0;
  /// The id of the store's incarnation that made it.
  uint64_t incarnation = 0;
  std::optional<std::string> attribute;
  /// Set if its phase saved a loop's state.
  std::optional<uint64_t> first_phase_of_loop;
  /// Of the sums of all other phases so far: what a program knows that has run each of them once.
  uint64_t digest = 0;
  /// What a long loop has yet to run.
  std::set<uint64_t> items_left;
  Place place;
  /// The earlier commits whose disks count as copies of this one.
  std::vector<Stamp> same_blocks_as;
};

inline uint64_t digest_after(uint64_t digest, int64_t sum) { return scramble(digest + sum + 1); }

/// What one worker's program has done in one attempt.
struct Uncommitted {
  struct Block {
    IntervalSet written;
    std::string bytes;  ///< The committed block, with the writes on top.
  };

  uint64_t incarnation;
  Stamp stamp;
  std::string worker;
  Arrays arrays;  ///< With its edits.
  std::map<BlockId, Block> blocks;
  /// What it has added to arrays that accumulate, whose elements are bytes.
  struct Update {
    Reduce how;
    BlockId block;
    uint32_t offset;
    std::string_view bytes;
  };
  std::vector<Update> updates;
  uint64_t loop_size = 0;
  bool is_in_long_loop = false;
  std::vector<uint64_t> items_run;
  std::optional<std::string> attribute;
  std::optional<uint64_t> first_phase_of_loop;
  std::optional<int64_t> contribution;  ///< Once it has called sync.
  Place place;                          ///< Likewise.
};

/// One call that claims records: a write checkout, a batch, a put or a discard.
struct ClaimRecord {
  enum class State { pending, granted, refused };
  const Uncommitted* uncommitted;
  ArrayId array;
  std::vector<Range> ranges;
  State state = State::pending;
};

/// Whatever breaks a promise goes to the report. Each Uncommitted and ClaimRecord that the oracle
/// returns lasts as long as the oracle.
class Oracle {
 public:
  Oracle(Report& report, bool may_skip_repairs)
      : report_(report), may_skip_repairs_(may_skip_repairs), commits_(1) {}

  /// Call it at each swap. True if that was a commit.
  bool observe(const wire::LedgerRecord& record);
  /// Call it with the first record of a ledger that was made from the disks. That may undo the last
  /// commit, if no program has been told of it.
  void observe_reopening(const wire::LedgerRecord& record);
  /// The ledger's first commit will be the restore of one of that job's.
  void allow_restore_from(const Oracle& earlier) { restorable_ = earlier.commits_; }
  const wire::LedgerRecord& ledger() const { return ledger_; }
  const Commit& last_commit() const { return commits_.back(); }
  const Commit& commit_at(Epoch epoch) const { return commits_.at(raw(epoch)); }
  /// The last commit that some program has got to, by a sync or a recovery.
  const Commit& last_seen_commit() const { return commit_at(last_seen_); }
  bool has_any_program_run() const { return !attempts_.empty(); }
  bool has_committed(const Uncommitted& uncommitted) const;
  /// The phase whose outcome a replay must get at that ordinal, when so many are saved.
  uint64_t phase_in_place_of(uint64_t ordinal, uint64_t saved) const;

  Uncommitted& begin(uint64_t incarnation, Stamp stamp, const std::string& worker);

  /// Promise 2: the block as the program that made these uncommitted writes must see it.
  std::string_view expected(const Uncommitted& uncommitted, BlockId block) const;
  void wrote(Uncommitted& uncommitted, BlockId block, uint32_t offset,
             std::string_view bytes) const;

  /// Promise 3.
  ClaimRecord& claiming(const Uncommitted& uncommitted, ArrayId array, std::vector<Range> ranges);
  void granted(ClaimRecord& claim);
  void refused(ClaimRecord& claim);

  /// Whether any worker has tried to write the array in the attempt of `uncommitted`.
  bool is_claimed(const Uncommitted& uncommitted, ArrayId array) const;

  /// Promise 4: a program was told that its attempt will never commit.
  void aborted(const Uncommitted& uncommitted);

 private:
  struct Attempt {
    std::deque<Uncommitted> uncommitted_writes;
    std::deque<ClaimRecord> claims;
    std::string told_aborted;  ///< A worker that was.
  };

  /// Stamps can repeat in another incarnation.
  using AttemptId = std::pair<uint64_t, Stamp>;
  static AttemptId id_of(const Uncommitted& uncommitted) {
    return {uncommitted.incarnation, uncommitted.stamp};
  }

  const ClaimRecord* rival_of(const ClaimRecord& claim, ClaimRecord::State state) const;
  void check_attempt(const Attempt& attempt);
  void check_saved_run();
  Place check_place(const Attempt& attempt);
  std::set<uint64_t> items_left_after(const Attempt& attempt);
  Commit merge(const Attempt& attempt) const;

  Report& report_;
  const bool may_skip_repairs_;
  wire::LedgerRecord ledger_;
  std::deque<Commit> commits_;  // By epoch.
  std::deque<Commit> restorable_;
  std::map<AttemptId, Attempt> attempts_;
  Epoch last_seen_{};
  /// What a reopening has undone. Until a program runs, the next reopening may still choose it.
  std::optional<Commit> undone_;
  /// By incarnation: the first epoch that a reopening has taken from it.
  std::map<uint64_t, Epoch> undone_from_;
};

/// Calls `visit(block, bytes)` for each block that the records touch.
void for_each_block(const wire::Array& array, Range range,
                    const std::function<void(BlockId, Interval)>& visit);
std::string describe(BlockId block);
std::string_view zero_block();

}  // namespace epocharray::sim
