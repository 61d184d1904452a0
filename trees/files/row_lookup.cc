#include "trees/files/row_lookup.h"

#include <fmt/format.h>

#include <cstring>

#include "base/check.h"
#include "dataflow/passes/offsets.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kPlaceBytes = sizeof(std::uint64_t);
constexpr std::uint64_t kBucketsPerThread = 3;
constexpr std::uint64_t kLeastBucket = 1 << 12, kMostBucket = 1 << 30;
constexpr std::uint64_t kRequestsAtOnce = 1 << 14;
constexpr std::uint64_t kBytesPerRead = 1 << 20;
constexpr std::uint64_t kCopyAhead = 16;

struct Request {
  std::uint64_t row, place;
};

std::uint64_t word_at(const std::byte* record) {
  std::uint64_t word = 0;
  std::memcpy(&word, record, sizeof word);
  return word;
}

/// Sends each record to the bucket of `width` that has its first word.
Router by_first_word(std::uint64_t record_bytes, std::uint64_t width) {
  return [=](std::span<const std::byte> records, std::span<std::uint32_t> to) {
    for (std::size_t i = 0; i < to.size(); ++i) to[i] = word_at(&records[i * record_bytes]) / width;
  };
}

/// How many of `count` things of `bytes` each make a bucket that fits in `memory`.
std::uint64_t bucket_size(const Layout& layout, std::uint64_t count, std::uint64_t bytes,
                          std::uint64_t memory) {
  const std::uint64_t even = ceil_div(count, kBucketsPerThread * layout.threads());
  return std::clamp<std::uint64_t>(memory / bytes, 1, std::clamp(even, kLeastBucket, kMostBucket));
}

std::uint64_t buckets_of(std::uint64_t count, std::uint64_t size) {
  return std::max<std::uint64_t>(1, ceil_div(count, size));
}

void read_rows(const TableReader& table, std::uint64_t first, std::span<std::byte> into) {
  const std::uint64_t bytes = row_bytes(table.columns), step = kBytesPerRead / bytes + 1;
  for (std::uint64_t done = 0; done * bytes < into.size(); done += step) {
    table.read_all(first + done,
                   into.subspan(done * bytes, std::min(step * bytes, into.size() - done * bytes)));
  }
  table.check_unchanged();
}

}  // namespace

const std::byte* RowLookup::Values::operator[](std::uint64_t place) const {
  const std::uint64_t at = place - first_place;
  if (at + kCopyAhead < indices.size() && indices[at + kCopyAhead] != kNone)
    __builtin_prefetch(&records[indices[at + kCopyAhead] * record_bytes + kPlaceBytes]);
  return indices[at] == kNone ? nullptr : &records[indices[at] * record_bytes + kPlaceBytes];
}

void RowLookup::check_fits(const Job& job, const TableReader& table) {
  if (kPlaceBytes + row_bytes(table.columns) <= job.block_bytes()) return;
  throw UsageError(fmt::format(
      "{}: these columns take {} bytes, and don't fit in a block; take fewer, or larger blocks",
      table.origin, row_bytes(table.columns)));
}

RowLookup::RowLookup(Job& job, const std::string& name, const TableReader& table,
                     const Layout& layout, const Requests& requests)
    : job_(job),
      name_(name),
      layout_(layout),
      record_bytes_(kPlaceBytes + row_bytes(table.columns)) {
  check_fits(job, table);
  const std::uint64_t place_bytes = record_bytes_ + sizeof(std::uint32_t);
  const std::uint64_t fitting =
      bucket_size(layout, requests.places, place_bytes, layout.thread_bytes);
  bucket_places_ = std::max<std::uint64_t>(1, fitting / requests.unit) * requests.unit;
  layout_.thread_bytes /= 2;  // For the runs. The table's rows have the other half.
  answer(table, requests);
  scratch_.emplace(job, bucket_places_ * place_bytes);
}

