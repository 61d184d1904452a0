// Sorting records of any type that need not fit in memory: a sample sort on top of a Shuffle.
#pragma once

#include "dataflow/passes/offsets.h"
#include "dataflow/passes/thread_scratch.h"
#include "dataflow/shuffle/sample.h"
#include "dataflow/shuffle/shuffle.h"

namespace epocharray::dataflow {

/// Each bucket gets a range of the sorted order, and a bucket is sorted when it is read. They are
/// ordered by T's `<`, by which no two may be equal. If T has a static `sort` of a span, that is
/// used in place of std::sort.
template <class T>
class SortedRecords {
 public:
  /// Gets consecutive records, with the place of the first in the whole order.
  using Visit = std::function<void(std::uint64_t first, std::span<const T> records)>;

  /// Collective. Sends the records of `input`, and drops that array. Don't call `finish` after this
  /// constructor. Of the layout, it uses only the threads and their memory.
  SortedRecords(Job& job, const Array<T>& input, const Layout& layout)
      : job_(job),
        name_(input.name() + ".sorted"),
        layout_(layout),
        splitters_(splitters_of(input)),
        buckets_(splitters_.size() + 1),
        shuffle_(shuffle_array(job, name_, input, layout, buckets_, router())) {
    measure();
  }

  /// Collective. For records that the items of a pass will send, each at most `item_records`.
  /// `splitters` come from a Sample, and are consumed.
  SortedRecords(Job& job, const std::string& name, const Layout& layout, const Array<T>& splitters,
                std::uint64_t items, std::uint64_t item_records)
      : job_(job),
        name_(name),
        layout_(layout),
        splitters_(splitters),
        buckets_(splitters_.size() + 1),
        shuffle_(job, layout, {name, sizeof(T), items, item_records, buckets_, router()}) {}
  /// The writer by which an item sends its records, as bytes.
  Shuffle::Writer writer(Phase& phase, std::uint64_t item) const { return {shuffle_, phase, item}; }
  /// Collective, with the results of that pass.
  void finish(const PassResults& results) {
    shuffle_.finish(job_, results);
    measure();
  }

  std::uint64_t size() const { return offsets_.total(); }
  std::uint64_t buckets() const { return buckets_; }
  std::uint64_t largest_bucket() const { return offsets_.largest(); }
  /// For a pass that reads the buckets.
  Schedule schedule() const { return Schedule::even(buckets_, layout_.shards, 1); }

  /// Call it in that pass. It calls `visit` once, unless a poor sample has made the bucket larger
  /// than the thread's memory. Then the bucket is read several times, and each call of `visit` gets
  /// the lowest records that are left.
  void read(std::uint64_t bucket, const Visit& visit) const {
    std::optional<T> last;
    for (Range left = offsets_[bucket]; !left.empty();) {
      const std::span<T> records = lowest_after(bucket, last);
      if constexpr (requires { T::sort(records); }) {
        T::sort(records);
      } else {
        std::sort(records.begin(), records.end());
      }
      last = records.back();
      visit(std::exchange(left.begin, left.begin + records.size()), records);
    }
  }

  /// Collective.
  void drop() {
    scratch_.reset();
    job_.phase("drop " + name_, [&](Phase&) {
      splitters_.drop();
      shuffle_.drop();
      offsets_.drop();
    });
  }

 private:
  Array<T> splitters_of(const Array<T>& input) const {
    const std::uint64_t items =
        input.size() == 0 ? 0 : Sample<T>::buckets_for(input.size(), layout_);
    const Sample<T> sample(job_, name_ + ".sample", layout_, items);
    const Results results = job_.phase("sample " + input.name(), [&](Phase& phase) {
      phase.for_each(items, [&](std::uint64_t item) {
        std::vector<std::uint64_t> indices(sample.per_item());
        for (std::uint64_t i = 0; i < indices.size(); ++i) {
          indices[i] = mix(item * indices.size() + i) % input.size();
        }
        std::vector<T> picked(indices.size());
        input.gather(indices, picked);
        sample.put(phase, item, picked, (input.size() + item) / items);
      });
    });
    return sample.into_splitters(job_, {{results}});
  }

  Router router() const {
    return [stored = splitters_](std::span<const std::byte> bytes, std::span<std::uint32_t> to) {
      std::vector<T> splitters(stored.size());
      stored.get(0, splitters);
      const T* record = reinterpret_cast<const T*>(bytes.data());
      for (std::uint32_t& bucket : to) bucket = count_not_above(splitters, *record++);
    };
  }

  /// As std::upper_bound, but without a branch that could be mispredicted.
  static std::size_t count_not_above(std::span<const T> sorted, const T& record) {
    std::size_t count = 0;
    for (std::size_t left = sorted.size() + 1; left > 1; left -= left / 2) {
      count += left / 2 * !(record < sorted[count + left / 2 - 1]);
    }
    return count;
  }

  void measure() {
    offsets_ = Offsets(job_, name_ + ".offsets", buckets_, [&](Range buckets, auto sizes) {
      for (std::uint64_t& size : sizes) size = shuffle_.size_of(buckets.begin++);
    });
    capacity_ = std::clamp<std::uint64_t>(largest_bucket(), 2, layout_.thread_bytes / sizeof(T));
    scratch_.emplace(job_, capacity_ * sizeof(T));
  }

  /// Returns the bucket's lowest records above `last`, unsorted: at least one, and no more than fit
  /// in the thread's memory.
  std::span<T> lowest_after(std::uint64_t bucket, const std::optional<T>& last) const {
    const std::span<T> room = scratch_->template get<T>(capacity_);
    std::size_t held = 0;
    std::optional<T> ceiling;  // This record and all above it are left for a later call.
    const auto is_outside = [&](const T& record) {
      return (last && !(*last < record)) || (ceiling && *ceiling < record);
    };
    for (Range left{0, offsets_[bucket].size()}; !left.empty();) {
      if (held > room.size() / 2) {
        std::nth_element(room.begin(), room.begin() + room.size() / 2, room.begin() + held);
        held = room.size() / 2;
        ceiling = room[held];
      }
      const std::span<T> more = room.subspan(held, std::min(room.size() - held, left.size()));
      shuffle_.read_part(bucket, {left.begin, left.begin + more.size()},
                         std::as_writable_bytes(more));
      left.begin += more.size();
      held += more.size() - std::ranges::remove_if(more, is_outside).size();
    }
    return room.first(held);
  }

  Job& job_;
  std::string name_;
  Layout layout_;
  Array<T> splitters_;
  std::uint64_t buckets_;
  Shuffle shuffle_;
  Offsets offsets_;
  std::uint64_t capacity_ = 0;  // The records that a thread holds.
  std::optional<ThreadScratch> scratch_;
};

}  // namespace epocharray::dataflow
