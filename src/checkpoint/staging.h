// What a restore has copied so far. It outlives generations, so an abort costs only the extents
// that a lost process had.
#pragma once

#include <map>

#include "checkpoint/rounds.pb.h"
#include "cluster/ownership/ownership_map.h"
#include "io/task.h"

namespace epocharray::checkpoint {

struct Member;

class Staging {
 public:
  /// Collective, before a restore copies anything. Returns the extents that both of their replicas
  /// still have staged, and frees all other staged blocks.
  Task<OwnershipMap> take_stock(Member& member, const Manifest& checkpoint, uint32_t copies);
  /// For the owner, once both replicas have staged the extent.
  void note_copied(ExtentId extent, WorkerId backup) { copied_[extent] = backup; }

 private:
  Task<> forget_lost_copies(Member& member);

  std::string checkpoint_;
  /// Of each worker: a random number that stands for its staged blocks, until it drops them.
  std::map<WorkerId, uint64_t> tokens_;
  std::map<ExtentId, WorkerId> copied_;
};

}  // namespace epocharray::checkpoint
