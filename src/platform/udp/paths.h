#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "platform/tcp/address.h"
#include "platform/udp/port.h"

namespace epocharray::udp {

/// How long a datagram may go unanswered. TCP would take as long to resend a lone packet.
constexpr Duration kAnswerTimeout = std::chrono::milliseconds(200);

/// Knows to which hosts datagrams get through, since a firewall may drop them all. A host is sent
/// requests only after it has answered a probe, and only while it goes on answering.
class Paths {
 public:
  struct Path {
    Endpoint endpoint;
    /// For the datagram's fields of these names.
    uint32_t host = 0;
    uint64_t cookie = 0;
  };

  Paths(RealLoop& loop, Port& port) : loop_(loop), port_(port) {}

  /// Returns the path for one request to "host:port". The caller must then send that request, since
  /// the host is now expected to answer. If there is no path, this may start a probe for later
  /// requests.
  std::optional<Path> take(const std::string& address);
  void note_answer(const Endpoint& from, const Datagram& answer);
  /// That worker gets no requests for a while, even if the others of its host answer.
  void note_silence(const std::string& address);

 private:
  struct Host {
    /// The worker that was last sent a probe.
    Endpoint probed;
    /// Empty until a probe has been answered.
    std::optional<uint64_t> cookie;
    /// When the first request after its last answer was sent.
    std::optional<Time> awaited_since;
    Time next_probe{};
    size_t probes = 0;
  };

  Task<> probe(uint32_t index, tcp::HostAndPort peer);

  RealLoop& loop_;
  Port& port_;
  absl::flat_hash_map<std::string, uint32_t> indices_;
  std::deque<Host> hosts_;
  absl::flat_hash_map<std::string, Time> avoided_until_;
  Scope probing_;
};

}  // namespace epocharray::udp
