// The recipes that the program has given for its derived arrays (Job::derive).
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "cluster/metadata/catalogue.h"
#include "epocharray/job.hpp"

namespace epocharray::detail {

/// For collective calls only, except `has_failed`.
class Recipes {
 public:
  struct Entry {
    Recipe recipe;
    std::vector<ArrayId> arrays;
    size_t loop_depth = 0;  ///< How many calls of Job::loop were open when it was given.
    std::optional<InputRecipe> input;

    /// The parts that have records in a run list of extents.
    std::vector<uint64_t> parts_in(std::string_view extents) const;
  };

  using Visit = std::function<void(Phase&, const Entry&, std::span<const uint64_t> parts)>;

  /// Returns the entry, whose `make` may use only the recipe's arrays and sources. It first calls
  /// `clear` for the part's records in each array, unless it only fills lost extents.
  const Entry& add(Recipe recipe, std::vector<ArrayId> arrays, std::vector<ArrayId> sources,
                   std::function<void(const RawArray&, Range)> clear,
                   const std::optional<InputRecipe>& input);
  /// Whether the program gave this recipe in the present step, or tried to. Throws UsageError if it
  /// gave it outside the present loop.
  bool was_given(ArrayId id) const;
  /// The first making has failed, so the arrays are of no use until the recipe is given again.
  void note_failed(ArrayId id);
  bool has_failed(ArrayId id) const;
  bool has_any_ever_failed() const { return has_any_ever_failed_; }
  const std::map<ArrayId, Entry>& all() const { return entries_; }

  /// Forgets the recipes of dropped arrays. Throws UsageError if a derived array has none, unless
  /// its making has failed outside any loop. A worker that skips a step would not learn of a
  /// failure in it.
  void match(const Catalogue& catalogue);

  void enter_loop() { ++loop_depth_; }
  void exit_loop() {
    end_step();
    --loop_depth_;
  }
  /// A worker that skips a step of a loop never sees the recipes that the step gave. So all forget
  /// them at its end, and a program that relies on them fails with no fault needed.
  void end_step();

 private:
  std::map<ArrayId, Entry> entries_;  // By the recipe's first array.
  size_t loop_depth_ = 0;
  std::atomic<bool> has_any_ever_failed_ = false;
  mutable std::mutex failed_mutex_;   // For changing `failed_`, and for other threads.
  std::map<ArrayId, size_t> failed_;  // With the loop depth at the failure.
};

/// Throws UsageError if this thread runs a recipe that does not name the array. What such a recipe
/// reads might change, and what it writes might not be there, by the time of a remake.
void check_recipe_may_use(const ArrayState& array);
bool recipe_may_use(const ArrayState& array);
bool is_running_recipe();

/// Ends a long loop's threads, so that the calling thread can remake what is lost.
struct RemakeDue {};

}  // namespace epocharray::detail
