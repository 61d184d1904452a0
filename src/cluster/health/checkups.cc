#include "cluster/health/checkups.h"

#include <fmt/format.h>

#include <bit>

#include "base/median.h"
#include "cluster/membership/timeouts.h"
#include "cluster/ownership/placer.h"
#include "ledger/record/sick_leave.h"

namespace epocharray::health {
namespace {

using namespace std::chrono_literals;

constexpr int kSamplesPerPeriod = 8;
/// The log names those for whom a sync has waited so many periods, and again after twice as many.
constexpr uint32_t kPeriodsOfQuietWait = 32;
constexpr size_t kMostNamed = 4;
/// A worker names only the machines that it has waited for longest, to keep its message small.
constexpr int kMostAwaited = 8;

float seconds_in(Duration time) { return std::chrono::duration<float>(time).count(); }

std::string describe_awaited(const AwaitedList& list, const Roster& roster) {
  std::vector<std::string> texts;
  for (const Awaited& each : list) {
    if (texts.size() == kMostNamed) break;
    texts.push_back(fmt::format(
        "the {} {} {}", name_of(each.part()), each.part() == Awaited::LINK ? "to" : "on",
        roster.machine_name(WorkerId{static_cast<uint16_t>(each.worker())})));
  }
  return texts.empty() ? "most machines" : fmt::format("{}", fmt::join(texts, ", "));
}

/// The false alarm that has ended the last generation, if a failure timeout has.
std::optional<FalseAlarm> find_false_alarm(const wire::LedgerRecord& record, const Roster& roster,
                                           const Settings& settings) {
  const wire::Member* suspect = suspected_member(record);
  if (suspect == nullptr) return {};
  const wire::Suspicion& suspicion = *record.suspicions().rbegin();
  const WorkerId suspected{static_cast<uint16_t>(suspicion.suspected())};
  const WorkerId reporter{static_cast<uint16_t>(suspicion.reporter())};
  if (!suspicion.was_silent() || suspicion.was_early() ||
      suspect->process() != suspicion.suspected_process() || !roster.contains(suspected) ||
      !roster.contains(reporter))
    return {};
  return FalseAlarm{{roster.member(suspected).machine, roster.member(reporter).machine},
                    settings.failure_timeout};
}

}  // namespace

Task<> Checkups::run() {
  // Machines that one host emulates share all that could be slow.
  const bool can_compare =
      peers_.roster().machines() >= kFewestMachines && context_.settings.ledger_folder.empty();
  Decision inherited = can_compare ? slow_machines_.decision() : Decision();
  inherited.clear_filling_workers();
  inherited.clear_disk_leads();
  inherited.clear_awaited();
  follow(std::move(inherited));
  if (!can_compare) co_return;
  if (!rounds_.parent()) {
    scales_.emplace(peers_.roster(), slow_machines_.decision().weights());
    false_alarm_ = find_false_alarm(ledger_.record(), peers_.roster(), context_.settings);
  }

  const std::function<void(Part&, Part)> add = [](Part& into, const Part& other) {
    merge_vitals(into, other);
    merge_delays(into, other);
  };
  const std::function<Task<>(Part&)> decide_all = [this](Part& all) { return decide(all); };
  for (;;) {
    Part mine = co_await measure();
    const Part all =
        co_await rounds_.exchange(wire::Round::HEALTH, std::move(mine), add, decide_all);
    const Decision& decision = all.decision();
    follow(decision);
    note_pause_(std::chrono::round<Duration>(decision.longest_lag_s() * 1.0s));
    if (decision.has_removal() && speaks_against(decision.removal().machine()))
      co_await take_out(decision.removal(), decision.may_abort());
  }
}

Task<Part> Checkups::measure() {
  // All machines measure the same span, which leaves out the time that the round takes.
  const Time began = context_.loop.now();
  const uint64_t bytes_before = network_bytes();
  peers_.machine_waits().since(machine_waits_);
  store_.disk_meter().take();

  Vitals vitals;
  co_await sample(vitals);

  const float seconds = seconds_in(context_.loop.now() - began);
  vitals.set_machine(own_machine());
  vitals.set_workers(1);
  vitals.set_lacks_copies(questions_.lacks_copies());
  vitals.set_network_bytes_per_s(static_cast<float>(network_bytes() - bytes_before) / seconds);
  add_oldest_call(vitals);
  add_disk(vitals, seconds);
  Part part = with_waits(std::move(vitals), seconds);
  for (const auto& [machine, time] : questions_.heartbeat_times()) {
    Vitals& watched = *part.add_vitals();
    watched.set_machine(machine);
    watched.add_heartbeats_s(seconds_in(time));
  }
  add_delays(part, peers_.call_times().take(period_of(context_.settings) / 2),
             peers_.weights()[own_machine()], scramble(raw(peers_.self()) + scramble(++periods_)));
  co_return part;
}

/// Takes one period, also on a starved machine, since the round waits for all.
Task<> Checkups::sample(Vitals& vitals) {
  const Duration step = period_of(context_.settings) / kSamplesPerPeriod;
  const Time end = context_.loop.now() + period_of(context_.settings);
  float samples = 0;
  // The mean of the samples so far, with one more.
  const auto with = [&samples](float mean, float value) { return mean + (value - mean) / samples; };
  while (end - context_.loop.now() > step / 2) {
    const Time due = context_.loop.now() + step;
    co_await sleep(context_.loop, step);
    ++samples;
    const float lag_s = seconds_in(context_.loop.now() - due);
    vitals.set_lag_s(with(vitals.lag_s(), lag_s));
    vitals.set_longest_lag_s(std::max(vitals.longest_lag_s(), lag_s));
    const int waiting = questions_.waiting_calls();
    most_waiting_calls_ = std::max(most_waiting_calls_, waiting);
    const bool is_syncing = questions_.is_syncing();
    const float wait = is_syncing ? 1 : float(waiting) / float(most_waiting_calls_);
    vitals.set_wait_share(with(vitals.wait_share(), wait));
    vitals.set_sync_share(with(vitals.sync_share(), is_syncing ? 1 : 0));
    const Rounds::State state = questions_.state_of_round();
    vitals.set_round_share(
        with(vitals.round_share(), state != Rounds::State::between_rounds ? 1 : 0));
    vitals.set_deciding_share(
        with(vitals.deciding_share(), state == Rounds::State::deciding ? 1 : 0));
  }
}

void Checkups::add_oldest_call(Vitals& vitals) const {
  const std::optional<Holdup> holdup = peers_.longest_holdup();
  if (!holdup || holdup->time < 1s) return;
  OldCall& call = *vitals.mutable_oldest_call();
  call.set_machine(peers_.roster().member(holdup->peer).machine);
  call.set_part(holdup->part == Holdup::Part::link   ? Awaited::LINK
                : holdup->part == Holdup::Part::disk ? Awaited::DISK
                                                     : Awaited::WORKER);
  call.set_seconds(seconds_in(holdup->time));
  call.set_workers(1);
}

void Checkups::add_disk(Vitals& vitals, float seconds) {
  const uint64_t bytes = store_.bytes_in_use();
  const DiskMeter::Reading work = store_.disk_meter().take();
  if (work.requests > 0) request_s_ = seconds_in(work.busy) / float(work.requests);
  vitals.set_request_s(request_s_);
  vitals.set_disk_share(seconds_in(work.busy) / seconds);
  vitals.set_disk_bytes(float(bytes));
  vitals.set_disk_fill(float(bytes) / float(context_.settings.disk_bytes));
  if (Placer::is_near_quota(bytes, context_.settings.disk_bytes) ||
      (questions_.are_disks_equal() &&
       Placer::fills_ahead(vitals.disk_fill(), slow_machines_.decision().usual_disk_fill())))
    vitals.add_filling_workers(raw(peers_.self()));
}

/// A wait may be the fault of either end, so it counts for both.
Part Checkups::with_waits(Vitals vitals, float seconds) {
  std::vector<Duration> waits = peers_.machine_waits().since(machine_waits_);
  Part part;
  for (int count = 0; count < kMostAwaited; ++count) {
    const auto longest = std::ranges::max_element(waits);
    if (*longest == Duration::zero()) break;
    Vitals& awaited = *part.add_vitals();
    awaited.set_machine(longest - waits.begin());
    awaited.set_call_share(seconds_in(std::exchange(*longest, {})) / seconds);
    vitals.set_call_share(vitals.call_share() + awaited.call_share());
  }
  *part.add_vitals() = std::move(vitals);
  return part;
}

uint64_t Checkups::network_bytes() const {
  return context_.counters[Counter::network_bytes_between_machines] +
         context_.counters[Counter::bytes_served_to_machines];
}

Task<> Checkups::decide(Part& all) {
  const Comparison machines(all);
  Decision decision;
  std::vector<float> of_heartbeats(machines.machines());
  for (int machine = 0; machine < machines.machines(); ++machine)
    of_heartbeats[machine] = machines.slowdown_of_heartbeats(machine);
  *decision.mutable_weights() = scales_->weigh(all, of_heartbeats);
  if (std::exchange(epoch_, peers_.stamp().epoch) != peers_.stamp().epoch) {
    unsaved_periods_ = 0;
    waiting_periods_ = 0;
  }
  unsaved_periods_ += 1 - machines.usual_wait_share();
  const Time now = context_.loop.now();
  const Times times{period_of(context_.settings), now - std::exchange(decided_at_, now),
                    unsaved_periods_, std::exchange(false_alarm_, {})};
  if (slow_machines_.keeps_debts())
    settle_debts(slow_machines_.decision(), machines, peers_.roster(), times, decision);
  *decision.mutable_awaited() = find_awaited(slow_machines_.decision().awaited(), machines,
                                             peers_.roster(), times.period, decision);
  tell_of_long_wait(machines, decision.awaited());
  for (const Vitals& machine : all.vitals())
    decision.set_longest_lag_s(std::max(decision.longest_lag_s(), machine.longest_lag_s()));
  compare_disks(all, decision);
  all.Clear();
  *all.mutable_decision() = std::move(decision);
  co_return;
}

void Checkups::compare_disks(const Part& all, Decision& decision) const {
  std::vector<float> fills;
  for (const Vitals& machine : all.vitals()) {
    decision.mutable_filling_workers()->MergeFrom(machine.filling_workers());
    fills.push_back(machine.disk_fill() / float(machine.workers()));
  }
  decision.set_usual_disk_fill(median(fills));
  if (!questions_.are_disks_equal()) return;
  const float fill_of_extent =
      float(kExtentBlocks * store_.block_bytes()) / float(context_.settings.disk_bytes);
  for (int machine = 0; machine < std::ssize(fills); ++machine) {
    const float lead = Placer::lead_of(fills[machine] / fill_of_extent,
                                       decision.usual_disk_fill() / fill_of_extent);
    if (lead == 0) continue;
    DiskLead& ahead = *decision.add_disk_leads();
    ahead.set_worker(raw(peers_.roster().members_on(machine).front().id));
    ahead.set_lead(lead);
  }
}

void Checkups::tell_of_long_wait(const Comparison& machines, const AwaitedList& awaited) {
  bool does_any_wait = false;
  for (int machine = 0; machine < machines.machines(); ++machine)
    does_any_wait |= machines[machine].round_share() >= 1;
  waiting_periods_ = does_any_wait ? waiting_periods_ + 1 : 0;
  if (waiting_periods_ < kPeriodsOfQuietWait || !std::has_single_bit(waiting_periods_)) return;
  context_.log(LogLevel::info,
               fmt::format("a sync has waited {:.0f} s or more for {}",
                           seconds_in(waiting_periods_ * period_of(context_.settings)),
                           describe_awaited(awaited, peers_.roster())));
}

void Checkups::tell_of(const wire::Sickness& sickness) {
  if (!rounds_.parent()) context_.counters.add(Counter::machines_found_slow);
  const bool is_own = sickness.machine() == context_.settings.machine &&
                      peers_.roster().place_on_machine(peers_.self()) == 0;
  if (is_own || speaks_against(sickness.machine()))
    context_.log(LogLevel::warning, describe(sickness) + "; it gets less data and work");
}

void Checkups::follow(Decision decision) {
  const Roster& roster = peers_.roster();
  std::vector<Weights::Machine> machines = by_machine(decision.weights(), roster);
  for (const DiskLead& ahead : decision.disk_leads()) {
    const WorkerId worker{static_cast<uint16_t>(ahead.worker())};
    if (roster.contains(worker)) machines[roster.member(worker).machine].disk_lead = ahead.lead();
  }
  peers_.set_weights(Weights(std::move(machines)));
  std::set<WorkerId> filling;
  for (const uint32_t worker : decision.filling_workers())
    filling.insert(WorkerId{static_cast<uint16_t>(worker)});
  peers_.set_filling(std::move(filling));
  for (const wire::Sickness& sickness : slow_machines_.note(std::move(decision), roster))
    tell_of(sickness);
  for (const auto& [name, machine] : slow_machines_.all()) {
    if (machine.state != SlowMachines::State::recovered && name != context_.settings.machine)
      ledger_.avoid(name);
  }
}

/// The first worker of the first other machine does. The root may itself be too sick to be heard.
bool Checkups::speaks_against(const std::string& machine) const {
  const Roster& roster = peers_.roster();
  const bool is_root_sick = roster.machine_name(roster.members().front().id) == machine;
  return peers_.self() == roster.members_on(is_root_sick ? 1 : 0).front().id;
}

Task<> Checkups::take_out(wire::Sickness sickness, bool may_abort) {
  const Generation generation = peers_.stamp().generation;
  bool has_asked = false;
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    if (!is_running(record, generation)) return false;
    has_asked = begin_sick_leave(record, sickness, may_abort ? Removal::abort : Removal::drain,
                                 context_.settings);
    return has_asked;
  };
  co_await ledger_.refresh();
  co_await ledger_.update(change);
  if (!has_asked) co_return;
  context_.counters.add(Counter::slow_machines_removed);
  if (may_abort) throw EpochAborted(describe_leave(sickness));
  context_.log(LogLevel::warning, describe(sickness) + "; it is drained, and is tried again later");
}

}  // namespace epocharray::health
