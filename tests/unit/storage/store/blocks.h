#pragma once

#include <algorithm>

#include "base/hash.h"
#include "storage/codec/encoded_block.h"
#include "storage/store/frame.h"

namespace epocharray::store {

constexpr uint32_t kTestBlockBytes = 8 << 10;  // Two pages, so that a block can be torn.
constexpr StoreId kTestStore{77};

/// Stands for a block's bytes. 0 is a block of zeros.
using Token = uint64_t;

inline Buffer block_of(Token token) {
  Buffer block = page_buffer(kTestBlockBytes);
  if (token == 0) return block;
  // The first word is the token. It also says how many bits of the others vary, and so whether the
  // encoded block takes one page or two, or is the block itself.
  const uint64_t varying = UINT64_MAX >> (token % 3 * 20);
  auto* words = reinterpret_cast<uint64_t*>(block.data());
  for (size_t index = 0; index < block.size() / sizeof *words; ++index) {
    words[index] = token ^ (scramble(index) & varying);
  }
  return block;
}

inline Buffer compressed(Token token) {
  const Buffer block = block_of(token);
  return compress(block.data(), block);
}

}  // namespace epocharray::store
