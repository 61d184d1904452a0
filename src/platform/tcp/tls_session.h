#pragma once

#include <openssl/types.h>

#include <string>

#include "platform/tcp/handshake.h"
#include "platform/tcp/socket.h"
#include "platform/tcp/unproven_sockets.h"

namespace epocharray::tcp {

/// TLS on a socket. The socket owns it, and sends its reads and writes through it.
class TlsSession {
 public:
  enum class Role { caller, listener };
  /// OpenSSL reads ahead by about one record of 16 KiB.
  static constexpr size_t kMaxBufferedBytes = 64 << 10;

  /// Returns with all further traffic on the socket encrypted. Throws std::system_error. This is
  /// TLS 1.3 for ends that already share a key, as workers do, and needs no certificates.
  static Task<> start(Socket& socket, Role role, Digest key);
  /// The same with the certificates of `context`, for HTTP.
  static Task<> call(Socket& socket, SSL_CTX& context);
  /// The listener's side of `call`. Each step of the cryptography waits for a turn of `entry`.
  static Task<> answer(Socket& socket, SSL_CTX& context, UnprovenSockets::Entry& entry);

  TlsSession(Socket& socket, Role role, SSL_CTX& context, const Digest& key);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  Progress read(std::span<const iovec> parts);
  /// Bytes count as written once they are encrypted. While there is a backlog it takes no more,
  /// and it must be called again, if need be with nothing.
  Progress write(std::span<const iovec> parts);
  bool has_backlog() const { return !backlog_.empty(); }

 private:
  static SSL_CTX* context();
  static BIO* new_bio(TlsSession& session);
  static unsigned copy_key(SSL* ssl, unsigned char* key, unsigned capacity);

  Task<> shake_hands(UnprovenSockets::Entry* entry = nullptr);
  size_t read_socket(std::span<char> space);
  void read_ahead();
  int receive(BIO* bio, std::span<char> space);
  int failure(int result);
  size_t encrypt(std::span<const iovec> parts, size_t skipped);
  Progress send(const std::string& records);

  Socket& socket_;
  const Digest key_;
  SSL* ssl_;
  /// Records that the socket has not taken yet: two blocks at most.
  std::string backlog_;
  /// During a `write`, where new records go.
  std::string* sealed_ = nullptr;
  /// During a `read`: the room that is left, and what has been read from the socket for it.
  size_t wanted_bytes_ = 0;
  std::span<const char> ahead_;
  /// How many more bytes the handshake may read. OpenSSL skips some records for as long as they
  /// come, within one call.
  std::optional<size_t> handshake_allowance_;
  /// The socket had no more to read, earlier in this call.
  bool drained_ = false;
  bool shakes_hands_off_loop_ = false;
  int error_ = 0;
};

}  // namespace epocharray::tcp
