#include "cluster/collectives/changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/reduce.h"
#include "base/run_list.h"
#include "cluster/collectives/save_poll.h"
#include "cluster/metadata/metadata.h"
#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

template <class Values>
void reduce_each(wire::Reduction::Kind kind, Values& into, const Values& other) {
  const Reduce how = kind == wire::Reduction::MIN   ? Reduce::min
                     : kind == wire::Reduction::MAX ? Reduce::max
                                                    : Reduce::sum;
  for (int index = 0; index < into.size(); ++index) {
    into[index] = reduced(how, into[index], other[index]);
  }
}

using epocharray::combine;

void combine(const wire::Parameter& one, const wire::Parameter& other) {
  // Two workers may have run the item that names an output, and seen other stamps.
  if (one.value() == other.value() || one.name().starts_with(kOfOutput)) return;
  if (one.name().starts_with(kOfCode)) {
    throw UsageError(fmt::format(
        "the workers have loaded different versions of {0}. Give all hosts the same. If the "
        "difference has no bearing on the answer, add --may-differ '{0}'",
        one.name().substr(std::strlen(kOfCode))));
  }
  throw UsageError(fmt::format("parameter '{}' is {} on one worker, but {} on another", one.name(),
                               one.value(), other.value()));
}

/// Both lists are ordered by name, and so is the result.
template <class List>
void combine_by_name(List& into, List& other) {
  List merged;
  auto mine = into.begin();
  auto theirs = other.begin();
  while (mine != into.end() || theirs != other.end()) {
    const bool take_mine =
        theirs == other.end() || (mine != into.end() && mine->name() <= theirs->name());
    auto& item = *merged.Add() = std::move(take_mine ? *mine++ : *theirs++);
    if (take_mine && theirs != other.end() && theirs->name() == item.name()) {
      combine(item, *theirs++);
    }
  }
  into = std::move(merged);
}

/// Workers that bring the same edits agree, so one that has no doubt vouches for all.
void combine(wire::OwnSync& into, const wire::OwnSync& other) {
  if (other.doubt().empty()) into.clear_doubt();
}

void check_same_step(const wire::Changes& a, const wire::Changes& b, const Roster& roster) {
  const auto who = [&](const wire::Changes& changes) {
    return roster.describe(WorkerId{static_cast<uint16_t>(changes.reporter())});
  };
  const wire::Step& step = a.outcome().step();
  if (step.SerializeAsString() != b.outcome().step().SerializeAsString()) {
    throw UsageError(fmt::format("the workers are out of step: {} is at {}, but {} is at {}",
                                 who(a), describe(step), who(b), describe(b.outcome().step())));
  }
  if (a.loops_digest() != b.loops_digest()) {
    throw UsageError(fmt::format("in {}, {} and {} called for_each with different items",
                                 describe(step), who(a), who(b)));
  }
}

/// Whether it is a single integer 0, which is what Python's `sum` makes of no items.
bool is_empty_sum(const wire::Reduction& reduction) {
  return reduction.kind() == wire::Reduction::SUM && reduction.integers_size() == 1 &&
         reduction.integers(0) == 0;
}

/// Turns its integers into reals, if that rounds none of them.
void promote(wire::Reduction& reduction) {
  constexpr int64_t kMostExact = int64_t{1} << 53;
  const auto is_exact = [](int64_t value) { return -kMostExact <= value && value <= kMostExact; };
  if (!std::ranges::all_of(reduction.integers(), is_exact)) return;
  for (const int64_t value : reduction.integers()) reduction.add_reals(static_cast<double>(value));
  reduction.clear_integers();
}

bool have_same_form(const wire::Reduction& one, const wire::Reduction& other) {
  return one.kind() == other.kind() && one.integers_size() == other.integers_size() &&
         one.reals_size() == other.reals_size();
}

/// Gives `reduction` the type and length of `model`, where that changes no value.
void conform(wire::Reduction& reduction, const wire::Reduction& model) {
  if (reduction.kind() != model.kind()) return;
  if (is_empty_sum(reduction)) {
    reduction.mutable_integers()->Resize(model.integers_size(), 0);
    reduction.mutable_reals()->Resize(model.reals_size(), 0);
  } else if (reduction.integers_size() == model.reals_size()) {
    promote(reduction);
  }
}

}  // namespace

void check_size(const wire::Outcome& outcome) {
  if (outcome.ByteSizeLong() > kMaxOutcomeBytes) {
    throw UsageError(fmt::format("the reductions and attributes of {} take more than {} MiB",
                                 describe(outcome.step()), kMaxOutcomeBytes >> 20));
  }
}

void combine(wire::Reduction& into, const wire::Reduction& other) {
  if (!have_same_form(into, other)) {
    wire::Reduction conformed = other;
    conform(into, conformed);
    conform(conformed, into);
    if (have_same_form(into, conformed)) return combine(into, conformed);
    throw UsageError(fmt::format(
        "the contributions to '{}' differ in their operation, type or length", into.name()));
  }
  reduce_each(into.kind(), *into.mutable_integers(), other.integers());
  reduce_each(into.kind(), *into.mutable_reals(), other.reals());
  into.mutable_parts()->MergeFrom(other.parts());
}

