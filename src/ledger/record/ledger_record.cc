#include "ledger/record/ledger_record.h"

#include <absl/algorithm/container.h>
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
  if (record.incarnation().authors_size() != 0) {
    lists.mutable_incarnation()->mutable_authors()->Swap(
        record.mutable_incarnation()->mutable_authors());
  }
  lists.mutable_identities()->Swap(record.mutable_identities());
  lists.mutable_members()->Swap(record.mutable_members());
  lists.mutable_exclusions()->Swap(record.mutable_exclusions());
  lists.mutable_launches()->Swap(record.mutable_launches());
  lists.mutable_resuming_launches()->Swap(record.mutable_resuming_launches());
  lists.mutable_ended_launches()->Swap(record.mutable_ended_launches());
  lists.mutable_earlier_launches()->Swap(record.mutable_earlier_launches());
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

bool is_retired(const wire::LedgerRecord& record, uint64_t launch) {
  return absl::c_linear_search(record.ended_launches(), launch) ||
         absl::c_linear_search(record.earlier_launches(), launch);
}

bool is_of_job(const wire::LedgerRecord& record, uint64_t launch) {
  return absl::c_linear_search(record.launches(), launch);
}

bool continues_job(const wire::LedgerRecord& record,
                   std::span<const wire::Registration> registrations, const Settings& finisher) {
  if (!finisher.resume && !is_of_job(record, finisher.launch)) return false;
  return std::ranges::any_of(registrations, [&](const wire::Registration& registration) {
    return is_of_job(record, registration.launch());
  });
}

std::vector<wire::Registration> eligible(const wire::LedgerRecord& record,
                                         std::span<const wire::Registration> registrations,
                                         const Settings& finisher) {
  std::vector<wire::Registration> found(registrations.begin(), registrations.end());
  if (continues_job(record, registrations, finisher)) return found;
  std::erase_if(found, [&](const wire::Registration& registration) {
    return is_of_job(record, registration.launch());
  });
  return found;
}

std::optional<Cause> last_cause(const wire::LedgerRecord& record) {
  if (record.cause().kind() == 0) return std::nullopt;
  return Cause{static_cast<ErrorKind>(record.cause().kind()), record.cause().message()};
}

}  // namespace epocharray
