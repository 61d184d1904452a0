// How a small call looks as a datagram, and how that is signed. No I/O here.
#pragma once

#include <openssl/types.h>

#include <optional>

#include "platform/tcp/handshake.h"
#include "platform/tcp/socket.h"

namespace epocharray::udp {

/// With the headers of UDP and IPv6 this fits an MTU of 1,400 bytes, so nothing is fragmented.
constexpr size_t kMaxDatagramBytes = 1352;

struct Datagram {
  enum class Kind : uint8_t {
    request = 1,
    reply,
    /// In place of a reply: the call must use a connection. It also answers a probe.
    declined,
    probe,  ///< Asks whether datagrams get through.
  };

  Kind kind = Kind::probe;
  /// The caller chooses these two, and the answer repeats them.
  uint64_t call = 0;
  uint32_t host = 0;
  std::string head;
  std::string payload;
  /// Every answer carries the cookie of the caller's address and port, and every request must carry
  /// that cookie.
  uint64_t cookie = 0;
  /// In an answer: the checksum of the address under which its sender is known. A stranger who
  /// holds one worker's port could otherwise pass requests to another, and bring back its refusals.
  uint32_t answerer = 0;
};

bool fits_in_datagram(const Packet& packet);

/// Every datagram ends with an HMAC under a key derived from the job's secret, so nobody without
/// the secret can make a request or forge an answer. A recorded request that is replayed from
/// another address or port has the wrong cookie. For one thread at a time.
class Signer {
 public:
  explicit Signer(const tcp::Credentials& credentials);

  std::string encode(const Datagram& datagram);
  /// Nothing unless a holder of the secret, with this protocol version, has encoded these bytes.
  std::optional<Datagram> decode(std::string_view bytes);
  /// All workers of a job give an address the same cookie.
  uint64_t cookie_of(const tcp::Endpoint& caller);

 private:
  tcp::Digest sign(std::string_view bytes);

  std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> mac_;
};

}  // namespace epocharray::udp
