#include "data/write/fragments.h"

namespace epocharray {
namespace {

/// The most bytes that a part's offset and size take together.
constexpr uint32_t kMaxPartHeadBytes = 8;
/// A fragment's length is filled in after its parts, so its varint is padded to a fixed size.
constexpr size_t kLengthBytes = 3;

/// Returns where the parts begin.
size_t begin_fragment(std::string& out, BlockId block) {
  append_varint(out, raw(block));
  out.append(kLengthBytes, '\0');
  return out.size();
}

void end_fragment(std::string& out, size_t start) {
  const size_t length = out.size() - start;
  for (size_t index = 0; index < kLengthBytes; ++index) {
    const size_t more = index + 1 < kLengthBytes ? 0x80 : 0;
    out[start - kLengthBytes + index] = static_cast<char>((length >> (7 * index) & 0x7f) | more);
  }
}

}  // namespace

void append_fragments(std::string& out, BlockId block, const IntervalSet& bytes,
                      std::span<const std::byte> contents) {
  const size_t most_bytes = max_fragment_bytes(static_cast<uint32_t>(contents.size()));
  size_t start = begin_fragment(out, block);
  for (Interval rest : bytes) {
    while (rest.size() > 0) {
      if (out.size() - start + kMaxPartHeadBytes >= most_bytes) {
        end_fragment(out, start);
        start = begin_fragment(out, block);
      }
      const size_t room = most_bytes - (out.size() - start) - kMaxPartHeadBytes;
      const auto size = static_cast<uint32_t>(std::min<size_t>(rest.size(), room));
      append_part(out, {rest.begin, rest.begin + size}, contents);
      rest.begin += size;
    }
  }
  end_fragment(out, start);
}

Fragment take_fragment(std::string_view& bytes, uint32_t block_bytes) {
  const BlockId block{take_varint(bytes)};
  const uint64_t length = take_varint(bytes);
  if (length == 0 || length > bytes.size() || length > max_fragment_bytes(block_bytes)) {
    throw Malformed("fragment of a block");
  }
  const Fragment fragment{block, bytes.substr(0, length)};
  bytes.remove_prefix(length);
  return fragment;
}

}  // namespace epocharray
