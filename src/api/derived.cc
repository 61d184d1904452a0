// Job and Client: deriving arrays, and remaking what they have lost.
//
// A remake is an epoch between two phases. It is no phase itself, so a replay never meets it. All
// workers see the same lost extents, and so all begin it before the first phase that is not saved.
#include <fmt/format.h>

#include <ranges>

#include "api/client.h"
#include "base/check.h"
#include "base/log.h"

namespace epocharray {
namespace detail {
namespace {

std::vector<ArrayId> ids_of(const std::vector<RawArray>& arrays) {
  std::vector<ArrayId> ids(arrays.size());
  std::ranges::transform(arrays, ids.begin(), Client::id_of);
  return ids;
}

void check_parts(const Recipe& recipe) {
  for (const RawArray& array : recipe.arrays) {
    uint64_t end = 0;
    bool are_in_order = true;
    for (uint64_t part = 0; part < recipe.parts && are_in_order; ++part) {
      const Range records = recipe.records_of(part);
      are_in_order = std::exchange(end, records.end) == records.begin && end >= records.begin;
    }
    if (are_in_order && end == array.size()) continue;
    throw UsageError(fmt::format("a recipe's parts must cover array '{}' in order", array.name()));
  }
}

/// The edits that make the arrays derived. There are none if that has been done.
std::vector<wire::Edit> edits_to_derive(const std::vector<ArrayId>& arrays,
                                        const wire::Derivation& derivation,
                                        const Catalogue& catalogue) {
  for (const uint32_t id : derivation.sources()) {
    if (ArrayId{id} == Catalogue::kInput) continue;
    const wire::Array& source = *catalogue.find(ArrayId{id});
    if (!source.has_derivation() && std::ranges::count(arrays, ArrayId{id}) == 0) continue;
    throw UsageError(fmt::format("array '{}' can't be both derived and a source", source.name()));
  }
  const bool is_new = !catalogue.find(arrays.front())->has_derivation();
  std::vector<wire::Edit> edits;
  for (const auto& [id, array] : catalogue.arrays()) {
    const bool is_named = std::ranges::count(arrays, id) > 0;
    if (!is_named && array.derivation().recipe() != derivation.recipe()) continue;
    const std::string expected = is_new || !is_named ? "" : derivation.SerializeAsString();
    if (array.derivation().SerializeAsString() != expected || catalogue.made_from(id) != nullptr) {
      throw UsageError(fmt::format("array '{}' belongs to another recipe", array.name()));
    }
    if (!is_new) continue;
    wire::Edit& edit = edits.emplace_back();
    edit.set_kind(wire::Edit::DERIVE);
    *edit.mutable_array() = array;
    *edit.mutable_array()->mutable_derivation() = derivation;
  }
  return edits;
}

/// A derived array ends with its run, whether or not its recipe ever succeeds. A replay passes this
/// check, since what the run has derived is by now either derived or dropped.
void check_holds_no_data(ArrayId id, const Metadata& store) {
  const wire::Array* array = store.catalogue().find(id);
  if (array == nullptr || array->has_derivation()) return;
  const ExtentId first = store.map().next_owned(extent_of(block_at(id, 0)));
  if (first == OwnershipMap::kNoExtent || array_of(first) != id) return;
  throw UsageError(fmt::format(
      "array '{}' holds saved data, which `derive` would destroy. Its first argument is the array "
      "to make. If you do mean this one, drop it and create it anew",
      array->name()));
}

/// A part may have been made before: by a remake, an earlier `derive`, or in another extent than
/// the lost one. A recipe that adds to its records must not see that. Zeros are not written again,
/// so that a block which the recipe leaves out has the same checksum in every making.
void clear_part(Runtime& runtime, const RawArray& array, Range records) {
  const uint64_t per_extent = array.records_per_extent();
  const auto may_be_saved = [&](Worker& worker) {
    const BlockId block = block_at(Client::id_of(array), records.begin / array.records_per_block());
    return worker.attempt() == nullptr || bool(worker.layout().at(extent_of(block)));
  };
  while (records.begin < records.end) {
    if (!runtime.enter(may_be_saved)) {
      records.begin += per_extent - records.begin % per_extent;
      continue;
    }
    const Range part{records.begin, std::min(records.end, array.block_of(records.begin).end)};
    if (std::ranges::any_of(array.read(part), [](std::byte each) { return each != std::byte{}; })) {
      SaveGate::repeatable([&] { array.discard(part); });
    }
    records.begin = part.end;
  }
}

}  // namespace

ArrayId Client::id_of(const RawArray& array) { return existing(array.state_).id; }

void Client::derive(const Recipe& recipe, const std::function<void(const Recipe&)>& make_all,
                    const std::optional<InputRecipe>& input) {
  begin_phases("derive");
  save_interactive_epoch();
  const std::vector<ArrayId> arrays = ids_of(recipe.arrays);
  if (arrays.empty() || !recipe.records_of || !recipe.make) {
    throw UsageError("a recipe needs an array, and both of its functions");
  }
  wire::Derivation derivation;
  derivation.set_run(rank_info_.run);
  derivation.set_recipe(raw(arrays.front()));
  for (const ArrayId source : ids_of(recipe.sources)) derivation.add_sources(raw(source));
  if (input) derivation.add_sources(raw(Catalogue::kInput));
  const std::vector<wire::Edit> edits = runtime_.enter(
      [&](Worker&) { return edits_to_derive(arrays, derivation, replay_.catalogue()); });
  // A guest's arrays stay ordinary, since a remake is a commit of the run.
  if (is_beside_run_) return make_all(recipe);
  runtime_.enter([&](Worker& worker) {
    for (const ArrayId id : arrays) check_holds_no_data(id, worker.metadata());
  });
  if (!edits.empty()) edit_in_small_phase(name_of(edits.front()), edits);
  const bool must_make = recipes_.was_given(arrays.front()) || !edits.empty();
  const Recipe checked = recipes_
                             .add(recipe, arrays, ids_of(recipe.sources),
                                  std::bind_front(clear_part, std::ref(runtime_)), input)
                             .recipe;
  if (!must_make) return;
  const ArrayId outer = recipe_at_work_.exchange(arrays.front());
  const Finally end([&] { recipe_at_work_ = outer; });
  try {
    make_all(checked);
  } catch (...) {
    if (!replay_.is_overtaken()) recipes_.note_failed(arrays.front());
    throw;
  }
}

void Client::derive_in_phases(const Recipe& recipe, const std::function<void()>& make_all,
                              const std::optional<InputRecipe>& input) {
  const auto make = [&](const Recipe&) { filling_last_source(recipe, make_all); };
  derive(recipe, make, input);
}

void Client::filling_last_source(const Recipe& recipe, const std::function<void()>& work) {
  EA_CHECK(!recipe.sources.empty());
  const ArrayId outer = source_to_fill_.exchange(id_of(recipe.sources.back()));
  const Finally end([&] { source_to_fill_ = outer; });
  work();
}

void Client::check_may_write(const ArrayState& array) const {
  if (array.id != source_to_fill_ || is_running_recipe()) array.check_is_no_source();
  if (array.is_derived() && !is_remaking() && array.recipe != recipe_at_work_) {
    throw UsageError(
        fmt::format("array '{}' is derived, so only its recipe may write it", array.info.name));
  }
}

bool Client::recipes_allow_hit(const ArrayState& array) const {
  if (!recipe_may_use(array)) return false;
  if (!array.is_derived()) return true;
  return !recipes_.has_failed(array.recipe) && (!is_remaking() || is_running_recipe());
}

/// A phase begins only once nothing is lost. What an aborted one has left meets a ReadGuard.
void Client::check_is_whole(const ArrayState& array) {
  if (recipes_.has_failed(array.recipe)) {
    throw UsageError(fmt::format("the making of array '{}' has failed. Derive it again, or drop it",
                                 array.info.name));
  }
  if (rules_.is_in_phase() || !has_extent_of(lost_extents(), array.id)) return;
  throw DataUnavailable(fmt::format(
      "derived array '{}' has lost records. Its program remakes them before its next phase",
      array.info.name));
}

/// After an abort any answer will do: the attempt's next call will throw.
std::string Client::lost_extents() {
  return runtime_.enter([](Worker& worker) {
    return worker.attempt() != nullptr ? worker.layout().lost() : std::string();
  });
}

bool Client::is_remake_due() {
  recipes_.match(runtime_.enter([this](Worker&) { return replay_.catalogue(); }));
  return !recipes_.all().empty() && !lost_extents().empty();
}

void Client::remake_if_due() {
  runtime_.attempts().lead();
  replay_.count_failure_of([this] {
    if (!is_remake_due()) return;
    ++remake_edges_;
    const Finally end([this] { ++remake_edges_; });
    try_epoch("remake", [this] { return commit_remake(); });
  });
}

wire::Outcome Client::commit_remake() {
  const bool must_release_first = runtime_.enter([](Worker& worker) {
    return worker.attempt() != nullptr && worker.layout().has_damaged_copies();
  });
  const std::string lost = lost_extents();
  if (must_prepare_remake(lost)) {
    prepare_remake(lost);
    wire::Outcome outcome = commit_between_phases({});
    remake_is_prepared_at_ = rank_info_.stamp;
    return outcome;
  }
  if (!must_release_first) run_recipes(lost);
  wire::Outcome mine;
  mine.mutable_step()->set_is_remake(!must_release_first);
  return commit_between_phases(std::move(mine));
}

/// A preparation counts only for the epoch straight after it, in the same generation. So all
/// workers agree, a replacement too, and nothing more has been lost since.
bool Client::must_prepare_remake(const std::string& lost) const {
  return remake_is_prepared_at_ != rank_info_.stamp &&
         std::ranges::any_of(recipes_.all() | std::views::values, [&](const Recipes::Entry& entry) {
           return entry.input && entry.input->prepare &&
                  std::ranges::any_of(entry.arrays, std::bind_front(has_extent_of, lost));
         });
}

/// The Replay hears nothing of it, and so keeps its deferred edits for the next phase.
wire::Outcome Client::commit_between_phases(wire::Outcome mine) {
  // The code around a long loop may hold read checkouts, such as a cache of its own.
  wire::Outcome outcome = sync_worker(std::move(mine), Reads::go_on);
  forget_epoch();
  count_commit([] {});
  return outcome;
}

/// Visits the recipes that have lost parts, as if in a phase.
void Client::for_each_recipe(const std::string& lost, const Recipes::Visit& visit) {
  rules_.enter_phase();
  // This drops the recipes' reductions, which the first making has counted.
  const Finally end([this] { end_phase(); });
  contribution_.clear();
  Phase phase(this);
  for (const auto& [id, entry] : recipes_.all()) {
    const std::vector<uint64_t> parts = entry.parts_in(lost);
    check_parts(entry.recipe);
    if (!parts.empty()) visit(phase, entry, parts);
  }
  runtime_.attempts().close();
  runtime_.attempts().check_is_complete();
}

void Client::prepare_remake(const std::string& lost) {
  for_each_recipe(lost, [&](Phase& phase, const Recipes::Entry& entry, auto parts) {
    if (!entry.input || !entry.input->prepare) return;
    filling_last_source(entry.recipe, [&] { entry.input->prepare(phase, parts); });
  });
}

void Client::run_recipes(const std::string& lost) {
  std::set<uint32_t> finished;
  for (const auto& [id, entry] : recipes_.all()) {
    const bool has_half_made_extents =
        id == recipe_at_work_ && !(entry.input && entry.input->fills_lost_extents);
    if (!has_half_made_extents) finished.insert(raw(id));
  }
  runtime_.enter([&](Worker& worker) {
    if (worker.attempt() != nullptr) worker.attempt()->set_finished_recipes(std::move(finished));
  });
  for_each_recipe(lost, [&](Phase& phase, const Recipes::Entry& entry, auto parts) {
    const Recipe& recipe = entry.recipe;
    if (rank_info_.rank == 0) {
      write_log_line(LogLevel::info,
                     fmt::format("remaking {} of the {} parts of '{}'", parts.size(), recipe.parts,
                                 recipe.arrays.front().name()));
    }
    phase.for_each(parts.size(), [&](uint64_t item) {
      recipe.make(phase, parts[item]);
      runtime_.count(Counter::parts_remade, 1);
    });
    if (entry.input) filling_last_source(recipe, [&] { entry.input->finish(phase); });
  });
}

/// Only the program could remake them, and it is ending. This is no phase, since a resume may go on
/// with others. Returns whether it has made an attempt.
bool Client::try_to_drop_derived() {
  if (rules_.style() != Style::phases && !rules_.is_interactive()) return false;
  // An interactive job must not commit its last changes. The next run then drops the arrays.
  if (is_beside_run_ || rules_.has_changes() || has_unsaved_edits_) return false;
  const auto has_any = [this](Worker& worker) {
    const DerivedExtents& derived = worker.metadata().derived();
    return !replay_.catalogue().derived().empty() && !derived.checksums().empty() &&
           !derived.are_dropped();
  };
  if (!runtime_.enter(has_any)) return false;
  wire::Outcome last;
  last.mutable_step()->set_drops_derived(true);
  try_epoch("drop the derived arrays", [&] { return commit_between_phases(last); });
  return true;
}

void derive_in_phases(Job& job, const Recipe& recipe, const std::function<void()>& make_all,
                      const std::optional<InputRecipe>& input) {
  job.client_->derive_in_phases(recipe, make_all, input);
}

bool has_several_hosts(const Job& job) {
  return job.client_->runtime().settings().launcher_port != 0;
}

}  // namespace detail

void Job::derive(const Recipe& recipe) {
  client_->derive(recipe, [&](const Recipe& checked) {
    const auto describe = [&] {
      if (client_->rules().is_in_phase()) detail::check_parts(checked);
      return Items{checked.parts};
    };
    for_each("make " + checked.arrays.front().name(), describe, checked.make);
  });
}

void Job::derive(const Chunks& chunks, std::vector<RawArray> sources,
                 std::function<void(Range)> make) {
  derive({.arrays = {chunks.array},
          .sources = std::move(sources),
          .parts = chunks.count(),
          .records_of = [chunks](uint64_t part) { return chunks[part]; },
          .make = [chunks, make = std::move(make)](Phase&, uint64_t part) { make(chunks[part]); }});
}

}  // namespace epocharray
