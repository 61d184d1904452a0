#include "dataflow/formats/partial_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <charconv>
#include <filesystem>
#include <functional>
#include <mutex>
#include <numeric>
#include <random>
#include <utility>

#include "dataflow/formats/finished_file.h"
#include "dataflow/formats/format.h"
#include "dataflow/formats/permissions.h"
#include "dataflow/passes/integers.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

namespace fs = std::filesystem;

using Tag = std::uint64_t;
constexpr std::size_t kTagDigits = 16;
constexpr char kGivenUp[] = "output.given_up";
constexpr char kUnwritten[] = "output.unwritten";
constexpr char kChecksum[] = "output.checksum";
constexpr char kCheckPhase[] = "check the output";
constexpr char kRemedy[] = "start again with --start-over";
constexpr char kRemedyIfReplaceable[] = "resume with another output";

std::string path_with(const std::string& name, Tag tag) {
  return fmt::format("{}.partial-{:0{}x}", name, tag, kTagDigits);
}

Tag unused_tag() {
  std::random_device random;
  return std::uniform_int_distribution<Tag>()(random);
}

/// A job that spares a run can't tell which partial files that run needs. So the tags of such jobs
/// begin with a mark, and they remove only files that have it. The bit after the mark starts as 0,
/// so that the tags of copies, which follow their original's, have the mark too.
constexpr Tag kSparingMark = 0xea5;
constexpr int kBitsAfterMark = 52;

bool is_of_sparing_job(Tag tag) { return tag >> kBitsAfterMark == kSparingMark; }

