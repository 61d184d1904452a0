#include "cluster/membership/admission.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/membership/timeouts.h"

namespace epocharray {

using namespace std::chrono_literals;
using Record = wire::LedgerRecord;

Admission::Admission(Context& context, LedgerClient& ledger, Network& network, CheckDisk check_disk)
    : context_(context),
      ledger_(ledger),
      check_disk_(std::move(check_disk)),
      process_(context.loop.random()),
      registrar_(context, ledger, network, process_),
      joiner_(context, ledger, network),
      news_(context.loop) {}

Task<bool> Admission::join() {
  const std::string& name = context_.settings.name;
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
    if (job_is_over()) co_return false;

    const wire::Member* listed = find_member(record, name);
    Cause cause;  // Gets a message if only a view change can make this worker a member.
    if (record.state() == Record::ENDED) {
      cause.message = "a job is starting";
    } else if (record.state() == Record::OPEN) {
      if (!joiner_.is_backing_off()) co_await registrar_.advance(has_commit);
    } else if (listed == nullptr) {
      awaited_run_ = record.run();
      co_await joiner_.ask_to_join();
      const bool are_gone = co_await joiner_.members_are_gone(pause);
      if (are_gone) cause.message = "no member of the job answers any more";
    } else if (listed->process() == process_) {
      const bool is_own_job = std::ranges::count(record.launches(), context_.settings.launch) > 0;
      (is_own_job ? run_ : awaited_run_) = record.run();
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

bool Admission::own_job_has_ended() const {
  const Record& record = ledger_.record();
  if (record.state() != Record::ENDED) return false;
  // A joiner that the job never admitted must not go on to start a job of its own.
  if (run_ == 0 && awaited_run_ != 0 && awaited_run_ == record.run()) return true;
  return std::ranges::count(record.ended_launches(), context_.settings.launch) > 0;
}

bool Admission::job_is_over() const {
  const Record& record = ledger_.record();
  const bool has_seen_a_job = run_ != 0 || awaited_run_ != 0;
  return (has_seen_a_job && record.state() == Record::ENDED) ||
         (run_ != 0 && run_ != record.run()) || is_retired(record, context_.settings.launch);
}

/// Only the workers that may have to finish the view change need to ask the ledger often. The
/// others hear from their neighbours in the tree that it has finished.
Duration Admission::longest_pause() const {
  const Duration window = shortest_window(ledger_.record(), context_.settings);
  if (ledger_.record().state() == Record::RUNNING) return window / 8;
  return std::min<Duration>(10ms * (2 + registrar_.finishing_order()), window / 3);
}

}  // namespace epocharray
