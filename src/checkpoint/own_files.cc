#include "checkpoint/own_files.h"

#include <fmt/format.h>

#include "base/run_list.h"
#include "checkpoint/format/names.h"

namespace epocharray::checkpoint {

void OwnFiles::offer(Part& wishes) {
  std::erase_if(files_, [](const File& file) {
    return file.state == File::State::frozen || !file.error.empty() || !file.corrupt.empty();
  });
  for (const File& file : files_) *wishes.add_kept_files() = file.offer;
}

void OwnFiles::follow(const Part& plan, Store& store, std::vector<ExtentId> extents,
                      uint32_t part) {
  std::erase_if(files_, [&](File& file) {
    const auto taken = std::ranges::find_if(plan.kept_files(), [&](const KeptFile& each) {
      const FileName &one = each.file().name(), &other = file.offer.file().name();
      return one.attempt() == other.attempt() && one.part() == other.part();
    });
    if (taken == plan.kept_files().end()) return true;
    file.offer.mutable_file()->set_extents(taken->file().extents());
    file.offer.set_epoch(plan.epoch_of_files());
    file.offer.set_attempt(plan.attempt());
    return false;
  });
  if (extents.empty()) return;
  RunWriter list;
  for (const ExtentId extent : extents) list.add(raw(extent));
  File& file = files_.emplace_back();
  file.offer.set_epoch(plan.epoch_of_files());
  file.offer.set_attempt(plan.attempt());
  DataFile& entry = *file.offer.mutable_file();
  *entry.mutable_name() = plan.name();
  entry.mutable_name()->set_part(part);
  entry.set_extents(list.finish());
  entry.set_extent_count(extents.size());
  file.writer.emplace(context_, store, std::move(extents));
}

Task<> OwnFiles::finish(SharedFolder& folder, Part& mine, std::set<ExtentId>& corrupt) {
  for (File& file : files_) {
    if (file.state == File::State::frozen) file.writing.spawn(write(file, folder));
  }
  const auto is_written = [](const File& file) { return file.state == File::State::written; };
  while (!std::ranges::all_of(files_, is_written)) co_await has_ended_.wait();
  for (const File& file : files_) {
    corrupt.insert(file.corrupt.begin(), file.corrupt.end());
    if (!file.error.empty()) mine.set_error(file.error);
    if (file.error.empty()) *mine.add_files() = file.offer.file();
  }
}

Task<> OwnFiles::write(File& file, SharedFolder& folder) {
  file.state = File::State::writing;
  try {
    DataFile entry = co_await file.writer->write(folder, file.offer.file().name());
    entry.set_extents(file.offer.file().extents());  // A later try may take only some.
    *file.offer.mutable_file() = std::move(entry);
  } catch (const std::exception& error) {
    file.error = fmt::format("worker {}: {}", context_.settings.name, error.what());
  }
  file.corrupt = file.writer->corrupt();
  file.writer.reset();
  file.state = File::State::written;
  has_ended_.notify_all();
}

}  // namespace epocharray::checkpoint
