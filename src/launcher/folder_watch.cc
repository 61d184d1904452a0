#include "launcher/folder_watch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "base/log.h"
#include "base/threads.h"
#include "checkpoint/format/location.h"
#include "launcher/link/command.h"
#include "launcher/link/file_states.h"
#include "launcher/link/file_systems.h"

namespace epocharray {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FolderWatch::Note, digest, own)

namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr const char* kNotesFolder = "folders-of-runs";
constexpr size_t kMaxNotes = 8;
constexpr size_t kMaxSyncs = 16;
constexpr size_t kMaxFolders = 64;
constexpr size_t kMaxOwnEntries = 1 << 20;
/// At most this part of the time goes into listing.
constexpr int kRestsPerListing = 10;
constexpr std::chrono::milliseconds kLeastRest{100};
/// A file that is being written gives an event for each call.
constexpr std::chrono::milliseconds kRestAfterEvents{2};
/// What Python, Slurm and examples/job.sbatch write before the launcher starts, or after its end.
constexpr const char* kNamesOfTools[] = {"__pycache__", "slurm-*.out",
                                         "epocharray-+([-0-9])?(.unsaved|.stores)"};

/// Without links, and without a slash at its end.
fs::path real_path(const fs::path& path) {
  std::error_code ignored;
  return (fs::weakly_canonical(fs::absolute(path), ignored) / "").parent_path();
}

void add_if_within(const fs::path& folder, const fs::path& path, FolderListing::Keys& keys) {
  const fs::path within = path.lexically_normal().lexically_relative(folder.lexically_normal());
  if (!within.native().starts_with("../") && within != ".")
    keys.insert(FolderListing::key_of((within / "").parent_path()));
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
std::vector<fs::path> notes_in(const fs::path& place) {
  std::multimap<fs::file_time_type, fs::path, std::greater<>> by_time;
  std::error_code error, ignored;
  for (fs::directory_iterator each(place, error); each != end(each); each.increment(error)) {
    if (each->path().extension() == ".json") by_time.emplace(each->last_write_time(ignored), *each);
  }
  std::vector<fs::path> files;
  for (const auto& [time, file] : by_time) files.push_back(file);
  return files;
}

/// Returns whether the file was another. Several hosts may write it at once.
bool write_note(const fs::path& file, const std::string& text) {
  if (read_file(file) == text) return false;
  make_private_folder(file.parent_path());
  const fs::path draft = fmt::format("{}.{}", file.string(), std::random_device()());
  replace_file(draft, text, Durability::cached);
  fs::rename(draft, file);
  return true;
}

void sync_and_prune(const fs::path& file) {
  for (const fs::path& path : {file, file.parent_path()})
    fsync(Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get());
  const std::vector<fs::path> notes = notes_in(file.parent_path());
  std::error_code ignored;
  for (size_t index = kMaxNotes; index < notes.size(); ++index) fs::remove(notes[index], ignored);
}

}  // namespace

FolderWatch::FolderWatch(const JobOptions& options, const fs::path& home) {
  if (!options.command.empty() || options.folder.empty()) return;
  const CheckpointSettings& checkpoints = options.worker.checkpoint;
  const fs::path source = checkpoint::parse_checkpoint_path(checkpoints.from).folder;
  for (const fs::path& place : {home, fs::path(checkpoints.folder), source}) {
    if (place.empty()) continue;
    if (place != source || place == checkpoints.folder)
      places_of_notes_.push_back(place / kNotesFolder);
    for (const fs::path& file : notes_in(place / kNotesFolder)) {
      const auto notes = nlohmann::json::parse(std::ifstream(file), nullptr, false);
      if (notes.is_object()) earlier_notes_.emplace(strtoull(file.stem().c_str(), {}, 10), notes);
    }
  }
  for (const fs::path& path : {fs::path(options.folder), fs::path(checkpoints.folder), source,
                               fs::path("/dev/stdout"), fs::path("/dev/stderr")}) {
    if (!path.empty()) left_out_.insert(real_path(path));
  }
  store_ = real_path(options.folder);
  for (const std::string& path : paths_in(options.program)) add_folder(path, options);
  if (folders_.empty()) return;
  bell_ = Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!bell_) throw_errno("make", "an eventfd");
  const NoSignals no_signals;
  thread_ = start_thread([this] { run(); });
}

