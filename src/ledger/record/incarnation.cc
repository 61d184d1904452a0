#include "ledger/record/incarnation.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/record/drains.h"

namespace epocharray {

uint64_t author_of(const wire::Incarnation& incarnation, uint64_t epoch) {
  const auto& authors = incarnation.authors();
  const auto found = std::find_if(authors.rbegin(), authors.rend(), [epoch](const auto& author) {
    return author.first_epoch() <= epoch;
  });
  return found == authors.rend() ? 0 : found->process();
}

CommitId decode(const wire::CommitId& id) {
  return {id.incarnation(), {Generation{id.generation()}, Epoch{id.epoch()}}, id.author()};
}

wire::CommitId encode(CommitId id) {
  wire::CommitId encoded;
  encoded.set_incarnation(id.incarnation);
  encoded.set_generation(raw(id.stamp.generation));
  encoded.set_epoch(raw(id.stamp.epoch));
  encoded.set_author(id.author);
  return encoded;
}

CommitId commit_id(const wire::Incarnation& incarnation, Stamp stamp) {
  const CommitId base = decode(incarnation.base());
  if (stamp == base.stamp) return base;
  return {incarnation.id(), stamp, author_of(incarnation, raw(stamp.epoch))};
}

void begin_authorship(wire::LedgerRecord& record) {
  auto& authors = *record.mutable_incarnation()->mutable_authors();
  // The last author may have committed nothing.
  while (!authors.empty() && authors.rbegin()->first_epoch() > record.commit_epoch()) {
    authors.RemoveLast();
  }
  const uint64_t process = record.members(0).process();
  if (!authors.empty() && authors.rbegin()->process() == process) return;
  if (authors.size() >= kMaxAuthors) authors.DeleteSubrange(0, 1);
  wire::Incarnation::Author& author = *authors.Add();
  author.set_process(process);
  author.set_first_epoch(record.commit_epoch() + 1);
}

std::string why_foreign(const wire::Incarnation& disk, CommitId committed,
                        const wire::Incarnation& ledger, uint64_t last_epoch) {
  const uint64_t epoch = std::min(raw(committed.stamp.epoch), last_epoch);
  const uint64_t author = author_of(disk, epoch);
  // If the disk is ahead by more authors than it remembers, the caller refuses it for that.
  if (author == author_of(ledger, epoch) || (author == 0 && epoch < raw(committed.stamp.epoch))) {
    return "";
  }
  return fmt::format(
      "belongs to another store: its epoch {} is not in this store's history. It may be from a "
      "copy of the store, or from before the store was put back to a backup. Put the right folder "
      "there, or move this one away",
      epoch);
}

const wire::Incarnation::Ancestor* find_ancestor(const wire::Incarnation& incarnation,
                                                 uint64_t id) {
  const auto& ancestors = incarnation.ancestors();
  const auto found = std::ranges::find(ancestors, id, &wire::Incarnation::Ancestor::id);
  return found == ancestors.end() ? nullptr : &*found;
}

bool is_undone(const wire::Incarnation& incarnation, CommitId commit) {
  return std::ranges::count(incarnation.undone(), commit, decode) > 0;
}

std::string why_not_replaceable(const wire::Incarnation& disk, CommitId committed,
                                const wire::Incarnation& ledger) {
  if (find_ancestor(disk, ledger.id()) != nullptr) {
    return "has been reopened with a newer ledger than this one";
  }
  const wire::Incarnation::Ancestor* ancestor = find_ancestor(ledger, committed.incarnation);
  if (ancestor == nullptr) return "has commits from a separate reopening of the store";
  // The disk may have a commit that was under way when the old ledger was lost, so that no sync
  // returned for it. The reopening knew of that one, since every member had prepared it. Any other
  // was saved, and the reopening has missed it.
  if (raw(committed.stamp.epoch) > ancestor->last_epoch() && !is_undone(ledger, committed)) {
    return fmt::format(
        "is at epoch {}, but the store was reopened without it at epoch {}. Either that folder or "
        "the others may be from a copy of the store. Put the right ones back, or move it away",
        raw(committed.stamp.epoch), ancestor->last_epoch());
  }
  return why_foreign(disk, committed, ledger, ancestor->last_epoch());
}

wire::LedgerCopy copy_for_disk(const wire::LedgerRecord& record, const std::string& machine) {
  wire::LedgerCopy copy;
  *copy.mutable_incarnation() = record.incarnation();
  copy.set_generation(record.generation());
  copy.set_copies(record.copies());
  *copy.mutable_identities() = record.identities();
  copy.set_run(record.run());
  *copy.mutable_command() = record.purpose().command();
  *copy.mutable_launches() = record.launches();
  *copy.mutable_unsaved_commands() = record.unsaved_commands();
  if (record.has_guest_run()) *copy.mutable_guest_run() = record.guest_run();
  *copy.mutable_finished_launches() = record.finished_launches();
  copy.set_lease_ms(record.lease_ms());
  copy.set_checkpoint_folder(record.checkpoint_folder());
  copy.set_own_machine(machine);
  for (const std::string& drained : drained_for_good(record)) copy.add_drained(drained);
  if (!needs_quorums(record)) return copy;
  *copy.mutable_commit_machines() = record.commit_machines();
  *copy.mutable_machines() = machines_of_members(record);
  *copy.mutable_listed_hosts() = record.listed_hosts();
  *copy.mutable_purpose() = record.purpose();
  copy.set_has_job_committed(record.has_job_committed());
  return copy;
}

const MachineList& machines_of_commit(const wire::LedgerCopy& copy, const wire::CommitId& commit) {
  return commit.generation() >= copy.generation() ? copy.machines() : copy.commit_machines();
}

bool differ(wire::LedgerCopy a, const wire::LedgerCopy& b) {
  if (a.generation() / kGenerationsPerCopy != b.generation() / kGenerationsPerCopy) return true;
  a.set_generation(b.generation());
  return a.SerializeAsString() != b.SerializeAsString();
}

}  // namespace epocharray
