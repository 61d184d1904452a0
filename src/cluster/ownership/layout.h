// Where extents are during an epoch: the committed map, as amended for the present members.
#pragma once

#include <array>
#include <span>

#include "cluster/ownership/derived_extents.h"
#include "cluster/ownership/ownership_map.h"
#include "cluster/ownership/room.h"
#include "rpc/roster.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

/// After a change of membership some extents lack a copy. The block report
/// says what each disk really holds, and from that every worker computes the same amendments. They
/// are used at once, and the next commit makes them part of the map.
///
/// No copy is moved for a newcomer's sake. It fills by its own work, and with new backups.
///
/// Each amended placement names at least one worker that holds the extent already. The other one
/// may have to rebuild it, and answers "not here" until it has. No placement names a leaver,
/// though. If only leavers or full disks hold an extent, all of its replicas may have to rebuild it
/// from those `spare_copies`.
///
/// The exception is an unavailable extent, which no member holds. It gets two stand-ins that always
/// answer "not here", so every way of reading it ends in DataUnavailable. No commit records them.
///
/// An extent of a derived array needs only an owner. If no member holds it, it is *lost*, and has
/// no placement at all.
class Layout {
 public:
  /// The arguments must outlive it. Without `derived`, all extents are ordinary.
  Layout(const OwnershipMap& committed, const Roster& roster, uint32_t copies,
         const DerivedExtents* derived = nullptr);

  /// Throws Malformed.
  void amend(const wire::BlockReport& block_report);
  /// After a commit, which has put the amendments into the map, and has released the unavailable
  /// extents.
  void forget_amendments();

  Placement at(ExtentId extent) const;
  /// The members outside the placement that keep a copy until the commit, or `none`. They are the
  /// last resort when no replica has a sound copy yet.
  std::array<WorkerId, 2> spare_copies(ExtentId extent) const {
    const Placement spares = spare_copies_.at(extent);
    return {spares.owner, spares.backup};
  }
  const OwnershipMap& amendments() const { return amendments_; }
  /// Whether a replica lacked its extent in the block report, and there has been no commit since.
  bool needs_rebuilding() const { return needs_rebuilding_; }
  /// False if a disk that has filled keeps a copy that it should give up, since no other can take
  /// it.
  bool relieves_full_disks() const { return relieves_full_disks_; }
  /// A run list of the extents of which no member has a copy.
  const std::string& unavailable() const { return unavailable_; }
  /// Walks that list, so it is for errors and other rare cases.
  bool is_unavailable(ExtentId extent) const;
  /// A sentence that says that `records` have no copy, and where the unavailable extents were.
  std::string describe_loss(std::string_view records) const;

  bool is_derived(ExtentId extent) const {
    return derived_ != nullptr && derived_->includes(extent);
  }
  /// A run list of the lost extents, whether a commit has recorded their loss or not.
  const std::string& lost() const { return lost_; }
  /// Whether a member may hold a corrupt copy of a lost extent. A commit must then take that copy
  /// away before the extent is written again.
  bool has_damaged_copies() const { return has_damaged_copies_; }
  /// Leaves out the backup that the Placer has chosen, if the extent needs none.
  Placement trim(ExtentId extent, Placement chosen) const {
    return is_derived(extent) ? Placement{chosen.owner} : chosen;
  }

  int64_t held(WorkerId worker) const {
    return committed_.tally().held(worker) + replaced_.held(worker);
  }
  int64_t owned(WorkerId worker) const {
    return committed_.tally().owned(worker) + replaced_.owned(worker);
  }
  /// Whether the replicas are members, and in as many racks as the store keeps copies.
  bool is_safe(Placement placement) const;
  uint32_t copies() const { return copies_; }
  const Roster& roster() const { return roster_; }
  /// As of the block report, with the copies that its amendments have assigned.
  const Room& room() const { return room_; }

 private:
  class Holdings;

  int64_t burden(WorkerId worker) const;
  WorkerId choose_rebuilder(ExtentId extent, std::span<const WorkerId> candidates,
                            WorkerId other_replica) const;
  Placement restore_copies(ExtentId extent, Placement placement,
                           std::span<const WorkerId> sources) const;
  WorkerId first_replica(ExtentId extent, std::span<const WorkerId> sources) const;
  void note_copies(ExtentId extent, Placement amended, std::span<const WorkerId> sources);
  Placement relieve_full_disk(ExtentId extent, Placement placement, WorkerId giver,
                              std::span<const WorkerId> sources);
  void set(ExtentId extent, Placement from, Placement to);
  void amend_derived(ExtentId extent, Placement placement, std::span<const WorkerId> sources);

  const OwnershipMap& committed_;
  const Roster& roster_;
  const uint32_t copies_;
  const DerivedExtents* const derived_;
  Room room_;
  OwnershipMap newly_lost_;  // Where the map still has them.
  std::string lost_;
  bool has_damaged_copies_ = false;
  OwnershipMap amendments_;
  OwnershipMap spare_copies_;
  Tally replaced_;                        // By how much the amendments change the map's tally.
  std::vector<int64_t> weight_percents_;  // By id, as of the block report.
  int64_t usual_holding_ = 0;             // The median, before the amendments.
  std::string unavailable_;
  bool needs_rebuilding_ = false;
  bool relieves_full_disks_ = true;
};

}  // namespace epocharray
