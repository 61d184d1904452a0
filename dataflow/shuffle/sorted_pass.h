// Sorting the records that the items of a pass produce, and storing sorted records in an array.
#pragma once

#include "dataflow/shuffle/sorted_records.h"

namespace epocharray::dataflow {

template <class T>
using RecordSink = std::function<void(std::span<const T> records)>;
/// Gives `sink` the records of an item, in any number of calls.
template <class T>
using ProduceRecords = std::function<void(std::uint64_t item, const RecordSink<T>& sink)>;

/// Collective. Sorts the records of the layout's items, each of which has at most `item_points`.
/// They are produced twice: for a sample, and to be sent. That is cheaper than storing them first.
template <class T>
std::unique_ptr<SortedRecords<T>> sort_records_of_items(Job& job, const std::string& name,
                                                        const Layout& layout,
                                                        const ProduceRecords<T>& produce) {
  const Schedule schedule = Schedule::even(layout.items(), layout.shards, 1);
  const Sample<T> sample(job, name + ".sample", layout, layout.items());
  const auto pick = [&](Phase& phase, std::uint64_t item) {
    std::vector<T> picked;  // A reservoir sample.
    std::uint64_t seen = 0;
    produce(item, [&](std::span<const T> records) {
      for (const T& record : records) {
        if (++seen <= sample.per_item()) {
          picked.push_back(record);
        } else if (const std::uint64_t place = mix(layout.item(item).begin + seen) % seen;
                   place < picked.size()) {
          picked[place] = record;
        }
      }
    });
    sample.put(phase, item, picked, seen);
  };
  const Array<T> splitters = sample.into_splitters(
      job, run_pass(job, {.name = "sample " + name, .schedule = schedule, .body = pick}));

  auto sorted = std::make_unique<SortedRecords<T>>(job, name, layout, splitters, layout.items(),
                                                   layout.item_points);
  const auto send = [&](Phase& phase, std::uint64_t item) {
    Shuffle::Writer writer = sorted->writer(phase, item);
    produce(item, [&](std::span<const T> records) { writer.add(std::as_bytes(records)); });
    writer.close();
  };
  sorted->finish(run_pass(job, {.name = "send " + name, .schedule = schedule, .body = send}));
  return sorted;
}

/// Collective. Writes the records, in their order, to a new array of that name, and drops `sorted`.
template <class T>
Array<T> store_sorted(Job& job, const std::string& name, SortedRecords<T>& sorted) {
  Array<T> array = fresh_array<T>(job, name, sorted.size());
  const auto body = [&](Phase&, std::uint64_t bucket) {
    sorted.read(bucket,
                [&](std::uint64_t first, std::span<const T> some) { array.put(first, some); });
  };
  run_pass(job, {.name = "sort " + name, .schedule = sorted.schedule(), .body = body});
  sorted.drop();
  return array;
}

}  // namespace epocharray::dataflow
