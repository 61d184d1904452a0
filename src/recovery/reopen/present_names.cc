#include "recovery/reopen/present_names.h"

namespace epocharray {
namespace {

constexpr const char* kUnknown = "the former ";

std::map<uint64_t, std::string> names_by_folder(const wire::Promise& promise) {
  std::map<uint64_t, std::string> names;
  for (int index = 0; index < std::min(promise.folder_ids_size(), promise.witnesses_size());
       ++index)
    names[promise.folder_ids(index)] = promise.witnesses(index).name();
  names.erase(0);
  return names;
}

/// What the host was called in that opening, if its own folder tells.
std::optional<std::string> own_name_in(uint64_t opening, const wire::Offer& offer) {
  for (const wire::DiskSummary& disk : offer.disks()) {
    if (disk.store() != 0 && disk.ledger().incarnation().number() == opening &&
        !disk.ledger().own_machine().empty())
      return disk.ledger().own_machine();
  }
  for (const wire::Promise& promise : offer.promises()) {
    if (promise.number() != opening) continue;
    if (auto own = names_by_folder(promise).extract(offer.folder_id())) return own.mapped();
  }
  return std::nullopt;
}

}  // namespace

MachineNames names_in_promises(std::span<const wire::Offer* const> offers) {
  MachineNames names;
  for (const wire::Offer* offer : offers) {
    for (const wire::Promise& promise : offer->promises()) {
      if (auto own = names_by_folder(promise).extract(offer->folder_id()))
        names.insert(own.mapped());
    }
  }
  return names;
}

PresentNames::PresentNames(std::span<const wire::Offer* const> offers, const wire::Promise& then) {
  for (const wire::Machine& machine : then.witnesses()) unmatched_.insert(machine.name());
  const std::map<uint64_t, std::string> listed = names_by_folder(then);
  std::vector<const wire::Offer*> unsure;
  for (const wire::Offer* offer : offers) {
    const auto found = listed.find(offer->folder_id());
    const auto name = found != listed.end() ? found->second : own_name_in(then.number(), *offer);
    if (!name) {
      unsure.push_back(offer);
      continue;
    }
    match(*name, offer->host());
    taken_.insert(offer->host());
  }
  // The others have missed that opening, or were wiped or put back since.
  for (const bool has_kept_name : {true, false}) {
    for (const wire::Offer* offer : unsure) {
      for (const wire::DiskSummary& disk : offer->disks()) {
        const std::string& earlier = disk.ledger().own_machine();
        if (has_kept_name == (earlier == offer->host())) match(earlier, offer->host());
      }
    }
  }
  match_empty_hosts(unsure);
}

/// Names that were swapped go round in a ring. If an empty host closes it, that is the missing
/// machine.
void PresentNames::match_empty_hosts(std::span<const wire::Offer* const> offers) {
  for (const wire::Offer* offer : offers) {
    if (taken_.contains(offer->host()) ||
        std::ranges::any_of(offer->disks(), &wire::DiskSummary::store))
      continue;
    std::string name = offer->host();
    while (hosts_.contains(name)) name = hosts_.at(name);
    match(name, offer->host());
  }
}

void PresentNames::match(const std::string& machine, const std::string& host) {
  if (taken_.contains(host) || unmatched_.erase(machine) == 0) return;
  hosts_[machine] = host;
  taken_.insert(host);
}

std::string PresentNames::of(const std::string& machine) const {
  if (const auto found = hosts_.find(machine); found != hosts_.end()) return found->second;
  return taken_.contains(machine) ? kUnknown + machine : machine;
}

bool PresentNames::is_unknown(const std::string& host) { return host.starts_with(kUnknown); }

}  // namespace epocharray
