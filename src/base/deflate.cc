#include "base/deflate.h"

#include <isa-l/igzip_lib.h>

#include <cstring>
#include <memory>
#include <vector>

#include "base/check.h"
#include "base/malformed.h"

namespace epocharray {
namespace {

constexpr size_t kHeaderBytes = sizeof(uint64_t);
/// Several times what a list of 65,535 workers with the longest names takes.
constexpr size_t kMaxPlainBytes = 256 << 20;

uint8_t* bytes_of(std::string_view text) {
  return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));  // ISA-L knows no const.
}

}  // namespace

std::string deflated(std::string_view bytes) {
  std::vector<uint8_t> tables(ISAL_DEF_LVL1_DEFAULT);
  const uint64_t size = bytes.size();
  std::string packed(kHeaderBytes + size + size / 8 + ISAL_DEF_MAX_HDR_SIZE, '\0');
  std::memcpy(packed.data(), &size, kHeaderBytes);
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->level = 1;
  stream->level_buf = tables.data();
  stream->level_buf_size = tables.size();
  stream->end_of_stream = 1;
  stream->next_in = bytes_of(bytes);
  stream->avail_in = size;
  stream->next_out = bytes_of(packed) + kHeaderBytes;
  stream->avail_out = packed.size() - kHeaderBytes;
  EA_CHECK(isal_deflate_stateless(stream.get()) == COMP_OK);
  packed.resize(kHeaderBytes + stream->total_out);
  return packed;
}

std::string inflated(std::string_view packed) {
  uint64_t size = UINT64_MAX;
  if (packed.size() >= kHeaderBytes) std::memcpy(&size, packed.data(), kHeaderBytes);
  if (size > kMaxPlainBytes) throw Malformed("size of deflated bytes: they are damaged");
  std::string plain(size, '\0');
  const auto state = std::make_unique<inflate_state>();
  isal_inflate_init(state.get());
  state->next_in = bytes_of(packed) + kHeaderBytes;
  state->avail_in = packed.size() - kHeaderBytes;
  state->next_out = bytes_of(plain);
  state->avail_out = size;
  if (isal_inflate_stateless(state.get()) != ISAL_DECOMP_OK || state->total_out != size) {
    throw Malformed("deflated bytes: they are damaged");
  }
  return plain;
}

}  // namespace epocharray
