#include "dataflow/tables/combine.h"

#include <fmt/format.h>

#include <cstring>
#include <limits>

#include "dataflow/tables/dtype.h"
#include "dataflow/tables/numbers.h"
#include "dataflow/tables/recent.h"
#include "dataflow/tables/units.h"

namespace epocharray::dataflow {
namespace {

bool is_text(const Column& column) { return column.type[1] == 'S' || column.type[1] == 'U'; }

/// Text may differ in width, since writers make it as wide as each file's longest value.
bool can_be_joined(const Columns& some, const Columns& others) {
  return std::ranges::equal(some, others, [](const Column& a, const Column& b) {
    const bool are_alike = is_text(a) ? b.type.starts_with(a.type.substr(0, 2)) : a.type == b.type;
    return a.name == b.name && are_alike && a.shape == b.shape && a.fields == b.fields;
  });
}

bool is_no_wider(const Column& a, const Column& b) {
  return a.element_bytes() <= b.element_bytes();
}

/// Reads rows of `file` as rows of `columns`, whose text may be wider.
void read_padded(const TableReader& file, const Columns& columns, const TableReader::Wanted& wanted,
                 std::uint64_t first_row, std::span<std::byte> into) {
  const std::uint64_t narrow = row_bytes(file.columns), wide = row_bytes(columns);
  if (narrow == wide) return file.read(wanted, first_row, into);
  const std::uint64_t count = into.size() / wide;
  std::vector<std::byte> source(count * narrow);
  file.read(wanted, first_row, source);
  std::ranges::fill(into, std::byte{0});
  std::uint64_t from = 0, to = 0;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const std::uint64_t bytes = file.columns[index].element_bytes();
    for (const std::uint64_t end = to + columns[index].bytes(); to < end;
         to += columns[index].element_bytes(), from += bytes) {
      for (std::uint64_t row = 0; wanted[index] && row < count; ++row)
        std::memcpy(&into[row * wide + to], source.data() + row * narrow + from, bytes);
    }
  }
}

void merge_unit(const Column& part, Column& whole) {
  if (conversion_factor(part.unit, whole.unit) != 1) whole.unit = Column::kMixedUnits;
  whole.needs_unit |= part.needs_unit;
}

/// The null of one file, such as astropy's 999999, may well be a true value in another. The least
/// number of a signed type hardly is.
void merge_null(const Column& part, Column& whole) {
  if (part.null == whole.null) return;
  if (whole.type[1] == 'i' && whole.element_bytes() <= sizeof(std::int64_t)) {
    whole.null = INT64_MIN >> (64 - 8 * whole.element_bytes());
  } else if (!whole.null) {
    whole.null = part.null;
  }
}

/// Gives `rows`, which `read_padded` has read from `file`, the nulls of `columns`.
void join_nulls(const TableReader& file, const Columns& columns, const TableReader::Wanted& wanted,
                std::uint64_t first_row, std::span<std::byte> rows) {
  const std::uint64_t bytes = row_bytes(columns);
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const Column &own = file.columns[index], &joined = columns[index];
    const bool is_integer = own.type[1] == 'i' || own.type[1] == 'u';
    if (!wanted[index] || own.null == joined.null || !is_integer) continue;
    const std::uint64_t begin = offset_of(columns, index), end = begin + own.bytes(),
                        step = own.element_bytes();
    for (std::uint64_t row = 0; row * bytes < rows.size(); ++row) {
      for (std::uint64_t at = begin; at < end; at += step) {
        std::byte* const value = &rows[row * bytes + at];
        if (join_null(own, value, joined, value)) continue;
        throw UsageError(fmt::format(
            "{}: row {} has {} in '{}', which stands for a missing value in the joined files. Give "
            "them all the same null value",
            file.origin, first_row + row, joined.null.value_or(0), own.name));
      }
    }
  }
}

