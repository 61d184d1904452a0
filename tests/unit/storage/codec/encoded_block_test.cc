#include "storage/codec/encoded_block.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "storage/codec/bit_planes.h"

namespace epocharray {
namespace {

constexpr size_t kBlockBytes = 64 << 10;

/// Records whose first `varying_bytes` are random, and whose others are the same in all of them.
/// As in an array, none straddles the block's end.
std::string records(size_t record_bytes, size_t varying_bytes, size_t block_bytes = kBlockBytes) {
  std::mt19937 random(record_bytes);
  std::string block(block_bytes, '\0');
  for (size_t at = 0; at < block_bytes / record_bytes * record_bytes; ++at) {
    const size_t place = at % record_bytes;
    block[at] = static_cast<char>(place < varying_bytes ? random() : place + 1);
  }
  return block;
}

template <class Number>
std::string numbers(auto draw) {
  std::vector<Number> values(kBlockBytes / sizeof(Number));
  std::ranges::generate(values, draw);
  return {reinterpret_cast<const char*>(values.data()), kBlockBytes};
}

/// Expands some bytes, from a buffer that has only what is said to be needed for them.
void check_part(const Buffer& encoded, const std::string& block, const IntervalSet& wanted) {
  const Outline outline{block.size(), encoded.size(), tail_of(encoded.span(), block.size())};
  const Buffer into = Buffer::of(std::string(block.size(), '?'));
  copy(encoded_bytes_for(wanted, outline), encoded, into);
  ASSERT_TRUE(expand_part(into.span(), wanted, outline));
  for (const Interval bytes : wanted) {
    EXPECT_EQ(into.view().substr(bytes.begin, bytes.size()),
              block.substr(bytes.begin, bytes.size()));
  }
}

void check_parts(const Buffer& encoded, const std::string& block) {
  const auto size = static_cast<uint32_t>(block.size());
  IntervalSet all;
  for (const Interval bytes : {Interval{0, 1}, {size / 3, size / 2 + 9}, {size - 5, size}}) {
    check_part(encoded, block, IntervalSet(bytes));
    all.add(bytes);
  }
  check_part(encoded, block, all);
}

/// The encoded block's share of the block, once it has been shown to give the block back.
double round_trip(const std::string& block) {
  const Buffer in_place = Buffer::of(block);
  const Buffer beside = Buffer::of(std::string(block.size(), '?'));
  const Buffer encoded = compress(in_place.data(), beside);
  EXPECT_TRUE(compress(in_place.data(), in_place).view() == encoded.view());
  EXPECT_TRUE(is_encoded_block(encoded.span(), block.size()));
  check_parts(encoded, block);
  std::memset(beside.data() + encoded.size(), '!', block.size() - encoded.size());
  EXPECT_TRUE(expand(encoded.span(), in_place.span()) && in_place.view() == block);
  EXPECT_TRUE(expand(beside.span(), encoded.size()));
  EXPECT_TRUE(beside.view() == block);
  return static_cast<double>(encoded.size()) / static_cast<double>(block.size());
}

TEST(EncodedBlock, FindsTheRecordsAndLeavesOutWhatTheyShare) {
  for (const size_t record_bytes : {2, 4, 6, 8, 12, 16, 20, 24, 28, 40, 48, 56, 64, 96, 128, 512}) {
    const double share = round_trip(records(record_bytes, record_bytes / 2));
    EXPECT_GT(share, 0.5) << record_bytes;
    EXPECT_LT(share, 0.6) << record_bytes;
  }
}

TEST(EncodedBlock, GivesBackRecordsOfAnySizeInBlocksOfAnySize) {
  for (const size_t block_bytes : {2 << 10, 2051, 4 << 10, 7001, 12 << 10, 64 << 10}) {
    for (size_t record_bytes = 1; record_bytes < 140; ++record_bytes) {
      for (const size_t eighths : {0, 1, 6, 7}) {
        round_trip(records(record_bytes, record_bytes * eighths / 8, block_bytes));
      }
    }
  }
  EXPECT_LT(round_trip(records(64, 16, 4 << 20)), 0.26);
}

TEST(EncodedBlock, KeepsOnlyTheRangeOfNumbersThatCrossAPowerOfTwo) {
  std::mt19937 random(1);
  EXPECT_LT(round_trip(numbers<uint32_t>([&] { return (1 << 20) - 128 + random() % 256; })), 0.26);
  const auto either_sign = [&] { return (random() % 2 ? 1 : -1) * (1.5F + random() % 64 / 64.0F); };
  EXPECT_LT(round_trip(numbers<float>(either_sign)), 0.3);
}

TEST(EncodedBlock, OfABlockThatWouldHardlyShrinkIsTheBlock) {
  EXPECT_EQ(round_trip(records(64, 64)), 1);
  EXPECT_EQ(round_trip(records(64, 60)), 1);
  EXPECT_EQ(round_trip(records(64, 64).replace(0, 4096, 4096, '\0')), 1) << "a misleading start";
}

TEST(EncodedBlock, OfZerosIsTiny) { EXPECT_LT(round_trip(std::string(kBlockBytes, '\0')), 0.002); }

TEST(EncodedBlock, IsRefusedIfItsLengthOrDescriptionIsWrong) {
  const Buffer block = Buffer::of(records(64, 32));
  const size_t bytes = compress(block.data(), block).size();
  const std::string before(block.view());
  for (const size_t wrong : {size_t{0}, size_t{3}, bytes - 1, bytes + 4, kBlockBytes + 1}) {
    EXPECT_FALSE(expand(block.span(), wrong)) << wrong;
  }
  EXPECT_TRUE(block.view() == before);
  for (const size_t from_end : {9, 2}) {  // In the last mask, and in the codec's id.
    block.data()[bytes - from_end] ^= std::byte{1};
    EXPECT_FALSE(is_encoded_block(block.first(bytes).span(), kBlockBytes));
    block.data()[bytes - from_end] ^= std::byte{1};
  }
}

TEST(EncodedBlock, IsRefusedIfItExpandsToOtherBytesThanWereCompressed) {
  const Buffer block = Buffer::of(records(64, 32));
  const size_t bytes = compress(block.data(), block).size();
  block.data()[100] ^= std::byte{1};
  EXPECT_FALSE(expand(block.span(), bytes));
}

/// Two replicas on different processors must agree, or one could not heal the other's copy.
TEST(BitPlanes, AreTheSameWithEveryInstructionSet) {
  const auto planes_by = [](const codec::Kernels& kernels, const std::string& bytes) {
    const Buffer block = Buffer::of(bytes);
    codec::Columns columns{kernels.guess_columns(block.span(), 0)};
    const size_t tiles = block.size() / columns.tile_bytes();
    kernels.measure(block.data(), tiles, columns);
    const Buffer copy = Buffer::of(bytes);
    kernels.pack(copy.data(), tiles, columns, block.data());
    const std::string planes(block.view().substr(0, tiles * columns.packed_tile_bytes()));
    kernels.unpack(block.data(), tiles, columns, block.data());
    EXPECT_TRUE(block.view() == bytes);
    return planes;
  };
  for (size_t record_bytes = 4; record_bytes < 100; record_bytes += 3) {
    const std::string block = records(record_bytes, record_bytes * 2 / 3);
    const std::vector<codec::Kernels> sets = codec::supported_kernels();
    for (const codec::Kernels& kernels : sets) {
      EXPECT_TRUE(planes_by(sets.front(), block) == planes_by(kernels, block));
    }
  }
}

}  // namespace
}  // namespace epocharray
