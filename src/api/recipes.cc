#include "api/recipes.h"

#include <fmt/format.h>

#include "api/array_state.h"
#include "base/run_list.h"
#include "io/task.h"

namespace epocharray::detail {
namespace {

thread_local const std::vector<ArrayId>* t_usable = nullptr;

}  // namespace

bool is_running_recipe() { return t_usable != nullptr; }

bool recipe_may_use(const ArrayState& array) {
  return t_usable == nullptr || std::ranges::count(*t_usable, array.id) > 0;
}

void check_recipe_may_use(const ArrayState& array) {
  if (recipe_may_use(array)) return;
  throw UsageError(fmt::format("array '{}' is not among the sources of the recipe that uses it",
                               array.info.name));
}

std::vector<uint64_t> Recipes::Entry::parts_in(std::string_view extents) const {
  std::vector<uint64_t> listed;
  for_each_in(extents, [&](uint64_t extent, uint32_t) { listed.push_back(extent); });
  const auto is_listed = [&](size_t array, Range records) {
    const uint64_t first = raw(extent_of(block_at(arrays[array], 0)));
    const uint64_t each = recipe.arrays[array].records_per_extent();
    const auto next = std::ranges::lower_bound(listed, first + records.begin / each);
    return !records.empty() && next != listed.end() && *next <= first + (records.end - 1) / each;
  };
  std::vector<uint64_t> parts;
  for (uint64_t part = 0; part < recipe.parts; ++part) {
    const Range records = recipe.records_of(part);
    for (size_t array = 0; array < arrays.size(); ++array) {
      if (!is_listed(array, records)) continue;
      parts.push_back(part);
      break;
    }
  }
  return parts;
}

const Recipes::Entry& Recipes::add(Recipe recipe, std::vector<ArrayId> arrays,
                                   std::vector<ArrayId> sources,
                                   std::function<void(const RawArray&, Range)> clear,
                                   const std::optional<InputRecipe>& input) {
  if (input && input->fills_lost_extents) clear = [](const RawArray&, Range) {};
  sources.insert(sources.end(), arrays.begin(), arrays.end());
  recipe.make = [given = recipe, usable = std::move(sources), clear = std::move(clear)](
                    Phase& phase, uint64_t part) {
    const Range records = given.records_of(part);
    t_usable = &usable;
    const Finally end([] { t_usable = nullptr; });
    for (const RawArray& array : given.arrays) clear(array, records);
    given.make(phase, part);
  };
  const ArrayId id = arrays.front();
  {
    const std::lock_guard lock(failed_mutex_);
    failed_.erase(id);
  }
  return entries_[id] = {std::move(recipe), std::move(arrays), loop_depth_, input};
}

bool Recipes::was_given(ArrayId id) const {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return failed_.contains(id);
  if (found->second.loop_depth == loop_depth_) return true;
  throw UsageError(fmt::format("array '{}' was derived before this loop, so no step may derive it",
                               found->second.recipe.arrays.front().name()));
}

void Recipes::note_failed(ArrayId id) {
  entries_.erase(id);
  const std::lock_guard lock(failed_mutex_);
  failed_[id] = loop_depth_;
  has_any_ever_failed_ = true;
}

bool Recipes::has_failed(ArrayId id) const {
  if (!has_any_ever_failed_) return false;
  const std::lock_guard lock(failed_mutex_);
  return failed_.contains(id);
}

void Recipes::match(const Catalogue& catalogue) {
  const auto is_dropped = [&](ArrayId id) { return catalogue.find(id) == nullptr; };
  std::erase_if(entries_, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.arrays, is_dropped);
  });
  for (const ArrayId id : catalogue.derived()) {
    const wire::Array& array = *catalogue.find(id);
    const ArrayId recipe{array.derivation().recipe()};
    if (entries_.contains(recipe) || (has_failed(recipe) && failed_.at(recipe) == 0)) continue;
    throw UsageError(fmt::format(
        "derived array '{}' has no recipe. Drop the arrays of one recipe together. In a loop, call "
        "`derive` again before each step's first phase and after the loop, or drop the array in "
        "the step that made it",
        array.name()));
  }
}

void Recipes::end_step() {
  std::erase_if(entries_,
                [&](const auto& entry) { return entry.second.loop_depth >= loop_depth_; });
}

}  // namespace epocharray::detail
