#include "launcher/link/lease_holder.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <sstream>

namespace epocharray {
namespace {

uint64_t own_pid_namespace() {
  struct stat status {};
  return stat("/proc/self/ns/pid", &status) == 0 ? status.st_ino : 0;
}

}  // namespace

LeaseHolder LeaseHolder::of_this_process(uint64_t process) {
  return {process, getpid(), own_pid_namespace()};
}

LeaseHolder LeaseHolder::parse(const std::string& text) {
  LeaseHolder holder;
  std::istringstream(text) >> holder.process >> holder.pid >> holder.pid_namespace;
  return holder;
}

std::string LeaseHolder::text() const {
  return fmt::format("{} {} {}", process, pid, pid_namespace);
}

Descriptor LeaseHolder::open() const {
  if (pid <= 0 || pid_namespace == 0 || pid_namespace != own_pid_namespace()) return Descriptor();
  return Descriptor(int(syscall(SYS_pidfd_open, pid, 0)));
}

bool LeaseHolder::has_ended() const {
  return pid > 0 && pid_namespace != 0 && pid_namespace == own_pid_namespace() &&
         kill(pid, 0) != 0 && errno == ESRCH;
}

}  // namespace epocharray
