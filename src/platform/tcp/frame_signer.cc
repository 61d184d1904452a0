#include "platform/tcp/frame_signer.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <boost/endian/arithmetic.hpp>
#include <memory>

#include "base/check.h"

namespace epocharray::tcp {
namespace {

enum class Part : uint32_t { head, payload };

struct Nonce {
  boost::endian::little_uint64_t position;
  boost::endian::little_uint32_t part;
};

/// It makes a context each time: keeping two for each connection would take megabytes in a large
/// job.
Tag gmac(const Digest& key, uint64_t position, Part part,
         std::initializer_list<std::span<const std::byte>> pieces) {
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free);
  const Nonce nonce{position, static_cast<uint32_t>(part)};
  EA_CHECK(context &&
           EVP_EncryptInit_ex2(context.get(), cipher, key.data(),
                               reinterpret_cast<const unsigned char*>(&nonce), nullptr) == 1);
  int unused = 0;
  for (const auto piece : pieces) {
    const auto* const data = reinterpret_cast<const unsigned char*>(piece.data());
    EA_CHECK(piece.empty() || EVP_EncryptUpdate(context.get(), nullptr, &unused, data,
                                                static_cast<int>(piece.size())) == 1);
  }
  Tag tag{};
  EA_CHECK(EVP_EncryptFinal_ex(context.get(), nullptr, &unused) == 1 &&
           EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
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
