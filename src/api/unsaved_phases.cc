#include "api/unsaved_phases.h"

#include <algorithm>

#include "base/check.h"
#include "cluster/collectives/changes.h"
#include "launcher/link/launcher_link.h"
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
    if (tells) mine.mutable_reductions(0)->add_parts()->set_bytes(encode().SerializeAsString());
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

wire::UnsavedPhases UnsavedPhases::encode() const {
  wire::UnsavedPhases encoded;
  encoded.mutable_generations()->Assign(generations_.begin(), generations_.end());
  encoded.set_metadata(metadata_.snapshot());
  return encoded;
}

wire::UnsavedPhases UnsavedPhases::to_save() const {
  wire::UnsavedPhases phases = encode();
  auto snapshot = wire::parse<wire::Snapshot>(phases.metadata());
  snapshot.clear_catalogue();
  snapshot.clear_catalogue_at_run_start();
  phases.set_metadata(snapshot.SerializeAsString());
  return phases;
}

void UnsavedPhases::check_is_part_of(std::span<const uint64_t> generations) const {
  const auto differs = std::ranges::mismatch(generations_, generations).in1;
  if (static_cast<size_t>(differs - generations_.begin()) < confirmed_) {
    exit_to_start_again("the other workers have started the program again, so this one does too");
  }
}

void UnsavedPhases::adopt(const wire::UnsavedPhases& latest) {
  check_is_part_of({latest.generations().data(), size_t(latest.generations_size())});
  generations_.assign(latest.generations().begin(), latest.generations().end());
  metadata_ = Metadata(metadata_.block_bytes(), latest.metadata());
}

void UnsavedPhases::confirm() {
  meet(agreement(wire::Reduction::SUM));
  confirmed_ = generations_.size();
}

}  // namespace epocharray::detail
