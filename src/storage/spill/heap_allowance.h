// More memory for tables of claims, in exchange for frames of the cache.
#pragma once

#include <deque>

#include "io/context.h"
#include "storage/cache/cache.h"

namespace epocharray {

/// It borrows frames and gives their pages back to the system, so that tables may use as much of
/// the heap while the worker's memory stays within its bound. If the program needs the frames, all
/// allowances end at once. It lives for one epoch, on the loop.
class HeapAllowance {
 public:
  /// It borrows at most `most_bytes`, and at most a quarter of the cache.
  HeapAllowance(Context& context, Cache& cache, size_t block_bytes, size_t most_bytes,
                Scope& scope);
  HeapAllowance(const HeapAllowance&) = delete;
  HeapAllowance& operator=(const HeapAllowance&) = delete;
  ~HeapAllowance();

  /// How many more bytes one table may use. Only this class changes the number.
  size_t& open_account() { return accounts_.emplace_back(0); }
  /// Raises an account by `bytes`, or by as much as can be had.
  void raise(size_t& account, size_t bytes);

 private:
  Task<> repay_on_demand();

  Context& context_;
  Cache& cache_;
  const size_t most_frames_;
  std::vector<Buffer> frames_;
  std::deque<size_t> accounts_;
  size_t bytes_ever_allowed_ = 0;
  Time paused_until_{};
};

}  // namespace epocharray
