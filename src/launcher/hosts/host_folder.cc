#include "launcher/hosts/host_folder.h"

#include <fmt/format.h>

#include "base/malformed.h"
#include "launcher/link/checked_json.h"
#include "launcher/link/store_folder.h"
#include "launcher/superseded_disks.h"
#include "ledger/record/runs.h"
#include "monitoring/display/console.h"
#include "platform/disk/data_folder.h"
#include "recovery/reopen/opening.h"

namespace epocharray {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OpenPromise, id, coordinator, number_before)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostRecord, number, promises, binding, ending,
                                                folder_id, once_listed, open_promise)

namespace {

namespace fs = std::filesystem;

constexpr const char* kRecordFile = "ledger.json";
constexpr const char* kEmptinessFile = "launcher.empty";
/// The mark is advanced this often, so a rollback by less than this goes unnoticed.
constexpr Duration kMarkPeriod = std::chrono::milliseconds(20);

/// Nothing if the file is missing or damaged, or is that of version 0.1.
std::optional<HostRecord> read_record(const fs::path& file) {
  try {
    const std::optional<Json> json = read_checked_json(file);
    if (!json || json->contains("ledger")) return std::nullopt;
    if (json->contains("promises")) return json->get<HostRecord>();
  } catch (const Malformed&) {
  } catch (const Json::exception&) {
  }
  monitoring::announce(LogLevel::warning, file.string() + " is damaged, and will be made again");
  return std::nullopt;
}

}  // namespace

HostFolder::HostFolder(Loop& loop, fs::path path, const std::vector<Settings>& workers)
    : loop_(loop), path_(std::move(path)), workers_(workers), mark_(path_) {
  for (const Settings& worker : workers) position_marks_.emplace_back(worker.data_folder);
  const std::optional<HostRecord> found = read_record(path_ / kRecordFile);
  record_ = found.value_or(HostRecord());
  // A host that has lost its promises is no better than one that was put back.
  found&& mark_.matches() ? marking_.spawn(keep_marking()) : mark_.erase();
}

void HostFolder::save(const HostRecord& record) {
  // The opening may yet be abandoned, so a new id of the copy waits for a worker to run.
  if (const LedgerBinding& joined = record.binding; joined != record_.binding)
    home_.settle(joined.copyings, joined.copy_id == home_.copy_id() ? joined.copy_id : 0);
  replace_file(path_ / kRecordFile, with_checksum(record), Durability::synced);
  record_ = record;
  if (is_marked()) mark_.advance();
}

void HostFolder::restore() try {
  if (read_file(path_ / kRecordFile).value_or("").empty()) save(record_);
} catch (const std::system_error&) {
  // The disk has failed, or the removal is still under way. The next call tries again.
}

wire::Offer HostFolder::examine_disks() {
  wire::Offer offer;
  for (const Settings& worker : workers_) {
    DataFolder::lock_for_reading(worker.data_folder);  // Throws if a worker has yet to end.
    const std::string name = fmt::format("{} on {}", worker.data_folder, worker.machine);
    DiskSummary& disk = *offer.add_disks();
    try {
      disk = summarize_folder(worker.data_folder, name);
    } catch (const std::runtime_error& error) {
      disk.set_name(name);
      disk.set_damage(error.what());
      offer.set_unreadable(error.what());
    }
    if (disk.store() == 0 && offer.unreadable().empty() &&
        blocks_file_bytes(worker.data_folder) > 0)
      offer.set_unreadable(name +
                           " has data, but no manifest on any host that answers tells of it");
    offer.add_workers(worker.name);
  }
  if (!are_as_marked(offer)) {
    marking_.clear();
    mark_.erase();
  }
  for (HeldMark& mark : position_marks_)
    mark.set(is_marked() ? mark.read().value_or(DiskPosition()) : DiskPosition());
  offer.set_host(workers_.front().machine);
  was_renamed_ = is_renamed(offer);
  offer.set_is_marked(is_marked());
  offer.set_mark_series(mark_series());
  offer.set_copyings(home_.copyings());
  offer.set_copy_id(home_.copy_id());
  offer.set_is_sure_of_copyings(home_.is_sure());
  offer.set_folder_place(workers_.front().folder_place);
  offer.set_rack(workers_.front().rack);
  offer.set_is_rack_a_hint(workers_.front().is_rack_a_hint);
  offer.set_launch(workers_.front().launch);
  for (const EarlierLaunch& each : workers_.front().earlier_launches) {
    if (each.fate == Fate::succeeded) offer.add_succeeded_launches(each.launch);
    if (each.fate == Fate::failed) offer.add_failed_launches(each.launch);
  }
  *offer.mutable_command() = purpose_of(workers_.front()).command();
  return offer;
}

DiskStanding HostFolder::consult_head() const { return standing_of(workers_); }

void HostFolder::set_disks_aside() { epocharray::set_disks_aside(workers_); }

/// The host's word is that of its foremost disk, so only that one must be as far as any has been.
bool HostFolder::are_as_marked(const wire::Offer& offer) const {
  DiskPosition found, marked;
  for (int index = 0; index < offer.disks_size(); ++index) {
    const DiskSummary& disk = offer.disks(index);
    const std::optional<DiskPosition> mark = position_marks_[index].read();
    const bool is_empty = disk.store() == 0;
    if (!disk.damage().empty() || (is_empty ? index == 0 : !mark)) return false;
    marked = std::max(marked, mark.value_or(DiskPosition()));
    found = std::max(found, {disk.ledger().incarnation().number(), disk.ledger().generation(),
                             disk.committed().commit().epoch(), disk.has_under_way()});
  }
  return found >= marked;
}

void HostFolder::note_caught_up() {
  std::error_code not_there;
  fs::remove(path_ / kEmptinessFile, not_there);
  if (!is_marked()) marking_.spawn(keep_marking());
  try {
    if (home_.copy_id() != record_.binding.copy_id)
      home_.settle(record_.binding.copyings, record_.binding.copy_id);
  } catch (const std::system_error&) {
    // Without an id the folder goes with any copy of its count, and the next call tries again.
  }
}

std::optional<std::string> HostFolder::find_new_emptiness(uint64_t opening) const {
  const auto has_data = [](const Settings& worker) {
    return has_written_files(worker.data_folder);
  };
  if (std::ranges::any_of(workers_, has_data) || empty_since().first >= opening)
    return std::nullopt;
  make_private_folder(workers_.front().data_folder);
  return identity_of(workers_.front().data_folder);
}

void HostFolder::note_emptiness(const std::string& identity, PointInHistory now) {
  const Json note{{"folder", identity}, {"since", now}};
  replace_file(path_ / kEmptinessFile, with_checksum(note), Durability::synced);
}

PointInHistory HostFolder::empty_since() const try {
  const std::optional<Json> note = read_checked_json(path_ / kEmptinessFile);
  if (!note || note->at("folder") != identity_of(workers_.front().data_folder)) return {};
  return note->at("since").get<PointInHistory>();
} catch (const std::exception&) {
  return {};
}

Task<> HostFolder::keep_marking() {
  while (true) {
    mark_.advance();
    co_await sleep(loop_, kMarkPeriod);
  }
}

}  // namespace epocharray
