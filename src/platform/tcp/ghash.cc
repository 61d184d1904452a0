// GHASH is computed as POLYVAL of the reversed blocks, as in appendix A of RFC 8452.
#include "platform/tcp/ghash.h"

#ifdef __x86_64__
#include <immintrin.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#define EA_WIDE gnu::target("avx2,pclmul,vpclmulqdq")

namespace epocharray::tcp {
namespace {

/// Two elements of the field.
using Pair = __m256i;
constexpr size_t kBlockBytes = sizeof(GcmBlock);
/// This many pairs share one reduction.
constexpr size_t kPairsPerGroup = 8;
constexpr size_t kGroupBytes = kPairsPerGroup * sizeof(Pair);
constexpr size_t kPrefetchBytes = 2048;

/// A sum of products that has not been reduced yet.
struct Sum {
  [[EA_WIDE]] void add_product(Pair a, Pair b) {
    low ^= _mm256_clmulepi64_epi128(a, b, 0x00);
    middle ^= _mm256_clmulepi64_epi128(a, b, 0x01) ^ _mm256_clmulepi64_epi128(a, b, 0x10);
    high ^= _mm256_clmulepi64_epi128(a, b, 0x11);
  }
  /// Montgomery's reduction, 64 bits at a time.
  [[EA_WIDE]] Pair reduced() const { return high ^ fold(middle ^ fold(low)); }
  [[EA_WIDE]] static Pair fold(Pair part) {
    const Pair polynomial = _mm256_set1_epi64x(static_cast<int64_t>(uint64_t{0xc2} << 56));
    return _mm256_shuffle_epi32(part, 0x4e) ^ _mm256_clmulepi64_epi128(part, polynomial, 0x00);
  }

  Pair low{}, middle{}, high{};
};

[[EA_WIDE]] Pair product(Pair a, Pair b) {
  Sum sum{};
  sum.add_product(a, b);
  return sum.reduced();
}

[[EA_WIDE]] Pair reversed(Pair blocks) {
  const __m128i order = _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  return _mm256_shuffle_epi8(blocks, _mm256_broadcastsi128_si256(order));
}

/// The key reversed and multiplied by x, in both halves.
[[EA_WIDE]] Pair polyval_key(const GcmBlock& hash_key) {
  const auto* const bytes = reinterpret_cast<const unsigned char*>(hash_key.data());
  const uint64_t high = boost::endian::load_big_u64(bytes);
  const uint64_t low = boost::endian::load_big_u64(bytes + sizeof high);
  const uint64_t overflow = -(high >> 63);
  return _mm256_broadcastsi128_si256(_mm_set_epi64x(
      static_cast<int64_t>((high << 1 | low >> 63) ^ (overflow & uint64_t{0xc2} << 56)),
      static_cast<int64_t>(low << 1 ^ (overflow & 1))));
}

class Hasher {
 public:
  [[EA_WIDE]] explicit Hasher(const GcmBlock& hash_key) {
    const Pair key = polyval_key(hash_key);
    const Pair square = product(key, key);
    powers_[kPairsPerGroup - 1] = _mm256_blend_epi32(square, key, 0xf0);
    for (size_t pair = kPairsPerGroup - 1; pair-- > 0;) {
      powers_[pair] = product(powers_[pair + 1], square);
    }
  }

  /// Takes the blocks at the end of a group. The `zero_bytes` before them must be zeros.
  [[EA_WIDE, gnu::always_inline]] void add(const std::byte* group, size_t zero_bytes = 0) {
    Pair carried = zero_bytes % sizeof(Pair) == 0 ? hash_ : swapped(hash_);
    Sum sum{};
    for (size_t pair = zero_bytes / sizeof(Pair); pair < kPairsPerGroup; ++pair) {
      Pair blocks;
      std::memcpy(&blocks, group + pair * sizeof(Pair), sizeof blocks);
      sum.add_product(reversed(blocks) ^ carried, powers_[pair]);
      carried = Pair{};
    }
    const Pair halves = sum.reduced();
    hash_ = _mm256_blend_epi32(halves ^ swapped(halves), Pair{}, 0xf0);
  }
  /// For less than a group. The last block is filled up with zeros.
  [[EA_WIDE]] void add_short(std::span<const std::byte> bytes) {
    if (bytes.empty()) return;
    const size_t zero_bytes = (kGroupBytes - bytes.size()) / kBlockBytes * kBlockBytes;
    std::array<std::byte, kGroupBytes> group{};
    std::ranges::copy(bytes, group.data() + zero_bytes);
    add(group.data(), zero_bytes);
  }
  [[EA_WIDE]] GcmBlock result() const {
    const Pair blocks = reversed(hash_);
    GcmBlock first;
    std::memcpy(first.data(), &blocks, sizeof first);
    return first;
  }

 private:
  [[EA_WIDE]] static Pair swapped(Pair pair) { return _mm256_permute2x128_si256(pair, pair, 1); }

  Pair powers_[kPairsPerGroup]{};  ///< Of the key, falling to the first.
  Pair hash_{};                    ///< In the lower half.
};

[[EA_WIDE]] GcmBlock wide_ghash(const GcmBlock& hash_key, std::span<const std::byte> bytes) {
  const std::array<uint64_t, 2> bit_lengths = {boost::endian::native_to_big(bytes.size() * 8), 0};
  Hasher hasher(hash_key);
  for (; bytes.size() >= kGroupBytes; bytes = bytes.subspan(kGroupBytes)) {
    const size_t ahead = std::min(kPrefetchBytes, bytes.size() - kGroupBytes);
    for (size_t line = 0; line < kGroupBytes; line += 64) __builtin_prefetch(&bytes[ahead + line]);
    hasher.add(bytes.data());
  }
  hasher.add_short(bytes);
  hasher.add_short(std::as_bytes(std::span(bit_lengths)));
  return hasher.result();
}

}  // namespace

std::optional<GcmBlock> try_wide_ghash(const GcmBlock& hash_key, std::span<const std::byte> bytes) {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("vpclmulqdq")) return std::nullopt;
  return wide_ghash(hash_key, bytes);
}

}  // namespace epocharray::tcp

#else

namespace epocharray::tcp {

std::optional<GcmBlock> try_wide_ghash(const GcmBlock&, std::span<const std::byte>) { return {}; }

}  // namespace epocharray::tcp

#endif
