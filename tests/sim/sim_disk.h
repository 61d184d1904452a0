// The simulated form of the disk seam.
#pragma once

#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "io/disk.h"
#include "io/loop.h"

namespace epocharray::sim {

/// One worker's folder, which outlives its processes. It has its own random numbers, so a seed
/// replays exactly. A copy is a cheap snapshot that shares the pages: assign it back, while no
/// process is attached, to get an old disk.
class SimDisk {
 public:
  /// May be changed at any time.
  struct Faults {
    Duration min_latency = std::chrono::microseconds(20);
    Duration max_latency = std::chrono::microseconds(500);
    /// The file system's size. Overwriting what is allocated always works.
    uint64_t capacity_bytes = std::numeric_limits<uint64_t>::max();
    /// Chances for each request. A write that fails may be torn; a sync that fails loses changes.
    double read_error_chance = 0;
    double write_error_chance = 0;
    double sync_error_chance = 0;
    /// Reads go on showing what a failed sync has lost, as they do through Linux's page cache.
    bool caches_lost_changes = false;
    /// So many of the next reads of the blocks file fail. With kNever, it is all of them for good.
    uint64_t block_reads_to_fail = 0;
    /// The name of a file of which every read fails.
    std::string unreadable_file;
    /// Counts down as requests end. At 0 the disk hangs, until this is raised again.
    uint64_t requests_until_hang = kNever;
    /// Whether `examine` can tell of `overwrite`.
    bool reports_other_writers = true;
    /// Reads go on, and all other requests hang, as on a frozen file system.
    bool is_frozen = false;
  };
  static constexpr uint64_t kNever = std::numeric_limits<uint64_t>::max();

  struct Counts {
    uint64_t reads = 0, writes = 0, syncs = 0, releases = 0;
    uint64_t written_bytes = 0;
    uint64_t errors = 0;
    uint64_t dropped_changes = 0, torn_writes = 0;
  };

  explicit SimDisk(uint64_t seed) : random_(seed) {}

  /// A process's access to this disk, one at a time. Destroying it is the process's death: each
  /// request under way happens wholly, partly or not at all. This object must outlive it.
  std::unique_ptr<Disk> attach(Loop& loop);

  /// Keeps, drops or tears each change that was not synced. Destroy the attached Disk first.
  void lose_power();
  /// Likewise only while nothing is attached.
  void wipe() {
    files_.clear();
    successors_.clear();
  }

  // What another program can do to a file, also while a process has it open. All of it is durable.
  std::vector<std::string> names() const;
  /// Gives the name to a new file, with the bytes that `source` has under that name, if any. A
  /// process that has the old file open goes on using it.
  void replace(const std::string& name, const SimDisk* source);
  /// Puts those bytes into the very same file.
  void overwrite(const std::string& name, const SimDisk& source);
  void resize(const std::string& name, uint64_t bytes);
  void punch_hole(const std::string& name, uint64_t offset, uint64_t bytes);

  /// Flips one bit in a page that is not all zeros, in a file whose name starts with `prefix`
  /// ("blocks", "manifest"). False if there is none.
  bool rot(std::string_view prefix = "");
  /// Copies one page of the file over another, as a write does that goes astray. A lost write
  /// leaves the same behind: a page that is sound in itself, and not the one that belongs there.
  void misplace_page(const std::string& name);
  void flip_bit(const std::string& name, uint64_t offset, int bit);

  /// A file as a process would read it now. Empty if it is missing.
  std::string contents(const std::string& name) const;
  /// A part of that, in whole pages. Beyond its end are zeros.
  void peek(const std::string& name, uint64_t offset, std::span<std::byte> into) const;
  uint64_t allocated_bytes() const;

  Faults faults;
  Counts counts;
  /// Called with a file's name, just before a process cuts all of its bytes off.
  std::function<void(const std::string&)> on_emptied;
  /// Called just before a process sets all files aside. They then take none of the capacity.
  std::function<void()> on_set_aside;

 private:
  class Attachment;

  /// Null is a hole. Zeros at the end are left out, which makes logs and padding nearly free.
  using Page = std::shared_ptr<const std::string>;
  using Image = std::vector<Page>;
  struct Change {
    DiskRequest::Kind kind;
    size_t first_page;
    size_t page_count;
    std::vector<Page> pages;  ///< Of a write.
  };
  struct File {
    Image visible;
    Image durable;
    std::deque<Change> unsynced;
    uint64_t changes_ever = 0;  ///< The last of them are `unsynced`.
  };

  static Change change_of(const DiskRequest& request);
  static void apply(const Change& change, Image& image);
  static void read(const Image& image, uint64_t offset, std::span<std::byte> into);

  Image image_of(const std::string& name) const;
  void change_durably(const std::string& name, const Change& change);
  void forget_unlinked_files();

  std::error_code perform(File& file, const DiskRequest& request, uint64_t changes_at_start);
  std::error_code modify(File& file, Change change);
  std::error_code sync(File& file, uint64_t changes_at_start);
  void interrupt(File& file, const DiskRequest& request);
  void lose_unsynced(File& file);
  bool survives_in_part(Change& change, const Image& beneath);
  bool has_room(const File& file, const Change& change) const;
  bool happens(double chance);
  uint64_t below(uint64_t bound) { return random_() % bound; }

  std::mt19937_64 random_;
  uint64_t overwrites_ = 0;  ///< Since a process last attached.
  std::map<std::string, File> files_;
  /// What the names of replaced files lead to. They take their places once nothing is attached.
  std::map<std::string, Image> successors_;
};

}  // namespace epocharray::sim
