#include "dataflow/tables/input_file.h"

#include <fcntl.h>

#include <algorithm>

namespace epocharray::dataflow {

std::string_view without_gz(std::string_view path) {
  if (path.ends_with(".gz") || path.ends_with(".GZ")) path.remove_suffix(3);
  return path;
}

InputFile::InputFile(const std::string& path, std::optional<std::uint64_t> inflated_size,
                     int threads)
    : file_(path, O_RDONLY), size_(inflated_size.value_or(file_.size())) {
  if (inflated_size) gzip_.emplace(file_, size_, threads);
}

InputFiles::InputFiles(Job& job, const std::vector<std::string>& paths) : threads_(job.threads()) {
  std::vector<std::string> gzipped = paths;
  std::erase_if(gzipped, [](const std::string& path) { return without_gz(path) == path; });
  if (gzipped.empty()) return;
  const Results results = job.phase("inflate " + gzipped[0], [&](Phase& phase) {
    phase.for_each(gzipped.size(), [&](std::uint64_t index) {
      phase.gather("sizes", index, GzipReader::inflated_size(File(gzipped[index], O_RDONLY)));
    });
  });
  const std::vector<std::uint64_t> sizes = results.gathered<std::uint64_t>("sizes");
  for (std::size_t index = 0; index < gzipped.size(); ++index)
    inflated_sizes_[gzipped[index]] = sizes.at(index);
}

std::shared_ptr<const InputFile> InputFiles::open(const std::string& path) const {
  const auto found = inflated_sizes_.find(path);
  return std::make_shared<InputFile>(
      path, found == inflated_sizes_.end() ? std::nullopt : std::optional(found->second), threads_);
}

}  // namespace epocharray::dataflow
