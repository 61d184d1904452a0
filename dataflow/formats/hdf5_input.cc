#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cstring>

#include "dataflow/formats/astropy.h"
#include "dataflow/formats/hdf5.h"
#include "dataflow/formats/hdf5_dataset.h"
#include "dataflow/formats/snapshot.h"
#include "dataflow/formats/snapshot_ids.h"
#include "dataflow/formats/snapshot_kinds.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/column_names.h"
#include "dataflow/tables/combine.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

using namespace hdf5;

constexpr char kAllKinds[] = "all";
/// astropy describes the columns of the dataset NAME in a dataset whose name is NAME with this
/// suffix.
constexpr char kAstropySuffix[] = ".__table_column_meta__";
/// Without that dataset, it saves our header as an attribute.
constexpr char kAstropysAttribute[] = "EPOCHARR";
/// So begins an attribute of a dataset that has a length, and no values.
constexpr char kNetcdfDimension[] = "This is a netCDF dimension but not a netCDF variable";
constexpr std::uint64_t kMaxDescriptionBytes = 16 << 20;

/// The recorded name no longer counts once the dataset has been renamed.
std::string column_name(hid_t group, const std::string& dataset) {
  const std::string recorded = text_attribute(group, dataset, kNameAttribute);
  const std::string plain = without_slashes(recorded);
  const bool fits = !plain.empty() && dataset.starts_with(plain) &&
                    dataset.find_first_not_of('_', plain.size()) == std::string::npos;
  return fits ? recorded : dataset;
}

std::string path_in(const std::string& group, const std::string& name) {
  return group.empty() ? name : fmt::format("{}/{}", group, name);
}

class Hdf5Reader : public TableReader {
 public:
  Hdf5Reader(Handle file, const std::string& path, const std::string& part,
             const Snapshot& snapshot, std::shared_ptr<Windows> windows,
             const std::vector<std::string>& key_columns)
      : file_(std::move(file)), path_(path), windows_(std::move(windows)) {
    origin = part.empty() ? path : path + ":" + part;
    const Handle object = open_object(part);
    if (H5Iget_type(*object) == H5I_GROUP) {
      // Among particles, a dataset of another length is a sign of damage.
      if (type_of(part) == SIZE_MAX) find_key_rows(*object, part, key_columns);
      add_group(*object, part);
    } else {
      add(Dataset(*file_, path, part, windows_->threads()), part, "");
      if (columns.empty()) {
        throw UsageError(origin + ": it is a scalar, or its values have no fixed size");
      }
    }
    if (const double mass = snapshot.common_mass(part);
        mass > 0 && std::ranges::none_of(columns, [](const Column& column) {
          return usual_name(column.name) == kMasses;
        })) {
      common_mass_ = mass;
      columns.push_back({kMasses, "<f8"});
    }
    if (std::ranges::any_of(datasets_, &Dataset::has_open_end)) snapshot.check_has_all(part, *this);
    snapshot.annotate(part, *this);
    if (type_of(part) != SIZE_MAX) snapshot_file = path;
    decode_annotations(text_attribute(*file_, "/", kHeaderAttribute), *this);
    astropys_.annotate(*this);
    forget_what_differs_in_stack(astropys_history_, header);
    // The column of a single dataset has no name that could tell this later.
    if (header.box && columns[0].name.empty() &&
        is_named_motion(part.substr(part.rfind('/') + 1))) {
      header.box.reset();
      header.box_doubt =
          fmt::format("'{}' does not seem to hold positions in its file's box", part);
    }
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    const std::uint64_t bytes = row_bytes(columns), count = into.size() / bytes;
    std::vector<bool> is_needed;
    Windows::Need need;
    for (auto flags = wanted.begin(); const Dataset& dataset : datasets_) {
      const auto first_flag = std::exchange(flags, flags + std::ssize(dataset.columns()));
      is_needed.push_back(std::find(first_flag, flags, true) != flags);
      if (is_needed.back()) dataset.add_need(need);
    }
    const Windows::Grant windows = windows_->grant(need, origin);
    const auto read_locked = [&](const Dataset& dataset, std::span<std::byte> values) {
      const auto held = lock();
      dataset.read(first_row, values, windows);
    };
    std::vector<std::byte> values;
    std::uint64_t offset = 0;
    for (auto needed = is_needed.begin(); const Dataset& dataset : datasets_) {
      const std::uint64_t value_bytes = row_bytes(dataset.columns());
      if (*needed++) {
        if (value_bytes == bytes) return read_locked(dataset, into);
        values.resize(count * value_bytes);
        read_locked(dataset, values);
        interleave(values, value_bytes, offset, into);
      }
      offset += value_bytes;
    }
    if (common_mass_ > 0) {
      const std::vector<double> masses(count, common_mass_);
      interleave(std::as_bytes(std::span(masses)), sizeof(double), offset, into);
    }
  }

