#include "platform/tcp/unproven_sockets.h"

#include <system_error>

namespace epocharray::tcp {
namespace {

constexpr int kAcceptsPerTurn = 16;
constexpr Duration kPauseWithoutDescriptors = std::chrono::milliseconds(10);

}  // namespace

Task<> accept_forever(RealLoop& loop, Socket& listener,
                      std::function<void(std::shared_ptr<Socket>)> on_connection) {
  while (true) {
    co_await listener.until(Socket::Event::readable);
    try {
      for (int accepted = 0; accepted < kAcceptsPerTurn; ++accepted) {
        std::shared_ptr<Socket> socket = listener.accept();
        if (!socket) break;
        on_connection(std::move(socket));
      }
      continue;
    } catch (const std::system_error&) {
      // Out of descriptors or memory. The callers keep their place in the kernel's backlog.
    }
    co_await sleep(loop, kPauseWithoutDescriptors);
  }
}

UnprovenSockets::Entry::Entry(UnprovenSockets& set, Socket& socket)
    : set_(set), arrival_(++set.arrivals_) {
  auto& sockets = set.by_arrival_;
  if (sockets.size() >= set.limit_) sockets.extract(sockets.begin()).mapped()->close();
  sockets.emplace(arrival_, &socket);
}

}  // namespace epocharray::tcp
