#include "cluster/membership/admission.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/membership/timeouts.h"
#include "ledger/record/drains.h"
#include "ledger/record/transitions.h"

namespace epocharray {

using namespace std::chrono_literals;
using Record = wire::LedgerRecord;

Admission::Admission(Context& context, LedgerClient& ledger, Network& network, CheckDisk check_disk,
                     IsOutdone is_outdone)
    : context_(context),
      ledger_(ledger),
      check_disk_(std::move(check_disk)),
      is_outdone_(std::move(is_outdone)),
      process_(context.loop.random()),
      registrar_(context, ledger, network, process_),
      joiner_(context, ledger, network),
      news_(context.loop) {}

Task<> Admission::begin_replay() {
  const uint64_t generation = context_.settings.replayed_barrier.generation;
  const LedgerClient::Change change = [&](Record& record) {
    return replay_end(record, generation);
  };
  if (generation != 0) co_await ledger_.update(change);
}

Task<bool> Admission::join() {
  const std::string& name = context_.settings.name;
  const uint64_t launch = context_.settings.launch;
  const Duration first_pause =
      std::min<Duration>(1ms + 5ms * registrar_.finishing_order(), longest_pause());
  for (Duration pause = first_pause;; pause = std::min(pause * 3 / 2, longest_pause())) {
    has_news_ = false;
    confirmed_at_ = context_.loop.now();
    co_await ledger_.refresh();
    const Record& record = ledger_.record();
    const uint64_t generation = record.generation();
    const bool has_commit = co_await check_disk_(record);
    if (record.generation() != generation) continue;  // Another task has read a newer record.
    if (has_left(record, context_.settings.machine)) throw Drained();
    if (job_is_over()) co_return false;
    const bool has_waited = co_await heed_saved_run(has_commit);
    if (has_waited) continue;
    if (is_displaced(record, launch)) {
      co_await wait_to_take_back(pause);
      continue;
    }
    if (std::ranges::count(record.launches_without_room(), launch) != 0) {
      throw UsageError(kNoRoomForHost);
    }
    if (first_generation_ == 0 && (record.state() == Record::OPEN || is_of_job(record, launch))) {
      first_generation_ = generation;
    }
    if (first_generation_ != 0 && first_generation_ < record.late_generation()) throw Outdated();

    const wire::Member* listed = find_member(record, name);
    Cause cause;  // Gets a message if only a view change can make this worker a member.
    if (record.state() == Record::ENDED) {
      cause.message = "a job is starting";
    } else if (record.state() == Record::OPEN) {
      if (!joiner_.is_backing_off()) co_await registrar_.advance(has_commit, joiner_.unreached());
    } else if (listed == nullptr) {
      const bool are_gone = co_await is_job_gone(pause);
      if (are_gone) cause.message = "no member of the job answers any more";
    } else if (listed->process() == process_) {
      run_ = record.run();
      joiner_.forget_probes();
      co_return true;
    } else if (run_ != 0) {
      throw Fenced(fmt::format("another process has taken the place of worker {}", name));
    } else {
      cause.message = fmt::format("worker {} was restarted", name);
      cause.suspected = id_of(*listed);
      cause.was_disconnected = true;
    }

    if (!cause.message.empty()) {
      const Generation seen{ledger_.record().generation()};
      co_await ledger_.start_view_change(seen, cause);
    } else if (!is_running(ledger_.record(), registered_for())) {
      if (!has_news_) co_await news_.wait_for(pause);
    } else if (find_member(ledger_.record(), name) == nullptr) {
      co_await sleep(context_.loop, pause);  // The view change finished without this worker.
    }
  }
}

/// Throws if the saved run leaves this worker nothing that it may do. Returns whether it has
/// waited, so that the record may be old.
Task<bool> Admission::heed_saved_run(bool has_commit) {
  const Record& record = ledger_.record();
  const Settings& settings = context_.settings;
  const uint64_t epoch = record.commit_epoch();
  const bool is_done = has_nothing_to_do(record, settings);
  const std::string why =
      is_displaced(record, settings.launch) ? "" : why_refused(record, settings);
  if ((!is_done && why.empty()) || outdone_epoch_ == epoch) co_return false;
  const bool is_outdone = co_await is_outdone_(has_commit);
  if (!is_outdone && is_done) throw NothingToDo();
  if (!is_outdone) throw UsageError(why);
  outdone_epoch_ = epoch;
  co_return true;
}

/// For a worker that the running generation does not list. It asks to join if the job is its own.
Task<bool> Admission::is_job_gone(Duration pause) {
  const Settings& settings = context_.settings;
  const Record& record = ledger_.record();
  if (may_join(record, settings.launch, purpose_of(settings))) {
    awaited_run_ = record.run();
    co_await joiner_.ask_to_join();
  } else if (joiner_.members_have_answered()) {
    throw UsageError(why_not_joinable(record, settings));
  }
  co_return co_await joiner_.members_are_gone(pause);
}

/// The job that has taken the place of this worker's keeps it while it may yet commit.
Task<> Admission::wait_to_take_back(Duration pause) {
  const Settings& settings = context_.settings;
  const Record& record = ledger_.record();
  const uint64_t generation = record.generation();
  if (!std::exchange(has_told_of_displacement_, true)) {
    context_.log(LogLevel::warning,
                 fmt::format("`{}` began while this job was silent. Waiting to see if it commits",
                             record.purpose().command().words()));
  }
  const Duration longest_view_change = settings.start_timeout + 4 * settings.failure_timeout;
  bool is_free = record.state() == Record::ENDED || record.blocked_generation() == generation ||
                 (record.state() == Record::OPEN &&
                  context_.loop.now() - ledger_.generation_seen_at() >= longest_view_change);
  if (!is_free) is_free = co_await joiner_.members_are_gone(pause);
  if (!is_free) co_return co_await sleep(context_.loop, pause);
  const LedgerClient::Change change = [&](Record& changed) {
    if (changed.generation() != generation || !is_displaced(changed, settings.launch)) return false;
    take_back(changed);
    return true;
  };
  co_await ledger_.update(change);
}

bool Admission::own_job_has_ended() const {
  const Record& record = ledger_.record();
  if (record.state() != Record::ENDED) return false;
  // A joiner that the job never admitted must not go on to start a job of its own.
  if (run_ == 0 && awaited_run_ != 0 && awaited_run_ == record.run() &&
      is_same(record.purpose().command(), purpose_of(context_.settings).command())) {
    return true;
  }
  return std::ranges::count(record.ended_launches(), context_.settings.launch) > 0;
}

bool Admission::job_is_over() const {
  const Record& record = ledger_.record();
  const uint64_t launch = context_.settings.launch;
  if (is_of_job(record, launch) || is_displaced(record, launch)) return false;
  return run_ != 0 || context_.settings.job_began_at != UINT64_MAX ||
         (awaited_run_ != 0 && record.state() == Record::ENDED) || is_retired(record, launch);
}

/// Only the workers that may have to finish the view change need to ask the ledger often. The
/// others hear from their neighbours in the tree that it has finished.
Duration Admission::longest_pause() const {
  const Duration window = shortest_window(ledger_.record(), context_.settings);
  if (ledger_.record().state() == Record::RUNNING) {
    // The generation may be blocked, and waiting for this worker to ask.
    return std::min<Duration>(window,
                              std::max<Duration>(context_.settings.unavailable_timeout, 1s)) /
           8;
  }
  return std::min<Duration>(10ms * (2 + registrar_.finishing_order()), window / 3);
}

}  // namespace epocharray
