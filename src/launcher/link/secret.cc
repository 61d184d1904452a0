#include "launcher/link/secret.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "base/check.h"
#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

/// Anybody can get a launcher's certificate, and test guesses of the secret against it at leisure.
constexpr size_t kMinSecretBytes = 32;
constexpr size_t kMaxSecretBytes = 4096;

/// The remedy removes the file first, because writing to it would keep its permissions.
[[noreturn]] void refuse(const std::string& path, std::string_view fault) {
  throw UsageError(
      fmt::format("the secret in {0} {1}; make a new one, the same for all hosts, with: "
                  "(umask 077; rm -f {0}; openssl rand -hex 32 > {0})",
                  path, fault));
}

}  // namespace

std::string generate_secret() {
  std::array<unsigned char, 32> bytes{};
  EA_CHECK(getentropy(bytes.data(), bytes.size()) == 0);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::string read_secret(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  struct stat status {};
  if (!file || stat(path.c_str(), &status) != 0) {
    throw UsageError(fmt::format("can't read --secret-file {}: {}", path, strerror(errno)));
  }
  std::string text(kMaxSecretBytes, '\0');
  text.resize(file.read(text.data(), kMaxSecretBytes).gcount());
  // Copies that differ only in an editor's last newline are the same secret.
  text.erase(text.find_last_not_of(" \t\r\n") + 1);
  if (text.size() < kMinSecretBytes) {
    refuse(path, fmt::format("is too short: it needs {} bytes", kMinSecretBytes));
  }
  if ((status.st_mode & (S_IRGRP | S_IWGRP | S_IROTH | S_IWOTH)) != 0) {
    refuse(path, fmt::format("is open to other users (its mode is {:o})", status.st_mode & 0777));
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
