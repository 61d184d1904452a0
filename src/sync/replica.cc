#include "sync/replica.h"

#include <fmt/format.h>

#include "epocharray/errors.hpp"
#include "wire/convert.h"

namespace epocharray {

Replica::Replica(Context& context, std::unique_ptr<Store> store, uint32_t block_bytes)
    : context_(context), store_(std::move(store)), metadata_(block_bytes) {
  if (const std::string damage = store_->damage(); !damage.empty()) context_.log(damage);
  if (store_->id() == StoreId::none) return;
  const Store::Metadata found = store_->take_metadata();
  metadata_ = Metadata(store_->block_bytes(), found.snapshot);
  for (const std::string& delta : found.deltas) metadata_.apply(wire::parse<wire::Delta>(delta));
  prepared_ = wire::parse<wire::Delta>(found.prepared_delta);
}

void Replica::check_belongs_to(const wire::LedgerRecord& record) const {
  const std::string& folder = context_.settings.data_folder;
  if (raw(store_->id()) != record.store()) {
    throw UsageError(fmt::format(
        "{} belongs to another store ({:016x}) than the ledger does ({:016x}); nothing was erased",
        folder, raw(store_->id()), record.store()));
  }
  const Stamp mine = store_->committed();
  const Stamp theirs = wire::last_commit(record);
  if ((mine.epoch >= theirs.epoch && mine != theirs) ||
      raw(store_->prepared().value_or(mine).generation) > record.generation()) {
    throw UsageError(fmt::format(
        "{} (epoch {}) knows of later events than the ledger (epoch {}) does. Was the ledger "
        "restored from a backup? Nothing was erased",
        folder, raw(mine.epoch), raw(theirs.epoch)));
  }
}

bool Replica::reconcile(const wire::LedgerRecord& record) {
  if (store_->id() == StoreId::none) return false;
  check_belongs_to(record);
  const std::optional<Stamp> prepared = store_->prepared();
  if (prepared == wire::last_commit(record)) {
    context_.counters.add(Counter::commits_learned_from_ledger);
    commit();
  } else if (!prepared) {
    store_->rollback();
  } else if (raw(prepared->generation) < record.generation()) {
    // Only now is it certain that the old root's swap will never land.
    context_.counters.add(Counter::prepares_dropped);
    store_->rollback();
  }
  return store_->committed() == wire::last_commit(record);
}

Task<> Replica::adopt(StoreId id, Stamp commit, std::string snapshot) {
  // First, since the store goes on with its part even if this task is cancelled.
  metadata_ = Metadata(metadata_.block_bytes(), snapshot);
  co_await store_->adopt(id, metadata_.block_bytes(), commit, std::move(snapshot));
}

Task<> Replica::prepare(Stamp commit, wire::Delta delta, std::vector<ExtentId> gained,
                        std::vector<ExtentId> dropped) {
  prepared_ = std::move(delta);
  Store::Prepare record{commit, std::move(gained), std::move(dropped),
                        prepared_.SerializeAsString()};
  co_await store_->prepare(std::move(record));
  // Old and new versions are both on the disk now.
  context_.counters.set(Counter::prepared_disk_bytes, store_->allocated_bytes());
  context_.counters.raise_to(Counter::peak_disk_bytes, store_->allocated_bytes());
}

void Replica::commit() {
  store_->commit();
  metadata_.apply(prepared_);
  last_outcome_ = std::move(*prepared_.mutable_outcome());
  prepared_ = {};
  ++commits_;
  context_.counters.add(Counter::syncs);
  checkpoint_if_wanted();
}

void Replica::checkpoint_if_wanted() {
  if (!store_->wants_checkpoint()) return;
  context_.counters.add(Counter::checkpoints);
  store_->checkpoint(metadata_.snapshot());
}

}  // namespace epocharray
