// Each row group is encoded twice: once to learn its size, and once more for its place in the file.
#include <fcntl.h>
#include <fmt/format.h>

#include <numeric>

#include "dataflow/formats/parquet.h"
#include "dataflow/formats/parquet_processes.h"
#include "dataflow/formats/partial_file.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

using parquet_link::Json;
using parquet_link::kMagic;
using parquet_link::Message;

constexpr std::uint64_t kLeastGroupBytes = 2 << 20;
/// Every worker holds the footers of all groups, and each thread one group.
constexpr std::uint64_t kMostGroups = 1 << 14;
constexpr std::uint64_t kMostBytes = 1'000'000'000'000;

bool is_written(const Column& column, const Columns& all) {
  return !column.is_padding() || all.size() == 1;
}

Json values_of(const Columns& columns) {
  Json all = Json::array();
  for (const Column& column : columns) {
    if (!is_written(column, columns)) continue;
    all.push_back(parquet_link::Values{column.name.empty() ? "data" : column.name, column.type,
                                       column.shape, column.unit, column.null.has_value(),
                                       column.null.value_or(0)});
  }
  return all;
}

/// The rows' values, one column after another, and little-endian.
std::string columns_of_rows(const TableReader& table, Range range) {
  const std::uint64_t bytes = row_bytes(table.columns);
  std::vector<std::byte> rows(range.size() * bytes);
  table.read_all(range.begin, rows);
  std::string all(rows.size(), '\0');
  char* to = all.data();
  for (std::uint64_t end = 0; const Column& column : table.columns) {
    const std::uint64_t size = column.bytes(), offset = std::exchange(end, end + size);
    if (!is_written(column, table.columns)) continue;
    char* const start = to;
    for (std::uint64_t at = offset; at < rows.size(); at += bytes, to += size)
      std::memcpy(to, &rows[at], size);
    if (column.type[0] != '>') continue;
    const std::uint64_t word = column.type[1] == 'U' ? sizeof(char32_t) : column.element_bytes();
    for (char* each = start; each < to; each += word) std::reverse(each, each + word);
  }
  return all;
}

/// `footers` are those of the row groups, each behind its size.
std::string end_of_file(const ParquetProcesses& arrow, const std::string& path,
                        const Columns& columns, const TableHeader& header,
                        std::span<const char> footers) {
  Message request{{{"do", "conclude"},
                   {"columns", values_of(columns)},
                   {"annotations", encode_annotations(header, columns)},
                   {"sizes", Json::array()}}};
  for (std::uint64_t size = 0; !footers.empty(); footers = footers.subspan(sizeof size + size)) {
    std::memcpy(&size, footers.data(), sizeof size);
    request.head["sizes"].push_back(size);
    request.bytes.append(footers.data() + sizeof size, size);
  }
  return arrow.ask(path, std::move(request)).bytes;
}

void write_at(const PartialFile& partial, std::uint64_t offset, std::string_view bytes,
              FileChecksum& written) {
  written.add(offset, std::as_bytes(std::span(bytes)));
  if (partial.wants_only_checksum()) return;
  File file(partial.path(), O_WRONLY);
  file.share_among_hosts();
  file.write(offset, std::as_bytes(std::span(bytes)));
  file.close();
}

}  // namespace

std::vector<Placement> create_parquet(const std::string& path, std::uint64_t rows,
                                      const Columns& columns, const TableHeader& header) {
  for (const Column& column : columns) check_has_no_fields(column, path);
  if (rows > kMostBytes / row_bytes(columns))
    throw UsageError(path + ": a Parquet output takes at most 1 TB of rows. Write .h5 or .npy");
  end_of_file(ParquetProcesses(), path, columns, header, {});  // It refuses what can't be written.
  const File empty(path, O_WRONLY | O_CREAT | O_TRUNC);
  return {};
}

void write_parquet(Job& job, const TableReader& table, const PartialFile& partial) {
  const ParquetProcesses arrow;
  const std::uint64_t step =
      std::max(kLeastGroupBytes / row_bytes(table.columns), table.rows / kMostGroups) + 1;
  const std::uint64_t groups = (table.rows + step - 1) / step;
  /// Returns the group's bytes, and its footer.
  const auto encode = [&](std::uint64_t group, std::uint64_t offset) {
    const Range range{group * step, std::min((group + 1) * step, table.rows)};
    const Json head{{"do", "encode"},
                    {"columns", values_of(table.columns)},
                    {"count", range.size()},
                    {"offset", offset}};
    Message answer = arrow.ask(partial.path(), {head, columns_of_rows(table, range)});
    const std::size_t size =
        answer.bytes.size() - answer.head.at("footer_bytes").get<std::size_t>();
    std::string footer = answer.bytes.substr(size);
    answer.bytes.resize(size);
    return std::pair(std::move(answer.bytes), std::move(footer));
  };

  const Results measured = job.phase("measure the output", [&](Phase& phase) {
    phase.for_each(groups, [&](std::uint64_t group) {
      phase.gather<std::uint64_t>("bytes", group, encode(group, kMagic.size()).first.size());
    });
  });
  std::vector<std::uint64_t> offsets = measured.gathered<std::uint64_t>("bytes");
  offsets.insert(offsets.begin(), kMagic.size());
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());

  const auto write = [&](Phase& phase, std::uint64_t group, FileChecksum& written) {
    auto [bytes, footer] = encode(group, offsets[group]);
    // Another version of Arrow may have measured it. Any other size would damage the next group.
    if (bytes.size() != offsets[group + 1] - offsets[group]) refuse_other_columns(partial.path());
    write_at(partial, offsets[group], bytes, written);
    const std::uint64_t size = footer.size();
    footer.insert(0, reinterpret_cast<const char*>(&size), sizeof size);
    phase.gather_bytes("footers", group, std::as_bytes(std::span(footer)));
  };
  const std::vector<char> footers =
      partial.fill("write the output", Schedule::even(groups, 1, 1), write)
          .gathered<char>("footers");

  const auto conclude = [&](Phase&, std::uint64_t, FileChecksum& written) {
    write_at(partial, 0, kMagic, written);
    write_at(partial, offsets.back(),
             end_of_file(arrow, partial.path(), table.columns, table.header, footers), written);
  };
  partial.fill("write the output's footer", Schedule::even(1, 1, 1), conclude);
}

}  // namespace epocharray::dataflow
