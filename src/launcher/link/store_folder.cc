#include "launcher/link/store_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <thread>

#include "base/hash.h"
#include "base/log.h"
#include "base/malformed.h"
#include "epocharray/errors.hpp"
#include "launcher/link/checked_json.h"
#include "launcher/link/command.h"
#include "launcher/link/folder_checks.h"
#include "launcher/link/linked_folders.h"
#include "launcher/link/secret.h"
#include "launcher/link/starts.h"
#include "monitoring/status/status.h"
#include "storage/store/block_table.h"
#include "storage/store/files.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr int kShapeFormat = 1;
constexpr const char* kShapeFile = "shape.json";
constexpr const char* kShapeKey = "machine_of_worker";
constexpr const char* kGrowthFile = "launcher.growth";
constexpr const char* kLockFile = "launcher.lock";

fs::path make_temporary_folder() {
  const char* const named = std::getenv("TMPDIR");
  const fs::path parent = named != nullptr && *named != '\0' ? named : "/tmp";
  if (std::error_code unknown; !fs::is_directory(parent, unknown)) {
    throw UsageError(fmt::format(
        "there is no folder {} for a temporary store. Set TMPDIR to a folder, or give --dir",
        parent.string()));
  }
  std::string path = fs::absolute(parent) / "epocharray-XXXXXX";
  check_way_is_safe(path);
  if (mkdtemp(path.data()) == nullptr) throw_errno("make the folder", path);
  return path;
}

/// A store may share its folder with the user's files, but must not take any of them for its own.
void check_names_are_free(const fs::path& folder) {
  const auto refuse_if = [](bool is_taken, const fs::path& path) {
    if (!is_taken) return;
    throw UsageError(fmt::format(
        "{} is not epocharray's, and a store needs that name. Choose a --dir of its own",
        path.string()));
  };
  const fs::path shape = folder / kShapeFile, ledger = ledger_folder_of(folder);
  const std::string shape_text = read_file(shape).value_or("");
  refuse_if(!shape_text.empty() && shape_text.find(kShapeKey) == std::string::npos, shape);
  refuse_if(fs::exists(ledger) && !fs::is_empty(ledger) && !fs::is_directory(ledger / "record"),
            ledger);
  refuse_if(monitoring::has_foreign_status_file(folder), folder / monitoring::kStatusFile);
}

fs::path prepare_folder(const fs::path& path) {
  check_way_is_safe(path);
  make_private_folder(path);
  check_way_is_safe(path);  // Another user may have been quicker.
  // A folder that holds other things, or is shared as /tmp is, keeps its permissions.
  if (fs::is_empty(path) &&
      (fs::status(path).permissions() & fs::perms::sticky_bit) == fs::perms{}) {
    std::error_code not_ours;  // Then `lock` refuses it, if others can write to it.
    fs::permissions(path, fs::perms::owner_all, not_ours);
  }
  if (!has_had_a_launcher(path)) check_names_are_free(path);
  return fs::canonical(path);
}

/// `counts` are the machines' numbers of workers. Returns the machine that gets one more.
int add_to_emptiest(std::vector<int>& counts) {
  const auto emptiest = std::ranges::min_element(counts);
  ++*emptiest;
  return int(emptiest - counts.begin());
}

/// Empty if the file is missing or damaged.
std::vector<int> read_shape(const fs::path& file) {
  try {
    const auto json = read_checked_json(file);
    if (!json) return {};
    if (json->at("format") != kShapeFormat) {
      throw UsageError(fmt::format("{} has format {}, and this version of epocharray knows only {}",
                                   file.string(), json->at("format").dump(), kShapeFormat));
    }
    const std::vector<uint16_t> shape = json->at(kShapeKey);
    return {shape.begin(), shape.end()};
  } catch (const Malformed&) {
  } catch (const nlohmann::json::exception&) {
  }
  write_log_line(LogLevel::warning,
                 file.string() + " is damaged. Going by the names of the workers' folders");
  return {};
}

