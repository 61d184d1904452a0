#include "cluster/ownership/room.h"

#include "base/malformed.h"

namespace epocharray {
namespace {

/// A disk is small below this part of the usual capacity.
constexpr double kSmallDisk = 0.8;
constexpr uint64_t kWeightOfLowerHalf = 8;
constexpr uint64_t kWeightOfSafeRoom = 16;

/// The mean, in which each disk weighs as much as it can hold. So many small disks do not make each
/// other look usual.
double usual_capacity_bytes(const wire::BlockReport& report) {
  double total_bytes = 1;
  for (const wire::BlockReport::Disk& disk : report.disks())
    total_bytes += static_cast<double>(disk.capacity_bytes());
  double usual_bytes = 0;
  for (const wire::BlockReport::Disk& disk : report.disks()) {
    const auto bytes = static_cast<double>(disk.capacity_bytes());
    usual_bytes += bytes * bytes / total_bytes;
  }
  return usual_bytes;
}

/// Whether over a fifth of all room is on disks that are small beside the largest.
bool lesser_disks_matter(const wire::BlockReport& report) {
  double largest_bytes = 0, lesser_bytes = 0, total_bytes = 0;
  for (const wire::BlockReport::Disk& disk : report.disks())
    largest_bytes = std::max(largest_bytes, static_cast<double>(disk.capacity_bytes()));
  for (const wire::BlockReport::Disk& disk : report.disks()) {
    const auto bytes = static_cast<double>(disk.capacity_bytes());
    total_bytes += bytes;
    if (bytes < kSmallDisk * largest_bytes) lesser_bytes += bytes;
  }
  return 5 * lesser_bytes > total_bytes;
}

}  // namespace

Room::Room(const wire::BlockReport& report, const Roster& roster, const Tally& committed)
    : disks_(roster.id_limit()),
      small_bytes_(static_cast<uint64_t>(kSmallDisk * usual_capacity_bytes(report))),
      most_extent_bytes_(report.extent_bytes()),
      mean_extent_bytes_(most_extent_bytes_) {
  uint64_t bytes = 0, extents = 0;
  for (const wire::BlockReport::Disk& disk : report.disks()) {
    const WorkerId worker{static_cast<uint16_t>(disk.worker())};
    if (!roster.contains(worker)) throw Malformed("block report");
    disks_[raw(worker)] = {disk.capacity_bytes(), disk.used_bytes()};
    disks_[raw(worker)].has_filled = roster.member(worker).times_filled > 0;
    has_small_disks_ |= is_small(worker);
    bytes += disk.used_bytes();
    if (disk.used_bytes() > 0) extents += committed.held(worker);
  }
  needs_small_disks_ = has_small_disks_ && lesser_disks_matter(report);
  expect_extents_like(bytes, extents);
}

void Room::expect_extents_like(uint64_t bytes, uint64_t extents) {
  if (extents > 0) mean_extent_bytes_ = std::min(most_extent_bytes_, bytes / extents);
}

/// A small disk keeps room to rewrite all that it holds in one epoch, and for repairs that only it
/// may take. Large ones keep room for a rewrite too, where the small ones could spare them much.
uint64_t Room::unrationed_bytes(WorkerId worker) const {
  const uint64_t usable_bytes = usable_part(disk_of(worker).capacity_bytes);
  if (is_small(worker)) return usable_bytes / 3;
  return needs_small_disks_ ? usable_bytes / 2 : usable_bytes;
}

Crowding Room::crowding(WorkerId worker, const Demand& demand) const {
  if (has_filled(worker)) return {Crowding::Level::full};
  const uint64_t due_bytes = demand.used_bytes + demand.new_copies * demand.bytes_per_copy;
  if (due_bytes <= unrationed_bytes(worker)) return {};
  const auto room_below = [&](uint64_t bytes) {
    return bytes - std::min(bytes, demand.used_bytes);
  };
  // The lower halves of all disks fill first, since only what lies there can be rewritten.
  const uint64_t capacity_bytes = disk_of(worker).capacity_bytes;
  const uint64_t free_bytes = room_below(capacity_bytes);
  const uint64_t lower_bytes = room_below(usable_part(capacity_bytes) / 2);
  const bool fits_lower_half = demand.new_copies * mean_extent_bytes_ <= lower_bytes;
  const uint64_t weighted_bytes =
      std::max(fits_lower_half ? lower_bytes : 0, free_bytes / kWeightOfLowerHalf);
  // All writers may round their parts up in the same way, which a disk of a few extents can't bear.
  const uint64_t safe_bytes = free_bytes - std::min(free_bytes, demand.rounding_bytes);
  const uint64_t room_bytes =
      std::max(std::min(weighted_bytes, safe_bytes / 2), free_bytes / kWeightOfSafeRoom);
  return {Crowding::Level::rationed,
          static_cast<double>(demand.new_copies) / static_cast<double>(room_bytes + 1)};
}

Crowding Room::crowding(WorkerId worker) const {
  const Disk disk = disk_of(worker);
  // A small disk gets only the first few extents, which need not be like the rest.
  return crowding(worker, {disk.used_bytes, disk.assigned_copies + 1,
                           is_small(worker) ? most_extent_bytes_ : mean_extent_bytes_});
}

void Room::forget_who_has_filled() {
  for (Disk& disk : disks_) disk.has_filled = false;
}

double Room::fill_with_copy(WorkerId worker) const {
  const Disk disk = disk_of(worker);
  return double(disk.used_bytes + (disk.assigned_copies + 1) * mean_extent_bytes_) /
         (double(disk.capacity_bytes) + 1);
}

void Room::assign_copy(WorkerId worker) {
  if (raw(worker) < disks_.size()) ++disks_[raw(worker)].assigned_copies;
}

}  // namespace epocharray
