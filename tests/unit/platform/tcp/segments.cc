// A file of its own, because the kernel's header clashes with libc's, which Asio includes.
#include "unit/platform/tcp/segments.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace epocharray {

uint32_t segments_of_connections_to(uint16_t port) {
  uint32_t segments = 0;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    sockaddr_in peer{};
    tcp_info info{};
    socklen_t peer_bytes = sizeof peer;
    socklen_t info_bytes = sizeof info;
    if (getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &peer_bytes) == 0 &&
        peer.sin_family == AF_INET && ntohs(peer.sin_port) == port &&
        getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_bytes) == 0) {
      segments += info.tcpi_segs_out + info.tcpi_segs_in;
    }
  }
  return segments;
}

}  // namespace epocharray
