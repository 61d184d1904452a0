// Small values that are combined over all workers at a sync, and saved with it.
#pragma once

#include <concepts>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "epocharray/detail.hpp"
#include "epocharray/errors.hpp"

namespace epocharray {

enum class Reduce { sum, min, max };

/// The calls by which Job and Phase contribute to the next sync. The sync combines all workers'
/// contributions, and returns them as its Results. A worker may contribute any number of times, or
/// never. A thread that the program has started itself uses a handle from `phase.reductions()`: see
/// Accumulating::on. All of one sync's results together may take 4 MiB; larger things belong in an
/// array.
class Reductions {
 public:
  /// Combines all contributions of this name, element by element. Integer sums wrap around. The
  /// order of a floating-point sum may vary. If any contribution to an element is NaN, so is the
  /// result.
  void reduce(std::string_view name, Reduce how, std::span<const std::int64_t> values) const;
  void reduce(std::string_view name, Reduce how, std::span<const double> values) const;

  /// The same for one number. An integer counts as an int64_t, and anything else as a double. So
  /// `min` and `max` throw UsageError for an unsigned value that does not fit in an int64_t.
  void sum(std::string_view name, auto value) const { scalar(name, Reduce::sum, value); }
  void min(std::string_view name, auto value) const { scalar(name, Reduce::min, value); }
  void max(std::string_view name, auto value) const { scalar(name, Reduce::max, value); }

  /// Collects all contributions of this name. The result is their concatenation, in the order of
  /// their keys.
  void gather_bytes(std::string_view name, std::uint64_t key, std::span<const std::byte>) const;
  template <class T>
    requires std::is_trivially_copyable_v<T>
  void gather(std::string_view name, std::uint64_t key, const T& value) const {
    gather_bytes(name, key, std::as_bytes(std::span(&value, 1)));
  }

  /// Sets an *attribute*, which is a named string in the store, when the epoch commits. An empty
  /// value removes the attribute. Workers that set the same attribute in one epoch must give the
  /// same value. An attribute named ARRAY:KEY is removed when that array is dropped in a later
  /// epoch. A store's attributes may take 128 MiB in all.
  void set_attribute(std::string_view name, std::string_view value) const;

 protected:
  explicit Reductions(detail::Client* client) : client_(client) {}
  detail::Client* client_;

 private:
  friend class Accumulating;
  detail::AttemptId attempt_{};  // Set by Accumulating::reductions.

  template <class T>
  void scalar(std::string_view name, Reduce how, T value) const {
    const std::conditional_t<std::integral<T>, std::int64_t, double> wide = value;
    if (std::unsigned_integral<T> && how != Reduce::sum && wide < 0) {
      throw UsageError("'" + std::string(name) + "' was given " + std::to_string(value) +
                       ", but min and max take only what fits in an int64");
    }
    reduce(name, how, std::span(&wide, 1));
  }
};

/// The reductions of one sync, the same on every worker. A name that nobody contributed to has no
/// elements.
class Results {
 public:
  Results() = default;
  explicit Results(std::shared_ptr<const detail::ResultsState> state) : state_(std::move(state)) {}

  std::vector<std::string> names() const;
  /// Each throws UsageError if the result is of another kind.
  std::vector<std::int64_t> integers(std::string_view name) const;
  std::vector<double> reals(std::string_view name) const;
  std::string gathered_bytes(std::string_view name) const;

  /// A scalar result, or `otherwise` if nobody contributed.
  std::int64_t integer(std::string_view name, std::int64_t otherwise = 0) const;
  double real(std::string_view name, double otherwise = 0) const;

  /// What `gather` was given, in the order of the keys.
  template <class T>
    requires std::is_trivially_copyable_v<T>
  std::vector<T> gathered(std::string_view name) const {
    const std::string bytes = gathered_bytes(name);
    if (bytes.size() % sizeof(T) != 0) {
      throw UsageError("'" + std::string(name) + "' was gathered as another type");
    }
    std::vector<T> values(bytes.size() / sizeof(T));
    if (!bytes.empty()) std::memcpy(values.data(), bytes.data(), bytes.size());
    return values;
  }

 private:
  std::shared_ptr<const detail::ResultsState> state_;
};

}  // namespace epocharray