 private:
  Handle open_object(const std::string& name) const {
    const hid_t object = H5Oopen(*file_, ("/" + name).c_str(), H5P_DEFAULT);
    if (object >= 0) return Handle(object);
    if (H5Lexists(*file_, ("/" + name).c_str(), H5P_DEFAULT) > 0) {
      throw UsageError(fmt::format("{}: '{}' is a link to something that is missing", path_, name));
    }
    throw UsageError(fmt::format("{}: it has no '{}'; at its top are: {}", path_, name,
                                 fmt::join(names_in(*file_), ", ")));
  }

  /// Sets `key_rows_` if the group has some of those datasets, and they are equally long.
  void find_key_rows(hid_t group, const std::string& part, const std::vector<std::string>& keys) {
    Columns names;
    for (const std::string& name : names_in(group)) names.push_back({name});
    std::set<std::uint64_t> lengths;
    for (const std::string& key : keys) {
      const std::optional<std::size_t> index = find_column(names, key);
      if (!index) continue;
      const std::string name = path_in(part, names[*index].name);
      if (H5Iget_type(*open_object(name)) != H5I_DATASET) continue;
      if (const Dataset dataset(*file_, path_, name); !dataset.columns().empty())
        lengths.insert(dataset.rows());
    }
    if (lengths.size() == 1) key_rows_ = *lengths.begin();
  }

  void add_group(hid_t group, const std::string& part) {
    std::vector<std::string> names = names_in(group);
    std::erase_if(names, [&](const std::string& name) {
      return name.ends_with(kAstropySuffix) ||
             text_attribute(group, name, "NAME").starts_with(kNetcdfDimension);
    });
    for (const std::string& name : names) {
      const std::string full_name = path_in(part, name);
      if (const Handle object = open_object(full_name); H5Iget_type(*object) != H5I_DATASET) {
        // A group that has only attributes, such as a run's settings, is no part of the table.
        if (H5Iget_type(*object) == H5I_GROUP && !names_in(*object).empty())
          header.left_out.push_back(name);
        continue;
      }
      Dataset dataset(*file_, path_, full_name, windows_->threads());
      // That is how a plain array is exported, and how other programs store a table of records.
      const bool stands_alone = names.size() == 1 && !dataset.columns().empty() &&
                                (name == "data" || !dataset.columns()[0].name.empty());
      add(std::move(dataset), full_name, stands_alone ? "" : column_name(group, name));
    }
    if (columns.empty()) {
      throw UsageError(
          fmt::format("{}: no dataset here makes rows; choose a part, as in {}:NAME, "
                      "from: {}",
                      origin, path_, fmt::join(names, ", ")));
    }
  }

  /// The YAML with which astropy describes that dataset, or nothing.
  std::string astropy_description(const std::string& name) const {
    const std::string other = "/" + name + kAstropySuffix;
    if (H5Lexists(*file_, other.c_str(), H5P_DEFAULT) <= 0) return "";
    const Dataset lines(*file_, path_, other);
    const std::uint64_t width = row_bytes(lines.columns());
    if (width == 0 || lines.rows() > kMaxDescriptionBytes / width) return "";
    std::string padded(lines.rows() * width, '\0'), text;
    lines.read(0, std::as_writable_bytes(std::span(padded)));
    for (std::size_t at = 0; at < padded.size(); at += width) {
      text.append(padded, at, strnlen(&padded[at], width)) += '\n';
    }
    return text;
  }

  /// Without a description, astropy keeps a table's keywords as attributes.
  AstropyDescription astropys_attributes(const std::string& name) const {
    AstropyDescription found;
    found.annotations = text_attribute(*file_, name, kAstropysAttribute);
    if (has_attribute(*file_, name.c_str(), "BOXSIZE")) {
      const std::vector<double> sizes = numbers_attribute(*file_, name, "BOXSIZE");
      found.box_size = sizes.size() == 1 ? sizes[0] : NAN;
    }
    return found;
  }

