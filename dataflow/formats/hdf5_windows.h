// Memory for the inflated chunks of compressed HDF5 datasets.
#pragma once

#include <functional>
#include <list>
#include <mutex>

#include "epocharray/job.hpp"

namespace epocharray::dataflow::hdf5 {

/// The library inflates a whole chunk, however few of its rows are read. So each thread keeps a
/// *window* of rows from its last chunk of every dataset. All datasets and files of a table share
/// one limit, which is taken out of the cache. If whole chunks don't fit, the windows are shorter,
/// and a chunk is inflated several times.
class Windows {
 public:
  /// Of one read.
  struct Need {
    std::uint64_t chunk_bytes = 0;    ///< One chunk of each dataset.
    std::uint64_t inflate_bytes = 0;  ///< What the library takes while it inflates the largest.
  };

  /// Call it under `lock()`.
  class Pool {
   public:
    struct Window {
      std::string dataset;
      Range rows;
      std::vector<std::byte> bytes;
    };

    /// Null if no window has that row.
    const Window* find(const std::string& dataset, std::uint64_t row);
    /// Drops the least recently used windows until there are at most `room_bytes` with this one.
    const Window& add(const std::string& dataset, Range rows, std::uint64_t bytes,
                      std::uint64_t room_bytes,
                      const std::function<void(std::span<std::byte>)>& fill);

   private:
    friend class Windows;

    std::vector<Scratch> reservations_;  // Never touched. They shrink the cache.
    std::uint64_t reserved_bytes_ = 0;
    std::list<Window> windows_;  // The latest first.
  };

  struct Grant {
    std::shared_ptr<Pool> pool;
    std::uint64_t room_bytes = 0;
    double share_of_chunk = 1;  ///< That a window may hold.
  };

  /// `job` may be null.
  Windows(Job* job, int threads);

  int threads() const { return threads_; }
  /// A message that begins with `origin`, if the cache is too small to inflate a chunk.
  std::optional<std::string> refusal(const Need& need, const std::string& origin) const;
  /// Thread-safe. It may wait for the cache, so don't call it under `lock()`. Throws a refusal as
  /// UsageError.
  Grant grant(const Need& need, const std::string& origin);
  /// Gives the memory back, once no read uses it. Thread-safe.
  void release();

 private:
  Job* const job_;
  const int threads_;
  const std::uint64_t limit_bytes_;
  std::mutex mutex_;
  std::shared_ptr<Pool> kept_;
  std::weak_ptr<Pool> in_use_;
};

}  // namespace epocharray::dataflow::hdf5