class Concatenation : public TableReader {
 public:
  Concatenation(std::vector<std::string> paths, OpenOne open, const SeeOne& see,
                std::size_t open_files)
      : paths_(std::move(paths)), open_(std::move(open)), opened_(open_files) {
    for (const std::string& path : paths_) {
      const auto file = open_(path);
      ranges_.add(file ? file->rows : 0);
      if (!file) {
        files_without_rows.insert(path);
        continue;
      }
      if (see) see(path, *file);
      adopt_columns(*file);
      files.insert(file->files.begin(), file->files.end());
      unreadable.insert(file->unreadable.begin(), file->unreadable.end());
    }
    if (columns.empty()) throw UsageError(paths_[0] + ": none of these files has that part");
    origin += fmt::format(" and {} more files", paths_.size() - 1);
    rows = ranges_.rows();
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    ranges_.read(first_row, row_bytes(columns), into,
                 [&](std::size_t range, std::uint64_t first, std::span<std::byte> part) {
                   const auto file = opened_.get(range, [&] { return reopen(range); });
                   read_padded(*file, columns, wanted, first, part);
                   join_nulls(*file, columns, wanted, first, part);
                 });
  }

 private:
  void adopt_columns(const TableReader& file) {
    if (columns.empty()) {
      origin = file.origin;
      columns = file.columns;
      header = file.header;
      snapshot_file = file.snapshot_file;
    } else if (!can_be_joined(file.columns, columns)) {
      throw UsageError(fmt::format("{}: its rows are {}, but those of {} are {}", file.origin,
                                   record_type_of(file.columns), origin, record_type_of(columns)));
    }
    for (std::size_t index = 0; index < columns.size(); ++index) {
      if (!is_no_wider(file.columns[index], columns[index]))
        columns[index].type = file.columns[index].type;
      merge_unit(file.columns[index], columns[index]);
      merge_null(file.columns[index], columns[index]);
    }
    merge_header(file.origin, file.header, *this);
  }

  std::shared_ptr<const TableReader> reopen(std::size_t range) const {
    auto file = open_(paths_[range]);
    if (!file || !can_be_joined(file->columns, columns) ||
        !std::ranges::equal(file->columns, columns, is_no_wider) ||
        file->rows != ranges_.rows_of(range)) {
      throw UsageError(paths_[range] + ": the file changed while it was being read");
    }
    return file;
  }

  std::vector<std::string> paths_;
  OpenOne open_;
  RowRanges ranges_;
  mutable Recent<TableReader> opened_;
};

class Selection : public TableReader {
 public:
  Selection(std::shared_ptr<const TableReader> whole, const std::vector<std::string>& names)
      : whole_(std::move(whole)), wanted_(whole_->columns.size()) {
    origin = whole_->origin;
    rows = whole_->rows;
    header = whole_->header;
    header.left_out.clear();  // Like the other columns that the user has not named.
    first_text = whole_->first_text;
    text_among_numbers = whole_->text_among_numbers;
    last_empty_rows = whole_->last_empty_rows;
    place_of_doubtful_names = whole_->place_of_doubtful_names;
    snapshot_file = whole_->snapshot_file;
    for (const std::string& name : names) {
      const std::size_t index = column_named(*whole_, name);
      if (wanted_[index]) throw UsageError(fmt::format("the column '{}' is named twice", name));
      take(index);
    }
    for (std::size_t named = 0; named < names.size(); ++named) {
      const std::optional<std::size_t> mask = mask_of(whole_->columns, columns[named]);
      if (mask && !wanted_[*mask]) take(*mask);
    }
  }

  void read(const Wanted&, std::uint64_t first_row, std::span<std::byte> into) const override {
    const std::uint64_t narrow = row_bytes(columns), wide = row_bytes(whole_->columns);
    const std::uint64_t count = into.size() / narrow, step = kBytesPerRead / wide + 1;
    std::vector<std::byte> source;
    for (std::uint64_t done = 0; done < count; done += step) {
      source.resize(std::min(step, count - done) * wide);
      whole_->read(wanted_, first_row + done, source);
      for (std::size_t index = 0; index < columns.size(); ++index) {
        const std::uint64_t bytes = columns[index].bytes();
        std::byte* to = &into[done * narrow + offset_of(columns, index)];
        for (std::size_t from = offsets_[index]; from < source.size(); from += wide, to += narrow) {
          std::memcpy(to, &source[from], bytes);
        }
      }
    }
  }

  void check_unchanged() const override { whole_->check_unchanged(); }

 private:
  static constexpr std::uint64_t kBytesPerRead = 1 << 20;

  void take(std::size_t index) {
    wanted_[index] = true;
    columns.push_back(whole_->columns[index]);
    offsets_.push_back(offset_of(whole_->columns, index));
  }

