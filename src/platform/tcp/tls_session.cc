#include "platform/tcp/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>
#include <system_error>
#include <vector>

namespace epocharray::tcp {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
/// What is encrypted at a time, and so the most that a full socket leaves as a backlog.
constexpr size_t kBytesPerWrite = 8 * kRecordBytes;
constexpr size_t kBytesPerRead = 16 * kRecordBytes;
/// OpenSSL asks for more bytes only when it has no whole record left.
constexpr size_t kMaxHeldBytes = SSL3_RT_MAX_PACKET_SIZE;
/// For what a handshake has besides certificates. That is 2 KB at most, with the largest keys.
constexpr size_t kHandshakeBytes = 8 << 10;

}  // namespace

unsigned TlsSession::copy_key(SSL* ssl, unsigned char* key, unsigned capacity) {
  const Digest& ours = static_cast<TlsSession*>(SSL_get_app_data(ssl))->key_;
  EA_CHECK(ours.size() <= capacity);
  std::ranges::copy(ours, key);
  return ours.size();
}

SSL_CTX* TlsSession::context() {
  static SSL_CTX* const shared = [] {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    EA_CHECK(context && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
    EA_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);  // Most connections are idle.
    SSL_CTX_set_read_ahead(context, 1);
    SSL_CTX_set_psk_client_callback(
        context, [](SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_capacity,
                    unsigned char* key, unsigned capacity) {
          std::strncpy(identity, "epocharray", identity_capacity);
          return copy_key(ssl, key, capacity);
        });
    SSL_CTX_set_psk_server_callback(
        context, [](SSL* ssl, const char* /*identity*/, unsigned char* key, unsigned capacity) {
          return copy_key(ssl, key, capacity);
        });
    return context;
  }();
  return shared;
}

/// OpenSSL's own socket BIO would raise SIGPIPE, and make a system call for each record.
BIO* TlsSession::new_bio(TlsSession& session) {
  static const BIO_METHOD* const shared = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "epocharray");
    EA_CHECK(method != nullptr);
    BIO_meth_set_read(method, [](BIO* bio, char* data, int bytes) {
      return static_cast<TlsSession*>(BIO_get_data(bio))->receive(bio, {data, data + bytes});
    });
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int bytes) {
      TlsSession& session = *static_cast<TlsSession*>(BIO_get_data(bio));
      (session.sealed_ != nullptr ? *session.sealed_ : session.backlog_).append(data, bytes);
      return bytes;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  BIO* bio = BIO_new(shared);
  EA_CHECK(bio != nullptr);
  BIO_set_data(bio, &session);
  return bio;
}

