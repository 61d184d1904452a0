#pragma once

#include <pthread.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

namespace epocharray {

/// All caches have one lock, which a fork waits for. Otherwise the child might get it locked.
inline std::mutex g_recent_mutex;
inline const int g_recent_fork_handlers =
    pthread_atfork([] { g_recent_mutex.lock(); }, [] { g_recent_mutex.unlock(); },
                   [] { g_recent_mutex.unlock(); });

/// A thread-safe cache of a few hundred values at most, which evicts the least recently used.
template <class Value>
class Recent {
 public:
  explicit Recent(size_t capacity) : capacity_(capacity) {}

  /// `make()` runs without the lock, so two threads may both make a value.
  std::shared_ptr<const Value> get(uint64_t key, const auto& make) const {
    if (std::shared_ptr<const Value> found = find(key)) return found;
    std::shared_ptr<const Value> made = make();
    std::shared_ptr<const Value> evicted;  // Closing a file may be slow, so it outlives the lock.
    const std::lock_guard lock(g_recent_mutex);
    if (entries_.size() == capacity_) {
      evicted = std::move(entries_.back().value);
      entries_.pop_back();
    }
    entries_.insert(entries_.begin(), {key, made});
    return made;
  }

 private:
  struct Entry {
    uint64_t key;
    std::shared_ptr<const Value> value;
  };

  std::shared_ptr<const Value> find(uint64_t key) const {
    const std::lock_guard lock(g_recent_mutex);
    const auto found = std::ranges::find(entries_, key, &Entry::key);
    if (found == entries_.end()) return nullptr;
    std::rotate(entries_.begin(), found, found + 1);
    return entries_.front().value;
  }

  size_t capacity_;
  mutable std::vector<Entry> entries_;  // The most recently used comes first.
};

}  // namespace epocharray