  std::shared_ptr<const TableReader> whole_;
  Wanted wanted_;
  std::vector<std::uint64_t> offsets_;
};

}  // namespace

void RowRanges::read(std::uint64_t first_row, std::uint64_t row_bytes, std::span<std::byte> into,
                     const Read& read_range) const {
  while (!into.empty()) {
    const std::size_t range = std::ranges::upper_bound(starts_, first_row) - starts_.begin() - 1;
    const std::uint64_t count = std::min(starts_[range + 1] - first_row, into.size() / row_bytes);
    read_range(range, first_row - starts_[range], into.first(count * row_bytes));
    into = into.subspan(count * row_bytes);
    first_row += count;
  }
}

namespace {

/// The outputs of several runs may be joined, but then no single softening may be taken for all.
void merge_runs(const std::optional<RunRecord>& part, TableHeader& whole) {
  if (part == whole.run) return;
  const RunRecord a = part.value_or(RunRecord()), b = whole.run.value_or(RunRecord());
  if (a.softening != b.softening || a.kernel != b.kernel) {
    std::set<double> lengths(whole.lost_softening.begin(), whole.lost_softening.end());
    lengths.insert({a.softening, b.softening});
    for (const ParticleKind& kind : whole.kinds) lengths.insert(kind.softening);
    lengths.erase(0);
    whole.lost_softening.assign(lengths.begin(), lengths.end());
  }
  if (!part || !whole.run) return whole.run.reset();
  whole.run->accuracy = std::min(a.accuracy, b.accuracy);
  whole.run->step_accuracy = std::min(a.step_accuracy, b.step_accuracy);
}

}  // namespace

void merge_header(const std::string& origin, TableHeader header, TableReader& whole) {
  add_new_names(header.left_out, whole.header.left_out);
  whole.header.has_unread_names |= header.has_unread_names;
  merge_runs(header.run, whole.header);
  header.run = whole.header.run;
  if (header.lost_softening.empty()) header.lost_softening = whole.header.lost_softening;
  header.left_out = whole.header.left_out;
  header.has_unread_names = whole.header.has_unread_names;
  std::erase_if(whole.header.settings, [&](const auto& setting) {
    return std::ranges::find(header.settings, setting) == header.settings.end();
  });
  header.settings = whole.header.settings;
  if (header != whole.header) {
    throw UsageError(fmt::format("{}: its header has another box, time or G than that of {}",
                                 origin, whole.origin));
  }
}

bool join_null(const Column& own, const std::byte* from, const Column& joined, std::byte* to) {
  const auto load = for_number_type(own.type, []<class Type>(Type) {
    // NOLINTNEXTLINE(bugprone-signed-char-misuse): an int8 is a number here.
    return +[](const std::byte* at) { return static_cast<std::int64_t>(Type::load(at)); };
  });
  if (load == nullptr) return false;
  if (const std::int64_t value = load(from); value != own.null) return value != joined.null;
  const double nan = std::numeric_limits<double>::quiet_NaN();
  if (joined.null) {
    std::memcpy(to, &*joined.null, joined.element_bytes());
  } else {
    std::memcpy(to, &nan, sizeof nan);
  }
  if (joined.type[0] == '>') std::reverse(to, to + joined.element_bytes());
  return true;
}

void merge_annotations(const TableReader& file, TableReader& whole) {
  merge_header(file.origin, file.header, whole);
  for (std::size_t index = 0; index < whole.columns.size(); ++index) {
    const Column& part = file.columns[index];
    merge_unit(part, whole.columns[index]);
    if (part.null == whole.columns[index].null) continue;
    throw UsageError(fmt::format("{}: it marks a missing '{}' otherwise than {} does", file.origin,
                                 part.name, whole.origin));
  }
}

std::shared_ptr<const TableReader> concatenate(int threads, std::vector<std::string> paths,
                                               OpenOne open, const SeeOne& see) {
  if (auto only = paths.size() == 1 ? open(paths[0]) : nullptr) {
    if (see) see(paths[0], *only);
    return only;
  }
  return std::make_shared<Concatenation>(std::move(paths), std::move(open), see, threads + 1);
}

std::shared_ptr<const TableReader> select_columns(std::shared_ptr<const TableReader> table,
                                                  const std::vector<std::string>& names) {
  return names.empty() ? table : std::make_shared<Selection>(std::move(table), names);
}

}  // namespace epocharray::dataflow
