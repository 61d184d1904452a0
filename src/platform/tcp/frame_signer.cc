#include "platform/tcp/frame_signer.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <atomic>
#include <boost/endian/arithmetic.hpp>
#include <mutex>
#include <optional>

#include "base/check.h"

namespace epocharray::tcp {
namespace {

enum class Part : uint32_t { head, payload };

struct Nonce {
  boost::endian::little_uint64_t position;
  boost::endian::little_uint32_t part;
};

/// Making a cipher's context costs more than signing a head. But keeping two for each connection
/// would take megabytes in a large job, so there is about one for each thread.
struct Cipher {
  std::mutex mutex;
  EVP_CIPHER_CTX* context = nullptr;
  std::optional<Digest> key;  ///< The one that the context has expanded.
};

/// The ciphers are never freed, since a thread may sign while the process exits.
Cipher& own_cipher() {
  static constinit std::array<Cipher, 64> ciphers;
  static constinit std::atomic<size_t> threads_seen = 0;
  thread_local const size_t index = threads_seen++ % ciphers.size();
  return ciphers[index];
}

void restart(Cipher& cipher, const Digest& key, const Nonce& nonce) {
  if (cipher.context == nullptr) {
    cipher.context = EVP_CIPHER_CTX_new();
    EA_CHECK(cipher.context != nullptr && EVP_EncryptInit_ex2(cipher.context, EVP_aes_256_gcm(),
                                                              nullptr, nullptr, nullptr) == 1);
  }
  const bool has_key = cipher.key && CRYPTO_memcmp(cipher.key->data(), key.data(), key.size()) == 0;
  cipher.key = key;
  EA_CHECK(EVP_EncryptInit_ex2(cipher.context, nullptr, has_key ? nullptr : key.data(),
                               reinterpret_cast<const unsigned char*>(&nonce), nullptr) == 1);
}

Tag gmac(const Digest& key, uint64_t position, Part part,
         std::initializer_list<std::span<const std::byte>> pieces) {
  Cipher& cipher = own_cipher();
  const std::lock_guard lock(cipher.mutex);
  restart(cipher, key, {position, static_cast<uint32_t>(part)});
  EVP_CIPHER_CTX* const context = cipher.context;
  int unused = 0;
  for (const auto piece : pieces) {
    const auto* const data = reinterpret_cast<const unsigned char*>(piece.data());
    EA_CHECK(piece.empty() || EVP_EncryptUpdate(context, nullptr, &unused, data,
                                                static_cast<int>(piece.size())) == 1);
  }
  Tag tag{};
  EA_CHECK(EVP_EncryptFinal_ex(context, nullptr, &unused) == 1 &&
           EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

}  // namespace

Tag FrameSigner::head_tag(uint64_t position, std::span<const std::byte> header,
                          std::span<const std::byte> head) const {
  return gmac(key, position, Part::head, {header, head});
}

Tag FrameSigner::payload_tag(uint64_t position, std::span<const std::byte> payload) const {
  if (!signs_payloads || payload.empty()) return {};
  return gmac(key, position, Part::payload, {payload});
}

bool are_equal(const Tag& a, const Tag& b) {
  return CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace epocharray::tcp
