#include "commit/derived_commit.h"

#include <fmt/format.h>

#include "base/run_list.h"

namespace epocharray {
namespace {

/// The list of blocks may have been coarsened, which at worst costs a needless round.
bool changes_derived_array(const Catalogue& catalogue, std::string_view blocks) {
  RunReader runs(blocks);
  return std::ranges::any_of(catalogue.derived(), [&](ArrayId array) {
    runs.skip_to(raw(block_at(array, 0)));
    return runs.peek() && array_of(BlockId{runs.peek()->begin}) == array;
  });
}

/// An extent of zeros gets the same as one that nobody has written.
uint32_t as_recorded(uint32_t checksum) {
  return std::max(checksum, DerivedExtents::kAnyChecksum + 1);
}

/// Whether a block of zeros is stored depends on earlier makings, so such blocks don't count. In
/// the checksums that 0.2.0 has saved they do.
wire::Derived checksums_of_staged(const Store& store, const DerivedExtents& derived,
                                  bool is_remake) {
  RunWriter checksums;
  RunReader saved(derived.checksums());
  for (const ExtentId extent : store.staged_extents()) {
    if (!derived.includes(extent)) continue;
    const auto checksum = [&](bool ignores_zeros) {
      return as_recorded(store.checksum_after_commit(extent, ignores_zeros));
    };
    const bool has_counted_zeros = is_remake && saved.contains(raw(extent)) &&
                                   saved.peek()->value == checksum(/*ignores_zeros=*/false);
    checksums.add(raw(extent), checksum(!has_counted_zeros));
  }
  wire::Derived mine;
  mine.set_checksums(checksums.finish());
  return mine;
}

std::string releases_among(std::string_view moves) {
  RunWriter releases;
  for (RunReader runs(moves); runs.peek(); runs.skip_to(runs.peek()->end)) {
    if (runs.peek()->value == 0) releases.add(*runs.peek());
  }
  return releases.finish();
}

[[noreturn]] void refuse_other_bytes(const wire::Array& array) {
  if (Catalogue::is_made_from_input(array)) {
    throw DataUnavailable(fmt::format(
        "array '{}' has lost records, and its input now gives other bytes than at first. Resume "
        "with the input and the code that made it, or start again with --start-over",
        array.name()));
  }
  throw DataUnavailable(fmt::format(
      "derived array '{}' has lost records, and its recipe now gives other bytes than at first. "
      "Resume with the code and the kind of processor that made it. If the recipe can't repeat "
      "itself, as with one random generator for all slices, use an ordinary array and --start-over",
      array.name()));
}

}  // namespace

std::string moves_with_losses(const wire::Changes& changes, const Layout& layout) {
  if (layout.lost().empty() && !changes.outcome().step().is_remake()) return changes.moves();
  RunWriter unwanted;
  if (changes.outcome().step().is_remake()) {
    RunReader lost(layout.lost());
    for_each_in(changes.moves(), [&](uint64_t extent, uint32_t) {
      if (!layout.at(ExtentId{extent}) && !lost.contains(extent)) unwanted.add(extent);
    });
  }
  return merge_runs(merge_runs(layout.lost(), changes.moves()), unwanted.finish());
}

Task<> record_derived(Rounds& rounds, const Store& store, const Metadata& metadata,
                      const Layout& layout, const wire::Changes& changes,
                      const std::set<uint32_t>& finished_recipes, wire::Delta& delta) {
  if (metadata.derived().empty()) co_return;
  wire::Derived derived;
  if (changes_derived_array(metadata.catalogue(), changes.blocks())) {
    Task<wire::Derived> round = rounds.exchange<wire::Derived>(
        wire::Round::CHECKSUMS,
        checksums_of_staged(store, metadata.derived(), changes.outcome().step().is_remake()),
        [](wire::Derived& into, const wire::Derived& other) {
          into.set_checksums(merge_runs(into.checksums(), other.checksums()));
        },
        [](wire::Derived&) -> Task<> { co_return; });
    derived = co_await round;
    derived.set_checksums(merge_runs(derived.checksums(), releases_among(changes.moves())));
  }
  if (changes.outcome().step().is_remake()) {
    derived = judge_remake(metadata, layout.lost(), derived.checksums(), finished_recipes);
  } else if (changes.outcome().step().drops_derived()) {
    RunWriter all;
    for_each_in(metadata.derived().checksums(),
                [&](uint64_t extent, uint32_t) { all.add(extent); });
    derived.set_lost(all.finish());
    derived.set_are_dropped(true);
  } else {
    derived.set_are_dropped(metadata.derived().are_dropped());
    derived.set_lost(changes.skips_repairs() ? metadata.derived().lost() : layout.lost());
  }
  if (may_lose_derived(changes)) delta.set_moves(merge_runs(delta.moves(), derived.lost()));
  *delta.mutable_derived() = std::move(derived);
}

wire::Derived judge_remake(const Metadata& metadata, std::string_view lost, std::string_view made,
                           const std::set<uint32_t>& finished_recipes) {
  const auto recipe_of = [&](uint64_t extent) {
    return metadata.catalogue().find(array_of(ExtentId{extent}))->derivation().recipe();
  };
  const std::string& expected = metadata.derived().checksums();
  const std::string outcome = merge_runs(lost, made);  // Zero where the recipe wrote nothing.
  std::set<uint32_t> differing;
  RunReader found(outcome);
  for_each_in(expected, [&](uint64_t extent, uint32_t checksum) {
    if (checksum == DerivedExtents::kAnyChecksum || !found.contains(extent)) return;
    if (as_recorded(found.peek()->value) != checksum) differing.insert(recipe_of(extent));
  });
  std::erase_if(differing, [&](uint32_t recipe) {
    return !finished_recipes.contains(recipe) &&
           Catalogue::is_made_from_input(*metadata.catalogue().find(ArrayId{recipe}));
  });

  RunWriter checksums, still_lost;
  found = RunReader(outcome);
  for_each_in(expected, [&](uint64_t extent, uint32_t checksum) {
    const bool differs = !differing.empty() && differing.contains(recipe_of(extent));
    if ((differs || checksum == DerivedExtents::kAnyChecksum) &&
        finished_recipes.contains(recipe_of(extent))) {
      refuse_other_bytes(*metadata.catalogue().find(ArrayId{recipe_of(extent)}));
    }
    if (differs) {
      checksums.add(extent, DerivedExtents::kAnyChecksum);
      still_lost.add(extent);
    } else if (found.contains(extent)) {
      checksums.add(extent, found.peek()->value);
    }
  });
  wire::Derived verdict;
  verdict.set_checksums(checksums.finish());
  verdict.set_lost(still_lost.finish());
  return verdict;
}

void forget_unowned_blocks(Cache& cache, const Layout& layout) {
  cache.erase_if([&](const Cache::Entry& entry) {
    return layout.is_derived(extent_of(entry.block)) && !layout.at(extent_of(entry.block));
  });
}

}  // namespace epocharray
