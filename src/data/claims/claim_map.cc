#include "data/claims/claim_map.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace epocharray {
namespace {

using Run = ClaimMap::Run;

constexpr uint32_t kPageBytes = 64 << 10;
constexpr uint32_t kWordBits = 16;
/// A list is cut into pages, or first considered for a bitmap, at this length.
constexpr size_t kShortListRuns = 64;

size_t heap_bytes_of(const auto& list) {
  return list.capacity() > 1 ? list.capacity() * sizeof(Run) : 0;
}

/// Joins the run with those of its claimant that it overlaps or touches.
void insert(auto& list, Run run) {
  const auto is_before = [&](const Run& held) {
    return held.bytes.end < run.bytes.begin + (held.claimant == run.claimant ? 0 : 1);
  };
  if (list.empty() || is_before(list.back())) return list.push_back(run);
  const auto first = std::partition_point(list.begin(), list.end(), is_before);
  auto last = first;
  for (; last != list.end() && last->claimant == run.claimant && last->bytes.begin <= run.bytes.end;
       ++last) {
    run.bytes = {std::min(run.bytes.begin, last->bytes.begin),
                 std::max(run.bytes.end, last->bytes.end)};
  }
  EA_CHECK(last == list.end() || run.bytes.end <= last->bytes.begin);
  if (first == last) {
    list.insert(first, run);
  } else {
    *first = run;
    list.erase(first + 1, last);
  }
}

Interval clip(Interval bytes, Interval window) {
  return {std::max(bytes.begin, window.begin), std::min(bytes.end, window.end)};
}

bool visit_list(const auto& list, Interval window, const auto& visitor) {
  auto run = std::partition_point(list.begin(), list.end(),
                                  [&](const Run& held) { return held.bytes.end <= window.begin; });
  for (; run != list.end() && run->bytes.begin < window.end; ++run) {
    if (!visitor(Run{clip(run->bytes, window), run->claimant})) return false;
  }
  return true;
}

void pack_list(Packer& packer, const auto& list) {
  packer.number(list.size());
  uint32_t end = 0;
  for (const Run& run : list) {
    packer.number(run.bytes.begin - end).number(run.bytes.size()).number(run.claimant);
    end = run.bytes.end;
  }
}

void unpack_list(Unpacker& packed, auto& list) {
  list.resize(packed.number());
  uint32_t end = 0;
  for (Run& run : list) {
    run.bytes.begin = end + packed.number();
    run.bytes.end = end = run.bytes.begin + packed.number();
    run.claimant = static_cast<ClaimMap::Claimant>(packed.number());
  }
}

size_t words_for(uint32_t unit, uint32_t cell_bits) {
  return ((kPageBytes + unit - 1) / unit * cell_bits + kWordBits - 1) / kWordBits;
}

}  // namespace

// ---- One page

ClaimMap::Claimant ClaimMap::Bitmap::at(uint32_t cell) const {
  const uint32_t bit = cell * cell_bits;
  return (words[bit / kWordBits] >> (bit % kWordBits)) & ((1U << cell_bits) - 1);
}

bool ClaimMap::Bitmap::try_add(const Run& run) {
  const bool is_aligned =
      run.bytes.begin % unit == 0 && (run.bytes.end == kPageBytes || run.bytes.end % unit == 0);
  if (!is_aligned || run.claimant >> cell_bits != 0) return false;
  for (uint32_t cell = run.bytes.begin / unit; cell * unit < run.bytes.end; ++cell) {
    const uint32_t bit = cell * cell_bits;
    words[bit / kWordBits] |= run.claimant << (bit % kWordBits);
  }
  return true;
}

template <class Visitor>
bool ClaimMap::Page::visit(Interval window, const Visitor& visitor) const {
  const uint32_t unit = bitmap.unit;
  if (unit == 0) return visit_list(list, window, visitor);
  for (uint32_t cell = window.begin / unit; cell * unit < window.end;) {
    const uint32_t first = cell;
    const Claimant claimant = bitmap.at(cell++);
    while (cell * unit < window.end && bitmap.at(cell) == claimant) ++cell;
    if (claimant != 0 && !visitor(Run{clip({first * unit, cell * unit}, window), claimant})) {
      return false;
    }
  }
  return true;
}

void ClaimMap::Page::add(const Run& run) {
  const bool had_bitmap = bitmap.unit != 0;
  if (had_bitmap) {
    if (bitmap.try_add(run)) return;
    visit({0, kPageBytes}, [this](const Run& held) {
      list.push_back(held);
      return true;
    });
    bitmap = {};
  }
  const size_t capacity = list.capacity();
  insert(list, run);
  if (had_bitmap || (list.capacity() > capacity && capacity >= kShortListRuns)) {
    make_bitmap_if_smaller();
  }
}

void ClaimMap::Page::make_bitmap_if_smaller() {
  uint32_t unit = 0;
  Claimant highest = 1;
  for (const Run& run : list) {
    for (const uint32_t offset : {run.bytes.begin, run.bytes.end % kPageBytes}) {
      if (unit == 0 || offset % unit != 0) unit = std::gcd(unit, offset);
    }
    highest = std::max(highest, run.claimant);
  }
  if (unit == 0) return;
  const uint32_t cell_bits = std::bit_ceil<uint32_t>(std::bit_width(highest));
  if (words_for(unit, cell_bits) * sizeof(uint16_t) > heap_bytes_of(list)) return;
  bitmap = {unit, cell_bits, std::vector<uint16_t>(words_for(unit, cell_bits))};
  for (const Run& run : list) EA_CHECK(bitmap.try_add(run));
  list.clear();
  list.shrink_to_fit();
}

