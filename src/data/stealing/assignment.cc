#include "data/stealing/assignment.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/hash.h"
#include "epocharray/job.hpp"

namespace epocharray {
namespace {

/// How many of `homeless` items each rank takes, so that the smallest shares rise evenly.
std::vector<uint64_t> fill_up(const std::vector<uint64_t>& shares, uint64_t homeless) {
  const auto needed_for = [&](uint64_t level) {
    uint64_t needed = 0;
    for (const uint64_t share : shares) needed += level - std::min(level, share);
    return needed;
  };
  uint64_t level = 0;
  for (uint64_t step = uint64_t{1} << 40; step > 0; step /= 2) {
    if (needed_for(level + step) <= homeless) level += step;
  }
  uint64_t left = homeless - needed_for(level);
  std::vector<uint64_t> extra;
  for (const uint64_t share : shares) {
    const uint64_t one_more = share <= level && left > 0 ? 1 : 0;
    left -= one_more;
    extra.push_back(level - std::min(level, share) + one_more);
  }
  return extra;
}

/// Which items start at their homes.
struct Homes {
  Homes(uint64_t count, const std::function<int(uint64_t)>& home, int rank, int size)
      : digest(scramble(count + 1)), is_at_home(count), is_mine(count) {
    // Stealing evens out the rest, and starting at home is worth a little imbalance.
    const uint64_t even = (count + size - 1) / size;
    const uint64_t limit = even + even / 2;
    std::vector<uint64_t> shares(size);
    uint64_t homeless = 0;
    for (uint64_t item = 0; item < count; ++item) {
      const int wanted = home ? home(item) : -1;
      digest = scramble(digest + static_cast<uint64_t>(wanted));
      if (wanted >= 0 && wanted < size && shares[wanted] < limit) {
        ++shares[wanted];
        is_at_home[item] = true;
        is_mine[item] = wanted == rank;
      } else {
        ++homeless;
      }
    }
    extra = fill_up(shares, homeless);
  }

  /// This rank's share: the items that start at home here, and some of those that start at no home.
  /// The latter are numbered from 0, and `takes` says which numbers are this rank's.
  Assignment assignment(const std::function<bool(uint64_t)>& takes) const {
    Assignment assignment{.digest = digest};
    for (uint64_t item = 0, seen = 0; item < is_mine.size(); ++item) {
      if (is_at_home[item] ? is_mine[item] : takes(seen++)) assignment.add(item);
    }
    return assignment;
  }
  uint64_t extra_before(int rank) const {
    return std::accumulate(extra.begin(), extra.begin() + rank, uint64_t{0});
  }

  uint64_t digest;
  std::vector<bool> is_at_home;
  std::vector<bool> is_mine;
  std::vector<uint64_t> extra;  ///< By rank: how many of the homeless items it takes.
};

}  // namespace

void Assignment::add(uint64_t item) {
  if (items.empty() || items.back().end != item) items.push_back({item, item});
  ++items.back().end;
}

bool Assignment::has(uint64_t item) const {
  return std::ranges::any_of(items, [&](Range run) { return run.begin <= item && item < run.end; });
}

void Assignment::remove(uint64_t item) {
  std::deque<Range> others;
  for (const Range run : items) {
    const uint64_t cut = run.begin <= item && item < run.end ? item : run.end;
    if (run.begin < cut) others.push_back({run.begin, cut});
    if (cut + 1 < run.end) others.push_back({cut + 1, run.end});
  }
  items = std::move(others);
}

Assignment assign_items(uint64_t count, const std::function<int(uint64_t)>& home, int rank,
                        int size) {
  if (!home) {
    Assignment assignment{.digest = scramble(count + 1)};
    const auto start = [&](uint64_t of) { return count / size * of + std::min(count % size, of); };
    if (start(rank) < start(rank + 1)) assignment.items.push_back({start(rank), start(rank + 1)});
    return assignment;
  }
  const Homes homes(count, home, rank, size);
  const uint64_t first = homes.extra_before(rank);
  return homes.assignment(
      [&](uint64_t index) { return index >= first && index < first + homes.extra[rank]; });
}

Assignment assign_by_machine(uint64_t count, const std::function<int(uint64_t)>& home, int rank,
                             std::span<const int> machine_starts) {
  const int size = machine_starts.back();
  Homes homes(count, home, rank, size);
  homes.digest = scramble(homes.digest);
  // The remainder is spread over the machines, so that no machine's run drifts from its share.
  for (int each = 0; !home && each < size; ++each) {
    homes.extra[each] = count * (each + 1) / size - count * each / size;
  }
  const auto next_machine = std::ranges::upper_bound(machine_starts, rank);
  const int begin = next_machine[-1];
  const int end = next_machine[0];
  const uint64_t first = homes.extra_before(begin);

  std::vector<bool> is_my_slot;
  for (uint64_t round = 0; round < homes.extra[rank]; ++round) {
    for (int each = begin; each < end; ++each) {
      if (round < homes.extra[each]) is_my_slot.push_back(each == rank);
    }
  }
  return homes.assignment([&](uint64_t index) {
    return index >= first && index - first < is_my_slot.size() && is_my_slot[index - first];
  });
}

Assignment assignment_for(const Items& items, int rank, std::span<const int> machine_starts) {
  return items.by_machine ? assign_by_machine(items.count, items.home, rank, machine_starts)
                          : assign_items(items.count, items.home, rank, machine_starts.back());
}

}  // namespace epocharray
