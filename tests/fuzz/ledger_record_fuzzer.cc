// A sound record with any bytes after it, which override and extend its fields. If the result is
// accepted, every transition must cope with it, and lead to a record that is accepted too.
#include "base/check.h"
#include "base/malformed.h"
#include "cluster/membership/timeouts.h"
#include "ledger/record/exclusion.h"
#include "rpc/roster.h"
#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

void walk(const Roster& roster) {
  for (const Roster::Member& member : roster.members()) {
    for (const WorkerId child : roster.children(member.id)) EA_CHECK(roster.contains(child));
    for (const WorkerId partner : roster.partners(member.id)) EA_CHECK(partner != member.id);
  }
}

void live_on(wire::LedgerRecord record, const std::vector<wire::Registration>& registrations) {
  walk(Roster(record));
  last_cause(record);
  backoffs_of(record, "w1");
  all_registered(record, registrations, Settings());
  reassemble(record, registrations, 1, 3);
  walk(Roster(parse_ledger_record(record.SerializeAsString())));
  commit(record, 0);
  end_job(record, std::nullopt);
  parse_ledger_record(record.SerializeAsString());
}

void try_record(std::string_view changes) {
  const std::vector<wire::Registration> registrations = registrations_of(3, 2);
  wire::LedgerRecord record;
  try {
    record = parse_ledger_record(running_record(registrations).SerializeAsString().append(changes));
  } catch (const Malformed&) {
    return;
  } catch (const UsageError&) {
    return;
  }
  live_on(std::move(record), registrations);
}

}  // namespace
}  // namespace epocharray

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silence;
  epocharray::try_record({reinterpret_cast<const char*>(data), size});
  return 0;
}