/// The folders in `folder` whose names are `prefix` and a number, by that number.
std::map<int, fs::path> numbered_folders(const fs::path& folder, std::string_view prefix) {
  std::map<int, fs::path> entries;
  std::error_code not_there;
  for (const fs::path& path : fs::directory_iterator(folder, not_there)) {
    const std::string name = path.filename();
    if (!name.starts_with(prefix) || !fs::is_directory(path, not_there)) continue;
    uint16_t number = 0;
    std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
    if (name == fmt::format("{}{}", prefix, number)) entries[number] = path;
  }
  return entries;
}

/// The shape that the names of the workers' folders tell. A worker whose folder is lost or empty
/// goes to the machine that has the fewest.
std::vector<int> shape_of_folders(const fs::path& store) {
  constexpr int kUnknown = -1;
  std::map<int, fs::path> machines = numbered_folders(store, "machine-");
  machines.try_emplace(0, store);  // On several hosts, the workers' folders lie at the top.
  std::vector<int> shape, counts;
  for (const auto& [machine, folder] : machines) {
    for (const auto& [worker, data] : numbered_folders(folder, "worker-")) {
      if (!has_written_files(data)) continue;
      shape.resize(std::max<size_t>(shape.size(), worker + 1), kUnknown);
      shape[worker] = machine;
      counts.resize(machine + 1);
      ++counts[machine];
    }
  }
  for (int& machine : shape) {
    if (machine == kUnknown) machine = add_to_emptiest(counts);
  }
  // In a store that has grown, a lost machine's workers may all have come last.
  while (std::ranges::count(counts, 0) > 0) shape.push_back(add_to_emptiest(counts));
  return shape;
}

/// Adds workers to the machines that have the fewest. New workers of one machine get consecutive
/// numbers.
void grow(std::vector<int>& shape, int workers, int machines) {
  std::vector<int> counts(machines);
  for (const int machine : shape) ++counts[machine];
  const auto old_workers = std::ssize(shape);
  while (std::ssize(shape) < workers) shape.push_back(add_to_emptiest(counts));
  std::sort(shape.begin() + old_workers, shape.end());
  if (std::ranges::min(counts) == 0) {
    throw UsageError(fmt::format(
        "--machines {} leaves a machine without a worker: add --workers (those that a store has "
        "stay on their machines)",
        machines));
  }
}

/// A killed launcher keeps its lock until the kernel has closed its files, which a slow disk
/// delays.
std::error_code lock_within(const Descriptor& lock, std::chrono::seconds timeout) {
  using namespace std::chrono_literals;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    const std::error_code error(errno, std::generic_category());
    if (errno != EWOULDBLOCK || std::chrono::steady_clock::now() >= deadline) return error;
    std::this_thread::sleep_for(20ms);
  }
  return {};
}

/// Whether the path still names the same file. The first call records that file in `identity`.
bool is_unchanged(const fs::path& path, std::optional<std::string>& identity) try {
  if (!identity) identity = identity_of(path);
  return identity == identity_of(path);
} catch (const std::system_error& error) {
  // If the disk is failing, the workers will say so.
  return !identity || error.code() != std::errc::no_such_file_or_directory;
}

/// `folder` is canonical.
fs::path mount_point_of(fs::path folder) {
  const auto device_of = [](const fs::path& path) {
    struct stat status {};
    if (stat(path.c_str(), &status) != 0) throw_errno("examine", path);
    return status.st_dev;
  };
  while (folder.has_relative_path() && device_of(folder) == device_of(folder.parent_path())) {
    folder = folder.parent_path();
  }
  return folder;
}

/// One host's part of a larger store has its workers' folders at the top, or a ledger.json. A store
/// on one host has its workers' folders inside the machines' folders. Beside those or its ledger,
/// the same names may be the user's, so there only a worker's data counts.
bool is_a_hosts_part(const fs::path& folder) {
  std::error_code unreadable;
  if (!fs::exists(folder / kShapeFile, unreadable)) return false;
  if (fs::is_directory(ledger_folder_of(folder) / "record", unreadable) ||
      !numbered_folders(folder, "machine-").empty()) {
    return has_workers_data(folder);
  }
  return fs::exists(folder / "worker-0", unreadable) ||
         fs::exists(folder / "ledger.json", unreadable);
}

bool was_written_since(const fs::path& data_folder, fs::file_time_type time) {
  return std::ranges::any_of(store::kFileNames, [&](const char* name) {
    std::error_code not_there;
    return fs::last_write_time(data_folder / name, not_there) >= time;
  });
}

}  // namespace

