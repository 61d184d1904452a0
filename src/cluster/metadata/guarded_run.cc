#include "cluster/metadata/guarded_run.h"

namespace epocharray {
namespace {

/// A simulation keeps its steps in work arrays. Those of an earlier run don't count.
bool has_failed_without_steps(const wire::Run& run, const Metadata& store) {
  const auto may_hold_steps = [&](const auto& entry) {
    const auto& [id, array] = entry;
    return array.name().starts_with('_') &&
           (store.catalogue_at_start_of(run.id()).find(id) == nullptr ||
            store.was_written_by(run.id(), id));
  };
  return run.state() == wire::Run::FAILED && run.command().is_own() &&
         run.command().name().empty() && store.run().id() == run.id() &&
         std::ranges::none_of(store.catalogue().arrays(), may_hold_steps);
}

}  // namespace

std::string why_not_to_commit(const wire::LedgerRecord& record, const Metadata& store,
                              bool has_saved_phase) {
  if (has_failed_without_steps(record.saved_run(), store)) return "";
  return why_not_to_commit(record, has_saved_phase);
}

bool must_commit_beginning(const wire::LedgerRecord& record, const Metadata& store,
                           const Settings& settings) {
  return record.purpose().takes_checkpoints() && !settings.only_reads && record.has_saved_run() &&
         run_after_commit(record).id() != record.saved_run().id() &&
         why_not_to_commit(record, store).empty();
}

}  // namespace epocharray
