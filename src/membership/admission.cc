#include "membership/admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "membership/exclusion.h"
#include "membership/reach.h"
#include "membership/transitions.h"

namespace epocharray {

using namespace std::chrono_literals;
using Record = wire::LedgerRecord;

namespace {

/// Empty if all run the same build.
std::string describe_odd_builds(std::span<const wire::Notice> notices) {
  std::map<uint32_t, std::set<std::string>> machines;
  for (const wire::Notice& notice : notices)
    machines[notice.build()].insert(notice.seat().machine());
  if (machines.size() == 1) return "";
  std::string text =
      "warning: the workers run different builds, which may not give the same answers";
  for (const auto& [build, names] : machines) {
    text += fmt::format("; {:08x} on {}", build, *names.begin());
    if (names.size() > 1) text += fmt::format(" and {} more", names.size() - 1);
  }
  return text;
}

}  // namespace

Admission::Admission(Context& context, LedgerClient& ledger, Network& network, CheckDisk check_disk)
    : context_(context),
      ledger_(ledger),
      network_(network),
      check_disk_(std::move(check_disk)),
      process_(context.loop.random()),
      news_(context.loop) {}

Task<bool> Admission::join() {
  const std::string& name = context_.settings.name;
  const Duration first_pause = std::min<Duration>(1ms + 5ms * closing_order(), longest_pause());
  for (Duration pause = first_pause;; pause = std::min(pause * 3 / 2, longest_pause())) {
    has_news_ = false;
    confirmed_at_ = context_.loop.now();
    co_await ledger_.refresh();
    const Record& record = ledger_.record();
    const bool has_commit = check_disk_(record);
    if (job_is_over()) co_return false;

    const wire::Member* listed = find_member(record, name);
    Cause cause;
    if (record.state() == Record::ENDED) {
      cause.message = "a job is starting";
    } else if (record.state() == Record::OPEN) {
      co_await register_for_list(has_commit);
    } else if (listed == nullptr) {
      co_await ask_to_join();
      const bool are_gone = co_await members_are_gone(pause);
      if (are_gone) cause.message = "no member of the job answers any more";
    } else if (listed->process() == process_) {
      const bool is_own_job = std::ranges::count(record.launches(), context_.settings.launch) > 0;
      (is_own_job ? run_ : awaited_run_) = record.run();
      co_return true;
    } else if (run_ != 0) {
      throw Fenced(fmt::format("another process has taken the place of worker {}", name));
    } else {
      cause.message = fmt::format("worker {} was restarted", name);
      cause.accused = WorkerId{static_cast<uint16_t>(listed->worker())};
    }

    if (!cause.message.empty()) {
      co_await raise_from_here(cause);
    } else if (!is_running(ledger_.record(), registered_for_)) {
      if (!has_news_) co_await news_.wait_for(pause);
    } else if (find_member(ledger_.record(), name) == nullptr) {
      co_await sleep(context_.loop, pause);
    }
  }
}

bool Admission::own_job_has_ended() const {
  const Record& record = ledger_.record();
  if (record.state() != Record::ENDED) return false;
  // A latecomer that the job never admitted must not go on to start a job of its own.
  if (run_ == 0 && awaited_run_ != 0 && awaited_run_ == record.run()) return true;
  return std::ranges::count(record.ended_launches(), context_.settings.launch) > 0;
}

bool Admission::job_is_over() const {
  const Record& record = ledger_.record();
  const bool has_seen_a_job = run_ != 0 || awaited_run_ != 0;
  return (has_seen_a_job && record.state() == Record::ENDED) ||
         (run_ != 0 && run_ != record.run()) || is_retired(record, context_.settings.launch);
}

Task<> Admission::raise_from_here(Cause cause) {
  const LedgerClient::Change change = [&, seen = ledger_.record().generation()](Record& record) {
    if (record.generation() != seen) return false;
    raise(record, cause);
    return true;
  };
  co_await ledger_.update(change);
}

Task<> Admission::ask_to_join() {
  const std::string& name = context_.settings.name;
  const uint64_t generation = ledger_.record().generation();
  awaited_run_ = ledger_.record().run();
  if (const uint32_t strikes = strikes_against(ledger_.record(), name);
      strikes > 0 && excluded_from_ != generation) {
    const Duration back_off = context_.settings.failure_timeout * (1 << std::min(strikes, 3U));
    excluded_from_ = generation;
    back_off_until_ = context_.loop.now() + back_off;
    context_.counters.add(Counter::exclusions);
    context_.log(fmt::format("excluded after repeated failures; trying again in {:.0f} s",
                             std::chrono::duration<double>(back_off).count()));
  }
  if (context_.loop.now() < back_off_until_) co_return;

  co_await try_links_as_latecomer();
  const LedgerClient::Change change = [&](Record& record) {
    if (!is_running(record, Generation{generation}) ||
        !knock(record, context_.settings, unreached_.empty())) {
      return false;
    }
    context_.counters.add(Counter::knocks);
    return true;
  };
  co_await ledger_.update(change);
}

Task<> Admission::try_all_links() {
  unreached_ = one_on_each_machine(ledger_.record(), context_.settings.machine);
  unreached_ = co_await find_silent(context_, network_, unreached_, window() / 3);
}

/// Later tries are only of those that were silent: in a large, busy job somebody always is.
Task<> Admission::try_links_as_latecomer() {
  const uint64_t generation = ledger_.record().generation();
  if (std::exchange(tried_links_in_, generation) != generation) {
    co_await try_all_links();
    if (unreached_.empty()) co_return;
    context_.log(
        fmt::format("{} of the job's machines don't answer; joining later", unreached_.size()));
  } else {
    if (unreached_.empty() || context_.loop.now() < next_try_of_links_) co_return;
    unreached_ = co_await find_silent(context_, network_, unreached_, window() * 2 / 3);
  }
  next_try_of_links_ = context_.loop.now() + context_.settings.failure_timeout / 2;
}

/// If all members die, only a latecomer is left to raise the generation. It asks through the
/// ledger: one that merely can't reach the members must not abort them. Time counts only between
/// reads that got through, so that an outage of the ledger is not held against them.
Task<bool> Admission::members_are_gone(Duration pause) {
  const uint64_t generation = ledger_.record().generation();
  const uint64_t roll_call = ledger_.record().roll_call();
  if (ledger_.record().state() != Record::RUNNING) co_return false;
  roll_call_age_ = std::exchange(roll_call_, roll_call) == roll_call ? roll_call_age_ + pause : 0s;
  if (roll_call_age_ < 2 * context_.settings.failure_timeout) co_return false;
  if (roll_call != 0) {
    context_.counters.add(Counter::roll_calls_unanswered);
    co_return true;
  }

  roll_call_age_ = 0s;
  const LedgerClient::Change ask = [&](Record& record) {
    if (!is_running(record, Generation{generation}) || record.roll_call() != 0) return false;
    record.set_roll_call(context_.loop.random() | 1);
    return true;
  };
  co_await ledger_.update(ask);
  co_return false;
}

Task<> Admission::register_for_list(bool has_commit) {
  if (context_.loop.now() < back_off_until_) co_return;
  const uint64_t generation = ledger_.record().generation();
  if (opening_.generation != generation) {
    const Time now = context_.loop.now();
    wire::Notice notice = own_notice(has_commit);
    const wire::Member* listed = find_member(ledger_.record(), context_.settings.name);
    if (listed != nullptr && registered_for_ != Generation{generation} &&
        is_in_repeated_quarrel(ledger_.record(), listed->worker())) {
      co_await try_all_links();
      notice.mutable_member()->set_unreached(unreached_.size());
    }
    registered_for_ = Generation{generation};
    const bool posted = co_await ledger_.try_post(notice);
    if (!posted) co_return;
    opening_ = {generation, now, now + time_to_first_look(), now};
  }
  if (context_.loop.now() >= opening_.next_look) co_await try_closing();
}

wire::Notice Admission::own_notice(bool has_commit) const {
  const Settings& settings = context_.settings;
  wire::Notice notice;
  notice.set_store(ledger_.record().store());
  notice.set_generation(ledger_.record().generation());
  notice.mutable_seat()->set_name(settings.name);
  notice.mutable_seat()->set_machine(settings.machine);
  notice.mutable_member()->set_address(network_.address());
  notice.mutable_member()->set_process(process_);
  notice.mutable_member()->set_has_commit(has_commit);
  notice.set_launch(settings.launch);
  notice.set_resume(settings.resume);
  notice.set_build(settings.build);
  return notice;
}

/// Anyone may close the list, but if all read all notices the ledger would drown. So they take
/// turns, at most 30 in a window, and the later ones only ever act if the earlier ones are gone.
Duration Admission::time_to_first_look() const {
  const auto order = static_cast<double>(closing_order());
  const double windows = std::max(std::log2(1 + order) / 4, order / 30);
  return std::chrono::duration_cast<Duration>(window() * windows);
}

Task<> Admission::try_closing() {
  const uint64_t generation = opening_.generation;
  std::vector<wire::Notice> notices = co_await ledger_.notices(generation);
  const Time now = context_.loop.now();
  opening_.next_look = now + window() * closing_order() / 30;
  if (notices.empty()) {
    opening_.generation = 0;  // The board was out of reach or has been lost: post again.
    co_return;
  }
  if (notices.size() > opening_.arrivals) {
    // The first look says nothing about when those workers arrived.
    if (opening_.arrivals > 0) opening_.last_arrival = now;
    opening_.arrivals = notices.size();
  }

  const Settings& settings = context_.settings;
  const Duration limit = wait_for_absent(notices);
  // While workers are still trickling in, the hosts are slow and not dead.
  const bool waited = now - opening_.since >= limit && now - opening_.last_arrival >= window() / 3;
  if (!waited && !all_registered(ledger_.record(), notices, settings)) co_return;

  const LedgerClient::Change change = [&](Record& record) {
    if (record.state() != Record::OPEN || record.generation() != generation) return false;
    close(record, notices, settings, context_.loop.random());
    return true;
  };
  co_await ledger_.update(change);
  if (const std::string odd = describe_odd_builds(notices); !odd.empty()) context_.log(odd);
}

/// A list without any worker of the last job ends that job. If it has not ended by itself, its
/// members may be alive, and get the time that they need to notice the raise.
Duration Admission::wait_for_absent(std::span<const wire::Notice> notices) const {
  const Settings& settings = context_.settings;
  if (continues_job(ledger_.record(), notices)) {
    return registration_window(ledger_.record(), notices, settings);
  }
  if (notices.size() < settings.expected_workers) return settings.start_timeout;
  return 2 * settings.failure_timeout + window();
}

Duration Admission::window() const { return shortest_window(ledger_.record(), context_.settings); }

size_t Admission::closing_order() const {
  const auto& members = ledger_.record().members();
  for (int rank = 0; rank < members.size(); ++rank) {
    if (members[rank].process() == process_) return rank;
  }
  return context_.settings.start_order;
}

/// Only those that may have to close the list need to ask the ledger often. The others hear from
/// their neighbours in the tree that it is closed.
Duration Admission::longest_pause() const {
  if (ledger_.record().state() == Record::RUNNING) return window() / 8;
  return std::min<Duration>(10ms * (2 + closing_order()), window() / 3);
}

}  // namespace epocharray
