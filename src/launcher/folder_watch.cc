#include "launcher/folder_watch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <unistd.h>
#include <boost/asio/post.hpp>

#include <fstream>
#include <span>
#include <sstream>

#include "base/log.h"
#include "base/threads.h"
#include "checkpoint/format/location.h"
#include "launcher/link/command.h"
#include "launcher/link/file_states.h"
#include "launcher/link/file_systems.h"
#include "launcher/link/secret.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// It has a folder for each run, with a `listing-KEY` of each named folder, and each launcher's
/// log.
constexpr const char* kNotesFolder = "folders-of-runs";
constexpr size_t kMaxRuns = 8;
constexpr size_t kMaxSyncs = 16;
constexpr size_t kMaxFolders = 64;
constexpr size_t kMaxOwnEntries = 1 << 20;
/// They go through the ledger, which must stay small.
constexpr size_t kMaxToldEntries = 4096;
constexpr size_t kBytesPerEntry = 17;
/// The folder of checkpoints may hang. An entry that a crash then loses only refuses a resume.
constexpr std::chrono::seconds kLongestWaitForLog(3);
/// What Python, Slurm and examples/job.sbatch write before the launcher starts, or after its end.
constexpr const char* kNamesOfTools[] = {"__pycache__", "slurm-*.out",
                                         "epocharray-+([-0-9])?(.unsaved|.stores)"};

/// Without links, and without a slash at its end.
fs::path real_path(const fs::path& path) {
  std::error_code ignored;
  return (fs::weakly_canonical(fs::absolute(path), ignored) / "").parent_path();
}

/// The same on all hosts that see one folder.
uint64_t place_of(const fs::path& folder) {
  struct stat status {};
  if (is_on_network(folder)) return 0;
  stat(folder.c_str(), &status);
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return digest_of_text(fmt::format("{} {} {}", boot, status.st_dev, status.st_ino));
}

/// The newest first.
std::vector<fs::path> entries_of(const fs::path& folder) {
  std::multimap<fs::file_time_type, fs::path, std::greater<>> by_time;
  std::error_code error, ignored;
  for (fs::directory_iterator each(folder, error); each != end(each); each.increment(error))
    by_time.emplace(each->last_write_time(ignored), *each);
  std::vector<fs::path> entries;
  for (const auto& [time, entry] : by_time) entries.push_back(entry);
  return entries;
}

uint64_t run_of(const fs::path& notes) { return strtoull(notes.filename().c_str(), nullptr, 10); }

std::string name_of_listing(const NamedFolder& folder) {
  return fmt::format("listing-{}", folder.key_of({}));
}

std::optional<NamedFolder::Listing> read_listing(const fs::path& path) {
  std::ifstream file(path);
  NamedFolder::Listing listing;
  size_t count = 0;
  if (!(file >> count)) return std::nullopt;
  for (uint64_t key = 0; file >> key;)
    file >> listing[key].parent >> listing[key].stamp >> listing[key].bytes;
  return listing.size() == count ? std::optional(std::move(listing)) : std::nullopt;
}

/// Several hosts may write it at once.
void write_listing(const fs::path& file, const NamedFolder::Listing& listing) {
  std::string text = std::to_string(listing.size());
  for (const auto& [key, state] : listing)
    text += fmt::format("\n{} {} {} {}", key, state.parent, state.stamp, state.bytes);
  const fs::path draft = fmt::format("{}.{}", file.string(), random_id());
  write_file(draft, text, Durability::cached);
  fs::rename(draft, file);
}

void sync_and_prune(const fs::path& file) {
  const fs::path place = file.parent_path().parent_path();
  for (const fs::path& path : {file, file.parent_path()})
    fsync(Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get());
  const std::vector<fs::path> runs = entries_of(place);
  std::error_code ignored;
  for (size_t index = kMaxRuns; index < runs.size(); ++index) fs::remove_all(runs[index], ignored);
}

std::string entries_for(const std::set<uint64_t>& keys, uint64_t run) {
  std::string entries;
  for (const uint64_t key : keys) entries += fmt::format("{:016x}\n", key ^ run);
  return entries;
}

void warn(const std::string& folder, std::string_view why) {
  write_log_line(LogLevel::warning,
                 fmt::format("a resume or a worker's restart may be refused for the folder {}, "
                             "unless you name it in --may-differ: {}",
                             folder, why));
}

}  // namespace

