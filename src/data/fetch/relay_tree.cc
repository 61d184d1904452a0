#include "data/fetch/relay_tree.h"

#include <algorithm>

namespace epocharray {
namespace {

/// One popular block predicts demand for the rest of its extent, but not for its owner's other
/// blocks: under skewed traffic most owners have one or two popular blocks. So it takes this much
/// evidence to expect a stampede for all of an owner's blocks.
constexpr int kWeightForWholeOwner = 4;
constexpr int kMaxWeight = 16;

int parent_in_heap(int index) { return (index - 1) / Uplink::kFanOut; }

int depth_in_heap(int index) { return index == 0 ? 0 : 1 + depth_in_heap(parent_in_heap(index)); }

/// How far `to` lies after `from` in a ring.
int distance(int from, int to, int size) { return (to - from + size) % size; }

}  // namespace

Uplink Uplink::of(const Roster& roster, WorkerId owner, WorkerId worker) {
  const int root_machine = roster.member(owner).machine;
  // Different owners have different gateways, so that the relaying is shared out.
  const auto position = [&](int machine, int after_gateway) {
    const std::span<const Roster::Member> members = roster.members_on(machine);
    return members[(roster.place_on_machine(owner) + after_gateway) % members.size()].id;
  };
  const int machine = roster.member(worker).machine;
  const int across = distance(root_machine, machine, roster.machines());
  const int within =
      distance(roster.place_on_machine(position(machine, 0)), roster.place_on_machine(worker),
               static_cast<int>(roster.members_on(machine).size()));
  const WorkerId parent =
      within > 0 ? position(machine, parent_in_heap(within))
                 : position((root_machine + parent_in_heap(across)) % roster.machines(), 0);
  return {parent, depth_in_heap(across) + depth_in_heap(within)};
}

bool Stampedes::is_likely(WorkerId owner, BlockId block) const {
  const auto found = by_owner_.find(owner);
  if (found == by_owner_.end()) return false;
  const auto& [latest, asked_for, weight] = found->second;
  return weight >= kWeightForWholeOwner || asked_for == block ||
         (latest && extent_of(*latest) == extent_of(block));
}

bool Stampedes::was_in_demand(WorkerId owner, BlockId block) const {
  const auto found = by_owner_.find(owner);
  return found != by_owner_.end() && found->second.latest == block;
}

void Stampedes::note_demand(WorkerId owner, BlockId block) {
  // The same block again, after an eviction or a sync, is no news about the others.
  if (was_in_demand(owner, block)) return;
  Evidence& evidence = by_owner_[owner];
  evidence.latest = block;
  evidence.weight = std::min(evidence.weight + 1, kMaxWeight);
}

void Stampedes::note_lone_request(WorkerId owner) {
  const auto found = by_owner_.find(owner);
  if (found != by_owner_.end() && (found->second.weight /= 2) == 0) by_owner_.erase(found);
}

}  // namespace epocharray
