#include "dataflow/formats/input_stamp.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/hash.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

constexpr std::uint64_t kSampledPages = 16;
constexpr std::uint64_t kPageBytes = 4096;

/// Each file is opened, since that makes NFS ask its server instead of its cache of attributes.
std::uint64_t stamp_of(const std::vector<std::string>& paths) {
  std::uint64_t stamp = 0;
  for (const std::string& path : paths) {
    const struct stat status = File(path, O_RDONLY).status();
    for (const std::int64_t number : {status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                                      status.st_ctim.tv_sec, status.st_ctim.tv_nsec}) {
      stamp = scramble(stamp + number + 1);
    }
  }
  return stamp;
}

/// Of a few pages, spread over the files. Unlike a stamp, it is the same for every true copy.
std::int64_t digest_of(const std::vector<std::string>& paths) {
  std::uint64_t digest = 0;
  for (std::uint64_t page = 0; page < kSampledPages; ++page) {
    const File file(paths[page * paths.size() / kSampledPages], O_RDONLY);
    const std::uint64_t size = file.size();
    std::vector<std::byte> bytes(std::min(kPageBytes, size));
    file.read((size - bytes.size()) * page / (kSampledPages - 1), bytes);
    digest = scramble(digest + size) + checksum(bytes);
  }
  return static_cast<std::int64_t>(digest);
}

}  // namespace

InputStamp::InputStamp(Job& job, std::vector<std::string> paths)
    : paths_(std::move(paths)), stamp_(stamp_of(paths_)) {
  const std::int64_t digest = digest_of(paths_);
  const Results saved = job.phase("stamp the input", [&](Phase& phase) {
    phase.gather("stamps", job.rank(), stamp_);
    phase.min("least_digest", digest);
    phase.max("greatest_digest", digest);
  });
  if (saved.integer("least_digest") != saved.integer("greatest_digest")) {
    throw UsageError(describe() + " is not the same for all workers");
  }
  // Hosts that have a copy each see other times, so any worker's stamp will do.
  if (saved.integer("least_digest") != digest ||
      std::ranges::count(saved.gathered<std::uint64_t>("stamps"), stamp_) == 0) {
    throw UsageError(describe() +
                     " has changed, or is not the input of the run that it continues: start again "
                     "without --resume");
  }
}

void InputStamp::check() const {
  if (stamp_of(paths_) == stamp_) return;
  throw UsageError(describe() + " has changed while it was being read");
}

std::string InputStamp::describe() const {
  if (paths_.size() == 1) return paths_[0];
  return fmt::format("{} or one of {} more files", paths_[0], paths_.size() - 1);
}

}  // namespace epocharray::dataflow
