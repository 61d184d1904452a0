// A file of its own, because the kernel's header clashes with libc's, which Asio includes.
#include "platform/tcp/round_trip.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace epocharray::tcp {

Duration least_round_trip(int descriptor) {
  constexpr uint32_t kNoSample = ~uint32_t{0};
  tcp_info info{};
  socklen_t bytes = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &bytes) != 0) return {};
  return std::chrono::microseconds(info.tcpi_min_rtt == kNoSample ? 0 : info.tcpi_min_rtt);
}

}  // namespace epocharray::tcp
