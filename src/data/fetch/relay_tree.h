// The way that an owner's blocks take while all workers want them at once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "rpc/roster.h"

namespace epocharray {

/// Each owner is the root of a tree over all members, which every worker derives from the roster.
/// A block enters each machine once, at its gateway, and spreads from there. A worker asks only its
/// parent, which asks its own parent if need be, so no wait goes round in a circle.
struct Uplink {
  /// Of a worker's children, so many may be on its own machine, and as many on others.
  static constexpr int kFanOut = 3;

  /// `worker` must not be the owner.
  static Uplink of(const Roster& roster, WorkerId owner, WorkerId worker);

  WorkerId parent{};
  /// 1 if the parent is the owner.
  int depth = 0;
};

/// A requester's guess of which blocks everybody else is asking for too, so that it can go straight
/// to its parent. It has to guess, since telling a thousand workers of each block would take the
/// owner longer than the tree takes to serve them. A wrong guess sends a block through several
/// machines for nothing, so the evidence fades unless guesses keep coming true. It has at most one
/// entry for each member, and outlives the epochs.
class Stampedes {
 public:
  bool is_likely(WorkerId owner, BlockId block) const;
  /// Whether this is the owner's block that last was in demand.
  bool was_in_demand(WorkerId owner, BlockId block) const;

  /// Others wanted this block at about the same time.
  void note_demand(WorkerId owner, BlockId block);
  /// Nobody else did.
  void note_lone_request(WorkerId owner);
  /// A child has guessed so of this block. It is followed, but is no evidence: wrong guesses would
  /// otherwise confirm each other.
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
