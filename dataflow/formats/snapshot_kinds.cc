#include "dataflow/formats/snapshot_kinds.h"

#include <fmt/format.h>

#include <cstring>

#include "dataflow/formats/snapshot.h"
#include "dataflow/tables/combine.h"
#include "dataflow/tables/numbers.h"

namespace epocharray::dataflow::hdf5 {
namespace {

constexpr std::uint64_t kBytesPerRead = 1 << 20;

std::optional<std::size_t> find_like(const Columns& columns, const Column& like) {
  auto found = std::ranges::find(columns, like.name, &Column::name);
  if (found == columns.end()) {
    found = std::ranges::find_if(columns, [&](const Column& column) {
      return usual_name(column.name) == usual_name(like.name);
    });
  }
  if (found == columns.end() || found->shape != like.shape) return std::nullopt;
  return found - columns.begin();
}

/// Returns false if the wider type does not hold the value exactly.
using Widen = bool (*)(const std::byte* from, std::byte* to);

/// Null for a type that holds no numbers.
template <class Wide>
Widen widener_to(const std::string& type) {
  return for_number_type(type, []<class Type>(Type) -> Widen {
    return [](const std::byte* from, std::byte* to) {
      const auto value = Type::load(from);
      // NOLINTNEXTLINE(bugprone-signed-char-misuse): an int8 is a number here.
      const auto wide = static_cast<Wide>(value);
      std::memcpy(to, &wide, sizeof(wide));
      return std::is_floating_point_v<decltype(value)> ||
             static_cast<long double>(wide) == static_cast<long double>(value);
    };
  });
}

/// `wide` is a result of `common_type`.
Widen widener_of(const std::string& type, const std::string& wide) {
  return wide[1] == 'f'   ? widener_to<double>(type)
         : wide[1] == 'u' ? widener_to<std::uint64_t>(type)
                          : widener_to<std::int64_t>(type);
}

/// A type for the values of both types, or an empty string.
std::string common_type(const std::string& a, const std::string& b) {
  if (a == b) return a;
  if (!widener_to<double>(a) || !widener_to<double>(b)) return "";
  return a[1] == 'f' || b[1] == 'f' ? "<f8" : a[1] == 'u' && b[1] == 'u' ? "<u8" : "<i8";
}

bool has_masses(hid_t file, const std::string& group) {
  const hid_t opened = H5Gopen2(file, group.c_str(), H5P_DEFAULT);
  return opened >= 0 && std::ranges::count(names_in(*Handle(opened)), kMasses, usual_name) > 0;
}

class Stack : public TableReader {
 public:
  Stack(std::string name, TableHeader with_kinds,
        std::vector<std::shared_ptr<const TableReader>> tables) {
    origin = std::move(name);
    header = std::move(with_kinds);
    kind_tables = std::move(tables);
    snapshot_file = kind_tables[0]->snapshot_file;
    for (std::size_t i = 0; i < kind_tables.size(); ++i) {
      const TableReader& table = *kind_tables[i];
      if (i > 0) merge_header_of(table);
      header.kinds[i].first_row = ranges_.rows();
      header.kinds[i].rows = table.rows;
      ranges_.add(table.rows);
      files.insert(table.files.begin(), table.files.end());
      files_without_rows.insert(table.files_without_rows.begin(), table.files_without_rows.end());
      unreadable.insert(table.unreadable.begin(), table.unreadable.end());
    }
    rows = ranges_.rows();
    if (kind_tables.size() > 1) {
      choose_columns();
    } else {
      columns = kind_tables[0]->columns;
    }
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    if (kind_tables.size() == 1) return kind_tables[0]->read(wanted, first_row, into);
    const std::uint64_t bytes = row_bytes(columns);
    ranges_.read(
        first_row, bytes, into,
        [&](std::size_t kind, std::uint64_t first, std::span<std::byte> part) {
          const std::uint64_t step = kBytesPerRead / row_bytes(kind_tables[kind]->columns) + 1;
          for (std::uint64_t done = 0, count = part.size() / bytes; done < count; done += step) {
            read_kind(wanted, kind, first + done,
                      part.subspan(done * bytes, std::min(step, count - done) * bytes));
          }
        });
  }

 private:
  /// Two kinds may come from different files, whose headers have not met before.
  void merge_header_of(const TableReader& kind) {
    TableHeader theirs = kind.header;
    theirs.kinds = header.kinds;
    for (const ParticleKind& taken : header.kinds)
      std::erase(theirs.other_particles, group_of(taken.type));
    add_new_names(theirs.other_particles, header.other_particles);
    theirs.other_particles = header.other_particles;
    merge_header(kind.origin, std::move(theirs), *this);
  }

  void choose_columns() {
    header.left_out.clear();
    for (const Column& column : kind_tables[0]->columns) add_if_shared(column);
    for (std::size_t kind = 0; kind < kind_tables.size(); ++kind) {
      std::vector<std::string> names = kind_tables[kind]->header.left_out;
      for (const Column& column : kind_tables[kind]->columns) {
        if (!find_like(columns, column)) names.push_back(column.name);
      }
      for (const std::string& name : names) {
        header.left_out.push_back(fmt::format("{}/{}", group_of(header.kinds[kind].type), name));
      }
    }
    if (!find_column(columns, kTypeColumn)) columns.push_back({kTypeColumn, "|u1"});
  }

