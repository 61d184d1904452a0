#include "ledger/record/end_ranks.h"

#include <map>

namespace epocharray {

void note_absent_members(wire::LedgerRecord& record, std::span<const wire::Member> members) {
  std::map<uint32_t, uint64_t> absent;
  for (const wire::Absence& each : record.absences()) absent[each.worker()] = each.generation();
  for (const wire::Member& member : record.members()) absent[member.worker()] = record.generation();
  for (const wire::Member& member : members) absent.erase(member.worker());
  record.clear_absences();
  for (const auto& [worker, generation] : absent) {
    wire::Absence& absence = *record.add_absences();
    absence.set_worker(worker);
    absence.set_generation(generation);
  }
}

EndRanks end_ranks_of(const wire::LedgerRecord& record, const Settings& settings) {
  EndRanks end;
  for (const wire::Absence& each : record.absences()) end.left_out_in.push_back(each.generation());
  const bool is_vouched_for =
      (settings.start == Start::resume || settings.start == Start::resume_changed) &&
      !record.has_job_committed();
  if (runs_saved_run(record) && !is_vouched_for && !settings.only_reads) {
    end.commit_generation = record.commit_generation();
    end.commit_ranks = int(record.saved_run().ranks());
  }
  return end;
}

}  // namespace epocharray
