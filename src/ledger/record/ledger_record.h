// The ledger's record: its encoding, and what can be read from it. transitions.h changes it.
#pragma once

#include <optional>
#include <span>

#include "base/settings.h"
#include "rpc/cause.h"
#include "rpc/wire/convert.h"

namespace epocharray {

/// Format 1 has no authors of commits. It is read, and written back in this format.
constexpr uint32_t kLedgerFormat = 2;
/// Whatever the failure timeout, since the next job's first commit may have to wait this long.
constexpr std::chrono::milliseconds kLongestLease = std::chrono::seconds(10);
constexpr int kMachinesToSpareOne = 3;

wire::LedgerRecord new_ledger(StoreId store, uint32_t block_bytes);
/// The long lists come first, since a ledger may send only what follows the first change.
std::string serialize(wire::LedgerRecord record);
/// Throws UsageError for an unknown format, and Malformed for what no transition could have made.
wire::LedgerRecord parse_ledger_record(std::string_view bytes);

bool is_running(const wire::LedgerRecord& record, Generation generation);
/// The cause of the last view change, or of the job's failure. Nothing after a clean end.
std::optional<Cause> last_cause(const wire::LedgerRecord& record);

/// The member of that name, or null.
const wire::Member* find_member(const wire::LedgerRecord& record, const std::string& name);
/// An *identity* has the name and machine of a worker that the store has known, and outlasts its
/// jobs.
const wire::Identity& member_identity(const wire::LedgerRecord& record, const wire::Member& member);
inline WorkerId id_of(const wire::Member& member) {
  return WorkerId{static_cast<uint16_t>(member.worker())};
}

}  // namespace epocharray
