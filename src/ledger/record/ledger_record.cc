#include "ledger/record/ledger_record.h"

#include <fmt/format.h>

#include <bit>

#include "rpc/roster.h"

namespace epocharray {

wire::LedgerRecord new_ledger(StoreId store, uint32_t block_bytes) {
  wire::LedgerRecord record;
  record.set_format(kLedgerFormat);
  record.set_store(raw(store));
  record.set_block_bytes(block_bytes);
  record.set_copies(1);
  return record;
}

std::string serialize(wire::LedgerRecord record) {
  // Two messages, one after the other, are read as one.
  wire::LedgerRecord lists;
  lists.set_allocated_incarnation(record.release_incarnation());
  lists.mutable_commit_machines()->Swap(record.mutable_commit_machines());
  lists.mutable_listed_hosts()->Swap(record.mutable_listed_hosts());
  lists.mutable_once_drained_hosts()->Swap(record.mutable_once_drained_hosts());
  lists.mutable_identities()->Swap(record.mutable_identities());
  lists.mutable_members()->Swap(record.mutable_members());
  lists.mutable_last_members()->Swap(record.mutable_last_members());
  lists.mutable_exclusions()->Swap(record.mutable_exclusions());
  lists.mutable_drains()->Swap(record.mutable_drains());
  lists.mutable_launches()->Swap(record.mutable_launches());
  lists.mutable_ended_launches()->Swap(record.mutable_ended_launches());
  lists.mutable_earlier_launches()->Swap(record.mutable_earlier_launches());
  lists.mutable_finished_launches()->Swap(record.mutable_finished_launches());
  lists.mutable_unsaved_commands()->Swap(record.mutable_unsaved_commands());
  lists.set_allocated_purpose(record.release_purpose());
  lists.set_allocated_saved_run(record.release_saved_run());
  lists.set_allocated_guest_run(record.release_guest_run());
  return lists.SerializeAsString() + record.SerializeAsString();
}

wire::LedgerRecord parse_ledger_record(std::string_view bytes) {
  auto record = wire::parse<wire::LedgerRecord>(bytes);
  if (record.format() == 1) record.set_format(kLedgerFormat);
  if (record.format() != kLedgerFormat) {
    throw UsageError(fmt::format("the ledger has format {}, but this version knows only {}",
                                 record.format(), kLedgerFormat));
  }
  const uint32_t block_bytes = record.block_bytes();
  const bool runs = record.state() == wire::LedgerRecord::RUNNING;
  if (!std::has_single_bit(block_bytes) || block_bytes > kMaxBlockBytes || record.copies() == 0 ||
      record.copies() > 2 || !wire::LedgerRecord::State_IsValid(record.state()) ||
      record.cause().kind() > static_cast<uint32_t>(ErrorKind::job_failed) ||
      (runs && (record.members().empty() || record.lease_ms() == 0))) {
    throw Malformed("record in the ledger");
  }
  Roster::check(record);
  // An older version recorded no more of a run than its id.
  if (record.commit_epoch() != 0 && record.run() != 0 && !record.has_saved_run()) {
    record.mutable_saved_run()->set_id(record.run());
    if (record.state() == wire::LedgerRecord::ENDED && !last_cause(record)) {
      record.mutable_saved_run()->set_state(wire::Run::FINISHED);
    }
  }
  return record;
}

bool is_running(const wire::LedgerRecord& record, Generation generation) {
  return record.state() == wire::LedgerRecord::RUNNING && record.generation() == raw(generation);
}

const wire::Identity& member_identity(const wire::LedgerRecord& record,
                                      const wire::Member& member) {
  if (member.worker() == 0 || member.worker() > static_cast<uint32_t>(record.identities_size())) {
    throw Malformed("list of members");
  }
  return record.identities(static_cast<int>(member.worker()) - 1);
}

const wire::Member* find_member(const wire::LedgerRecord& record, const std::string& name) {
  for (const wire::Member& member : record.members()) {
    if (member_identity(record, member).name() == name) return &member;
  }
  return nullptr;
}

std::optional<Cause> last_cause(const wire::LedgerRecord& record) {
  if (record.cause().kind() == 0) return std::nullopt;
  return Cause{static_cast<ErrorKind>(record.cause().kind()), record.cause().message()};
}

}  // namespace epocharray
