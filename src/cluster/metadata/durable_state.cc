#include "cluster/metadata/durable_state.h"

#include <fmt/format.h>

namespace epocharray {

DurableState::DurableState(Context& context, std::unique_ptr<Store> store, uint32_t block_bytes,
                           Reached reached)
    : context_(context),
      store_(std::move(store)),
      reached_(std::move(reached)),
      metadata_(block_bytes) {
  if (const std::string damage = store_->damage(); !damage.empty())
    context_.log(LogLevel::warning, damage);
  if (store_->id() == StoreId::none) return;
  const Store::Metadata found = store_->take_metadata();
  metadata_ = Metadata(store_->block_bytes(), found.snapshot);
  for (const std::string& delta : found.deltas) metadata_.apply(wire::parse<wire::Delta>(delta));
  prepared_ = wire::parse<wire::Delta>(found.prepared_delta);
}

void DurableState::check_belongs_to(const wire::LedgerRecord& record) const {
  const std::string& folder = context_.settings.data_folder;
  if (raw(store_->id()) != record.store()) {
    throw UsageError(fmt::format(
        "{} belongs to another store ({:016x}) than the ledger does ({:016x}); nothing was erased",
        folder, raw(store_->id()), record.store()));
  }
  const Stamp mine = store_->committed();
  const CommitId commit = committed();
  const bool was_reopened = incarnation().id() != record.incarnation().id();
  const std::string why =
      was_reopened
          ? why_not_replaceable(incarnation(), commit, record.incarnation())
          : why_foreign(incarnation(), commit, record.incarnation(), record.commit_epoch());
  if (!why.empty()) throw UsageError(fmt::format("{} {}; nothing was erased", folder, why));
  if (was_reopened) return;
  const Stamp theirs = wire::last_commit(record);
  if ((mine.epoch >= theirs.epoch && mine != theirs) ||
      raw(store_->prepared().value_or(mine).generation) > record.generation()) {
    throw UsageError(fmt::format(
        "{} (epoch {}) knows of later events than the ledger (epoch {}) does. Was the ledger "
        "restored from a backup? Nothing was erased",
        folder, raw(mine.epoch), raw(theirs.epoch)));
  }
}

bool DurableState::reconcile(const wire::LedgerRecord& record) {
  if (store_->id() == StoreId::none) return false;
  // This writes nothing, so a disk that is refused stays as it is.
  if (store_->has_recorded_prepared() && !has_undone_prepare(record)) commit();
  check_belongs_to(record);
  if (prepared() == last_commit_id(record)) {
    context_.counters.add(Counter::commits_learned_from_ledger);
    commit();
  } else if (!prepared()) {
    if (!has_last_commit(record)) keeps_staged_ = false;
    if (!keeps_staged_) store_->rollback();
  } else if (!has_last_commit(record)) {
    // The prepared epoch may be one that was committed. A disk that is behind keeps all it has.
  } else if (raw(prepared()->stamp.generation) < record.generation() && !is_inherited_) {
    // Only now is it certain that the old root's swap will never land. But while no worker ran, the
    // ledger may have been put back to before that swap, or replaced by a copy's, or by that of an
    // opening which will be abandoned. So what an earlier process has prepared stays for now.
    drop_prepared();
  }
  return has_last_commit(record);
}

std::optional<CommitId> DurableState::prepared() const {
  if (!store_->prepared()) return std::nullopt;
  return commit_id(prepared_.has_ledger() ? prepared_.ledger().incarnation() : incarnation(),
                   *store_->prepared());
}

bool DurableState::has_undone_prepare(const wire::LedgerRecord& record) const {
  return prepared() && prepared() != last_commit_id(record) &&
         is_undone(record.incarnation(), *prepared());
}

void DurableState::drop_prepared() {
  context_.counters.add(Counter::prepares_dropped);
  store_->rollback();
}

void DurableState::drop_staged() {
  if (std::exchange(keeps_staged_, false)) store_->rollback();
}

bool DurableState::has_last_commit(const wire::LedgerRecord& record) const {
  return raw(store_->id()) == record.store() && committed() == last_commit_id(record);
}

bool DurableState::keeps_blocks_for(const Metadata& later) {
  const auto has_same_blocks = [&](CommitId commit) {
    return std::ranges::count(later.same_blocks_as(), commit, decode) > 0;
  };
  if (store_->id() == StoreId::none) return false;
  if (prepared() && has_same_blocks(*prepared())) commit();
  return has_same_blocks(committed());
}

Epoch DurableState::note_job_began_by(Epoch epoch) {
  return job_began_at_ = std::min(job_began_at_, epoch);
}

/// Any other old folder may be the original of which this store is a copy, or the reverse. It has
/// the very bytes of a disk that has only missed some commits.
bool DurableState::is_written_by_present_job(const wire::LedgerRecord& record) const {
  if (store_->has_recorded_prepared()) return false;  // It is undone, or `reconcile` had made it.
  // `check_belongs_to` has found this commit in the ledger's history, unless a reopening undid it.
  const CommitId commit = committed();
  return !is_undone(record.incarnation(), commit) && commit.stamp.epoch > job_began_at_;
}

Store::KeepOldFiles DurableState::keeper_of_old_files(const wire::LedgerRecord& record) {
  if (is_written_by_present_job(record)) return nullptr;
  return [&context = context_](const std::string& path) {
    context.log(LogLevel::warning,
                fmt::format("this job did not write the old folder {}, so it is set aside in {}. "
                            "If no copy of the store needs it, `epocharray discard` frees it",
                            context.settings.data_folder, path));
  };
}

Task<> DurableState::install_snapshot(const wire::LedgerRecord& record, Metadata metadata) {
  // An interrupted checkpoint would make the replay forget an outcome that is not yet recorded.
  if (keeps_blocks_for(metadata)) {
    store_->confirm_commit();
    co_await store_->record_commit();
  }
  // After this wait the store goes on with its part even if this task is cancelled, so the metadata
  // and the store change together.
  co_await store_->quiesce();
  const bool keeps_blocks = keeps_blocks_for(metadata);
  Store::KeepOldFiles keep = keeper_of_old_files(record);
  metadata.set_ledger(copy_for_disk(record, context_.settings.machine));
  std::string snapshot = metadata.snapshot();  // First, since there may be no memory for it.
  metadata_ = std::move(metadata);
  is_ledger_copy_durable_ = true;
  if (keeps_blocks) {
    co_await store_->skip_to(wire::last_commit(record), std::move(snapshot));
    tell_position();
    co_return co_await give_back_inherited_space();
  }
  is_inherited_ = false;
  co_await store_->install_snapshot(StoreId{record.store()}, metadata_.block_bytes(),
                                    wire::last_commit(record), std::move(snapshot),
                                    std::move(keep));
  tell_position();
}

Task<> DurableState::copy_ledger(const wire::LedgerRecord& record) {
  EA_CHECK(has_last_commit(record));
  wire::LedgerCopy copy = copy_for_disk(record, context_.settings.machine);
  if (is_ledger_copy_durable_ && !differ(copy, metadata_.ledger())) co_return tell_position();
  is_ledger_copy_durable_ = false;
  if (prepared() && !prepared_.has_ledger()) *prepared_.mutable_ledger() = metadata_.ledger();
  metadata_.set_ledger(std::move(copy));
  std::string prepared_delta = prepared() ? prepared_.SerializeAsString() : "";
  co_await store_->replace_snapshot(metadata_.snapshot(), std::move(prepared_delta));
  is_ledger_copy_durable_ = true;
  tell_position();
}

void DurableState::tell_position() const {
  if (!reached_) return;
  reached_({incarnation().number(), metadata_.ledger().generation(), raw(store_->committed().epoch),
            store_->prepared() && !prepared_.has_ledger()});
}

Task<> DurableState::give_back_inherited_space() {
  if (!is_inherited_) co_return;
  if (store_->prepared()) drop_prepared();
  co_await store_->give_back_space();
  is_inherited_ = false;
}

Task<> DurableState::finish_run() {
  if (metadata_.run().state() == wire::Run::FINISHED && !metadata_.run().has_succeeded()) co_return;
  metadata_.finish_run();
  metadata_.set_run_succeeded(false);  // The program's end runs again.
  if (prepared()) drop_prepared();
  Task<> replacing = store_->replace_snapshot(metadata_.snapshot(), "");
  co_await replacing;
}

Task<> DurableState::prepare(Stamp commit, wire::Delta delta, std::vector<ExtentId> gained,
                             std::vector<ExtentId> dropped) {
  EA_CHECK(commit.epoch == next(store_->committed().epoch) || !delta.restored().empty());
  EA_CHECK(commit.epoch > store_->committed().epoch && !store_->prepared());
  keeps_staged_ = false;
  prepared_ = std::move(delta);
  Store::Prepare record{commit, std::move(gained), std::move(dropped),
                        prepared_.SerializeAsString()};
  co_await store_->prepare(std::move(record));
  tell_position();
  // Old and new versions are both on the disk now.
  bytes_at_last_prepare_ = store_->bytes_of_blocks();
  context_.counters.set(Counter::prepared_disk_bytes, store_->allocated_bytes());
  context_.counters.raise_to(Counter::peak_disk_bytes, store_->allocated_bytes());
}

void DurableState::commit() {
  finish_or_die("applying a commit", [this] {
    store_->commit_tentatively();
    metadata_.apply(prepared_);
    last_outcome_ = std::move(*prepared_.mutable_outcome());
    prepared_ = {};
  });
  ++commits_;
  is_confirmed_ = false;
  context_.counters.add(Counter::syncs);
}

void DurableState::note_confirmed() {
  store_->confirm_commit();
  if (!std::exchange(is_confirmed_, true) && commits_ > 0) checkpoint_if_wanted();
}

void DurableState::checkpoint_if_wanted() {
  if (!store_->wants_checkpoint()) return;
  context_.counters.add(Counter::checkpoints);
  store_->checkpoint(metadata_.snapshot());
}

}  // namespace epocharray
