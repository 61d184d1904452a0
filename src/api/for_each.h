// What the two kinds of parallel loop, Phase::for_each and Job::for_each, are made of.
#pragma once

#include "api/client.h"

namespace epocharray::detail {

/// Whether this thread is running an item of a for_each.
bool is_in_loop();

/// Begins the epoch's next loop, and returns its number.
uint64_t open_loop(Client& client, Assignment assignment);

/// Call it when a body returns, or begins another loop. If items are still waiting here, nobody
/// will run them, and so the attempt can't commit.
void end_latest_loop(Client& client);

/// Returns this worker's next item of that loop, if any. Thread-safe.
std::optional<uint64_t> take_item(Client& client, AttemptId id, uint64_t loop,
                                  const std::function<void(uint64_t)>& ahead);

/// Runs `work` on each of the worker's threads, and waits for all. The calling thread is the first
/// of them. `work` must not throw. `on_start` is called once all threads have started. If one can't
/// start, or `on_start` throws, none runs `work`.
void run_on_threads(Client& client, const std::function<void()>& work,
                    const std::function<void()>& on_start = nullptr);

/// A loop over a share for C and Fortran, where only a call can say that an item is done.
class ShareCursor {
 public:
  explicit ShareCursor(Share share) : share_(std::move(share)) {}

  /// Fails the phase if the previous item was not finished.
  std::optional<uint64_t> next();
  void finish_item();
  const Share& share() const { return share_; }

 private:
  Share share_;
  bool is_amid_item_ = false;  // Only the body's thread uses it.
};

}  // namespace epocharray::detail
