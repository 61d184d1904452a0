// A library to preload into a launcher. With DIE_AT_FSYNC=N the launcher is killed just before its
// Nth fsync or fdatasync, which is how it makes each step durable. Its children are spared.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <cstring>

namespace {

int read_limit() {
  const char* limit = getenv("DIE_AT_FSYNC");
  const bool is_launcher = std::strcmp(program_invocation_short_name, "epocharray") == 0;
  return limit != nullptr && is_launcher ? atoi(limit) : 0;
}

std::atomic<int> calls_left = read_limit();

int sync_or_die(long call, int descriptor) {
  if (--calls_left == 0) raise(SIGKILL);
  return int(syscall(call, descriptor));
}

}  // namespace

extern "C" int fsync(int descriptor) { return sync_or_die(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_or_die(SYS_fdatasync, descriptor); }
