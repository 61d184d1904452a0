#include "sim/job/oracle.h"

#include <fmt/format.h>

#include <algorithm>

#include "sim/job/scenario.h"

namespace epocharray::sim {
namespace {

bool overlap(const ClaimRecord& a, const ClaimRecord& b) {
  return a.array == b.array && std::ranges::any_of(a.ranges, [&](Range mine) {
           return std::ranges::any_of(b.ranges, [&](Range theirs) {
             return std::max(mine.begin, theirs.begin) < std::min(mine.end, theirs.end);
           });
         });
}

std::string describe(const ClaimRecord& claim) {
  std::string text =
      fmt::format("{}'s claim in array {} of", claim.uncommitted->worker, raw(claim.array));
  for (const Range range : claim.ranges) text += fmt::format(" [{}, {})", range.begin, range.end);
  return text;
}

std::string_view block_of(const Commit& commit, BlockId block) {
  const auto found = commit.blocks.find(block);
  return found == commit.blocks.end() ? zero_block() : *found->second;
}

/// How many of the block's bytes lie within its array.
uint64_t bytes_in_use(const Arrays& arrays, BlockId block) {
  const auto array = arrays.find(array_of(block));
  if (array == arrays.end()) return 0;
  const uint64_t size = array->second.size();
  const uint64_t per_block = kBlockBytes / array->second.record_bytes();
  const uint64_t left = size - std::min(size, index_in_array(block) * per_block);
  return left >= per_block ? kBlockBytes : left * array->second.record_bytes();
}

void apply(const Uncommitted::Update& update, Commit& commit) {
  std::string block(block_of(commit, update.block));
  for (size_t at = 0; at < update.bytes.size(); ++at) {
    const auto a = static_cast<uint8_t>(block[update.offset + at]);
    const auto b = static_cast<uint8_t>(update.bytes[at]);
    block[update.offset + at] = static_cast<char>(update.how == Reduce::sum   ? a + b
                                                  : update.how == Reduce::min ? std::min(a, b)
                                                                              : std::max(a, b));
  }
  commit.blocks[update.block] = std::make_shared<std::string>(std::move(block));
}

void zero_beyond_ends(Commit& commit) {
  for (auto block = commit.blocks.begin(); block != commit.blocks.end();) {
    const uint64_t used = bytes_in_use(commit.arrays, block->first);
    if (used < kBlockBytes) {
      block->second = std::make_shared<std::string>(
          block->second->substr(0, used).append(kBlockBytes - used, '\0'));
    }
    block = *block->second == zero_block() ? commit.blocks.erase(block) : std::next(block);
  }
}

}  // namespace

std::string_view zero_block() {
  static const std::string zeros(kBlockBytes, '\0');
  return zeros;
}

std::string describe(BlockId block) {
  return fmt::format("block {} of array {}", index_in_array(block), raw(array_of(block)));
}

void for_each_block(const wire::Array& array, Range range,
                    const std::function<void(BlockId, Interval)>& visit) {
  const uint64_t per_block = kBlockBytes / array.record_bytes();
  while (!range.empty()) {
    const auto first = static_cast<uint32_t>(range.begin % per_block);
    const auto count = static_cast<uint32_t>(std::min(range.size(), per_block - first));
    visit(block_at(ArrayId{array.id()}, range.begin / per_block),
          {first * array.record_bytes(), (first + count) * array.record_bytes()});
    range.begin += count;
  }
}

bool Oracle::observe(const wire::LedgerRecord& record) {
  const wire::LedgerRecord before = std::exchange(ledger_, record);
  if (record.commit_epoch() != 0 && record.commit_epoch() < restorable_.size()) {
    commits_ = std::exchange(restorable_, {});
    commits_.resize(record.commit_epoch() + 1);
    commits_.back().stamp = wire::last_commit(record);
    commits_.back().incarnation = record.incarnation().id();
    check_saved_run();
    return true;
  }
  if (before.run() != 0 && record.run() != before.run() &&
      record.purpose().command().digest() == before.purpose().command().digest()) {
    report_.fail("the job lost its run id");
  }
  const Stamp stamp = wire::last_commit(record);
  if (stamp == last_commit().stamp) {
    check_saved_run();
    return false;
  }
  if (stamp.epoch != next(last_commit().stamp.epoch) ||
      before.state() != wire::LedgerRecord::RUNNING ||
      before.generation() != raw(stamp.generation)) {
    report_.fail("rollback: the ledger took a commit out of turn");
    return false;
  }
  const Attempt& attempt =
      attempts_[{record.incarnation().id(), {stamp.generation, last_commit().stamp.epoch}}];
  check_attempt(attempt);
  if (report_.failed()) return false;
  Commit commit = merge(attempt);
  commit.items_left = items_left_after(attempt);
  commit.place = check_place(attempt);
  commits_.push_back(std::move(commit));
  check_saved_run();
  return true;
}

void Oracle::observe_reopening(const wire::LedgerRecord& record) {
  ledger_ = record;
  ++report_.counts["sim.reopenings"];
  const auto is_base = [&](const Commit& commit) {
    return commit.stamp == wire::last_commit(record) &&
           commit.incarnation == record.incarnation().base().incarnation();
  };
  if (undone_ && is_base(*undone_)) {
    undone_from_.erase(undone_->incarnation);
    commits_.push_back(*std::exchange(undone_, std::nullopt));
  } else if (!is_base(last_commit()) && last_seen_ < last_commit().stamp.epoch) {
    ++report_.counts["sim.commits_undone"];
    undone_ = last_commit();
    undone_from_[undone_->incarnation] = undone_->stamp.epoch;
    commits_.pop_back();
  }
  if (!is_base(last_commit())) {
    report_.fail(fmt::format("saved: the store was reopened at epoch {}, though it was at epoch {}",
                             record.commit_epoch(), raw(last_commit().stamp.epoch)));
  }
  check_saved_run();
}

/// Whatever jobs have come and gone since the last commit, --resume must find that commit's run.
void Oracle::check_saved_run() {
  const Place& place = last_commit().place;
  if (ledger_.saved_run().id() != place.run ||
      ledger_.saved_run().command().digest() != place.command) {
    report_.fail("runs: the ledger has lost the run of its last commit");
  }
}

/// Each phase is committed once, in its turn, by workers of one command and one run.
Place Oracle::check_place(const Attempt& attempt) {
  const Place place = attempt.uncommitted_writes.front().place;
  for (const Uncommitted& uncommitted : attempt.uncommitted_writes) {
    if (uncommitted.place != place) {
      report_.fail("runs: " + uncommitted.worker + " has taken part in another job's commit");
    }
  }
  Place due = last_commit().place;
  ++due.ordinal;
  if (commits_.size() == 1 ? place.ordinal != 0 : place != due) {
    report_.fail(fmt::format("runs: phase {} was committed out of its run's turn", place.ordinal));
  }
  return place;
}

void Oracle::check_attempt(const Attempt& attempt) {
  if (!attempt.told_aborted.empty()) {
    report_.fail("rollback: an attempt committed after " + attempt.told_aborted + " saw it abort");
  }
  if (std::ssize(attempt.uncommitted_writes) != ledger_.members_size() ||
      !std::ranges::all_of(attempt.uncommitted_writes,
                           [](auto& d) { return d.contribution.has_value(); })) {
    return report_.fail("saved: a commit was made before every member had called sync");
  }
  for (const ClaimRecord& claim : attempt.claims) {
    if (claim.state == ClaimRecord::State::refused &&
        !rival_of(claim, ClaimRecord::State::granted)) {
      report_.fail("overlap: " + describe(claim) + " was refused for bytes that nobody got");
    }
  }
}

/// Each item must run in exactly one attempt that commits.
std::set<uint64_t> Oracle::items_left_after(const Attempt& attempt) {
  const Uncommitted& any = attempt.uncommitted_writes.front();
  std::set<uint64_t> left = last_commit().items_left;
  if (left.empty()) {
    for (uint64_t item = 0; item < any.loop_size; ++item) left.insert(item);
  }
  for (const Uncommitted& uncommitted : attempt.uncommitted_writes) {
    for (const uint64_t item : uncommitted.items_run) {
      if (left.erase(item) == 0) report_.fail("an item of a loop ran twice");
    }
  }
  if (!left.empty() && !any.is_in_long_loop) report_.fail("an item of a loop never ran");
  return left;
}

Commit Oracle::merge(const Attempt& attempt) const {
  Commit commit{wire::last_commit(ledger_), ledger_.copies(),
                attempt.uncommitted_writes.front().arrays, last_commit().blocks};
  commit.incarnation = ledger_.incarnation().id();
  for (const Uncommitted& uncommitted : attempt.uncommitted_writes) {
    commit.sum += *uncommitted.contribution;
    for (const Uncommitted::Update& update : uncommitted.updates) apply(update, commit);
    for (const auto& [block, own] : uncommitted.blocks) {
      std::string bytes(block_of(commit, block));
      for (const Interval part : own.written) {
        bytes.replace(part.begin, part.size(), own.bytes, part.begin, part.size());
      }
      commit.blocks[block] = std::make_shared<std::string>(std::move(bytes));
    }
  }
  zero_beyond_ends(commit);
  if (may_skip_repairs_ && commit.blocks == last_commit().blocks) {
    commit.same_blocks_as = last_commit().same_blocks_as;
    commit.same_blocks_as.push_back(last_commit().stamp);
  }
  const Uncommitted& any = attempt.uncommitted_writes.front();
  commit.attribute = any.attribute ? any.attribute : last_commit().attribute;
  commit.first_phase_of_loop = any.first_phase_of_loop;
  commit.digest = last_commit().digest;
  if (!commit.first_phase_of_loop) commit.digest = digest_after(commit.digest, commit.sum);
  return commit;
}

uint64_t Oracle::phase_in_place_of(uint64_t ordinal, uint64_t saved) const {
  for (uint64_t later = saved - 1; later > ordinal; --later) {
    const std::optional<uint64_t>& first = commit_at(Epoch{later + 1}).first_phase_of_loop;
    if (first && *first <= ordinal) return later;
  }
  return ordinal;
}

bool Oracle::has_committed(const Uncommitted& uncommitted) const {
  if (uncommitted.stamp.epoch >= last_commit().stamp.epoch) return false;
  const Commit& commit = commit_at(next(uncommitted.stamp.epoch));
  return commit.stamp.generation == uncommitted.stamp.generation &&
         commit.incarnation == uncommitted.incarnation;
}

Uncommitted& Oracle::begin(uint64_t incarnation, Stamp stamp, const std::string& worker) {
  const auto undone = undone_from_.find(incarnation);
  if (undone != undone_from_.end() && stamp.epoch >= undone->second) {
    report_.fail("saved: " + worker + " has got to a commit that a reopening has undone");
    stamp.epoch = last_commit().stamp.epoch;
  }
  if (incarnation == ledger_.incarnation().id()) undone_.reset();
  last_seen_ = std::max(last_seen_, stamp.epoch);
  return attempts_[{incarnation, stamp}].uncommitted_writes.emplace_back(
      Uncommitted{incarnation, stamp, worker, commit_at(stamp.epoch).arrays});
}

std::string_view Oracle::expected(const Uncommitted& uncommitted, BlockId block) const {
  const auto own = uncommitted.blocks.find(block);
  return own != uncommitted.blocks.end() ? own->second.bytes
                                         : block_of(commit_at(uncommitted.stamp.epoch), block);
}

void Oracle::wrote(Uncommitted& uncommitted, BlockId block, uint32_t offset,
                   std::string_view bytes) const {
  Uncommitted::Block& own = uncommitted.blocks[block];
  if (own.bytes.empty()) own.bytes = block_of(commit_at(uncommitted.stamp.epoch), block);
  own.bytes.replace(offset, bytes.size(), bytes);
  own.written.add(Interval{offset, static_cast<uint32_t>(offset + bytes.size())});
}

ClaimRecord& Oracle::claiming(const Uncommitted& uncommitted, ArrayId array,
                              std::vector<Range> ranges) {
  return attempts_[id_of(uncommitted)].claims.emplace_back(
      ClaimRecord{&uncommitted, array, std::move(ranges)});
}

const ClaimRecord* Oracle::rival_of(const ClaimRecord& claim, ClaimRecord::State state) const {
  for (const ClaimRecord& other : attempts_.at(id_of(*claim.uncommitted)).claims) {
    if (other.state == state && other.uncommitted != claim.uncommitted && overlap(claim, other))
      return &other;
  }
  return nullptr;
}

void Oracle::granted(ClaimRecord& claim) {
  claim.state = ClaimRecord::State::granted;
  if (const ClaimRecord* rival = rival_of(claim, ClaimRecord::State::granted)) {
    report_.fail("overlap: " + describe(claim) + " was granted after " + describe(*rival));
  }
}

void Oracle::refused(ClaimRecord& claim) {
  claim.state = ClaimRecord::State::refused;
  // A pending rival may have been granted without knowing it yet. The commit settles that.
  if (!rival_of(claim, ClaimRecord::State::granted) &&
      !rival_of(claim, ClaimRecord::State::pending)) {
    report_.fail("overlap: " + describe(claim) + " was refused, but overlaps no other");
  }
}

bool Oracle::is_claimed(const Uncommitted& uncommitted, ArrayId array) const {
  return std::ranges::any_of(attempts_.at(id_of(uncommitted)).claims,
                             [&](const ClaimRecord& claim) { return claim.array == array; });
}

void Oracle::aborted(const Uncommitted& uncommitted) {
  attempts_[id_of(uncommitted)].told_aborted = uncommitted.worker;
  if (has_committed(uncommitted)) {
    report_.fail("rollback: " + uncommitted.worker +
                 " was told of an abort, but its attempt committed");
  }
}

}  // namespace epocharray::sim
