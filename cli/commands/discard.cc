// discard: frees the old folders that this host's workers have set aside.
#include <fmt/format.h>

#include "base/set_aside.h"
#include "commands.h"
#include "epocharray/errors.hpp"
#include "launcher/superseded_disks.h"
#include "monitoring/display/units.h"

namespace epocharray::cli {
namespace {

constexpr const char* kExamples =
    R"(A worker that comes back with a folder from an earlier job keeps that folder, since it may be the
original of a store that was copied. `status` lists such folders. The store does not need them.
This works on one host's disk, also while a job runs. Run it on each host that has such a folder.

Example:
  epocharray discard --dir store)";

void check_is_replaced(const SetAsideFolder& old) {
  if (!awaits_restore(old.path)) return;
  throw UsageError(fmt::format(
      "{} has given way to a checkpoint that has not been restored yet, and may be the "
      "only sound copy. Nothing was discarded. If `epocharray verify` finds that checkpoint "
      "intact, you may remove the folder yourself",
      old.path));
}

int discard_all(const std::string& folder) {
  const std::vector<SetAsideFolder> found = find_set_aside(folder);
  if (found.empty()) fmt::print("nothing is set aside in {}\n", folder);
  std::ranges::for_each(found, check_is_replaced);
  for (const SetAsideFolder& each : found) {
    discard(each);
    fmt::print("discarded {} ({})\n", each.path, monitoring::bytes_text(each.bytes));
  }
  return 0;
}

}  // namespace

Action define_discard(CLI::App& app) {
  auto folder = std::make_shared<std::string>();
  app.add_option("--dir", *folder, "The store's --dir on this host")
      ->required()
      ->check(CLI::ExistingDirectory.description(""));
  app.footer(kExamples);
  return [folder] { return discard_all(*folder); };
}

}  // namespace epocharray::cli
