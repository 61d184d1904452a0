#include "ledger/record/incarnation.h"

#include <fmt/format.h>

#include <algorithm>

namespace epocharray {

CommitId decode(const wire::CommitId& id) {
  return {id.incarnation(), {Generation{id.generation()}, Epoch{id.epoch()}}};
}

wire::CommitId encode(CommitId id) {
  wire::CommitId encoded;
  encoded.set_incarnation(id.incarnation);
  encoded.set_generation(raw(id.stamp.generation));
  encoded.set_epoch(raw(id.stamp.epoch));
  return encoded;
}

CommitId commit_id(const wire::Incarnation& incarnation, Stamp stamp) {
  const CommitId base = decode(incarnation.base());
  return stamp == base.stamp ? base : CommitId{incarnation.id(), stamp};
}

const wire::Incarnation::Ancestor* find_ancestor(const wire::Incarnation& incarnation,
                                                 uint64_t id) {
  const auto& ancestors = incarnation.ancestors();
  const auto found = std::ranges::find(ancestors, id, &wire::Incarnation::Ancestor::id);
  return found == ancestors.end() ? nullptr : &*found;
}

std::string why_not_replaceable(const wire::Incarnation& disk, CommitId committed,
                                const wire::Incarnation& ledger) {
  if (find_ancestor(disk, ledger.id()) != nullptr) {
    return "has been reopened with a newer ledger than this one";
  }
  const wire::Incarnation::Ancestor* ancestor = find_ancestor(ledger, committed.incarnation);
  if (ancestor == nullptr) return "has commits from a separate reopening of the store";
  // The disk may be one commit ahead: that commit may have been under way when the old ledger was
  // lost, so that no sync returned for it. If the disk is two ahead, the first of the two was
  // confirmed as saved, and the reopening missed it.
  if (raw(committed.stamp.epoch) > ancestor->last_epoch() + 1) {
    return fmt::format("is at epoch {}, but the store was reopened without it at epoch {}",
                       raw(committed.stamp.epoch), ancestor->last_epoch());
  }
  return "";
}

wire::LedgerCopy copy_for_disk(const wire::LedgerRecord& record, const std::string& machine) {
  wire::LedgerCopy copy;
  *copy.mutable_incarnation() = record.incarnation();
  copy.set_generation(record.generation());
  copy.set_copies(record.copies());
  *copy.mutable_identities() = record.identities();
  copy.set_run(record.run());
  *copy.mutable_launches() = record.launches();
  copy.set_lease_ms(record.lease_ms());
  copy.set_own_machine(machine);
  return copy;
}

bool differ(wire::LedgerCopy a, const wire::LedgerCopy& b) {
  a.set_generation(b.generation());
  return a.SerializeAsString() != b.SerializeAsString();
}

}  // namespace epocharray