size_t ClaimMap::Page::heap_bytes() const {
  return heap_bytes_of(list) + bitmap.words.capacity() * sizeof(uint16_t);
}

// ---- The extent

template <class Visitor>
bool ClaimMap::visit(Interval window, const Visitor& visitor) const {
  if (pages_.empty()) return visit_list(list_, window, visitor);
  for (uint32_t page = window.begin / kPageBytes;
       page < pages_.size() && page * kPageBytes < window.end; ++page) {
    const uint32_t start = page * kPageBytes;
    const Interval part = clip(window, {start, start + kPageBytes});
    const auto in_extent = [&](const Run& run) {
      return visitor(Run{{start + run.bytes.begin, start + run.bytes.end}, run.claimant});
    };
    if (!pages_[page].visit({part.begin - start, part.end - start}, in_extent)) return false;
  }
  return true;
}

void ClaimMap::add(Interval bytes, Claimant claimant) {
  EA_CHECK(claimant != 0 && bytes.size() > 0);
  if (!pages_.empty()) return add_to_pages({bytes, claimant});
  insert(list_, {bytes, claimant});
  if (list_.size() < kShortListRuns) return;
  for (const Run& run : list_) add_to_pages(run);
  list_.clear();
  list_.shrink_to_fit();
}

void ClaimMap::add(const IntervalSet& bytes, Claimant claimant) {
  for (const Interval interval : bytes) add(interval, claimant);
}

void ClaimMap::add_to_pages(Run run) {
  const size_t pages = (run.bytes.end - 1) / kPageBytes + 1;
  if (pages_.size() < pages) pages_.resize(pages);
  while (run.bytes.begin < run.bytes.end) {
    const uint32_t start = run.bytes.begin / kPageBytes * kPageBytes;
    Page& page = pages_[start / kPageBytes];
    pages_heap_bytes_ -= page.heap_bytes();
    page.add(
        {{run.bytes.begin - start, std::min(run.bytes.end - start, kPageBytes)}, run.claimant});
    pages_heap_bytes_ += page.heap_bytes();
    run.bytes.begin = start + kPageBytes;
  }
}

std::optional<Run> ClaimMap::first_conflict(const IntervalSet& bytes, Claimant claimant) const {
  std::optional<Run> conflict;
  const auto is_own = [&](const Run& run) {
    if (run.claimant != claimant) conflict = run;
    return !conflict;
  };
  for (const Interval interval : bytes) {
    if (!visit(interval, is_own)) break;
  }
  return conflict;
}

bool ClaimMap::covers(Interval bytes, Claimant claimant) const {
  uint32_t covered = bytes.begin;
  visit(bytes, [&](const Run& run) {
    if (run.claimant != claimant || run.bytes.begin != covered) return false;
    covered = run.bytes.end;
    return true;
  });
  return covered == bytes.end;
}

IntervalSet ClaimMap::bytes_of(Claimant claimant, Interval window) const {
  IntervalSet bytes;
  visit(window, [&](const Run& run) {
    if (run.claimant == claimant) bytes.add(run.bytes);
    return true;
  });
  return bytes;
}

std::optional<uint32_t> ClaimMap::first_from(uint32_t offset) const {
  std::optional<uint32_t> first;
  visit({offset, UINT32_MAX}, [&](const Run& run) {
    first = run.bytes.begin;
    return false;
  });
  return first;
}

/// Searches ever wider windows, so that the time taken is proportional to the neighbourhood found.
ClaimMap::Neighbourhood ClaimMap::neighbourhood_of(Interval bytes, Claimant claimant,
                                                   uint32_t extent_bytes) const {
  Interval known{0, extent_bytes};
  for (uint32_t reach = 4 * bytes.size();; reach *= 8) {
    reach = std::min(reach, extent_bytes);
    const Interval window =
        clip({bytes.begin - std::min(bytes.begin, reach), bytes.end + reach}, known);
    Neighbourhood found{known, bytes};
    visit(window, [&](const Run& run) {
      if (run.claimant == claimant) {
        found.own_span = {std::min(found.own_span.begin, run.bytes.begin), run.bytes.end};
        found.own_bytes += run.bytes.size();
      } else if (run.bytes.begin < bytes.begin) {
        found = {{run.bytes.end, known.end}, bytes};
      } else {
        found.free_of_others.end = run.bytes.begin;
        return false;
      }
      return true;
    });
    known = found.free_of_others;
    if (window.begin <= known.begin && known.end <= window.end) return found;
  }
}

size_t ClaimMap::heap_bytes() const {
  return heap_bytes_of(list_) + pages_.capacity() * sizeof(Page) + pages_heap_bytes_;
}

void ClaimMap::pack(Packer& packer) const {
  pack_list(packer, list_);
  packer.number(pages_.size());
  for (const Page& page : pages_) {
    pack_list(packer, page.list);
    packer.number(page.bitmap.unit).number(page.bitmap.cell_bits);
    packer.bytes(std::as_bytes(std::span(page.bitmap.words)));
  }
}

ClaimMap ClaimMap::unpack(Unpacker& packed) {
  ClaimMap map;
  unpack_list(packed, map.list_);
  map.pages_.resize(packed.number());
  for (Page& page : map.pages_) {
    unpack_list(packed, page.list);
    Bitmap& bitmap = page.bitmap;
    bitmap.unit = packed.number();
    bitmap.cell_bits = packed.number();
    if (bitmap.unit != 0) bitmap.words.resize(words_for(bitmap.unit, bitmap.cell_bits));
    packed.bytes(std::as_writable_bytes(std::span(bitmap.words)));
    map.pages_heap_bytes_ += page.heap_bytes();
  }
  return map;
}

}  // namespace epocharray
