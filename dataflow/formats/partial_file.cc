#include "dataflow/formats/partial_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <charconv>
#include <filesystem>
#include <mutex>
#include <random>
#include <utility>

#include "dataflow/formats/format.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

namespace fs = std::filesystem;

using Tag = std::uint64_t;
constexpr std::size_t kTagDigits = 16;
constexpr char kGivenUp[] = "output.given_up";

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

/// Makes the file unreadable for those who can't read the one that it will replace. `more` is added
/// to that one's mode. Not every file system has permissions, so errors are ignored.
void take_permissions(const std::string& path, const std::string& of, mode_t more = 0) {
  struct stat old {};
  if (::stat(of.c_str(), &old) != 0 || !S_ISREG(old.st_mode)) return;
  // Another group than the old one gets only what everybody had.
  if (::chown(path.c_str(), -1, old.st_gid) != 0 && errno == EPERM)
    old.st_mode &= ~S_IRWXG | (old.st_mode & S_IRWXO) << 3;
  ::chmod(path.c_str(), (old.st_mode & ACCESSPERMS) | more);
}

std::vector<Placement> create_durably(const std::string& path, const std::string& name,
                                      const PartialFile::Create& create) {
  std::error_code ignored;
  if (fs::is_directory(name, ignored)) throw UsageError(name + ": it is a folder");
  try {
    std::vector<Placement> places = create(path);
    take_permissions(path, name, S_IRUSR | S_IWUSR);
    const File file(path, O_WRONLY);
    if (file.size() >= kLargeFileBytes) file.allocate();
    file.sync();
    File(folder_of(name), O_RDONLY).sync();
    return places;
  } catch (const UsageError&) {
    fs::remove(path, ignored);
    throw;
  }
}

/// Tells a finished file from any other that has had its name, on every host. An inode's number
/// alone can't: numbers are reused, and sshfs makes up its own.
struct Identity {
  std::uint64_t bytes = 0;
  std::uint64_t inode = 0;
  std::array<std::int64_t, 2> born{}, changed{};  ///< In s and ns. `born` is 0 if it is not known.

  std::string stamp() const { return fmt::format("{} {}.{}", bytes, changed[0], changed[1]); }

  /// Some file systems and archives keep only whole seconds.
  bool has(const std::string& other) const {
    const std::string seconds = fmt::format("{} {}.", bytes, changed[0]);
    return other == stamp() || other == seconds + "0" ||
           (changed[1] == 0 && other.starts_with(seconds));
  }

  /// The time of birth is preferred, since the late write of a paused worker does not change it.
  /// But a file server may know it while its clients don't.
  bool is_same(const std::optional<Identity>& other) const {
    if (!other || bytes != other->bytes) return false;
    if (born[0] == 0 || other->born[0] == 0) return changed == other->changed;
    return inode == other->inode && born == other->born;
  }
};

/// Nothing if there is no such file.
std::optional<Identity> identity_of(const std::string& path) {
  struct statx file {};
  const unsigned wanted = STATX_BASIC_STATS | STATX_BTIME;
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, wanted, &file) != 0) return std::nullopt;
  if ((file.stx_mask & STATX_BTIME) == 0) file.stx_btime = {};
  return Identity{file.stx_size,
                  file.stx_ino,
                  {file.stx_btime.tv_sec, file.stx_btime.tv_nsec},
                  {file.stx_mtime.tv_sec, file.stx_mtime.tv_nsec}};
}

/// An extended attribute that names the run that wrote a file. An edit or a move keeps it. Not
/// every file system has such attributes, so a file without one may be anybody's.
constexpr char kRunAttribute[] = "user.epocharray.run";

std::string mark_of(const Job& job) { return fmt::format("{:016x}", job.run_id()); }

void mark_as_ours(const Job& job, const std::string& path) {
  const std::string mark = mark_of(job);
  ::setxattr(path.c_str(), kRunAttribute, mark.data(), mark.size(), 0);
}

bool is_another_runs(const Job& job, const std::string& path) {
  const std::string ours = mark_of(job);
  std::string mark = ours;
  return ::getxattr(path.c_str(), kRunAttribute, mark.data(), mark.size()) > 0 && mark != ours;
}

/// The copy must leave room, since the store may be on the same disk.
bool needs_and_fits_a_copy(const std::string& path, std::uint64_t bytes) try {
  std::error_code error;
  return File(path, O_RDONLY).has_announced_writer() &&
         fs::space(path, error).available / 2 >= bytes && !error;
} catch (const UsageError&) {
  return false;
}

