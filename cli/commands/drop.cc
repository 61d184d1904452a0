// drop: removes arrays from a store, and leaves its last run fit to be resumed.
#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <set>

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

Examples:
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

int drop(const Names& patterns) {
  std::set<std::string> names;
  visit_store(*settings_from_launcher(), [&](Job& job) {
    // One worker that knows of the commit is enough.
    wire::Reduction finished;
    finished.set_name("the search for the arrays");
    finished.add_integers(are_dropped(patterns, names, job));
    if (reduce_now(finished).integers(0) > 0) return;
    names = arrays_named_by(patterns, job);
    for (const std::string& name : names) {
      if (job.exists(name)) trees::drop_with_parts(job, name);
    }
    job.sync();
  });
  if (names.empty()) names.insert(patterns.begin(), patterns.end());
  report_result(fmt::format("dropped {}", fmt::join(names, ", ")));
  return 0;
}

}  // namespace

Action define_drop(CLI::App& app) {
  auto patterns = std::make_shared<Names>();
  add_words(app, "arrays", *patterns, "Their names, or patterns with * and ?");
  app.footer(kExamples);
  return worker_program(app, {.threads = 1, .needs_store = true},
                        [patterns] { return drop(*patterns); });
}

}  // namespace epocharray::cli
