#include "data/stealing/unfinished_items.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/run_list.h"
#include "epocharray/job.hpp"

namespace epocharray {

/// A worker's list is its length in bytes, followed by a run list.
std::string UnfinishedItems::list(std::vector<Range> unfinished) {
  std::ranges::sort(unfinished, {}, &Range::begin);
  RunWriter runs;
  for (const Range range : unfinished) runs.add(Run{range.begin, range.end});
  const std::string list = runs.finish();
  const auto bytes = static_cast<uint32_t>(list.size());
  return std::string(reinterpret_cast<const char*>(&bytes), sizeof(bytes)) + list;
}

void UnfinishedItems::note_saved(std::string_view lists) {
  std::vector<uint32_t>& items = saved_.emplace();
  while (!lists.empty()) {
    uint32_t bytes = 0;
    lists.remove_prefix(lists.copy(reinterpret_cast<char*>(&bytes), sizeof(bytes)));
    for_each_in(lists.substr(0, bytes), [&](uint64_t item, uint32_t) { items.push_back(item); });
    lists = lists.substr(bytes);
  }
  std::ranges::sort(items);
  EA_CHECK(std::ranges::adjacent_find(items) == items.end());  // No item is with two workers.
}

Assignment UnfinishedItems::first_share(const Items& items, Generation generation, int rank,
                                        std::span<const int> machine_starts) {
  // The others have kept their queues, so this worker can only steal from them.
  if (std::exchange(ran_out_in_, std::nullopt) == generation) return {};
  if (!saved_) return assignment_for(items, rank, machine_starts);

  const std::vector<uint32_t>& unfinished = *saved_;
  Items places{.count = unfinished.size(), .by_machine = items.by_machine};
  if (items.home) places.home = [&](uint64_t place) { return items.home(unfinished[place]); };
  Assignment assignment = assignment_for(places, rank, machine_starts);
  for (const Range range : std::exchange(assignment.items, {})) {
    for (uint64_t place = range.begin; place < range.end; ++place)
      assignment.add(unfinished[place]);
  }
  return assignment;
}

}  // namespace epocharray
