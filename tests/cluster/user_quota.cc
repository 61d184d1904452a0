// A library to preload into a job. It makes a small file system look like a large one on which the
// user has a small quota: statvfs sees no limit, and only quotactl tells of it.
#include <dlfcn.h>
#include <sys/quota.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>

#include <array>
#include <cstdarg>

namespace {

int real_fstatvfs(int descriptor, struct statvfs* status) {
  static auto* const real = reinterpret_cast<decltype(fstatvfs)*>(dlsym(RTLD_NEXT, "fstatvfs"));
  return real(descriptor, status);
}

long tell_quota(int descriptor, unsigned command, void* answer) {
  if (command == unsigned(QCMD(Q_GETINFO, USRQUOTA))) return 0;
  struct statvfs status {};
  if (command != unsigned(QCMD(Q_GETQUOTA, USRQUOTA)) || real_fstatvfs(descriptor, &status) != 0)
    return -1;
  *static_cast<dqblk*>(answer) = {
      .dqb_bhardlimit = status.f_blocks * status.f_frsize / 1024,
      .dqb_curspace = (status.f_blocks - status.f_bavail) * status.f_frsize};
  return 0;
}

}  // namespace

extern "C" int fstatvfs(int descriptor, struct statvfs* status) {
  constexpr fsblkcnt_t kMoreBlocks = 1 << 28;
  if (real_fstatvfs(descriptor, status) != 0) return -1;
  status->f_blocks += kMoreBlocks;
  status->f_bavail += kMoreBlocks;
  return 0;
}

extern "C" long syscall(long number, ...) {
  static auto* const real = reinterpret_cast<long (*)(long, ...)>(dlsym(RTLD_NEXT, "syscall"));
  std::array<void*, 6> words{};
  va_list list;
  va_start(list, number);
  for (void*& word : words) word = va_arg(list, void*);
  va_end(list);
  if (number != SYS_quotactl_fd)
    return real(number, words[0], words[1], words[2], words[3], words[4], words[5]);
  return tell_quota(int(reinterpret_cast<long>(words[0])),
                    unsigned(reinterpret_cast<long>(words[1])), words[3]);
}
