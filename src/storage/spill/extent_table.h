// What a worker must remember about each extent until the sync, in a fixed amount of memory.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>

#include "io/context.h"
#include "storage/cache/cache.h"
#include "storage/spill/packed_records.h"

namespace epocharray {

/// Lets the ExtentTables use more of the heap. It borrows frames from the cache and returns their
/// pages to the system, so that the tables can grow by about as much while the worker's memory
/// stays within its bound. If the program needs the frames, all allowances end at once. It lives
/// for one epoch, on the loop.
class HeapAllowance {
 public:
  /// It borrows at most `most_bytes`, and at most a quarter of the cache.
  HeapAllowance(Context& context, Cache& cache, size_t block_bytes, size_t most_bytes,
                Scope& scope);
  HeapAllowance(const HeapAllowance&) = delete;
  HeapAllowance& operator=(const HeapAllowance&) = delete;
  ~HeapAllowance();

  /// Opens an account for one table: the extra bytes that it may use. Only this class changes it.
  size_t& open_account() { return accounts_.emplace_back(0); }
  /// Adds `bytes` to an account, or as much as can be borrowed.
  void raise(size_t& account, size_t bytes);

 private:
  Task<> return_frames_on_demand();

  Context& context_;
  Cache& cache_;
  const size_t most_frames_;
  std::vector<Buffer> frames_;
  std::deque<size_t> accounts_;
  size_t bytes_ever_allowed_ = 0;
  Time paused_until_{};
};

/// What the tables of one attempt have in common.
struct TableSpace {
  Context& context;
  SpillArea& spill;
  /// Only tasks of this scope write to the disk, so a failure to do so ends the attempt.
  Scope& scope;
  size_t memory_bytes = 0;  ///< For each table.
  size_t block_bytes = 0;
  HeapAllowance& allowance;
};

/// A map from extents to records, which spills to the disk. Claims can't be refused for lack of
/// memory, and can't be forgotten before the sync, so the table must hold any number of records.
///
/// A record is either *open*, as an object in memory, or *packed*, as bytes in PackedRecords. When
/// the open records outgrow their half of the table's memory, a *sweep* packs those that were least
/// recently used. A record stays open, and at its address, while a Handle of it exists.
///
/// A table that has had to unpack records is too small for its access pattern. Before its next
/// sweep, it asks the HeapAllowance for twice the memory that it has unpacked. A table whose
/// extents are used in order never asks.
///
/// A Record has three functions: `size_t heap_bytes() const`, `std::string pack() const` and
/// `static Record unpack(std::string_view)`. A new Record must pack to an empty string.
template <class Record>
class ExtentTable {
  struct Slot {
    Record record;
    size_t bytes = 0;  // As last counted.
    uint64_t last_use = 0;
    int handles = 0;
  };

 public:
  class Handle {
   public:
    Handle(ExtentTable& table, Slot& slot) : table_(&table), slot_(&slot) { ++slot.handles; }
    Handle(Handle&& other) noexcept
        : table_(other.table_), slot_(std::exchange(other.slot_, nullptr)) {}
    Handle& operator=(Handle&&) = delete;
    ~Handle() {
      if (slot_ != nullptr) table_->release(*slot_);
    }
    Record& operator*() const { return slot_->record; }
    Record* operator->() const { return &slot_->record; }

   private:
    ExtentTable* table_;
    Slot* slot_;
  };

  explicit ExtentTable(const TableSpace& space)
      : context_(space.context),
        allowance_(space.allowance),
        allowed_bytes_(space.allowance.open_account()),
        packed_(space.spill, space.memory_bytes / 2,
                std::min(space.block_bytes, space.memory_bytes / 8 + 1)),
        kept_bytes_(space.memory_bytes / 4),
        limit_bytes_(2 * kept_bytes_),
        changed_(space.context.loop),
        overfull_(space.context.loop) {
    space.scope.spawn(sweep_for_ever());
  }

  /// Makes the record if there is none. It waits for nothing but this worker's disk.
  Task<Handle> open(ExtentId extent) {
    while (!open_.contains(extent) && (is_busy_ || is_overfull())) {
      overfull_.notify_all();  // The allowance may have ended, and that wakes no sweep.
      co_await changed_.wait();
    }
    auto found = open_.find(extent);
    if (found == open_.end()) {
      std::optional<PackedRecords::Record> packed;
      if (packed_.may_contain(extent)) packed = co_await search(extent);
      found = open_.emplace(extent, Slot()).first;
      if (packed && packed->extent == extent) {
        found->second.record = Record::unpack(packed->bytes);
        unpacked_bytes_ += kSlotBytes + found->second.record.heap_bytes();
      }
    }
    co_return Handle(*this, found->second);
  }
  /// Nothing unless the record is open already.
  std::optional<Handle> try_open(ExtentId extent) {
    const auto found = open_.find(extent);
    if (found == open_.end()) return std::nullopt;
    return Handle(*this, found->second);
  }

