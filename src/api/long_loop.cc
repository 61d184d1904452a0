#include "api/long_loop.h"

namespace epocharray::detail {
namespace {

constexpr char kUnfinished[] = "for_each.unfinished";
constexpr char kSeconds[] = "for_each.seconds";

/// A list of more items might not fit in a sync's results.
constexpr uint64_t kMostItemsToList = 1 << 20;

thread_local LongLoop* t_loop = nullptr;

Time now() { return std::chrono::steady_clock::now(); }

/// The wait at a save is half a stretch, and a long stretch is the likelier to be the one.
double idle_seconds_in(const Results& results) {
  const std::vector<double> sums = results.reals(kSeconds);
  return sums.empty() || sums[0] <= 0 ? 0 : sums[1] / sums[0] / 2;
}

}  // namespace

LongLoop::LongLoop(Client& client, std::string_view name, const std::function<Items()>& describe,
                   const Body& body, const std::function<void(Phase&)>& before_sync,
                   int intervals_per_phase)
    : client_(client),
      name_(name),
      describe_(describe),
      body_(body),
      before_sync_(before_sync),
      intervals_(std::max(intervals_per_phase, 1)),
      threads_(client.runtime().settings().threads) {}

/// A worker that has unfinished items saves from within the phase's body. One that has none returns
/// from it, and learns from the results whether others have.
std::vector<Results> LongLoop::run() {
  for (;;) {
    take_in(client_.phase(name_, [this](Phase& phase) { run_attempt(phase); }));
    if (unfinished_.count() == 0) return std::move(results_);
    client_.runtime().record([](Recorder& recorder) { recorder.continue_phase(); });
  }
}

void LongLoop::take_in(Results results) {
  unfinished_.note_saved(results.gathered_bytes(kUnfinished));
  results_.push_back(std::move(results));
}

void LongLoop::run_attempt(Phase& phase) {
  phase_ = &phase;
  items_ = describe_();
  waiting_ = 0;
  error_ = nullptr;
  has_failed_ = false;
  const Worker::Standing& standing = client_.standing();
  const Generation generation = standing.stamp.generation;
  begin_phase(unfinished_.first_share(items_, generation, standing.rank, standing.machine_starts));
  client_.runtime().effects().forget_helpers();
  run_on_threads(client_, [this] { work(); });
  if (error_) std::rethrow_exception(error_);
  unfinished_.note_ran_out(generation);
}

void LongLoop::begin_phase(Hand hand) {
  const Worker::Standing& standing = client_.standing();
  const uint64_t finished = results_.empty() ? 0 : items_.count - unfinished_.count();
  hand.finished_before =
      finished * (standing.rank + 1) / standing.size - finished * standing.rank / standing.size;
  loop_ = open_loop(client_, std::move(hand));

  const Settings& settings = client_.runtime().settings();
  const Duration interval =
      settings.save_interval.count() > 0
          ? intervals_ * settings.save_interval
          : default_interval(settings.failure_timeout, intervals_, standing.size * settings.threads,
                             cores_per_thread());
  const Duration length =
      phase_length(interval, results_.empty() ? 0 : idle_seconds_in(results_.back()));
  const int first = standing.machine_starts[standing.machine];
  const int workers = standing.machine_starts[standing.machine + 1] - first;
  // The eager do more items, so they take turns at that.
  const int place =
      results_.size() % 2 == 0 ? standing.rank - first : first + workers - 1 - standing.rank;
  for (Thread& thread : threads_) {
    thread.timer.begin_phase(now() + length, eagerness_of(place, workers, cores_per_thread()));
  }
}

double LongLoop::cores_per_thread() const {
  const Worker::Standing& standing = client_.standing();
  const int workers =
      standing.machine_starts[standing.machine + 1] - standing.machine_starts[standing.machine];
  return std::min(1.0, 1.0 * client_.runtime().settings().cores / workers / threads_.size());
}

// ---- Each thread

void LongLoop::work() try {
  Effects::t_runs_items = true;
  const Finally leave_loop([] { Effects::t_runs_items = false; });
  Thread& thread = threads_[Phase::thread_index()];
  while (!has_failed_) {
    std::optional<uint64_t> item;
    if (!should_stop(thread, Stretch::item)) item = take_item(client_, loop_, items_.ahead);
    if (item) {
      run_item(thread, *item);
    } else if (!meet()) {
      return;
    }
  }
} catch (...) {
  fail(std::current_exception());
}

void LongLoop::run_item(Thread& thread, uint64_t item) {
  const Finally leave_item([&] {
    t_loop = nullptr;
    Client::hold_contributions_in(nullptr);
    thread.item.reset();
    thread.held.clear();
  });
  t_loop = this;
  Client::hold_contributions_in(&thread.held);
  Effects::t_has_written = false;
  thread.item = item;
  thread.timer.begin_stretch(Stretch::item, now());
  body_(*phase_, item);
  Client::hold_contributions_in(nullptr);
  client_.contribution().add(thread.held.outcome());
}

void LongLoop::safepoint(Stretch next) {
  if (t_loop == nullptr || Effects::t_has_written) return;
  if (t_loop->client_.runtime().effects().by_helpers()) return;
  Thread& thread = t_loop->threads_[Phase::thread_index()];
  if (t_loop->should_stop(thread, next)) {
    // This thread may be the one to save, and what it contributes then is not the item's.
    Client::hold_contributions_in(nullptr);
    LongLoop* const loop = std::exchange(t_loop, nullptr);
    loop->meet();
    t_loop = loop;
    Client::hold_contributions_in(&thread.held);
    Effects::t_has_written = false;
  }
  thread.timer.begin_stretch(next, now());
}

bool LongLoop::should_stop(Thread& thread, Stretch next) const {
  return thread.timer.should_stop_before(next, now()) && items_.count <= kMostItemsToList;
}

/// Returns after the save, or with false if this worker has nothing unfinished.
bool LongLoop::meet() {
  std::unique_lock lock(mutex_);
  if (++waiting_ == threads_.size()) changed_.notify_all();
  if (Phase::thread_index() != 0) {
    changed_.wait(lock, [&, before = meetings_] { return meetings_ != before || error_; });
    if (error_) std::rethrow_exception(error_);
    return goes_on_;
  }
  changed_.wait(lock, [&] { return waiting_ == threads_.size() || error_; });
  if (error_) std::rethrow_exception(error_);
  const Finally wake_others([&] { changed_.notify_all(); });
  try {
    goes_on_ = save();
  } catch (...) {
    // Noted here, since an item that caught it would go on as if it had been saved.
    error_ = std::current_exception();
    has_failed_ = true;
    throw;
  }
  waiting_ = 0;
  ++meetings_;
  return goes_on_;
}

void LongLoop::fail(std::exception_ptr error) {
  const std::lock_guard lock(mutex_);
  if (!error_) error_ = std::move(error);
  has_failed_ = true;
  changed_.notify_all();
}

// ---- The first thread, while the others wait

/// False, without a sync, if this worker has nothing unfinished.
bool LongLoop::save() {
  Hand kept{.items = client_.runtime().in_attempt<std::deque<Range>>(
                observe::Use::others, [](Attempt& attempt) -> Task<std::deque<Range>> {
                  co_return attempt.work().withdraw();
                })};
  if (before_sync_) before_sync_(*phase_);
  const auto is_suspended = [](const Thread& thread) { return thread.item.has_value(); };
  if (kept.items.empty() && std::ranges::none_of(threads_, is_suspended)) return false;
  report(kept.items);
  take_in(client_.save_phase(name_));
  begin_phase(std::move(kept));
  return true;
}

void LongLoop::report(const std::deque<Range>& queued) {
  std::vector<Range> unfinished(queued.begin(), queued.end());
  std::array<double, 2> seconds{};
  for (const Thread& thread : threads_) {
    if (thread.item) unfinished.push_back({*thread.item, *thread.item + 1});
    seconds[0] += thread.timer.seconds();
    seconds[1] += thread.timer.squared_seconds() * cores_per_thread();
  }
  const std::string listing = UnfinishedItems::list(std::move(unfinished));
  phase_->gather_bytes(kUnfinished, 0, std::as_bytes(std::span(listing)));
  phase_->reduce(kSeconds, Reduce::sum, seconds);
}

}  // namespace epocharray::detail

namespace epocharray {

std::vector<Results> Job::for_each(std::string_view name, const std::function<Items()>& describe,
                                   const std::function<void(Phase&, uint64_t)>& body,
                                   const std::function<void(Phase&)>& before_sync,
                                   int intervals_per_phase) {
  return detail::LongLoop(*client_, name, describe, body, before_sync, intervals_per_phase).run();
}

void Phase::safepoint() { detail::LongLoop::safepoint(Stretch::safepoint); }
void Phase::last_safepoint() { detail::LongLoop::safepoint(Stretch::last_safepoint); }

void Phase::repeatable(const std::function<void()>& writes) {
  const bool had_written = Effects::t_has_written;
  writes();
  Effects::t_has_written = had_written;
}

}  // namespace epocharray
