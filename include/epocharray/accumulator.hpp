// Sums, minima and maxima into a shared array, to which all workers may contribute at once:
//
//     job.phase("deposit", [&](Phase& phase) {
//       const auto mesh = phase.accumulate(density, ea::sum);
//       phase.for_each(stars.chunks(), [&](Range range) {
//         for (const Star& star : stars.read(range)) mesh.add(cell_of(star), star.mass);
//       });
//     });
#pragma once

#include <array>

#include "epocharray/array.hpp"
#include "epocharray/reductions.hpp"

namespace epocharray {

inline constexpr Reduce sum = Reduce::sum;
inline constexpr Reduce min = Reduce::min;
inline constexpr Reduce max = Reduce::max;

/// What `accumulate` returns. It is a cheap handle that any thread may use until the epoch ends.
/// Like a handle from `on`, it names its attempt.
///
/// The sync combines each record, element by element, with all values that any worker has added to
/// it. Before the sync no read sees the added values, and an abort drops them. The record's
/// committed value takes part too, so a minimum over an array that was never written starts from
/// zero.
///
/// Integer sums are exact, and wrap around. A floating-point sum is rounded after each addition, in
/// an order that depends on timing, so its last bits may differ between two runs. Both copies of
/// the array always get the same bytes. If any value is NaN, so is the result.
class RawAccumulator {
 public:
  RawAccumulator() = default;
  explicit RawAccumulator(std::shared_ptr<detail::AccumulatorState> state)
      : state_(std::move(state)) {}

  /// `values` has one record for each index. Indices may come in any order, and may repeat. Throws
  /// UsageError, and adds nothing, if an index is out of bounds or the lengths differ.
  void add(std::span<const std::uint64_t> indices, std::span<const std::byte> values) const;

 private:
  std::shared_ptr<detail::AccumulatorState> state_;
};

template <class T>
class Accumulator {
 public:
  Accumulator() = default;
  explicit Accumulator(RawAccumulator raw) : raw_(std::move(raw)) {}

  void add(std::span<const std::uint64_t> indices, std::span<const T> values) const {
    raw_.add(indices, std::as_bytes(values));
  }
  /// Adds to one record. Values are buffered, so this is cheap too.
  void add(std::uint64_t index, const T& value) const { add({&index, 1}, {&value, 1}); }

 private:
  RawAccumulator raw_;
};

namespace detail {

/// The type of the numbers that a record consists of, as NumPy spells it.
template <class T>
struct Element {
  static std::string type() { return record_type<T>(); }
};
template <class T, std::size_t N>
struct Element<std::array<T, N>> : Element<T> {};

}  // namespace detail

/// The calls `on`, `reductions` and `accumulate`, which Job and Phase have in common.
class Accumulating : public Reductions {
 public:
  /// A handle of the array that names the running attempt, for threads that the program starts
  /// itself: those of a pool, of OpenMP, or of std::async. Give each thread a copy.
  ///
  ///     std::async([mine = phase.on(heat)] { mine.set(0, 1.0); }).get();
  ///
  /// An abort may leave work with such threads, which must not count in the retry. So a change
  /// through the handle throws EpochAborted once its attempt is aborted, and UsageError once the
  /// body has returned or `sync` was called. Reads need no handle, and work through any.
  ///
  /// These threads need none: the one that runs the body, or calls `sync` and `recover`, and
  /// those of `for_each`. On any other thread a change without a handle throws UsageError. So does
  /// the phase or the next `sync`, even if the thread's exception was caught, since they would
  /// commit without that change. After an abort, a sync waits a while for old work's checkouts.
  ///
  /// Call it in the body, in an item of `for_each`, or on the thread that calls `sync`. Elsewhere
  /// it is refused likewise. In an item of Job::for_each, the handle lasts through the saves.
  RawArray on(const RawArray& array) const;
  template <class T>
  Array<T> on(const Array<T>& array) const {
    return Array<T>(on(static_cast<const RawArray&>(array)));
  }
  /// The same for reductions and attributes.
  Reductions reductions() const;

  /// Collective, and a barrier. For the rest of this epoch every worker may add to any record of
  /// the array, while plain writes, `discard`, `resize` and `drop` of the array throw UsageError.
  /// Each array that accumulates takes an eighth of the cache, up to 64 MiB, and 4 MiB outside the
  /// cache. Until the sync its updates take disk space too, however many there are: up to about
  /// three times the records in the blocks that they touch, with 8 more bytes for each record.
  ///
  /// If any worker has written, discarded or resized the array in this epoch, the call throws
  /// UsageError on every worker, and the epoch goes on. If the workers name different arrays or
  /// operators, the epoch is rolled back with a UsageError.
  ///
  /// A record must be one number, or several numbers of one type. If the array's own type does not
  /// say which type that is, pass it as `element_type`, for example "<f8".
  RawAccumulator accumulate(const RawArray& array, Reduce how,
                            std::string_view element_type = {}) const;
  /// T is a number, a std::array of numbers, or a struct with a `kRecordType` such as "(3,)<f4".
  template <class T>
  Accumulator<T> accumulate(const Array<T>& array, Reduce how) const {
    return Accumulator<T>(accumulate(array, how, detail::Element<T>::type()));
  }

 protected:
  using Reductions::Reductions;
};

}  // namespace epocharray
