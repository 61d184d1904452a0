#include "platform/udp/datagram.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "platform/tcp/address.h"

namespace epocharray::udp {
namespace {

/// The head, the payload and the signature follow it.
struct WireHeader {
  Datagram::Kind kind;
  boost::endian::little_uint64_t call;
  boost::endian::little_uint32_t host;
  boost::endian::little_uint64_t cookie;
  boost::endian::little_uint32_t answerer;
  boost::endian::little_uint16_t head_bytes;
};

constexpr size_t kSignatureBytes = 16;
constexpr size_t kOverheadBytes = sizeof(WireHeader) + kSignatureBytes;
static_assert(kSmallReplyBytes + kOverheadBytes + 64 <= kMaxDatagramBytes, "leave room for a head");

EVP_MAC_CTX* new_hmac() {
  EVP_MAC* const hmac = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
  EVP_MAC_CTX* const context = hmac != nullptr ? EVP_MAC_CTX_new(hmac) : nullptr;
  EVP_MAC_free(hmac);
  EA_CHECK(context != nullptr);
  return context;
}

void set_key(EVP_MAC_CTX* mac, const void* key, size_t key_bytes) {
  std::string digest = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_end()};
  EA_CHECK(
      EVP_MAC_init(mac, static_cast<const unsigned char*>(key), key_bytes, parameters.data()) == 1);
}

}  // namespace

bool fits_in_datagram(const Packet& packet) {
  return packet.head.size() + packet.payload.size() + kOverheadBytes <= kMaxDatagramBytes;
}

Signer::Signer(const tcp::Credentials& credentials) : mac_(new_hmac(), EVP_MAC_CTX_free) {
  set_key(mac_.get(), credentials.secret.data(), credentials.secret.size());
  const tcp::Digest key = sign(fmt::format("datagrams of version {}", credentials.version));
  set_key(mac_.get(), key.data(), key.size());
}

tcp::Digest Signer::sign(std::string_view bytes) {
  tcp::Digest digest{};
  const auto* const data = reinterpret_cast<const unsigned char*>(bytes.data());
  EA_CHECK(EVP_MAC_init(mac_.get(), nullptr, 0, nullptr) == 1 &&
           EVP_MAC_update(mac_.get(), data, bytes.size()) == 1 &&
           EVP_MAC_final(mac_.get(), digest.data(), nullptr, digest.size()) == 1);
  return digest;
}

std::string Signer::encode(const Datagram& datagram) {
  const WireHeader header{datagram.kind,     datagram.call,
                          datagram.host,     datagram.cookie,
                          datagram.answerer, static_cast<uint16_t>(datagram.head.size())};
  std::string bytes;
  bytes.reserve(kOverheadBytes + datagram.head.size() + datagram.payload.size());
  bytes.append(reinterpret_cast<const char*>(&header), sizeof header);
  bytes.append(datagram.head).append(datagram.payload);
  const tcp::Digest signature = sign(bytes);
  bytes.append(signature.begin(), signature.begin() + kSignatureBytes);
  return bytes;
}

std::optional<Datagram> Signer::decode(std::string_view bytes) {
  if (bytes.size() < kOverheadBytes) return std::nullopt;
  const std::string_view signed_part = bytes.substr(0, bytes.size() - kSignatureBytes);
  if (CRYPTO_memcmp(sign(signed_part).data(), &bytes[signed_part.size()], kSignatureBytes) != 0) {
    return std::nullopt;
  }
  WireHeader header{};
  std::memcpy(&header, bytes.data(), sizeof header);
  const std::string_view body = signed_part.substr(sizeof header);
  if (header.head_bytes > body.size()) return std::nullopt;
  return Datagram{header.kind,
                  header.call,
                  header.host,
                  std::string(body.substr(0, header.head_bytes)),
                  std::string(body.substr(header.head_bytes)),
                  header.cookie,
                  header.answerer};
}

/// What is signed here is shorter than a header, so it can't pass for a datagram.
uint64_t Signer::cookie_of(const tcp::Endpoint& caller) {
  const tcp::PackedEndpoint source = tcp::pack(caller);
  static_assert(sizeof source < sizeof(WireHeader));
  const tcp::Digest digest = sign({reinterpret_cast<const char*>(&source), sizeof source});
  uint64_t cookie = 0;
  std::memcpy(&cookie, digest.data(), sizeof cookie);
  return cookie;
}

}  // namespace epocharray::udp
