#include "trees/files/output.h"

#include <fcntl.h>

#include <filesystem>

#include "base/check.h"
#include "trees/files/input.h"
#include "trees/formats/format.h"
#include "trees/passes/arrays.h"
#include "trees/passes/thread_scratch.h"
#include "trees/shuffle.h"
#include "trees/tables/annotations.h"
#include "trees/tables/dtype.h"
#include "trees/tables/file.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kBytesPerWrite = 2 << 20;
constexpr std::uint64_t kBucketsPerThread = 6;
constexpr int kPhases = 3;

std::uint64_t row_of(const std::byte* record) {
  std::uint64_t row = 0;
  std::memcpy(&row, record, sizeof(row));
  return row;
}

}  // namespace

void check_spares_input(const Destination& output, const TableReader& input) {
  if (output.is_array) return;
  for (const std::string& path : input.files) {
    std::error_code ignored;  // Mostly, the output does not exist yet.
    if (std::filesystem::equivalent(output.name, path, ignored)) {
      throw UsageError(output.name + ": the output would replace this input; give it another name");
    }
  }
}

std::vector<std::string> annotations_lost_in(const std::string& path, const TableReader& table) {
  std::vector<std::string> names;
  if (format_of(path).has_keywords || !annotation_comment(table.header, table.columns).empty())
    return names;
  for (const Column& column : table.columns) {
    if (!column.unit.empty() || column.null) names.push_back(column.name);
  }
  return names;
}

OutputTable::OutputTable(Job& job, const Destination& destination, std::uint64_t rows,
                         Columns columns, TableHeader header)
    : job_(job),
      name_(destination.name),
      format_(destination.is_array ? nullptr : &format_of(name_)),
      rows_(rows),
      columns_(std::move(columns)),
      header_(std::move(header)) {
  if (format_ == nullptr) return;
  if (std::error_code ignored; std::filesystem::is_directory(name_, ignored)) {
    throw UsageError(name_ + ": it is a folder");
  }
  partial_.emplace(job, name_, [&](const std::string& path) {
    return format_->create(path, rows_, columns_, header_);
  });
}

void OutputTable::write(std::uint64_t first_row, std::span<std::byte> rows) const {
  if (format_->encode != nullptr) format_->encode(columns_, rows);
  const File file(partial_->path(), O_WRONLY);
  const std::uint64_t bytes = row_bytes(columns_);
  const std::vector<Placement>& places = partial_->places();
  if (places[0].stride == bytes) return file.write(places[0].offset + first_row * bytes, rows);

  std::vector<std::byte> values;
  for (std::uint64_t offset = 0, index = 0; index < columns_.size();
       offset += columns_[index++].bytes()) {
    const auto [start, stride] = places[index];
    if (stride == 0) continue;
    EA_CHECK(stride == columns_[index].bytes());
    values.resize(rows.size() / bytes * stride);
    for (std::uint64_t row = 0; row * stride < values.size(); ++row) {
      std::memcpy(&values[row * stride], &rows[row * bytes + offset], stride);
    }
    file.write(start + first_row * stride, values);
  }
}

void OutputTable::fill(const Schedule& schedule, const Produce& produce) const {
  Sink sink = std::bind_front(&OutputTable::write, this);
  Pass pass{.name = "write the output",
            .schedule = schedule,
            .body = [&](Phase&, std::uint64_t item) { produce(item, sink); }};
  if (format_ != nullptr && format_->write == nullptr) {
    // A phase that is saved is not run again, so its rows must outlive this host.
    pass.finish = [&](Phase&, int) { File(partial_->path(), O_WRONLY).sync(); };
    run_pass(job_, pass);
    return partial_->publish();
  }

  const std::string name = format_ ? "_output.rows" : name_;
  if (job_.exists(name)) job_.open(name).drop();
  job_.phase("create " + name, [&](Phase& phase) {
    create_table_array(job_, phase, name, rows_, columns_, header_);
  });
  const RawArray array = job_.open(name);
  const std::uint64_t records_per_row = row_bytes(columns_) / array.info().record_bytes;
  sink = [&](std::uint64_t first, std::span<std::byte> rows) {
    array.put(first * records_per_row, rows);
  };
  run_pass(job_, pass);
  if (format_ == nullptr) return;
  copy_from(*table_of(job_, array));
  array.drop();
}

void OutputTable::abandon() const {
  if (partial_) partial_->remove();
}

void OutputTable::copy_from(const TableReader& table) const {
  if (format_ != nullptr && format_->write != nullptr) {
    format_->write(job_, table, partial_->path());
    return partial_->publish();
  }
  const std::uint64_t bytes = row_bytes(columns_), step = ceil_div(kBytesPerWrite, bytes);
  fill(Schedule::even(ceil_div(rows_, step), 1, kPhases),
       [&](std::uint64_t item, const Sink& sink) {
         std::vector<std::byte> rows(std::min(step, rows_ - item * step) * bytes);
         table.read_all(item * step, rows);
         sink(item * step, rows);
       });
}

void OutputTable::sort_from(const RawArray& records, std::uint64_t row_offset,
                            const Layout& layout) const {
  const std::uint64_t record_bytes = records.info().record_bytes, bytes = row_bytes(columns_);
  const std::uint64_t threads = layout.threads();
  const std::uint64_t bucket_rows =
      std::clamp<std::uint64_t>(ceil_div(rows_, threads * kBucketsPerThread), 1,
                                layout.thread_bytes / (record_bytes + bytes));
  const std::uint64_t buckets = ceil_div(rows_, bucket_rows);
  const auto route = [&](std::span<const std::byte> from, std::span<std::uint32_t> to) {
    for (std::size_t i = 0; i < to.size(); ++i) {
      to[i] = row_of(&from[i * record_bytes]) / bucket_rows;
    }
  };
  const Shuffle runs = shuffle_array(job_, records.name() + ".by_row", records, layout,
                                     std::max<std::uint64_t>(1, buckets), route);

  const ThreadScratch scratch(job_, bucket_rows * (record_bytes + bytes));
  const auto produce = [&](std::uint64_t bucket, const Sink& sink) {
    const std::uint64_t first = bucket * bucket_rows, count = std::min(bucket_rows, rows_ - first);
    const auto arrived = scratch.get<std::byte>(count * record_bytes);
    const auto rows = scratch.get<std::byte>(count * bytes, arrived.size());
    runs.read(bucket, arrived);
    for (std::uint64_t i = 0; i < count; ++i) {
      const std::byte* record = &arrived[i * record_bytes];
      std::memcpy(&rows[(row_of(record) - first) * bytes], record + row_offset, bytes);
    }
    const std::uint64_t step = ceil_div(kBytesPerWrite, bytes);
    for (std::uint64_t done = 0; done < count; done += step) {
      sink(first + done, rows.subspan(done * bytes, std::min(step, count - done) * bytes));
    }
  };
  fill(Schedule::even(buckets, layout.lanes, kPhases), produce);
  runs.drop();
}

Columns point_columns() {
  Columns columns = columns_of_record(Point::kRecordType, sizeof(Point));
  columns.resize(4);
  return columns;
}

}  // namespace epocharray::trees
