#include <fmt/format.h>

#include "dataflow/formats/astropy.h"
#include "dataflow/formats/parquet.h"
#include "dataflow/formats/parquet_processes.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/combine.h"
#include "dataflow/tables/dtype.h"
#include "dataflow/tables/units.h"

namespace epocharray::dataflow {
namespace {

using parquet_link::Json;
using parquet_link::Values;

/// One file's columns and header, as its footer gives them.
struct Footer : TableReader {
  Footer(const ParquetProcesses& arrow, const std::string& path) {
    const Json head = arrow.ask(path, {{{"do", "describe"}, {"path", path}}}).head;
    origin = path;
    head.at("columns").get_to(values);
    head.at("groups").get_to(group_rows);
    head.at("left_out").get_to(header.left_out);
    for (const Values& each : values) {
      if (each.name.empty()) throw UsageError(path + ": one of its columns has no name");
      columns.push_back({each.name, each.type, each.shape, tidy_unit(each.unit)});
    }
    const AstropyDescription astropy(head.at("astropy"), path);
    astropy.give_units(columns);
    astropy.annotate(*this);
    decode_annotations(head.at("annotations"), *this);
  }
  void read(const Wanted&, std::uint64_t, std::span<std::byte>) const override {}

  std::vector<Values> values;
  std::vector<std::uint64_t> group_rows;
};

bool lacks_length(const Values& values) {
  return values.type == "|S0" || (!values.shape.empty() && values.shape[0] == 0);
}

/// Gives an integer that may be missing a value that stands for that. One of less than 32 bits is
/// widened, so that no true value is the same.
void choose_null(Column& column) {
  const char kind = column.type[1];
  if (kind != 'i' && kind != 'u' && kind != 'b') return;
  if (column.element_bytes() < sizeof(std::int32_t))
    column.type = kind == 'b' ? "|i1" : fmt::format("<i{}", 2 * column.element_bytes());
  const std::uint64_t unused_bits = 64 - 8 * column.element_bytes();
  column.null = column.type[1] == 'i' ? INT64_MIN >> unused_bits
                                      : static_cast<std::int64_t>(UINT64_MAX >> unused_bits);
}

class ParquetTable : public TableReader {
 public:
  ParquetTable(Job& job, std::vector<std::string> paths) : paths_(std::move(paths)) {
    const Footer first(arrow_, paths_[0]);
    TableReader::operator=(first);
    values_ = first.values;
    read_footers(job, first);
    if (std::ranges::any_of(values_, lacks_length)) find_lengths(job);
    if (paths_.size() > 1) origin += fmt::format(" and {} more files", paths_.size() - 1);
    if (columns.empty()) throw UsageError(origin + ": it has no column of numbers or of text");
    for (std::size_t index = 0; index < columns.size(); ++index) {
      values_[index].type = columns[index].type;
      values_[index].shape = columns[index].shape;
      values_[index].has_null = values_[index].has_null && columns[index].null;
      values_[index].null = columns[index].null.value_or(0);
    }
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    Json chosen = Json::array();
    for (std::size_t index = 0; index < columns.size(); ++index) {
      if (wanted[index]) chosen.push_back(values_[index]);
    }
    if (chosen.empty()) return;
    const std::uint64_t bytes = row_bytes(columns);
    ranges_.read(first_row, bytes, into, [&](std::size_t group, std::uint64_t first, auto part) {
      const std::uint64_t count = part.size() / bytes;
      const std::string all = ask("read", group, chosen, {first, first + count}).bytes;
      std::span rest = std::as_bytes(std::span(all));
      for (std::uint64_t index = 0, offset = 0; index < columns.size(); ++index) {
        const std::uint64_t size = columns[index].bytes();
        if (wanted[index]) {
          interleave(rest.first(count * size), size, offset, part);
          rest = rest.subspan(count * size);
        }
        offset += size;
      }
    });
  }

 private:
  struct Group {
    std::uint32_t file, index;
    std::uint64_t rows;
  };

  parquet_link::Message ask(const char* what, std::size_t group, const Json& chosen,
                            Range range) const {
    constexpr int kRowBits = 40;
    const std::string& path = paths_[groups_[group].file];
    const Json head{{"do", what},        {"path", path},         {"group", groups_[group].index},
                    {"columns", chosen}, {"first", range.begin}, {"count", range.size()}};
    return arrow_.ask(path, {head}, (group << kRowBits) + range.begin);
  }

