// A library to preload into a launcher. With DIE_AT_FSYNC=N the launcher is killed just before its
// Nth fsync or fdatasync, which is how it makes each step durable. Its children are spared.
// With DIE_ONLY_IN set, only the syncs of paths that contain it count.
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
  const auto path = [&] {
    return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)).string();
  };
  const char* only_in = getenv("DIE_ONLY_IN");
  const bool counts = only_in == nullptr || path().find(only_in) != std::string::npos;
  if (counts && --calls_left == 0) raise(SIGKILL);
  if (getenv("LOG_FSYNC") != nullptr) std::fprintf(stderr, "synced %s\n", path().c_str());
  return int(syscall(call, descriptor));
}

}  // namespace

extern "C" int fsync(int descriptor) { return sync_or_die(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_or_die(SYS_fdatasync, descriptor); }
