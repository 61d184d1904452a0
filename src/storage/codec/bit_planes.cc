#include "storage/codec/bit_planes.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace epocharray::codec {
namespace {

/// Eight neighbouring columns. Passed by reference only: by value, its calling convention would
/// depend on the instruction set.
using Vector [[gnu::vector_size(kLanes * kWordBytes)]] = uint32_t;
constexpr size_t kVectorBytes = sizeof(Vector);
constexpr size_t kMaxGroups = kMaxColumns / kLanes;
/// One group of columns of one tile: a vector for each row or, transposed, for each bit.
using Square = Vector[kTileRows];
/// The same columns of two consecutive tiles, for processors whose vectors hold both. The loops
/// below take either as their `Words`.
using Twin [[gnu::vector_size(2 * kVectorBytes)]] = uint32_t;
template <class Words>
constexpr size_t kTilesIn = sizeof(Words) / kVectorBytes;

/// `get(tile, vector)` gives the part of each tile, and `put` takes it.
void join(Vector& words, auto get) { get(0, words); }
void split(Vector& words, auto put) { put(0, words); }
void join(Twin& words, auto get) {
  Vector first, second;
  get(0, first);
  get(1, second);
  words =
      __builtin_shufflevector(first, second, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
}
void split(const Twin& words, auto put) {
  Vector first = __builtin_shufflevector(words, words, 0, 1, 2, 3, 4, 5, 6, 7);
  Vector second = __builtin_shufflevector(words, words, 8, 9, 10, 11, 12, 13, 14, 15);
  put(0, first);
  put(1, second);
}

void load(Vector& into, const void* from) { std::memcpy(&into, from, sizeof into); }
void store(void* into, const Vector& from) { std::memcpy(into, &from, sizeof from); }

/// For each set of lanes, the order that moves them to the front, and the one that moves them back.
using Order = std::array<uint32_t, kLanes>;
struct Orders {
  alignas(kVectorBytes) std::array<Order, 1 << kLanes> to_front{};
  alignas(kVectorBytes) std::array<Order, 1 << kLanes> back{};
};
constexpr Orders kOrders = [] {
  Orders orders;
  for (uint32_t lanes = 0; lanes < 1 << kLanes; ++lanes) {
    for (uint32_t lane = 0, place = 0; lane < kLanes; ++lane) {
      if ((lanes >> lane & 1) == 0) continue;
      orders.to_front[lanes][place] = lane;
      orders.back[lanes][lane] = place++;
    }
  }
  return orders;
}();

void reorder(Vector& words, const Order& order) {
  Vector places;
  load(places, order.data());
#ifdef __clang__
  const Vector before = words;
  for (size_t lane = 0; lane < kLanes; ++lane) words[lane] = before[places[lane]];
#else
  words = __builtin_shuffle(words, places);
#endif
}

/// Within each run of 2 x `bits` bits, swaps the upper half in `first` with the lower in `second`.
template <uint32_t bits>
void swap_halves(Vector& first, Vector& second) {
  constexpr uint32_t kLowerHalves = UINT32_MAX / ((uint32_t{1} << bits) + 1);
  const Vector difference = ((first >> bits) ^ second) & kLowerHalves;
  first ^= difference << bits;
  second ^= difference;
}

/// Such processors also choose bits from two vectors in one instruction.
template <uint32_t bits>
void swap_halves(Twin& first, Twin& second) {
  constexpr uint32_t kLowerHalves = UINT32_MAX / ((uint32_t{1} << bits) + 1);
  const Twin before = first;
  first ^= (first ^ second << bits) & ~kLowerHalves;
  second ^= (second ^ before >> bits) & kLowerHalves;
}

/// Applies `swap_halves` to the pairs of `vectors` that lie `distance` apart. Then it halves both
/// `bits` and `distance` and repeats, down to adjacent vectors.
template <uint32_t bits, size_t distance, class Words, size_t count>
void swap_all_halves(Words (&vectors)[count]) {
#pragma GCC unroll 8
  for (size_t index = 0; index < count; ++index) {
    if ((index & distance) == 0) swap_halves<bits>(vectors[index], vectors[index + distance]);
  }
  if constexpr (distance > 1) swap_all_halves<bits / 2, distance / 2>(vectors);
}

/// Transposes 32 x 32 bits in each lane: `get(index, vector)` gives the input, and `put` takes the
/// result. Bytes are moved first and then bits, so that each step fits in the registers.
template <class Words>
void transpose(auto get, auto put) {
  Words half_done[kTileRows];
  for (size_t first = 0; first < 8; ++first) {
    Words four[4];
#pragma GCC unroll 4
    for (size_t index = 0; index < 4; ++index) get(first + 8 * index, four[index]);
    swap_all_halves<16, 2>(four);
#pragma GCC unroll 4
    for (size_t index = 0; index < 4; ++index) half_done[first + 8 * index] = four[index];
  }
  for (size_t first = 0; first < kTileRows; first += 8) {
    Words eight[8];
#pragma GCC unroll 8
    for (size_t index = 0; index < 8; ++index) eight[index] = half_done[first + index];
    swap_all_halves<4, 4>(eight);
#pragma GCC unroll 8
    for (size_t index = 0; index < 8; ++index) put(first + index, eight[index]);
  }
}

/// Which planes of a tile are kept, and where. They lie in the order of group, bit and lane.
struct Plan {
  struct Bit {
    uint16_t offset;
    uint8_t lanes;
  };

  explicit Plan(const Columns& columns) : groups(columns.count / kLanes) {
    constexpr uint64_t kLowestBits = 0x0101'0101'0101'0101, kGather = 0x0102'0408'1020'4080;
    size_t offset = 0;
    for (size_t group = 0; group < groups; ++group) {
      for (size_t first = 0; first < kTileRows; first += 8) {
        uint64_t bytes = 0;  // One of each lane's mask.
        for (size_t lane = 0; lane < kLanes; ++lane) {
          bytes |= uint64_t{columns.masks[group * kLanes + lane] >> first & 0xff} << 8 * lane;
        }
        for (size_t bit = first; bit < first + 8; ++bit, bytes >>= 1) {
          const uint64_t lanes = (bytes & kLowestBits) * kGather >> 56;
          bits[group][bit] = {static_cast<uint16_t>(offset), static_cast<uint8_t>(lanes)};
          offset += std::popcount(lanes) * kWordBytes;
        }
      }
    }
    packed_bytes = offset;
  }

  size_t groups;
  size_t packed_bytes = 0;
  Bit bits[kMaxGroups][kTileRows];
};

constexpr size_t kMaxTileBytes = kTileRows * kMaxColumns * kWordBytes;

/// A block is rarely in the processor's cache, and the loops stride through its tiles in ways that
/// the hardware doesn't foresee. So they fetch the next tiles, in one portion for each group.
class Lookahead {
 public:
  Lookahead() = default;
  Lookahead(const std::byte* start, size_t bytes, size_t portions)
      : next_(start), lines_((bytes + portions * kLineBytes - 1) / (portions * kLineBytes)) {}

  void fetch_portion() {
    for (size_t left = lines_; left > 0; --left, next_ += kLineBytes) {
      __builtin_prefetch(next_, /*rw=*/0, /*locality=*/2);
    }
  }

 private:
  static constexpr size_t kLineBytes = 64;

  const std::byte* next_ = nullptr;
  size_t lines_ = 0;
};

/// The share of a row's bits that are the same in each of the block's first rows.
double constant_share(const std::byte* block, size_t groups) {
  constexpr size_t kSampleRows = 8;
  size_t constant_bits = 0;
  for (size_t group = 0; group < groups; ++group) {
    Vector first, other, varying{};
    load(first, block + group * kVectorBytes);
#pragma GCC unroll 8
    for (size_t row = 1; row < kSampleRows; ++row) {
      load(other, block + (row * groups + group) * kVectorBytes);
      varying |= first ^ other;
    }
    uint64_t quarters[4];
    store(quarters, varying);
#pragma GCC unroll 4
    for (const uint64_t quarter : quarters) constant_bits += std::popcount(~quarter);
  }
  return static_cast<double>(constant_bits) / static_cast<double>(groups * kVectorBytes * 8);
}

uint32_t guess_columns(std::span<const std::byte> block, double least_saving) {
  // A multiple of the right row length scores as well as the right length, apart from chance, but
  // costs more. So a longer row must win by this margin.
  constexpr double kMargin = 1.0 / 32;
  uint32_t columns = 0;
  double to_beat = least_saving;
  for (uint32_t groups = 1; groups <= kMaxGroups && groups * sizeof(Square) <= block.size();
       ++groups) {
    const double share = constant_share(block.data(), groups);
    if (share < to_beat) continue;
    columns = groups * kLanes;
    to_beat = share + kMargin;
  }
  return columns;
}

/// A column's base is the better of two candidates. The first is its least word, ignoring the top
/// bit, which may be a float's sign. That suits a column that holds one number. The second is the
/// bits that all of its words have set. That suits a column of several small fields.
void measure(const std::byte* block, size_t tiles, Columns& columns) {
  const size_t row_bytes = columns.count * kWordBytes, tile_bytes = columns.tile_bytes();
  const size_t groups = columns.count / kLanes;
  struct Seen {
    Vector least = ~Vector{}, in_all = ~Vector{}, in_any{}, above_least{};
  };
  Seen of_group[kMaxGroups];
  // It goes tile by tile, so that the block comes from memory once, and in order.
  const auto for_each_row = [&](auto visit) {
    constexpr size_t kBytesAhead = 4 << 10;
    for (size_t start = 0; start < tiles * tile_bytes; start += tile_bytes) {
      const std::byte* ahead = block + std::min(start + kBytesAhead, (tiles - 1) * tile_bytes);
      for (size_t group = 0; group < groups; ++group) {
        Seen seen = of_group[group];
        const std::byte* row = block + start + group * kVectorBytes;
#pragma GCC unroll 8
        for (size_t number = 0; number < kTileRows; ++number, row += row_bytes) {
          if (number % 2 == 0) __builtin_prefetch(std::exchange(ahead, ahead + 2 * kVectorBytes));
          Vector words;
          load(words, row);
          visit(seen, words);
        }
        of_group[group] = seen;
      }
    }
  };
  for_each_row([](Seen& seen, const Vector& words) {
    const Vector magnitudes = words & uint32_t{INT32_MAX};
    seen.least = magnitudes < seen.least ? magnitudes : seen.least;
    seen.in_all &= words;
    seen.in_any |= words;
  });
  for_each_row([](Seen& seen, const Vector& words) { seen.above_least |= words - seen.least; });
  for (size_t column = 0; column < columns.count; ++column) {
    const Seen& seen = of_group[column / kLanes];
    const size_t lane = column % kLanes;
    const uint32_t varying = seen.in_any[lane] ^ seen.in_all[lane];
    const bool is_number = std::popcount(seen.above_least[lane]) < std::popcount(varying);
    columns.bases[column] = is_number ? seen.least[lane] : seen.in_all[lane];
    columns.masks[column] = is_number ? seen.above_least[lane] : varying;
  }
}

/// Each vector is stored whole, and the next vector overwrites the lanes that are not kept. No
/// vector starts later than it would if all lanes were kept, so no store goes beyond the size of an
/// unpacked tile. But the first tile's would run into the second's, which are thus made aside.
template <class Words>
void pack_tiles(const std::byte* tiles, const Columns& columns, const Plan& plan, std::byte* into,
                Lookahead ahead = {}) {
  const size_t row_bytes = plan.groups * kVectorBytes, tile_bytes = kTileRows * row_bytes;
  alignas(kVectorBytes) std::byte aside[kMaxTileBytes];
  for (size_t group = 0; group < plan.groups; ++group) {
    ahead.fetch_portion();
    Words base;
    join(base, [&](size_t, Vector& part) { load(part, &columns.bases[group * kLanes]); });
    const auto get_row = [&](size_t row, Words& words) {
      const std::byte* const from = tiles + row * row_bytes + group * kVectorBytes;
      join(words, [&](size_t tile, Vector& part) { load(part, from + tile * tile_bytes); });
      words -= base;
    };
    const auto put_planes = [&](size_t bit, Words& words) {
      const Plan::Bit kept = plan.bits[group][bit];
      split(words, [&](size_t tile, Vector& planes) {
        reorder(planes, kOrders.to_front[kept.lanes]);
        store((tile == 0 ? into : aside) + kept.offset, planes);
      });
    };
    transpose<Words>(get_row, put_planes);
  }
  if (kTilesIn<Words> == 2) std::memcpy(into + plan.packed_bytes, aside, plan.packed_bytes);
}

template <class Words>
void unpack_tiles(const std::byte* packed, const Columns& columns, const Plan& plan,
                  std::byte* tiles, std::array<Lookahead, 2> aheads) {
  const size_t row_bytes = plan.groups * kVectorBytes, tile_bytes = kTileRows * row_bytes;
  const size_t packed_bytes = plan.packed_bytes;
  for (size_t group = 0; group < plan.groups; ++group) {
    for (Lookahead& ahead : aheads) ahead.fetch_portion();
    Words base, mask;
    join(base, [&](size_t, Vector& part) { load(part, &columns.bases[group * kLanes]); });
    join(mask, [&](size_t, Vector& part) { load(part, &columns.masks[group * kLanes]); });
    const auto get_planes = [&](size_t bit, Words& words) {
      const Plan::Bit kept = plan.bits[group][bit];
      join(words, [&](size_t tile, Vector& planes) {
        load(planes, packed + tile * packed_bytes + kept.offset);
        reorder(planes, kOrders.back[kept.lanes]);  // The mask clears the other lanes' garbage.
      });
    };
    const auto put_row = [&](size_t row, Words& words) {
      words = (words & mask) + base;
      std::byte* const to = tiles + row * row_bytes + group * kVectorBytes;
      split(words, [&](size_t tile, Vector& part) { store(to + tile * tile_bytes, part); });
    };
    transpose<Words>(get_planes, put_row);
  }
}

template <class Words>
void pack(const std::byte* block, size_t tiles, const Columns& columns, std::byte* into) {
  const Plan plan(columns);
  const size_t tile_bytes = columns.tile_bytes();
  size_t tile = 0;
  for (; tile + kTilesIn<Words> <= tiles; tile += kTilesIn<Words>) {
    const size_t next = tile + kTilesIn<Words>, count = std::min(kTilesIn<Words>, tiles - next);
    pack_tiles<Words>(block + tile * tile_bytes, columns, plan, into + tile * plan.packed_bytes,
                      {into + next * plan.packed_bytes, count * plan.packed_bytes, plan.groups});
  }
  if (kTilesIn<Words> == 1 || tile == tiles) return;
  pack_tiles<Vector>(block + tile * tile_bytes, columns, plan, into + tile * plan.packed_bytes);
}

/// Goes from the last tile to the first, so that it can work in place: unpacking moves each tile
/// towards the end of the block. Tiles that would overwrite their own planes read a copy.
template <class Words>
void unpack(const std::byte* planes, size_t tiles, const Columns& columns, std::byte* block) {
  const Plan plan(columns);
  const size_t tile_bytes = columns.tile_bytes();
  alignas(kVectorBytes) std::byte copy[kTilesIn<Words> * kMaxTileBytes + kVectorBytes];
  const auto unpack_last = [&]<class Some>(std::type_identity<Some>) {
    const size_t end = std::exchange(tiles, tiles - kTilesIn<Some>);
    const std::byte* packed = planes + tiles * plan.packed_bytes;
    if (planes == block && end * plan.packed_bytes > tiles * tile_bytes) {
      std::memcpy(copy, packed, kTilesIn<Some> * plan.packed_bytes);
      packed = copy;
    }
    const auto ahead = [&](const std::byte* start, size_t bytes_each) {
      const size_t count = std::min(kTilesIn<Words>, tiles);
      return Lookahead(start + (tiles - count) * bytes_each, count * bytes_each, plan.groups);
    };
    unpack_tiles<Some>(packed, columns, plan, block + tiles * tile_bytes,
                       {ahead(planes, plan.packed_bytes), ahead(block, tile_bytes)});
  };
  if (tiles % kTilesIn<Words> != 0) unpack_last(std::type_identity<Vector>{});
  // NOLINTNEXTLINE(bugprone-infinite-loop): `unpack_last` lowers `tiles`.
  while (tiles > 0) unpack_last(std::type_identity<Words>{});
}

size_t count_planes(const Columns* columns) {
  size_t planes = 0;
  for (size_t column = 0; column < columns->count; ++column) {
    planes += std::popcount(columns->masks[column]);
  }
  return planes;
}

/// `flatten` inlines all that `kernel` calls, and so compiles it for this function's processors.
template <auto kernel, class... Arguments>
[[gnu::flatten]] auto for_any_processor(Arguments... arguments) {
  return kernel(arguments...);
}

#ifdef __x86_64__
template <auto kernel, class... Arguments>
[[gnu::flatten, gnu::target("avx2,popcnt")]] auto with_avx2(Arguments... arguments) {
  return kernel(arguments...);
}

template <auto kernel, class... Arguments>
[[gnu::flatten, gnu::target("avx512f,avx512dq,avx512vl,popcnt")]] auto with_avx512(
    Arguments... arguments) {
  return kernel(arguments...);
}
#endif

}  // namespace

size_t Columns::packed_tile_bytes() const {
#ifdef __x86_64__
  // Otherwise each count is a call into libgcc.
  if (__builtin_cpu_supports("avx2")) return with_avx2<count_planes>(this) * kWordBytes;
#endif
  return count_planes(this) * kWordBytes;
}

std::vector<Kernels> supported_kernels() {
  std::vector<Kernels> sets{{for_any_processor<guess_columns>, for_any_processor<measure>,
                             for_any_processor<pack<Vector>>, for_any_processor<unpack<Vector>>}};
#ifdef __x86_64__
  if (!__builtin_cpu_supports("avx2")) return sets;
  sets.push_back({with_avx2<guess_columns>, with_avx2<measure>, with_avx2<pack<Vector>>,
                  with_avx2<unpack<Vector>>});
  if (!__builtin_cpu_supports("avx512dq") || !__builtin_cpu_supports("avx512vl")) return sets;
  sets.push_back({with_avx2<guess_columns>, with_avx2<measure>, with_avx512<pack<Twin>>,
                  with_avx512<unpack<Twin>>});
#endif
  return sets;
}

const Kernels& fastest_kernels() {
  static const Kernels kFastest = supported_kernels().back();
  return kFastest;
}

}  // namespace epocharray::codec