FolderWatch::~FolderWatch() {
  const std::lock_guard lock(mutex_);
  is_ending_ = true;
  if (bell_) eventfd_write(bell_.get(), 1);
}

bool FolderWatch::is_left_out(const fs::path& path) const {
  const auto is_it = [&](const char* name) {
    return fnmatch(name, path.filename().c_str(), FNM_EXTMATCH) == 0;
  };
  return std::ranges::any_of(kNamesOfTools, is_it) || left_out_.contains(path) ||
         path.parent_path() == store_;
}

FolderListing FolderWatch::list(const fs::path& path) const {
  return {path, std::bind_front(&FolderWatch::is_left_out, this)};
}

void FolderWatch::add_folder(const std::string& path, const JobOptions& options) {
  const std::string name = name_of_input(path);
  const bool may_differ = std::ranges::count(options.may_differ, name) != 0;
  const bool has_note = std::ranges::any_of(
      earlier_notes_, [&](const auto& notes) { return notes.second.contains(name); });
  std::error_code ignored;
  if ((!has_note && (may_differ || !fs::is_directory(path, ignored))) ||
      folders_.size() == kMaxFolders || std::ranges::count(folders_, name, &Folder::name) != 0)
    return;
  const fs::path whole = real_path(path);
  Folder& folder = folders_.emplace_back(Folder{name, whole, place_of(whole), list(whole)});
  // The next launcher may have another store, and another log.
  for (const fs::path& each : left_out_) add_if_within(whole, each, folder.own);
  // What the arguments name is compared by itself, or is an output.
  for (const std::string& word : options.program)
    add_if_within(fs::absolute(path), fs::current_path() / word.substr(word.find('=') + 1),
                  folder.own);
  if (!events_) events_ = Descriptor(inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  for (const auto& [run, notes] : earlier_notes_) {
    if (!notes.contains(name)) continue;
    const Note& note = notes.at(name);
    checks_.push_back({run, name, folder.place, folder.at_start.digest(note.own) == note.digest});
  }
  folder.at_start.digest({});  // For a new run, whose program may soon change the files.
  for (const fs::path& within : folder.at_start.folders({})) {
    const int number = inotify_add_watch(events_.get(), (whole / within).c_str(),
                                         IN_CREATE | IN_DELETE | IN_MODIFY | IN_MOVE);
    if (number >= 0) watched_.emplace(number, std::pair(&folder, within));
    folder.is_watched = folder.is_watched && (number >= 0 || errno == ENOENT);
  }
}

std::vector<FolderCheck> FolderWatch::checks() const {
  const std::lock_guard lock(mutex_);
  return checks_;
}

void FolderWatch::keep_note_of(uint64_t run) {
  const std::lock_guard lock(mutex_);
  if (folders_.empty() || std::exchange(run_, run) == run) return;
  std::erase_if(checks_, [&](const FolderCheck& check) { return check.run == run; });
  for (const Folder& folder : folders_) checks_.push_back({run, folder.name, folder.place, true});
  eventfd_write(bell_.get(), 1);
}

void FolderWatch::run() {
  const bool must_poll = !std::ranges::all_of(folders_, &Folder::is_watched);
  Clock::time_point next_listing;
  for (uint64_t saved_run = 0;;) {
    std::array<pollfd, 2> waits{{{bell_.get(), POLLIN}, {events_.get(), POLLIN}}};
    const bool is_due = must_poll || std::ranges::any_of(folders_, &Folder::has_news);
    const auto rest = std::chrono::ceil<std::chrono::milliseconds>(next_listing - Clock::now());
    poll(waits.data(), waits.size(), is_due ? int(std::max<int64_t>(rest.count(), 0)) : -1);
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
    std::unique_lock lock(mutex_);
    const auto [run, is_last] = std::pair(run_, is_ending_);
    lock.unlock();
    const bool is_other_run = std::exchange(saved_run, run) != run;
    if (read_events() || is_other_run) save(run);
    if (const Clock::time_point start = Clock::now(); start >= next_listing || is_last) {
      if (list_again()) save(run);
      next_listing = Clock::now() + std::max<Clock::duration>(
                                        kRestsPerListing * (Clock::now() - start), kLeastRest);
    }
    if (is_last) return;
    std::this_thread::sleep_for(kRestAfterEvents);
  }
}

/// Returns whether any entry has become the run's own.
bool FolderWatch::read_events() {
  bool has_any = false;
  int queued = 0;
  ioctl(events_.get(), FIONREAD, &queued);
  std::vector<char> bytes(queued);
  const ssize_t count = read(events_.get(), bytes.data(), bytes.size());
  inotify_event event{};
  for (ssize_t at = 0; at < count; at += ssize_t(sizeof event + event.len)) {
    std::memcpy(&event, &bytes[at], sizeof event);
    for (Folder& folder : folders_) folder.has_news |= (event.mask & IN_Q_OVERFLOW) != 0;
    if (event.len == 0) continue;
    for (auto [each, end] = watched_.equal_range(event.wd); each != end; ++each) {
      auto& [folder, within] = each->second;
      const fs::path entry = within / &bytes[at + sizeof event];
      if (is_left_out(folder->path / entry) || folder->own.size() == kMaxOwnEntries) continue;
      if (folder->own.insert(FolderListing::key_of(entry)).second)
        has_any = folder->has_news = true;
    }
  }
  return has_any;
}

/// A folder to which this host writes may be written by the job's other hosts too, of which the
/// kernel tells nothing. Returns whether any entry has become the run's own.
bool FolderWatch::list_again() {
  bool has_any = false;
  for (Folder& folder : folders_) {
    if (!std::exchange(folder.has_news, false) && folder.is_watched) continue;
    std::vector<std::pair<uint64_t, std::string>> changed;
    std::ranges::set_symmetric_difference(folder.at_start.sizes_and_times(folder.own),
                                          list(folder.path).sizes_and_times(folder.own),
                                          std::back_inserter(changed));
    for (const auto& [key, state] : changed)
      has_any |= folder.own.size() < kMaxOwnEntries && folder.own.insert(key).second;
  }
  return has_any;
}

void FolderWatch::save(uint64_t run) {
  if (run == 0) return;
  Notes notes;
  for (Folder& folder : folders_) {
    Note& note = notes[folder.name] = {.own = folder.own};
    for (auto [each, end] = earlier_notes_.equal_range(run); each != end; ++each) {
      if (const auto earlier = each->second.find(folder.name); earlier != each->second.end())
        note.own.insert(earlier->second.own.begin(), earlier->second.own.end());
    }
    note.digest = folder.at_start.digest(note.own);
  }
  for (const fs::path& place : places_of_notes_) {
    try {
      const fs::path file = place / fmt::format("{}.json", run);
      if (!write_note(file, nlohmann::json(notes).dump())) continue;
      // The next note must not wait for the disk, since the launcher may be killed meanwhile.
      if (syncs_.size() == kMaxSyncs) syncs_.pop_front();
      syncs_.push_back(std::async(std::launch::async, sync_and_prune, file));
    } catch (const std::system_error& error) {
      write_log_line(LogLevel::warning,
                     fmt::format("a resume may need --may-differ for the folder {}: {}",
                                 folders_.front().name, error.what()));
    }
  }
}

}  // namespace epocharray
