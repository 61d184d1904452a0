#include "dataflow/formats/finished_file.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>

#include <filesystem>

#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

namespace fs = std::filesystem;

// No check can tell a program's own edit of its output from a foreign file, so the user says it.
constexpr char kChangedVariable[] = "EPOCHARRAY_CHANGED_OUTPUTS";

bool is_declared_changed(const std::string& name) {
  const char* const patterns = std::getenv(kChangedVariable);
  if (patterns == nullptr) return false;
  const std::vector<std::string> each = absl::StrSplit(patterns, ':');
  return name == patterns || std::ranges::any_of(each, [&](const std::string& pattern) {
           return name == pattern || fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
         });
}

bool exists_now(const std::string& path) {
  // NFS forgets what it knew of a name when the folder is opened.
  const File folder(fs::absolute(path).parent_path(), O_RDONLY);
  std::error_code ignored;
  return fs::exists(path, ignored);
}

/// The same for every spelling of an output's name. An output replaces a link, and not its target.
std::string key_of(const std::string& name) {
  std::error_code ignored;
  const fs::path path = fs::absolute(name);
  return fs::weakly_canonical(path.parent_path(), ignored) / path.filename();
}

[[noreturn]] void refuse(const std::string& name, const char* finding, const std::string& remedy) {
  throw UsageError(
      fmt::format("{}: the run that this one continues wrote it, but {}: put it back, or {}. If "
                  "that is as you meant it, set {}={}",
                  name, finding, remedy, kChangedVariable, name));
}

}  // namespace

void check_still_exists(const Job& job, const std::string& name, const std::string& remedy) {
  if (!job.was_under_way() && !is_declared_changed(name) && !exists_now(name))
    refuse(name, "it is gone", remedy);
}

void expect_contents(Job& job, const std::string& name, FileContents contents,
                     const std::string& remedy, const std::string& partial_path) {
  const fs::path path = fs::absolute(name);  // The program may change its folder meanwhile.
  const fs::path partial = partial_path.empty() ? fs::path() : fs::absolute(partial_path);
  // What was checked before an abort is not read again, so that frequent faults can't stall it.
  std::vector<bool> is_checked(contents.sums.size());
  auto check = [=, threads = job.threads()](int rank, int size) mutable {
    if (is_declared_changed(name) || (!partial.empty() && exists_now(partial))) return;
    if (!exists_now(path)) refuse(name, "it is gone", remedy);
    std::vector<std::uint64_t> lanes;
    for (std::uint64_t lane = rank; lane < is_checked.size(); lane += size) {
      if (!is_checked[lane]) lanes.push_back(lane);
    }
    if (!contents.matches(path, lanes, threads))
      refuse(name,
             contents.changed_s ? "the file of that name has another size or time"
                                : "the file of that name has other contents",
             remedy);
    for (const std::uint64_t lane : lanes) is_checked[lane] = true;
  };
  job.check_after_replay(key_of(name), std::move(check));
}

void expect_any_contents(Job& job, const std::string& name) {
  job.check_after_replay(key_of(name), [](int, int) {});
}

}  // namespace epocharray::dataflow