  /// The first extent from `extent` on that has a record.
  Task<std::optional<ExtentId>> first_from(ExtentId extent) {
    while (is_busy_) co_await changed_.wait();
    const std::optional<PackedRecords::Record> packed = co_await search(extent);
    const auto open = open_.lower_bound(extent);
    if (packed && (open == open_.end() || packed->extent < open->first)) co_return packed->extent;
    if (open == open_.end()) co_return std::nullopt;
    co_return open->first;
  }

  /// Null unless the record is open. Valid until the caller's next wait.
  const Record* peek(ExtentId extent) const {
    const auto found = open_.find(extent);
    return found == open_.end() ? nullptr : &found->second.record;
  }
  /// False only if there is no such record.
  bool may_contain(ExtentId extent) const {
    return open_.contains(extent) || (was_swept_ && (is_busy_ || packed_.may_contain(extent)));
  }

  /// Frees the table's disk space. Call it before the store prepares. From then on only open
  /// records are available: a late request for any other record waits until the commit cancels it.
  Task<> close() {
    while (is_busy_) co_await changed_.wait();
    is_busy_ = true;
    packed_.clear();
  }

 private:
  /// The map's node, and what malloc adds to it.
  static constexpr size_t kSlotBytes = sizeof(Slot) + 56;

  bool is_overfull() const { return open_bytes_ > limit_bytes_ + allowed_bytes_; }
  /// What a sweep leaves open on top of `kept_bytes_`.
  size_t kept_of_allowance() const { return allowed_bytes_ / 8 * 7; }

  void release(Slot& slot) {
    const bool was_overfull = is_overfull();
    --slot.handles;
    slot.last_use = ++uses_;
    open_bytes_ -= slot.bytes;
    slot.bytes = kSlotBytes + slot.record.heap_bytes();
    open_bytes_ += slot.bytes;
    if (is_overfull()) overfull_.notify_all();
    // A record may shrink before the sweep begins. Then no sweep comes to wake those who wait.
    if (was_overfull && !is_overfull()) changed_.notify_all();
  }

  /// Ends a successful use of `packed_`. After a disk error the table deliberately stays locked: it
  /// may have lost records, and must give no more answers while the abort is under way.
  void unlock() {
    is_busy_ = false;
    changed_.notify_all();
  }

  Task<std::optional<PackedRecords::Record>> search(ExtentId extent) {
    is_busy_ = true;
    std::optional<PackedRecords::Record> found = co_await packed_.lower_bound(extent);
    unlock();
    co_return found;
  }

  Task<> sweep_for_ever() {
    for (;;) {
      while (!is_overfull()) co_await overfull_.wait();
      while (is_busy_) co_await changed_.wait();
      allowance_.raise(allowed_bytes_, 2 * std::exchange(unpacked_bytes_, 0));
      if (!is_overfull()) {
        changed_.notify_all();
        continue;
      }
      is_busy_ = true;
      was_swept_ = true;
      context_.counters.add(Counter::claim_sweeps);
      co_await packed_.update(pack_unused());
      // A claim of terabytes may never have to wait. Yield, so that heartbeats are not delayed.
      co_await sleep(context_.loop, std::chrono::microseconds(1));
      unlock();
    }
  }

  /// Returns a cut-off: records whose last use is no later than this are to be packed. The record
  /// that crosses the memory limit stays open, so that a single huge record is not packed after
  /// each of its uses.
  uint64_t latest_use_to_pack() const {
    std::vector<std::pair<uint64_t, size_t>> uses;
    for (const auto& [extent, slot] : open_) uses.emplace_back(slot.last_use, slot.bytes);
    std::ranges::sort(uses, std::greater());
    size_t newer_bytes = 0;
    for (const auto& [use, bytes] : uses) {
      if (newer_bytes >= kept_bytes_ + kept_of_allowance()) return use;
      newer_bytes += bytes;
    }
    return 0;
  }

  std::vector<PackedRecords::Record> pack_unused() {
    const uint64_t latest_use = latest_use_to_pack();
    std::vector<PackedRecords::Record> records;
    std::erase_if(open_, [&](const auto& entry) {
      const auto& [extent, slot] = entry;
      if (slot.handles > 0 || slot.last_use > latest_use) return false;
      records.push_back({extent, slot.record.pack()});
      open_bytes_ -= slot.bytes;
      return true;
    });
    // Set the limit above what had to stay open, so that the table has room again in any case.
    limit_bytes_ = open_bytes_ - std::min(open_bytes_, kept_of_allowance()) + kept_bytes_;
    return records;
  }

  Context& context_;
  HeapAllowance& allowance_;
  size_t& allowed_bytes_;
  std::map<ExtentId, Slot> open_;
  PackedRecords packed_;     // May have an outdated copy of a record that is open.
  const size_t kept_bytes_;  // What a sweep leaves open.
  size_t limit_bytes_;       // A sweep begins above this plus the allowance.
  size_t open_bytes_ = 0;
  size_t unpacked_bytes_ = 0;  // Since the last sweep.
  uint64_t uses_ = 0;
  bool is_busy_ = false;  // Somebody is using `packed_`.
  bool was_swept_ = false;
  Signal changed_;
  Signal overfull_;
};

}  // namespace epocharray
