#include "dataflow/formats/finished_file.h"

#include <fcntl.h>

#include <filesystem>

#include "base/outputs.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

namespace fs = std::filesystem;

bool exists_now(const std::string& path) {
  // NFS forgets what it knew of a name when the folder is opened.
  const File folder(fs::absolute(path).parent_path(), O_RDONLY);
  std::error_code ignored;
  return fs::exists(path, ignored);
}

[[noreturn]] void refuse(const std::string& name, const char* finding, const std::string& remedy) {
  throw UsageError(why_output_is_refused(name, finding, remedy));
}

}  // namespace

std::string path_of_output(const std::string& name) {
  std::error_code ignored;
  const fs::path path = fs::absolute(name);
  return fs::weakly_canonical(path.parent_path(), ignored) / path.filename();
}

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
    if (contents.lacks_checksum())
      refuse(name, "in version 0.1, which saved no checksum to compare it with", remedy);
    if (!contents.matches(path, lanes, threads)) refuse(name, kHasOtherContents, remedy);
    for (const std::uint64_t lane : lanes) is_checked[lane] = true;
  };
  job.check_after_replay(path_of_output(name), std::move(check));
}

void expect_any_contents(Job& job, const std::string& name) {
  job.check_after_replay(path_of_output(name), [](int, int) {});
}

}  // namespace epocharray::dataflow