FolderWatch::FolderWatch(const JobOptions& options, const fs::path& home)
    : takes_changes_(options.worker.start == Start::resume_changed),
      name_of_log_(fmt::format("own-{}", random_id())) {
  if (!options.command.empty() || options.folder.empty()) return;
  const CheckpointSettings& checkpoints = options.worker.checkpoint;
  const fs::path source = checkpoint::parse_checkpoint_path(checkpoints.from).folder;
  for (const fs::path& place : {home, fs::path(checkpoints.folder)}) {
    if (!place.empty()) places_of_notes_.push_back(place / kNotesFolder);
  }
  written_places_ = places_of_notes_.size();
  if (!source.empty()) places_of_notes_.push_back(source / kNotesFolder);
  for (const fs::path& path :
       {fs::path(options.folder), fs::path(checkpoints.folder), source,
        fs::path(options.monitor.report), fs::path("/dev/stdout"), fs::path("/dev/stderr")}) {
    if (!path.empty()) left_out_.insert(real_path(path));
  }
  store_ = real_path(options.folder);
  for (const std::string& path : paths_in(options.program)) add_folder(path, options);
  if (folders_.empty()) return;
  read_logs(/*keeps_own=*/true);
  for (Folder& folder : folders_) list(folder);
  const NoSignals no_signals;
  saver_.emplace(1);
  try {
    notifier_.emplace(std::bind_front(&FolderWatch::note_write, this),
                      std::bind_front(&FolderWatch::note_append, this));
  } catch (const std::system_error& error) {
    warn(folders_.front().name,
         fmt::format("the run's own writes can't be seen: {}", error.what()));
  }
}

bool FolderWatch::is_left_out(const fs::path& path) const {
  const auto is_it = [&](const char* name) {
    return fnmatch(name, path.filename().c_str(), FNM_EXTMATCH) == 0;
  };
  return std::ranges::any_of(kNamesOfTools, is_it) || left_out_.contains(path) ||
         path.parent_path() == store_;
}

void FolderWatch::add_folder(const std::string& path, const JobOptions& options) {
  const NamedFolder named{
      name_of_input(path), {}, std::bind_front(&FolderWatch::is_left_out, this)};
  if (folders_.size() == kMaxFolders ||
      std::ranges::count(folders_, named.name, &Folder::name) != 0)
    return;
  Folder folder{named};
  for (const fs::path& place : places_of_notes_) {
    for (const fs::path& notes : entries_of(place)) {
      if (auto listing = read_listing(notes / name_of_listing(folder)))
        folder.earlier.push_back({run_of(notes), std::move(*listing)});
    }
  }
  folder.may_differ = std::ranges::count(options.may_differ, folder.name) != 0;
  std::error_code ignored;
  // An empty folder is waiting for output.
  const bool is_input =
      !folder.may_differ && fs::is_directory(path, ignored) && !fs::is_empty(path, ignored);
  if (!is_input && folder.earlier.empty()) return;
  folder.path = real_path(path);
  folder.place = place_of(folder.path);
  const auto own_if_within = [&](const fs::path& root, const fs::path& entry) {
    const fs::path within = entry.lexically_normal().lexically_relative(root.lexically_normal());
    if (!within.native().starts_with("../") && within != "." && within != "..")
      written_.insert(folder.key_of((within / "").parent_path()));
  };
  // The next launcher may have another store, and another log.
  for (const fs::path& each : left_out_) own_if_within(folder.path, each);
  // What the arguments name is compared by itself, or is an output.
  for (const std::string& word : options.program)
    own_if_within(fs::absolute(path), fs::current_path() / word.substr(word.find('=') + 1));
  folders_.push_back(std::move(folder));
}

void FolderWatch::list(Folder& folder) {
  const auto remember = [&](const fs::path& within, const struct stat& status) {
    by_inode_.emplace(std::pair(status.st_dev, status.st_ino), std::pair(&folder, within));
  };
  if (struct stat status{}; stat(folder.path.c_str(), &status) == 0) remember({}, status);
  folder.at_start = folder.list(own_of(0), remember);
  if (!folder.at_start && !folder.earlier.empty()) {
    folder.only_for_run = folder.earlier.front().run;
    folder.at_start = folder.list(own_of(folder.only_for_run), remember);
  }
  if (!folder.at_start && !folder.may_differ)
    warn(folder.name, fmt::format("it has over {} entries", NamedFolder::kMaxEntries));
}

bool FolderWatch::is_own(uint64_t key, uint64_t run) const {
  return own_.contains(key ^ run) || (run == run_ && written_.contains(key));
}

std::set<uint64_t> FolderWatch::digests_of(const Folder& folder, uint64_t run) const {
  const NamedFolder::Listing* listing = folder.listing_for(run);
  if (listing == nullptr) return {};
  const auto [by_stamps, by_bytes] =
      NamedFolder::digests_of(*listing, [&](uint64_t key) { return is_own(key, run); });
  return {by_stamps + folder.key_of({}), by_bytes + folder.key_of({})};
}

