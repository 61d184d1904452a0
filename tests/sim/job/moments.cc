#include "sim/job/moments.h"

#include <algorithm>

namespace epocharray::sim {
namespace {

std::optional<Moment> moment_of(const wire::Request& request) {
  if (request.has_ping()) return Moment::ping;
  if (request.has_claim()) return Moment::claim;
  if (request.has_recall()) return Moment::recall;
  if (request.has_write() || request.has_write_parts()) return Moment::write;
  if (request.has_fetch()) return Moment::fetch;
  if (request.has_get_snapshot()) return Moment::snapshot;
  if (request.has_list_blocks()) return Moment::repair;
  if (request.has_confirm_commit()) return Moment::confirm;
  if (!request.has_round()) return std::nullopt;
  if (request.round().kind() == wire::Round::DRAIN) return Moment::drain;
  return request.round().kind() == wire::Round::PREPARE ? Moment::prepare : Moment::block_report;
}

std::optional<Moment> moment_of(const wire::LedgerRecord& before, const wire::LedgerRecord& after) {
  if (after.commit_epoch() != before.commit_epoch()) return Moment::commit;
  if (after.state() == before.state()) return std::nullopt;
  if (after.state() == wire::LedgerRecord::OPEN) return Moment::view_change_start;
  return after.state() == wire::LedgerRecord::RUNNING ? Moment::view_change_finish : Moment::end;
}

}  // namespace

const char* name_of(Moment moment) {
  constexpr const char* kNames[] = {"ping",
                                    "claim",
                                    "recall",
                                    "write",
                                    "fetch",
                                    "drain",
                                    "prepare",
                                    "commit",
                                    "confirm",
                                    "view_change_start",
                                    "view_change_finish",
                                    "block_report",
                                    "snapshot",
                                    "repair",
                                    "end"};
  return kNames[static_cast<int>(moment)];
}

Moments::Moments(Cluster& cluster) : cluster_(cluster) {
  cluster.fabric.on_request = std::bind_front(&Moments::on_request, this);
  cluster.on_swap = std::bind_front(&Moments::on_swap, this);
}

void Moments::at(Moment moment, uint64_t skip, Action action) {
  wanted_ = moment;
  skip_ = skip;
  action_ = std::move(action);
}

bool Moments::is_due(Moment moment) { return action_ && moment == wanted_ && skip_-- == 0; }

void Moments::on_request(const std::string& head, MachineId sender) {
  if (!action_) return;
  const std::optional<Moment> moment = moment_of(wire::parse<wire::Request>(head));
  if (!moment || !is_due(*moment)) return;
  Machine& machine = cluster_.machines.at(static_cast<size_t>(sender));
  cluster_.world.schedule({}, std::bind_front(std::exchange(action_, nullptr), std::ref(machine)));
}

void Moments::on_swap(const wire::LedgerRecord& before) {
  const std::optional<Moment> moment = moment_of(before, cluster_.oracle.ledger());
  if (!moment || !is_due(*moment)) return;
  Machine* root = &cluster_.machines.front();
  const wire::LedgerRecord& listing =
      *moment == Moment::view_change_finish ? cluster_.oracle.ledger() : before;
  if (!listing.members().empty()) {
    const wire::Identity& identity =
        listing.identities(static_cast<int>(listing.members(0).worker()) - 1);
    root = &std::ranges::find(cluster_.nodes, identity.name(), &Node::name)->machine;
  }
  std::exchange(action_, nullptr)(*root);
}

}  // namespace epocharray::sim
