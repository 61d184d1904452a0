#include "worker/replay.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/collectives/changes.h"
#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

/// Throws UsageError unless `edit` equals the saved edit at `index`.
void check_edit(const wire::Edit& edit, const wire::Step& saved, int index) {
  if (index >= 0 && index < saved.edits_size() && saved.edits(index).kind() == edit.kind() &&
      saved.edits(index).array().SerializeAsString() == edit.array().SerializeAsString()) {
    return;
  }
  const wire::Array& array = edit.array();
  throw UsageError(fmt::format(
      "the program wants {} records of {} bytes and type '{}' in array '{}', but the run that it "
      "continues saved {}",
      array.size(), array.record_bytes(), array.type(), array.name(), describe(saved)));
}

}  // namespace

Replay::Replay(uint64_t run, const Metadata& metadata, OnChange on_change)
    : run_(run), on_change_(std::move(on_change)) {
  jump_to(metadata.catalogue_at_start_of(run));
}

// ---- Phases

bool Replay::is_past_saved_phases(const Metadata& metadata) const {
  return ordinal_ >= metadata.phases_saved_by(run_);
}

std::optional<wire::Outcome> Replay::next_saved(const Metadata& metadata) const {
  if (is_past_saved_phases(metadata)) return std::nullopt;
  return metadata.saved_phase(ordinal_);
}

std::optional<wire::Outcome> Replay::skip_if_saved(std::string_view name,
                                                   const Metadata& metadata) {
  if (is_past_saved_phases(metadata)) return std::nullopt;
  wire::Outcome saved = metadata.saved_phase(ordinal_);
  throw_if_overtaken(saved);
  if (is_failure_due(saved.step())) {
    ++failures_;
    throw JobFailed(fmt::format(
        "phase '{}' is at a place where a phase has failed in the run that this program continues. "
        "Catch this error and go on as that run did, or start again with --start-over",
        name));
  }
  check_is_next(name, saved.step());
  committed(saved);
  heed_changes_between_phases(metadata);
  return saved;
}

bool Replay::is_failure_due(const wire::Step& saved) const {
  return failures_ < (saved.has_loop() ? saved.loop().failed_before() : saved.failed_before());
}

void Replay::heed_changes_between_phases(const Metadata& metadata) {
  const Catalogue* changed = is_past_saved_phases(metadata)
                                 ? &metadata.catalogue()
                                 : metadata.catalogue_changed_before(ordinal_);
  if (changed != nullptr) jump_to(*changed);
}

void Replay::check_is_next(std::string_view name, const wire::Step& saved) const {
  if (saved.has_loop() || saved.name() != name || saved.failed_before() != failures_) {
    throw UsageError(
        fmt::format("the program is at {}, but the run that it continues saved {} there",
                    describe(step(name)), describe(saved)));
  }
  for (int index = 0; const wire::Edit& edit : deferred_) check_edit(edit, saved, index++);
}

wire::Step Replay::step(std::string_view name) const {
  wire::Step step;
  step.set_kind(wire::Step::PHASE);
  step.set_name(std::string(name));
  step.set_ordinal(ordinal_);
  step.set_failed_before(failures_);
  return step;
}

void Replay::committed(const wire::Outcome& outcome) {
  deferred_.clear();
  if (outcome.step().kind() == wire::Step::PHASE) pass_phases_through(ordinal_);
  if (outcome.step().edits().empty() && outcome.attributes().empty()) return;
  // If the two still shared their memory, a change of one attribute would copy all the others.
  if (!is_frozen_) catalogue_ = {};
  at_last_sync_.apply(outcome);
  roll_back();
}

void Replay::pass_phases_through(uint64_t ordinal) {
  ordinal_ = ordinal + 1;
  failures_ = 0;
  deferred_.clear();
}

void Replay::count_failure_of(const std::function<void()>& action) try { action(); } catch (...) {
  ++failures_;
  throw;
}

// ---- The catalogue

void Replay::edit(const wire::Edit& edit) {
  if (is_frozen_) return;
  catalogue_.apply(edit);
  on_change_(catalogue_);
}

void Replay::defer(const wire::Edit& change) {
  deferred_.push_back(change);
  edit(change);
}

std::vector<wire::Edit> Replay::take_deferred() {
  std::vector<wire::Edit> taken = std::exchange(deferred_, {});
  roll_back();
  return taken;
}

void Replay::thaw() {
  is_frozen_ = false;
  roll_back();
}

void Replay::roll_back() {
  if (is_frozen_) return;
  catalogue_ = at_last_sync_;
  for (const wire::Edit& change : deferred_) catalogue_.apply(change);
  on_change_(catalogue_);
}

void Replay::jump_to(const Catalogue& catalogue) {
  at_last_sync_ = catalogue;
  // The program has no recipes for those. Its first commit drops them, unless it is a guest.
  for (const ArrayId id : catalogue.derived_by_others(run_)) at_last_sync_.drop(id);
  roll_back();
}

// ---- Loops of phases

void Replay::Loop::mark(wire::Outcome& contribution) const {
  contribution.mutable_step()->mutable_loop()->set_first_ordinal(first_ordinal);
  contribution.mutable_step()->mutable_loop()->set_failed_before(failed_before);
}

Replay::Loop Replay::enter_loop(std::string_view name) {
  return open_loops_.emplace_back(Loop{fmt::format("loop {}", name), ordinal_, failures_});
}

void Replay::throw_if_overtaken(const wire::Outcome& saved) {
  const wire::Step& step = saved.step();
  const auto is_saved = [&](const Loop& loop) {
    return loop.first_ordinal == step.loop().first_ordinal() && loop.phase_name == step.name();
  };
  if (!step.has_loop() || std::ranges::none_of(open_loops_, is_saved)) return;
  overtaken_by_ = saved;
  throw Overtaken();
}

std::optional<wire::Outcome> Replay::skip_to_saved_state(const Loop& loop) {
  if (!overtaken_by_) return std::nullopt;
  const wire::LoopMark& mark = overtaken_by_->step().loop();
  if (mark.first_ordinal() != loop.first_ordinal) return std::nullopt;
  pass_phases_through(mark.last_ordinal());
  jump_to(Catalogue(mark.catalogue()));
  return std::exchange(overtaken_by_, std::nullopt);
}

// ---- Edits outside phases

std::string name_of(const wire::Edit& edit) {
  const char* verb = edit.kind() == wire::Edit::CREATE   ? "create"
                     : edit.kind() == wire::Edit::DROP   ? "drop"
                     : edit.kind() == wire::Edit::HIDE   ? "hide"
                     : edit.kind() == wire::Edit::DERIVE ? "derive"
                                                         : "resize";
  return fmt::format("{} {}", verb, edit.array().name());
}

void check_same_edit(const wire::Edit& edit, const wire::Step& saved) {
  check_edit(edit, saved, saved.edits_size() - 1);
}

}  // namespace epocharray
