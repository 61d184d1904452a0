// The way that an owner's blocks take while all workers want them at once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "rpc/roster.h"

namespace epocharray {

/// A worker's link to its parent in an owner's tree of relays. Each owner is the root of a tree
/// over all members, which every worker derives from the roster. A block enters each machine once,
/// through a worker called the *gateway*, and spreads from there. A worker asks only its parent,
/// which asks its own parent if need be, so the waits can't form a cycle.
struct Uplink {
  /// A worker has at most this many children on its own machine, and as many again on others.
  static constexpr int kFanOut = 3;

  /// `worker` must not be the owner.
  static Uplink of(const Roster& roster, WorkerId owner, WorkerId worker);

  WorkerId parent{};
  /// 1 if the parent is the owner.
  int depth = 0;
};

/// A requester's guess of which blocks all other workers are asking for too. For those blocks it
/// goes straight to its parent in the tree. It has to guess, because telling a thousand workers
/// about each block would take the owner longer than the tree takes to serve them.
///
/// A wrong guess sends a block through several machines for nothing, so the evidence decays unless
/// the guesses keep coming true. There is at most one entry for each member, and the entries
/// outlive the epochs.
class Stampedes {
 public:
  bool is_likely(WorkerId owner, BlockId block) const;
  /// Whether, of this owner's blocks, `block` is the latest that was in demand.
  bool was_in_demand(WorkerId owner, BlockId block) const;

  /// Notes that other workers wanted this block at about the same time.
  void note_demand(WorkerId owner, BlockId block);
  /// Notes that no other worker wanted the block that was just fetched from this owner.
  void note_lone_request(WorkerId owner);
  /// Notes that a child has guessed that this block is in demand. This worker follows the guess,
  /// but does not count it as evidence, because wrong guesses would then confirm each other.
  void note_guess(WorkerId owner, BlockId block) { by_owner_[owner].asked_for = block; }

 private:
  struct Evidence {
    std::optional<BlockId> latest;     // The last block that was in demand.
    std::optional<BlockId> asked_for;  // A child's last guess.
    int weight = 0;
  };
  absl::flat_hash_map<WorkerId, Evidence> by_owner_;
};

}  // namespace epocharray
