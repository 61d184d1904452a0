#include "trees/files/good_rows.h"

#include <fmt/format.h>

#include <bit>

#include "dataflow/passes/arrays.h"

namespace epocharray::trees {
namespace {

LoadedPoints load_all(Job& job, const std::string& name, const PointDecoder& decoder) try {
  const auto own = std::make_shared<const PointDecoder>(decoder);
  PointOrigin origin = own->origin();  // The source keeps `own` alive for it.
  // Sines and cosines may differ between two hosts' libraries.
  origin.can_be_read_again = !decoder.table().files.empty() && decoder.table().array.empty() &&
                             !decoder.has_sky_coordinates();
  return load_points(job, name, decoder.table().rows, std::bind_front(&PointDecoder::read, own),
                     origin, decoder.space());
} catch (const UnusableRow& error) {
  refuse_row(job, decoder, error.row());
}

LoadedPoints load_good(Job& job, const std::string& name, const PointDecoder& decoder,
                       const GoodRows& good) {
  const PointOrigin all = decoder.origin();
  PointOrigin origin = all;
  origin.skipped_rows = decoder.table().rows - good.count();
  origin.pick = [&](std::span<const std::uint64_t> picked, std::span<Point> points) {
    std::vector<std::uint64_t> rows(picked.size());
    for (std::size_t i = 0; i < rows.size(); ++i) good.find(picked[i], {&rows[i], 1});
    all.pick(rows, points);
  };
  return load_points(job, name, good.count(), std::bind_front(&GoodRows::read, &good), origin,
                     decoder.space());
}

}  // namespace

void refuse_row(const PointDecoder& decoder, std::uint64_t row, const std::string& fault) {
  throw UnusableRow(fmt::format("{}: row {} {}. To leave out such rows, give --skip-bad",
                                decoder.table().origin, row, fault),
                    row);
}

void refuse_row(Job& job, const PointDecoder& decoder, std::uint64_t row) {
  const Results results = job.phase("look at a bad row", [&](Phase& phase) {
    phase.for_each(1, [&](std::uint64_t) {
      const std::string fault = decoder.fault_of(row);
      phase.gather_bytes("fault", 0, std::as_bytes(std::span(fault)));
    });
    decoder.table().check_unchanged();
  });
  refuse_row(decoder, row, results.gathered_bytes("fault"));
}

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

/// Sets the bits of a part's good rows, and returns how many there are.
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

LoadedPoints load_points(Job& job, const std::string& name, const PointDecoder& decoder) {
  if (!decoder.on_skipped()) return load_all(job, name, decoder);
  const GoodRows good(job, name + ".good_rows", decoder);
  const std::uint64_t skipped = decoder.table().rows - good.count();
  decoder.on_skipped()(skipped);
  LoadedPoints loaded =
      skipped == 0 ? load_all(job, name, decoder) : load_good(job, name, decoder, good);
  good.drop();
  return loaded;
}

}  // namespace epocharray::trees