Shuffle RowLookup::ask(const Requests& requests, std::uint64_t table_rows,
                       std::uint64_t bucket_rows) const {
  const std::uint64_t item_places =
      bucket_size(layout_, requests.places, sizeof(Request), layout_.thread_bytes);
  const std::uint64_t items = ceil_div(requests.places, item_places);
  Shuffle asked(job_, layout_,
                {name_ + ".requests", sizeof(Request), items, item_places,
                 buckets_of(table_rows, bucket_rows), by_first_word(sizeof(Request), bucket_rows)});
  const auto body = [&](Phase& phase, std::uint64_t item) {
    Shuffle::Writer writer(asked, phase, item);
    std::vector<std::uint64_t> rows;
    std::vector<Request> some;
    const std::uint64_t end = std::min(requests.places, (item + 1) * item_places);
    for (std::uint64_t first = item * item_places; first < end; first += rows.size()) {
      rows.resize(std::min(kRequestsAtOnce, end - first));
      requests.rows_at({first, first + rows.size()}, rows);
      some.clear();
      for (std::size_t i = 0; i < rows.size(); ++i) {
        if (rows[i] != kNoRow) some.push_back({rows[i], first + i});
      }
      writer.add(std::as_bytes(std::span(some)));
    }
    writer.close();
  };
  asked.finish(job_, run_pass(job_, {.name = "ask for " + name_,
                                     .schedule = Schedule::even(items, layout_.shards, 1),
                                     .body = body}));
  return asked;
}

// A few rows may have most of the requests. So an item takes only a part of a crowded bucket, and a
// bucket without requests is not read.
void RowLookup::answer(const TableReader& table, const Requests& requests) {
  const std::uint64_t bytes = record_bytes_ - kPlaceBytes;
  const std::uint64_t bucket_rows = bucket_size(layout_, table.rows, bytes, layout_.thread_bytes);
  const std::uint64_t buckets = buckets_of(table.rows, bucket_rows);
  const Shuffle asked = ask(requests, table.rows, bucket_rows);
  const std::uint64_t most = std::max(bucket_rows, ceil_div(requests.places, buckets)) * 5 / 4;
  const Offsets items(job_, name_ + ".items", buckets, [&](Range some, auto counts) {
    for (std::uint64_t& count : counts) count = ceil_div(asked.size_of(some.begin++), most);
  });
  answers_.emplace(job_, layout_,
                   Shuffle::Shape{name_ + ".answers", std::uint32_t(record_bytes_), items.total(),
                                  most, buckets_of(requests.places, bucket_places_),
                                  by_first_word(record_bytes_, bucket_places_)});
  scratch_.emplace(job_, bucket_rows * bytes);
  const auto body = [&](Phase& phase, std::uint64_t item) {
    const std::uint64_t bucket = items.holding(item), first_row = bucket * bucket_rows;
    const auto values =
        scratch_->get<std::byte>(std::min(bucket_rows, table.rows - first_row) * bytes);
    read_rows(table, first_row, values);
    Shuffle::Writer writer(*answers_, phase, item);
    std::vector<Request> some;
    const std::uint64_t begin = (item - items.start(bucket)) * most;
    const std::uint64_t end = std::min(begin + most, asked.size_of(bucket));
    for (std::uint64_t first = begin; first < end; first += some.size()) {
      some.resize(std::min(kRequestsAtOnce, end - first));
      asked.read_part(bucket, {first, first + some.size()},
                      std::as_writable_bytes(std::span(some)));
      const auto value_of = [&](std::size_t i) {
        return &values[(some[i].row - first_row) * bytes];
      };
      for (std::size_t i = 0; i < some.size();) {
        const std::span<std::byte> room = writer.append(some.size() - i);
        for (std::size_t at = 0; at < room.size(); at += record_bytes_, ++i) {
          __builtin_prefetch(value_of(std::min(i + kCopyAhead, some.size() - 1)));
          std::memcpy(&room[at], &some[i].place, kPlaceBytes);
          std::memcpy(&room[at + kPlaceBytes], value_of(i), bytes);
          if (requests.inspect) requests.inspect(phase, value_of(i));
        }
      }
    }
    writer.close();
  };
  results_ = run_pass(job_, {.name = "look up " + name_,
                             .schedule = Schedule::even(items.total(), layout_.shards, 1),
                             .body = body});
  scratch_.reset();
  asked.drop();
  items.drop();
  answers_->finish(job_, results_);
}

RowLookup::Values RowLookup::read(std::uint64_t bucket) const {
  const std::uint64_t count = answers_->size_of(bucket), first = bucket * bucket_places_;
  EA_CHECK(count <= bucket_places_);
  const auto indices = scratch_->get<std::uint32_t>(bucket_places_);
  const auto records = scratch_->get<std::byte>(count * record_bytes_, indices.size_bytes());
  answers_->read(bucket, records);
  std::ranges::fill(indices, Values::kNone);
  for (std::uint32_t i = 0; i < count; ++i)
    indices[word_at(&records[i * record_bytes_]) - first] = i;
  return {first, record_bytes_, indices, records};
}

void RowLookup::drop() {
  scratch_.reset();
  job_.phase("drop " + name_, [&](Phase&) { answers_->drop(); });
}

}  // namespace epocharray::trees