NamedFolder::IsOwn FolderWatch::own_of(uint64_t run) const {
  return [this, run](uint64_t key) {
    const std::lock_guard lock(mutex_);
    return is_own(key, run);
  };
}

void FolderWatch::read_logs(bool keeps_own) {
  for (const fs::path& place : places_of_notes_) {
    for (const fs::path& notes : entries_of(place)) {
      for (const fs::path& file : entries_of(notes)) {
        if (!file.filename().native().starts_with("own-")) continue;
        std::string entries;
        std::getline(std::ifstream(file), entries, '\0');
        learn(entries);
        if (keeps_own && place == places_of_notes_.front()) logged_here_.insert(0, entries);
      }
    }
  }
}

std::string FolderWatch::own_entries() {
  const std::lock_guard lock(mutex_);
  const size_t keys = 1 + written_.size() + own_.size();
  if (run_ != 0 && std::exchange(digested_keys_, keys) != keys) {
    digests_.clear();
    for (const Folder& folder : folders_) digests_ += entries_for(digests_of(folder, run_), run_);
  }
  const size_t most = kMaxToldEntries * kBytesPerEntry;
  return logged_here_.substr(logged_here_.size() - std::min(logged_here_.size(), most)) + digests_;
}

void FolderWatch::learn(const std::string& entries) {
  const std::lock_guard lock(mutex_);
  std::istringstream lines(entries);
  for (uint64_t entry = 0; lines >> std::hex >> entry;) own_.insert(entry);
}

std::optional<fs::path> FolderWatch::first_foreign(const std::vector<NamedFolder::Change>& changes,
                                                   uint64_t run) const {
  for (const NamedFolder::Change& change : changes) {
    if (std::ranges::none_of(change.keys, own_of(run))) return change.entry;
  }
  return std::nullopt;
}

FolderWatch::Unexplained FolderWatch::compare_with_runs() {
  for (Folder& folder : folders_) {
    for (Earlier& earlier : folder.earlier)
      earlier.changes = folder.changes(earlier.listing, own_of(earlier.run));
  }
  return [this] {
    read_logs(/*keeps_own=*/false);
    std::optional<fs::path> since_latest;
    std::vector<FolderCheck> checks;
    for (Folder& folder : folders_) {
      for (Earlier& earlier : folder.earlier) {
        const std::optional<fs::path> found = first_foreign(earlier.changes, earlier.run);
        earlier.is_same = !found;
        checks.push_back({earlier.run, folder.name, folder.place, earlier.is_same});
        if (&earlier == &folder.earlier.front() && !folder.may_differ && found)
          since_latest = found;
      }
    }
    const std::lock_guard lock(mutex_);
    checks_ = std::move(checks);
    return since_latest;
  };
}

FolderWatch::Unexplained FolderWatch::compare_with_start() {
  std::unique_lock lock(mutex_);
  const uint64_t run = run_;
  const std::set<std::string> ignored = ignored_;
  lock.unlock();
  std::vector<NamedFolder::Change> changes;
  for (const Folder& folder : folders_) {
    if (run == 0 || folder.may_differ || ignored.contains(folder.name)) continue;
    if (const NamedFolder::Listing* listing = folder.listing_for(run)) {
      std::ranges::move(folder.changes(*listing, own_of(run)), std::back_inserter(changes));
    } else {
      changes.push_back({folder.path});
    }
  }
  return [this, run, changes = std::move(changes)] {
    read_logs(/*keeps_own=*/false);
    return first_foreign(changes, run);
  };
}

FolderWatch::Unexplained FolderWatch::compare_with_hosts(uint64_t run, const std::string& name) {
  const auto folder = std::ranges::find(folders_, name, &Folder::name);
  const NamedFolder::Listing* listing =
      folder == folders_.end() ? nullptr : folder->listing_for(run);
  std::vector<NamedFolder::Change> changes;
  // This host's own writes belong to no run yet.
  if (listing != nullptr) changes = folder->changes(*listing, own_of(0));
  return [=, this]() -> std::optional<fs::path> {
    read_logs(/*keeps_own=*/false);
    const bool is_as_listed = listing != nullptr && !first_foreign(changes, run);
    const std::lock_guard lock(mutex_);
    const auto is_told = [&](uint64_t digest) { return own_.contains(digest ^ run); };
    // Another worker of this host may have been let in while the asking one was starting.
    if (run != run_ && !(is_as_listed && std::ranges::any_of(digests_of(*folder, run), is_told)))
      return name;
    checks_.push_back({run, name, listing != nullptr ? folder->place : 0, true});
    return std::nullopt;
  };
}

const NamedFolder::Listing* FolderWatch::Folder::listing_for(uint64_t run) const {
  for (const Earlier& each : earlier) {
    if (each.run == run && each.is_same) return &each.listing;
  }
  return at_start && (only_for_run == 0 || only_for_run == run) ? &*at_start : nullptr;
}

