// A file of its own, because the kernel's header clashes with libc's, which Asio includes.
#include "platform/tcp/round_trip.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace epocharray::tcp {

Duration least_round_trip(int descriptor) {
  constexpr uint32_t kNoSample = ~uint32_t{0};
  tcp_info info{};
  socklen_t bytes = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &bytes) != 0) return {};
  return std::chrono::microseconds(info.tcpi_min_rtt == kNoSample ? 0 : info.tcpi_min_rtt);
}

bool measure_flow(int descriptor, Flow& flow) {
  tcp_info info{};
  info.tcpi_snd_wnd = ~uint32_t{0};  // Linux before 5.4 leaves it as it is.
  socklen_t bytes = sizeof info;
  int unacknowledged_bytes = 0;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &bytes) != 0 ||
      ioctl(descriptor, SIOCOUTQ, &unacknowledged_bytes) != 0) {
    return false;
  }
  flow.acknowledged_bytes = info.tcpi_bytes_acked;
  flow.sent_bytes = info.tcpi_bytes_acked + unacknowledged_bytes;
  flow.received_bytes = info.tcpi_bytes_received;
  flow.is_peer_full = info.tcpi_snd_wnd < info.tcpi_snd_mss;
  return true;
}

}  // namespace epocharray::tcp