Tag unused_tag_for(const Job& job) {
  const Tag tag = unused_tag();
  if (job.spares_saved_run())
    return kSparingMark << kBitsAfterMark | tag >> (64 - kBitsAfterMark + 1);
  return tag >> 1;  // The mark begins with a 1.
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

EmptyFile create_durably(const std::string& path, const std::string& name,
                         const PartialFile::Create& create, FileChecksum& written) {
  std::error_code ignored;
  if (fs::is_directory(name, ignored)) throw UsageError(name + ": it is a folder");
  try {
    create_like(path, name);
    EmptyFile made = create(path);
    written.add_file_except(path, made.room);
    const File file(path, O_WRONLY);
    if (file.size() >= kLargeFileBytes) file.allocate();
    file.sync();
    File(folder_of(name), O_RDONLY).sync();
    return made;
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

/// The copies of the file `original` have the tags that follow its own, in the order of their
/// making.
void remove_copies_before(const std::string& name, Tag original, Tag latest) {
  std::error_code ignored;
  for (const Tag tag : tags_in_use(name)) {
    if (tag != original && tag - original < latest - original)
      fs::remove(path_with(name, tag), ignored);
  }
}

/// The store may be on the same disk, which a copy that can't be finished must not fill. Other
/// workers may have begun the copy already.
bool lacks_room(const std::string& folder, const std::string& copy, std::uint64_t bytes) {
  std::error_code error;
  const fs::space_info disk = fs::space(folder, error);
  struct stat begun {};
  ::stat(copy.c_str(), &begun);
  return !error && disk.capacity > 0 && disk.available + begun.st_blocks * S_BLKSIZE < bytes;
}

void copy_durably(const std::string& from, const std::string& to, Range range) {
  constexpr std::uint64_t kBytesPerWrite = 2 << 20;
  const File source(from, O_RDONLY);
  create_like(to, from);
  File copy(to, O_WRONLY);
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

void EmptyFile::add_table(std::span<const Placement> table, std::uint64_t rows) {
  places.insert(places.end(), table.begin(), table.end());
  for (const auto [offset, stride] : table) {
    if (rows * stride == 0) continue;  // Its offset means nothing.
    // In a file of whole rows, the first column's range holds the others.
    if (room.empty() || offset < room.back().begin || offset >= room.back().end)
      room.push_back({offset, offset + rows * stride});
  }
}

void PartialFile::Crew::contribute(const Job& job, const Phase& phase) {
  static const Tag this_process = unused_tag();
  phase.max("generation", static_cast<std::int64_t>(job.generation()));
  phase.sum("processes", static_cast<std::int64_t>(this_process));
}

PartialFile::Crew PartialFile::Crew::of(const Results& results) {
  return {results.integer("generation"), results.integer("processes")};
}

PartialFile::PartialFile(Job& job, std::string name, const Create& create, Need need,
                         BeforeNaming before_naming)
    : job_(job), name_(std::move(name)), need_(need), before_naming_(std::move(before_naming)) {
  std::vector<Tag> created_here;
  const Results results = job_.phase("create the output", [&](Phase& phase) {
    has_seen_creation_ = true;
    phase.for_each(need_ == Need::unwanted ? 0 : 1, [&](std::uint64_t) {
      std::vector<Tag> leftovers = tags_in_use(name_);
      if (job_.spares_saved_run()) std::erase_if(leftovers, std::not_fn(is_of_sparing_job));
      const Tag tag = created_here.emplace_back(unused_tag_for(job_));
      FileChecksum written;
      const EmptyFile made = create_durably(path_with(name_, tag), name_, create, written);
      phase.reduce(kChecksum, Reduce::sum, written.sums());
      phase.gather("tag", 0, tag);
      phase.max("epoch", static_cast<std::int64_t>(job_.epoch()));
      phase.max("bytes", static_cast<std::int64_t>(File(path_with(name_, tag), O_RDONLY).size()));
      phase.gather_bytes("places", 0, std::as_bytes(std::span(made.places)));
      phase.gather_bytes("leftovers", 0, std::as_bytes(std::span(leftovers)));
    });
  });
  is_given_up_ = results.gathered<Tag>("tag").empty();
  if (is_given_up_) return;
  const Tag chosen = results.gathered<Tag>("tag").front();
  tag_ = chosen;
  begun_in_epoch_ = results.integer("epoch");
  path_ = path_with(name_, chosen);
  places_ = results.gathered<Placement>("places");
  if (const auto sums = results.integers(kChecksum); !sums.empty()) {
    writing_ = std::make_shared<Writing>();
    writing_->checksum.add(sums);
    writing_->bytes_at_creation = results.integer("bytes");
  }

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
  if (need_ == Need::required || need_ == Need::unwanted) return need_ == Need::unwanted;
  return is_given_up_ || has_other_columns_ || (!has_seen_creation_ && !identity_of(path_));
}

bool PartialFile::may_have_its_name() const {
  return need_ == Need::required && writing_ && !has_seen_creation_ && !identity_of(path_) &&
         identity_of(name_);
}

void PartialFile::check_named_file(Phase& phase) const {
  const std::optional<Identity> identity = identity_of(name_);
  const auto sums = writing_->checksum.sums();
  std::vector<std::uint64_t> lanes(sums.size());
  std::iota(lanes.begin(), lanes.end(), 0);
  const FileContents ours{identity ? identity->bytes : 0, {sums.begin(), sums.end()}};
  if (!identity || !has_right_end(name_, ours.bytes) ||
      !ours.matches(name_, lanes, job_.threads())) {
    throw UsageError(fmt::format("{}: {}, and {} is not what this run wrote", path_,
                                 std::generic_category().message(ENOENT), name_));
  }
  phase.gather("identity", 0, *identity);
}

PassResults PartialFile::fill(const std::string& pass, const Schedule& schedule,
                              const Write& write) const {
  if (writing_ && !writing_->first_crew) {
    writing_->first_crew = Crew::of(
        job_.phase("begin the output", [&](Phase& phase) { Crew::contribute(job_, phase); }));
  }
  // This is open from before the worker's first write. The kernel could forget an error in writing
  // back a file that nobody has open.
  std::optional<File> held;
  std::mutex holding;
  const auto body = [&](Phase& phase, std::uint64_t item) {
    if (should_give_up()) return phase.max(kGivenUp, 1);
    if (const std::lock_guard lock(holding); !held && !wants_only_checksum_) {
      wants_only_checksum_ = may_have_its_name();
      if (!wants_only_checksum_) held.emplace(path_, O_WRONLY);
    }
    if (wants_only_checksum_) phase.max(kUnwritten, 1);
    FileChecksum written;
    write(phase, item, written);
    phase.reduce(kChecksum, Reduce::sum, written.sums());
  };
  // A saved item is not run again, so its rows must be durable before the sync, even if this host
  // then fails.
  const auto sync = [&](Phase&) {
    if (const std::lock_guard lock(holding); held) held->sync();
  };
  PassResults results =
      run_pass(job_, {.name = pass, .schedule = schedule, .body = body, .before_sync = sync});
  is_given_up_ |= results.integer(kGivenUp, Reduce::max) != 0;
  if (!writing_) return results;
  writing_->checksum.add(results.integers(kChecksum, Reduce::sum));
  writing_->has_skipped_writes |= results.integer(kUnwritten, Reduce::max) != 0;
  return results;
}

/// An attempt at the rename may be aborted when it has done its work. So the file's identity is
/// saved before: a file that merely has the name may be an older output.
Results PartialFile::look_at_file() const {
  return job_.phase(kFinishPhase, [&](Phase& phase) {
    Crew::contribute(job_, phase);
    phase.for_each(1, [&](std::uint64_t) {
      if (should_give_up()) return;
      // If somebody has put the file back, it lacks rows, and must never get the name.
      if (writing_ && writing_->has_skipped_writes) fs::remove(path_);
      if (may_have_its_name()) return check_named_file(phase);
      const std::optional<Identity> identity = identity_of(path_);
      if (!identity) throw UsageError(path_ + ": " + std::generic_category().message(errno));
      if (!writing_) phase.max("has_unknown_writers", 1);
      if (writing_ && !has_right_end(path_, identity->bytes)) phase.max("has_wrong_end", 1);
      phase.gather("identity", 0, *identity);
    });
  });
}

void PartialFile::finish() const {
  if (is_given_up_ || finished_) return;
  is_replaying_ = job_.next_saved_phase().has_value();
  finished_ = look_at_file();
  const auto found = finished_->gathered<Identity>("identity");
  const Crew crew = Crew::of(*finished_);
  // A worker that is still in the job has ended all of its items. Of any other, nothing is known.
  const bool may_have_late_writer = writing_ ? writing_->first_crew.value_or(crew) != crew
                                             : finished_->integer("has_unknown_writers") != 0 ||
                                                   !finished_->gathered_bytes("to_copy").empty();
  if (!found.empty() && may_have_late_writer) {
    change_to_a_copy(found[0].bytes, crew.generation);
    finished_ = look_at_file();
  }
  is_given_up_ = finished_->gathered<Identity>("identity").empty();
  if (is_given_up_) return;
  contents_.bytes = found[0].bytes;
  if (writing_) {
    const auto sums = writing_->checksum.sums();
    const std::uint64_t stripes = ceil_div(contents_.bytes, FileChecksum::kStripeBytes);
    contents_.sums.assign(sums.begin(), sums.begin() + std::min(stripes, sums.size()));
  }
  if (is_replaying_ && need_ == Need::required) {
    expect_contents(job_, name_, contents_, kRemedy, path_);
  } else {
    expect_any_contents(job_, name_);
  }
  // Version 0.2 had no such phase, and a run that it began may have saved the next one.
  if (job_.next_saved_phase().value_or(kCheckPhase) == kCheckPhase) check_bytes();
}

/// Zeros add nothing to a checksum. Only text is created empty and grows, and it ends in no zero.
bool PartialFile::has_right_end(const std::string& path, std::uint64_t bytes) const {
  if (writing_->bytes_at_creation > 0) return bytes == writing_->bytes_at_creation;
  std::byte last{1};
  if (bytes > 0) File(path, O_RDONLY).read(bytes - 1, {&last, 1});
  return last != std::byte{0};
}

/// The lanes that the file reaches can't show this, if it ends with a stripe or differs by zeros.
bool PartialFile::has_wrong_size() const {
  const auto beyond = writing_->checksum.sums().subspan(contents_.sums.size());
  return finished_->integer("has_wrong_end") != 0 ||
         contents_.bytes < writing_->bytes_at_creation ||
         std::ranges::any_of(beyond, [](std::int64_t sum) { return sum != 0; });
}

/// Reads the file back, and compares it with what was written. It takes one phase, since anything
/// may happen to the file during a stop between two.
void PartialFile::check_bytes() const {
  const Identity ours = finished_->gathered<Identity>("identity").at(0);
  const auto reject = [&](const Phase& phase) {
    // Only a stop earns another try. A file system that spoils files would do so for ever.
    if (need_ != Need::required && !has_seen_creation_) return phase.max(kGivenUp, 1);
    throw UsageError(
        fmt::format("{} {}, so it does not become {}. To write it anew, {}", path_,
                    writing_ ? "was cut short or changed: it does not hold what this run wrote"
                             : "was begun by version 0.1, which made no checksum",
                    name_, need_ == Need::required ? "use --start-over" : "resume"));
  };
  // What was right before an abort is not read again, so that frequent faults can't stall it.
  std::vector<char> is_right(contents_.sums.size());
  const auto check_lane = [&](const Phase& phase, std::uint64_t lane) {
    if (is_right[lane] != 0 || should_give_up()) return;
    try {
      if (!contents_.matches(path_, {&lane, 1}, 1)) return reject(phase);
      is_right[lane] = 1;
    } catch (const UsageError&) {
      // A rename that was not saved may have named it.
      if (identity_of(path_) || !ours.is_same(identity_of(name_))) throw;
    }
  };
  const Results results = job_.phase(kCheckPhase, [&](Phase& phase) {
    has_seen_check_ = true;
    if (should_give_up()) {
      phase.max(kGivenUp, 1);
    } else if (!writing_ || has_wrong_size()) {
      reject(phase);
    }
    phase.for_each(is_right.size(), [&](std::uint64_t lane) { check_lane(phase, lane); });
  });
  is_given_up_ = results.integer(kGivenUp) != 0;
}

void PartialFile::publish() const {
  finish();
  bool was_named = false;
  while (!is_given_up_) {
    was_named = is_replaying_ && job_.next_saved_phase().has_value();
    const Results results = take_the_name();
    if (results.integer("is_unchecked") == 0) {
      is_given_up_ = results.gathered<int>("named").empty();
      break;
    }
    check_bytes();
  }
  if (is_given_up_) return remove();
  if (!was_named || need_ == Need::unwanted) return;
  const char* const remedy = need_ == Need::replaceable ? kRemedyIfReplaceable : kRemedy;
  // A replaceable file that is lost before it has its name is written anew, but not one after.
  if (need_ != Need::required) expect_contents(job_, name_, contents_, remedy);
  check_still_exists(job_, name_, remedy);
  detail::note_replayed_output(output());
}

detail::Output PartialFile::output() const {
  // A simulation's last output may give way to another at a resume, but its snapshots stay.
  return {name_,
          path_of_output(name_),
          contents_.bytes,
          contents_.checksum(),
          /*is_checked=*/need_ != Need::replaceable || before_naming_,
          begun_in_epoch_};
}

Results PartialFile::take_the_name() const {
  const auto rename = [&](Phase& phase) {
    if (need_ == Need::unwanted) return;
    // A check that was only replayed may be from before a stop.
    if (!has_seen_check_ && identity_of(path_)) return phase.max("is_unchecked", 1);
    if (detail::publish_output(output(), [&] { return rename_file(); }))
      phase.gather("named", 0, 1);
  };
  return on_one_worker(job_, "name the output", rename);
}

/// False if the file is given up.
bool PartialFile::rename_file() const {
  const Identity ours = finished_->gathered<Identity>("identity").at(0);
  if (before_naming_ && identity_of(path_)) before_naming_(contents_);
  take_permissions(path_, name_);
  std::error_code error;
  fs::rename(path_, name_, error);
  const File folder(folder_of(name_), O_RDONLY);  // NFS then forgets what had the name.
  const bool was_gone = error == std::errc::no_such_file_or_directory;
  // Nobody has compared the contents of a replaceable file that has the name already.
  if (was_gone && need_ == Need::replaceable) return false;
  if (was_gone && need_ == Need::repeatable && !has_seen_creation_) return false;
  if (error && !(was_gone && ours.is_same(identity_of(name_))))
    throw UsageError(path_ + ": " + error.message());
  folder.sync();
  fs::remove(spare_path_, error);  // Until now, a checkpoint may have needed it.
  return true;
}

/// The copy is made in one phase, and each attempt has a file of its own. So all who wrote to the
/// one that commits have ended. Faults may come too often for such a phase ever to commit. After a
/// few, rank 0 therefore copies alone, which the loss of other workers does not undo.
void PartialFile::change_to_a_copy(std::uint64_t bytes, std::uint64_t first_generation) const {
  constexpr std::uint64_t kBytesPerItem = 64 << 20;
  constexpr std::uint64_t kGenerationsTogether = 4;
  std::error_code ignored;
  Tag tried = tag_;
  bool has_whole_copy = false;
  const auto copy = [&](Phase& phase, Range range) {
    if (should_give_up() || may_have_its_name()) return phase.max("has_failed", 1);
    try {
      if (job_.rank() == 0 && lacks_room(folder_of(name_), path_with(name_, tried), bytes))
        throw UsageError(std::generic_category().message(ENOSPC));
      copy_durably(path_, path_with(name_, tried), range);
    } catch (const UsageError& error) {
      std::error_code also_ignored;  // The store may be on the same disk, and need the room.
      fs::remove(path_with(name_, tried), also_ignored);
      throw UsageError(fmt::format(
          "{} is written, but a worker that was lost meanwhile may still write to it. So it must "
          "be copied, which takes {} more bytes. Make that possible, and resume ({})",
          name_, bytes, error.what()));
    }
  };
  const auto attempt = [&](Phase& phase) {
    has_whole_copy &= job_.rank() == 0 && identity_of(path_with(name_, tried));
    if (!has_whole_copy) tried = tag_ + 1 + job_.generation();
    if (job_.rank() == 0) {
      phase.gather("tag", 0, tried);
      remove_copies_before(name_, tag_, tried);
    }
    if (job_.generation() - first_generation < kGenerationsTogether) {
      return phase.for_each(bytes / kBytesPerItem + 1, [&](std::uint64_t item) {
        copy(phase, {item * kBytesPerItem, std::min((item + 1) * kBytesPerItem, bytes)});
      });
    }
    if (job_.rank() == 0 && !has_whole_copy) copy(phase, {0, bytes});
    has_whole_copy = job_.rank() == 0;
  };
  const Results results = job_.phase("copy the output", attempt);
  const Tag chosen = results.gathered<Tag>("tag").at(0);
  if (tried != tag_ && tried != chosen) fs::remove(path_with(name_, tried), ignored);
  spare_path_ = path_with(name_, chosen);
  if (results.integer("has_failed") == 0) return std::swap(path_, spare_path_);
  is_given_up_ = need_ != Need::required;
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
                   "the version that began it, or start again with --start-over");
}

}  // namespace epocharray::dataflow
