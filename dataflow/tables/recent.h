// A small cache, for the open files or parsed chunks of a table.
#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <mutex>

namespace epocharray::dataflow {

/// An LRU cache of numbered objects that are costly to make and too many to keep. Thread-safe.
template <class T>
class Recent {
 public:
  explicit Recent(std::size_t capacity) : capacity_(capacity) {}

  /// `make` runs without the lock, so two threads may both make the same thing.
  std::shared_ptr<const T> get(std::size_t number, auto make) {
    std::unique_lock lock(mutex_);
    const auto found = std::ranges::find(entries_, number, &Entry::first);
    if (found != entries_.end()) {
      entries_.splice(entries_.begin(), entries_, found);
      return found->second;
    }
    lock.unlock();
    std::shared_ptr<const T> made = make();
    lock.lock();
    entries_.emplace_front(number, made);
    if (entries_.size() > capacity_) entries_.pop_back();
    return made;
  }

 private:
  using Entry = std::pair<std::size_t, std::shared_ptr<const T>>;

  const std::size_t capacity_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // The latest first.
};

}  // namespace epocharray::dataflow
