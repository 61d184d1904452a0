#include "api/long_loop.h"

#include <fmt/format.h>

#include <cmath>
#include <future>
#include <thread>

#include "cluster/collectives/save_poll.h"

namespace epocharray::detail {
namespace {

constexpr char kCount[] = "for_each.count";
/// 1 if a replay may call `describe`: it changed nothing, and read no more than can be kept.
constexpr char kIsCheckable[] = "for_each.checkable";
/// What it read on rank 0, if anything.
constexpr char kReads[] = "for_each.reads";

constexpr int kPollsPerTimeout = 5;
constexpr int kPollsRemembered = 16;
/// While the workers get ready for a save.
constexpr int kQuickPollsPerPoll = 4;
constexpr std::chrono::milliseconds kLookForReadinessEvery{2};
constexpr std::chrono::seconds kLongestGettingReady{30};
/// About so many phases count toward a worker's share of the quota.
constexpr uint64_t kPhasesRemembered = 3;
/// The pace is that of about one item's time, or of this if that is longer.
constexpr std::chrono::duration<double> kShortestPaceMemory{2};

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

LongLoop::LongLoop(Client& client, std::string_view name, const std::function<Items()>& describe,
                   const Body& body, const std::function<void(Phase&)>& before_sync)
    : client_(client),
      gate_(client.runtime().save_gate()),
      settings_(client.runtime().settings()),
      name_(name),
      describe_(describe),
      body_(body),
      before_sync_(before_sync),
      clocks_(client.loop_threads()) {}

/// The calling thread runs items, and the saver gets a new thread. That is because the calling
/// thread has the program's malloc arena, and may be the one that handles its signals.
std::vector<Results> LongLoop::run() {
  if (client_.rules().is_in_phase()) throw UsageError("Job::for_each was called inside a phase");
  Attempts& attempts = client_.runtime().attempts();
  attempts.lead();
  const Finally lead_again([&] { attempts.lead(); });  // The saver leads meanwhile.
  check_saved_count();
  while (!run_threads()) client_.remake_if_due();
  return std::move(results_);
}

/// Returns false if the loop has stopped early, since derived arrays have lost extents.
bool LongLoop::run_threads() {
  gate_.begin_loop(client_.loop_threads());
  const Finally end_loop([this] { gate_.end_loop(); });
  std::future<bool> saver;
  const auto start_saver = [&] {
    saver = std::async(std::launch::async, [this] { return run_phases(); });
  };
  run_on_threads(
      client_, [this] { work(); }, start_saver);
  return saver.get();
}

/// This comes before the loop's saved phases are skipped, so that `describe` sees the catalogue
/// that it saw when the loop began.
void LongLoop::check_saved_count() {
  const std::optional<wire::Outcome> first = client_.peek_at_saved_phase();
  if (!first || first->step().name() != name_ || client_.is_failure_due(first->step())) return;
  const Results saved = results_of(*first);
  if (saved.integer(kIsCheckable) == 0) return;
  uint64_t count = 0;
  const auto describe = [&] {
    client_.rules().changes_anything([&] { count = describe_().count; });
  };
  try {
    if (!client_.kept_reads().serve(saved.gathered_bytes(kReads), describe)) return;
  } catch (const std::exception&) {
    return;  // A loop that has ended does not need its inputs. Any other will call it again.
  }
  check_count(count, saved.integer(kCount));
}

void LongLoop::check_count(uint64_t count, uint64_t saved) const {
  if (count == saved) return;
  throw UsageError(fmt::format(
      "the loop '{}' has {} items, but in the run that it continues it had {}. Give it the same "
      "items, or start again with --start-over",
      name_, count, saved));
}

// ---- The saver

/// A worker that has unfinished items saves from within the phase's body. A worker that has none
/// returns from the body, and learns from the phase's results whether other workers have any left.
bool LongLoop::run_phases() {
  SaveGate::enter_as_saver();
  const Finally end_loop([this] { gate_.end_loop(); });
  for (;;) {
    const auto body = [this](Phase& phase) { run_attempt(phase); };
    try {
      const bool goes_on = take_in(client_.phase(name_, body));
      if (ran_out_at_) gate_.note_sync_at_end(now() - *std::exchange(ran_out_at_, {}));
      if (!goes_on) return true;
    } catch (const RemakeDue&) {
      return false;
    }
    client_.runtime().record([](Recorder& recorder) { recorder.continue_phase(); });
  }
}

/// Returns whether the loop goes on after this phase. The program gets the results without the
/// loop's own.
bool LongLoop::take_in(wire::Outcome outcome) {
  const Results all = results_of(outcome);
  unfinished_.note_saved(all.gathered_bytes(kUnfinishedItems));
  if (results_.empty()) saved_count_ = all.integer(kCount);
  wire::Outcome own;
  for (wire::Reduction& reduction : *outcome.mutable_reductions()) {
    const std::string& name = reduction.name();
    if (name == kUnfinishedItems || name == kCount || name == kIsCheckable || name == kReads) {
      continue;
    }
    *own.add_reductions() = std::move(reduction);
  }
  results_.push_back(results_of(std::move(own)));
  return std::ranges::count(all.names(), kUnfinishedItems) > 0;
}

/// After an abort, this stops all threads before the worker recovers. Otherwise a thread could read
/// in the new generation, where its item may belong to another worker and the item's input may be
/// gone.
void LongLoop::run_attempt(const Phase& phase) try {
  if (!phase_) phase_.emplace(phase);
  gate_.begin_describing();
  describe_in_phase();
  begin_phase(assign_items());
  do {
    wait_until_save_is_due();
  } while (save());
  unfinished_.note_ran_out(client_.rank_info().stamp.generation);
} catch (...) {
  ++aborts_;
  gate_.stop(std::current_exception());
  throw;
}

void LongLoop::describe_in_phase() {
  bool has_changed = false;
  const std::optional<std::string> reads = client_.kept_reads().keep(
      [&] { has_changed = client_.rules().changes_anything([&] { items_ = describe_(); }); });
  if (saved_count_ != 0) return check_count(items_.count, saved_count_);
  phase_->max(kCount, items_.count);
  phase_->min(kIsCheckable, reads && !has_changed ? 1 : 0);
  if (reads && !reads->empty() && client_.rank_info().rank == 0) {
    phase_->gather_bytes(kReads, 0, std::as_bytes(std::span(*reads)));
  }
}

/// Returns this worker's queue. An item that has outlasted an abort and may go on is running
/// already, and is left out of the queue.
Assignment LongLoop::assign_items() {
  const Worker::RankInfo& rank_info = client_.rank_info();
  Assignment assignment = unfinished_.first_share(items_, rank_info.stamp.generation,
                                                  rank_info.rank, rank_info.machine_starts);
  // If this worker has missed a commit, another worker may have run one of its items and saved some
  // output in that commit. No item may then go on.
  const bool has_missed_none =
      std::exchange(epoch_, rank_info.stamp.epoch) == rank_info.stamp.epoch;
  const std::vector<uint64_t> kept =
      gate_.resume([&](uint64_t item) { return has_missed_none && assignment.has(item); });
  handed_back_.clear();
  for (const uint64_t item : kept) assignment.remove(item);
  under_way_ = std::ssize(kept);
  client_.runtime().count(Counter::items_kept, kept.size());
  return assignment;
}

void LongLoop::begin_phase(Assignment assignment) {
  const Worker::RankInfo& rank_info = client_.rank_info();
  const uint64_t finished = results_.empty() ? 0 : items_.count - unfinished_.count();
  assignment.finished_before =
      finished * (rank_info.rank + 1) / rank_info.size - finished * rank_info.rank / rank_info.size;
  loop_ = open_loop(client_, std::move(assignment));
  set_quota(finished);
  has_other_machines_ = rank_info.machine_starts.size() > 2;
  look_ahead(items_.count - finished);
  ran_out_at_.reset();
  gate_.begin_phase();
}

void LongLoop::set_quota(uint64_t finished) {
  const bool is_limited = items_.most_begun && items_.count <= Items::kMostForSaves;
  const uint64_t most = is_limited ? std::max(items_.most_begun(finished), finished) : items_.count;
  const Worker::RankInfo& rank_info = client_.rank_info();
  // The shares add up only if all workers take them from the same poll.
  if (last_poll_.generation != rank_info.stamp.generation) last_poll_ = {};
  quota_ = most >= items_.count ? INT64_MAX
                                : quota_of(most - finished, rank_info.size,
                                           last_poll_.own_items_begun, last_poll_.all_items_begun);
  items_begun_ = items_begun_ - items_begun_ / kPhasesRemembered;
  quota_left_ = quota_ - under_way_;
  has_begun_item_ = false;
}

Duration LongLoop::usual_period() const {
  return Duration(settings_.failure_timeout) / kPollsPerTimeout;
}

Duration LongLoop::poll_period() const {
  return settings_.save_interval.count() > 0 ? Duration(settings_.save_interval) : usual_period();
}

/// A link that is idle gets its weight back, whether it has recovered or not. An item would show,
/// but takes too long for that late in the loop.
Weights::Machine LongLoop::recall_slow_link(Weights::Machine own) {
  had_slow_link_ |= own.has_slow_link && own.weight < kSlowWeight;
  if (!had_slow_link_ || own.is_light()) return own;
  return {.weight = std::nextafter(2 * kSlowWeight, 0.0F), .has_slow_link = true};
}

void LongLoop::look_ahead(uint64_t items_waiting) {
  const double threads = 1.0 * client_.rank_info().size * client_.loop_threads();
  const Outlook outlook = client_.runtime().enter([&](Worker& worker) {
    WorkQueue* const work = worker.attempt() != nullptr ? &worker.attempt()->work() : nullptr;
    const Outlook found(
        {.own = last_poll_.own_times,
         .all = last_poll_.all_pace,
         .machine = recall_slow_link(work ? work->own_weight() : Weights::Machine()),
         .rounds_left = double(items_waiting) / threads,
         .poll_period_s = std::chrono::duration<double>(poll_period()).count(),
         .is_cpu_bound = items_.is_cpu_bound});
    if (work != nullptr) work->set_behind(found.is_behind());
    return found;
  });
  is_behind_ = outlook.is_behind();
  usual_item_time_ = std::chrono::duration<double>(outlook.usual_item_s());
  const std::lock_guard lock(handed_back_mutex_);
  for (int thread = 0; items_.may_hand_back && thread < client_.loop_threads(); ++thread) {
    const std::optional<ItemTimes> item = clocks_.item_of(thread);
    const bool may = is_behind_ && item && !threads_that_handed_back_.contains(thread);
    gate_.set_hand_back(thread, {.if_unwritten = may && outlook.should_hand_back(*item),
                                 .if_written = may && outlook.should_hand_back_at_save(*item)});
  }
}

void LongLoop::wait_until_save_is_due() {
  for (;;) {
    const Time due = now() + poll_period();
    const bool has_run_out = gate_.wait_until(due);
    if (has_run_out) client_.runtime().record([](Recorder& recorder) { recorder.ran_out(); });
    if (items_.count > Items::kMostForSaves) {  // Their list might not fit in a sync's results.
      if (has_run_out) return;
      continue;
    }
    // If the poll is overdue, a machine has probably failed, so the threads pause. Whatever an item
    // wrote now would be rolled back, and the whole item would have to run again. But where polls
    // are late anyway, a slow machine is the likelier cause, and must not stop all others.
    const Time asked = std::max(now(), due);
    gate_.pause_at(asked + std::max(usual_period() / 2, 2 * poll_time_));
    const wire::SavePoll all = poll(!has_run_out, false);
    poll_time_ = std::max(poll_time_ - poll_time_ / kPollsRemembered, now() - asked);
    look_ahead(all.items_waiting());
    if (is_save_due(all)) return begin_save(all);
    gate_.reopen();
  }
}

void LongLoop::begin_save(const wire::SavePoll& all) {
  if (!all.has_work()) {
    ran_out_at_ = now();
    return;
  }
  if (is_logged(LogLevel::debug) && client_.rank_info().rank == 0) {
    write_log_line(LogLevel::debug,
                   fmt::format("a save of '{}' is due {}, after {:.1f} s, while {} items wait",
                               name_, all.needs_room() ? "for room" : "by time",
                               all.phase_s() / all.threads(), all.items_waiting()));
  }
  if (has_other_machines_) get_ready();
}

bool LongLoop::is_ready() const {
  return !gate_.is_held() && client_.runtime().enter([](Worker& worker) {
    return worker.attempt() == nullptr || !worker.attempt()->writer().is_flushing();
  });
}

/// A save waits for the slowest worker to reach safepoints and to flush its backlog. So all pause,
/// and poll until all are ready. But one that has waited for longer than it would take to get ready
/// again goes on meanwhile.
void LongLoop::get_ready() {
  const Time began = now();
  const Duration period = usual_period() / kQuickPollsPerPoll;
  const SaveGate::Times times = gate_.times();
  const auto usual_hold = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(times.held_s > 0 ? times.held_squared_s / times.held_s : 0));
  gate_.pause_at(began);
  std::optional<Time> goes_on_at;
  for (bool is_paused = true;;) {
    const Time due = now() + period;
    bool is_unready = is_paused && !goes_on_at && !is_ready();
    for (; is_unready && now() < due; is_unready = !is_ready())
      std::this_thread::sleep_for(kLookForReadinessEvery);
    if (!is_unready && !goes_on_at)
      goes_on_at = now() + std::max(usual_hold, now() - began) + period;
    if (!is_paused) gate_.wait_until(due);
    // Threads that write in their overlaps may never all let go at once, until the gate closes.
    const wire::SavePoll all = poll(true, is_unready && now() < began + kLongestGettingReady);
    if (!all.is_unready()) return;
    look_ahead(all.items_waiting());
    if (!is_paused || !goes_on_at || now() < *goes_on_at) continue;
    is_paused = false;
    gate_.reopen();
  }
}

/// If the user has set a save interval, the costs of a save are left at 0, so that every poll finds
/// a save due.
wire::SavePoll LongLoop::poll(bool has_work, bool is_unready) {
  const SaveGate::Times times = gate_.times();
  wire::SavePoll mine;
  mine.set_has_work(has_work);
  mine.set_is_unready(is_unready);
  mine.set_needs_room(needs_room());
  mine.set_items_begun(items_begun_);
  const ItemClocks::Reading clocks = clocks_.read(std::max(usual_item_time_, kShortestPaceMemory));
  *mine.mutable_pace() = clocks.in_loop;
  mine.set_items_waiting(client_.runtime().enter(
      [](Worker& worker) { return worker.attempt() ? worker.attempt()->work().size() : 0; }));
  mine.set_threads(client_.loop_threads());
  mine.set_cores(client_.loop_threads() * cores_per_thread());
  mine.set_phase_s(times.phase_s);
  if (settings_.save_interval.count() == 0) {
    mine.set_aborts_per_s(aborts_ / std::chrono::duration<double>(now() - began_).count());
    mine.set_held_s(times.held_s);
    mine.set_held_squared_s(times.held_squared_s);
    mine.set_last_wait_s(times.last_wait_s);
    mine.set_is_recovering(client_.runtime().enter([](Worker& worker) {
      return worker.generation_state() != nullptr && worker.generation_state()->is_recovering();
    }));
  }
  const wire::SavePoll all =
      client_.runtime().wait([&](Worker& worker) { return worker.poll(std::string(name_), mine); },
                             has_work ? monitoring::Use::computing : monitoring::Use::sync);
  last_poll_ = {client_.rank_info().stamp.generation, mine.items_begun(), all.items_begun(),
                clocks.lately, all.pace()};
  return all;
}

double LongLoop::cores_per_thread() const {
  const Worker::RankInfo& rank_info = client_.rank_info();
  const int workers =
      rank_info.machine_starts[rank_info.machine + 1] - rank_info.machine_starts[rank_info.machine];
  return std::min(1.0, 1.0 * settings_.cores / workers / client_.loop_threads());
}

/// Returns false, and does not sync, if this worker has no unfinished items.
bool LongLoop::save() {
  const std::vector<uint64_t> under_way = gate_.close();
  Assignment kept{.items = client_.runtime().in_attempt<std::deque<Range>>(
                      monitoring::Use::others, [](Attempt& attempt) -> Task<std::deque<Range>> {
                        co_return attempt.work().withdraw();
                      })};
  // These enter the queue only after the commit, since they may have written in this epoch.
  std::ranges::copy(std::exchange(handed_back_, {}), std::back_inserter(kept.items));
  std::ranges::sort(kept.items, {}, &Range::begin);
  if (before_sync_) gate_.run_before_sync([this] { before_sync_(*phase_); });
  if (kept.items.empty() && under_way.empty()) return false;

  std::vector<Range> unfinished(kept.items.begin(), kept.items.end());
  for (const uint64_t item : under_way) unfinished.push_back({item, item + 1});
  const std::string listing = UnfinishedItems::list(std::move(unfinished));
  phase_->gather_bytes(kUnfinishedItems, 0, std::as_bytes(std::span(listing)));
  // To stop its reads, a slow worker would have to wait for its prefetches, and all others with it.
  const bool stops_reads = under_way.empty() && !is_behind_;
  take_in(client_.save_phase(name_, stops_reads ? Reads::stop : Reads::go_on));
  epoch_ = client_.rank_info().stamp.epoch;
  under_way_ = std::ssize(under_way);
  begin_phase(std::move(kept));
  return true;
}

// ---- The threads that run items

void LongLoop::work() {
  gate_.enter(Phase::thread_index());
  const Finally leave_loop([] { SaveGate::leave(); });
  while (gate_.wait_for_turn()) {
    try {
      if (!may_begin_item()) {
        gate_.note_no_item();
        continue;
      }
      const std::optional<uint64_t> item = next_item();
      item ? run_item(*item) : gate_.note_ran_out();
    } catch (...) {
      gate_.fail(std::current_exception());
    }
    // This must come after `fail`, or a save could count a failed item as finished.
    gate_.end_item();
  }
}

std::optional<uint64_t> LongLoop::next_item() {
  if (quota_left_-- <= 0) return std::nullopt;
  const auto item = take_item(client_, Attempts::kWhicheverRuns, loop_, items_.ahead);
  if (!item) {
    ++quota_left_;
    return item;
  }
  has_begun_item_ = true;
  ++items_begun_;
  if (needs_room()) gate_.hurry_saver();
  return item;
}

/// Returns false after a short wait.
bool LongLoop::may_begin_item() {
  const auto wait = [this](Task<bool> (WorkQueue::*for_what)()) {
    return client_.runtime().in_attempt<bool>(
        monitoring::Use::others, [=](Attempt& attempt) { return (attempt.work().*for_what)(); });
  };
  if (is_behind_ && !wait(&WorkQueue::wait_for_thieves)) return false;
  return !items_.is_cpu_bound || wait(&WorkQueue::wait_for_core);
}

void LongLoop::run_item(uint64_t item) {
  Contribution held;
  const Finally stop_holding([] { Client::hold_contributions_in(nullptr); });
  Client::hold_contributions_in(&held);
  gate_.begin_item(item);
  const Finally log_time([this, item, began = now()] {
    if (!is_logged(LogLevel::debug)) return;
    const auto ms = (now() - began) / std::chrono::milliseconds(1);
    write_log_line(LogLevel::debug, fmt::format("item {} of '{}', ms: {}", item, name_, ms));
  });
  try {
    if (has_other_machines_) clocks_.begin_item(Phase::thread_index());
    const Finally stop_clocks(
        [this] { clocks_.end_item(Phase::thread_index(), std::uncaught_exceptions() == 0); });
    body_(*phase_, item);
  } catch (...) {
    if (!gate_.was_handed_back()) throw;
  }
  if (gate_.was_handed_back()) return hand_back(item);
  gate_.finish_item();
  Client::hold_contributions_in(nullptr);
  client_.contribute({}, [&](Contribution& to) { to.add(held.outcome()); });
}

/// What the item has claimed or written in this epoch would clash with a thief's writes. Such an
/// item waits for the next save, and asks for none: that would hold up all the items that still
/// run (journal/waits-at-size.md).
void LongLoop::hand_back(uint64_t item) {
  client_.runtime().count(Counter::items_handed_back, 1);
  const bool is_put_back =
      !SaveGate::has_written_in_epoch() &&
      client_.runtime().in_attempt<bool>(
          monitoring::Use::others, [=](Attempt& attempt) { return attempt.work().put_back(item); });
  const std::lock_guard lock(handed_back_mutex_);
  threads_that_handed_back_.insert(Phase::thread_index());
  if (!is_put_back) handed_back_.push_back({item, item + 1});
}

}  // namespace epocharray::detail

namespace epocharray {

std::vector<Results> Job::for_each(std::string_view name, const std::function<Items()>& describe,
                                   const std::function<void(Phase&, uint64_t)>& body,
                                   const std::function<void(Phase&)>& before_sync) {
  return detail::LongLoop(*client_, name, describe, body, before_sync).run();
}

void Phase::safepoint() { SaveGate::safepoint(); }
bool Phase::safepoint(const std::function<void()>& release) { return SaveGate::safepoint(release); }
void Phase::overlap_saves(const std::function<void()>& work) { SaveGate::overlap(work); }
void Phase::repeatable(const std::function<void()>& writes) { SaveGate::repeatable(writes); }

}  // namespace epocharray
