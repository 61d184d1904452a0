// drop: removes arrays from a store, and leaves its last run fit to be resumed.
#include <fmt/format.h>
#include <fnmatch.h>

#include <set>

#include "inspection/visit.h"
#include "launcher/link/launcher_link.h"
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

/// An argument that is an array's exact name is not read as a pattern. Throws UsageError if an
/// argument matches no array.
std::set<std::string> arrays_named_by(const Names& patterns, const Job& job) {
  std::set<std::string> names;
  for (const std::string& pattern : patterns) {
    const bool is_name = job.exists(pattern);
    bool fits_any = false;
    for (const ArrayInfo& array : job.arrays()) {
      if (is_name ? array.name == pattern : fnmatch(pattern.c_str(), array.name.c_str(), 0) == 0) {
        names.insert(array.name);
        fits_any = true;
      }
    }
    if (!fits_any) throw UsageError(fmt::format("there is no array named '{}'", pattern));
  }
  return names;
}

int drop(const Names& patterns) {
  std::set<std::string> names;
  visit_store(*settings_from_launcher(), [&](Job& job) {
    // An earlier attempt may have committed, of which a worker that has just joined knows nothing.
    wire::Reduction finished;
    finished.set_name("the search for the arrays");
    finished.add_integers(!names.empty() && !job.exists(*names.begin()));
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
  app.add_option("arrays", *patterns, "Their names, or patterns with * and ?")->required();
  app.footer(kExamples);
  return worker_program(app, {.threads = 1, .needs_store = true},
                        [patterns] { return drop(*patterns); });
}

}  // namespace epocharray::cli
