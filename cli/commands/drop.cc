// drop: removes arrays from a store, and leaves its last run fit to be resumed.
#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <set>

#include "dataflow/tables/chunk_grid.h"
#include "inspection/lost_records.h"
#include "inspection/visit.h"
#include "launcher/link/launcher_link.h"
#include "options.h"
#include "trees/files/saved_tree.h"
#include "worker_program.h"

namespace epocharray::cli {
namespace {

using Names = std::vector<std::string>;

constexpr const char* kExamples =
    R"(The arrays are dropped in one commit: all of them, or none. The store's last run can still be
resumed afterwards, provided that it no longer uses these arrays.

With --lost the arrays stay, and only the records that `verify` finds without a sound copy are
given up, for good. They then read as zeros, and the last run can't be resumed. Name every array
that has such records, or drop the others first. Name every absent host with --gone.

Examples:
  epocharray drop --lost stars --dir store
  epocharray drop old_stars --dir store
  epocharray drop '_knn.*' --dir store
  epocharray run --hosts a,b,c --dir store --secret-file key -- epocharray drop old_stars)";

/// An argument that is an array's exact name is not read as a pattern. A saved tree's arrays go
/// only with their tree.
Names arrays_matching(const std::string& pattern, const Job& job) {
  if (const auto tree = trees::tree_with_part(job, pattern)) {
    throw UsageError(fmt::format("'{}' belongs to a saved tree: drop '{}'", pattern, *tree));
  }
  if (job.exists(pattern)) return {pattern};
  Names names;
  for (const ArrayInfo& array : job.arrays()) {
    const bool matches = fnmatch(pattern.c_str(), array.name.c_str(), 0) == 0;
    if (matches && !trees::tree_with_part(job, array.name)) names.push_back(array.name);
  }
  return names;
}

/// Throws UsageError if an argument matches no array.
std::set<std::string> arrays_named_by(const Names& patterns, const Job& job) {
  std::set<std::string> names;
  for (const std::string& pattern : patterns) {
    const Names found = arrays_matching(pattern, job);
    if (found.empty()) throw UsageError(fmt::format("there is no array named '{}'", pattern));
    names.insert(found.begin(), found.end());
  }
  return names;
}

/// Whether an earlier attempt has committed. `names` are those that this worker found in it, if
/// any.
bool are_dropped(const Names& patterns, const std::set<std::string>& names, const Job& job) {
  if (!names.empty()) return !job.exists(*names.begin());
  const auto is_gone = [&](const auto& pattern) { return arrays_matching(pattern, job).empty(); };
  return std::ranges::all_of(patterns, is_gone) && has_visit_committed();
}

void drop_all(const std::set<std::string>& names, Job& job) {
  for (const std::string& name : names) {  // Their sources can't go before them.
    forget_dropped_derived(job, name);
    if (job.exists(name) && job.open(name, dataflow::kAnyLayout).is_derived())
      job.open(name, dataflow::kAnyLayout).drop();
  }
  for (const std::string& name : names) {
    if (job.exists(name)) trees::drop_with_parts(job, name);
  }
  job.sync();
}

int drop(const Names& patterns) {
  std::set<std::string> names;
  Settings worker = *settings_from_launcher();
  worker.drops_arrays = true;
  visit_store(worker, [&](Job& job) {
    // One worker that knows of the commit is enough.
    wire::Reduction finished;
    finished.set_name("the search for the arrays");
    finished.add_integers(are_dropped(patterns, names, job));
    if (reduce_now(finished).integers(0) == 0)
      drop_all(names = arrays_named_by(patterns, job), job);
    const Names shown = names.empty() ? patterns : Names(names.begin(), names.end());
    report_leaving(fmt::format("dropped {}", fmt::join(shown, ", ")));
  });
  return 0;
}

/// Only the arrays that the operator has named may lose records.
void approve_loss(const Names& patterns, const Job& job, const std::vector<LostRange>& lost) {
  const std::set<std::string> named = arrays_named_by(patterns, job);
  std::set<std::string> others;
  for (const LostRange& range : lost) {
    if (const auto tree = trees::tree_with_part(job, range.array)) {
      throw UsageError(fmt::format(
          "nothing is given up, since zeros would spoil the saved tree '{}'. Drop it first",
          *tree));
    }
    if (!named.contains(range.array)) others.insert(range.array);
  }
  if (others.empty()) return;
  throw UsageError(
      fmt::format("nothing is given up, since records of '{}' are lost too. Name those arrays, or "
                  "drop them first",
                  fmt::join(others, "', '")));
}

int drop_lost(const Names& patterns, const Names& gone) {
  const GivenUp given_up = give_up_lost_records(
      *settings_from_launcher(), gone,
      [&](const Job& job, const auto& ranges) { approve_loss(patterns, job, ranges); });
  std::string text;
  for (const LostRange& range : given_up.ranges) {
    text += fmt::format("gave up {}\n", describe(range));
  }
  report_result(text + (given_up.has_committed ? "the lost records now read as zeros"
                                               : "no records are lost, so nothing was changed"));
  return 0;
}

}  // namespace

Action define_drop(CLI::App& app) {
  auto patterns = std::make_shared<Names>();
  add_words(app, "arrays", *patterns, "Their names, or patterns with * and ?");
  // This gains a store that jobs can use again after both copies of some records were lost. It is
  // off since it turns those into zeros. Use it once no missing disk can come back
  // (journal/bugs/intact-array-is-held-hostage.md).
  auto only_lost = std::make_shared<bool>();
  app.add_flag("--lost", *only_lost, "Only give up the records that have no sound copy");
  auto gone = std::make_shared<Names>();
  add_names_option(app, "--gone", *gone, "The absent hosts, whose disks are gone for good");
  app.get_option("--gone")->needs("--lost");
  app.footer(kExamples);
  return worker_program(app, {.threads = 1, .needs_store = true},
                        [=] { return *only_lost ? drop_lost(*patterns, *gone) : drop(*patterns); });
}

}  // namespace epocharray::cli
