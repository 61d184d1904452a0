#include "trees/files/joined_output.h"

#include <cstring>

#include "dataflow/formats/file_writer.h"
#include "dataflow/passes/arrays.h"
#include "dataflow/passes/offsets.h"
#include "trees/files/row_lookup.h"

namespace epocharray::trees {
namespace {

constexpr char kClashes[] = "join.clashes";
constexpr std::uint64_t kItemsPerThread = 3, kLeastItemResults = 1 << 14,
                        kMostItemResults = 1 << 22;

std::uint64_t count_matched(const JoinedRows& rows, std::span<const std::uint64_t> words) {
  std::uint64_t count = 0;
  const std::uint64_t step = rows.result_words();
  for (std::size_t at = rows.results().first_reference_word; at < words.size(); at += step)
    count += words[at] != RowLookup::kNoRow ? 1 : 0;
  return count;
}

RowLookup::Requests requests_of(const JoinedRows& rows, const Array<std::uint64_t>& words) {
  const std::uint64_t each = rows.references_per_row(), step = rows.result_words();
  RowLookup::Requests requests{words.size() / step * each, each};
  requests.rows_at = [&, each, step](Range places, std::span<std::uint64_t> wanted) {
    const Range range{places.begin / each * step, ceil_div(places.end, each) * step};
    std::vector<std::uint64_t> held(range.size());
    words.prefetch({range.begin, std::min(words.size(), range.end + range.size())});
    words.get(range.begin, held);
    std::uint64_t result = rows.results().first_reference_word;
    for (std::uint64_t n = places.begin % each; std::uint64_t & row : wanted) {
      row = held[result + n++];
      if (n < each) continue;
      n = 0;
      result += step;
    }
  };
  if (!rows.may_clash()) return requests;
  requests.inspect = [&, columns = rows.references()->columns.size()](Phase& phase,
                                                                      const std::byte* value) {
    rows.find_clashes(value, [&phase, columns](std::size_t column) {
      std::vector<std::int64_t> flags(columns);
      flags[column] = 1;
      phase.reduce(kClashes, Reduce::max, std::span<const std::int64_t>(flags));
    });
  };
  return requests;
}

}  // namespace

JoinedOutput::JoinedOutput(Job& job, Destination destination, JoinedRows rows, TableHeader header,
                           bool only_matched)
    : job_(job),
      destination_(std::move(destination)),
      rows_(std::move(rows)),
      header_(std::move(header)),
      only_matched_(only_matched) {
  if (rows_.references()) RowLookup::check_fits(job, *rows_.references());
  OutputTable(job, destination_, 0, rows_.columns()).abandon();
}

void JoinedOutput::take(std::uint64_t count, const Schedule& schedule,
                        const OutputTable::Produce& produce) {
  count_ = count;
  const std::uint64_t step = rows_.result_words();
  words_ = fresh_array<std::uint64_t>(job_, "_join.results", count * step);
  const auto body = [&](Phase& phase, std::uint64_t item) {
    produce(phase, item, [&](std::uint64_t first, std::span<std::byte> results) {
      words_.RawArray::put(first * step, results);
    });
  };
  run_pass(job_, {.name = "order the results", .schedule = schedule, .body = body});
}

void JoinedOutput::take(std::uint64_t count, RowShuffle& by_row, const RowShuffle::Decode& decode) {
  const std::vector<std::byte> missing = missing_row(rows_.results().columns);
  const std::optional<std::size_t> row_word = rows_.results().row_word;
  take(count, by_row.schedule(), [&](Phase&, std::uint64_t bucket, const OutputTable::Sink& sink) {
    by_row.read(bucket, missing, decode, [&](std::uint64_t first, std::span<std::byte> results) {
      for (std::uint64_t at = 0, row = first; row_word && at < results.size();
           at += missing.size(), ++row)
        std::memcpy(&results[at + *row_word * sizeof row], &row, sizeof row);
      sink(first, results);
    });
  });
  by_row.drop();
}

void JoinedOutput::read(Range results, const auto& visit) const {
  const std::uint64_t step = rows_.result_words();
  const std::uint64_t most = FileWriter::rows_per_write(row_bytes(rows_.columns()));
  std::vector<std::uint64_t> words;
  for (; !results.empty(); results.begin += words.size() / step) {
    words.resize(std::min(most, results.size()) * step);
    words_.prefetch({results.begin * step, std::min(results.end, results.begin + 2 * most) * step});
    words_.get(results.begin * step, words);
    visit(results.begin, std::span<const std::uint64_t>(words));
  }
}

std::uint64_t JoinedOutput::write(const Layout& layout) {
  std::optional<RowLookup> lookup;
  std::uint64_t item_results = std::clamp(count_ / (kItemsPerThread * layout.threads()),
                                          kLeastItemResults, kMostItemResults);
  if (rows_.references()) {
    lookup.emplace(job_, "_join.references", *rows_.references(), layout,
                   requests_of(rows_, words_));
    item_results = lookup->bucket_places() / rows_.references_per_row();
    const std::vector<std::int64_t> clashes = lookup->results().integers(kClashes, Reduce::max);
    for (std::size_t column = 0; column < clashes.size(); ++column) {
      if (clashes[column] != 0) rows_.use_mask(column);
    }
  }
  const std::uint64_t items = ceil_div(count_, item_results);
  const auto results_of = [&](std::uint64_t item) {
    return Range{item * item_results, std::min(count_, (item + 1) * item_results)};
  };
  const Offsets offsets(job_, "_join.offsets", items, [&](Range some, auto sizes) {
    for (std::uint64_t& size : sizes) {
      const Range results = results_of(some.begin++);
      size = only_matched_ ? 0 : results.size();
      if (only_matched_)
        read(results, [&](auto, auto words) { size += count_matched(rows_, words); });
    }
  });
  const Columns columns = rows_.columns();
  const auto produce = [&](Phase&, std::uint64_t item, const OutputTable::Sink& sink) {
    const auto values = lookup ? lookup->read(item) : RowLookup::Values();
    std::vector<std::byte> rows;
    std::uint64_t next = offsets.start(item);
    read(results_of(item), [&](std::uint64_t first, auto words) {
      rows_.join(
          first, words, [&](std::uint64_t place) { return values[place]; }, only_matched_, rows);
      if (!rows.empty()) sink(std::exchange(next, next + rows.size() / row_bytes(columns)), rows);
    });
    rows_.check_unchanged();
  };
  OutputTable(job_, destination_, offsets.total(), columns, header_)
      .write(Schedule::even(items, layout.shards, 1), produce);
  if (lookup) lookup->drop();
  job_.phase("drop the joined results", [&](Phase&) {
    words_.drop();
    offsets.drop();
  });
  return offsets.total();
}

void join_in_memory(
    JoinedRows rows, std::span<const std::uint64_t> results, bool only_matched,
    const std::function<std::span<std::byte>(std::uint64_t, const Columns&)>& make_table) {
  const std::uint64_t step = rows.result_words(), count = results.size() / step;
  const std::uint64_t each = rows.references_per_row();
  const TableReader* const references = rows.references();
  const std::uint64_t bytes = references ? row_bytes(references->columns) : 0;
  std::vector<std::byte> values(references ? references->rows * bytes : 0);
  if (references) references->read_all(0, values);
  const JoinedRows::ValueAt value_at = [&](std::uint64_t place) -> const std::byte* {
    const std::uint64_t row =
        results[place / each * step + rows.results().first_reference_word + place % each];
    return row == RowLookup::kNoRow ? nullptr : &values[row * bytes];
  };
  std::set<std::size_t> clashes;
  for (std::uint64_t place = 0; rows.may_clash() && place < count * each; ++place) {
    if (const std::byte* value = value_at(place))
      rows.find_clashes(value, [&](std::size_t column) { clashes.insert(column); });
  }
  for (const std::size_t column : clashes) rows.use_mask(column);

  const Columns columns = rows.columns();
  std::byte* to = make_table(only_matched ? count_matched(rows, results) : count, columns).data();
  const std::uint64_t most = FileWriter::rows_per_write(row_bytes(columns));
  std::vector<std::byte> some;
  for (std::uint64_t first = 0; first < count; first += most) {
    rows.join(first, results.subspan(first * step, std::min(most, count - first) * step), value_at,
              only_matched, some);
    to = std::ranges::copy(some, to).out;
  }
}

}  // namespace epocharray::trees
