// Named arrays of fixed-size records, shared by all workers of a job.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <type_traits>
#include <vector>

#include "epocharray/checkout.hpp"
#include "epocharray/errors.hpp"

namespace epocharray {

struct Chunks;

/// An array's entry in the *catalogue*, which is the store's list of arrays and attributes.
struct ArrayInfo {
  std::string name;
  std::uint64_t size = 0;  ///< In records.
  std::uint32_t record_bytes = 1;
  /// The record's type as NumPy spells it: "<f8", "(3,)<f4", "[('id', '<u8'), ...]". An empty type
  /// means opaque bytes, and matches every type of the same size.
  std::string type;

  bool operator==(const ArrayInfo&) const = default;
};

/// What a prefetch prepares for.
enum class Intent { read, write, overwrite };

/// A range of records, and the rank of the worker that should hold them. See RawArray::place.
struct Home {
  Range range;
  int rank = 0;
  /// For `place`: the writer keeps the backup, so the records cross the network only once. Among
  /// dozens of machines that saves up to half of the traffic. It is off because any two machines
  /// that are lost at once may then hold both copies. Turn it on for short-lived data, such as a
  /// shuffle's (journal/load-and-sort-waits.md).
  bool writer_keeps_backup = false;
};

/// An array whose record type is known only at run time. Ranges count records; checkouts and
/// buffers hold their bytes. Most programs use Array<T>, below, which has the same calls.
///
/// An array is cut into *blocks*, which are the unit of caching. No record straddles two blocks. A
/// read sees the array as of the last sync, plus this worker's own writes since then. A write first
/// *claims* its bytes, so that no other worker may write them until the next sync. Other workers
/// see the new bytes only after that sync.
///
/// A RawArray is a cheap handle that may be copied. Any thread may read through it. A thread that
/// the program has started itself writes through a handle from `phase.on(array)`: see
/// Accumulating::on. Every worker makes the calls marked collective in the same order, from one
/// thread.
class RawArray {
 public:
  RawArray() = default;
  explicit RawArray(std::shared_ptr<detail::ArrayState> state) : state_(std::move(state)) {}

  // ---- Shape and location

  const ArrayInfo& info() const;
  const std::string& name() const { return info().name; }
  std::uint64_t size() const;
  std::uint64_t records_per_block() const;
  /// Whether the array has one copy and a recipe, in place of two copies. See Job::derive.
  bool is_derived() const;
  /// An *extent* is a run of consecutive blocks that one worker owns. A worker that rewrites a
  /// whole extent becomes its owner, if that worker has room.
  std::uint64_t records_per_extent() const;
  /// The records of the block that holds `record`, up to the array's end.
  Range block_of(std::uint64_t record) const;
  /// The rank of the worker that owns `record`, or -1 if its extent was never written.
  int home_of(std::uint64_t record) const;
  /// The disk space, after compression, of the array's committed blocks that this worker owns. The
  /// sum over all workers is the size of one copy of the array. If this worker is rebuilding lost
  /// copies, the call first waits for that to end.
  std::uint64_t owned_disk_bytes() const;
  /// Cuts the array into ranges for Phase::for_each. Each has `records` records, or by default one
  /// block.
  Chunks chunks(std::uint64_t records = 0) const;

  // ---- Contents

  /// Checkouts. The range must lie within one block.
  ///
  /// The memory of a `write` starts with the present bytes. An `overwrite` does not fetch them, and
  /// its memory starts as zeros. Either way, the release writes every byte of the checkout. Both
  /// calls throw Overlap if another worker has claimed any of the bytes in this epoch. While a
  /// write checkout is held, any other call by this worker that would write the same bytes throws
  /// UsageError.
  Checkout<const std::byte> read(Range range) const;
  Checkout<std::byte> write(Range range) const;
  Checkout<std::byte> overwrite(Range range) const;

  /// Batches. Each returns one checkout for each block of each range, in order, and fetches the
  /// missing blocks concurrently.
  ///
  /// A batch of writes claims either all of its bytes or none, so a refused batch leaves no trace.
  /// Where its ranges overlap, their checkouts share memory. Releasing one of those checkouts then
  /// also writes what the program has put into the shared bytes through the others.
  std::vector<Checkout<const std::byte>> read_batch(std::span<const Range> ranges) const;
  std::vector<Checkout<std::byte>> write_batch(std::span<const Range> ranges) const;
  std::vector<Checkout<std::byte>> overwrite_batch(std::span<const Range> ranges) const;

