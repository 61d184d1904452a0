#include "platform/udp/paths.h"

#include <system_error>

namespace epocharray::udp {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);
constexpr Duration kAvoidAfterSilence = 10 * kAnswerTimeout;

}  // namespace

std::optional<Paths::Path> Paths::take(const std::string& address) {
  std::optional<tcp::HostAndPort> peer = tcp::split_address(address);
  if (!peer || port_.is_flooded()) return std::nullopt;
  const auto [entry, is_new] = indices_.try_emplace(peer->host, hosts_.size());
  if (is_new) hosts_.emplace_back();
  Host& host = hosts_[entry->second];
  const Time now = loop_.now();
  const auto avoided = avoided_until_.find(address);
  if (avoided != avoided_until_.end() && now < avoided->second) return std::nullopt;
  if (host.cookie && now < host.awaited_since.value_or(now) + kAnswerTimeout) {
    if (!host.awaited_since) host.awaited_since = now;
    return Path{{host.probed.address(), peer->port}, entry->second, *host.cookie};
  }
  if (now >= host.next_probe) probing_.spawn(probe(entry->second, std::move(*peer)));
  return std::nullopt;
}

/// An attacker who replays one of our requests is declined, with a cookie for the attacker's own
/// address, and can forward that answer to us. If we accepted that cookie, the attacker could
/// replay our next request and get the data. So a cookie counts only if it comes from the address
/// and port that we have probed.
void Paths::note_answer(const Endpoint& from, const Datagram& answer) {
  if (answer.host >= hosts_.size()) return;
  Host& host = hosts_[answer.host];
  if (tcp::as_ipv6(from) == tcp::as_ipv6(host.probed)) host.cookie = answer.cookie;
  host.awaited_since.reset();
}

void Paths::note_silence(const std::string& address) {
  const Time now = loop_.now();
  absl::erase_if(avoided_until_, [now](const auto& each) { return each.second <= now; });
  avoided_until_[address] = now + kAvoidAfterSilence;
}

/// It looks the name up each time, since a replacement may have come up under it. The host's
/// addresses are tried in turn.
Task<> Paths::probe(uint32_t index, tcp::HostAndPort peer) {
  Host& host = hosts_[index];
  host.next_probe = Time::max();
  try {
    const std::vector<tcp::Address> addresses = co_await tcp::resolve(loop_, peer.host);
    if (!addresses.empty()) {
      host.probed = {addresses[host.probes++ % addresses.size()], peer.port};
      port_.send(host.probed, {.kind = Datagram::Kind::probe, .host = index});
    }
  } catch (const std::system_error&) {
    // The calls go by connections, which report such trouble.
  }
  host.next_probe = loop_.now() + kProbeInterval;
}

}  // namespace epocharray::udp
