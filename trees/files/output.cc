#include "trees/files/output.h"

#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "dataflow/formats/file_writer.h"
#include "dataflow/formats/format.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/chunk_grid.h"
#include "dataflow/tables/dtype.h"
#include "trees/files/input.h"

namespace epocharray::trees {
namespace {

constexpr int kCopyPhases = 3;
constexpr char kRowsName[] = "_output.rows";
constexpr char kSkipped[] = "output.skipped";
constexpr char kPassName[] = "write the output";

bool lacks_room(const std::string& path, double bytes) {
  std::error_code error;
  const auto disk = std::filesystem::space(std::filesystem::absolute(path).parent_path(), error);
  return !error && disk.capacity > 0 && bytes > disk.available;
}

/// .npy, FITS and CSV all have their columns' names as text, near their start.
bool names_column(const std::string& path, const std::string& column) {
  constexpr std::streamsize kHeadBytes = 64 << 10;
  std::string head(kHeadBytes, '\0');
  std::ifstream(path).read(head.data(), kHeadBytes);
  return head.find(column) != std::string::npos;
}

/// Whether a phase of that name follows a refusal: only where a resumed run had ended with it.
bool looks_again(const Job& job, const std::string& phase, bool was_replayed) {
  const std::optional<std::string> saved = job.next_saved_phase();
  return saved ? *saved == phase : was_replayed && !job.was_under_way();
}

}  // namespace

void check_keeps_input(const Destination& output, const TableReader& input) {
  if (output.is_array) {
    if (input.array.empty() || output.name != input.array) return;
    throw UsageError(output.name + ": the output would replace this input; give another --output");
  }
  std::set<std::string> paths = input.files_without_rows;
  paths.insert(input.files.begin(), input.files.end());
  for (const std::string& path : paths) {
    std::error_code ignored;  // Mostly, the output does not exist yet.
    if (std::filesystem::equivalent(output.name, path, ignored)) {
      throw UsageError(output.name + ": the output would replace this input; give it another name");
    }
  }
}

std::string check_names_are_free(Job& job, const std::string& names,
                                 const std::function<std::string()>& refusal) {
  const std::string first = kNamesPhase, again = first + " again";
  // A run that version 0.2 began has no such phase.
  if (job.next_saved_phase().value_or(first) != first) return names;
  for (std::string name = first;; name = again) {
    const bool is_replayed = job.next_saved_phase().has_value();
    const Results results = job.phase(name, [&](Phase& phase) {
      phase.for_each(1, [&](std::uint64_t) {
        const std::string verdict = refusal() + '\0' + names;
        phase.gather_bytes("verdict", 0, std::as_bytes(std::span(verdict)));
      });
    });
    const std::string verdict = results.gathered_bytes("verdict");
    const std::string message = verdict.substr(0, verdict.find('\0'));
    if (message.empty()) return verdict.substr(1);
    if (!looks_again(job, again, is_replayed)) throw UsageError(message);
  }
}

std::vector<std::string> annotations_lost_in(const std::string& path, const TableReader& table) {
  return annotations_lost_in(path, table.header, table.columns);
}

std::vector<std::string> annotations_lost_in(const std::string& path, const TableHeader& header,
                                             const Columns& columns) {
  std::vector<std::string> names;
  const Format& format = format_of(path);
  const bool is_text = format.write != nullptr;
  if (format.has_keywords || !annotation_comment(header, columns, is_text).empty()) return names;
  for (const Column& column : columns) {
    if (!column.unit.empty() || column.null) names.push_back(column.name);
  }
  return names;
}

Destination companion_of(const Destination& output, const std::string& name) {
  if (output.is_array) return {output.name + "." + name, true};
  std::filesystem::path path = output.name;
  return {path.replace_extension(name + path.extension().string())};
}

void check_companion_is_free(Job& job, const Destination& output, const std::string& name,
                             const std::string& column) {
  const bool is_within = !output.is_array && format_of(output.name).add_table != nullptr;
  const std::string path = companion_of(output, name).name;
  const auto is_free = [&] {
    if (output.is_array) {
      return std::ranges::none_of(job.arrays(), [&](const ArrayInfo& array) {
        return array.name == path && array.type.find("'" + column + "'") == std::string::npos;
      });
    }
    std::error_code ignored;  // Writing there will say what is wrong.
    return is_within || !std::filesystem::exists(path, ignored) ||
           (std::filesystem::exists(output.name, ignored) && names_column(path, column));
  };
  check_names_are_free(job, path, [&]() -> std::string {
    if (is_free()) return "";
    return fmt::format(
        "{} exists, and the {} of {} would replace it: move it, or give another --output", path,
        name, output.name);
  });
}

void check_writable(Job& job, const Destination& output) {
  OutputTable(job, output, 0, {{"nothing", "<i8"}}).abandon();
}

bool has_room(Job& job, const Destination& output, double bytes) {
  if (output.is_array) return true;
  const Results results = job.phase("look for room", [&](Phase& phase) {
    phase.sum("lacking", lacks_room(output.name, bytes) ? 1 : 0);
  });
  return results.integer("lacking") == 0;
}

void require_room(Job& job, const Destination& output, double bytes, bool was_replayed,
                  const std::string& refusal) {
  // A program may catch the refusal and go on. It could not be replayed if a phase had failed here.
  const std::string name = "look for room again";
  if (!looks_again(job, name, was_replayed)) throw UsageError(refusal);
  job.phase(name, [&](Phase&) {
    if (lacks_room(output.name, bytes)) throw UsageError(refusal);
  });
}

void check_room(Job& job, const Destination& output, double bytes, const std::string& option) {
  const bool is_replayed = job.next_saved_phase().has_value();
  if (has_room(job, output, bytes)) return;
  require_room(job, output, bytes, is_replayed,
               fmt::format("{}: it takes {:.3g} GB, for which its disk has no room. Is {} right?",
                           output.name, bytes / 1e9, option));
}

OutputTable::OutputTable(Job& job, const Destination& destination, std::uint64_t rows,
                         Columns columns, TableHeader header,
                         const std::vector<Companion>& companions, const Create& create)
    : job_(job),
      name_(destination.name),
      need_(destination.need),
      before_naming_(destination.before_naming),
      format_(destination.is_array ? nullptr : &format_of(name_)),
      rows_(rows),
      columns_(std::move(columns)),
      header_(std::move(header)) {
  if (format_ != nullptr && format_->add_table != nullptr) {
    create_file(companions, create);
    return;
  }
  for (const Companion& companion : companions) {
    OutputTable beside(job, companion_of(destination, companion.name), companion.rows,
                       companion.columns, header_);
    beside.is_companion_ = true;
    companions_.push_back(std::make_shared<OutputTable>(std::move(beside)));
  }
  if (format_ != nullptr) create_file({}, create);
}

void OutputTable::create_file(std::span<const Companion> within, const Create& own_create) {
  const auto create = [&](const std::string& path) {
    EmptyFile file;
    file.add_table(own_create ? own_create(path) : format_->create(path, rows_, columns_, header_),
                   rows_);
    for (const auto& [name, rows, columns] : within)
      file.add_table(format_->add_table(path, name, rows, columns, header_), rows);
    return file;
  };
  partial_.emplace(job_, name_, create, need_, before_naming_);
  if (format_->write == nullptr && !is_given_up() && partial_->places().size() < columns_.size())
    partial_->note_other_columns();
  for (std::size_t columns_before = columns_.size(); const Companion& companion : within) {
    OutputTable part = *this;
    part.companions_.clear();
    part.rows_ = companion.rows;
    part.columns_ = companion.columns;
    part.partial_.emplace(partial_->without_columns(columns_before));
    part.is_companion_ = true;
    part.has_own_file_ = false;
    companions_.push_back(std::make_shared<OutputTable>(std::move(part)));
    columns_before += companion.columns.size();
  }
}

PassResults OutputTable::fill_file(const Schedule& schedule, const Produce& produce,
                                   bool is_direct) const {
  const auto body = [&](Phase& phase, std::uint64_t item, FileChecksum& written) {
    FileWriter writer(*partial_, written, columns_, is_direct);
    produce(phase, item, [&](std::uint64_t first_row, std::span<std::byte> rows) {
      if (const std::uint64_t end = first_row + rows.size() / row_bytes(columns_); end > rows_) {
        throw UsageError(fmt::format("{}: it has {} rows, and no row {}", name_, rows_, end - 1));
      }
      if (format_->encode != nullptr) format_->encode(columns_, rows);
      writer.write(first_row, rows);
    });
    writer.close();
  };
  PassResults results = partial_->fill(kPassName, schedule, body);
  publish();
  return results;
}

/// Files that belong together get their names only when nothing but that is left to do.
void OutputTable::publish() const {
  if (is_companion_) {
    // Version 0.1 named it at once, and a run that it began may have saved that.
    is_published_ = !has_own_file_ || job_.next_saved_phase() == PartialFile::kFinishPhase;
    if (has_own_file_ && is_published_) partial_->publish();
    return;
  }
  partial_->finish();
  for (const auto& companion : companions_) {
    if (!companion->is_published_) companion->partial_->publish();
  }
  partial_->publish();
}

PassResults OutputTable::fill_scratch(const Schedule& schedule, const Produce& produce) const {
  const std::string name = kRowsName;
  if (job_.exists(name)) job_.open(name, kAnyLayout).drop();
  job_.phase("create " + name, [&](Phase& phase) {
    create_table_array(job_, phase, name, rows_, columns_, header_);
  });
  const RawArray array = job_.open(name);
  const std::uint64_t records_per_row = row_bytes(columns_) / array.info().record_bytes;
  const bool fits =
      array.info().record_bytes == array_for(job_, name, rows_, columns_).record_bytes;
  if (!fits && partial_) partial_->note_other_columns();
  const auto body = [&](Phase& phase, std::uint64_t item) {
    if (!partial_ && need_ == Need::unwanted) return phase.max(kSkipped, 1);
    if (!fits && !partial_) refuse_other_columns(name_);
    if (!fits) return;
    produce(phase, item, [&](std::uint64_t first_row, std::span<std::byte> rows) {
      array.put(first_row * records_per_row, rows);
    });
  };
  PassResults results = run_pass(job_, {.name = kPassName, .schedule = schedule, .body = body});
  is_array_given_up_ = results.integer(kSkipped, Reduce::max) != 0;
  return results;
}

PassResults OutputTable::fill(const Schedule& schedule, const Produce& produce,
                              bool is_direct) const {
  if (format_ != nullptr && format_->write == nullptr)
    return fill_file(schedule, produce, is_direct);
  PassResults results = fill_scratch(schedule, produce);
  const RawArray array = job_.open(kRowsName);
  copy_from(*table_of(job_, array));
  array.drop();
  return results;
}

void OutputTable::abandon() const {
  if (partial_) partial_->remove();
}

void OutputTable::copy_from(const TableReader& table) const {
  if (format_ == nullptr) {
    const bool is_wanted = need_ != Need::unwanted && !is_array_given_up_;
    is_array_given_up_ = !replace_array(job_, name_, table, is_wanted);
    return;
  }
  if (format_->write != nullptr) {
    format_->write(job_, table, *partial_);
    return publish();
  }
  const std::uint64_t bytes = row_bytes(columns_), step = FileWriter::rows_per_write(bytes);
  const auto produce = [&](Phase&, std::uint64_t item, const Sink& sink) {
    std::vector<std::byte> rows(std::min(step, rows_ - item * step) * bytes);
    table.read_all(item * step, rows);
    sink(item * step, rows);
  };
  // A copy is usually made to be read next, so let it stay in the page cache.
  fill(Schedule::even(ceil_div(rows_, step), 1, kCopyPhases), produce, /*is_direct=*/false);
}

PassResults OutputTable::write(const Schedule& schedule, const Produce& produce) const {
  return fill(schedule, produce, rows_ * row_bytes(columns_) >= kLargeFileBytes);
}

void OutputTable::write_rows(RowShuffle& by_row, const RowShuffle::Decode& decode) const {
  const std::vector<std::byte> missing = missing_row(columns_);
  const auto produce = [&](Phase&, std::uint64_t bucket, const Sink& sink) {
    by_row.read(bucket, missing, decode, sink);
  };
  write(by_row.schedule(), produce);
  by_row.drop();
}

void OutputTable::sort_from(const RawArray& records, std::uint64_t row_offset,
                            const Layout& layout) const {
  RowShuffle by_row(job_, records, layout);
  write_rows(by_row,
             [row_offset, bytes = row_bytes(columns_)](const std::byte* record, std::byte* row) {
               std::memcpy(row, record + row_offset, bytes);
             });
}

void export_table(Job& job, const TableReader& table, const std::string& path) {
  for (bool is_written = false; !is_written;) {
    const OutputTable output(job, {.name = path, .need = Need::repeatable}, table.rows,
                             table.columns, table.header);
    output.copy_from(table);
    is_written = !output.is_given_up();
  }
}

Columns point_columns() {
  Columns columns = columns_of_record(Point::kRecordType, sizeof(Point));
  columns.resize(4);
  return columns;
}

}  // namespace epocharray::trees
