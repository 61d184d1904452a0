// Phase's parallel loops: a worker's threads take items from its WorkQueue.
#include "api/for_each.h"

#include <bit>
#include <latch>

#include "base/threads.h"

namespace epocharray {
namespace {

/// Chunks are grouped into tasks. Each worker should have several tasks, so that all its threads
/// have work and other workers can steal some.
constexpr uint64_t kTasksPerWorker = 8;

thread_local int t_thread_index = 0;
thread_local bool t_in_loop = false;

/// A task is an extent if possible: its writer then needs one claim, and becomes its owner.
uint64_t chunks_per_task(const Chunks& chunks, int workers) {
  return std::bit_floor(
      std::max<uint64_t>(1, std::min(chunks.array.records_per_extent() / chunks.records,
                                     chunks.count() / (workers * kTasksPerWorker))));
}

/// Workers that cut an array differently may still count as many items, so the sync compares this
/// too.
void note_records_per_item(detail::Client& client, const RawArray& array, uint64_t records) {
  detail::check_not_in_loop("for_each");
  const uint64_t at_most_all = std::min(records, array.size());
  client.runtime().in_attempt<void>(monitoring::Use::others, [&](Attempt& attempt) -> Task<> {
    co_return attempt.work().note_meaning(at_most_all);
  });
}

constexpr std::string_view kEndedByException =
    "an exception ended a for_each before all of its items had run, and the phase went on. To go "
    "on "
    "after an exception, catch it inside the loop's body, or inside the hook that threw";
constexpr std::string_view kLeftEarly =
    "a loop over a share was left before its end, so some items were not finished. Catch "
    "exceptions "
    "inside the loop. To stop early on purpose, call `skip_remaining_items` after the loop (in C "
    "and Fortran, ea_skip_remaining_items)";
constexpr std::string_view kSecondLoop =
    "a share feeds one loop, and a second has asked it for an item. Ask from one line, as in "
    "`while (const auto item = share.next())`, and in place of batches use larger items";
constexpr std::string_view kAskedByAnotherThread =
    "a share was asked for an item by another thread than the body's, so nobody could tell whether "
    "that item was done. To run items on several threads, use `for_each` (in C and Fortran, "
    "ea_for_each)";

/// For the leader and the threads of for_each, which work for the running attempt.
void note_skipped_items(detail::Client& client, std::string_view cause = kEndedByException) {
  client.runtime().attempts().note_half_done(detail::Attempts::kWhicheverRuns, cause);
}

bool is_loop_unfinished(detail::Client& client) {
  return client.runtime().enter([](Worker& worker) {
    if (worker.attempt() == nullptr) return false;
    const WorkQueue& work = worker.attempt()->work();
    return work.size() > 0 || work.is_amid_item();
  });
}

/// The phase must then not commit, even if the program catches the exception.
auto losing_items_if_it_throws(detail::Client& client, detail::AttemptId id, const auto& action) {
  try {
    return action();
  } catch (...) {
    client.runtime().attempts().note_half_done(id, kEndedByException);
    throw;
  }
}

/// Returns the first exception that an item throws. After that, no thread takes another item.
std::exception_ptr run_items(detail::Client& client,
                             const std::function<std::optional<uint64_t>()>& take,
                             const std::function<void(uint64_t)>& body) {
  std::atomic<bool> has_failed = false;
  std::exception_ptr error;
  const auto work = [&] {
    try {
      while (!has_failed) {
        const std::optional<uint64_t> item = take();
        if (!item) break;
        body(*item);
      }
    } catch (...) {
      if (!has_failed.exchange(true)) error = std::current_exception();
    }
  };
  losing_items_if_it_throws(client, detail::Attempts::kWhicheverRuns,
                            [&] { detail::run_on_threads(client, work); });
  return error;
}

}  // namespace

bool detail::is_in_loop() { return t_in_loop; }

void detail::check_not_in_loop(std::string_view call) {
  if (t_in_loop) throw UsageError(std::string(call) + " was called inside for_each");
}

int Phase::thread_index() { return t_thread_index; }

void detail::run_on_threads(Client& client, const std::function<void()>& work,
                            const std::function<void()>& on_start) {
  const auto run = [&](int index) {
    t_thread_index = index;
    t_in_loop = true;
    work();
    t_in_loop = false;
  };
  std::latch decided(1);
  bool have_all_started = false;
  std::vector<std::jthread> threads;
  threads.reserve(client.loop_threads());
  {
    const Finally decide([&] { decided.count_down(); });
    for (int index = 1; index < client.loop_threads(); ++index) {
      threads.push_back(start_thread([&, index] {
        decided.wait();
        if (have_all_started) run(index);
      }));
    }
    if (on_start) on_start();
    have_all_started = true;
  }
  run(0);
}

uint64_t detail::open_loop(Client& client, Assignment assignment) {
  const auto open = [&](Attempt& attempt) -> Task<uint64_t> {
    attempt.work().open(std::move(assignment));
    co_return attempt.work().loop();
  };
  return client.runtime().in_attempt<uint64_t>(monitoring::Use::others, open);
}

void detail::end_latest_loop(Client& client) {
  if (is_loop_unfinished(client)) note_skipped_items(client, kLeftEarly);
}

std::optional<uint64_t> detail::take_item(Client& client, AttemptId id, uint64_t loop,
                                          const std::function<void(uint64_t)>& ahead) {
  const auto take = [loop](Attempt& attempt) {
    if (attempt.work().loop() != loop) {
      throw UsageError(
          "a share was used after the next loop had begun: loops can't be nested or "
          "interleaved");
    }
    return attempt.work().take();
  };
  const auto taken =
      client.runtime().change<std::optional<WorkQueue::Taken>>(id, take, monitoring::Use::others);
  if (!taken) return std::nullopt;
  if (ahead && taken->following)
    losing_items_if_it_throws(client, id, [&] { ahead(*taken->following); });
  return taken->item;
}

Share::Item Share::next(const char* file, int line) const {
  detail::Attempts& attempts = client_->runtime().attempts();
  attempts.check(attempt_);
  const auto refuse = [&](std::string_view cause) {
    attempts.note_half_done(attempt_, std::string(cause));
    throw UsageError(std::string(cause));
  };
  if (!attempts.is_leader()) refuse(kAskedByAnotherThread);
  std::shared_ptr<Request>& latest = *latest_;
  if (latest) {
    if (latest->was_unwound) refuse(kLeftEarly);
    const bool is_still_held = latest.use_count() > 1;
    if ((latest->line != line || latest->file != file) && !is_still_held) refuse(kSecondLoop);
  }
  latest.reset(new Request{.file = file, .line = line});
  return {detail::take_item(*client_, attempt_, loop_, ahead_), latest};
}

void Share::skip_remaining_items() const {
  const auto skip = [this](Attempt& attempt) -> Task<> {
    if (attempt.work().loop() == loop_) attempt.work().abandon();
    co_return;
  };
  client_->runtime().change<void>(attempt_, skip, monitoring::Use::others);
}

Share Phase::share(const Items& items) {
  detail::check_not_in_loop("for_each");
  client_->begin_access();
  const detail::AttemptId attempt = client_->runtime().attempts().for_handle("share or for_each");
  detail::end_latest_loop(*client_);
  const Worker::RankInfo& rank_info = client_->rank_info();
  Assignment assignment = losing_items_if_it_throws(*client_, attempt, [&] {
    return assignment_for(items, rank_info.rank, rank_info.machine_starts);
  });
  return {client_, attempt, detail::open_loop(*client_, std::move(assignment)), items.ahead};
}

Share Phase::share(const Chunks& chunks) {
  note_records_per_item(*client_, chunks.array, chunks.records);
  return share(Items{chunks.count(),
                     [&](uint64_t chunk) { return chunks.array.home_of(chunks[chunk].begin); }});
}

Chunks Phase::large_chunks(const RawArray& array) const {
  const Chunks blocks = array.chunks();
  return array.chunks(blocks.records * chunks_per_task(blocks, client_->rank_info().size));
}

void Phase::for_each(const Items& items, const std::function<void(uint64_t)>& body) {
  const Share mine = share(items);
  const auto take = [&] {
    client_->runtime().attempts().check(mine.attempt_);
    return detail::take_item(*client_, mine.attempt_, mine.loop_, mine.ahead_);
  };
  const std::exception_ptr error = run_items(*client_, take, body);
  if (!error) return;
  note_skipped_items(*client_);
  std::rethrow_exception(error);
}

void Phase::for_each(const Chunks& chunks, const std::function<void(Range)>& body) {
  const uint64_t count = chunks.count();
  const uint64_t per_task = chunks_per_task(chunks, client_->rank_info().size);
  note_records_per_item(*client_, chunks.array, chunks.records * per_task);
  const Items tasks{(count + per_task - 1) / per_task, [&](uint64_t task) {
                      return chunks.array.home_of(chunks[task * per_task].begin);
                    }};
  for_each(tasks, [&](uint64_t task) {
    const uint64_t end = std::min(count, (task + 1) * per_task);
    for (uint64_t chunk = task * per_task; chunk < end; ++chunk) body(chunks[chunk]);
  });
}

}  // namespace epocharray
