#include "api/unsaved_phases.h"

#include <algorithm>

#include "api/client.h"
#include "base/check.h"
#include "cluster/collectives/changes.h"
#include "launcher/link/launcher_link.h"
#include "ledger/record/runs.h"
#include "rpc/wire/convert.h"

namespace epocharray::detail {
namespace {

constexpr char kAgreement[] = "the agreement on the phases so far";

std::string snapshot_with_only(const Catalogue& catalogue) {
  wire::Snapshot snapshot;
  *snapshot.mutable_catalogue() = catalogue.encode();
  return snapshot.SerializeAsString();
}

wire::Outcome agreement(wire::Reduction::Kind kind) {
  wire::Outcome outcome;
  outcome.mutable_step()->set_name(kAgreement);
  outcome.add_reductions()->set_kind(kind);
  return outcome;
}

}  // namespace

UnsavedPhases::UnsavedPhases(Runtime& runtime, const Metadata& store, uint64_t run)
    : runtime_(runtime),
      run_(run),
      metadata_(store.block_bytes(), snapshot_with_only(store.catalogue())) {}

void UnsavedPhases::agree(Generation generation, int rank) {
  if (generation == agreed_in_) return;
  const auto progress =
      static_cast<int64_t>(generations_.empty() ? 0 : generations_.back() << 32 | count());
  const int64_t most = -least(-progress);
  if (least(progress) != most) {
    const bool tells = least(progress == most ? rank : INT64_MAX) == rank;
    wire::Outcome mine = agreement(wire::Reduction::GATHER);
    if (tells) {
      wire::UnsavedPhases own;
      own.mutable_generations()->Assign(generations_.begin(), generations_.end());
      own.set_metadata(metadata_.snapshot());
      mine.mutable_reductions(0)->add_parts()->set_bytes(own.SerializeAsString());
    }
    adopt(wire::parse<wire::UnsavedPhases>(meet(std::move(mine)).reductions(0).parts(0).bytes()));
  }
  confirm();
  agreed_in_ = generation;
}

wire::Outcome UnsavedPhases::end_phase(wire::Outcome contribution) {
  EA_CHECK(contribution.step().kind() == wire::Step::PHASE && contribution.attributes().empty());
  check_size(contribution);
  wire::Delta delta;
  delta.set_run(run_);
  wire::Outcome& outcome = *delta.mutable_outcome() = meet(std::move(contribution));
  outcome.mutable_step()->set_kind(wire::Step::PHASE);
  finish(outcome);
  check_room_to_save(outcome, metadata_.bytes_saved_by(run_));
  metadata_.apply(delta);
  generations_.push_back(raw(agreed_in_));
  confirm();
  return std::move(outcome);
}

wire::Outcome UnsavedPhases::meet(wire::Outcome mine) {
  const std::function<Task<wire::Changes>(Attempt&)> barrier = [&](Attempt& attempt) {
    wire::Changes part;
    *part.mutable_outcome() = std::move(mine);
    part.set_loops_digest(attempt.work().digest());
    return attempt.barrier(std::move(part));
  };
  return runtime_
      .wait([&](Worker& worker) { return worker.in_attempt(barrier); }, monitoring::Use::sync)
      .outcome();
}

int64_t UnsavedPhases::least(int64_t value) {
  wire::Outcome mine = agreement(wire::Reduction::MIN);
  mine.mutable_reductions(0)->add_integers(value);
  return meet(std::move(mine)).reductions(0).integers(0);
}

void UnsavedPhases::adopt(const wire::UnsavedPhases& latest) {
  const auto differs = std::ranges::mismatch(generations_, latest.generations()).in1;
  if (static_cast<size_t>(differs - generations_.begin()) < confirmed_) {
    exit_to_start_again("the other workers have started the program again, so this one does too");
  }
  generations_.assign(latest.generations().begin(), latest.generations().end());
  metadata_ = Metadata(metadata_.block_bytes(), latest.metadata());
}

void UnsavedPhases::confirm() {
  meet(agreement(wire::Reduction::SUM));
  confirmed_ = generations_.size();
}

/// A job that is sure to write is refused at once. A user's program that a launcher has started is
/// only warned, until it calls for one of our tools.
void Client::choose_whether_to_commit() {
  const Settings& settings = runtime_.settings();
  if (settings.only_reads) return commit_nothing("this command may only read the store");
  const bool follows_an_export = runtime_.enter(
      [](Worker& worker) { return worker.ledger_record().saved_run().has_exported(); });
  // Hosts that come back with another wrapper would repeat the saved phases.
  const bool may_be_coming_back =
      settings.ledger_folder.empty() && runtime_.enter([](Worker& worker) {
        return may_differ_by_a_wrapper(worker.ledger_record());
      });
  const bool must_write =
      settings.command.is_own || !settings.command.name.empty() || may_be_coming_back;
  const bool has_launcher = !settings.command.words.empty();
  if (must_write || follows_an_export || !has_launcher) spare_saved_run();
  if (!must_write || !unsaved_) return;
  runtime_.wait([&](Worker& worker) {
    return worker.fail_job({ErrorKind::usage, why_only_reads_});
  });
  throw UsageError(why_only_reads_);
}

void Client::spare_saved_run() {
  if (unsaved_ || rules_.is_in_phase()) return;
  std::string why = runtime_.enter([&](Worker& worker) {
    // This worker's copy of the ledger's record may be older than the job's first commit.
    const bool has_committed = worker.metadata().run().id() == rank_info_.run;
    return has_committed ? "" : why_not_to_commit(worker.ledger_record());
  });
  if (!why.empty()) commit_nothing(std::move(why));
}

void Client::commit_nothing(std::string why) {
  why_only_reads_ = std::move(why);
  runtime_.enter(
      [&](Worker& worker) { unsaved_.emplace(runtime_, worker.metadata(), rank_info_.run); });
}

void Client::check_may_commit() const {
  if (unsaved_) throw UsageError(why_only_reads_);
}

const Metadata& Client::phases_of(Worker& worker) const {
  return unsaved_ ? unsaved_->metadata() : worker.metadata();
}

}  // namespace epocharray::detail
