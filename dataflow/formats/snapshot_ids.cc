#include "dataflow/formats/snapshot_ids.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "dataflow/formats/snapshot.h"
#include "dataflow/tables/combine.h"
#include "dataflow/tables/numbers.h"

namespace epocharray::dataflow::hdf5 {
namespace {

constexpr char kIds[] = "ParticleIDs";
/// GIZMO gives the parts of a split particle one id, and tells them apart by this dataset.
constexpr char kChildIds[] = "ParticleChildIDsNumber";
constexpr std::uint64_t kRowsPerSlice = 8 << 20, kRowsPerRead = 1 << 17;
/// The findings of all items must fit in one sync's results.
constexpr std::uint64_t kMaxItems = 2048, kSampledIds = 64;
/// Gas, stars and black holes may inherit their ids, so only dark matter is judged by a sample.
constexpr std::size_t kLastDarkKind = 3;

/// The sum of scramble(id + step) - scramble(id) over the ids from `first` to `last`, in steps of
/// `step`. All but two of its terms cancel.
std::uint64_t digest_of_range(std::uint64_t first, std::uint64_t last, std::uint64_t step) {
  return scramble(last + step) - scramble(first);
}

/// The least hashes of some ids. An id that is in one sample is likely to be in that of any other
/// slice which has it. Different ids have different hashes.
struct Sample {
  std::array<std::uint64_t, kSampledIds> hashes{};  ///< In ascending order.
  std::uint64_t count = 0;

  /// Returns false if it has that hash already.
  bool add(std::uint64_t hash) {
    if (count == kSampledIds && hash > hashes.back()) return true;
    auto* const at = std::lower_bound(hashes.begin(), hashes.begin() + count, hash);
    if (at != hashes.begin() + count && *at == hash) return false;
    count = std::min(count + 1, kSampledIds);
    std::shift_right(at, hashes.begin() + count, 1);
    *at = hash;
    return true;
  }
  std::span<const std::uint64_t> all() const { return std::span(hashes).first(count); }
};

/// A summary of some ids, which does not depend on their order.
struct Ids {
  std::uint64_t count = 0;
  std::int64_t least = INT64_MAX, greatest = INT64_MIN;
  std::uint64_t odd = 0;                   ///< How many are.
  std::array<std::uint64_t, 2> digests{};  ///< For steps of 1 and of 2.
  std::uint64_t most_in_type = 0;          ///< The greatest difference that their type allows.

  void add(std::int64_t id) {
    add({1, id, id, id % 2 != 0, {digest_of_range(id, id, 1), digest_of_range(id, id, 2)}});
  }
  void add(const Ids& more) {
    count += more.count;
    least = std::min(least, more.least);
    greatest = std::max(greatest, more.greatest);
    odd += more.odd;
    digests = {digests[0] + more.digests[0], digests[1] + more.digests[1]};
    most_in_type = std::max(most_in_type, more.most_in_type);
  }

  /// SWIFT and monofonIC give gas and dark matter every other number.
  std::uint64_t step() const { return odd == 0 || odd == count ? 2 : 1; }
  /// How many steps lead from the least to the greatest.
  std::uint64_t steps() const {
    return (static_cast<std::uint64_t>(greatest) - static_cast<std::uint64_t>(least)) / step();
  }
  /// Whether there are more ids than numbers on that way.
  bool are_crowded() const { return count > 0 && count - 1 > steps(); }
  /// Whether there are just as many, but not each of those numbers once.
  bool miss_a_number() const {
    return count > 0 && count - 1 == steps() &&
           digests[step() - 1] != digest_of_range(least, greatest, step());
  }
  bool must_wrap_around() const { return count > 0 && count - 1 > most_in_type / step(); }
};

/// What was found in some slices of one kind. A slice is one of the equal parts of a file's rows.
struct Finding {
  Ids ids;
  Sample sample;
  bool repeats_in_slice = false;  ///< Then the ids are not meant to differ, as zeros are not.
  bool repeats_in_sample = false;

