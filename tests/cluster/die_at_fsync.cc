// A library to preload into a launcher. With DIE_AT_FSYNC=N the launcher is killed just before its
// Nth fsync or fdatasync, which is how it makes each step durable. Its children are spared.
// With LOG_FSYNC set, every process names on stderr what it syncs.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>

namespace {

int read_limit() {
  const char* limit = getenv("DIE_AT_FSYNC");
  const bool is_launcher = std::strcmp(program_invocation_short_name, "epocharray") == 0;
  return limit != nullptr && is_launcher ? atoi(limit) : 0;
}

std::atomic<int> calls_left = read_limit();

int sync_or_die(long call, int descriptor) {
  if (--calls_left == 0) raise(SIGKILL);
  if (getenv("LOG_FSYNC") != nullptr) {
    const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
    std::fprintf(stderr, "synced %s\n", path.c_str());
  }
  return int(syscall(call, descriptor));
}

}  // namespace

extern "C" int fsync(int descriptor) { return sync_or_die(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_or_die(SYS_fdatasync, descriptor); }
