#include "cluster/health/scales.h"

#include <cmath>
#include <map>

#include "base/malformed.h"
#include "base/median.h"

namespace epocharray::health {
namespace {

/// It is added to every delay, so that smaller differences cost no machine its weight.
constexpr float kNegligibleSeconds = 0.01;
/// One period shows at most this slowdown, so that a single pause is soon forgotten.
constexpr float kMostSlowdown = 16;
constexpr float kMostSlowdownIfStale = 3.8;

constexpr size_t kMostDelaysOfWorker = 32;
constexpr float kCallsForWholeVote = 4;
/// So that a slow worker's calls, which are late everywhere, don't set the standard.
constexpr float kFewestVotesForUsual = 0.5;
/// What is known of a machine counts as so many votes, or as this part of all if that is more.
constexpr float kVotesOfMemory = 3;
constexpr float kLeastMemory = 0.4;
/// One worker's calls may be slow for reasons of its own, so it takes more to lower a weight.
constexpr float kFewestWitnesses = 1.25;
/// With so many votes, one kind of call that is late is not made up for by the others.
constexpr float kVotesOfOneKind = 2;
/// A slow machine may well answer a few calls in time. So in one period the logarithm of its
/// slowdown falls by at most this much for each vote.
constexpr float kRecoveryPerVote = 0.15;
/// It falls by this much if the machine gets no calls while most others do. So it is tried again.
constexpr float kForgetting = 0.08;

constexpr float kMemoryOfFalls = 0.95;
constexpr float kMemoryOfPeak = 0.98;
constexpr float kFullDiskShare = 0.9;

constexpr float kMemoryOfParts = 0.7;
constexpr float kBusyDiskShare = 0.6;
/// A processor is starved if its timers fire so much later than usual, and than this.
constexpr float kLagOverUsual = 2.5;
constexpr float kLeastUsualLagSeconds = 0.006;
constexpr float kVotesOfSymptom = 2;

float usual_lag_s_of(const Part& all) {
  std::vector<float> lags_s;
  for (const Vitals& vitals : all.vitals()) lags_s.push_back(vitals.lag_s());
  return std::max(kLeastUsualLagSeconds, median(std::move(lags_s)));
}

bool lags(const Vitals& vitals, float usual_lag_s) {
  return vitals.lag_s() >= kLagOverUsual * usual_lag_s;
}

}  // namespace

float weight_for(float slowdown) {
  const float speed = kToleratedCallSlowdown / std::max(slowdown, kToleratedCallSlowdown);
  return std::max(speed * speed, kLeastWeight);
}

std::vector<Weights::Machine> by_machine(const WeightList& list, const Roster& roster) {
  std::vector<Weights::Machine> machines(roster.machines());
  for (const Weight& weight : list) {
    const WorkerId worker{static_cast<uint16_t>(weight.worker())};
    if (!roster.contains(worker)) continue;
    machines[roster.member(worker).machine] = {weight_for(weight.slowdown()),
                                               weight.part() == wire::Sickness::DISK,
                                               weight.part() == wire::Sickness::LINK};
  }
  return machines;
}

void add_delays(Part& part, std::vector<CallTimes::Reading> readings, Weights::Machine own,
                uint64_t random) {
  const size_t count = std::min(readings.size(), kMostDelaysOfWorker);
  for (size_t step = 0; step < count; ++step) {
    const auto& reading = readings[(random % readings.size() + step) % readings.size()];
    const float vote = (own.has_slow_disk ? 1 : own.weight) *
                       std::min(1.0F, float(reading.calls) / kCallsForWholeVote);
    Delay& delay = *part.add_delays();
    delay.set_machine(reading.machine);
    delay.set_kind(static_cast<uint32_t>(reading.kind));
    delay.set_votes(vote);
    const float seconds = std::chrono::duration<float>(reading.mean).count();
    delay.set_log_s(vote * std::log(seconds + kNegligibleSeconds));
  }
}

void merge_delays(Part& into, const Part& other) {
  std::map<std::pair<uint32_t, uint32_t>, Delay> sums;
  for (const Part* part : {&std::as_const(into), &other}) {
    for (const Delay& delay : part->delays()) {
      const auto [sum, is_new] = sums.try_emplace({delay.machine(), delay.kind()}, delay);
      if (is_new) continue;
      sum->second.set_votes(sum->second.votes() + delay.votes());
      sum->second.set_log_s(sum->second.log_s() + delay.log_s());
    }
  }
  into.clear_delays();
  for (auto& [key, delay] : sums) *into.add_delays() = std::move(delay);
}

Scales::Scales(const Roster& roster, const WeightList& inherited)
    : roster_(roster), machines_(roster.machines()) {
  for (const Weight& weight : inherited) {
    const WorkerId worker{static_cast<uint16_t>(weight.worker())};
    if (!roster.contains(worker)) continue;
    machines_[roster.member(worker).machine] = {.log_slowdown = std::log(weight.slowdown()),
                                                .part = weight.part(),
                                                .slow_periods = weight.slow_periods()};
  }
}

/// The usual delay is taken only from a period in which most machines have had calls. In any other,
/// the few that still get calls may be the very ones for which all wait. They are compared with an
/// earlier period, but that can't make them slow, since all may have slowed down since.
std::vector<Scales::Evidence> Scales::compare_with_usual(const Part& all) {
  std::array<std::vector<float>, CallTimes::kKinds> logs_s;
  for (const Delay& delay : all.delays()) {
    if (delay.machine() >= machines_.size() || delay.kind() >= logs_s.size() ||
        !(delay.votes() > 0) || !std::isfinite(delay.log_s() / delay.votes()))
      throw Malformed("delays of calls");
    if (delay.votes() >= kFewestVotesForUsual)
      logs_s[delay.kind()].push_back(delay.log_s() / delay.votes());
  }
  const auto is_fresh = [&](size_t kind) { return 2 * logs_s[kind].size() > machines_.size(); };
  for (size_t kind = 0; kind < logs_s.size(); ++kind) {
    if (is_fresh(kind)) usual_log_s_[kind] = median(logs_s[kind]);
  }
  std::vector<Evidence> evidence(machines_.size());
  std::vector<float> worst(machines_.size());
  for (const Delay& delay : all.delays()) {
    const std::optional<float> usual = usual_log_s_[delay.kind()];
    if (!usual) continue;
    const float known = machines_[delay.machine()].log_slowdown;
    const float most = is_fresh(delay.kind()) ? std::log(kMostSlowdown)
                                              : std::max(known, std::log(kMostSlowdownIfStale));
    // A machine that answers sooner than usual may only be idle, which says nothing of its speed.
    const float log_slowdown = std::clamp(delay.log_s() / delay.votes() - *usual, 0.0F, most);
    Evidence& of_machine = evidence[delay.machine()];
    if (log_slowdown > std::log(kToleratedCallSlowdown)) of_machine.is_late = true;
    of_machine.votes += delay.votes();
    if (delay.kind() == static_cast<uint32_t>(CallTimes::Kind::write))
      of_machine.write_votes = delay.votes();
    of_machine.log_slowdown += delay.votes() * log_slowdown;
    if (delay.votes() >= kVotesOfOneKind)
      worst[delay.machine()] = std::max(worst[delay.machine()], log_slowdown);
    of_machine.witnesses = std::max(of_machine.witnesses, delay.votes());
  }
  for (size_t machine = 0; machine < evidence.size(); ++machine) {
    Evidence& news = evidence[machine];
    news.log_slowdown = std::max(news.log_slowdown, news.votes * worst[machine]);
  }
  return evidence;
}

void Scales::add_symptom(Evidence& news, float slowdown) {
  const float by_calls = news.votes > 0 ? news.log_slowdown / news.votes : 0;
  news.votes += kVotesOfSymptom;
  news.log_slowdown = news.votes * std::max(by_calls, std::log(std::min(slowdown, kMostSlowdown)));
  news.witnesses = std::max(news.witnesses, kVotesOfSymptom);
  news.is_late = true;
}

/// A slow link answers the few calls that it still gets almost in time, so its weight would settle
/// too high. Its heartbeats show that it is full even so.
void Scales::heed_heartbeats(std::span<const float> slowdowns, std::span<Evidence> evidence) const {
  for (size_t machine = 0; machine < slowdowns.size(); ++machine) {
    const float known = std::exp(machines_[machine].log_slowdown);
    if (known > kToleratedCallSlowdown && slowdowns[machine] > kToleratedCallSlowdown)
      add_symptom(evidence[machine], std::max(known, slowdowns[machine]));
  }
}

/// A machine that everybody reads from answers late too. But it carries as much as others do at
/// their best, and that bounds its slowdown.
void Scales::excuse_busy_machines(const Part& all, std::span<Evidence> evidence) {
  std::vector<float> rates;
  for (const Vitals& vitals : all.vitals()) rates.push_back(vitals.network_bytes_per_s());
  peak_bytes_per_s_ = std::max(kMemoryOfPeak * peak_bytes_per_s_, median(std::move(rates)));
  for (const Vitals& vitals : all.vitals()) {
    if (vitals.network_bytes_per_s() == 0 || vitals.disk_share() >= kFullDiskShare) continue;
    const float shortfall = peak_bytes_per_s_ / vitals.network_bytes_per_s();
    const float most = kToleratedCallSlowdown * shortfall * shortfall;
    Evidence& news = evidence[vitals.machine()];
    news.log_slowdown = std::min(news.log_slowdown, news.votes * std::log(std::max(most, 1.0F)));
  }
}

/// Only the periods in which a machine answers late show why. Its disk is the slow part if that is
/// busy then. But a starved processor also makes its disk seem busy.
void Scales::find_slow_parts(const Part& all, std::span<const Evidence> evidence) {
  const float usual_lag_s = usual_lag_s_of(all);
  for (const Vitals& vitals : all.vitals()) {
    Machine& machine = machines_.at(vitals.machine());
    if (!evidence[vitals.machine()].is_late) continue;
    const auto vote = [](float& sum, bool is_so) { sum = kMemoryOfParts * sum + (is_so ? 1 : -1); };
    vote(machine.for_processor, lags(vitals, usual_lag_s));
    vote(machine.for_disk, vitals.disk_share() >= kBusyDiskShare);
    machine.part = machine.for_processor > 0 ? wire::Sickness::PROCESSOR
                   : machine.for_disk > 0    ? wire::Sickness::DISK
                                             : wire::Sickness::LINK;
  }
}

void Scales::update(Machine& machine, const Evidence& news, bool is_job_busy, bool is_job_writing) {
  const float change =
      news.votes == 0 ? 0
                      : (news.log_slowdown / news.votes - machine.log_slowdown) *
                            std::min(news.votes / (news.votes + kVotesOfMemory), 1 - kLeastMemory);
  // Reads may come from the cache, so they don't show that a machine can keep up with writes.
  const float votes_to_recover = is_job_writing ? news.write_votes : news.votes;
  const float pace = 1 / std::max(machine.falls, 1.0F);
  if (change > 0) {
    if (news.witnesses >= kFewestWitnesses) machine.log_slowdown += change;
  } else if (votes_to_recover > 0) {
    machine.log_slowdown += std::max(change, -pace * kRecoveryPerVote * votes_to_recover);
  } else if (is_job_busy) {
    machine.log_slowdown = std::max(0.0F, machine.log_slowdown - pace * kForgetting);
  }

  const float weight = weight_for(std::exp(machine.log_slowdown));
  machine.slow_periods = weight < kSlowWeight ? machine.slow_periods + 1 : 0;
  if (machine.slow_periods == 1) ++machine.falls;
  if (weight == 1) machine.falls *= kMemoryOfFalls;
}

WeightList Scales::weigh(const Part& all, std::span<const float> of_heartbeats) {
  if (all.vitals_size() != roster_.machines()) throw Malformed("vitals");
  std::vector<Evidence> evidence = compare_with_usual(all);
  heed_heartbeats(of_heartbeats, evidence);
  excuse_busy_machines(all, evidence);
  // A starved processor shows by its own timers, even while its machine gets few calls.
  const float usual_lag_s = usual_lag_s_of(all);
  for (const Vitals& vitals : all.vitals()) {
    if (lags(vitals, usual_lag_s))
      add_symptom(evidence[vitals.machine()], vitals.lag_s() / usual_lag_s);
  }
  find_slow_parts(all, evidence);
  const auto do_most_have = [&](float Evidence::*votes) {
    const auto has = [=](const Evidence& news) { return news.*votes > 0; };
    return 2 * std::ranges::count_if(evidence, has) > roster_.machines();
  };
  const bool is_job_busy = do_most_have(&Evidence::votes);
  const bool is_job_writing = do_most_have(&Evidence::write_votes);
  WeightList list;
  for (int number = 0; number < roster_.machines(); ++number) {
    Machine& machine = machines_[number];
    update(machine, evidence[number], is_job_busy, is_job_writing);
    const float slowdown = std::exp(machine.log_slowdown);
    if (weight_for(slowdown) == 1) continue;
    Weight& weight = *list.Add();
    weight.set_worker(raw(roster_.members_on(number).front().id));
    weight.set_slowdown(slowdown);
    weight.set_part(machine.part);
    weight.set_slow_periods(machine.slow_periods);
  }
  return list;
}

}  // namespace epocharray::health
