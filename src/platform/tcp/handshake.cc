#include "platform/tcp/handshake.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <bit>
#include <boost/endian/arithmetic.hpp>

namespace epocharray::tcp {
namespace {

/// Keeps exit() from freeing OpenSSL's state, since the loop's thread may then be in a handshake.
/// OpenSSL heeds this only before its first use, so it runs as the program is loaded.
[[gnu::constructor]] void keep_openssl_at_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

constexpr std::array<char, 8> kMagic = {'E', 'P', 'O', 'C', 'H', 'A', 'R', 'R'};

struct WireGreeting {
  std::array<char, 8> magic = kMagic;
  boost::endian::little_uint16_t version;
  HandshakeResult result = HandshakeResult::accepted;
  /// Keeps a greeting from being reflected at its sender.
  uint8_t step = 0;
  TrafficClass traffic_class{};
  uint8_t tls = 0;
  std::array<unsigned char, 18> nonce{};
  Digest mac{};
};

std::span<const std::byte> signed_part(const WireGreeting& greeting) {
  return std::as_bytes(std::span(&greeting, 1)).first(offsetof(WireGreeting, mac));
}

}  // namespace

Digest Handshake::sign(std::span<const std::byte> bytes) const {
  std::string text(last_mac_.begin(), last_mac_.end());
  text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  Digest mac{};
  EA_CHECK(HMAC(EVP_sha256(), credentials_.secret.data(),
                static_cast<int>(credentials_.secret.size()),
                reinterpret_cast<const unsigned char*>(text.data()), text.size(), mac.data(),
                nullptr) != nullptr);
  return mac;
}

Greeting Handshake::say() {
  if (step_ == 0) is_caller_ = true;
  WireGreeting greeting{.version = credentials_.version,
                        .step = step_++,
                        .traffic_class = traffic_class_,
                        .tls = credentials_.tls};
  EA_CHECK(RAND_bytes(greeting.nonce.data(), static_cast<int>(greeting.nonce.size())) == 1);
  last_mac_ = greeting.mac = sign(signed_part(greeting));
  return std::bit_cast<Greeting>(greeting);
}

HandshakeResult Handshake::hear(const Greeting& bytes) {
  const auto greeting = std::bit_cast<WireGreeting>(bytes);
  if (greeting.magic != kMagic) return HandshakeResult::foreign;
  their_version_ = greeting.version;
  if (their_version_ != credentials_.version) return HandshakeResult::other_version;
  if (greeting.result > HandshakeResult::other_tls) return HandshakeResult::foreign;
  if (greeting.result != HandshakeResult::accepted) return greeting.result;
  if (greeting.step != step_ || greeting.traffic_class > TrafficClass::write)
    return HandshakeResult::foreign;

  const Digest mac = sign(signed_part(greeting));
  if (CRYPTO_memcmp(mac.data(), greeting.mac.data(), mac.size()) != 0)
    return is_bound_ ? HandshakeResult::relayed : HandshakeResult::other_secret;
  if ((greeting.tls != 0) != credentials_.tls) return HandshakeResult::other_tls;
  last_mac_ = mac;
  traffic_class_ = greeting.traffic_class;
  ++step_;
  return HandshakeResult::accepted;
}

void Handshake::bind_to(const Endpoint& caller, const Endpoint& listener, std::string_view host) {
  const std::array endpoints{pack(caller), pack(listener)};
  const std::string address = fmt::format("{}:{}", host, listener.port());
  last_mac_ = sign(credentials_.tls ? std::as_bytes(std::span(address))
                                    : std::as_bytes(std::span(endpoints)));
  is_bound_ = true;
}

Greeting Handshake::refusal(HandshakeResult result) const {
  return std::bit_cast<Greeting>(WireGreeting{.version = credentials_.version, .result = result});
}

std::string Handshake::explain(HandshakeResult result) const {
  switch (result) {
    case HandshakeResult::other_version:
      return fmt::format(
          "it speaks protocol version {} and this worker speaks {}; all workers of a job must use "
          "the same release of epocharray",
          their_version_, credentials_.version);
    case HandshakeResult::other_secret:
      return "it holds another secret, so it belongs to another job or has another --secret-file";
    case HandshakeResult::other_tls:
      return "only one of the two workers encrypts: give all hosts --tls, or all --no-tls";
    case HandshakeResult::relayed:
      return fmt::format(
          "its proof of the secret is not for this connection: another program has taken its "
          "port{}",
          credentials_.tls
              ? ""
              : ", or a NAT changes addresses on the way; behind a NAT, drop --no-tls");
    default:
      return "what listens there is not an epocharray worker";
  }
}

Digest Handshake::session_key() const { return sign(std::as_bytes(std::span("session key"))); }

FrameSigners Handshake::frame_signers() const {
  const FrameSigner caller{sign(std::as_bytes(std::span("caller's frames"))), !credentials_.tls};
  const FrameSigner listener{sign(std::as_bytes(std::span("listener's frames"))),
                             !credentials_.tls};
  return is_caller_ ? FrameSigners{caller, listener} : FrameSigners{listener, caller};
}

}  // namespace epocharray::tcp
