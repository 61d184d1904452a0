#include "dataflow/formats/snapshot_copies.h"

#include <fmt/format.h>

#include <map>

#include "base/hash.h"
#include "dataflow/formats/snapshot.h"

namespace epocharray::dataflow::hdf5 {
namespace {

constexpr std::uint64_t kFirstRows = 64, kBytesPerRead = 1 << 20;

/// Empty for a group that holds neither particles nor haloes.
std::string positions_in(const std::string& group) {
  if (is_kind(group)) return fmt::format("{}/{}", group, kCoordinates);
  return group == "Group" || group == "Subhalo" ? fmt::format("{0}/{0}Pos", group) : "";
}

/// Of the number of rows, and of the readable columns of the first `most_rows`.
std::uint64_t digest_of(const TableReader& table, std::uint64_t most_rows) {
  TableReader::Wanted wanted;
  for (const Column& column : table.columns)
    wanted.push_back(!table.unreadable.contains(column.name));
  const std::uint64_t bytes = row_bytes(table.columns), end = std::min(most_rows, table.rows);
  const std::uint64_t step = kBytesPerRead / bytes + 1;
  std::uint64_t digest = scramble(table.rows);
  for (std::uint64_t row = 0; row < end; row += step) {
    std::string rows(std::min(step, end - row) * bytes, '\0');
    table.read(wanted, row, std::as_writable_bytes(std::span(rows)));
    // Among thousands of small files, two might share a checksum of only 32 bits.
    digest = scramble(digest + std::hash<std::string>()(rows));
  }
  return digest;
}

}  // namespace

void check_rows_differ(const std::vector<std::string>& paths, const std::string& part,
                       const OpenPart& open) {
  const std::string group = part.substr(0, part.find('/')), positions = positions_in(group);
  if (positions.empty()) return;
  // Each test costs more than the one before, and is left to the files that still agree.
  const std::pair<std::string, std::uint64_t> tests[] = {
      {positions, 0}, {positions, kFirstRows}, {group, kFirstRows}, {group, UINT64_MAX}};
  std::vector<std::vector<std::string>> alike{paths};
  for (const auto& [tested, most_rows] : tests) {
    for (const std::vector<std::string>& some : std::exchange(alike, {})) {
      std::map<std::uint64_t, std::vector<std::string>> by_digest;
      for (const std::string& path : some) {
        try {
          const auto table = open(tested, path);
          if (table && table->rows > 0 && table->unreadable.size() < table->columns.size())
            by_digest[digest_of(*table, most_rows)].push_back(path);
        } catch (const UsageError&) {
          continue;  // The job may not need what can't be read here. If it does, it will say so.
        }
      }
      for (auto& [digest, same] : by_digest) {
        if (same.size() > 1) alike.push_back(std::move(same));
      }
    }
  }
  if (alike.empty()) return;
  throw UsageError(
      fmt::format("{} and {} have the same rows in {}, which would count twice. Put the missing "
                  "file in place of the copy",
                  alike[0][0], alike[0][1], group));
}

}  // namespace epocharray::dataflow::hdf5
