#include "recovery/reopen/job_racks.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/record/drains.h"
#include "ledger/record/quorum.h"

namespace epocharray {
namespace {

/// The other racks' machines then hold a quarter more than an even share.
constexpr double kLargestShareOfAHintedRack = 0.6;

/// A host is in the rack that it names in its offer, or else in the one that it last worked in.
class KnownRacks {
 public:
  KnownRacks(std::span<const wire::Offer> offers, const wire::LedgerRecord& record)
      : drained_(drained_for_good(record)) {
    for (const wire::Identity& identity : record.identities()) note(identity.machine(), identity);
    for (const wire::Offer& offer : offers) note(offer.host(), offer);
  }

  bool knows(const std::string& host) const { return machines_.contains(host); }

  /// Leaves out drained hosts. An unknown host is a rack by itself.
  MachineList of(const MachineNames& hosts) const {
    MachineList list;
    for (const std::string& host : hosts) {
      if (drained_.contains(host)) continue;
      wire::Machine& machine = *list.Add();
      if (knows(host)) machine = machines_.at(host);
      machine.set_name(host);
    }
    return list;
  }

 private:
  void note(const std::string& host, const auto& message) {
    machines_[host].set_rack(message.rack());
    machines_[host].set_is_rack_a_hint(message.is_rack_a_hint());
  }

  const MachineNames drained_;
  std::map<std::string, wire::Machine> machines_;
};

/// A scheduler may give a job fifteen hosts in one rack and one in another, which would then hold a
/// copy of everything.
bool are_even_enough(const MachineList& machines) {
  const std::vector<std::vector<int>> racks = group_by_rack(machines);
  const size_t fullest = std::ranges::max(racks, {}, [](auto& rack) { return rack.size(); }).size();
  // Two machines that are racks by themselves are then a quorum, so after a reboot the store would
  // not open without either of them.
  const bool hangs_on_two = racks.size() == 3 && fullest > 1 && machines.size() - fullest == 2;
  return !hangs_on_two && double(fullest) / machines.size() <= kLargestShareOfAHintedRack;
}

/// Empty unless the loss of one host would leave several that share a rack.
std::string why_one_host_is_needed(const MachineList& machines) {
  std::vector<std::vector<int>> racks = group_by_rack(machines);
  std::ranges::sort(racks, {}, [](auto& rack) { return rack.size(); });
  if (racks.size() != 2 || racks[0].size() > 1 || racks[1].size() == 1) return "";
  return fmt::format(
      "{0} is the only host outside rack {1}. A block's two copies must lie in two racks, so the "
      "job could not go on without that host. Add a second host outside rack {1}, or give all "
      "hosts the same --rack to do without racks",
      machines[racks[0][0]].name(), machines[racks[1][0]].rack());
}

}  // namespace

void judge_racks(std::span<const wire::Offer> offers, const OpeningTerms& terms,
                 OpeningPlan& plan) {
  wire::LedgerRecord& record = plan.record.value();
  const KnownRacks racks(offers, record);
  const MachineNames listed(terms.listed.begin(), terms.listed.end());
  const bool is_starting = std::ranges::none_of(offers, [&](const wire::Offer& offer) {
    return std::ranges::count(record.launches(), offer.launch()) != 0;
  });

  // A running job keeps its verdict, although drains and late hosts may have changed the shares.
  if (is_starting) {
    MachineNames known = listed;
    std::erase_if(known, [&](const std::string& host) { return !racks.knows(host); });
    const MachineList hinted = racks.of(known);
    record.set_counts_rack_hints(std::ranges::any_of(hinted, &wire::Machine::is_rack_a_hint) &&
                                 are_even_enough(hinted));
  }

  // To give all hosts one rack is to do without racks. But merely to strike the other rack's hosts
  // off the list is not, while the last commit's are among the silent.
  MachineNames all = listed;
  if (is_starting) all.insert(plan.silent.begin(), plan.silent.end());
  if (const MachineList machines = racks.of(all); group_by_rack(machines).size() == 1)
    record.set_ignored_rack(machines[0].rack());
  *record.mutable_commit_machines() = with_counted_racks(record.commit_machines(), record);

  MachineNames present;
  for (const wire::Offer& offer : offers) {
    if (!plan.silent.contains(offer.host())) present.insert(offer.host());
  }
  if (const MachineList here = with_counted_racks(racks.of(present), record);
      share_one_rack(here)) {
    plan.lone_rack = here[0].rack();
  } else if (is_starting && std::ranges::includes(present, listed)) {
    // A drain must not keep the next job from starting with the same list.
    if (const MachineList staying = racks.of(listed); staying.size() == std::ssize(listed))
      plan.refusal = why_one_host_is_needed(with_counted_racks(staying, record));
  }
  if (!plan.lone_rack.empty() || !plan.refusal.empty()) plan.record.reset();
}

}  // namespace epocharray
