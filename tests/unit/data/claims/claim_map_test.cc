#include "data/claims/claim_map.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace epocharray {
namespace {

using Claimant = ClaimMap::Claimant;

ClaimMap packed_and_unpacked(const ClaimMap& map) {
  Packer packer;
  map.pack(packer);
  const std::string bytes = packer.finish();
  Unpacker packed(bytes);
  return ClaimMap::unpack(packed);
}

/// The units get finer and the claimants more as it goes on, so that bitmaps have to be remade.
TEST(ClaimMap, ItAgreesWithOneNumberForEachByte) {
  constexpr uint32_t kBytes = 200'000;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Claimant> model(kBytes);
    ClaimMap map;
    for (uint32_t step = 0; step < 20'000; ++step) {
      const uint32_t unit = step < 8000 ? (seed % 2 == 0 ? 8 : 24) : step < 16'000 ? 4 : 1;
      const auto claimant = static_cast<Claimant>(1 + random() % (1 + step * seed / 200));
      const uint32_t begin = random() % kBytes / unit * unit;
      const uint32_t units = random() % 500 == 0 ? random() % 9000 + 1 : random() % 2 + 1;
      const Interval bytes{begin, std::min(kBytes, begin + units * unit)};
      const auto held = std::span(model).subspan(bytes.begin, bytes.size());
      const auto other =
          std::ranges::find_if(held, [&](Claimant one) { return one != 0 && one != claimant; });

      const auto conflict = map.first_conflict(IntervalSet(bytes), claimant);
      ASSERT_EQ(conflict.has_value(), other != held.end());
      ASSERT_EQ(map.covers(bytes, claimant), std::ranges::count(held, claimant) == bytes.size());
      if (conflict) {
        ASSERT_EQ(conflict->bytes.begin, bytes.begin + (other - held.begin()));
        ASSERT_EQ(conflict->claimant, *other);
        ASSERT_EQ(model[conflict->bytes.end - 1], *other);
      } else {
        map.add(bytes, claimant);
        std::ranges::fill(held, claimant);
      }
      if (step % 1000 == 0) map = packed_and_unpacked(map);
    }
    IntervalSet first;
    for (uint32_t byte = 0; byte < kBytes; ++byte) {
      if (model[byte] == 1) first.add({byte, byte + 1});
    }
    EXPECT_EQ(map.bytes_of(1, {0, UINT32_MAX}), first);
  }
}

TEST(ClaimMap, DenseClaimsOfWordsTakeASixteenthOfTheirSize) {
  constexpr uint32_t kWords = 1 << 18;
  std::vector<uint32_t> words(kWords);
  std::iota(words.begin(), words.end(), 0);
  std::ranges::shuffle(words, std::mt19937_64(1));
  ClaimMap map;
  size_t most_bytes = 0;
  for (const uint32_t word : words) {
    map.add({8 * word, 8 * word + 8}, 1 + word % 15);
    most_bytes = std::max(most_bytes, map.heap_bytes());
  }
  EXPECT_LT(most_bytes, 8 * kWords / 15);
}

}  // namespace
}  // namespace epocharray
