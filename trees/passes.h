// A pass is a parallel loop cut into several phases, so that a failure costs only a part of it,
// and so that consumed input can give its disk back before all of the output is written.
#pragma once

#include <mutex>

#include "epocharray/job.hpp"

namespace epocharray::trees {

/// Which items run in which phase. The items are divided into consecutive lanes, and each phase
/// takes the same stretch of every lane. So every phase has work for every worker, and a worker
/// keeps one compact region of space from pass to pass, wherever their phases are cut.
class Schedule {
 public:
  /// `ends` rise to 1: the share of each lane that is done after each phase.
  Schedule(std::uint64_t items, std::uint64_t lanes, const std::vector<double>& ends);
  static Schedule even(std::uint64_t items, std::uint64_t lanes, int phases);

  /// The same, from the end of each lane to its start. Passes that write points go forwards and
  /// the others backwards, so that each begins with what the last one left in the caches.
  Schedule backwards() const;

  /// At least one, and none is empty unless all are.
  int phases() const { return static_cast<int>(ends_.size()); }
  int phase_of(std::uint64_t item) const;
  std::vector<std::uint64_t> items_of(int phase) const;
  /// The next in the same lane.
  std::optional<std::uint64_t> after(std::uint64_t item) const;

 private:
  std::uint64_t lane_start(std::uint64_t lane) const;
  /// From an item's place in its lane to its turn, or the reverse.
  std::uint64_t mirrored(std::uint64_t lane, std::uint64_t place) const;

  std::uint64_t items_;
  std::uint64_t lanes_;
  std::vector<std::uint64_t> ends_;  // In items from the start of a lane.
  bool backwards_ = false;
};

/// The results of a pass's phases, combined.
struct PassResults {
  std::vector<Results> phases;

  /// Element by element. Empty if nobody contributed.
  std::vector<std::int64_t> integers(std::string_view name, Reduce how) const;
  std::vector<double> reals(std::string_view name, Reduce how) const;
  std::int64_t integer(std::string_view name, Reduce how, std::int64_t otherwise = 0) const;
  double real(std::string_view name, Reduce how, double otherwise = 0) const;

  template <class T>
  std::vector<T> gathered(std::string_view name) const {
    std::vector<T> all;
    for (const Results& results : phases) {
      for (const T& value : results.gathered<T>(name)) all.push_back(value);
    }
    return all;
  }
};

struct Pass {
  std::string name;
  Schedule schedule;
  /// As in Items; but a lane's last item in a phase also looks ahead to its first in the next.
  std::function<int(std::uint64_t item)> home = nullptr;
  std::function<void(std::uint64_t item)> ahead = nullptr;
  /// For an item that reads all of its input before it computes. It runs before `ahead`, so that
  /// the next item's fetches don't delay this one's, and keep the disk busy during `body`.
  std::function<void(std::uint64_t item)> gather = nullptr;
  std::function<void(Phase& phase, std::uint64_t item)> body;
  /// Runs on every worker when it has no more items in the phase of that index. The place to
  /// discard shared input: a worker reads its own discards at once, the others after the sync.
  std::function<void(Phase& phase, int index)> finish = nullptr;
  /// Runs between phases, with the results so far.
  std::function<void(const PassResults& results)> saved = nullptr;
};

/// Collective. The phases are named "NAME 1/3", "NAME 2/3", and so on.
PassResults run_pass(Job& job, const Pass& pass);

/// Collective. Saves what the phases that follow depend on. Throws UsageError if the program
/// resumes a run that had saved something else here, since a replay goes by the phases' names
/// alone.
void declare_task(Job& job, const std::string& description);

/// Collective. An array of zeros, in place of any that an earlier job left under that name.
RawArray fresh_array(Job& job, const ArrayInfo& info);
template <class T>
Array<T> fresh_array(Job& job, std::string name, std::uint64_t size) {
  return Array<T>(fresh_array(job, {std::move(name), size, sizeof(T), record_type<T>()}));
}

/// Leaves the blocks at the range's ends alone if they hold other records too.
void discard_whole_blocks(const RawArray& array, Range range);

/// An equal piece of the cache's memory for each compute thread. It is taken at its first use:
/// inside a phase, which deals with an abort, and not at all by a worker that replays.
class ThreadScratch {
 public:
  ThreadScratch(Job& job, std::uint64_t thread_bytes);

  /// The calling thread's piece, from `offset_bytes` on. Only inside a for_each.
  template <class T>
  std::span<T> get(std::uint64_t count, std::uint64_t offset_bytes = 0) const {
    return {reinterpret_cast<T*>(at(offset_bytes, count * sizeof(T))), count};
  }

 private:
  static constexpr std::uint64_t kAlignment = 64;

  std::byte* at(std::uint64_t offset_bytes, std::uint64_t bytes) const;

  Job& job_;
  std::uint64_t thread_bytes_;
  mutable std::mutex mutex_;
  mutable Scratch memory_;
};

}  // namespace epocharray::trees
