#include "dataflow/tables/encoding.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <filesystem>
#include <numeric>

#include "epocharray/errors.hpp"

namespace epocharray::dataflow {
namespace {

using namespace std::string_view_literals;

/// The bytes by which a kind of file is known, and a filter that makes a readable file of it.
struct Signature {
  std::string_view bytes;
  const char* kind;
  const char* filter;
  std::size_t offset = 0;
};

constexpr Signature kPackings[] = {
    {kGzipMagic, "compressed with gzip", "gzip -dc"},
    {"\x1f\x9d", "compressed with compress", "gzip -dc"},
    {"1AY&SY", "compressed with bzip2", "bzip2 -dc", 4},
    {"\xfd\x37zXZ", "compressed with xz", "xz -dc"},
    {"\x5d\0\0"sv, "compressed with lzma", "xz -dc"},
    {"\x28\xb5\x2f\xfd", "compressed with zstd", "zstd -dc"},
    {"\x04\x22\x4d\x18", "compressed with lz4", "lz4 -dc"},
    {"PK\3\4", "a zip archive (or a workbook, which you must save as CSV)", "funzip"},
    {"ustar\0"sv, "a tar archive", "tar -xO", 257},
    {"ustar  \0"sv, "a tar archive", "tar -xO", 257},
};

/// The mark of UTF-32 begins as that of UTF-16 does.
constexpr Signature kWideTexts[] = {
    {"\xff\xfe\0\0"sv, "text in UTF-32", "iconv -f UTF-32 -t UTF-8"},
    {"\0\0\xfe\xff"sv, "text in UTF-32", "iconv -f UTF-32 -t UTF-8"},
    {"\xff\xfe", "text in UTF-16", "iconv -f UTF-16 -t UTF-8"},
    {"\xfe\xff", "text in UTF-16", "iconv -f UTF-16 -t UTF-8"},
};

constexpr std::uint64_t kSignatureBytes = 512;
constexpr std::ptrdiff_t kStretchBytes = 256;

/// Whether all bytes are from 1 to 127. With a fixed length and no early exit, it is vectorized.
bool is_plain_ascii(std::span<const char, kStretchBytes> text) {
  const auto add = [](std::uint8_t bits, std::uint8_t byte) -> std::uint8_t {
    return bits | byte | (byte - 1);
  };
  return std::accumulate(text.begin(), text.end(), std::uint8_t{0}, add) < 0x80;
}

/// A command of the shell that writes the filtered file under a new name.
std::string command_for(const InputFile& file, const char* filter) {
  const std::string name = std::filesystem::path(without_gz(file.path())).filename();
  return file.is_gzipped()
             ? fmt::format("`gzip -dc < '{}' | {} > 'plain-{}'`", file.path(), filter, name)
             : fmt::format("`{} < '{}' > 'plain-{}'`", filter, file.path(), name);
}

void check_is_none_of(std::span<const Signature> signatures, const InputFile& file) {
  std::string start(std::min(kSignatureBytes, file.size()), '\0');
  file.read(0, std::as_writable_bytes(std::span(start)));
  for (const auto& [bytes, kind, filter, offset] : signatures) {
    if (offset > start.size() || start.compare(offset, bytes.size(), bytes) != 0) continue;
    throw UsageError(fmt::format("{}: it is {}. Convert it first, as with {}", file.path(), kind,
                                 command_for(file, filter)));
  }
}

}  // namespace

void check_is_not_packed(const InputFile& file) { check_is_none_of(kPackings, file); }

std::size_t utf8_length(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (auto at = text.begin(); at != text.end();) {
    const auto end = at + std::min(kStretchBytes, text.end() - at);
    if (end - at == kStretchBytes && is_plain_ascii(std::span<const char, kStretchBytes>(at, end)))
      at = end;
    while (at < end) {
      const auto start = at;
      const utf::code_point character = utf::utf_traits<char>::decode(at, text.end());
      if (character == 0 || character == utf::illegal || character == utf::incomplete)
        return start - text.begin();
    }
  }
  return text.size();
}

void check_is_utf8(const InputFile& file, std::string_view text, std::uint64_t lines_before) {
  const std::size_t length = utf8_length(text);
  if (length == text.size()) return;
  check_is_not_packed(file);
  check_is_none_of(kWideTexts, file);
  const std::uint64_t line = lines_before + 1 + std::ranges::count(text.substr(0, length), '\n');
  if (text[length] == '\0') {
    throw UsageError(fmt::format(
        "{}: line {} has a NUL byte, so it is not text in UTF-8. The file may be damaged, "
        "compressed or binary. If it is in UTF-16LE or UTF-16BE, convert it first, as with {}",
        file.path(), line, command_for(file, "iconv -f UTF-16LE -t UTF-8")));
  }
  throw UsageError(fmt::format(
      "{}: line {} has the byte {:#04x}, so it is not text in UTF-8. The file may be compressed or "
      "binary. If it is in another encoding, such as Latin-1, convert it first, as with {}",
      file.path(), line, static_cast<unsigned char>(text[length]),
      command_for(file, "iconv -f WINDOWS-1252 -t UTF-8")));
}

}  // namespace epocharray::dataflow
