#include "dataflow/formats/partial_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>
#include <filesystem>
#include <random>

#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

namespace fs = std::filesystem;

using Tag = std::uint64_t;
constexpr std::size_t kTagDigits = 16;

std::string path_with(const std::string& name, Tag tag) {
  return fmt::format("{}.partial-{:0{}x}", name, tag, kTagDigits);
}

Tag unused_tag() {
  std::random_device random;
  return std::uniform_int_distribution<Tag>()(random);
}

fs::path folder_of(const std::string& name) { return fs::absolute(name).parent_path(); }

/// The tags of the partial files that exist for `name`. A folder that can't be listed has none:
/// creating a file there will say what is wrong with it.
std::vector<Tag> tags_in_use(const std::string& name) {
  std::vector<Tag> tags;
  std::error_code ignored;
  for (const fs::path& path : fs::directory_iterator(folder_of(name), ignored)) {
    const std::string entry = path.filename();
    if (entry.size() < kTagDigits) continue;
    Tag tag = 0;
    std::from_chars(&entry[entry.size() - kTagDigits], &entry[entry.size()], tag, 16);
    if (entry == path_with(fs::path(name).filename(), tag)) tags.push_back(tag);
  }
  return tags;
}

Results on_one_worker(Job& job, const std::string& name, const std::function<void(Phase&)>& work) {
  return job.phase(name,
                   [&](Phase& phase) { phase.for_each(1, [&](std::uint64_t) { work(phase); }); });
}

}  // namespace

PartialFile::PartialFile(Job& job, std::string name, const Create& create)
    : job_(job), name_(std::move(name)) {
  std::vector<Tag> created_here;
  const Results results = on_one_worker(job_, "create the output", [&](Phase& phase) {
    const std::vector<Tag> leftovers = tags_in_use(name_);
    const Tag tag = created_here.emplace_back(unused_tag());
    const std::vector<Placement> places = create(path_with(name_, tag));
    File(path_with(name_, tag), O_WRONLY).sync();
    File(folder_of(name_), O_RDONLY).sync();
    phase.gather("tag", 0, tag);
    phase.gather_bytes("places", 0, std::as_bytes(std::span(places)));
    phase.gather_bytes("leftovers", 0, std::as_bytes(std::span(leftovers)));
  });
  const Tag chosen = results.gathered<Tag>("tag").front();
  path_ = path_with(name_, chosen);
  places_ = results.gathered<Placement>("places");

  // The list of leftovers has to come from a commit. If a worker that had been paused listed the
  // folder itself, it would find the file that the others are filling, and remove it.
  const auto remove_unless_chosen = [&](Tag tag) {
    std::error_code ignored;  // It may be another user's.
    if (tag != chosen) fs::remove(path_with(name_, tag), ignored);
  };
  std::ranges::for_each(created_here, remove_unless_chosen);
  if (const auto leftovers = results.gathered<Tag>("leftovers"); !leftovers.empty()) {
    on_one_worker(job_, "remove older outputs",
                  [&](Phase&) { std::ranges::for_each(leftovers, remove_unless_chosen); });
  }
}

void PartialFile::publish() const {
  const std::uint64_t epoch_before = job_.epoch();
  on_one_worker(job_, "name the output", [&](Phase&) {
    std::error_code error;
    fs::rename(path_, name_, error);
    // An attempt that was aborted may have done it already.
    const bool was_done = error == std::errc::no_such_file_or_directory && fs::exists(name_);
    if (error && !was_done) throw UsageError(path_ + ": " + error.message());
    File(folder_of(name_), O_RDONLY).sync();
  });
  const bool was_replayed = job_.epoch() == epoch_before;
  if (was_replayed) check_still_exists(name_);
}

void PartialFile::remove() const {
  on_one_worker(job_, "remove the output", [&](Phase&) { fs::remove(path_); });
}

void check_still_exists(const std::string& name) {
  const File folder(folder_of(name), O_RDONLY);  // NFS then forgets that the name was missing.
  if (!fs::exists(name)) {
    throw UsageError(
        name +
        ": the run that this one continues wrote it, but it is gone: start again without --resume");
  }
}

}  // namespace epocharray::dataflow