  void add_if_shared(Column column) {
    std::vector<std::size_t> indices;
    for (const auto& table : kind_tables) {
      const std::optional<std::size_t> index = find_like(table->columns, column);
      if (!index) return;
      const Column& other = table->columns[*index];
      column.type = common_type(column.type, other.type);
      if (column.type.empty()) return;
      if (other.unit != column.unit) column.unit = Column::kMixedUnits;
      if (other.name != column.name) column.name = usual_name(column.name);
      if (!column.null) column.null = other.null;
      indices.push_back(*index);
    }
    if (column.type[1] == 'f') column.null.reset();
    if (find_column(columns, column.name)) return;
    columns.push_back(std::move(column));
    sources_.push_back(std::move(indices));
  }

  void read_kind(const Wanted& wanted, std::size_t kind, std::uint64_t first,
                 std::span<std::byte> into) const {
    const Columns& theirs = kind_tables[kind]->columns;
    const std::uint64_t bytes = row_bytes(columns), count = into.size() / bytes,
                        their_bytes = row_bytes(theirs);
    Wanted needed(theirs.size());
    for (std::size_t i = 0; i < sources_.size(); ++i) needed[sources_[i][kind]] = wanted[i];
    std::vector<std::byte> source(count * their_bytes);
    kind_tables[kind]->read(needed, first, source);
    for (std::size_t i = 0; i < sources_.size(); ++i) {
      if (!wanted[i]) continue;
      const Column& column = theirs[sources_[i][kind]];
      const Widen widen =
          column.type == columns[i].type ? nullptr : widener_of(column.type, columns[i].type);
      const std::uint64_t value_bytes = column.bytes(), element = column.element_bytes();
      const std::byte* from = &source[offset_of(theirs, sources_[i][kind])];
      std::byte* to = &into[offset_of(columns, i)];
      const bool has_other_null =
          column.null != columns[i].null && (column.type[1] == 'i' || column.type[1] == 'u');
      for (std::uint64_t row = 0; row < count; ++row, from += their_bytes, to += bytes) {
        if (!widen) std::memcpy(to, from, value_bytes);
        for (std::uint64_t j = 0; (widen || has_other_null) && j * element < value_bytes; ++j) {
          const std::byte* own = from + j * element;
          std::byte* joined = to + j * (widen ? 8 : element);
          if ((!widen || widen(own, joined)) &&
              (!has_other_null || join_null(column, own, columns[i], joined)))
            continue;
          throw UsageError(fmt::format(
              "{}: row {} of '{}' can't be joined exactly with the other kinds' values, which have "
              "another type or null value. Make those the same, or read one kind at a time",
              kind_tables[kind]->origin, first + row, column.name));
        }
      }
    }
    if (columns.size() == sources_.size()) return;
    for (std::uint64_t row = 1; row <= count; ++row)
      into[row * bytes - 1] = std::byte(header.kinds[kind].type);
  }

  RowRanges ranges_;
  /// For each column but the last, kTypeColumn: its index in each kind's table.
  std::vector<std::vector<std::size_t>> sources_;
};

}  // namespace

KindsOfFiles::KindsOfFiles(const std::vector<std::string>& paths) {
  std::map<std::string, std::pair<std::string, std::string>> first_value_and_path;
  for (const std::string& path : paths) {
    const Handle file = open_for_reading(path);
    const Snapshot snapshot(*file);
    if (paths.size() > 1 && snapshot.is_piece()) {
      for (const auto& [name, value] : snapshot.signs_of_run()) {
        const auto& first = first_value_and_path.try_emplace(name, value, path).first->second;
        if (value == first.first) continue;
        throw UsageError(fmt::format(
            "{}: its {} is {}, but that of {} is {}. Is one of them a piece of another run?", path,
            name, value, first.second, first.first));
      }
    }
    std::vector<std::string> described = snapshot.groups();
    add_new_names(described, groups);
    add_new_names(snapshot.collisionless_groups(), collisionless_groups);
    for (const std::string& name : names_in(*file)) {  // The header may count no particles.
      if (is_kind(name) && (paths.size() == 1 || !snapshot.is_elsewhere(name)))
        add_new_names({name}, described);
    }
    for (const std::string& group : described) {
      ParticleKind kind = snapshot.kind(static_cast<int>(type_of(group)));
      if (has_masses(*file, group)) kind.common_mass = 0;
      add(kind, snapshot.is_piece());
    }
  }
  std::ranges::sort(groups, {}, type_of);
  std::ranges::sort(collisionless_groups, {}, type_of);
}

void KindsOfFiles::add(const ParticleKind& kind, bool is_from_piece) {
  const auto [place, is_first] = kinds_.emplace(kind.type, kind);
  if (is_first) return;
  ParticleKind& all = place->second;
  if (kind.common_mass != all.common_mass) all.common_mass = 0;
  if (all.softening_doubt.empty()) all.softening_doubt = kind.softening_doubt;
  if (is_from_piece && kind.softening == 0) return;  // The first piece speaks for it.
  if (kind.softening != all.softening ||
      kind.max_physical_softening != all.max_physical_softening) {
    all.softening_doubt = "the joined files differ in it";
    all.softening = std::max(all.softening, kind.softening);
  }
}

ParticleKind KindsOfFiles::kind(int type) const {
  const auto found = kinds_.find(type);
  return found == kinds_.end() ? ParticleKind{.type = type} : found->second;
}

std::shared_ptr<const TableReader> stack_kinds(
    std::string origin, TableHeader header,
    std::vector<std::shared_ptr<const TableReader>> tables) {
  return std::make_shared<Stack>(std::move(origin), std::move(header), std::move(tables));
}

}  // namespace epocharray::dataflow::hdf5
