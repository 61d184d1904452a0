#include "storage/codec/bit_planes.h"

#include <bit>
#include <cstring>

namespace epocharray::codec {
namespace {

/// Eight neighbouring columns. Passed by reference only: by value, its calling convention would
/// depend on the instruction set.
using Vector [[gnu::vector_size(kLanes * kWordBytes)]] = uint32_t;
constexpr size_t kVectorBytes = sizeof(Vector);
constexpr size_t kMaxGroups = kMaxColumns / kLanes;
/// One group of columns of one tile: a vector for each row or, transposed, for each bit.
using Square = Vector[kTileRows];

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

/// Applies `swap_halves` to the pairs of `vectors` that lie `distance` apart. Then it halves both
/// `bits` and `distance` and repeats, down to adjacent vectors.
template <uint32_t bits, size_t distance, size_t count>
void swap_all_halves(Vector (&vectors)[count]) {
#pragma GCC unroll 8
  for (size_t index = 0; index < count; ++index) {
    if ((index & distance) == 0) swap_halves<bits>(vectors[index], vectors[index + distance]);
  }
  if constexpr (distance > 1) swap_all_halves<bits / 2, distance / 2>(vectors);
}

/// Transposes 32 x 32 bits in each lane: `get(index, vector)` gives the input, and `put` takes the
/// result. Bytes are moved first and then bits, so that each step fits in the registers.
void transpose(auto get, auto put) {
  Square half_done;
  for (size_t first = 0; first < 8; ++first) {
    Vector four[4];
#pragma GCC unroll 4
    for (size_t index = 0; index < 4; ++index) get(first + 8 * index, four[index]);
    swap_all_halves<16, 2>(four);
#pragma GCC unroll 4
    for (size_t index = 0; index < 4; ++index) half_done[first + 8 * index] = four[index];
  }
  for (size_t first = 0; first < kTileRows; first += 8) {
    Vector eight[8];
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
    for (size_t group = 0; group < groups; ++group) {
      for (size_t bit = 0; bit < kTileRows; ++bit) {
        uint32_t lanes = 0;
        for (size_t lane = 0; lane < kLanes; ++lane) {
          lanes |= (columns.masks[group * kLanes + lane] >> bit & 1) << lane;
        }
        bits[group][bit] = {static_cast<uint16_t>(packed_bytes), static_cast<uint8_t>(lanes)};
        packed_bytes += std::popcount(lanes) * kWordBytes;
      }
    }
  }

  size_t groups;
  size_t packed_bytes = 0;
  Bit bits[kMaxGroups][kTileRows];
};

/// Room for a tile, so that unpacking in place does not overwrite what it has yet to read.
using TileCopy = std::array<std::byte, kTileRows * kMaxColumns * kWordBytes>;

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
  const size_t row_bytes = columns.count * kWordBytes;
  for (size_t column = 0; column < columns.count; column += kLanes) {
    const auto for_each_row = [&](auto visit) {
      const std::byte* row = block + column * kWordBytes;
#pragma GCC unroll 8
      for (size_t left = tiles * kTileRows; left > 0; --left, row += row_bytes) {
        Vector words;
        load(words, row);
        visit(words);
      }
    };
    Vector least = ~Vector{}, in_all = ~Vector{}, in_any{}, above_least{};
    for_each_row([&](const Vector& words) {
      const Vector magnitudes = words & uint32_t{INT32_MAX};
      least = magnitudes < least ? magnitudes : least;
      in_all &= words;
      in_any |= words;
    });
    for_each_row([&](const Vector& words) { above_least |= words - least; });
    for (size_t lane = 0; lane < kLanes; ++lane) {
      const uint32_t varying = in_any[lane] ^ in_all[lane];
      const bool is_number = std::popcount(above_least[lane]) < std::popcount(varying);
      columns.bases[column + lane] = is_number ? least[lane] : in_all[lane];
      columns.masks[column + lane] = is_number ? above_least[lane] : varying;
    }
  }
}

/// Each vector is stored whole, and the next vector overwrites the lanes that are not kept. No
/// vector starts later than it would if all lanes were kept, so no store goes beyond the size of an
/// unpacked tile.
void pack_tile(const std::byte* tile, const Columns& columns, const Plan& plan, std::byte* into) {
  const size_t row_bytes = plan.groups * kVectorBytes;
  for (size_t group = 0; group < plan.groups; ++group) {
    Vector base;
    load(base, &columns.bases[group * kLanes]);
    const auto get_row = [&](size_t row, Vector& words) {
      load(words, tile + row * row_bytes + group * kVectorBytes);
      words -= base;
    };
    const auto put_planes = [&](size_t bit, Vector& planes) {
      const Plan::Bit kept = plan.bits[group][bit];
      reorder(planes, kOrders.to_front[kept.lanes]);
      store(into + kept.offset, planes);
    };
    transpose(get_row, put_planes);
  }
}

void unpack_tile(const std::byte* packed, const Columns& columns, const Plan& plan,
                 std::byte* tile) {
  const size_t row_bytes = plan.groups * kVectorBytes;
  for (size_t group = 0; group < plan.groups; ++group) {
    Vector base, mask;
    load(base, &columns.bases[group * kLanes]);
    load(mask, &columns.masks[group * kLanes]);
    const auto get_planes = [&](size_t bit, Vector& planes) {
      const Plan::Bit kept = plan.bits[group][bit];
      load(planes, packed + kept.offset);
      reorder(planes, kOrders.back[kept.lanes]);  // The mask clears the other lanes' garbage.
    };
    const auto put_row = [&](size_t row, Vector& words) {
      words = (words & mask) + base;
      store(tile + row * row_bytes + group * kVectorBytes, words);
    };
    transpose(get_planes, put_row);
  }
}

void pack(const std::byte* block, size_t tiles, const Columns& columns, std::byte* into) {
  const Plan plan(columns);
  const size_t tile_bytes = columns.tile_bytes();
  for (size_t tile = 0; tile < tiles; ++tile) {
    pack_tile(block + tile * tile_bytes, columns, plan, into + tile * plan.packed_bytes);
  }
}

/// Goes from the last tile to the first, so that it can work in place: unpacking moves each tile
/// towards the end of the block.
void unpack(const std::byte* planes, size_t tiles, const Columns& columns, std::byte* block) {
  const Plan plan(columns);
  const size_t tile_bytes = columns.tile_bytes();
  alignas(kVectorBytes) TileCopy copy;
  for (size_t tile = tiles; tile-- > 0;) {
    const std::byte* packed = planes + tile * plan.packed_bytes;
    if (planes == block && (tile + 1) * plan.packed_bytes > tile * tile_bytes) {
      packed = static_cast<std::byte*>(std::memcpy(copy.data(), packed, tile_bytes));
    }
    unpack_tile(packed, columns, plan, block + tile * tile_bytes);
  }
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
#endif

}  // namespace

size_t Columns::packed_tile_bytes() const {
  size_t planes = 0;
  for (size_t column = 0; column < count; ++column) planes += std::popcount(masks[column]);
  return planes * kWordBytes;
}

const Kernels& portable_kernels() {
  static constexpr Kernels kPortable{for_any_processor<guess_columns>, for_any_processor<measure>,
                                     for_any_processor<pack>, for_any_processor<unpack>};
  return kPortable;
}

const Kernels& fastest_kernels() {
#ifdef __x86_64__
  static constexpr Kernels kAvx2{with_avx2<guess_columns>, with_avx2<measure>, with_avx2<pack>,
                                 with_avx2<unpack>};
  if (__builtin_cpu_supports("avx2")) return kAvx2;
#endif
  return portable_kernels();
}

}  // namespace epocharray::codec
