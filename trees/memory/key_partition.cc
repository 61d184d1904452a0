// Compiled once for each instruction set.
#include "trees/memory/key_partition.h"

#include <algorithm>
#include <array>
#include <bit>

#include "trees/simd/target_begin.h"

namespace epocharray::trees {
namespace {

/// So many rows are read at a time. They fit in the registers.
constexpr std::size_t kBatchRows = 48;

/// The rows that are not final yet. They are filled from both ends.
struct Gap {
  std::size_t begin, end;
};

[[gnu::always_inline]] inline void copy_rows(KeyColumns from, std::size_t count, KeyColumns into) {
  std::copy_n(from.keys, count, into.keys);
  std::copy_n(from.indices, count, into.indices);
}

[[gnu::always_inline]] inline void move_singly(KeyColumns from, std::size_t count, int bit,
                                               KeyColumns into, Gap& gap) {
  for (std::size_t row = 0; row < count; ++row) {
    const std::uint32_t key = from.keys[row], index = from.indices[row], has_bit = key >> bit & 1;
    into.keys[gap.begin] = into.keys[gap.end - 1] = key;
    into.indices[gap.begin] = into.indices[gap.end - 1] = index;
    gap = {gap.begin + 1 - has_bit, gap.end - has_bit};
  }
}

#if EA_VECTOR_BITS >= 256
constexpr std::size_t kWidth = 8;

/// For each mask, the numbers of the lanes that it lacks in ascending order, and then those of the
/// lanes that it has in descending order.
constexpr auto kLanesApart = [] {
  std::array<std::array<std::uint8_t, kWidth>, 1 << kWidth> table{};
  for (unsigned mask = 0; mask < table.size(); ++mask) {
    Gap gap{0, kWidth};
    for (unsigned lane = 0; lane < kWidth; ++lane) {
      table[mask][mask >> lane & 1 ? --gap.end : gap.begin++] = lane;
    }
  }
  return table;
}();

/// Does what `move_singly` does. Each vector is stored whole at both ends of the gap. Only the
/// lanes that belong at each end are kept: later stores overwrite the rest.
template <std::size_t kVectors>
[[gnu::always_inline]] inline void move_vectors(KeyColumns from, int bit, KeyColumns into,
                                                Gap& gap) {
  const auto at = [](std::uint32_t* word) { return reinterpret_cast<__m256i*>(word); };
  __m256i keys[kVectors], indices[kVectors];
  std::size_t high[kVectors];
#pragma GCC unroll 8
  for (std::size_t i = 0; i < kVectors; ++i) {
    const __m256i some = _mm256_loadu_si256(at(from.keys + i * kWidth));
    const unsigned mask =
        _mm256_movemask_ps(__m256(_mm256_sllv_epi32(some, _mm256_set1_epi32(31 - bit))));
    const __m256i order = _mm256_cvtepu8_epi32(_mm_loadu_si64(kLanesApart[mask].data()));
    keys[i] = _mm256_permutevar8x32_epi32(some, order);
    indices[i] =
        _mm256_permutevar8x32_epi32(_mm256_loadu_si256(at(from.indices + i * kWidth)), order);
    high[i] = std::popcount(mask);
  }
#pragma GCC unroll 8
  for (std::size_t i = 0; i < kVectors; ++i) {
    _mm256_storeu_si256(at(into.keys + gap.begin), keys[i]);
    _mm256_storeu_si256(at(into.keys + gap.end - kWidth), keys[i]);
    _mm256_storeu_si256(at(into.indices + gap.begin), indices[i]);
    _mm256_storeu_si256(at(into.indices + gap.end - kWidth), indices[i]);
    gap = {gap.begin + kWidth - high[i], gap.end - high[i]};
  }
}
#endif

/// Reads all of the batch before it writes, so the batch may lie where its rows go.
[[gnu::always_inline]] inline void move_batch(KeyColumns from, int bit, KeyColumns into, Gap& gap) {
#if EA_VECTOR_BITS >= 256
  move_vectors<kBatchRows / kWidth>(from, bit, into, gap);
#else
  std::uint32_t keys[kBatchRows], indices[kBatchRows];
  copy_rows(from, kBatchRows, {keys, indices});
  move_singly({keys, indices}, kBatchRows, bit, into, gap);
#endif
}

/// Fills the gap with as many rows, which lie elsewhere. Returns where its two ends meet.
std::size_t close_gap(KeyColumns from, int bit, KeyColumns into, Gap gap) {
#if EA_VECTOR_BITS >= 256
  for (; gap.end - gap.begin >= 2 * kWidth; from = from.from(kWidth))
    move_vectors<1>(from, bit, into, gap);
#endif
  move_singly(from, gap.end - gap.begin, bit, into, gap);
  return gap.begin;
}

/// A batch from each end is set aside, to make room. The next batch always comes from the end that
/// has less room, so that either end could then take all of it.
std::size_t partition(KeyColumns rows, std::size_t count, int bit) {
  std::uint32_t keys[3 * kBatchRows], indices[3 * kBatchRows];
  const KeyColumns aside{keys, indices};
  Gap gap{0, count}, unread = gap;
  std::size_t rows_aside = 0;
  if (count >= 3 * kBatchRows) {
    unread = {kBatchRows, count - kBatchRows};
    copy_rows(rows, kBatchRows, aside);
    copy_rows(rows.from(unread.end), kBatchRows, aside.from(kBatchRows));
    rows_aside = 2 * kBatchRows;
  }
  while (rows_aside > 0 && unread.end - unread.begin >= kBatchRows) {
    const bool takes_first = unread.begin - gap.begin <= gap.end - unread.end;
    const std::size_t first = takes_first ? unread.begin : unread.end - kBatchRows;
    unread = takes_first ? Gap{first + kBatchRows, unread.end} : Gap{unread.begin, first};
    move_batch(rows.from(first), bit, rows, gap);
  }
  copy_rows(rows.from(unread.begin), unread.end - unread.begin, aside.from(rows_aside));
  return close_gap(aside, bit, rows, gap);
}

}  // namespace
}  // namespace epocharray::trees

#include "trees/simd/target_end.h"

namespace epocharray::trees {

template <InstructionSet Set>
std::size_t partition_by_bit_with(KeyColumns rows, std::size_t count, int bit) {
  return partition(rows, count, bit);
}
template std::size_t partition_by_bit_with<InstructionSet{EA_VECTOR_BITS}>(KeyColumns, std::size_t,
                                                                           int);

}  // namespace epocharray::trees