  void add(const Finding& more) {
    ids.add(more.ids);
    repeats_in_slice |= more.repeats_in_slice;
    repeats_in_sample |= more.repeats_in_sample;
    for (const std::uint64_t hash : more.sample.all()) repeats_in_sample |= !sample.add(hash);
  }
};

struct Item {
  std::size_t part;
  std::uint64_t slices_per_file;
  Range slices;  ///< They are numbered through all files.
};

std::string group_in(const std::string& part) { return part.substr(0, part.find('/')); }

Finding read_slice(const Pieces& pieces, const Item& item, std::uint64_t slice) try {
  const auto group =
      pieces.open(group_in(pieces.parts[item.part]), pieces.paths[slice / item.slices_per_file]);
  if (!group || find_column(group->columns, kChildIds)) return {};
  const auto table = select_columns(group, {kIds});
  const Column& column = table->columns[0];
  if (!column.shape.empty() || column.null || (column.type[1] != 'i' && column.type[1] != 'u'))
    return {};
  const auto load = for_number_type(column.type, []<class Type>(Type) {
    // NOLINTNEXTLINE(bugprone-signed-char-misuse): an int8 is a number here.
    return +[](const std::byte* at) { return static_cast<std::int64_t>(Type::load(at)); };
  });
  if (load == nullptr) return {};
  const std::uint64_t bytes = row_bytes(table->columns);
  const std::uint64_t rows = table->rows / item.slices_per_file + 1;
  const std::uint64_t begin = slice % item.slices_per_file * rows;
  const std::uint64_t end = std::min(table->rows, begin + rows);
  Finding found{{.most_in_type = UINT64_MAX >> (64 - 8 * column.bytes())}};
  std::vector<std::byte> values;
  for (std::uint64_t row = begin; row < end; row += kRowsPerRead) {
    values.resize(std::min(kRowsPerRead, end - row) * bytes);
    table->read_all(row, values);
    for (std::uint64_t at = 0; at < values.size(); at += bytes) {
      const std::int64_t id = load(&values[at]);
      found.ids.add(id);
      found.repeats_in_slice |= !found.sample.add(scramble(id));
    }
  }
  found.repeats_in_slice |= found.ids.are_crowded();
  return found;
} catch (const UsageError&) {
  return {};  // The file has no ids, or the job will say why they can't be read if it needs them.
}

std::vector<Item> items_of(const Pieces& pieces) {
  std::vector<Item> items;
  for (std::size_t part = 0; part < pieces.parts.size(); ++part) {
    if (!is_kind(group_in(pieces.parts[part]))) continue;
    const std::uint64_t per_file = pieces.rows.at(part) / pieces.paths.size() / kRowsPerSlice + 1;
    const std::uint64_t slices = per_file * pieces.paths.size();
    const std::uint64_t step = slices * pieces.parts.size() / kMaxItems + 1;
    for (std::uint64_t first = 0; first < slices; first += step)
      items.push_back({part, per_file, {first, std::min(first + step, slices)}});
  }
  return items;
}

[[noreturn]] void refuse(const Pieces& pieces, const std::string& kinds) {
  throw UsageError(fmt::format(
      "{0} to {1}: some {2} of {3} occur twice, so one of these files may be from another run. If "
      "they are meant to, as in a tiled box, give each particle its own, or rename {2}",
      pieces.paths.front(), pieces.paths.back(), kIds, kinds));
}

}  // namespace

void check_ids_differ(Job* job, const Pieces& pieces, Windows& windows) {
  const std::vector<Item> items = items_of(pieces);
  if (items.empty() || !pieces.are_one_whole) return;
  const std::vector<Finding> findings = find_all<Finding>(
      job, "compare the ids of the input", windows, items.size(), [&](std::uint64_t index) {
        Finding found;
        for (std::uint64_t slice = items[index].slices.begin; slice < items[index].slices.end;
             ++slice)
          found.add(read_slice(pieces, items[index], slice));
        return found;
      });
  if (findings.size() != items.size()) throw UsageError(pieces.paths[0] + ": it has changed");
  Ids all;
  for (std::size_t part = 0; part < pieces.parts.size(); ++part) {
    Finding kind;
    std::set<std::uint64_t> sampled;
    for (std::size_t index = 0; index < items.size(); ++index) {
      if (items[index].part != part) continue;
      kind.add(findings[index]);
      for (const std::uint64_t hash : findings[index].sample.all())
        kind.repeats_in_sample |= !sampled.insert(hash).second;
    }
    if (kind.repeats_in_slice || kind.ids.must_wrap_around()) continue;
    const std::size_t type = type_of(pieces.parts[part]);
    if (kind.ids.are_crowded() || kind.ids.miss_a_number() ||
        (kind.repeats_in_sample && type != kGas && type <= kLastDarkKind))
      refuse(pieces, group_in(pieces.parts[part]));
    all.add(kind.ids);
  }
  // Each kind may count from 1, so crowding proves nothing here.
  if (all.miss_a_number()) refuse(pieces, "its particles");
}

}  // namespace epocharray::dataflow::hdf5
