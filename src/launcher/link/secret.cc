#include "launcher/link/secret.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "base/check.h"
#include "epocharray/errors.hpp"

namespace epocharray {
namespace {
constexpr size_t kMinSecretBytes = 8;
constexpr size_t kMaxSecretBytes = 4096;
}  // namespace

std::string generate_secret() {
  std::array<unsigned char, 32> bytes{};
  EA_CHECK(getentropy(bytes.data(), bytes.size()) == 0);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::string read_secret(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    throw UsageError(fmt::format("can't read --secret-file {}: {}", path, strerror(errno)));
  }
  std::string text(kMaxSecretBytes, '\0');
  text.resize(file.read(text.data(), kMaxSecretBytes).gcount());
  // Copies that differ only in an editor's last newline are the same secret.
  text.erase(text.find_last_not_of(" \t\r\n") + 1);
  if (text.size() < kMinSecretBytes) {
    throw UsageError(fmt::format(
        "the secret in {0} is too short; make one with: (umask 077; openssl rand -hex 32 > {0})",
        path));
  }
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

uint64_t random_id() {
  uint64_t id = 0;
  while (id == 0) EA_CHECK(getentropy(&id, sizeof id) == 0);
  return id;
}

}  // namespace epocharray
