#include "platform/tcp/frame_signer.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/modes.h>

#include <atomic>
#include <boost/endian/arithmetic.hpp>
#include <mutex>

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
  /// GCM is put on top of the block cipher by hand. Through EVP, passing the nonce and the tag as
  /// named parameters takes several times as long as signing a head.
  EVP_CIPHER_CTX* aes = nullptr;
  GCM128_CONTEXT* gcm = nullptr;
  Digest key{};  ///< The one that the contexts have expanded.
};

/// The ciphers are never freed, since a thread may sign while the process exits.
Cipher& own_cipher() {
  static constinit std::array<Cipher, 64> ciphers;
  static constinit std::atomic<size_t> threads_seen = 0;
  thread_local const size_t index = threads_seen++ % ciphers.size();
  return ciphers[index];
}

void encrypt_block(const unsigned char* plain, unsigned char* encrypted, const void* aes) {
  constexpr unsigned kAesBlockBytes = 16;
  auto* const context = static_cast<EVP_CIPHER_CTX*>(const_cast<void*>(aes));
  EA_CHECK(EVP_Cipher(context, encrypted, plain, kAesBlockBytes) > 0);
}

void restart(Cipher& cipher, const Digest& key, const Nonce& nonce) {
  if (cipher.aes == nullptr) {
    cipher.aes = EVP_CIPHER_CTX_new();
    EA_CHECK(cipher.aes != nullptr &&
             EVP_EncryptInit_ex2(cipher.aes, EVP_aes_256_ecb(), key.data(), nullptr, nullptr) == 1);
    cipher.gcm = CRYPTO_gcm128_new(cipher.aes, encrypt_block);
    EA_CHECK(cipher.gcm != nullptr);
  } else if (CRYPTO_memcmp(cipher.key.data(), key.data(), key.size()) != 0) {
    EA_CHECK(EVP_EncryptInit_ex2(cipher.aes, nullptr, key.data(), nullptr, nullptr) == 1);
    CRYPTO_gcm128_init(cipher.gcm, cipher.aes, encrypt_block);
  }
  cipher.key = key;
  CRYPTO_gcm128_setiv(cipher.gcm, reinterpret_cast<const unsigned char*>(&nonce), sizeof nonce);
}

Tag gmac(const Digest& key, uint64_t position, Part part,
         std::initializer_list<std::span<const std::byte>> pieces) {
  Cipher& cipher = own_cipher();
  const std::lock_guard lock(cipher.mutex);
  restart(cipher, key, {position, static_cast<uint32_t>(part)});
  for (const auto piece : pieces) {
    const auto* const data = reinterpret_cast<const unsigned char*>(piece.data());
    EA_CHECK(piece.empty() || CRYPTO_gcm128_aad(cipher.gcm, data, piece.size()) == 0);
  }
  Tag tag{};
  CRYPTO_gcm128_tag(cipher.gcm, reinterpret_cast<unsigned char*>(tag.data()), tag.size());
  return tag;
}

}  // namespace

Tag FrameSigner::head_tag(uint64_t position, std::span<const std::byte> header,
                          std::span<const std::byte> head) const {
  if (!is_needed) return {};
  return gmac(key, position, Part::head, {header, head});
}

Tag FrameSigner::payload_tag(uint64_t position, std::span<const std::byte> payload) const {
  if (!is_needed || payload.empty()) return {};
  return gmac(key, position, Part::payload, {payload});
}

bool are_equal(const Tag& a, const Tag& b) {
  return CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace epocharray::tcp
