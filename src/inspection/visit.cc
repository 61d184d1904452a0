#include "inspection/visit.h"

#include <fmt/format.h>

#include "api/client.h"
#include "api/process_end.h"
#include "base/run_list.h"
#include "epocharray/errors.hpp"
#include "launcher/link/launcher_link.h"

namespace epocharray {
namespace {

/// A worker may replace its manifest between our reads of two files.
constexpr int kTries = 5;

/// The ledger's record as of the worker's last commit. Asking the ledger could fail on one worker
/// alone, and thousands would ask at once.
Task<wire::LedgerRecord> record_of_own_commit(Worker& worker) {
  const std::function<Task<wire::LedgerRecord>(Attempt&)> copy =
      [&](Attempt&) -> Task<wire::LedgerRecord> {
    wire::LedgerRecord record = worker.ledger_record();
    const Stamp commit = worker.durable_state().store().committed();
    record.set_commit_generation(raw(commit.generation));
    record.set_commit_epoch(raw(commit.epoch));
    record.set_map_digest(worker.metadata().map().digest());
    co_return record;
  };
  co_return co_await worker.in_attempt<wire::LedgerRecord>(copy);
}

Task<std::string> unavailable_in_layout(Worker& worker) {
  const std::function<Task<std::string>(Attempt&)> copy = [&](Attempt&) -> Task<std::string> {
    co_return worker.layout().unavailable();
  };
  co_return co_await worker.in_attempt<std::string>(copy);
}

Task<bool> wait_in_attempt(Worker& worker) {
  const std::function<Task<bool>(Attempt&)> wait = [&](Attempt&) -> Task<bool> {
    co_await worker.generation_state()->wait_for_repairs();
    const Layout& layout = worker.layout();
    co_return layout.unavailable().empty() &&
        (layout.needs_rebuilding() || !layout.amendments().empty() ||
         layout.lost() != worker.metadata().derived().lost());
  };
  co_return co_await worker.in_attempt<bool>(wait);
}

Task<> give_up_in_attempt(Worker& worker) {
  const std::function<Task<>(Attempt&)> give_up = [&](Attempt&) -> Task<> {
    co_return worker.give_up_unavailable();
  };
  co_await worker.in_attempt<void>(give_up);
}

Task<> abort_if_derived_are_corrupt(Worker& worker, std::string_view blocks) {
  bool has_found_any = false;
  for (RunReader runs(blocks); runs.peek(); runs.skip_to(runs.peek()->begin + 1)) {
    const BlockId block{runs.peek()->begin};
    Store& store = worker.durable_state().store();
    if (!worker.layout().is_derived(extent_of(block)) || !store.holds(extent_of(block))) continue;
    const Buffer buffer = co_await worker.memory().bases.acquire();
    const Store::Read read = co_await store.read_encoded(block, Store::Version::committed, buffer);
    has_found_any |= read.status == Store::Read::Status::corrupt;
  }
  if (has_found_any) throw EpochAborted("corrupt blocks of derived arrays are given up");
}

}  // namespace

void require_a_commit(uint64_t epoch, const std::string& folder) {
  if (epoch > 0) return;
  throw UsageError(fmt::format(
      "there is no store in {}: nothing has ever been saved there. If you expected one, check "
      "--dir, and that the disks are mounted and were not wiped",
      folder));
}

Job join_as_visitor(Settings worker) {
  worker.leaves_two_copies = false;
  worker.spares_saved_run = false;  // A visit replaces no run.
  replace_own_settings(worker);
  return Job::join();
}

Job join_to_search(Settings worker) {
  worker.is_search = true;
  replace_own_settings(worker);
  return Job::join();
}

Job join_to_read(Settings worker) {
  worker.start = Start::visit;
  worker.only_reads = true;
  return join_as_visitor(std::move(worker));
}

void visit_store(Settings worker, const std::function<void(Job&)>& look) {
  worker.start = Start::visit;
  look_after_store(std::move(worker), look);
}

void look_after_store(Settings worker, const std::function<void(Job&)>& look) {
  worker.scrub_bytes_per_s = 0;  // `verify` is to report the damage that it finds.
  Job job = join_as_visitor(worker);
  require_a_commit(job.epoch(), worker.data_folder);
  detail::own_client().leave_after([&] { look(job); });
}

wire::Reduction reduce_now(wire::Reduction mine) {
  wire::Changes part;
  part.mutable_outcome()->mutable_step()->set_name(mine.name());
  *part.mutable_outcome()->add_reductions() = std::move(mine);
  const auto all = detail::own_client().runtime().in_attempt<wire::Changes>(
      monitoring::Use::sync, [&](Attempt& attempt) { return attempt.barrier(std::move(part)); });
  return all.outcome().reductions(0);
}

bool has_visit_committed() {
  return detail::own_client().runtime().wait(record_of_own_commit).has_visit_committed();
}

bool has_job_committed() {
  return detail::own_client().runtime().wait(record_of_own_commit).has_job_committed();
}

bool wait_for_repairs() { return detail::own_client().runtime().wait(wait_in_attempt); }

std::string unavailable_extents() {
  return detail::own_client().runtime().wait(unavailable_in_layout);
}

void give_up_unavailable_extents() { detail::own_client().runtime().wait(give_up_in_attempt); }

void give_up_corrupt_derived(std::string_view blocks) {
  detail::own_client().runtime().wait([blocks](Worker& worker) {
    return worker.in_attempt<void>(
        [&worker, blocks](Attempt&) { return abort_if_derived_are_corrupt(worker, blocks); });
  });
}

void forget_dropped_derived(Job& job, const std::string& source) {
  const bool is_held = detail::own_client().runtime().enter([&](Worker& worker) {
    const Catalogue& catalogue = worker.metadata().catalogue();
    const wire::Array* array = catalogue.find(source);
    return worker.metadata().derived().are_dropped() && array != nullptr &&
           catalogue.made_from(ArrayId{array->id()}) != nullptr;
  });
  if (!is_held) return;
  for (const ArrayInfo& info : job.arrays()) {
    if (const RawArray array = job.open(info.name, info.type); array.is_derived()) array.drop();
  }
}

LastCommit last_commit_seen_by(const Settings& worker) {
  for (int tries = 0;; ++tries) {
    const wire::LedgerRecord ledger = detail::own_client().runtime().wait(record_of_own_commit);
    if (tries == kTries) break;
    const StoreInspector disk(worker.data_folder, wire::last_commit(ledger));
    if (auto metadata = metadata_of(disk, ledger)) return {ledger, std::move(*metadata)};
  }
  throw DataUnavailable(fmt::format("the manifest in {} can't be read back", worker.data_folder));
}

}  // namespace epocharray
