#include "trees/tasks/snapshot_log.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <numeric>
#include <sstream>

#include "base/hash.h"
#include "dataflow/tables/file.h"

namespace epocharray::trees {
namespace {

namespace fs = std::filesystem;
using dataflow::File;
using dataflow::FileContents;

std::uint32_t key_of(const std::string& snapshot) {
  const std::string name = fs::path(snapshot).filename();
  return checksum(std::as_bytes(std::span(name)));
}

bool holds(const std::string& path, const FileContents& contents, int threads) try {
  std::vector<std::uint64_t> lanes(contents.sums.size());
  std::iota(lanes.begin(), lanes.end(), 0);
  return !lanes.empty() && contents.matches(path, lanes, threads);
} catch (const UsageError&) {
  return false;
}

}  // namespace

SnapshotLog::SnapshotLog(const Job& job, const std::string& output, std::uint64_t start)
    : job_(job),
      folder_(output.substr(0, output.rfind('/') + 1) + "."),
      path_(fmt::format("{}{}.snapshots", folder_, fs::path(output).filename().string())),
      start_(start) {}

void SnapshotLog::add(const std::string& snapshot, const FileContents& contents) const try {
  // The line break comes first, since a crash may have cut the line before short.
  const std::string line =
      fmt::format("\n{} {} {} {}", job_.run_id(), start_, key_of(snapshot), contents.encode());
  File log(path_, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW);
  log.write(log.size(), std::as_bytes(std::span(line)));
  log.sync();
  log.close();
} catch (const UsageError&) {
  // It may be another user's.
}

bool SnapshotLog::may_replace(const std::string& snapshot, const FileContents& contents) const {
  const File folder(folder_, O_RDONLY);  // NFS then forgets that the name was free.
  std::error_code ignored;
  return !fs::exists(snapshot, ignored) || holds(snapshot, contents, job_.threads()) ||
         has(snapshot, /*of_own_run=*/true);
}

bool SnapshotLog::is_of_lost_run(const std::string& snapshot) const {
  return start_ != 0 && has(snapshot, /*of_own_run=*/false);
}

bool SnapshotLog::has(const std::string& snapshot, bool of_own_run) const {
  const std::uint64_t own_run = job_.run_id(), wanted = key_of(snapshot);
  std::ifstream log(path_);
  for (std::string line; std::getline(log, line);) {
    std::istringstream words(line);
    std::uint64_t run = 0, start = 0, key = 0;
    std::string contents;
    if (!(words >> run >> start >> key) || key != wanted || !std::getline(words, contents))
      continue;
    const bool counts = of_own_run ? run == own_run : run != own_run && start == start_;
    if (counts && holds(snapshot, FileContents::decode(contents), job_.threads())) return true;
  }
  return false;
}

}  // namespace epocharray::trees