StoreFolder::StoreFolder(const fs::path& dir, const std::string& host)
    : temporary_(dir.empty()),
      path_(temporary_ ? make_temporary_folder() : prepare_folder(host.empty() ? dir : dir / host)),
      dir_(temporary_ ? path_ : fs::canonical(dir)),
      host_(temporary_ ? "" : host) {
  lock(std::chrono::seconds(5));
  std::vector<fs::path> linked = workers_folders();
  std::erase_if(linked, [this](const fs::path& worker) { return !is_linked(dir_, worker); });
  const uint64_t last = linked.empty() ? 0 : last_launch(path_);
  const bool ran_elsewhere = last != 0 && last >> 32 != new_launch() >> 32;
  for (const fs::path& worker : linked) check_belongs_to(dir_, worker, ran_elsewhere);
  for (const fs::path& worker : linked) note_belongs_to(dir_, worker);
  reserve_.emplace(path_);
}

std::vector<fs::path> StoreFolder::workers_folders() const {
  std::vector<fs::path> parents{host_}, found;
  for (const auto& [number, machine] : numbered_folders(path_, "machine-"))
    parents.push_back(host_ / machine.filename());
  for (const fs::path& parent : parents) {
    for (const auto& [number, worker] : numbered_folders(dir_ / parent, "worker-"))
      found.push_back(parent / worker.filename());
  }
  return found;
}

void StoreFolder::lock(std::chrono::seconds timeout) const {
  const UsageError in_use(fmt::format("the folder {} is in use by another job", path_.string()));
  if (!is_open_as(folder_lock_, path_)) {
    check_is_private(path_);
    Descriptor folder(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (lock_within(folder, timeout) == std::errc::operation_would_block) throw in_use;
    folder_lock_ = std::move(folder);
  }
  const fs::path lock_file = path_ / kLockFile;
  if (is_open_as(lock_, lock_file)) return;
  Descriptor file(open(lock_file.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file) throw_errno("open", lock_file);
  const std::error_code error = lock_within(file, timeout);
  if (error == std::errc::operation_would_block) throw in_use;
  if (error) throw std::system_error(error, "can't lock " + lock_file.string());
  lock_ = std::move(file);
  // This second lock is only for `is_in_use`, which could not test an flock without taking it.
  struct flock sign = {.l_type = F_WRLCK};
  fcntl(lock_.get(), F_OFD_SETLK, &sign);
}

void StoreFolder::restore_own_files() const {
  try {
    make_private_folder(path_);
    lock(std::chrono::seconds(0));
    reserve_->adjust();
    if (!workers_before_trial()) keep_shape();
    if (read_file(path_ / kShapeFile).value_or("").empty() && !shape_text_.empty()) {
      replace_file(path_ / kShapeFile, shape_text_, Durability::synced);
    }
  } catch (const std::system_error&) {
    // The disk has failed, or the removal is still under way. The next call tries again.
  }
}

StoreFolder::~StoreFolder() {
  std::error_code ignored;
  if (temporary_) fs::remove_all(path_, ignored);
  try {
    if (!workers_before_trial()) keep_shape();
    // Any of them may be moved to another disk, and linked, before the next job.
    for (const fs::path& worker : workers_folders()) {
      if (was_written_since(dir_ / worker, opened_at_)) note_belongs_to(dir_, worker);
    }
  } catch (const std::system_error&) {
    // The disk has failed, which the workers have reported.
  }
}

uint32_t StoreFolder::place() const {
  const std::string text = fmt::format("{} on {}", path_.string(), mount_point_of(path_).string());
  return checksum(std::as_bytes(std::span(text))) | 1;
}

uint64_t StoreFolder::new_launch() const {
  // The upper half identifies this launcher's folder, whose path includes the host's name if there
  // are several hosts. The lower half is random.
  const std::string launcher_id = path_.string() + identity_of(path_ / kLockFile);
  return uint64_t{checksum(std::as_bytes(std::span(launcher_id)))} << 32 | uint32_t(random_id());
}

std::vector<int> StoreFolder::choose_shape(const JobOptions& options) const {
  const std::vector<int> stored = read_shape(path_ / kShapeFile);
  std::vector<int> shape = stored.empty() ? shape_of_folders(path_) : stored;
  if (!stored.empty())
    shape.resize(std::min(shape.size(), workers_before_trial().value_or(SIZE_MAX)));
  const bool is_new = shape.empty();
  const int old_workers = int(shape.size());
  const int old_machines = is_new ? 0 : std::ranges::max(shape) + 1;
  const int workers = options.workers.value_or(
      is_new ? std::max(options.default_workers, options.machines.value_or(1)) : old_workers);
  const int machines = options.machines.value_or(
      is_new ? std::min(options.default_machines, workers) : old_machines);
  if (workers < old_workers || machines < old_machines) {
    throw UsageError(fmt::format(
        "the store in {} is spread over {} workers on {} machines, so {} workers on {} machines "
        "would miss some of its data: start at least as many with `epocharray run`",
        path_.string(), old_workers, old_machines, workers, machines));
  }
  grow(shape, workers, machines);
  if (workers > old_workers)
    replace_file(path_ / kGrowthFile, std::to_string(old_workers), Durability::cached);
  if (shape != stored) {
    const nlohmann::json json{{"format", kShapeFormat}, {kShapeKey, shape}};
    replace_file(path_ / kShapeFile, with_checksum(json), Durability::synced);
  }
  if (workers == old_workers) keep_shape();
  shape_text_ = read_file(path_ / kShapeFile).value_or("");
  return shape;
}

void StoreFolder::keep_shape() const {
  std::error_code not_there;
  fs::remove(path_ / kGrowthFile, not_there);
}

std::optional<size_t> StoreFolder::workers_before_trial() const {
  const std::string text = read_file(path_ / kGrowthFile).value_or("");
  size_t before = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), before).ec != std::errc())
    return std::nullopt;
  const std::vector<int> shape = read_shape(path_ / kShapeFile);
  before = std::min(before, shape.size());
  const bool had_one_machine =
      std::count(shape.begin(), shape.begin() + std::ptrdiff_t(before), 1) == 0;
  for (size_t worker = before; worker < shape.size(); ++worker) {
    for (const fs::path& parent : {path_, path_ / machine_name(shape[worker])}) {
      const fs::path folder = parent / fmt::format("worker-{}", worker);
      // Once a second machine has joined, a store never commits on one again.
      const bool is_needed_anyway = before == 0 || (had_one_machine && shape[worker] != 0);
      if (is_needed_anyway ? has_written_files(folder)
                           : blocks_file_bytes(folder) > store::kLabelSlot.bytes)
        return std::nullopt;
    }
  }
  return before;
}

