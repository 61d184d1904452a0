// Sorting an array of any records that need not fit in memory: a sample sort on top of a Shuffle.
#pragma once

#include "trees/passes/arrays.h"
#include "trees/passes/offsets.h"
#include "trees/passes/thread_scratch.h"
#include "trees/shuffle.h"

namespace epocharray::trees {

/// The records are cut into buckets of consecutive ones, and a bucket is sorted when it is read.
/// They are ordered by T's `<`, by which no two may be equal.
template <class T>
class SortedRecords {
 public:
  /// Gets consecutive records, with the place of the first in the whole order.
  using Visit = std::function<void(std::uint64_t first, std::span<T> records)>;

  /// Collective. Consumes `input`. Of the layout, it uses only the threads and their memory.
  SortedRecords(Job& job, const Array<T>& input, const Layout& layout)
      : job_(job),
        name_(input.name() + ".sorted"),
        lanes_(layout.lanes),
        capacity_(std::clamp<std::uint64_t>(input.size(), 2, layout.thread_bytes / sizeof(T))),
        buckets_(count_buckets(input.size(), layout)),
        shuffle_(distribute(input, layout)),
        offsets_(job, name_ + ".offsets", buckets_,
                 [&](Range buckets, std::span<std::uint64_t> sizes) {
                   for (std::uint64_t& size : sizes) size = shuffle_.size_of(buckets.begin++);
                 }) {
    capacity_ = std::clamp<std::uint64_t>(offsets_.largest(), 2, capacity_);
    scratch_.emplace(job, capacity_ * sizeof(T));
  }

  std::uint64_t buckets() const { return buckets_; }
  /// For a pass that reads them.
  Schedule schedule() const {
    return Schedule::even(buckets_, lanes_, buckets_ > kBucketsForPhases * lanes_ ? kPhases : 1);
  }

  /// In a for_each. Calls `visit` once, unless a poor sample has made the bucket larger than the
  /// thread's memory. Then it is read several times, each time for the lowest that are left.
  void read(std::uint64_t bucket, const Visit& visit) const {
    std::optional<T> last;
    for (Range left = offsets_[bucket]; !left.empty();) {
      const std::span<T> records = lowest_after(bucket, last);
      std::sort(records.begin(), records.end());
      last = records.back();
      visit(std::exchange(left.begin, left.begin + records.size()), records);
    }
  }

  /// Collective.
  void drop() {
    scratch_.reset();
    job_.phase("drop " + name_, [&](Phase&) {
      shuffle_.drop();
      offsets_.drop();
    });
  }

 private:
  static constexpr std::uint64_t kSamplesPerBucket = 64;
  static constexpr std::uint64_t kLeastBucketRecords = 1 << 14;
  static constexpr std::uint64_t kBucketsPerThread = 3;
  static constexpr std::uint64_t kBucketsForPhases = 64;
  static constexpr int kPhases = 3;

  /// On average a bucket fills half of a thread's memory at most.
  std::uint64_t count_buckets(std::uint64_t records, const Layout& layout) const {
    if (records <= std::min(capacity_, kLeastBucketRecords)) return 1;
    return std::max(ceil_div(2 * records, capacity_),
                    std::min(kBucketsPerThread * layout.threads(), records / kLeastBucketRecords));
  }

  /// The first record of each bucket but the first, as estimated from a sample.
  Array<T> choose_splitters(const Array<T>& input, const Layout& layout) const {
    const std::uint64_t each = std::clamp<std::uint64_t>(
        layout.thread_bytes / (sizeof(T) + sizeof(std::uint64_t)) / buckets_, 1, kSamplesPerBucket);
    job_.phase("sample " + input.name(), [&](Phase& phase) {
      const Array<T> splitters = fresh_array<T>(job_, name_ + ".splitters", buckets_ - 1);
      phase.for_each(buckets_ > 1 ? 1 : 0, [&](std::uint64_t) {
        std::vector<std::uint64_t> indices(each * buckets_);
        for (std::uint64_t i = 0; i < indices.size(); ++i) indices[i] = mix(i) % input.size();
        std::vector<T> sample(indices.size());
        input.gather(indices, sample);
        std::sort(sample.begin(), sample.end());
        for (std::uint64_t i = 1; i < buckets_; ++i) sample[i - 1] = sample[i * each];
        splitters.put(0, std::span(sample).first(buckets_ - 1));
      });
    });
    return job_.open<T>(name_ + ".splitters");
  }

  Shuffle distribute(const Array<T>& input, const Layout& layout) const {
    const Array<T> stored = choose_splitters(input, layout);
    const auto route = [&](std::span<const std::byte> bytes, std::span<std::uint32_t> to) {
      std::vector<T> splitters(stored.size());
      stored.get(0, splitters);
      const T* records = reinterpret_cast<const T*>(bytes.data());
      for (std::size_t i = 0; i < to.size(); ++i) {
        to[i] =
            std::upper_bound(splitters.begin(), splitters.end(), records[i]) - splitters.begin();
      }
    };
    Shuffle shuffle = shuffle_array(job_, name_, input, layout, buckets_, route);
    stored.drop();
    return shuffle;
  }

  /// At least one of the bucket's records, and all that lie between `last` and any of those.
  std::span<T> lowest_after(std::uint64_t bucket, const std::optional<T>& last) const {
    const std::span<T> room = scratch_->template get<T>(capacity_);
    std::size_t held = 0;
    std::optional<T> ceiling;  // This record has been given up, and so are all above it.
    for (Range left{0, offsets_[bucket].size()}; !left.empty();) {
      if (held == room.size()) {
        held /= 2;
        std::nth_element(room.begin(), room.begin() + held, room.end());
        ceiling = room[held];
      }
      const std::span<T> more = room.subspan(held, std::min(room.size() - held, left.size()));
      shuffle_.read_part(bucket, {left.begin, left.begin + more.size()},
                         std::as_writable_bytes(more));
      left.begin += more.size();
      held += more.size() - std::ranges::remove_if(more, [&](const T& record) {
                              return (last && !(*last < record)) || (ceiling && *ceiling < record);
                            }).size();
    }
    return room.first(held);
  }

  Job& job_;
  std::string name_;
  std::uint64_t lanes_;
  std::uint64_t capacity_;  // The records that a thread holds.
  std::uint64_t buckets_;
  Shuffle shuffle_;
  Offsets offsets_;
  std::optional<ThreadScratch> scratch_;
};

}  // namespace epocharray::trees
