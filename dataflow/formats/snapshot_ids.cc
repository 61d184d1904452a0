#include "dataflow/formats/snapshot_ids.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "dataflow/formats/snapshot.h"
#include "dataflow/formats/snapshot_shared_ids.h"
#include "dataflow/tables/combine.h"
#include "dataflow/tables/numbers.h"

namespace epocharray::dataflow::hdf5 {
namespace {

constexpr char kIds[] = "ParticleIDs";
/// GIZMO gives the parts of a split particle one id. Only the first has a 0 in this dataset.
constexpr char kChildIds[] = "ParticleChildIDsNumber";
constexpr std::uint64_t kRowsPerSlice = 8 << 20, kRowsPerRead = 1 << 17;
/// The findings of all items must fit in one sync's results.
constexpr std::uint64_t kMaxItems = 2048;

/// The sum of scramble(id + step) - scramble(id) over the ids from `first` to `last`, in steps of
/// `step`. All but two of its terms cancel.
std::uint64_t digest_of_range(std::uint64_t first, std::uint64_t last, std::uint64_t step) {
  return scramble(last + step) - scramble(first);
}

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
  /// Whether there are just as many ids as numbers on that way.
  bool should_be_consecutive() const { return count > 0 && count - 1 == steps(); }
  bool are_consecutive() const {
    return should_be_consecutive() &&
           digests[step() - 1] == digest_of_range(least, greatest, step());
  }
  bool miss_a_number() const { return should_be_consecutive() && !are_consecutive(); }
  bool must_wrap_around() const { return count > 0 && count - 1 > most_in_type / step(); }
};

struct Item {
  std::size_t part;
  std::uint64_t slices_per_file;
  Range slices;  ///< A slice is one of the equal parts of a file's rows. They are numbered through.
};

std::string group_in(const std::string& part) { return part.substr(0, part.find('/')); }

/// Null unless the column has one integer in each row, and marks none as missing.
auto loader_of(const Column& column) {
  const auto load = for_number_type(column.type, []<class Type>(Type) {
    // NOLINTNEXTLINE(bugprone-signed-char-misuse): an int8 is a number here.
    return +[](const std::byte* at) { return static_cast<std::int64_t>(Type::load(at)); };
  });
  const bool is_integer = column.type[1] == 'i' || column.type[1] == 'u';
  return is_integer && column.shape.empty() && !column.null ? load : nullptr;
}

/// Reads the ids of one slice, some at a time. It has none if the file has none that can be read.
/// The job says why, if it needs them.
class SliceReader {
 public:
  SliceReader(const Pieces& pieces, const Item& item, std::uint64_t slice) {
    try {
      const auto group = pieces.open(group_in(pieces.parts[item.part]),
                                     pieces.paths[slice / item.slices_per_file]);
      if (!group) return;
      table_ = find_column(group->columns, kChildIds) ? select_columns(group, {kIds, kChildIds})
                                                      : select_columns(group, {kIds});
    } catch (const UsageError&) {
      return;
    }
    if (!std::ranges::all_of(table_->columns, loader_of)) return;
    const std::uint64_t rows = table_->rows / item.slices_per_file + 1;
    const std::uint64_t begin = std::min(table_->rows, slice % item.slices_per_file * rows);
    left_ = {begin, std::min(table_->rows, begin + rows)};
  }

  bool has_more() const { return !left_.empty(); }
  /// Call these two only while it has more.
  std::uint64_t most_in_type() const { return UINT64_MAX >> (64 - 8 * table_->columns[0].bytes()); }
  std::vector<std::int64_t> read_some() try {
    const Columns& columns = table_->columns;
    const auto load_id = loader_of(columns[0]), load_child = loader_of(columns.back());
    const std::uint64_t bytes = row_bytes(columns), id_bytes = columns[0].bytes();
    std::vector<std::byte> rows(std::min(kRowsPerRead, left_.size()) * bytes);
    table_->read_all(std::exchange(left_.begin, left_.begin + rows.size() / bytes), rows);
    std::vector<std::int64_t> ids;
    for (std::uint64_t at = 0; at < rows.size(); at += bytes) {
      if (bytes == id_bytes || load_child(&rows[at + id_bytes]) == 0)
        ids.push_back(load_id(&rows[at]));
    }
    return ids;
  } catch (const UsageError&) {
    left_ = {};
    return {};
  }

 private:
  std::shared_ptr<const TableReader> table_;
  Range left_;
};

Ids summarize(const Pieces& pieces, const Item& item) {
  Ids ids;
  for (std::uint64_t slice = item.slices.begin; slice < item.slices.end; ++slice) {
    for (SliceReader reader(pieces, item, slice); reader.has_more();) {
      ids.most_in_type = std::max(ids.most_in_type, reader.most_in_type());
      for (const std::int64_t id : reader.read_some()) ids.add(id);
    }
  }
  return ids;
}

/// All ids of one part, for an exact comparison.
IdSource source_of(const Pieces& pieces, std::size_t part, const std::vector<Item>& items,
                   const std::vector<Ids>& findings) {
  IdSource source;
  std::vector<Item> own;
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (items[index].part != part) continue;
    own.push_back(items[index]);
    source.counts.push_back(findings[index].count);
  }
  source.read = [&pieces, own](std::uint64_t index, const IdSource::Sink& sink) {
    const Item& item = own[index];
    for (std::uint64_t slice = item.slices.begin; slice < item.slices.end; ++slice) {
      for (SliceReader reader(pieces, item, slice); reader.has_more();) {
        std::vector<IdInPiece> some;
        for (const std::int64_t id : reader.read_some())
          some.push_back({id, slice / item.slices_per_file});
        sink(some);
      }
    }
  };
  return source;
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
      "they are meant to, as in a tiled box or after splits, give each particle its own, or rename "
      "{2}",
      pieces.paths.front(), pieces.paths.back(), kIds, kinds));
}

}  // namespace

void check_ids_differ(Job* job, const Pieces& pieces, Windows& windows) {
  const std::vector<Item> items = items_of(pieces);
  if (items.empty() || !pieces.are_one_whole) return;
  const std::vector<Ids> findings =
      find_all<Ids>(job, "compare the ids of the input", windows, items.size(),
                    [&](std::uint64_t index) { return summarize(pieces, items[index]); });
  if (findings.size() != items.size()) throw UsageError(pieces.paths[0] + ": it has changed");
  std::vector<Ids> kinds(pieces.parts.size());
  for (std::size_t index = 0; index < items.size(); ++index)
    kinds[items[index].part].add(findings[index]);
  Ids all;
  std::vector<std::size_t> undecided;
  for (std::size_t part = 0; part < kinds.size(); ++part) {
    const Ids& ids = kinds[part];
    // Ids that are all the same, as zeros are, only stand in for real ones.
    if (ids.least >= ids.greatest || ids.must_wrap_around()) continue;
    if (ids.miss_a_number()) refuse(pieces, group_in(pieces.parts[part]));
    if (!ids.are_consecutive()) undecided.push_back(part);
    all.add(ids);
  }
  // Each kind may count from 1, and a star may have its gas's id, so a repeat among kinds proves
  // nothing else.
  if (all.miss_a_number()) refuse(pieces, "its particles");
  if (all.are_consecutive()) return;
  for (const std::size_t part : undecided) {
    if (do_pieces_share_ids(job, source_of(pieces, part, items, findings), windows))
      refuse(pieces, group_in(pieces.parts[part]));
  }
}

}  // namespace epocharray::dataflow::hdf5
