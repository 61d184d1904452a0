#include "trees/files/good_rows.h"

#include <bit>

#include "dataflow/passes/arrays.h"

namespace epocharray::trees {

GoodRows::GoodRows(Job& job, const std::string& name, const PointDecoder& decoder)
    : decoder_(decoder) {
  const std::uint64_t parts = ceil_div(decoder.table().rows, kPartRows);
  bits_ = fresh_array<std::uint64_t>(job, name, parts * kPartWords);
  offsets_ = Offsets(job, name + ".counts", parts, [&](Range some, std::span<std::uint64_t> sizes) {
    std::vector<std::uint64_t> words(some.size() * kPartWords);
    for (std::uint64_t i = 0; i < some.size(); ++i) {
      sizes[i] = mark(some.begin + i, std::span(words).subspan(i * kPartWords));
    }
    bits_.put(some.begin * kPartWords, words);
  });
}

/// Returns how many are good.
std::uint64_t GoodRows::mark(std::uint64_t part, std::span<std::uint64_t> words) const {
  std::vector<Point> points(std::min(kPartRows, decoder_.table().rows - part * kPartRows));
  decoder_.read(part * kPartRows, points);
  std::uint64_t count = 0;
  for (std::size_t i = 0; i < points.size(); ++i) {
    const std::uint64_t is_good = is_usable(points[i].position) ? 1 : 0;
    words[i / kWordBits] |= is_good << i % kWordBits;
    count += is_good;
  }
  return count;
}

void GoodRows::find(std::uint64_t first, std::span<std::uint64_t> rows) const {
  for (std::uint64_t found = 0; found < rows.size();) {
    const std::uint64_t part = offsets_.holding(first + found);
    std::array<std::uint64_t, kPartWords> words;
    bits_.get(part * kPartWords, words);
    std::uint64_t index = offsets_.start(part);
    for (std::uint64_t word = 0; word < kPartWords; ++word) {
      for (std::uint64_t bits = words[word]; bits != 0 && found < rows.size(); bits &= bits - 1) {
        if (index++ < first) continue;
        rows[found++] = part * kPartRows + word * kWordBits + std::countr_zero(bits);
      }
    }
  }
}

void GoodRows::read(std::uint64_t first, std::span<Point> points) const {
  std::vector<std::uint64_t> rows(points.size());
  find(first, rows);
  std::vector<Point> window;
  for (std::size_t i = 0, start = 0; i < rows.size(); ++i) {
    if (rows[i] >= start + window.size()) {
      start = rows[i];
      window.resize(std::min(kPartRows, rows.back() + 1 - start));
      decoder_.read(start, window);
    }
    points[i] = window[rows[i] - start];
  }
}

void GoodRows::drop() const {
  bits_.drop();
  offsets_.drop();
}

}  // namespace epocharray::trees
