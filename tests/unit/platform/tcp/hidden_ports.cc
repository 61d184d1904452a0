#include "unit/platform/tcp/hidden_ports.h"

#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

namespace {

std::atomic<bool> are_ports_hidden = false;

int get_name(long call, int descriptor, sockaddr* address, socklen_t* size) {
  const auto result = static_cast<int>(syscall(call, descriptor, address, size));
  if (result == 0 && are_ports_hidden && address->sa_family == AF_INET) {
    reinterpret_cast<sockaddr_in*>(address)->sin_port = 0;
  }
  return result;
}

}  // namespace

epocharray::HiddenPorts::HiddenPorts() { are_ports_hidden = true; }
epocharray::HiddenPorts::~HiddenPorts() { are_ports_hidden = false; }

// These take the place of the C library's.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int getsockname(int descriptor, sockaddr* address, socklen_t* size) noexcept {
  return get_name(SYS_getsockname, descriptor, address, size);
}

extern "C" int getpeername(int descriptor, sockaddr* address, socklen_t* size) noexcept {
  return get_name(SYS_getpeername, descriptor, address, size);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
