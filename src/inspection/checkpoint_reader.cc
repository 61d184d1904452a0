#include "inspection/checkpoint_reader.h"

#include <fmt/format.h>

#include <cstring>

#include "checkpoint/format/series.h"
#include "epocharray/errors.hpp"
#include "platform/disk/posix_folder.h"
#include "storage/codec/encoded_block.h"

namespace epocharray {
namespace {

using namespace checkpoint;

void clear(std::span<std::byte> bytes) { std::memset(bytes.data(), 0, bytes.size()); }

Manifest manifest_at(const Location& location) {
  try {
    return run_now(
        find_manifest(*posix_folder(location.folder), location.epoch, location.sequence));
  } catch (const std::system_error& error) {
    throw UsageError(error.what());
  }
}

}  // namespace

CheckpointReader::CheckpointReader(const Location& location, Caching caching)
    : CheckpointReader(location.folder, manifest_at(location), caching) {}

CheckpointReader::CheckpointReader(const std::filesystem::path& folder, Manifest manifest,
                                   Caching caching)
    : path_(folder),
      folder_(posix_folder(std::filesystem::absolute(folder))),
      caching_(caching),
      manifest_(std::move(manifest)),
      metadata_(manifest_.block_bytes(), manifest_.metadata()),
      files_of_extents_(files_of_extents(manifest_)) {}

std::vector<ExtentId> CheckpointReader::extents() const {
  std::vector<ExtentId> all;
  for (const Run& run : files_of_extents_) {
    for (uint64_t extent = run.begin; extent < run.end; ++extent) all.push_back(ExtentId{extent});
  }
  return all;
}

void CheckpointReader::read_block(BlockId block, std::span<std::byte> into) const {
  check_is_not_lost(block);
  try {
    read_from_file(block, into);
  } catch (const DataUnavailable& error) {
    throw DataUnavailable(fmt::format("can't read {}: {}", describe(block), error.what()));
  }
}

void CheckpointReader::read_from_file(BlockId block, std::span<std::byte> into) const {
  EA_CHECK(into.size() == manifest_.block_bytes());
  const ExtentId extent = extent_of(block);
  const auto run = std::ranges::upper_bound(files_of_extents_, raw(extent), {}, &Run::end);
  if (run == files_of_extents_.end() || run->begin > raw(extent)) {
    return clear(into);
  }
  const auto file = open_files_.get(run->value, [&] {
    const DataFile& entry = manifest_.files(static_cast<int>(run->value));
    return std::make_shared<DataFileReader>(
        run_now(DataFileReader::open(*folder_, entry, manifest_.block_bytes(), caching_)));
  });
  const auto places = places_.get(
      raw(extent), [&] { return std::make_shared<ExtentPlaces>(run_now(file->locate(extent))); });
  const BlockPlace& place = (*places)[position_in_extent(block)];
  if (place.encoded_bytes == 0) return clear(into);
  run_now(file->read({&place, 1}, unowned(into)));
  if (!expand(into, place.encoded_bytes)) file->throw_damaged("a block can't be expanded");
}

}  // namespace epocharray
