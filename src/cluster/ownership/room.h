// Who may take another copy, by the room on the members' disks. Writes, repairs, drains and
// restores all ask here, and only rank the workers that are equally crowded.
#pragma once

#include <algorithm>
#include <compare>
#include <span>
#include <tuple>
#include <vector>

#include "cluster/ownership/ownership_map.h"
#include "rpc/roster.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

/// What one more copy would do to a disk. Less is better.
struct Crowding {
  enum class Level {
    none,
    /// It should get no more than its part, by `pressure`.
    rationed,
    /// It has said that it is above nine tenths already, or fills well ahead of the others. Or it
    /// has filled in an earlier attempt at this epoch.
    full,
  };

  explicit operator bool() const { return level != Level::none; }
  friend auto operator<=>(const Crowding&, const Crowding&) = default;

  Level level = Level::none;
  /// New copies for each byte of room. So rationed disks get copies in proportion to their room,
  /// which is right however wrongly the copies' sizes and the number of writers were guessed.
  double pressure = 0;
};

/// The disks as of the generation's block report, from which every member gets the same answers.
class Room {
 public:
  struct Demand {
    uint64_t used_bytes = 0;
    uint64_t new_copies = 0;  ///< With the one in question.
    uint64_t bytes_per_copy = 0;
    uint64_t rounding_bytes = 0;  ///< One copy from each of those who choose at the same time.
  };

  /// Nobody is ever crowded.
  Room() = default;
  /// `committed` is the tally of the last commit's map. Throws Malformed.
  Room(const wire::BlockReport& report, const Roster& roster, const Tally& committed);

  static uint64_t usable_part(uint64_t capacity_bytes) { return capacity_bytes / 10 * 9; }

  /// Whether an even share of the copies would fill this disk well before the others.
  bool is_small(WorkerId worker) const { return disk_of(worker).capacity_bytes < small_bytes_; }
  bool has_small_disks() const { return has_small_disks_; }
  /// Of an extent that is all written, and does not compress.
  uint64_t most_extent_bytes() const { return most_extent_bytes_; }
  uint64_t mean_extent_bytes() const { return mean_extent_bytes_; }
  /// Takes the extents to come to be like `extents` others, which take `bytes` together.
  void expect_extents_like(uint64_t bytes, uint64_t extents);

  Crowding crowding(WorkerId worker, const Demand& demand) const;
  /// For one more copy than have been assigned to the worker.
  Crowding crowding(WorkerId worker) const;
  void assign_copy(WorkerId worker);
  uint64_t assigned_copies(WorkerId worker) const { return disk_of(worker).assigned_copies; }

  bool has_filled(WorkerId worker) const { return disk_of(worker).has_filled; }
  /// After a commit.
  void forget_who_has_filled();
  /// The part of the disk that would be in use with one more copy than have been assigned.
  double fill_with_copy(WorkerId worker) const;

 private:
  struct Disk {
    uint64_t capacity_bytes = UINT64_MAX;
    uint64_t used_bytes = 0;
    uint64_t assigned_copies = 0;
    bool has_filled = false;
  };

  uint64_t unrationed_bytes(WorkerId worker) const;
  Disk disk_of(WorkerId worker) const {
    return raw(worker) < disks_.size() ? disks_[raw(worker)] : Disk();
  }

  std::vector<Disk> disks_;  // By id.
  uint64_t small_bytes_ = 0;
  bool has_small_disks_ = false;
  bool needs_small_disks_ = false;  // They have a good part of all room.
  uint64_t most_extent_bytes_ = 0;
  uint64_t mean_extent_bytes_ = 0;
};

/// Chooses who takes a copy: the first of the `candidates` with the least `rank`, which is a tuple
/// that begins with the worker's Crowding. If all of them are crowded, a member with more room
/// takes it, outside the rack of `other_replica`, which may be none. A large job tries only a
/// sample of its members, which depends on `salt`.
template <class Rank>
WorkerId choose_taker(const Roster& roster, std::span<const WorkerId> candidates,
                      WorkerId other_replica, uint64_t salt, const Rank& rank) {
  constexpr uint64_t kMostTried = 64;
  WorkerId best = std::ranges::min(candidates, {}, rank);
  auto least = rank(best);
  if (!std::get<Crowding>(least)) return best;
  const uint64_t stayers = roster.stayers();
  const uint64_t tried = std::min(stayers, kMostTried);
  for (uint64_t step = 0; step < tried; ++step) {
    const WorkerId worker = roster.members()[(salt + step * stayers / tried) % stayers].id;
    if (other_replica != WorkerId::none && roster.same_rack(worker, other_replica)) continue;
    const auto its_rank = rank(worker);
    if (its_rank < least) std::tie(best, least) = std::pair(worker, its_rank);
  }
  return best;
}

}  // namespace epocharray
