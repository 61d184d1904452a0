#include "dataflow/formats/open_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <glob.h>

#include <cstring>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "dataflow/formats/finished_file.h"
#include "dataflow/formats/format.h"
#include "dataflow/formats/parquet.h"
#include "dataflow/tables/file.h"
#include "epocharray/job.hpp"
#include "epocharray/outputs.hpp"

namespace epocharray::dataflow {
namespace {

/// Detects a change of the input files since the run first saw them. It records each file's size,
/// mtime and ctime; no program can set the ctime back. This costs one `stat` for each file, however
/// large the file is. After a `chmod`, or in a fresh copy, all bytes are compared with a digest, if
/// the run has one: it takes checkpoints, or its hosts had their own copies. Thread-safe.
class InputStamp {
 public:
  /// Collective: a small phase. Throws UsageError on a worker that replays it and finds the files
  /// changed, and if the hosts' own copies of them differ. A worker that comes to a job that is
  /// under way leaves out the paths that are new since that phase.
  InputStamp(Job& job, std::vector<std::string> paths);

  /// Throws UsageError if they have changed since.
  void check() const;
  const std::vector<std::string>& paths() const { return paths_; }
  /// False in a run that an older version began, which has no phases for that.
  bool compares_pieces() const { return compares_pieces_; }
  /// See Location.
  bool checks_contents() const { return checks_contents_; }
  const std::optional<ClusterSize>& cluster() const { return cluster_; }
  std::uint64_t saved_digest() const { return saved_digest_; }

 private:
  std::vector<std::string> leave_out_new_files(const Results& saved);
  bool take_saved_order(const Results& saved);
  bool are_copies_equal(Job& job, std::int64_t reader_of_own_copy) const;
  std::string describe() const;
  [[noreturn]] void throw_changed() const;

  std::vector<std::string> paths_;
  std::uint64_t stamp_;
  bool joins_job_;
  std::uint64_t saved_digest_ = 0;
  bool compares_pieces_ = false, checks_contents_ = false;
  std::optional<ClusterSize> cluster_;
};

constexpr char kCopiesDiffer[] =
    " is not the same for all workers: copy it to each host again, or share one file";
/// Their checksums must fit in one sync's results.
constexpr std::size_t kMaxSavedNames = 1 << 16;
constexpr std::uint64_t kSampledPages = 16;
constexpr std::uint64_t kPageBytes = 4096;
constexpr std::uint64_t kBytesPerRead = 1 << 20;
constexpr std::uint64_t kSlices = 256;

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

/// A checksum of a few pages, spread over the files. Unlike a stamp, it is the same for every true
/// copy.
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

std::uint64_t digest_of_all_bytes(const std::vector<std::string>& paths) {
  std::uint64_t digest = 0;
  std::vector<std::byte> bytes;
  for (const std::string& path : paths) {
    const File file(path, O_RDONLY);
    const std::uint64_t size = file.size();
    digest = scramble(digest + size + 1);
    for (std::uint64_t offset = 0; offset < size; offset += bytes.size()) {
      bytes.resize(std::min(kBytesPerRead, size - offset));
      file.read(offset, bytes);
      digest = scramble(digest + checksum(bytes));
    }
  }
  return digest;
}

/// The files' bytes, end to end, are cut into kSlices, so that workers can share the reading. The
/// slices' digests are positive, and their sum does not overflow.
class Slices {
 public:
  explicit Slices(std::vector<std::string> paths) : paths_(std::move(paths)) {
    for (const std::string& path : paths_)
      starts_.push_back(starts_.back() + File(path, O_RDONLY).size());
  }

  std::int64_t digest(std::uint64_t slice) const {
    const std::uint64_t slice_bytes = std::max(kBytesPerRead, starts_.back() / kSlices + 1);
    const std::uint64_t end = std::min(starts_.back(), (slice + 1) * slice_bytes);
    std::uint64_t digest = slice;
    std::vector<std::byte> bytes;
    for (std::uint64_t at = slice * slice_bytes; at < end;) {
      const auto index = std::ranges::upper_bound(starts_, at) - starts_.begin() - 1;
      const File file(paths_[index], O_RDONLY);
      for (const auto last = std::min(end, starts_[index + 1]); at < last; at += bytes.size()) {
        bytes.resize(std::min(kBytesPerRead, last - at));
        file.read(at - starts_[index], bytes);
        digest = scramble(digest + at + 1) + checksum(bytes);
      }
    }
    return static_cast<std::int64_t>(scramble(digest) / (4 * kSlices) + 1);
  }

