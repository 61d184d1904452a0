#include "cluster/health/awaited.h"

#include <map>

#include "base/malformed.h"

namespace epocharray::health {
namespace {

constexpr int kMostListed = 8;
/// A worker that is asked may itself wait for another, and so on.
constexpr int kLongestChain = 4;
constexpr float kMuch = 0.5;

struct Culprit {
  int machine;
  Awaited::Part part;
  auto operator<=>(const Culprit&) const = default;
};

/// Tells from one period's vitals why a call or a machine is late.
class Causes {
 public:
  Causes(const Comparison& machines, const Roster& roster, const Decision& decision)
      : machines_(machines) {
    for (const Weight& weight : decision.weights()) {
      const int machine = roster.member(WorkerId{static_cast<uint16_t>(weight.worker())}).machine;
      slow_parts_[machine] = weight.part() == wire::Sickness::DISK   ? Awaited::DISK
                             : weight.part() == wire::Sickness::LINK ? Awaited::LINK
                                                                     : Awaited::PROCESSOR;
    }
  }

  const std::map<int, Awaited::Part>& slow_parts() const { return slow_parts_; }

  /// Why the machine's oldest call has had no answer. Either end may be at fault.
  Culprit of_call(int caller) const {
    for (int links = 1;; ++links) {
      const OldCall& call = machines_[caller].oldest_call();
      const auto callee = static_cast<int>(call.machine());
      if (callee < 0 || callee >= machines_.machines()) throw Malformed("vitals");
      // A starved processor delays acknowledgements and the disk's requests too.
      for (const int end : {callee, caller}) {
        if (machines_.has_late_timers(end)) return {end, Awaited::PROCESSOR};
      }
      if (has_slow_link(caller) && !slow_parts_.contains(callee)) return {caller, Awaited::LINK};
      if (call.part() == Awaited::LINK) return {callee, Awaited::LINK};
      if (call.part() == Awaited::DISK && machines_[callee].disk_share() >= kMuch)
        return {callee, Awaited::DISK};
      if (slow_parts_.contains(callee)) return {callee, slow_parts_.at(callee)};
      if (!machines_[callee].has_oldest_call() || links == kLongestChain)
        return {callee, Awaited::WORKER};
      caller = callee;
    }
  }

  /// Why the machine has not come to the round in which the others wait.
  Culprit of_lateness(int machine) const {
    const Vitals& vitals = machines_[machine];
    if (vitals.has_oldest_call()) return of_call(machine);
    if (machines_.has_late_timers(machine)) return {machine, Awaited::PROCESSOR};
    const bool is_in_sync = vitals.sync_share() >= float(vitals.workers());
    if (is_in_sync && vitals.lacks_copies()) return {machine, Awaited::COPIES};
    if (vitals.disk_share() >= kMuch) return {machine, Awaited::DISK};
    if (machines_.has_long_calls(machine) && (is_in_sync || has_slow_link(machine)))
      return {machine, Awaited::LINK};
    return {machine, is_in_sync ? Awaited::WORKER : Awaited::PROGRAM};
  }

 private:
  bool has_slow_link(int machine) const {
    return slow_parts_.contains(machine) && slow_parts_.at(machine) == Awaited::LINK;
  }

  const Comparison& machines_;
  std::map<int, Awaited::Part> slow_parts_;
};

/// What holds up those who wait in a round. It is nothing in particular if all are late in turn.
std::vector<Culprit> culprits_of_round(const Comparison& machines, const Causes& causes) {
  std::vector<Culprit> culprits;
  for (int machine = 0; machine < machines.machines(); ++machine) {
    const Vitals& vitals = machines[machine];
    if (vitals.round_share() < float(vitals.workers()) - 1 + kMuch)
      culprits.push_back(causes.of_lateness(machine));
  }
  if (!culprits.empty()) return culprits;
  if (machines[0].deciding_share() >= kMuch) return {{0, Awaited::LEDGER}};
  // No worker is late for long, but every message of a slow machine is.
  for (const auto& [machine, part] : causes.slow_parts()) {
    if (machines.stands_out(machine)) culprits.push_back({machine, part});
  }
  return culprits;
}

}  // namespace

const char* name_of(Awaited::Part part) {
  constexpr std::array kNames{"link", "disk", "worker", "processor", "program", "copies", "ledger"};
  static_assert(kNames.size() == Awaited::Part_ARRAYSIZE);
  return kNames.at(Awaited::Part_IsValid(part) ? part : Awaited::WORKER);
}

AwaitedList find_awaited(const AwaitedList& last, const Comparison& machines, const Roster& roster,
                         Duration period, const Decision& decision) {
  const Causes causes(machines, roster, decision);
  std::map<Culprit, Awaited> waits;
  const auto charge = [&](Culprit culprit, float workers, float seconds) {
    Awaited& awaited = waits[culprit];
    awaited.set_workers(awaited.workers() + workers);
    awaited.set_seconds(std::max(awaited.seconds(), seconds));
  };
  float in_round = 0;
  for (int machine = 0; machine < machines.machines(); ++machine) {
    const Vitals& vitals = machines[machine];
    in_round += vitals.round_share();
    if (!vitals.has_oldest_call()) continue;
    charge(causes.of_call(machine), float(vitals.oldest_call().workers()),
           vitals.oldest_call().seconds());
  }
  const std::vector<Culprit> culprits = culprits_of_round(machines, causes);
  for (const Culprit culprit : culprits) charge(culprit, in_round / float(culprits.size()), 0);

  std::vector<Awaited> found;
  for (auto& [culprit, awaited] : waits) {
    if (awaited.workers() < 1) continue;
    awaited.set_worker(raw(roster.members_on(culprit.machine).front().id));
    awaited.set_part(culprit.part);
    const auto before = std::ranges::find_if(last, [&now = awaited](const Awaited& other) {
      return other.worker() == now.worker() && other.part() == now.part();
    });
    const float seconds = std::chrono::duration<float>(period).count() +
                          (before == last.end() ? 0 : before->seconds());
    awaited.set_seconds(std::max(awaited.seconds(), seconds));
    found.push_back(awaited);
  }
  std::ranges::stable_sort(found, std::greater(), &Awaited::workers);
  return {found.begin(), found.begin() + std::min<ptrdiff_t>(std::ssize(found), kMostListed)};
}

}  // namespace epocharray::health
