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

}  // namespace epocharray::detail