  void add(Dataset dataset, const std::string& name, const std::string& prefix) {
    const auto qualified = [&](const std::string& member) {
      return prefix + (prefix.empty() || member.empty() ? "" : ".") + member;
    };
    if (dataset.columns().empty() || (key_rows_ && dataset.rows() != *key_rows_))
      return header.left_out.push_back(prefix);
    if (!columns.empty() && dataset.rows() != rows) {
      throw UsageError(
          fmt::format("{}: '{}' has {} rows, but '{}' has {}; choose one, as in {}:NAME, or name "
                      "columns of one length",
                      origin, columns[0].name, rows, prefix, dataset.rows(), path_));
    }
    rows = dataset.rows();
    Columns added = dataset.columns();
    const std::string description = astropy_description(name);
    const AstropyDescription described(description, origin);
    described.give_units(added);
    if (prefix.empty()) {
      astropys_ = description.empty() ? astropys_attributes(name) : described;
      astropys_history_ = texts_attribute(*file_, name, "HISTORY");
      astropys_history_.push_back(description);
    }
    Windows::Need need;
    dataset.add_need(need);
    const auto refusal = dataset.refusal() ? dataset.refusal() : windows_->refusal(need, origin);
    for (const Column& column : added) {
      columns.emplace_back(column).name = qualified(column.name);
      if (refusal) unreadable[columns.back().name] = *refusal;
    }
    for (const std::string& member : dataset.left_out())
      header.left_out.push_back(qualified(member));
    files.insert(dataset.files().begin(), dataset.files().end());
    datasets_.push_back(std::move(dataset));
  }

  Handle file_;
  std::string path_;
  std::shared_ptr<Windows> windows_;
  std::vector<Dataset> datasets_;
  std::optional<std::uint64_t> key_rows_;  // If set, datasets of another length are left out.
  AstropyDescription astropys_;
  std::vector<std::string> astropys_history_;
  double common_mass_ = 0;  // If above 0, it is the last column.
};

std::shared_ptr<const TableReader> open_one(const std::string& part,
                                            const std::shared_ptr<Windows>& windows, bool is_alone,
                                            const std::string& path,
                                            const std::vector<std::string>& key_columns = {}) {
  const auto held = lock();
  Handle file = open_for_reading(path);
  const Snapshot snapshot(*file);
  if (!is_alone && snapshot.is_elsewhere(part)) return nullptr;
  return std::make_shared<Hdf5Reader>(std::move(file), path, part, snapshot, windows, key_columns);
}

/// "PartType1,PartType4" names several kinds. An empty part stands for the collisionless kinds, or
/// for all kinds if none is collisionless.
std::vector<std::string> parts_named(std::string part, const KindsOfFiles& known) {
  part.erase(0, part.find_first_not_of('/'));
  part.erase(part.find_last_not_of('/') + 1);
  std::vector<std::string> groups = known.groups;
  if (part == kAllKinds && !groups.empty()) return groups;
  if (part.empty() && !groups.empty())
    return known.collisionless_groups.empty() ? groups : known.collisionless_groups;
  groups = absl::StrSplit(part, ',');
  if (!std::ranges::all_of(groups, is_kind)) return {part};
  std::ranges::sort(groups, {}, type_of);
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  return groups;
}

/// An output of ours may record a kind's softening where the codes have no place for it.
ParticleKind kind_of(const std::string& part, const TableReader& table, const KindsOfFiles& known) {
  const auto type = static_cast<int>(type_of(part));
  const auto recorded = std::ranges::find(table.header.kinds, type, &ParticleKind::type);
  ParticleKind kind = known.kind(type);
  // `nbody` leaves no length in the header that it did not use, so another one is the user's edit.
  if (recorded != table.header.kinds.end() && !(table.header.run && kind.softening > 0)) {
    kind.softening = recorded->softening;
    kind.max_physical_softening = recorded->max_physical_softening;
    kind.softening_doubt = recorded->softening_doubt;
  }
  if (recorded == table.header.kinds.end() && !table.header.kinds.empty() && kind.softening == 0 &&
      table.header.run)
    kind.softening_doubt = "it was added after nbody had written the file";
  return kind;
}

