// Phase's parallel loops: a worker's threads take items from its WorkQueue.
#include <bit>
#include <thread>

#include "api/client.h"

namespace epocharray {
namespace {

/// Chunks are grouped into tasks, but each worker should have several, for its threads and thieves.
constexpr uint64_t kTasksPerWorker = 8;

thread_local int t_thread_index = 0;
thread_local bool t_in_loop = false;

/// A task is an extent if possible: its writer then needs one claim, and becomes its owner.
uint64_t chunks_per_task(const Chunks& chunks, int workers) {
  return std::bit_floor(
      std::max<uint64_t>(1, std::min(chunks.array.records_per_extent() / chunks.records,
                                     chunks.count() / (workers * kTasksPerWorker))));
}

/// One worker's part of one parallel loop.
class ParallelLoop {
 public:
  ParallelLoop(Share share, const std::function<void(uint64_t)>& body)
      : share_(std::move(share)), body_(body) {}

  void run(int thread_count) {
    {
      std::vector<std::jthread> threads;
      for (int index = 1; index < thread_count; ++index) {
        threads.emplace_back([this, index] { work(index); });
      }
      work(0);
    }
    if (error_) std::rethrow_exception(error_);
  }

 private:
  void work(int index) {
    t_thread_index = index;
    t_in_loop = true;
    try {
      while (!failed_) {
        const std::optional<uint64_t> item = share_.next();
        if (!item) break;
        body_(*item);
      }
    } catch (...) {
      if (!failed_.exchange(true)) error_ = std::current_exception();
    }
    t_in_loop = false;
  }

  Share share_;
  const std::function<void(uint64_t)>& body_;
  std::atomic<bool> failed_ = false;
  std::exception_ptr error_;
};

}  // namespace

void detail::check_not_in_loop(std::string_view call) {
  if (t_in_loop) throw UsageError(std::string(call) + " was called inside for_each");
}

int Phase::thread_index() { return t_thread_index; }

std::optional<uint64_t> Share::next() const {
  const auto taken = client_->runtime().in_attempt<std::optional<WorkQueue::Taken>>(
      observe::Use::others, [this](Attempt& attempt) {
        if (attempt.work().loop() != loop_) {
          throw UsageError(
              "a share was used after the next loop had begun: loops can't be nested or "
              "interleaved");
        }
        return attempt.work().take();
      });
  if (!taken) return std::nullopt;
  if (ahead_ && taken->following) ahead_(*taken->following);
  return taken->item;
}

Share Phase::share(const Items& items) {
  detail::check_not_in_loop("for_each");
  client_->rules().begin_access();
  const Worker::Standing& standing = client_->standing();
  Hand hand = items.by_machine
                  ? deal_by_machine(items.count, items.home, standing.rank, standing.machine_starts)
                  : deal(items.count, items.home, standing.rank, standing.size);
  const auto open = [&](Attempt& attempt) -> Task<uint64_t> {
    attempt.work().open(std::move(hand));
    co_return attempt.work().loop();
  };
  return {client_, client_->runtime().in_attempt<uint64_t>(observe::Use::others, open),
          items.ahead};
}

Share Phase::share(const Chunks& chunks) {
  return share(Items{chunks.count(),
                     [&](uint64_t chunk) { return chunks.array.home_of(chunks[chunk].begin); }});
}

Chunks Phase::large_chunks(const RawArray& array) const {
  const Chunks blocks = array.chunks();
  return array.chunks(blocks.records * chunks_per_task(blocks, client_->standing().size));
}

void Phase::for_each(const Items& items, const std::function<void(uint64_t)>& body) {
  ParallelLoop loop(share(items), body);
  try {
    loop.run(client_->runtime().settings().threads);
  } catch (...) {
    const bool has_items_left = client_->runtime().enter([](Worker& worker) {
      return worker.attempt() != nullptr && worker.attempt()->work().size() > 0;
    });
    if (has_items_left) client_->rules().note_skipped_items();
    throw;
  }
}

void Phase::for_each(const Chunks& chunks, const std::function<void(Range)>& body) {
  const uint64_t count = chunks.count();
  const uint64_t per_task = chunks_per_task(chunks, client_->standing().size);
  const Items tasks{(count + per_task - 1) / per_task, [&](uint64_t task) {
                      return chunks.array.home_of(chunks[task * per_task].begin);
                    }};
  for_each(tasks, [&](uint64_t task) {
    const uint64_t end = std::min(count, (task + 1) * per_task);
    uint64_t next = task * per_task;
    try {
      while (next < end) body(chunks[next++]);
    } catch (...) {
      if (next < end) client_->rules().note_skipped_items();
      throw;
    }
  });
}

}  // namespace epocharray