void copy_durably(const std::string& from, const std::string& to, Range range) {
  constexpr std::uint64_t kBytesPerWrite = 2 << 20;
  const File source(from, O_RDONLY);
  File copy(to, O_WRONLY | O_CREAT);
  take_permissions(to, from, S_IRUSR | S_IWUSR);
  source.forget_cached(range.begin, range.end - range.begin);
  std::vector<std::byte> bytes;
  for (std::uint64_t offset = range.begin; offset < range.end; offset += bytes.size()) {
    bytes.resize(std::min(kBytesPerWrite, range.end - offset));
    source.read(offset, bytes);
    copy.write(offset, bytes);
  }
  copy.sync();
  copy.close();
  if (range.begin == 0) File(folder_of(to), O_RDONLY).sync();
}

Results on_one_worker(Job& job, const std::string& name, const std::function<void(Phase&)>& work) {
  return job.phase(name,
                   [&](Phase& phase) { phase.for_each(1, [&](std::uint64_t) { work(phase); }); });
}

}  // namespace

PartialFile::PartialFile(Job& job, std::string name, const Create& create, Need need)
    : job_(job), name_(std::move(name)), need_(need) {
  std::vector<Tag> created_here;
  const Results results = job_.phase("create the output", [&](Phase& phase) {
    has_seen_creation_ = true;
    phase.for_each(need_ == Need::unwanted ? 0 : 1, [&](std::uint64_t) {
      const std::vector<Tag> leftovers = tags_in_use(name_);
      const Tag tag = created_here.emplace_back(unused_tag());
      const std::vector<Placement> places = create_durably(path_with(name_, tag), name_, create);
      phase.gather("tag", 0, tag);
      phase.gather_bytes("places", 0, std::as_bytes(std::span(places)));
      phase.gather_bytes("leftovers", 0, std::as_bytes(std::span(leftovers)));
    });
  });
  is_given_up_ = results.gathered<Tag>("tag").empty();
  if (is_given_up_) return;
  const Tag chosen = results.gathered<Tag>("tag").front();
  tag_ = chosen;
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

void PartialFile::note_other_columns() const {
  if (need_ == Need::required) refuse_other_columns(name_);
  has_other_columns_ = true;
}

// A worker that has seen the creation never gives up for a missing file. It may be on a host that
// lacks the folder, and another try would end in the same way.
bool PartialFile::should_give_up() const {
  if (need_ != Need::replaceable) return need_ == Need::unwanted;
  return is_given_up_ || has_other_columns_ || (!has_seen_creation_ && !identity_of(path_));
}

PassResults PartialFile::fill(const std::string& pass, const Schedule& schedule,
                              const std::function<void(Phase&, std::uint64_t)>& write) const {
  // This is open from before the worker's first write. The kernel could forget an error in writing
  // back a file that nobody has open.
  std::optional<File> held;
  std::mutex holding;
  bool is_announced = false;
  std::atomic<int> running_items = 0;
  const auto body = [&](Phase& phase, std::uint64_t item) {
    if (should_give_up()) return phase.max(kGivenUp, 1);
    ++running_items;
    const std::shared_ptr<void> at_end(nullptr, [&](void*) { --running_items; });
    if (const std::lock_guard lock(holding); !is_announced) {
      if (!held) held.emplace(path_, O_WRONLY);
      held->announce_writer(true);
      is_announced = true;
    }
    write(phase, item);
  };
  // A saved item is not run again, so its rows must be durable before the sync, even if this host
  // then fails. After the last sync, only a worker that was left behind is still announced.
  const auto sync = [&](Phase&) {
    const std::lock_guard lock(holding);
    if (held) held->sync();
    if (running_items == 0 && std::exchange(is_announced, false)) held->announce_writer(false);
  };
  PassResults results =
      run_pass(job_, {.name = pass, .schedule = schedule, .body = body, .before_sync = sync});
  is_given_up_ |= results.integer(kGivenUp, Reduce::max) != 0;
  return results;
}

void PartialFile::publish(bool is_left_alone) const {
  const std::uint64_t epoch_before = job_.epoch();
  is_given_up_ = is_given_up_ || !take_the_name();
  if (is_given_up_) return remove();
  const bool was_replayed = job_.epoch() == epoch_before;
  if (was_replayed && need_ == Need::required)
    check_still_exists(job_, name_, is_left_alone ? stamp_ : "", "start again without --resume");
}

/// False if the file is given up. An attempt that was aborted may have renamed it already, so its
/// identity is saved first: a file that merely has the name may be an older output.
bool PartialFile::take_the_name() const {
  const auto look = [&](Phase& phase) {
    if (should_give_up()) return;
    const std::optional<Identity> identity = identity_of(path_);
    if (!identity) throw UsageError(path_ + ": " + std::generic_category().message(errno));
    if (needs_and_fits_a_copy(path_, identity->bytes)) phase.gather("to_copy", 0, identity->bytes);
    mark_as_ours(job_, path_);
    take_permissions(path_, name_);
    phase.gather("identity", 0, *identity);
  };
  Results found = on_one_worker(job_, "finish the output", look);
  if (const auto bytes = found.gathered<std::uint64_t>("to_copy"); !bytes.empty()) {
    change_to_a_copy(bytes[0]);
    found = on_one_worker(job_, "finish the output", look);
  }
  const auto ours = found.gathered<Identity>("identity");
  if (ours.empty()) return false;
  stamp_ = ours[0].stamp();

  const auto rename = [&](Phase& phase) {
    if (need_ == Need::unwanted) return;
    std::error_code error;
    fs::remove(spare_path_, error);
    fs::rename(path_, name_, error);
    const File folder(folder_of(name_), O_RDONLY);  // NFS then forgets what had the name.
    const bool was_gone = error == std::errc::no_such_file_or_directory;
    if (error && !(was_gone && ours[0].is_same(identity_of(name_)))) {
      if (was_gone && need_ == Need::replaceable) return;
      throw UsageError(path_ + ": " + error.message());
    }
    folder.sync();
    phase.gather("named", 0, 1);
  };
  return !on_one_worker(job_, "name the output", rename).gathered<int>("named").empty();
}

/// The copy is made in one phase, and each attempt has a file of its own. So all who wrote to the
/// one that commits have ended. If it can't be written, the file stays as it is.
void PartialFile::change_to_a_copy(std::uint64_t bytes) const {
  constexpr std::uint64_t kBytesPerItem = 64 << 20;
  std::error_code ignored;
  Tag tried = tag_;
  const Results results = job_.phase("copy the output", [&](Phase& phase) {
    tried = tag_ + 1 + job_.generation();
    if (job_.rank() == 0) {
      phase.gather("tag", 0, tried);
      for (const Tag tag : tags_in_use(name_)) {
        const bool is_earlier_attempt = tag != tag_ && tag - tag_ < tried - tag_;
        if (is_earlier_attempt) fs::remove(path_with(name_, tag), ignored);
      }
    }
    phase.for_each(bytes / kBytesPerItem + 1, [&](std::uint64_t item) {
      try {
        copy_durably(path_, path_with(name_, tried),
                     {item * kBytesPerItem, std::min((item + 1) * kBytesPerItem, bytes)});
      } catch (const UsageError&) {
        phase.max("has_failed", 1);
      }
    });
  });
  const Tag chosen = results.gathered<Tag>("tag").at(0);
  if (tried != tag_ && tried != chosen) fs::remove(path_with(name_, tried), ignored);
  spare_path_ = path_with(name_, chosen);
  if (results.integer("has_failed") == 0) std::swap(path_, spare_path_);
}

void PartialFile::remove() const {
  on_one_worker(job_, "remove the output", [&](Phase&) {
    std::error_code ignored;  // Its disk may be gone.
    fs::remove(path_, ignored);
    fs::remove(spare_path_, ignored);
  });
}

void refuse_other_columns(const std::string& name) {
  throw UsageError(name +
                   ": the run that this one continues began it with other columns: finish it with "
                   "the version that began it, or start again without --resume");
}

void check_still_exists(const Job& job, const std::string& name, const std::string& stamp,
                        const std::string& remedy) {
  if (job.was_under_way()) return;
  const File folder(folder_of(name), O_RDONLY);  // NFS then forgets that the name was missing.
  const std::optional<Identity> found = identity_of(name);
  if (found && (stamp.empty() ? !is_another_runs(job, name) : found->has(stamp))) return;
  const char* const finding = !found          ? "it is gone"
                              : stamp.empty() ? "another run has written the file of that name"
                                              : "the file of that name has another size or time";
  throw UsageError(
      fmt::format("{}: the run that this one continues wrote it, but {}: put it back, or {}", name,
                  finding, remedy));
}

}  // namespace epocharray::dataflow
