// A sample of records that are yet to be sorted, by which SortedRecords cuts them into buckets.
#pragma once

#include "dataflow/passes/arrays.h"
#include "dataflow/passes/layout.h"
#include "dataflow/passes/pass.h"

namespace epocharray::dataflow {

/// Each item of one pass picks a few of its records. A sample that is only roughly like the records
/// costs time, and never a wrong order. A copy refers to the same array.
template <class T>
class Sample {
 public:
  /// Collective. Of the layout, it uses only the threads and their memory.
  Sample(Job& job, const std::string& name, const Layout& layout, std::uint64_t items)
      : layout_(layout),
        per_item_(std::clamp<std::uint64_t>(layout.thread_bytes / sizeof(Pick) / (items + 1), 1,
                                            kMostPerItem)),
        picks_(fresh_array<Pick>(job, name, items * per_item_)) {}

  /// Enough buckets that every thread gets a few, and that each fills at most half of a thread's
  /// memory.
  static std::uint64_t buckets_for(std::uint64_t records, const Layout& layout) {
    return std::max({std::uint64_t{1}, ceil_div(2 * records * sizeof(T), layout.thread_bytes),
                     std::min(kBucketsPerThread * layout.threads(), records / kLeastRecords)});
  }

  std::uint64_t per_item() const { return per_item_; }
  /// Call it in the pass. `records` is how many records the item has, and `picked` are at most
  /// `per_item` of them, chosen at random.
  void put(Phase& phase, std::uint64_t item, std::span<const T> picked,
           std::uint64_t records) const {
    std::vector<Pick> picks;
    for (const T& record : picked) picks.push_back({record, 1.0 * records / picked.size()});
    picks_.put(item * per_item_, picks);
    phase.sum(picks_.name(), records);
  }

  /// Collective, with the results of the pass. Replaces the sample by an array with the first
  /// record of each bucket but the first.
  Array<T> into_splitters(Job& job, const PassResults& results) const {
    const std::uint64_t records = results.integer(picks_.name(), Reduce::sum);
    const std::string name = picks_.name() + ".splitters";
    job.phase("cut " + picks_.name(), [&](Phase& phase) {
      const Array<T> splitters = fresh_array<T>(job, name, buckets_for(records, layout_) - 1);
      phase.for_each(splitters.size() > 0 ? 1 : 0,
                     [&](std::uint64_t) { splitters.put(0, cut(records, splitters.size() + 1)); });
    });
    picks_.drop();
    return job.open<T>(name);
  }

 private:
  static constexpr std::uint64_t kMostPerItem = 64;
  static constexpr std::uint64_t kBucketsPerThread = 3;
  static constexpr std::uint64_t kLeastRecords = 1 << 14;

  struct Pick {
    T record;
    double weight;  ///< How many records it stands for. It is 0 in a place that was not used.
  };

  std::vector<T> cut(std::uint64_t records, std::uint64_t buckets) const {
    std::vector<Pick> picks(picks_.size());
    picks_.get(0, picks);
    std::erase_if(picks, [](const Pick& pick) { return pick.weight == 0; });
    std::ranges::sort(picks, [](const Pick& a, const Pick& b) { return a.record < b.record; });
    std::vector<T> splitters;
    double below = 0;
    for (auto pick = picks.begin(); splitters.size() + 1 < buckets;) {
      const double wanted = (splitters.size() + 1.0) * records / buckets;
      while (pick + 1 != picks.end() && below < wanted) below += pick++->weight;
      splitters.push_back(pick->record);
    }
    return splitters;
  }

  Layout layout_;
  std::uint64_t per_item_;
  Array<Pick> picks_;
};

}  // namespace epocharray::dataflow
