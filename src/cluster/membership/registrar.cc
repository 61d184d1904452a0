#include "cluster/membership/registrar.h"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>

#include "cluster/membership/reach.h"
#include "cluster/membership/timeouts.h"
#include "ledger/record/drains.h"
#include "ledger/record/exclusion.h"
#include "ledger/record/retry_limit.h"
#include "ledger/record/transitions.h"

namespace epocharray {
namespace {

using Record = wire::LedgerRecord;

constexpr int kSlotsPerWindow = 30;
constexpr size_t kWatchersOfLauncher = 2;

/// Empty if all run the same build.
std::string describe_odd_builds(std::span<const wire::Registration> registrations) {
  std::map<uint32_t, std::set<std::string>> machines;
  for (const wire::Registration& registration : registrations) {
    machines[registration.build()].insert(registration.identity().machine());
  }
  if (machines.size() == 1) return "";
  std::string text = "the workers run different builds, which may not give the same answers";
  for (const auto& [build, names] : machines) {
    text += fmt::format("; {:08x} on {}", build, *names.begin());
    if (names.size() > 1) text += fmt::format(" and {} more", names.size() - 1);
  }
  return text + ". Give all hosts the same program and the same epocharray";
}

}  // namespace

Task<> Registrar::advance(bool has_commit, std::vector<uint64_t> unreached) {
  const uint64_t generation = ledger_.record().generation();
  if (view_change_.generation != generation) {
    const Time now = context_.loop.now();
    const Duration pause = pause_before_retry(ledger_.record(), context_.settings);
    if (now < ledger_.generation_seen_at() + pause) co_return;
    wire::Registration registration = own_registration(has_commit);
    const wire::Member* listed = find_member(ledger_.record(), context_.settings.name);
    if (listed != nullptr && registered_for_ != Generation{generation} &&
        is_in_repeated_partition(ledger_.record(), listed->worker())) {
      const auto silent = co_await find_silent_machines(context_, network_, ledger_.record());
      unreached = processes_at(silent, ledger_.record());
    }
    registration.mutable_member()->mutable_unreached()->Assign(unreached.begin(), unreached.end());
    registered_for_ = Generation{generation};
    const bool posted = co_await ledger_.try_post(registration);
    if (!posted) co_return;
    view_change_ = {generation, now, now + time_to_first_look(), now};
    watching_.clear();
    const wire::Member* crashed = crashed_member(ledger_.record());
    if (crashed != nullptr && finishing_order() < kWatchersOfLauncher)
      watching_.spawn(watch_launcher_of(crashed->address()));
  }
  // It registers only to give up its lease.
  if (is_drained_for_good(ledger_.record(), context_.settings.machine)) co_return;
  if (context_.loop.now() >= view_change_.next_look) co_await try_finishing();
}

wire::Registration Registrar::own_registration(bool has_commit) const {
  const Settings& settings = context_.settings;
  wire::Registration registration;
  registration.set_store(ledger_.record().store());
  registration.set_incarnation(ledger_.record().incarnation().id());
  registration.set_generation(ledger_.record().generation());
  registration.mutable_identity()->set_name(settings.name);
  registration.mutable_identity()->set_machine(settings.machine);
  registration.mutable_identity()->set_rack(settings.rack);
  registration.mutable_identity()->set_is_rack_a_hint(settings.is_rack_a_hint);
  registration.mutable_identity()->set_folder_place(settings.folder_place);
  registration.mutable_identity()->set_mark_series(settings.mark_series);
  registration.mutable_member()->set_address(network_.address());
  registration.mutable_member()->set_process(process_);
  registration.mutable_member()->set_has_commit(has_commit);
  registration.mutable_member()->set_shared_memory(settings.shared_memory);
  registration.mutable_member()->set_is_marked(settings.is_marked);
  registration.mutable_member()->set_has_opening(settings.has_opening);
  registration.set_workers_on_host(settings.workers_on_host);
  registration.set_launch(settings.launch);
  registration.mutable_ended_processes()->Assign(settings.ended_processes.begin(),
                                                 settings.ended_processes.end());
  registration.set_build(settings.build);
  *registration.mutable_purpose() = purpose_of(settings);
  // There may be thousands of registrations, so they have only the inputs that are needed.
  wire::Inputs& inputs = *registration.mutable_purpose()->mutable_inputs();
  is_of_job(ledger_.record(), settings.launch) ? inputs.Clear() : inputs.clear_names();
  registration.set_fate(static_cast<uint32_t>(fate_in_finished_run(ledger_.record(), settings)));
  return registration;
}

/// Any worker may finish the view change, but the ledger would be overloaded if all of them read
/// all registrations. So they start at staggered times, and the later ones act only if the earlier
/// ones are gone.
Duration Registrar::time_to_first_look() const {
  const auto order = static_cast<double>(finishing_order());
  const double windows = std::max(std::log2(1 + order) / 4, order / kSlotsPerWindow);
  return std::chrono::duration_cast<Duration>(window() * windows);
}

/// A worker that has crashed is waited for only because its launcher will restart it. When a host
/// shuts down, the launcher may outlive the worker by a moment.
Task<> Registrar::watch_launcher_of(std::string address) {
  const Settings& settings = context_.settings;
  if (!settings.adapts_timeouts || settings.launcher_port == 0) co_return;
  for (int slot = 0; slot < kSlotsPerWindow && ledger_.record().state() == Record::OPEN; ++slot) {
    view_change_.is_launcher_gone =
        co_await network_.is_port_closed(address, settings.launcher_port);
    if (view_change_.is_launcher_gone) co_return;
    co_await sleep(context_.loop, window() / kSlotsPerWindow);
  }
}

/// The member that is no longer waited for, or null.
const wire::Member* Registrar::given_up_member() const {
  const Record& record = ledger_.record();
  if (context_.loop.now() - view_change_.since < grace_for_silent(record, context_.settings))
    return nullptr;
  return view_change_.is_launcher_gone ? crashed_member(record) : silent_member(record);
}

Task<> Registrar::try_finishing() {
  const uint64_t generation = view_change_.generation;
  std::vector<wire::Registration> registrations = co_await ledger_.registrations(generation);
  const Settings& settings = context_.settings;
  std::vector<wire::Registration> joining = eligible(ledger_.record(), registrations, settings);
  const Time now = context_.loop.now();
  view_change_.next_look = now + window() * finishing_order() / kSlotsPerWindow;
  if (joining.empty()) {
    view_change_.generation = 0;  // The registry was out of reach or has been lost: post again.
    co_return;
  }
  // The workers of a third job are waited for by nobody.
  std::set<uint64_t> launches(ledger_.record().launches().begin(),
                              ledger_.record().launches().end());
  for (const wire::Registration& each : joining) launches.insert(each.launch());
  std::erase_if(registrations, [&](const auto& each) { return !launches.contains(each.launch()); });
  if (registrations.size() > view_change_.arrivals) {
    // The first look says nothing about when those workers arrived.
    if (view_change_.arrivals > 0) view_change_.last_arrival = now;
    view_change_.arrivals = registrations.size();
  }

  const Duration limit = registration_window(ledger_.record(), registrations, settings);
  // While workers are still trickling in, the hosts are slow and not dead.
  const bool waited =
      now - view_change_.since >= limit && now - view_change_.last_arrival >= window() / 3;
  const bool is_complete =
      all_registered(ledger_.record(), registrations, settings) ||
      all_registered_but(given_up_member(), ledger_.record(), registrations, settings);
  if (!waited && !is_complete) co_return;

  if (std::string why = why_wait(ledger_.record(), joining, settings); !why.empty()) {
    if (is_complete) co_return co_await turn_all_away(joining, std::move(why));
    if (view_change_.obstacle.empty()) {
      context_.log(LogLevel::warning,
                   why + ". Waiting for them, since this may be a host that has been brought back");
    }
    view_change_.obstacle = std::move(why);
    co_return;
  }
  leave_out_other_builds(joining);
  if (std::string why = describe_odd_builds(joining); !why.empty())
    co_return co_await turn_all_away(joining, std::move(why));
  if (std::string why = why_not_taken_up(ledger_.record(), joining, settings); !why.empty()) {
    if (!is_complete) throw UsageError(why);  // The silent job may yet come back.
    co_return co_await turn_all_away(joining, std::move(why));
  }
  if (const size_t missing = count_missing_workers(ledger_.record(), joining, settings);
      missing > 0 && !continues_job(ledger_.record(), registrations, settings)) {
    context_.log(LogLevel::warning,
                 fmt::format("only {} of {} workers joined within the start timeout",
                             joining.size(), joining.size() + missing));
  }
  const std::string refusal = co_await finish(joining, std::set<uint64_t>());
  if (!refusal.empty()) co_return co_await finish_without_newcomers(joining, refusal);
}

/// The build of a job is that of its surviving members, if it has any.
void Registrar::leave_out_other_builds(std::vector<wire::Registration>& joining) const {
  const Record& record = ledger_.record();
  std::set<uint64_t> members;
  for (const wire::Member& member : record.members()) members.insert(member.process());
  const auto survives = [&](const wire::Registration& each) {
    return members.contains(each.member().process());
  };
  if (std::ranges::none_of(joining, survives)) return;
  if (context_.settings.build != record.build()) throw UsageError(kOtherBuild);
  std::erase_if(joining, [&](const auto& each) { return each.build() != record.build(); });
}

Task<std::string> Registrar::finish(std::vector<wire::Registration> registrations,
                                    std::set<uint64_t> launches_without_room) {
  const LedgerClient::Change change = [&](Record& record) {
    if (record.state() != Record::OPEN || record.generation() != view_change_.generation) {
      return false;
    }
    finish_view_change(record, registrations, context_.settings, context_.loop.random());
    record.set_build(context_.settings.build);
    for (const uint64_t launch : launches_without_room) record.add_launches_without_room(launch);
    return true;
  };
  try {
    co_await ledger_.update(change);
  } catch (const RecordTooLarge& error) {
    co_return error.what();
  }
  co_return "";
}

/// A job that has been running goes on with the hosts that it had.
Task<> Registrar::finish_without_newcomers(std::vector<wire::Registration> registrations,
                                           std::string refusal) {
  std::set<uint64_t> newcomers;
  for (const wire::Registration& each : registrations) newcomers.insert(each.launch());
  const size_t launches = newcomers.size();
  std::set<std::string_view> members;
  for (const wire::Member& member : ledger_.record().members())
    members.insert(member_identity(ledger_.record(), member).name());
  for (const wire::Registration& each : registrations) {
    if (is_of_job(ledger_.record(), each.launch()) && members.contains(each.identity().name()))
      newcomers.erase(each.launch());
  }
  if (!newcomers.empty() && newcomers.size() < launches) {
    if (newcomers.contains(context_.settings.launch)) throw UsageError(kNoRoomForHost);
    std::erase_if(registrations,
                  [&](const auto& each) { return newcomers.contains(each.launch()); });
    refusal = co_await finish(registrations, newcomers);
  }
  if (!refusal.empty()) co_await turn_all_away(registrations, std::move(refusal));
}

/// Ends the job of these workers, which then all fail with `why`.
Task<> Registrar::turn_all_away(std::span<const wire::Registration> registrations,
                                std::string why) {
  const LedgerClient::Change change = [&](Record& record) {
    if (record.state() != Record::OPEN || record.generation() != view_change_.generation) {
      return false;
    }
    turn_away(record, registrations, {ErrorKind::usage, why});
    return true;
  };
  co_await ledger_.update(change);
}

std::string Registrar::obstacle() const {
  const Record& record = ledger_.record();
  const bool is_current =
      record.state() == Record::OPEN && record.generation() == view_change_.generation;
  return is_current ? view_change_.obstacle : "";
}

Duration Registrar::window() const { return shortest_window(ledger_.record(), context_.settings); }

/// The order is by rank. But the workers of a machine that has fallen silent are skipped, so that
/// nobody waits for them. So are those of another machine on which a worker has crashed, since the
/// rest may have crashed with it.
size_t Registrar::finishing_order() const {
  const Record& record = ledger_.record();
  const wire::Member* suspect = suspected_member(record);
  const std::string* skipped =
      suspect != nullptr ? &member_identity(record, *suspect).machine() : nullptr;
  if (skipped != nullptr && *skipped == context_.settings.machine && !silent_member(record)) {
    skipped = nullptr;
  }
  size_t order = 0;
  for (const wire::Member& member : record.members()) {
    if (member.process() == process_) return order;
    if (skipped == nullptr || member_identity(record, member).machine() != *skipped) ++order;
  }
  return context_.settings.start_order;
}

}  // namespace epocharray