LedgerWatch::LedgerWatch(const fs::path& ledger_folder) : folder_(ledger_folder) {
  make_private_folder(folder_);
  // On overlayfs, the first change of a folder gives it and its parents other identities.
  std::error_code not_there;
  fs::last_write_time(folder_ / "record", fs::file_time_type::clock::now(), not_there);
  check();
}

void LedgerWatch::check() {
  if (is_unchanged(folder_, identity_) && is_unchanged(folder_ / "record", records_identity_)) {
    return;
  }
  throw std::runtime_error(
      fmt::format("{} was removed or replaced while the job ran", folder_.string()));
}

bool is_in_use(const fs::path& folder) {
  const Descriptor file(open((folder / kLockFile).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock sign = {.l_type = F_RDLCK};
  return file && fcntl(file.get(), F_OFD_GETLK, &sign) == 0 && sign.l_type != F_UNLCK;
}

bool has_had_a_launcher(const fs::path& folder) {
  std::error_code unreadable;
  return fs::exists(folder / kLockFile, unreadable);
}

bool is_a_stores_name(const std::string& name) {
  const std::array beginnings{kShapeFile, "launcher.", monitoring::kStatusFile, "ledger", "etcd",
                              "machine-", "worker-"};
  return std::ranges::any_of(beginnings, [&](const char* each) { return name.starts_with(each); });
}

bool holds_store(const fs::path& folder) {
  if (fs::exists(folder / kShapeFile)) return true;
  // A host may be named like a pretend machine, but only a host's folder has a launcher's files.
  const auto is_a_hosts = [](const auto& machine) {
    return has_had_a_launcher(machine.second) || is_a_hosts_part(machine.second);
  };
  return std::ranges::none_of(numbered_folders(folder, "machine-"), is_a_hosts) &&
         !shape_of_folders(folder).empty();
}

void check_is_for_one_host(const fs::path& folder) {
  if (folder.empty()) return;
  std::error_code not_there;
  if (is_a_hosts_part(folder) ||
      std::ranges::any_of(fs::directory_iterator(folder, not_there), is_a_hosts_part)) {
    throw UsageError(
        fmt::format("{} holds part of a store on several hosts. Give this command to "
                    "`epocharray run --hosts` as its program, or choose another --dir",
                    folder.string()));
  }
  if (has_workers_data(folder)) {
    throw UsageError(fmt::format("{} is one machine's part of a store. Give the folder above it",
                                 folder.string()));
  }
}

bool has_written_files(const fs::path& data_folder) {
  return std::ranges::any_of(store::kFileNames, [&](const char* name) {
    std::error_code error;
    const uintmax_t bytes = fs::file_size(data_folder / name, error);
    return error ? error != std::errc::no_such_file_or_directory : bytes > 0;
  });
}

uintmax_t blocks_file_bytes(const fs::path& data_folder) {
  std::error_code not_there;
  const uintmax_t bytes =
      fs::file_size(data_folder / store::name_of(store::kBlocksFile), not_there);
  return not_there ? 0 : bytes;
}

bool has_workers_data(const fs::path& folder) {
  return std::ranges::any_of(numbered_folders(folder, "worker-"),
                             [](const auto& each) { return has_written_files(each.second); });
}

void check_has_no_blocks(const Settings& worker, std::string_view store) {
  const fs::path blocks = fs::path(worker.data_folder) / store::name_of(store::kBlocksFile);
  if (!fs::exists(blocks) || fs::is_empty(blocks)) return;
  throw UsageError(fmt::format(
      "{0} has data, but the store's ledger and every manifest are missing; nothing was erased. "
      "Put them back, or give the store up with: rm -r {1}/machine-*/worker-* {1}/{2}",
      blocks.string(), store, kShapeFile));
}

std::string machine_name(int machine) { return fmt::format("machine-{}", machine); }

fs::path ledger_folder_of(const fs::path& store) { return store / "ledger"; }

fs::path data_folder_of(const fs::path& store, const std::string& worker_name) {
  const fs::path name(worker_name);
  return store / name.parent_path() / ("worker-" + name.filename().string());
}

Descriptor keep_jobs_out_of(const fs::path& store) {
  Descriptor lock(open((store / kLockFile).c_str(), O_RDONLY | O_CLOEXEC));
  if (lock && flock(lock.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw UsageError(fmt::format("the folder {} is in use by a job", store.string()));
  }
  return lock;
}

std::vector<Settings> lay_out_workers(const StoreFolder& folder, const JobOptions& options) {
  const std::vector<int> shape = folder.choose_shape(options);
  Settings common = settings_for_launch(options, int(shape.size()));
  check_range("--port", common.port, 0, UINT16_MAX + 1 - int(shape.size()));
  common.launch = folder.new_launch();
  if (!options.folder.empty()) common.inputs = describe_inputs(options, common.host);
  // This launcher has locked the whole store, so it is no host that comes back to a job.
  if (common.start == Start::plain) common.start = Start::over;
  common.expected_workers = shape.size();
  common.expected_machines = std::ranges::max(shape) + 1;
  // Pretend machines share one disk, and so its rate.
  common.scrub_bytes_per_s =
      (common.scrub_bytes_per_s + common.expected_machines - 1) / common.expected_machines;
  common.ledger_folder = ledger_folder_of(folder.path());

  std::vector<Settings> workers(shape.size(), common);
  for (size_t index = 0; index < workers.size(); ++index) {
    Settings& worker = workers[index];
    worker.machine = machine_name(shape[index]);
    worker.name = fmt::format("{}/{}", worker.machine, index);
    worker.start_order = index;
    worker.data_folder = data_folder_of(folder.path(), worker.name);
    if (common.port != 0) worker.port = common.port + index;
    make_private_folder(folder.path() / worker.machine);
  }
  return workers;
}

}  // namespace epocharray