  /// Throws UsageError unless the file can follow the first.
  static void check_matches(const Footer& file, const Footer& first) {
    const auto layout = [](const Values& of) {
      return std::tie(of.name, of.type, of.shape, of.field);
    };
    if (!std::ranges::equal(file.values, first.values, {}, layout, layout)) {
      throw UsageError(fmt::format("{}: its rows are {}, but those of {} are {}", file.origin,
                                   record_type_of(file.columns), first.origin,
                                   record_type_of(first.columns)));
    }
    Footer joined = first;
    merge_header(file.origin, file.header, joined);
    for (std::size_t index = 0; index < first.columns.size(); ++index) {
      const std::string &own = file.columns[index].unit, &other = first.columns[index].unit;
      if (conversion_factor(own, other) == 1) continue;
      throw UsageError(fmt::format("{}: '{}' is in '{}', but in {} it is in '{}'", file.origin,
                                   first.columns[index].name, own, first.origin, other));
    }
  }

  void read_footers(Job& job, const Footer& first) {
    const Results all = job.phase("read the input's footers", [&](Phase& phase) {
      phase.for_each(paths_.size(), [&](std::uint64_t index) {
        const Footer file(arrow_, paths_[index]);
        check_matches(file, first);
        std::vector<Group> groups;
        for (const std::uint64_t count : file.group_rows)
          groups.push_back({std::uint32_t(index), std::uint32_t(groups.size()), count});
        phase.gather_bytes("groups", index, std::as_bytes(std::span(groups)));
        // For each column: whether it may have nulls, and whether it names another null value.
        std::vector<std::int64_t> nulls{0};
        for (std::size_t each = 0; each < columns.size(); ++each) {
          nulls.insert(nulls.end() - 1, {file.values[each].has_null,
                                         file.columns[each].null != first.columns[each].null});
        }
        phase.reduce("nulls", Reduce::max, nulls);
      });
    });
    groups_ = all.gathered<Group>("groups");
    for (const Group& group : groups_) ranges_.add(group.rows);
    rows = ranges_.rows();
    const std::vector<std::int64_t> nulls = all.integers("nulls");
    for (std::size_t index = 0; index < columns.size(); ++index) {
      values_[index].has_null = nulls[2 * index] != 0;
      if (nulls[2 * index + 1] != 0) columns[index].null.reset();
      if (values_[index].has_null && !columns[index].null) choose_null(columns[index]);
    }
  }

  /// Text gets the width of its longest value. Lists are left out unless they are equally long.
  void find_lengths(Job& job) {
    std::vector<Values> chosen;
    std::ranges::copy_if(values_, std::back_inserter(chosen), lacks_length);
    const Results all = job.phase("measure the input's text and lists", [&](Phase& phase) {
      phase.for_each(groups_.size(), [&](std::uint64_t group) {
        const Json lengths = ask("measure", group, chosen, {0, groups_[group].rows}).head;
        phase.reduce("longest", Reduce::max, lengths["longest"].get<std::vector<std::int64_t>>());
        phase.reduce("shortest", Reduce::min, lengths["shortest"].get<std::vector<std::int64_t>>());
      });
    });
    std::vector<std::int64_t> longest = all.integers("longest"),
                              shortest = all.integers("shortest");
    longest.resize(chosen.size());
    shortest.resize(chosen.size());
    for (std::size_t each = 0; each < chosen.size(); ++each) {
      const auto index =
          std::ranges::find(values_, chosen[each].field, &Values::field) - values_.begin();
      Column& column = columns[index];
      if (column.shape.empty()) {
        column.type = fmt::format("|S{}", std::max<std::int64_t>(1, longest[each]));
      } else if (rows == 0 || longest[each] == std::max<std::int64_t>(1, shortest[each])) {
        column.shape[0] = rows == 0 ? 3 : longest[each];  // No rows may be no points.
      } else {
        header.left_out.push_back(column.name);
        columns.erase(columns.begin() + index);
        values_.erase(values_.begin() + index);
      }
    }
  }

  std::vector<std::string> paths_;
  ParquetProcesses arrow_;
  std::vector<Values> values_;  // One for each column.
  std::vector<Group> groups_;
  RowRanges ranges_;
};

}  // namespace

std::shared_ptr<const TableReader> open_parquet(Job& job, const Location& location) {
  check_has_no_part(location);
  return std::make_shared<ParquetTable>(job, location.paths);
}

}  // namespace epocharray::dataflow