std::vector<FolderCheck> FolderWatch::checks() const {
  const std::lock_guard lock(mutex_);
  return checks_;
}

void FolderWatch::ignore(const std::string& name) {
  const std::lock_guard lock(mutex_);
  ignored_.insert(name);
}

pid_t FolderWatch::watch(const std::function<pid_t()>& spawn) {
  return notifier_ ? notifier_->watch(spawn) : spawn();
}

void FolderWatch::keep_note_of(uint64_t run) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(run_, run) == run || folders_.empty()) return;
  digested_keys_ = 0;
  std::erase_if(checks_, [&](const FolderCheck& check) { return check.run == run; });
  for (const Folder& folder : folders_) {
    checks_.push_back({run, folder.name, folder.place, true});
    const NamedFolder::Listing* listing = folder.listing_for(run);
    // A host that returns to a running job must not vouch for what has changed meanwhile.
    const bool replaces = takes_changes_ || folder.may_differ;
    save(name_of_listing(folder), [=](const fs::path& file) {
      if (listing != nullptr && (replaces || !fs::exists(file))) write_listing(file, *listing);
    });
    // With --checkpoint, the hosts learn from the logs alone.
    if (written_places_ > 1) log(digests_of(folder, run));
  }
  log(written_);
}

void FolderWatch::note_write(WriteNotifier::Inode inode, const std::string& name) {
  std::set<uint64_t> keys;
  for (auto [each, end] = by_inode_.equal_range(inode); each != end; ++each) {
    const auto& [folder, within] = each->second;
    const fs::path entry = name.empty() ? within : within / name;
    struct stat now {};
    // If somebody has removed the entry, another file may have got its inode.
    if (stat((folder->path / within).c_str(), &now) == 0 &&
        std::pair(now.st_dev, now.st_ino) == inode && !is_left_out(folder->path / entry))
      keys.insert(folder->key_of(entry));
  }
  std::unique_lock lock(mutex_);
  std::erase_if(keys, [&](uint64_t key) {
    return written_.size() == kMaxOwnEntries || !written_.insert(key).second;
  });
  if (run_ == 0 || keys.empty()) return;
  log(keys);
  if (overdue_save_.valid() &&
      overdue_save_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return;
  const std::shared_future<void> logged = last_save_;
  lock.unlock();
  if (logged.wait_for(kLongestWaitForLog) == std::future_status::ready) return;
  lock.lock();
  overdue_save_ = logged;
}

void FolderWatch::note_append(WriteNotifier::Inode inode) {
  const auto found = by_inode_.find(inode);
  if (found == by_inode_.end()) return;
  const auto& [folder, within] = found->second;
  std::unique_lock lock(mutex_);
  const auto is_its_own = [&, key = folder->key_of(within)](uint64_t run) {
    return is_own(key, run);
  };
  if (folder->may_differ || ignored_.contains(folder->name) || is_its_own(run_) ||
      std::ranges::any_of(folder->earlier, is_its_own, &Earlier::run) ||
      std::exchange(has_seen_append_, true))
    return;
  lock.unlock();
  warn(folder->name, fmt::format("the program appends to {}, which counts as an input because it "
                                 "was there when this launcher started",
                                 within.string()));
}

void FolderWatch::log(const std::set<uint64_t>& keys) {
  const std::string entries = entries_for(keys, run_);
  logged_here_ += entries;
  if (entries.empty()) return;
  save(name_of_log_, [entries](const fs::path& path) {
    const Descriptor file(
        open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_CLOEXEC, 0600));
    if (!file || !write_all(file.get(), entries)) throw_errno("write", path);
  });
}

/// A thread does it, since the folder of checkpoints may hang.
void FolderWatch::save(const std::string& name, std::function<void(const fs::path&)> write) {
  std::packaged_task<void()> task([this, run = run_, name, write = std::move(write)] {
    for (const fs::path& place : std::span(places_of_notes_).first(written_places_)) {
      try {
        const fs::path file = place / std::to_string(run) / name;
        make_private_folder(file.parent_path());
        write(file);
        // The program need not wait for the disk, unless it makes many files at once.
        if (syncs_.size() == kMaxSyncs) syncs_.pop_front();
        syncs_.push_back(std::async(std::launch::async, sync_and_prune, file));
      } catch (const std::system_error& error) {
        warn(folders_.front().name, error.what());
      }
    }
  });
  last_save_ = task.get_future();
  boost::asio::post(*saver_, std::move(task));
}

FolderWatch::~FolderWatch() {
  notifier_.reset();
  if (saver_) saver_->join();
}

}  // namespace epocharray
