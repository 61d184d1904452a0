#include "worker/setup.h"

#include <fmt/format.h>

#include <algorithm>

#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

bool is_resize(const wire::Edit& edit) {
  return edit.kind() == wire::Edit::GROW || edit.kind() == wire::Edit::SHRINK;
}

std::string unclear(const wire::Edit& edit) {
  return fmt::format(
      "the run has saved its setup already, and can't tell whether '{}' is part of that, or of a "
      "step. Call recover() after setting up the arrays, and before the first step",
      name_of(edit));
}

}  // namespace

Setup::Setup(Replay& replay, const Metadata& metadata, uint64_t run, Epoch epoch)
    : replay_(replay),
      joined_in_(epoch),
      is_saved_(metadata.has_setup_of(run)),
      outcome_(replay.catalogue()) {
  for (const wire::Edit& edit : metadata.setup_saved_by(run)) {
    saved_.push_back(edit);
    outcome_.apply(edit);
  }
  if (is_saved() && saved_.empty()) catch_up(metadata, epoch);
}

void Setup::catch_up(const Metadata& metadata, Epoch epoch) {
  if (!has_caught_up_) show_last_commit(metadata, epoch);
}

void Setup::show_last_commit(const Metadata& metadata, Epoch epoch) {
  has_caught_up_ = true;
  // Any commit since this worker joined has included the setup, if only that of the others.
  if (epoch != joined_in_) replay_.take_deferred();
  replay_.jump_to(metadata.catalogue());
}

bool Setup::was_resized_by_a_step(ArrayId id, const Metadata& metadata) const {
  const wire::Array *then = outcome_.find(id), *now = metadata.catalogue().find(id);
  return then != nullptr && now != nullptr && then->size() != now->size();
}

/// An edit of such an array may come from a line of the setup that had nothing to do when the run
/// began.
bool Setup::was_changed_by_a_step(const wire::Edit& edit, const Metadata& metadata) const {
  const std::string& name = edit.array().name();
  const wire::Array *then = outcome_.find(name), *now = metadata.catalogue().find(name);
  return then && now ? then->id() != now->id() || then->size() != now->size() : then != now;
}

void Setup::note_passed_over(const wire::Edit& edit, const Metadata& metadata) {
  const bool could_be_repeated =
      edit.kind() != wire::Edit::CREATE && metadata.catalogue().find(edit.array().name());
  if (could_be_repeated) untested_ = edit;
}

void Setup::before_telling_size(ArrayId id, const Metadata& metadata, Epoch epoch) {
  if (!is_saved() || !was_resized_by_a_step(id, metadata)) return;
  const wire::Array* shown = replay_.catalogue().find(id);
  // A resize that is still to come may be worked out from the old size.
  if (is_behind() && (!shown || shown->size() != outcome_.find(id)->size())) return;
  catch_up(metadata, epoch);
  note_progress_seen();
}

bool Setup::pass_over(const wire::Edit& edit, const Metadata& metadata, Epoch epoch) {
  if (is_behind()) {
    wire::Outcome outcome;
    *outcome.mutable_step()->add_edits() = saved_.front();
    check_same_edit(edit, outcome.step());
    replay_.committed(outcome);
    saved_.pop_front();
    note_passed_over(edit, metadata);
    if (is_resize(edit) && was_resized_by_a_step(ArrayId{edit.array().id()}, metadata)) {
      in_doubt_ = edit;
    }
    if (saved_.empty()) catch_up(metadata, epoch);
    return true;
  }
  // Another thread may have made the program catch up while this creation was on its way.
  if (edit.kind() == wire::Edit::CREATE && !saved_.empty() &&
      saved_.front().SerializeAsString() == edit.SerializeAsString()) {
    saved_.pop_front();
    return true;
  }
  const ArrayId id{edit.array().id()};
  const bool is_new = edit.kind() == wire::Edit::CREATE || !metadata.catalogue().find(id);
  if (!is_saved() || is_new) return false;
  const bool was_created_by_a_step = outcome_.find(id) == nullptr;
  // A program that has not even asked where it stands may only be clearing up after earlier runs.
  const bool may_clear_up = was_created_by_a_step && !is_resize(edit) && !knows_progress_;
  if (saved_.empty() && !may_clear_up) return false;
  // Having caught up, the program may take another path. It may now find, and so drop, an array
  // that its setup goes on to create, or that a step has created.
  const auto saved = std::ranges::find_if(saved_, [&](const wire::Edit& each) {
    return each.array().name() == edit.array().name() && is_resize(each) == is_resize(edit);
  });
  if (saved == saved_.end()) {
    (knows_progress_ ? in_doubt_ : may_follow_setup_) = edit;
    return true;
  }
  const bool has_other_size = is_resize(edit) && saved->array().size() != edit.array().size();
  if (knows_progress_ || has_other_size || was_created_by_a_step) in_doubt_ = edit;
  note_passed_over(edit, metadata);
  if (saved->kind() != wire::Edit::CREATE) saved_.erase(saved);
  return true;
}

