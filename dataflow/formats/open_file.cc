#include "dataflow/formats/open_file.h"

#include <glob.h>

#include <cstring>
#include <filesystem>

#include "dataflow/formats/format.h"
#include "dataflow/formats/input_stamp.h"

namespace epocharray::dataflow {
namespace {

/// In the order of `ls -v`, which puts part.10 after part.9.
std::vector<std::string> expand(const std::string& pattern) {
  std::error_code ignored;
  if (pattern.find_first_of("*?[") == std::string::npos ||
      std::filesystem::exists(pattern, ignored)) {
    return {pattern};
  }
  glob_t found{};
  const int status = glob(pattern.c_str(), GLOB_ERR | GLOB_NOSORT, nullptr, &found);
  std::vector<std::string> paths(found.gl_pathv, found.gl_pathv + found.gl_pathc);
  globfree(&found);
  if (status != 0) throw UsageError(pattern + ": no readable files match");
  std::ranges::sort(paths, [](const std::string& a, const std::string& b) {
    return strverscmp(a.c_str(), b.c_str()) < 0;
  });
  return paths;
}

/// Opening a named pipe would wait for ever, and its rows could not be read twice.
void check_is_no_stream(const std::string& path) {
  std::error_code ignored;  // Opening it will say what is wrong.
  if (std::filesystem::is_other(path, ignored))
    throw UsageError(path + ": it is not a regular file");
}

class StampedTable : public TableReader {
 public:
  /// The files that are named are stamped first, since opening them may save what it finds.
  StampedTable(Job& job, const Format& format, const Location& location)
      : stamps_{InputStamp(job, location.paths)}, table_(format.open(job, location)) {
    TableReader::operator=(*table_);
    drop_stale_kinds(*this);
    std::set<std::string> others = files;
    for (const std::string& path : location.paths) others.erase(path);
    if (!others.empty()) stamps_.emplace_back(job, std::vector(others.begin(), others.end()));
    files.insert(location.paths.begin(), location.paths.end());
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    table_->read(wanted, first_row, into);
  }
  void check_unchanged() const override { std::ranges::for_each(stamps_, &InputStamp::check); }

 private:
  std::vector<InputStamp> stamps_;
  std::shared_ptr<const TableReader> table_;
};

}  // namespace

std::shared_ptr<const TableReader> open_file(Job& job, const std::string& path_and_part) {
  std::size_t colon = path_and_part.find(':');
  while (colon != std::string::npos && find_format(path_and_part.substr(0, colon)) == nullptr) {
    colon = path_and_part.find(':', colon + 1);
  }
  const std::string path = path_and_part.substr(0, colon);
  const std::string part = colon == std::string::npos ? "" : path_and_part.substr(colon + 1);
  const Format& format = format_of(path, Use::input);
  const Location location{expand(path), part};
  std::ranges::for_each(location.paths, check_is_no_stream);
  return std::make_shared<StampedTable>(job, format, location);
}

}  // namespace epocharray::dataflow