  /// Copies of any length, starting at record `first`. A put that throws Overlap, UsageError or
  /// CacheExhausted changes no byte. Each call needs one block of the cache that is not pinned.
  void get(std::uint64_t first, std::span<std::byte> into) const;
  void put(std::uint64_t first, std::span<const std::byte> from) const;
  /// These two are for a write that takes several calls. `claim` takes all of the ranges for this
  /// worker, or throws Overlap and takes none. If a later call fails all the same,
  /// `note_torn_write` makes the epoch's phase or sync fail with UsageError.
  void claim(std::span<const Range> ranges) const;
  void note_torn_write(std::string_view cause) const;
  /// Copies one record for each index. Indices may come in any order, and may repeat. Other workers
  /// send only the records asked for, unless a block is read so often that it is worth caching. One
  /// call fetches its missing records concurrently, so give it thousands of indices if you have
  /// them. Throws UsageError, and copies nothing, if an index is out of bounds or `into` has the
  /// wrong length. The gathers of all of a worker's threads take up to 20 MiB of memory together.
  void gather(std::span<const std::uint64_t> indices, std::span<std::byte> into) const;
  /// Like `gather`, but for ranges. Their records are copied back to back.
  void get_scattered(std::span<const Range> ranges, std::span<std::byte> into) const;

  /// Writes the nth of `records` at the nth of `indices`, which may come in any order. If an index
  /// repeats, its last record wins, as in NumPy. The call claims either all records or none, in one
  /// round trip, so a scatter that throws Overlap or UsageError changes no byte. While it runs it
  /// takes 2 MiB of memory, or one byte for each record if that is more. Batches of thousands are
  /// fastest. `indices` and `records` may lie in checkouts, even of the records that are written.
  void scatter(std::span<const std::uint64_t> indices, std::span<const std::byte> records) const;
  /// Like `scatter`, but for ranges, whose records lie back to back in `from`. Blocks that are
  /// cached are changed there, so it suits a few blocks that are written again and again. It may
  /// take a round trip for each extent that others write too.
  void put_scattered(std::span<const Range> ranges, std::span<const std::byte> from) const;

  /// Starts the work that later checkouts of these ranges would wait for, and returns at once. That
  /// work is the fetches, and for writes also the messages that make the later claims quick. No
  /// byte is claimed yet.
  ///
  /// It is only a hint: whatever exceeds half the cache is queued or dropped. A single small range
  /// may be fetched without the rest of its block, as for a small read, so name all the records
  /// that you will read.
  void prefetch(std::span<const Range> ranges, Intent intent = Intent::read) const;
  void prefetch(Range range, Intent intent = Intent::read) const { prefetch({&range, 1}, intent); }
  /// Says which workers should own new extents. Call it before this worker writes extents that
  /// another worker will read. Every write crosses the network anyway, to make the second copy, and
  /// with this hint that copy goes to the reader. The call also does the work of a prefetch with
  /// Intent::overwrite.
  ///
  /// It is only a hint, and lasts until the next sync. It applies only to extents that nobody has
  /// written or prepared to write, and is ignored if the named worker owns more than its share.
  void place(std::span<const Home> homes) const;
  /// Like `place`, for new extents that will be read both here and on one other machine, such as
  /// the edge of this worker's part of a grid. The extents' backups go to the machines of the named
  /// ranks, which can then read them from their own disks.
  ///
  /// The hint is ignored if the named machine holds more than its share, or if this worker already
  /// keeps backups on eight machines beyond its usual ones. Give an extent to this call or to
  /// `place`, not to both.
  void place_backups(std::span<const Home> homes) const;
  /// A hint that this worker is done with these records for now, as after a scan. The cached blocks
  /// that end within the range are evicted before any others, unless they are used again first.
  void evict_first(Range range) const;
  /// Whether a read of `record` would return without waiting.
  bool cached(std::uint64_t record) const;

  /// Sets the records to zeros. The commit frees the disk space of the blocks that the range covers
  /// whole. The records are claimed, as by a write.
  void discard(Range range) const;

  // ---- The catalogue (see Job::array for when a change commits)

  /// Collective. The records that an array gains are zeros, even if the array was once that long.
  /// An array that has shrunk can't grow again before the next sync: that is a UsageError.
  void resize(std::uint64_t records) const;
  /// Collective. Removes the array and frees its disk.
  void drop() const;