std::optional<wire::Array> Setup::pass_over_creation(const wire::Array& wanted) {
  const auto saved = std::ranges::find_if(saved_, [&](const wire::Edit& each) {
    const wire::Array& array = each.array();
    return each.kind() == wire::Edit::CREATE && array.name() == wanted.name() &&
           array.size() == wanted.size() && array.record_bytes() == wanted.record_bytes() &&
           array.type() == wanted.type();
  });
  if (is_behind() || saved == saved_.end()) return std::nullopt;
  const wire::Array array = saved->array();
  saved_.erase(saved_.begin(), std::next(saved));
  may_follow_setup_.reset();
  return array;
}

void Setup::end(const Metadata& metadata, Epoch epoch) {
  if (in_doubt_) throw UsageError(unclear(*in_doubt_));
  if (may_follow_setup_) throw UsageError(unclear(*may_follow_setup_));
  has_ended_at_step_ = true;
  catch_up(metadata, epoch);
}

void Setup::end_at_recover(const Metadata& metadata) {
  is_delimited_ = true;
  const auto is_suspect = [&](const auto& edit) { return was_changed_by_a_step(edit, metadata); };
  if (!is_saved() || std::ranges::none_of(replay_.deferred(), is_suspect)) return;
  for (const wire::Edit& edit : replay_.take_deferred()) {
    if (!is_suspect(edit)) replay_.defer(edit);
  }
}

std::string Setup::doubt(const Metadata& metadata, Epoch epoch) const {
  if (!is_saved() || epoch != joined_in_) return {};
  if (has_ended_at_step_ && untested_) return unclear(*untested_);
  for (const wire::Edit& edit : replay_.deferred()) {
    if (!was_changed_by_a_step(edit, metadata)) continue;
    return fmt::format(
        "'{}' comes before the program's first write, and so may be part of its setup, where it "
        "would undo what the run's steps have saved. Call recover() after setting up the arrays, "
        "before reading any, and before the first step",
        name_of(edit));
  }
  return {};
}

void Setup::roll_back(const Metadata& metadata, Epoch epoch, bool will_be_retried) {
  was_retried_ = true;
  if (!will_be_retried) {
    // The program may go on to something else, so nothing that was saved may be at stake.
    for (const wire::Edit& edit : replay_.take_deferred()) {
      if (edit.kind() != wire::Edit::CREATE) break;
      replay_.defer(edit);
    }
  }
  show_last_commit(metadata, epoch);
}

void Setup::check_is_not_repeated(const wire::Edit& edit) const {
  const auto resizes_it = [&](const wire::Edit& kept) {
    return is_resize(kept) && kept.array().id() == edit.array().id();
  };
  if (was_retried_ && !is_delimited_ && is_resize(edit) &&
      std::ranges::any_of(replay_.deferred(), resizes_it)) {
    throw UsageError(unclear(edit));
  }
}

}  // namespace epocharray