TlsSession::TlsSession(Socket& socket, Role role, SSL_CTX& context, const Digest& key)
    : socket_(socket), key_(key), ssl_(SSL_new(&context)) {
  EA_CHECK(ssl_ != nullptr);
  SSL_set_app_data(ssl_, this);
  BIO* bio = new_bio(*this);
  SSL_set_bio(ssl_, bio, bio);
  role == Role::caller ? SSL_set_connect_state(ssl_) : SSL_set_accept_state(ssl_);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

Task<> TlsSession::start(Socket& socket, Role role, Digest key) {
  auto session = std::make_unique<TlsSession>(socket, role, *context(), key);
  // A key exchange can take milliseconds. A listener has a loop of its own for them.
  session->shakes_hands_off_loop_ = role == Role::caller;
  co_await session->shake_hands();
  // Somebody in the middle could have offered a certificate in place of proof of the key.
  if (SSL_session_reused(session->ssl_) != 1) {
    throw std::system_error(EPROTO, std::generic_category());
  }
  socket.encrypt_with(std::move(session));
}

Task<> TlsSession::call(Socket& socket, SSL_CTX& context) {
  auto session = std::make_unique<TlsSession>(socket, Role::caller, context, Digest());
  co_await session->shake_hands();
  socket.encrypt_with(std::move(session));
}

Task<> TlsSession::answer(Socket& socket, SSL_CTX& context, UnprovenSockets::Entry& entry) {
  auto session = std::make_unique<TlsSession>(socket, Role::listener, context, Digest());
  co_await session->shake_hands(&entry);
  socket.encrypt_with(std::move(session));
}

Task<> TlsSession::shake_hands(UnprovenSockets::Entry* entry) {
  handshake_allowance_ = kHandshakeBytes + SSL_get_max_cert_list(ssl_);
  while (true) {
    if (entry != nullptr) co_await entry->wait_for_turn();
    int result = 0;
    const char* reason = nullptr;
    const auto step = [&] {
      drained_ = false;
      ERR_clear_error();
      result = SSL_do_handshake(ssl_);
      reason = ERR_reason_error_string(ERR_peek_error());
      if (result != 1) failure(result);
    };
    OffLoop stepping(socket_.loop(), shakes_hands_off_loop_ ? SIZE_MAX : 0, step);
    co_await stepping.done();
    if (error_ != 0) {
      if (error_ == EPROTO && reason != nullptr) {
        throw std::system_error(error_, std::generic_category(), std::string("TLS: ") + reason);
      }
      throw std::system_error(error_, std::generic_category());
    }
    const std::string flight = std::exchange(backlog_, {});
    co_await socket_.write_all(std::as_bytes(std::span(flight)));
    if (result == 1) break;
    co_await socket_.until(Socket::Event::readable);
  }
  handshake_allowance_.reset();
}

size_t TlsSession::read_socket(std::span<char> space) {
  if (drained_ || error_ != 0) return 0;
  const iovec part = iovec_of(std::as_bytes(space));
  const Progress progress = socket_.read_raw({&part, 1});
  drained_ = progress.blocked;
  error_ = progress.error;
  return progress.bytes;
}

/// OpenSSL asks for one record at a time, and each system call may send an acknowledgement. So this
/// takes more from the socket, but no more than the present `read` is sure to use up.
void TlsSession::read_ahead() {
  if (!ahead_.empty() || wanted_bytes_ < kMaxHeldBytes + kRecordBytes) return;
  thread_local std::vector<char> memory(kBytesPerRead);
  const auto space =
      std::span(memory).first(std::min(kBytesPerRead, wanted_bytes_ - kMaxHeldBytes));
  ahead_ = space.first(read_socket(space));
}

int TlsSession::receive(BIO* bio, std::span<char> space) {
  BIO_clear_retry_flags(bio);
  space = space.first(std::min(space.size(), handshake_allowance_.value_or(SIZE_MAX)));
  if (space.empty()) error_ = EMSGSIZE;
  read_ahead();
  size_t bytes = std::min(space.size(), ahead_.size());
  if (bytes > 0) {
    std::memcpy(space.data(), ahead_.data(), bytes);
    ahead_ = ahead_.subspan(bytes);
  } else {
    bytes = read_socket(space);
  }
  if (handshake_allowance_) *handshake_allowance_ -= bytes;
  if (bytes > 0) return static_cast<int>(bytes);
  if (error_ == 0) BIO_set_retry_read(bio);
  return -1;
}

/// The errno for a call that did not succeed, or 0 if it only has to wait.
int TlsSession::failure(int result) {
  if (error_ == 0 && SSL_get_error(ssl_, result) != SSL_ERROR_WANT_READ) error_ = EPROTO;
  ERR_clear_error();
  return error_;
}

Progress TlsSession::read(std::span<const iovec> parts) {
  if (error_ != 0) return {.error = error_};
  drained_ = false;
  ERR_clear_error();
  const size_t total = wanted_bytes_ = bytes_in(parts);
  const Finally forget([this] {
    EA_CHECK(ahead_.empty() || error_ != 0);
    ahead_ = {};
    wanted_bytes_ = 0;
  });
  for (const iovec& part : parts) {
    for (size_t filled = 0, bytes = 0; filled < part.iov_len; filled += bytes) {
      char* space = static_cast<char*>(part.iov_base) + filled;
      if (SSL_read_ex(ssl_, space, part.iov_len - filled, &bytes) != 1) {
        // What came before an error is handed over first.
        return {.bytes = total - wanted_bytes_, .blocked = failure(0) == 0};
      }
      wanted_bytes_ -= bytes;
    }
  }
  return {.bytes = total};
}

/// Encrypts the next bytes after the first `skipped`, and says how many. Small parts share a
/// record, and whole records are encrypted from where they lie.
size_t TlsSession::encrypt(std::span<const iovec> parts, size_t skipped) {
  std::array<char, kRecordBytes> record;
  size_t staged = 0;
  size_t total = 0;
  const auto seal = [&](const char* data, size_t bytes) {
    if (bytes > 0 && SSL_write(ssl_, data, static_cast<int>(bytes)) <= 0) error_ = EPROTO;
  };
  for (const iovec& part : parts) {
    const size_t start = std::min(skipped, part.iov_len);
    skipped -= start;
    const char* const data = static_cast<const char*>(part.iov_base) + start;
    const size_t bytes = std::min(part.iov_len - start, kBytesPerWrite - total);
    total += bytes;
    if (staged + bytes > record.size()) seal(record.data(), std::exchange(staged, 0));
    if (bytes >= record.size()) {
      seal(data, bytes);
    } else {
      std::copy_n(data, bytes, record.begin() + staged);
      staged += bytes;
    }
    if (total == kBytesPerWrite) break;
  }
  seal(record.data(), staged);
  return total;
}

/// What the socket does not take becomes the backlog.
Progress TlsSession::send(const std::string& records) {
  const iovec part = iovec_of(std::as_bytes(std::span(records)));
  const Progress progress = socket_.write_raw({&part, 1});
  // A new string, so that an idle connection keeps no memory.
  records.substr(progress.error == 0 ? progress.bytes : records.size()).swap(backlog_);
  return {.blocked = progress.blocked, .error = progress.error};
}

Progress TlsSession::write(std::span<const iovec> parts) {
  if (has_backlog()) return send(backlog_);
  thread_local std::string records;
  const size_t total = bytes_in(parts);
  size_t taken = 0;
  Progress progress;
  while (taken < total && !progress.blocked && progress.error == 0) {
    records.clear();
    sealed_ = &records;
    taken += encrypt(parts, taken);
    sealed_ = nullptr;
    if (taken < total) socket_.cork_next_write();  // So that only the last packet is short.
    progress = send(records);
    if (error_ != 0) progress.error = error_;
  }
  progress.bytes = taken;
  return progress;
}

}  // namespace epocharray::tcp
