#include "base/free_space.h"

#include <sys/statvfs.h>

#include <algorithm>

namespace epocharray {
namespace {

constexpr uint64_t kMinHeadroomBytes = 1 << 20;
constexpr uint64_t kMaxHeadroomBytes = 256 << 20;
constexpr uint64_t kHeadroomDivisor = 32;
constexpr uint64_t kMaxReserveBytes = 8 << 20;
/// The workers of a host all see the same free space, and may all take from it at once. So one step
/// takes only a share of it.
constexpr uint64_t kStepsAtOnce = 32;

}  // namespace

uint64_t FreeSpace::reserve_bytes() const { return std::min(headroom_bytes / 2, kMaxReserveBytes); }

uint64_t FreeSpace::ledger_bytes() const { return reserve_bytes() / 4; }

bool FreeSpace::has_room_for_blocks(uint64_t bytes) const {
  return available_bytes >= headroom_bytes + kStepsAtOnce * bytes;
}

bool FreeSpace::has_room_for_metadata(uint64_t bytes) const {
  return available_bytes >= ledger_bytes() + bytes;
}

std::optional<FreeSpace> free_space_at(int descriptor) {
  struct statvfs status {};
  if (fstatvfs(descriptor, &status) != 0 || status.f_blocks == 0) return std::nullopt;
  const uint64_t size_bytes = status.f_blocks * status.f_frsize;
  return FreeSpace{status.f_bavail * status.f_frsize,
                   std::clamp(size_bytes / kHeadroomDivisor, kMinHeadroomBytes, kMaxHeadroomBytes)};
}

bool tells_of_full_disk(std::string_view error) {
  return error.find("space left on device") != std::string_view::npos ||
         error.find("quota exceeded") != std::string_view::npos;
}

}  // namespace epocharray