/// Fills in `pieces` if the files are those of one snapshot or catalogue.
std::shared_ptr<const TableReader> open_parts(const Location& location,
                                              const std::shared_ptr<Windows>& windows,
                                              Pieces& pieces) {
  const auto held = lock();
  const std::string& first = location.paths[0];
  const Handle file = open_for_reading(first);
  const Snapshot snapshot(*file);
  const std::vector<std::string> paths =
      location.paths.size() == 1 ? snapshot.files(first) : location.paths;
  const KindsOfFiles known(paths);
  const std::vector<std::string> parts = parts_named(location.part, known);
  std::vector<std::shared_ptr<const TableReader>> tables;
  std::vector<ParticleKind> kinds;
  std::vector<std::string> taken;
  std::vector<std::vector<std::string>> copies;
  if (paths.size() > 1 && snapshot.is_counted()) {
    copies = equal_files(paths);
    pieces = {paths, parts, [windows](const std::string& part, const std::string& path) {
                return open_one(part, windows, false, path);
              }};
    pieces.are_one_whole = snapshot.is_piece();
  }
  for (const std::string& part : parts) {
    auto table = concatenate(
        windows->threads(), paths,
        [=, is_alone = paths.size() == 1, keys = location.key_columns](const std::string& path) {
          return open_one(part, windows, is_alone, path, keys);
        });
    snapshot.check_is_whole(part, *table, paths);
    pieces.rows.push_back(table->rows);
    for (const std::vector<std::string>& same : copies) {
      // Files without rows may well be the same.
      if (const auto copy = open_one(part, windows, false, same[0]); !copy || copy->rows == 0)
        continue;
      throw UsageError(
          fmt::format("{} and {} are the same, so their rows would count twice. Put the missing "
                      "file in place of the copy",
                      same[0], same[1]));
    }
    if (type_of(part) == SIZE_MAX) return table;
    // AREPO's tracers are a kind without coordinates.
    if (parts.size() > 1 && !find_column(table->columns, kCoordinates)) continue;
    kinds.push_back(kind_of(part, *table, known));
    taken.push_back(group_of(kinds.back().type));
    tables.push_back(std::move(table));
  }
  if (tables.empty()) throw UsageError(first + ": none of its kinds of particle has Coordinates");
  TableHeader header = tables[0]->header;
  header.kinds = std::move(kinds);
  // An output of ours records the kinds that its own input had, and it has not.
  add_new_names(known.groups, header.other_particles);
  for (const std::string& name : taken) std::erase(header.other_particles, name);
  std::string origin = tables[0]->origin;
  if (tables.size() > 1) {
    origin = fmt::format("{}:{}", paths[0], fmt::join(taken, ","));
    if (paths.size() > 1) origin += fmt::format(" and {} more files", paths.size() - 1);
  }
  return stack_kinds(std::move(origin), std::move(header), std::move(tables));
}

/// Gives the windows' memory back after the last read of each phase.
class WindowedTable : public TableReader {
 public:
  WindowedTable(Job& job, const Location& location)
      : windows_(std::make_shared<Windows>(&job, job.threads())),
        table_(open_parts(location, windows_, pieces_)),
        checks_ids_(location.checks_contents) {
    TableReader::operator=(*table_);
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    table_->read(wanted, first_row, into);
  }
  void check_unchanged() const override { windows_->release(); }
  void compare_pieces(Job* job) const override {
    check_rows_differ(job, pieces_, *windows_, job != nullptr ? Order::any : Order::same);
    if (checks_ids_) check_ids_differ(job, pieces_, *windows_);
  }

 private:
  std::shared_ptr<Windows> windows_;
  Pieces pieces_;
  std::shared_ptr<const TableReader> table_;
  bool checks_ids_;
};

}  // namespace

std::shared_ptr<const TableReader> open_hdf5(Job& job, const Location& location) {
  return std::make_shared<WindowedTable>(job, location);
}

std::shared_ptr<const TableReader> open_hdf5_alone(const Location& location, int threads) {
  const auto windows = std::make_shared<Windows>(nullptr, threads);
  Pieces pieces;
  auto table = open_parts(location, windows, pieces);
  check_rows_differ(nullptr, pieces, *windows, Order::any);
  check_ids_differ(nullptr, pieces, *windows);
  return table;
}

}  // namespace epocharray::dataflow
