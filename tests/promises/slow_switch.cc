// A switch for pretend hosts that holds every frame for a while, for kernels without netem.
//
//     slow-switch MICROSECONDS INTERFACE...
#include <arpa/inet.h>
#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <map>
#include <string>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

/// The header of PACKET_VNET_HDR, by which frames of 64 KiB stay whole.
constexpr size_t kHeaderBytes = 10;
constexpr int kBufferBytes = 16 << 20;
constexpr int kFramesInTurn = 16;

struct Frame {
  Clock::time_point due;
  int source = -1;
  std::string bytes;
};

int open_port(const char* interface) {
  const int port = socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0);
  const auto set = [&](int level, int option, int value) {
    return setsockopt(port, level, option, &value, sizeof value) == 0;
  };
  sockaddr_ll address{};
  address.sll_family = AF_PACKET;
  address.sll_protocol = htons(ETH_P_ALL);
  address.sll_ifindex = static_cast<int>(if_nametoindex(interface));
  if (!set(SOL_PACKET, PACKET_VNET_HDR, 1) || !set(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) ||
      !set(SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes) ||
      !set(SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes) ||
      bind(port, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    std::perror(interface);
    std::abort();
  }
  return port;
}

}  // namespace

int main(int count, char** words) {
  if (count < 3) return 2;
  const std::chrono::microseconds delay(std::stoi(words[1]));
  std::vector<pollfd> ports;
  for (int word = 2; word < count; ++word) ports.push_back({open_port(words[word]), POLLIN, 0});
  std::deque<Frame> held;
  std::map<std::string, int> port_of;
  static std::array<char, 70'000> buffer;
  for (;;) {
    const std::chrono::nanoseconds wait = held.empty() ? delay : held.front().due - Clock::now();
    const timespec limit{0, std::max<long>(wait.count(), 0)};
    ppoll(ports.data(), ports.size(), held.empty() ? nullptr : &limit, nullptr);
    for (const pollfd& port : ports) {
      for (int turn = 0; port.revents != 0 && turn < kFramesInTurn; ++turn) {
        const ssize_t size = recv(port.fd, buffer.data(), buffer.size(), 0);
        if (size < static_cast<ssize_t>(kHeaderBytes + ETH_HLEN)) break;
        held.push_back({Clock::now() + delay, port.fd, std::string(buffer.data(), size)});
        port_of[held.back().bytes.substr(kHeaderBytes + ETH_ALEN, ETH_ALEN)] = port.fd;
      }
    }
    for (const auto now = Clock::now(); !held.empty() && held.front().due <= now;
         held.pop_front()) {
      const Frame& frame = held.front();
      const auto known = port_of.find(frame.bytes.substr(kHeaderBytes, ETH_ALEN));
      for (const pollfd& port : ports) {
        if (known == port_of.end() ? port.fd != frame.source : port.fd == known->second)
          send(port.fd, frame.bytes.data(), frame.bytes.size(), 0);
      }
    }
  }
}
