// Run lists: sets and maps over block or extent numbers, kept in the form in which they are sent.
//
// A run list is a string of ascending runs. Each run is a varint that holds two flags and the gap
// since the previous run. A varint length follows unless the length is 1, and then a varint value
// unless the value is 0. So a lone block costs one or two bytes, and a run of any length costs a
// few. Lists are only ever built, merged and read in order. They are never unpacked, so a sync
// needs no more memory than its messages take.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace epocharray {

struct Run {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint32_t value = 0;
  friend bool operator==(const Run&, const Run&) = default;
};

/// Numbers stay below this, which leaves room for the flags.
constexpr uint64_t kRunLimit = uint64_t{1} << 62;

class RunWriter {
 public:
  /// In ascending order, without overlap.
  void add(Run run);
  void add(uint64_t number, uint32_t value = 0) { add(Run{number, number + 1, value}); }
  std::string finish();

 private:
  void write_open_run();

  std::string bytes_;
  uint64_t written_end_ = 0;
  Run open_;
};

/// Its calls throw Malformed. The list must outlive the reader.
class RunReader {
 public:
  explicit RunReader(std::string_view list) : rest_(list) { advance(); }

  /// The next run, or nothing at the end.
  const std::optional<Run>& peek() const { return run_; }
  /// Drops everything below `number`.
  void skip_to(uint64_t number);
  /// The numbers of successive calls must not descend, because this skips to `number`.
  bool contains(uint64_t number);

 private:
  void advance();

  std::string_view rest_;
  uint64_t read_end_ = 0;
  std::optional<Run> run_;
};

/// Calls `visit(number, value)` for every number in the list.
template <class Visit>
void for_each_in(std::string_view list, Visit visit) {
  for (RunReader reader(list); reader.peek(); reader.skip_to(reader.peek()->end)) {
    const Run run = *reader.peek();
    for (uint64_t number = run.begin; number < run.end; ++number) visit(number, run.value);
  }
}

bool has_more_than(std::string_view list, uint64_t limit);

/// Calls `visit(id)` for each id that is both in the list and in a set, and perhaps for other ids
/// of the list. The set has at most `set_size` ids, and `members()` returns them as a vector.
/// Whichever is shorter is walked: the set, or the list, which may cover terabytes.
template <class Members, class Visit>
void for_each_in_both(std::string_view list, uint64_t set_size, Members members, Visit visit) {
  using Id = typename decltype(members())::value_type;
  if (!has_more_than(list, set_size)) {
    return for_each_in(list, [&](uint64_t number, uint32_t) { visit(Id{number}); });
  }
  auto ids = members();
  std::ranges::sort(ids);
  RunReader runs(list);
  for (const Id id : ids) {
    if (runs.contains(static_cast<uint64_t>(id))) visit(id);
  }
}

/// Takes up to `most` runs from the reader, as a list of their own.
std::string take_runs(RunReader& reader, size_t most);

/// For a set. Fills gaps between its runs until the list takes at most `max_bytes`, or has one run.
std::string coarsen_runs(std::string list, size_t max_bytes);

/// The union. Where both lists have a number, the value is that of `upper`.
std::string merge_runs(std::string_view lower, std::string_view upper);

}  // namespace epocharray
