#include "hosts/rebuild_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

[[noreturn]] void refuse(const std::string& reason) {
  throw UsageError("the ledger is not rebuilt, and nothing was changed: " + reason);
}

void check_all_agree(std::span<const Remains> hosts) {
  const Remains* first = nullptr;
  for (const Remains& host : hosts) {
    if (!host.objection.empty()) refuse(host.objection);
    if (host.ledger == 0) continue;
    if (first == nullptr) first = &host;
    if (host.ledger != first->ledger) {
      refuse(fmt::format("{} and {} follow different ledgers", first->host, host.host));
    }
  }
}

size_t count_voters_left(const Remains::Member& best, std::span<const Remains> hosts) {
  return std::ranges::count_if(best.members, [&](const EtcdMember& member) {
    const auto host = std::ranges::find(hosts, member.host, &Remains::host);
    return !member.learner && host != hosts.end() && host->member.is_sound();
  });
}

void check_disk(const std::string& host, const Remains::Disk& disk, const Remains::Member& best,
                bool may_drop_prepared) {
  const std::string name = fmt::format("{} on {}", disk.folder, host);
  if (disk.store != best.store) refuse(name + " belongs to another store");
  if ((disk.committed.epoch >= best.commit.epoch && disk.committed != best.commit) ||
      disk.prepared.generation > best.generation) {
    refuse(fmt::format("{} (epoch {}) knows of later events than any member left (epoch {}) does",
                       name, raw(disk.committed.epoch), raw(best.commit.epoch)));
  }
  // One of an earlier generation has been settled by the raise.
  const bool is_unsettled =
      disk.prepared.epoch > best.commit.epoch && disk.prepared.generation == best.generation;
  if (is_unsettled && !may_drop_prepared) {
    refuse(fmt::format(
        "{} has prepared epoch {}, and only the lost members could tell if that was committed. It "
        "was not if all but one of them were already lost by then. To go on from epoch {}, add "
        "--drop-unsettled-commit",
        name, raw(disk.prepared.epoch), raw(best.commit.epoch)));
  }
}

}  // namespace

const Remains& choose_heir(std::span<const Remains> hosts, bool drop_unsettled_commit) {
  check_all_agree(hosts);
  const Remains& heir = *std::ranges::max_element(hosts, {}, [](const Remains& host) {
    return std::pair(host.member.last_entry, host.member.is_sound());
  });
  const Remains::Member& best = heir.member;
  if (!best.exists()) refuse("none of these hosts has a member of it");
  if (!best.is_sound()) {
    refuse(fmt::format(
        "the member with the longest log, {} on {}, {}. Remove that folder if it was only a "
        "learner, or is to count as lost",
        best.folder, heir.host, best.flaw));
  }
  // A learner counts as a voter that is lost, since the bulletin may lag behind its promotion.
  const size_t left = count_voters_left(best, hosts);
  if (2 * left > best.members.size()) {
    refuse("most of its members are here. Start the hosts without --rebuild-ledger");
  }
  const bool has_every_commit = 2 * left == best.members.size();
  for (const Remains& host : hosts) {
    for (const Remains::Disk& disk : host.disks) {
      check_disk(host.host, disk, best, has_every_commit || drop_unsettled_commit);
    }
  }
  return heir;
}

}  // namespace epocharray
