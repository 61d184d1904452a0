#include "inspection/saved_commit.h"

#include <fmt/format.h>

#include "base/run_list.h"
#include "checkpoint/format/names.h"
#include "epocharray/errors.hpp"
#include "inspection/checkpoint_reader.h"
#include "inspection/offline_store.h"
#include "launcher/link/store_folder.h"

namespace epocharray {
namespace {

bool has_checkpoint_files(const std::filesystem::path& folder) {
  std::error_code unreadable;
  return std::ranges::any_of(std::filesystem::directory_iterator(folder, unreadable),
                             [](const std::filesystem::path& file) {
                               return checkpoint::parse_name(file.filename()).has_value();
                             });
}

std::shared_ptr<const SavedCommit> open_stopped_store(const checkpoint::Location& named) {
  try {
    check_is_for_one_host(named.folder);  // One host's disks can't tell that they are behind.
  } catch (const UsageError&) {
    throw UsageError(fmt::format(
        "{} is not the --dir of a store on one host. To read a store on several, give its job "
        "--checkpoint, and open that folder",
        named.folder.string()));
  }
  const auto store = std::make_shared<OfflineStore>(named.folder, std::nullopt);
  if (named.epoch && *named.epoch != store->epoch()) {
    if (has_checkpoint_files(named.folder)) return std::make_shared<CheckpointReader>(named);
    throw UsageError(fmt::format("the store in {} is at epoch {}. Only checkpoints keep others",
                                 store->folder(), store->epoch()));
  }
  store->check_is_live();
  store->warn_of_missing_disks();
  store->admit_jobs();  // Or a notebook that was left open would keep them out.
  return store;
}

}  // namespace

std::shared_ptr<const std::byte[]> SavedCommit::cached_block(BlockId block) const {
  return blocks_.get(raw(block), [&] {
    auto bytes = std::make_unique_for_overwrite<std::byte[]>(metadata().block_bytes());
    read_block(block, {bytes.get(), metadata().block_bytes()});
    return bytes;
  });
}

const wire::Array& SavedCommit::array(std::string_view name) const {
  if (const wire::Array* found = metadata().catalogue().find(name)) return *found;
  throw UsageError(fmt::format("there is no array '{}' in {}", name, folder()));
}

void SavedCommit::check_is_not_lost(BlockId block) const {
  if (!RunReader(metadata().derived().lost()).contains(raw(extent_of(block)))) return;
  throw DataUnavailable(describe(block) + " are derived, and lost until their run is resumed");
}

std::string SavedCommit::describe(BlockId block) const {
  const wire::Array& array = *metadata().catalogue().find(array_of(block));
  const uint64_t records = Geometry(array, metadata().block_bytes()).records_per_block;
  const uint64_t first = index_in_array(block) * records;
  return fmt::format(
      "{} of array '{}'",
      describe_rows(rows_with(array, first, std::min(first + records, array.size()))),
      array.name());
}

bool names_checkpoints(const std::string& location) {
  // A store may have any name, even one with an @, and may keep checkpoints in its own folder.
  if (has_had_a_launcher(location)) return false;
  const checkpoint::Location named = checkpoint::parse_checkpoint_path(location);
  return named.epoch ? !has_disks(location) : has_checkpoint_files(named.folder);
}

std::shared_ptr<const SavedCommit> open_saved_commit(const std::string& location,
                                                     std::optional<uint64_t> epoch) {
  checkpoint::Location named{location, epoch};
  if (!holds_store(location)) named = checkpoint::parse_checkpoint_path(location);
  if (epoch && named.epoch && epoch != named.epoch) {
    throw UsageError(fmt::format("{} names another epoch than {}", location, *epoch));
  }
  if (epoch) named.epoch = epoch;
  const bool is_store = !names_checkpoints(named.folder / "") && has_disks(named.folder);
  if (is_store) return open_stopped_store(named);
  return std::make_shared<CheckpointReader>(named);
}

}  // namespace epocharray
