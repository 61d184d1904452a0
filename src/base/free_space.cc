#include "base/free_space.h"

#include <sys/quota.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <ctime>

namespace epocharray {
namespace {

constexpr uint64_t kMinHeadroomBytes = 1 << 20;
constexpr uint64_t kMaxHeadroomBytes = 256 << 20;
constexpr uint64_t kHeadroomDivisor = 32;
constexpr uint64_t kMaxReserveBytes = 8 << 20;
/// The workers of a host all see the same free space, and may all take from it at once. So one step
/// takes only a share of it.
constexpr uint64_t kStepsAtOnce = 32;

struct Space {
  uint64_t size_bytes = 0;
  uint64_t available_bytes = 0;
};

/// Narrows `space` to the quota of this user or group, if there is one. statvfs counts only a
/// project's. A soft limit binds once its time of grace is over.
void apply_quota(int descriptor, int type, uint32_t id, Space& space) {
  constexpr uint64_t kQuotaBlockBytes = 1024;
  const auto ask = [&](unsigned command, void* answer) {
    return syscall(SYS_quotactl_fd, descriptor, QCMD(command, type), id, answer) == 0;
  };
  dqinfo info{};
  dqblk quota{};
  // The second question would wait for a frozen file system, even one that has no quotas.
  if (!ask(Q_GETINFO, &info) || !ask(Q_GETQUOTA, &quota)) return;
  const bool is_grace_over = quota.dqb_btime != 0 && quota.dqb_btime <= uint64_t(time(nullptr));
  const uint64_t limit =
      kQuotaBlockBytes * (is_grace_over ? quota.dqb_bsoftlimit : quota.dqb_bhardlimit);
  if (limit == 0) return;
  space.size_bytes = std::min(space.size_bytes, limit);
  space.available_bytes =
      std::min(space.available_bytes, limit - std::min<uint64_t>(limit, quota.dqb_curspace));
}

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
  Space space{status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize};
  apply_quota(descriptor, USRQUOTA, geteuid(), space);
  if (struct stat file{}; fstat(descriptor, &file) == 0) {
    apply_quota(descriptor, GRPQUOTA, file.st_gid, space);
  }
  return FreeSpace{space.available_bytes, std::clamp(space.size_bytes / kHeadroomDivisor,
                                                     kMinHeadroomBytes, kMaxHeadroomBytes)};
}

uint64_t heed_file_size_limit() {
  if (struct sigaction old{}; sigaction(SIGXFSZ, nullptr, &old) == 0 && old.sa_handler == SIG_DFL)
    std::signal(SIGXFSZ, SIG_IGN);
  rlimit limit{};
  return getrlimit(RLIMIT_FSIZE, &limit) == 0 ? limit.rlim_cur : UINT64_MAX;
}

bool tells_of_full_disk(std::string_view error) {
  return error.find("space left on device") != std::string_view::npos ||
         error.find("quota exceeded") != std::string_view::npos ||
         error.find("database space exceeded") != std::string_view::npos;
}

}  // namespace epocharray
