// Chooses the owner and backup of the extents that this worker writes first, or rewrites whole.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "cluster/ownership/layout.h"
#include "io/loop.h"
#include "rpc/weights.h"

namespace epocharray {

/// Lives for one epoch. It knows the other workers' loads only as of the last commit.
class Placer {
 public:
  struct Limits {
    /// How many extents all arrays have together, written or not.
    std::function<uint64_t()> declared_extents;
    std::function<bool()> disk_is_filling;
    /// The extents of the last commit that are on this worker's disk.
    std::function<std::vector<ExtentId>()> held_extents = [] { return std::vector<ExtentId>(); };
    /// The machines' weights, which may change at any time. Without them all weigh 1.
    const Weights* weights = nullptr;
    /// Whether a worker has lately said that its disk is filling. Even a slow worker is
    /// preferred to it, since a full disk stops the job.
    std::function<bool(WorkerId)> is_filling = [](WorkerId) { return false; };
    /// What the extents of the last commit take on this worker's disk, on average. 0 if it has
    /// none.
    uint64_t mean_extent_bytes = 0;
  };

  static bool is_near_quota(uint64_t bytes_in_use, uint64_t quota_bytes) {
    return bytes_in_use > Room::usable_part(quota_bytes);
  }

  /// Whether a disk would be full well before the others. Both figures are parts of the quotas, and
  /// the usual one is a median: the empty disks of slow machines would lower a mean, until all
  /// other disks seemed to be ahead. Counts of extents don't show the fill, since extents differ in
  /// size and grow after they are placed.
  static bool fills_ahead(float fill, float usual_fill) {
    constexpr float kLeastFill = 0.5, kMostOverUsual = 1.1;
    return usual_fill > 0 && fill > std::max(kLeastFill, kMostOverUsual * usual_fill);
  }

  /// By which part a disk is fuller than the median one, or 0 if that is by little. Both figures
  /// are the bytes in use, in whole extents. A disk with a lead gets fewer backups, whatever its
  /// quota. Fewer than half have one, so no other disk's share can more than double.
  static float lead_of(float extents, float usual_extents);

  /// A worker's backups normally go to the machines that its own machine shares data with anyway.
  /// It may keep backups on at most this many other machines. The limit exists because each of
  /// those adds one more pair of machines that must not be lost at once.
  static constexpr size_t kMaxExtraMachines = 8;

  Placer(Loop& loop, const Layout& layout, WorkerId self, Limits limits);

  /// Places a new extent. The owner is the `preferred` worker if that has room, or else this worker
  /// if it has room, or else a lightly loaded worker. The backup goes to the machine of the
  /// `reader`, if that machine has room and kMaxExtraMachines allows it. If this worker names
  /// itself as the reader beside a preferred owner, that limit does not apply.
  Placement choose(WorkerId preferred = WorkerId::none, WorkerId reader = WorkerId::none,
                   ExtentId extent = {});
  /// For another worker's extent that this one rewrites.
  bool may_take_over() const;
  Placement take_over(ExtentId extent = {}) { return place_at(extent, self_); }
  /// For a move: the replica that stays becomes the owner, and one of its partners the backup.
  /// Returns no placement if each partner is crowded, slow or barred.
  Placement replace(Placement placement, WorkerId abandoned,
                    const std::function<bool(WorkerId)>& is_barred);
  /// Takes back a choice that was not used.
  void cancel(Placement placement) { chosen_.move(placement, {}); }

 private:
  bool is_within_share(int64_t extents) const;
  bool has_room_for(int64_t extents) const;
  Crowding crowding(WorkerId worker) const;
  Weights::Machine machine_of(WorkerId worker) const;
  bool is_quick_enough(WorkerId worker) const;
  bool is_far_ahead(WorkerId worker) const;
  bool takes_copies() const;
  bool is_spared(WorkerId worker) const;
  bool may_back_up(WorkerId owner, bool is_asked);
  bool shares_data_with(int machine);
  bool admit_machine(int machine);
  Placement place_at(ExtentId extent, WorkerId owner, WorkerId reader = WorkerId::none);
  WorkerId backup_near(WorkerId owner, WorkerId reader);
  WorkerId other_owner();
  double usual_holding(std::span<const WorkerId> workers) const;
  bool takes_its_turn(WorkerId worker);
  WorkerId least_loaded(std::span<const WorkerId> candidates, WorkerId other_replica);
  /// The worker on the partner's machine that has the same index there as this worker has on its
  /// own.
  WorkerId counterpart_beside(WorkerId partner) const;
  WorkerId backup_for(WorkerId owner);
  WorkerId draw_backup(std::vector<WorkerId> partners, WorkerId owner);
  WorkerId backup_of_stripe(ExtentId extent, WorkerId owner);

  Loop& loop_;
  const Layout& layout_;
  const WorkerId self_;
  Limits limits_;
  Tally chosen_;
  /// The copies that workers would have got but for their weights. They count as chosen, or a
  /// machine whose weight comes back would get all copies until it had caught up.
  Tally passed_over_;
  bool has_rationed_ = false;  // A backup has gone to a rationed disk in this epoch.
  uint64_t choices_;           // Varies the sample of `choose_taker`.
  /// By the first extent of each stripe that got a backup lately, and its owner.
  std::map<std::pair<ExtentId, WorkerId>, WorkerId> stripe_backups_;
  std::vector<bool> partner_machines_;  // Of this worker's machine. Filled when first needed.
  std::optional<std::set<int>> extra_machines_;  // Likewise.
};

}  // namespace epocharray
