// How two workers prove to each other that they hold the job's secret. No I/O here.
#pragma once

#include <array>
#include <string>

#include "io/network.h"
#include "platform/tcp/address.h"
#include "platform/tcp/frame_signer.h"

namespace epocharray::tcp {

/// Increment it with every change to the frames, or to the messages in them.
constexpr uint16_t kProtocolVersion = 11;

struct Credentials {
  std::string secret;
  bool tls = false;
  uint16_t version = kProtocolVersion;
};

/// Its size, and the magic and version that it starts with, must be the same in all versions.
using Greeting = std::array<std::byte, 64>;

enum class HandshakeResult : uint8_t {
  accepted,
  foreign,
  other_version,
  other_secret,
  other_tls,
  relayed
};

/// One end of an exchange of three greetings: the caller's, the listener's, the caller's again.
/// Each has a fresh nonce, and an HMAC over itself and the previous greeting's HMAC. So the second
/// and third each answer a challenge. The first proves nothing, since it could be a replay. Its
/// purpose is that a caller who can't produce it is sent no HMAC, against which guesses of the
/// secret could be tested offline.
///
/// The second and third are good only for one connection, so a stranger who has taken a dead
/// worker's port can't pass them to and from a live worker.
class Handshake {
 public:
  /// The credentials must outlive it. A listener learns the traffic class from the first greeting.
  explicit Handshake(const Credentials& credentials,
                     TrafficClass traffic_class = TrafficClass::control)
      : credentials_(credentials), traffic_class_(traffic_class) {}

  Greeting say();
  HandshakeResult hear(const Greeting& greeting);
  /// Both ends call this between the first greeting and the second, with the connection's endpoints
  /// as they see them, and the host in the listener's address. With TLS only that host and the
  /// listener's port count, so workers may be behind a NAT: whoever stands between the right two
  /// workers can neither read nor change what they say.
  void bind_to(const Endpoint& caller, const Endpoint& listener, std::string_view host);

  /// What to say, in place of a greeting, to a caller that was not accepted.
  Greeting refusal(HandshakeResult result) const;
  /// An error message for the caller's user, worded to be printed after the listener's address.
  std::string explain(HandshakeResult result) const;

  TrafficClass traffic_class() const { return traffic_class_; }
  /// After the third greeting: keys that only the two ends of this connection have.
  Digest session_key() const;
  FrameSigners frame_signers() const;

 private:
  Digest sign(std::span<const std::byte> bytes) const;

  const Credentials& credentials_;
  TrafficClass traffic_class_;
  uint8_t step_ = 0;
  bool is_caller_ = false;
  bool is_bound_ = false;
  uint16_t their_version_ = 0;
  Digest last_mac_{};
};

}  // namespace epocharray::tcp
