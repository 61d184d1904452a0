#include "cluster/health/checkups.h"

#include <fmt/format.h>

#include <bit>
#include <numeric>

#include "base/median.h"
#include "cluster/health/judge.h"
#include "cluster/health/timed_transfer.h"
#include "cluster/ownership/placer.h"
#include "ledger/record/sick_leave.h"

namespace epocharray::health {
namespace {

constexpr int kSamplesPerPeriod = 8;
/// A disk may work through a backlog while the others are idle, so each period's work is compared
/// together with this much of that before.
constexpr float kDiskMemory = 0.7;
constexpr float kIdleDiskShare = 0.25;
/// The log names those for whom a sync has waited so many periods, and again after twice as many.
constexpr uint32_t kPeriodsOfQuietWait = 32;
constexpr size_t kMostNamed = 4;
/// A worker names only the machines that it has waited for longest, to keep its message small.
constexpr int kMostAwaited = 8;

float seconds_in(Duration time) { return std::chrono::duration<float>(time).count(); }

/// A link whose single round trips are very slow has shown enough, and more would hold the job up.
Task<float> bandwidth_to(Context& context, Network& network, std::string address,
                         float rate_in_turn) {
  constexpr float kLeastRateForBursts = 2e6;
  if (rate_in_turn < kLeastRateForBursts) co_return rate_in_turn;
  const float rate_in_bursts = co_await time_bandwidth(context, network, address);
  co_return std::max(rate_in_bursts, rate_in_turn);
}

/// In words, the machines for which `holds` is true. Empty if there are none.
std::string name_machines(const Roster& roster, const std::function<bool(int)>& holds) {
  std::vector<std::string> names;
  for (int machine = 0; machine < roster.machines(); ++machine) {
    if (holds(machine)) names.push_back(roster.machine_name(roster.members_on(machine).front().id));
  }
  if (const size_t count = names.size(); count > kMostNamed) {
    names.resize(kMostNamed);
    names.back() += fmt::format(" and {} more", count - kMostNamed);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string describe_awaited(std::span<const Vitals> vitals, const Roster& roster) {
  const std::string late = name_machines(roster, [&](int machine) {
    return vitals[machine].sync_share() < float(roster.members_on(machine).size());
  });
  if (!late.empty()) return "the program on " + late;
  const std::string refilling =
      name_machines(roster, [&](int machine) { return vitals[machine].lacks_copies(); });
  if (!refilling.empty()) return "the copies that are being made on " + refilling;
  const std::string busy = name_machines(roster, [&](int machine) {
    return vitals[machine].disk_share() >= kIdleDiskShare || vitals[machine].call_share() > 0;
  });
  return busy.empty() ? "the ledger" : "the disks or links of " + busy;
}

}  // namespace

Task<> Checkups::run() {
  // The exam is dropped, since it names machines by their numbers in its own generation. A machine
  // that is out returns with a clean chart.
  Verdict inherited;
  *inherited.mutable_writing_disk() = ward_.verdict().writing_disk();
  inherited.set_usual_disk_fill(ward_.verdict().usual_disk_fill());
  for (const Chart& chart : ward_.verdict().charts()) {
    if (find_sick_leave(ward_.ledger().record(), chart.sickness().machine()) == nullptr)
      *inherited.add_charts() = chart;
  }
  // Machines that one host emulates share all that could be slow.
  const bool can_compare =
      peers_.roster().machines() >= kFewestMachines && context_.settings.ledger_folder.empty();
  can_compare ? follow(std::move(inherited), ward_.weights()) : follow({}, {});
  if (!rounds_.parent()) scales_.emplace(peers_.roster(), ward_.weights());

  const std::function<void(Part&, Part)> add = [](Part& into, const Part& other) {
    merge(into, other);
    merge_delays(into, other);
  };
  const std::function<Task<>(Part&)> judge_all = [this](Part& all) { return decide(all); };
  if (!can_compare) co_return;
  for (;;) {
    Part mine = co_await measure();
    const Part all =
        co_await rounds_.exchange(wire::Round::HEALTH, std::move(mine), add, judge_all);
    follow(all.verdict(), all.weights());
    const Chart& removal = all.verdict().removal();
    if (all.verdict().has_removal() && speaks_against(removal.sickness().machine()))
      co_await take_out(removal, all.verdict().may_abort());
  }
}

Task<Part> Checkups::measure() {
  const Exam exam = ward_.verdict().exam();
  const bool is_witness = std::ranges::count(exam.witnesses(), own_machine()) != 0;
  const bool tests_processor =
      exam.of_processor() && (is_witness || std::cmp_equal(exam.suspect(), own_machine()));
  // All machines measure the same span, which leaves out the time that the round takes.
  const Time began = context_.loop.now();
  const uint64_t bytes_before = network_bytes();
  peers_.machine_waits().since(machine_waits_);
  store_.disk_meter().take();

  Vitals vitals;
  TaskGroup tests(context_.loop);
  if (exam.of_link() && is_witness && peers_.roster().place_on_machine(peers_.self()) == 0)
    tests.spawn(time_links(exam, vitals));
  if (tests_processor) {
    context_.counters.add(Counter::processors_timed);
    ward_.processor()->start(kProcessorTestLength);
  }
  co_await sample(vitals);
  co_await tests.wait();

  const float seconds = seconds_in(context_.loop.now() - began);
  if (tests_processor) vitals.set_processor_rate(static_cast<float>(ward_.processor()->rate()));
  vitals.set_machine(own_machine());
  if (std::exchange(epoch_, peers_.stamp().epoch) != peers_.stamp().epoch) unsaved_periods_ = 0;
  vitals.set_unsaved_periods(++unsaved_periods_);
  vitals.set_lacks_copies(questions_.lacks_copies());
  vitals.set_has_been_out(std::ranges::any_of(
      ward_.ledger().record().sick_leaves(), [this](const wire::SickLeave& leave) {
        return leave.sickness().machine() == context_.settings.machine && !leave.is_draining();
      }));
  vitals.set_network_bytes_per_s(static_cast<float>(network_bytes() - bytes_before) / seconds);
  add_disk(vitals, seconds);
  vitals.set_disk_fill(float(store_.bytes_in_use()) / float(context_.settings.disk_bytes));
  if (Placer::is_near_quota(store_.bytes_in_use(), context_.settings.disk_bytes) ||
      (questions_.are_disks_equal() &&
       Placer::fills_ahead(vitals.disk_fill(), ward_.verdict().usual_disk_fill())))
    vitals.add_filling_workers(raw(peers_.self()));
  Part part = with_waits(std::move(vitals), seconds);
  add_delays(part, peers_.call_times().take(period_of(context_.settings) / 2),
             peers_.weights()[own_machine()], scramble(raw(peers_.self()) + scramble(++periods_)));
  co_return part;
}

/// Takes one period.
Task<> Checkups::sample(Vitals& vitals) {
  const Duration period = period_of(context_.settings);
  const Duration step = period / kSamplesPerPeriod;
  for (int count = 0; count < kSamplesPerPeriod; ++count) {
    const Time due = context_.loop.now() + step;
    co_await sleep(context_.loop, step);
    const Duration lag = context_.loop.now() - due;
    vitals.set_lag_s(vitals.lag_s() + seconds_in(lag) / kSamplesPerPeriod);
    if (lag > period / 3) vitals.set_was_paused(true);
    if (questions_.is_syncing())
      vitals.set_sync_share(vitals.sync_share() + 1.0F / kSamplesPerPeriod);
  }
}

Task<> Checkups::time_links(Exam exam, Vitals& vitals) {
  const auto address_of = [this](uint32_t machine) {
    return peers_.roster().members_on(static_cast<int>(machine)).front().address;
  };
  const bool is_first = std::cmp_equal(exam.witnesses(0), own_machine());
  const std::string suspect = address_of(exam.suspect());
  const std::string witness = address_of(exam.witnesses(is_first ? 1 : 0));
  const float to_suspect = co_await time_transfer(context_, ward_.network(), suspect);
  const float to_witness = co_await time_transfer(context_, ward_.network(), witness);
  vitals.set_suspect_bytes_per_s(to_suspect);
  vitals.set_witness_bytes_per_s(to_witness);
  const float suspect_bandwidth =
      co_await bandwidth_to(context_, ward_.network(), suspect, to_suspect);
  const float witness_bandwidth =
      co_await bandwidth_to(context_, ward_.network(), witness, to_witness);
  vitals.set_suspect_bandwidth(suspect_bandwidth);
  vitals.set_witness_bandwidth(witness_bandwidth);
}

void Checkups::add_disk(Vitals& vitals, float seconds) {
  const DiskMeter::Reading work = store_.disk_meter().take();
  disk_.set_busy_s(kDiskMemory * disk_.busy_s() + seconds_in(work.busy));
  disk_.set_read_bytes(kDiskMemory * disk_.read_bytes() + float(work.read_bytes));
  disk_.set_written_bytes(kDiskMemory * disk_.written_bytes() + float(work.written_bytes));
  disk_.set_requests(kDiskMemory * disk_.requests() + float(work.requests));
  disk_.set_syncs(kDiskMemory * disk_.syncs() + float(work.syncs));
  *vitals.mutable_disk() = disk_;
  vitals.set_disk_share(seconds_in(work.busy) / seconds);
  vitals.set_disk_worker(raw(peers_.self()));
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
  const std::vector<Vitals> vitals(all.vitals().begin(), all.vitals().end());
  *all.mutable_weights() = scales_->weigh(all);
  all.clear_vitals();
  all.clear_delays();
  tell_of_long_wait(vitals);
  Verdict& verdict = *all.mutable_verdict();
  if (ward_.processor() != nullptr) verdict = judge(ward_.verdict(), vitals, peers_.roster());
  verdict.clear_filling_workers();
  std::vector<float> fills;
  for (const Vitals& machine : vitals) {
    verdict.mutable_filling_workers()->MergeFrom(machine.filling_workers());
    const auto workers = peers_.roster().members_on(static_cast<int>(machine.machine())).size();
    fills.push_back(machine.disk_fill() / float(workers));
  }
  verdict.set_usual_disk_fill(median(std::move(fills)));
  co_return;
}

void Checkups::tell_of_long_wait(std::span<const Vitals> vitals) {
  const bool does_any_wait =
      std::ranges::any_of(vitals, [](const Vitals& machine) { return machine.sync_share() >= 1; });
  waiting_periods_ = does_any_wait ? std::min(waiting_periods_ + 1, unsaved_periods_) : 0;
  if (waiting_periods_ < kPeriodsOfQuietWait || !std::has_single_bit(waiting_periods_)) return;
  context_.log(LogLevel::info,
               fmt::format("a sync has waited {:.0f} s or more for {}",
                           seconds_in(waiting_periods_ * period_of(context_.settings)),
                           describe_awaited(vitals, peers_.roster())));
}

void Checkups::tell_of(const wire::Sickness& sickness) {
  if (!rounds_.parent()) context_.counters.add(Counter::machines_found_slow);
  if (speaks_against(sickness.machine()) || sickness.worker() == raw(peers_.self()))
    context_.log(LogLevel::warning, describe(sickness) + "; it gets less data and work");
}

void Checkups::follow(Verdict verdict, WeightList weights) {
  const Roster& roster = peers_.roster();
  std::vector<Weights::Machine> machines = by_machine(weights, roster);
  for (const wire::Sickness& sickness : ward_.note(std::move(weights), roster)) tell_of(sickness);
  for (const Chart& chart : verdict.charts()) {
    const wire::Sickness& sickness = chart.sickness();
    if (chart.relief() == 0) continue;
    if (!ward_.has_been_relieved(sickness.machine())) tell_of(sickness);
    // An exam may find what the job's calls don't show.
    const WorkerId worker{static_cast<uint16_t>(sickness.worker())};
    if (chart.strikes() == 0 || !roster.contains(worker)) continue;
    Weights::Machine& machine = machines[roster.member(worker).machine];
    machine = {std::min(machine.weight, weight_for(sickness.slowdown())),
               sickness.part() == wire::Sickness::DISK};
  }
  peers_.set_weights(Weights(std::move(machines)));
  std::set<WorkerId> filling;
  for (const uint32_t worker : verdict.filling_workers())
    filling.insert(WorkerId{static_cast<uint16_t>(worker)});
  peers_.set_filling(std::move(filling));
  ward_.note(std::move(verdict));
  for (const auto& [name, patient] : ward_.patients()) {
    if (patient.state != Ward::State::recovered && name != context_.settings.machine)
      ward_.ledger().avoid(name);
  }
}

/// The first worker of the first other machine does. The root may itself be too sick to be heard.
bool Checkups::speaks_against(const std::string& machine) const {
  const Roster& roster = peers_.roster();
  const bool is_root_sick = roster.machine_name(roster.members().front().id) == machine;
  return peers_.self() == roster.members_on(is_root_sick ? 1 : 0).front().id;
}

Task<> Checkups::take_out(Chart chart, bool may_abort) {
  LedgerClient& ledger = ward_.ledger();
  const Generation generation = peers_.stamp().generation;
  bool has_asked = false;
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    if (!is_running(record, generation)) return false;
    has_asked = begin_sick_leave(record, chart.sickness(),
                                 may_abort ? Removal::abort : Removal::drain, context_.settings);
    return has_asked;
  };
  co_await ledger.refresh();
  co_await ledger.update(change);
  if (!has_asked) co_return;
  context_.counters.add(Counter::slow_machines_removed);
  if (may_abort) throw EpochAborted(describe_leave(chart.sickness()));
  context_.log(LogLevel::warning, describe(chart.sickness()) +
                                      "; it is drained, and stays out until it is fast again");
}

}  // namespace epocharray::health
