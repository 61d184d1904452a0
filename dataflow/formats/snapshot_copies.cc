#include "dataflow/formats/snapshot_copies.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "dataflow/formats/snapshot.h"

namespace epocharray::dataflow::hdf5 {
namespace {

constexpr std::uint64_t kFirstRows = 64, kRowsPerItem = 8 << 20, kBytesPerRead = 1 << 20;

/// Empty for a group that holds neither particles nor haloes.
std::string positions_in(const std::string& group) {
  if (is_kind(group)) return fmt::format("{}/{}", group, kCoordinates);
  return group == "Group" || group == "Subhalo" ? fmt::format("{0}/{0}Pos", group) : "";
}

/// A file that may still be a copy.
struct Suspect {
  std::string path;
  std::uint64_t rows = 0;  ///< 0 until they are counted, and if they can't be read.
  std::uint64_t digest = 0;

  auto key() const { return std::pair(rows, digest); }
};

/// What was found in some rows of a suspect.
struct Finding {
  std::uint64_t rows = 0;  ///< Of the whole suspect.
  std::uint64_t digest = 0;
};

/// Of the readable columns. It is a sum over the rows, so their order does not matter.
std::uint64_t digest_of(const TableReader& table, Range range) {
  TableReader::Wanted wanted;
  for (const Column& column : table.columns)
    wanted.push_back(!table.unreadable.contains(column.name));
  const std::uint64_t bytes = row_bytes(table.columns), step = kBytesPerRead / bytes + 1;
  std::uint64_t digest = 0;
  for (std::uint64_t row = range.begin; row < range.end; row += step) {
    std::string rows(std::min(step, range.end - row) * bytes, '\0');
    table.read(wanted, row, std::as_writable_bytes(std::span(rows)));
    // Among thousands of small files, two might share a checksum of only 32 bits.
    for (std::uint64_t at = 0; at < rows.size(); at += bytes)
      digest += scramble(std::hash<std::string_view>()({&rows[at], bytes}));
  }
  return digest;
}

Finding examine(const Pieces& pieces, const std::string& part, const std::string& path,
                Range range) try {
  const auto table = pieces.open(part, path);
  if (!table || table->rows < range.end || table->unreadable.size() >= table->columns.size())
    return {};
  return {table->rows, digest_of(*table, range)};
} catch (const UsageError&) {
  return {};  // The job may not need what can't be read here. If it does, it will say so.
}

/// Those that agree with another one, each next to its equals.
std::vector<Suspect> with_equals(std::vector<Suspect> suspects) {
  std::ranges::stable_sort(suspects, {}, &Suspect::key);
  std::vector<Suspect> alike;
  std::ranges::copy_if(suspects, std::back_inserter(alike), [&](const Suspect& suspect) {
    return suspect.rows > 0 &&
           std::ranges::equal_range(suspects, suspect.key(), {}, &Suspect::key).size() > 1;
  });
  return alike;
}

void check_group(Job* job, const Pieces& pieces, Windows& windows, const std::string& group,
                 Order order) {
  const std::string positions = positions_in(group);
  if (positions.empty()) return;
  std::vector<Suspect> suspects;
  for (const std::string& path : pieces.paths) suspects.push_back({path});
  // Each test costs more than the one before, and is left to the files that still agree. The first
  // only counts the rows.
  std::vector<std::pair<std::string, std::uint64_t>> tests{
      {positions, 0}, {positions, UINT64_MAX}, {group, UINT64_MAX}};
  if (order == Order::same)
    tests = {{positions, 0}, {positions, kFirstRows}, {group, kFirstRows}, {group, UINT64_MAX}};
  for (const auto& test : tests) {
    std::vector<std::pair<Suspect*, Range>> items;
    for (Suspect& suspect : suspects) {
      const std::uint64_t end = std::min(suspect.rows, test.second);
      for (std::uint64_t row = 0; row == 0 || row < end; row += kRowsPerItem)
        items.emplace_back(&suspect, Range{row, std::min(row + kRowsPerItem, end)});
    }
    const auto findings = find_all<Finding>(
        job, "compare the pieces of the input", windows, items.size(), [&](std::uint64_t item) {
          return examine(pieces, test.first, items[item].first->path, items[item].second);
        });
    if (findings.size() != items.size()) throw UsageError(pieces.paths[0] + ": it has changed");
    for (auto found = findings.begin(); const auto& [suspect, range] : items) {
      suspect->rows = range.begin == 0 ? found->rows : std::min(suspect->rows, found->rows);
      suspect->digest += found++->digest;
    }
    suspects = with_equals(std::move(suspects));
    if (suspects.empty()) return;
  }
  throw UsageError(
      fmt::format("{} and {} have the same rows in {}, which would count twice. Put the missing "
                  "file in place of the copy",
                  suspects[0].path, suspects[1].path, group));
}

}  // namespace

void check_rows_differ(Job* job, const Pieces& pieces, Windows& windows, Order order) {
  for (const std::string& part : pieces.parts)
    check_group(job, pieces, windows, part.substr(0, part.find('/')), order);
}

}  // namespace epocharray::dataflow::hdf5