  std::int64_t digest_of_all() const {
    std::int64_t sum = 0;
    for (std::uint64_t slice = 0; slice < kSlices; ++slice) sum += digest(slice);
    return sum;
  }

 private:
  std::vector<std::string> paths_;
  std::vector<std::uint64_t> starts_{0};
};

std::uint32_t digest_of_name(const std::string& path) {
  return checksum(std::as_bytes(std::span(path)));
}

InputStamp::InputStamp(Job& job, std::vector<std::string> paths)
    : paths_(std::move(paths)), stamp_(stamp_of(paths_)), joins_job_(job.was_under_way()) {
  std::int64_t digest = digest_of(paths_);
  const std::string first_rank = fmt::format("first_rank.{:x}", stamp_);
  const Results saved = job.phase("stamp the input", [&](Phase& phase) {
    phase.gather("stamps", job.rank(), stamp_);
    phase.min(first_rank, job.rank());
    phase.min("least_stamp", static_cast<std::int64_t>(stamp_));
    phase.max("greatest_stamp", static_cast<std::int64_t>(stamp_));
    phase.min("least_digest", digest);
    phase.max("greatest_digest", digest);
    phase.max("compares_pieces", 1);
    phase.max("checks_contents", 1);
    count_worker(job, phase);
    if (job.takes_checkpoints()) {
      const Slices slices(paths_);
      phase.for_each(kSlices,
                     [&](std::uint64_t slice) { phase.sum("bytes", slices.digest(slice)); });
    }
    if (job.rank() != 0 || paths_.size() > kMaxSavedNames) return;
    std::vector<std::uint32_t> names(paths_.size());
    std::ranges::transform(paths_, names.begin(), digest_of_name);
    phase.gather_bytes("names", 0, std::as_bytes(std::span(names)));
  });
  cluster_ = cluster_size_in(job, saved);
  saved_digest_ = saved.integer("bytes");
  compares_pieces_ = saved.integer("compares_pieces") != 0;
  checks_contents_ = saved.integer("checks_contents") != 0;
  if (saved.integer("least_digest") != saved.integer("greatest_digest")) {
    throw UsageError(describe() + kCopiesDiffer);
  }
  // If each host has a copy of its own, their times differ. So this worker's stamp need only match
  // that of any one worker.
  const std::vector<std::uint64_t> stamps = saved.gathered<std::uint64_t>("stamps");
  const auto is_known = [&] { return std::ranges::count(stamps, stamp_) > 0; };
  const auto added = is_known() ? std::vector<std::string>() : leave_out_new_files(saved);
  if (take_saved_order(saved) || !added.empty()) {
    stamp_ = stamp_of(paths_);
    digest = digest_of(paths_);
  }
  if (saved.integer("least_digest") != digest) throw_changed();
  if (saved.integer("least_stamp") != saved.integer("greatest_stamp")) {
    if (!are_copies_equal(job, is_known() ? saved.integer(first_rank) : -1)) {
      if (is_known()) throw UsageError(describe() + kCopiesDiffer);
      throw_changed();
    }
  } else if (!is_known()) {
    const std::int64_t bytes = saved.integer("bytes");
    if (bytes == 0 || bytes != Slices(paths_).digest_of_all()) throw_changed();
  }
  const auto foreign = std::ranges::find_if_not(
      added, [&](const std::string& path) { return detail::has_published(path_of_output(path)); });
  if (foreign != added.end() && !job.was_under_way()) {
    throw UsageError(fmt::format(
        "the input has changed: its wildcard now matches {} too. If that is an output, move it "
        "away. If it is to be read, start again with --start-over",
        *foreign));
  }
}

void InputStamp::throw_changed() const {
  if (joins_job_) {
    throw UsageError(describe() +
                     " has changed, or is not the input of the job that this host would join: give "
                     "it the file that the job began with");
  }
  throw UsageError(describe() +
                   " has changed, or is not the input of the run that it continues: start again "
                   "with --start-over");
}

/// Returns those files. It leaves out none if no other is left.
std::vector<std::string> InputStamp::leave_out_new_files(const Results& saved) {
  std::vector<std::uint32_t> names = saved.gathered<std::uint32_t>("names");
  std::ranges::sort(names);
  std::vector<std::string> old, added;
  for (const std::string& path : paths_)
    (std::ranges::binary_search(names, digest_of_name(path)) ? old : added).push_back(path);
  if (old.empty()) return {};
  paths_ = std::move(old);
  return added;
}

/// A run that version 0.2 or older began has its files in the order of strverscmp, and keeps that,
/// since the rows' numbers depend on it. Returns whether the order has changed.
bool InputStamp::take_saved_order(const Results& saved) {
  std::vector<std::string> old = paths_;
  std::ranges::sort(old, [](const std::string& a, const std::string& b) {
    return strverscmp(a.c_str(), b.c_str()) < 0;
  });
  if (old == paths_) return false;
  const std::vector<std::uint32_t> names = saved.gathered<std::uint32_t>("names");
  const std::int64_t digest = saved.integer("least_digest");
  const bool is_old = names.empty() ? digest_of(paths_) != digest && digest_of(old) == digest
                                    : std::ranges::equal(old, names, {}, digest_of_name);
  if (is_old) paths_ = std::move(old);
  return is_old;
}

/// One worker reads the whole of each copy. If that one has left, each other worker that uses its
/// copy reads it afterwards.
bool InputStamp::are_copies_equal(Job& job, std::int64_t reader_of_own_copy) const {
  struct Copy {
    std::uint64_t stamp, digest;
  };
  std::optional<Copy> known;
  const auto own = [&] {
    return known ? *known : known.emplace(Copy{stamp_, digest_of_all_bytes(paths_)});
  };
  const Results saved = job.phase("compare the copies of the input", [&](Phase& phase) {
    if (job.rank() == reader_of_own_copy) phase.gather("copies", job.rank() + 1, own());
    // So that there is one to compare with, whoever leaves.
    phase.for_each(1, [&](std::uint64_t) { phase.gather("copies", 0, own()); });
  });
  std::vector<Copy> copies = saved.gathered<Copy>("copies");
  if (std::ranges::count(copies, stamp_, &Copy::stamp) == 0) copies.push_back(own());
  return std::ranges::count(copies, copies[0].digest, &Copy::digest) == std::ssize(copies);
}

void InputStamp::check() const {
  if (stamp_of(paths_) == stamp_) return;
  throw UsageError(describe() + " has changed while it was being read");
}

std::string InputStamp::describe() const {
  if (paths_.size() == 1) return paths_[0];
  return fmt::format("{} or one of {} more files", paths_[0], paths_.size() - 1);
}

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
  sort_by_numbers(paths);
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
  /// The named files are stamped before they are opened, because opening them may run a phase that
  /// saves what it has read.
  StampedTable(Job& job, const Format& format, const Location& location)
      : stamps_{InputStamp(job, location.paths)},
        table_(format.open(job, {stamps_[0].paths(), location.part, location.key_columns,
                                 location.keeps_empty_rows, stamps_[0].checks_contents()})) {
    const std::vector<std::string> named = stamps_[0].paths();
    TableReader::operator=(*table_);
    first_cluster = stamps_.front().cluster();
    drop_stale_kinds(*this, named.size());
    std::set<std::string> others = files;
    for (const std::string& path : named) others.erase(path);
    if (!others.empty()) stamps_.emplace_back(job, std::vector(others.begin(), others.end()));
    for (const InputStamp& stamp : stamps_) digest = scramble(digest) + stamp.saved_digest();
    if (stamps_[0].saved_digest() == 0) digest = 0;
    files.insert(named.begin(), named.end());
    table_->compare_pieces(stamps_[0].compares_pieces() ? &job : nullptr);
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    table_->read(wanted, first_row, into);
  }
  void check_unchanged() const override {
    table_->check_unchanged();
    std::ranges::for_each(stamps_, &InputStamp::check);
  }

 private:
  std::vector<InputStamp> stamps_;
  std::shared_ptr<const TableReader> table_;
};

}  // namespace

std::shared_ptr<const TableReader> open_file(Job& job, const std::string& path_and_part,
                                             const std::vector<std::string>& key_columns,
                                             bool keeps_empty_rows) {
  std::size_t colon = path_and_part.find(':');
  while (colon != std::string::npos && find_format(path_and_part.substr(0, colon)) == nullptr) {
    colon = path_and_part.find(':', colon + 1);
  }
  const std::string path = path_and_part.substr(0, colon);
  const std::string part = colon == std::string::npos ? "" : path_and_part.substr(colon + 1);
  std::error_code ignored;  // Opening it will say what is wrong.
  const bool is_folder = std::filesystem::is_directory(path, ignored);
  const Format& format = format_of(is_folder ? ".parquet" : path, Use::input);
  const Location location{is_folder ? parquet_files_in(path) : expand(path), part, key_columns,
                          keeps_empty_rows};
  std::ranges::for_each(location.paths, check_is_no_stream);
  return std::make_shared<StampedTable>(job, format, location);
}

}  // namespace epocharray::dataflow