void combine(wire::Attribute& into, const wire::Attribute& other) {
  if (into.value() != other.value()) {
    throw UsageError(fmt::format("workers set attribute '{}' to different values", into.name()));
  }
}

void combine(wire::Changes& into, wire::Changes other, const Roster& roster) {
  wire::Outcome& outcome = *into.mutable_outcome();
  // A parameter that differs is the likely cause of any other difference, so it is named first.
  combine_by_name(*outcome.mutable_parameters(), *other.mutable_outcome()->mutable_parameters());
  check_same_step(into, other, roster);
  combine_by_name(*outcome.mutable_reductions(), *other.mutable_outcome()->mutable_reductions());
  combine_by_name(*outcome.mutable_attributes(), *other.mutable_outcome()->mutable_attributes());
  outcome.set_setup_edits(std::min(outcome.setup_edits(), other.outcome().setup_edits()));
  if (other.outcome().includes_veteran()) outcome.set_includes_veteran(true);
  if (outcome.has_own_sync()) combine(*outcome.mutable_own_sync(), other.outcome().own_sync());
  check_size(outcome);
  into.set_writer(std::max(into.writer(), other.writer()));
  if (other.skips_repairs()) into.set_skips_repairs(true);
  if (other.has_poll()) combine(*into.mutable_poll(), other.poll());
  if (!other.blocks().empty()) into.set_blocks(merge_runs(into.blocks(), other.blocks()));
  if (!other.moves().empty()) into.set_moves(merge_runs(into.moves(), other.moves()));
  limit_lists(into);
}

void limit_lists(wire::Changes& changes) {
  changes.set_blocks(coarsen_runs(std::move(*changes.mutable_blocks()), kMaxChangedBlocksBytes));
  if (changes.moves().size() <= kMaxMovesBytes) return;
  throw UsageError(fmt::format(
      "{} writes more new extents than one commit can list in {} MiB. Write them in several "
      "epochs, or use a larger --block-size",
      describe(changes.outcome().step()), kMaxMovesBytes >> 20));
}

void finish(wire::Outcome& outcome) {
  if (!outcome.own_sync().doubt().empty()) throw UsageError(outcome.own_sync().doubt());
  check_size(outcome);
  for (wire::Reduction& reduction : *outcome.mutable_reductions()) {
    auto& parts = *reduction.mutable_parts();
    std::sort(parts.pointer_begin(), parts.pointer_end(), [](const auto* a, const auto* b) {
      return a->key() != b->key() ? a->key() < b->key() : a->bytes() < b->bytes();
    });
  }
}

void check_room_in_catalogue(const wire::Outcome& outcome, const Catalogue& catalogue) {
  if (outcome.attributes().empty() && outcome.step().edits().empty()) return;
  const size_t before = catalogue.bytes();
  if (before + kMaxOutcomeBytes <= kMaxCatalogueBytes) return;
  Catalogue after = catalogue;
  after.apply(outcome);
  if (after.bytes() <= std::max(before, kMaxCatalogueBytes)) return;
  throw UsageError(fmt::format(
      "with {}, the store's attributes and list of arrays would take more than {} MiB. Remove "
      "some attributes, and keep large values in an array",
      describe(outcome.step()), kMaxCatalogueBytes >> 20));
}

void check_room_to_save(const wire::Outcome& outcome, size_t saved_bytes) {
  const wire::Step& step = outcome.step();
  if (step.kind() != wire::Step::PHASE) return;
  if (step.has_loop() && step.loop().first_ordinal() != step.ordinal()) return;
  if (saved_bytes + outcome.ByteSizeLong() <= kMaxSavedBytes) return;
  throw UsageError(fmt::format(
      "with {}, the results that this run keeps for replay would take more than {} "
      "MiB. The last commit stands: go on from it in a new run, with --start-over. A program "
      "that takes its steps in Job::loop keeps only the last",
      describe(outcome.step()), kMaxSavedBytes >> 20));
}

std::string describe(const wire::Step& step) {
  if (step.kind() == wire::Step::BARRIER) return step.name();
  std::string text = step.kind() == wire::Step::PHASE
                         ? fmt::format("phase {} '{}'", step.ordinal(), step.name())
                     : step.kind() == wire::Step::LEAVE ? "the end of the program"
                                                        : "a sync";
  if (step.failed_before() > 0) text += fmt::format(" after {} that failed", step.failed_before());
  for (const wire::Edit& edit : step.edits()) {
    const wire::Array& array = edit.array();
    text += edit.kind() == wire::Edit::DROP || edit.kind() == wire::Edit::HIDE
                ? fmt::format(", dropping '{}'", array.name())
                : fmt::format(", making '{}' {} records of {} bytes", array.name(), array.size(),
                              array.record_bytes());
  }
  return text;
}

}  // namespace epocharray