 protected:
  detail::Hit try_hit(Range range) const { return detail::try_hit(state_.get(), range); }

 private:
  friend class Accumulating;
  friend class detail::Client;
  std::shared_ptr<detail::ArrayState> state_;
  detail::AttemptId attempt_{};  // Set by Accumulating::on.
};

/// Consecutive ranges of `records` each that cover an array. The last may be shorter.
struct Chunks {
  RawArray array;
  std::uint64_t records = 1;

  std::uint64_t count() const {
    return array.size() / records + (array.size() % records != 0 ? 1 : 0);
  }
  Range operator[](std::uint64_t index) const {
    return {index * records, std::min((index + 1) * records, array.size())};
  }
};

/// T as NumPy spells it. A struct may give its own, as `static constexpr char kRecordType[]`.
template <class T>
std::string record_type() {
  if constexpr (requires { T::kRecordType; }) {
    return T::kRecordType;
  } else if constexpr (std::is_arithmetic_v<T>) {
    const char kind = std::is_same_v<T, bool>       ? 'b'
                      : std::is_floating_point_v<T> ? 'f'
                      : std::is_signed_v<T>         ? 'i'
                                                    : 'u';
    return std::string{sizeof(T) == 1 ? '|' : '<', kind} + std::to_string(sizeof(T));
  } else {
    return {};
  }
}

/// A RawArray whose checkouts and copies are of T. RawArray describes each call.
template <class T>
class Array : public RawArray {
  static_assert(std::is_trivially_copyable_v<T>, "records are copied as bytes");

 public:
  Array() = default;
  explicit Array(RawArray raw) : RawArray(std::move(raw)) {
    if (info().record_bytes != sizeof(T)) {
      throw UsageError("array '" + name() + "' has records of " +
                       std::to_string(info().record_bytes) + " bytes, not " +
                       std::to_string(sizeof(T)));
    }
  }

  Checkout<const T> read(Range range) const {
    const detail::Hit hit = try_hit(range);
    if (hit.pin == nullptr) return RawArray::read(range).template as<const T>();
    return Checkout<const T>(
        {hit.data, static_cast<std::uint32_t>(range.size() * sizeof(T)), hit.pin});
  }
  Checkout<T> write(Range range) const { return RawArray::write(range).template as<T>(); }
  Checkout<T> overwrite(Range range) const { return RawArray::overwrite(range).template as<T>(); }

  std::vector<Checkout<const T>> read_batch(std::span<const Range> ranges) const {
    return typed<const T>(RawArray::read_batch(ranges));
  }
  std::vector<Checkout<T>> write_batch(std::span<const Range> ranges) const {
    return typed<T>(RawArray::write_batch(ranges));
  }
  std::vector<Checkout<T>> overwrite_batch(std::span<const Range> ranges) const {
    return typed<T>(RawArray::overwrite_batch(ranges));
  }

  void get(std::uint64_t first, std::span<T> into) const {
    RawArray::get(first, std::as_writable_bytes(into));
  }
  void put(std::uint64_t first, std::span<const T> from) const {
    RawArray::put(first, std::as_bytes(from));
  }
  void gather(std::span<const std::uint64_t> indices, std::span<T> into) const {
    RawArray::gather(indices, std::as_writable_bytes(into));
  }
  void get_scattered(std::span<const Range> ranges, std::span<T> into) const {
    RawArray::get_scattered(ranges, std::as_writable_bytes(into));
  }
  void scatter(std::span<const std::uint64_t> indices, std::span<const T> records) const {
    RawArray::scatter(indices, std::as_bytes(records));
  }
  void put_scattered(std::span<const Range> ranges, std::span<const T> from) const {
    RawArray::put_scattered(ranges, std::as_bytes(from));
  }
  /// Reads or writes one record. Each call costs as much as a checkout, so in a loop prefer ranges.
  T get(std::uint64_t index) const { return read({index, index + 1})[0]; }
  void set(std::uint64_t index, const T& value) const { put(index, {&value, 1}); }

 private:
  template <class U, class Byte>
  static std::vector<Checkout<U>> typed(std::vector<Checkout<Byte>> raw) {
    std::vector<Checkout<U>> result;
    result.reserve(raw.size());
    for (auto& checkout : raw) result.push_back(std::move(checkout).template as<U>());
    return result;
  }
};

/// For contents that have no records.
using ByteArray = Array<std::byte>;

}  // namespace epocharray
