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
///
/// The sync combines each record with all values that any worker has added to it, element by
/// element. Until then no read sees them, and an abort drops them. The record's committed value
/// takes part, so a minimum over an array that was never written starts from zero.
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
  /// Values are buffered, so single ones are cheap too.
  void add(std::uint64_t index, const T& value) const { add({&index, 1}, {&value, 1}); }

 private:
  RawAccumulator raw_;
};

namespace detail {

/// The numbers that a record consists of, as NumPy spells them.
template <class T>
struct Element {
  static std::string type() { return record_type<T>(); }
};
template <class T, std::size_t N>
struct Element<std::array<T, N>> : Element<T> {};

}  // namespace detail

/// The call `accumulate`, which Job and Phase have in common.
class Accumulating : public Reductions {
 public:
  /// Collective, and a barrier. For the rest of this epoch every worker may add to any record of
  /// the array, and plain writes, discards, `resize` and `drop` of it throw UsageError.
  ///
  /// It throws UsageError on every worker if any has written, discarded or resized the array in
  /// this epoch; the epoch goes on. If the workers name different arrays or operators, the epoch is
  /// rolled back with a UsageError. Each such array takes an eighth of the cache, up to 64 MiB, and
  /// 4 MiB beside it.
  ///
  /// A record must be a number, or several of one type. `element_type` says which, as in "<f8", if
  /// the array's own type does not.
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
