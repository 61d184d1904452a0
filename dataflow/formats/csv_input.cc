#include <fmt/format.h>

#include <cstring>

#include "dataflow/formats/csv.h"
#include "dataflow/formats/csv_head.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/combine.h"
#include "dataflow/tables/encoding.h"
#include "dataflow/tables/recent.h"

namespace epocharray::dataflow {
namespace {

using namespace csv;

constexpr std::uint64_t kMinChunkBytes = 256 << 10;
/// The summaries of all chunks must fit in one sync's results.
constexpr std::uint64_t kMaxChunks = 1 << 16;
constexpr std::int64_t kNowhere = INT64_MAX;
/// Stands for a missing value among integers that are declared as such, and too long for a double.
constexpr std::int64_t kNull = INT64_MIN;
constexpr std::string_view kDigitsOfNull = "-9223372036854775808";
constexpr std::int32_t kNotUtf8 = -2;
constexpr std::size_t kEvidenceWords = sizeof(Evidence) / sizeof(std::int64_t);

/// What the comments at the top of one file say of the columns that it has.
struct Comments : TableReader {
  Comments(const std::string& path, const Head& head) {
    origin = path;
    columns = head.columns;
    header.has_unread_names = head.has_unread_names;
    if (head.ecsv) head.ecsv->annotate(*this);
    decode_annotation_comment(head.comments, *this);
    forget_what_differs_in_stack({head.comments}, header);
  }
  void read(const Wanted&, std::uint64_t, std::span<std::byte>) const override {}
};

/// The lines that begin in some bytes of one file.
struct Chunk {
  std::size_t file = 0;
  Range bytes;
  std::uint64_t lines_before = 0;  ///< In its file. Known after the scan.
  bool quotes_span_lines = false;
  char line_end = '\n';
};

/// What the scan found in a chunk. The scan stops at a bad line, which is then the last of `lines`.
struct Summary {
  std::uint32_t lines = 0;
  std::uint32_t rows = 0;
  /// How many of the last rows have only separators. At the end of the table those are no rows.
  std::uint32_t last_empty_rows = 0;
  /// -1 if no line is bad, 0 if one has an open quote, or kNotUtf8.
  std::int32_t fields_of_bad_line = -1;
  std::uint32_t doubtful_comment = 0;
};

/// The quotes in the bytes of a chunk.
struct Quotes {
  std::uint32_t is_odd = 0;
  /// How many bytes there are to the end of the first line that has an even, and an odd, number of
  /// quotes before that end. 0 if there is no such line.
  std::array<std::uint32_t, 2> line_ends{};
};

class CsvReader : public TableReader {
 public:
  CsvReader(Job& job, std::vector<std::string> paths, bool keeps_empty_rows)
      : paths_(std::move(paths)),
        inputs_(job, paths_),
        keeps_empty_rows_(keeps_empty_rows),
        opened_(job.threads() + 1),
        parsed_(job.threads() + 1) {
    origin = paths_[0];
    if (paths_.size() > 1) origin += fmt::format(" and {} more files", paths_.size() - 1);
    const std::vector<Body> bodies = read_heads();
    cut_into_chunks(bodies);
    Results results = scan_all(job);
    if (has_field_that_may_span_lines(bodies, results.gathered<Summary>("summaries"))) {
      cut_between_rows(job, bodies);
      results = scan_all(job);
    }
    const std::vector<Summary> summaries = results.gathered<Summary>("summaries");
    count_rows(bodies, summaries);
    choose_types(results.integers("evidence"), results.integers("first_text"));
    take_decimal_commas(results.integers("commas"));
    check_comments(summaries);
    check_has_no_totals(summaries);
  }

  void read(const Wanted&, std::uint64_t first_row, std::span<std::byte> into) const override {
    const std::uint64_t bytes = row_bytes(columns);
    rows_by_chunk_.read(first_row, bytes, into,
                        [&](std::size_t chunk, std::uint64_t first, std::span<std::byte> part) {
                          const auto all = parsed_.get(chunk, [&] { return parse_chunk(chunk); });
                          std::memcpy(part.data(), &(*all)[first * bytes], part.size());
                        });
  }

 private:
  /// The dialect of the first file that has rows. Names alone may not show it.
  std::optional<Dialect> dialect_of_rows() const {
    for (const std::string& path : paths_) {
      if (Head head = read_head(*inputs_.open(path)); head.has_rows) return std::move(head.dialect);
    }
    return std::nullopt;
  }

  std::vector<Body> read_heads() {
    const std::optional<Dialect> known = paths_.size() > 1 ? dialect_of_rows() : std::nullopt;
    std::vector<Body> bodies;
    for (const std::string& path : paths_) {
      const auto file = inputs_.open(path);
      Head head = read_head(*file);
      if (!head.has_rows && known) head = read_head(*file, &*known);
      if (!head.columns.empty()) add_head(path, head);
      bodies.push_back(head.body);
    }
    if (columns.empty())
      throw UsageError(origin + ": it does not start with a line of names or of numbers");
    return bodies;
  }

  void add_head(const std::string& path, const Head& head) {
    const Comments comments(path, head);
    if (columns.empty()) {
      columns = comments.columns;
      header = comments.header;
      dialect_ = head.dialect;
      declared_ = head.declared;
      first_with_columns_ = path;
      place_of_doubtful_names = head.place_of_doubtful_names;
    }
    if (!std::ranges::equal(head.columns, columns, {}, &Column::name, &Column::name) ||
        head.dialect.separator != dialect_.separator) {
      throw UsageError(
          fmt::format("{}: its columns are not those of {}", path, first_with_columns_));
    }
    for (std::size_t i = 0; i < columns.size(); ++i)
      declared_[i] = std::max(declared_[i], head.declared[i]);
    keeps_empty_rows_ |= head.ecsv.has_value();  // No spreadsheet writes that.
    merge_annotations(comments, *this);
  }

  /// The field of that column, with a digit in place of "True" or "False" if it is declared so.
  std::string_view field_of(const Lines& lines, std::size_t index) const {
    const std::string_view field = lines.fields()[index];
    if (declared_[index] != Declared::truth) return field;
    if (field == "True" || field == "true") return "1";
    return field == "False" || field == "false" ? "0" : field;
  }

  void cut_into_chunks(const std::vector<Body>& bodies) {
    std::uint64_t total = 0;
    for (const Body& body : bodies) total += body.bytes.size();
    step_ = std::max(kMinChunkBytes, total / kMaxChunks);
    for (std::size_t file = 0; file < bodies.size(); ++file) {
      const Range data = bodies[file].bytes;
      for (std::uint64_t begin = data.begin; begin < data.end; begin += step_) {
        chunks_.push_back({.file = file,
                           .bytes = {begin, std::min(begin + step_, data.end)},
                           .line_end = bodies[file].line_end});
      }
    }
  }

  bool has_field_that_may_span_lines(const std::vector<Body>& bodies,
                                     const std::vector<Summary>& summaries) const {
    for (std::size_t index = 0; index < std::min(chunks_.size(), summaries.size()); ++index) {
      if (summaries[index].fields_of_bad_line == 0 && bodies[chunks_[index].file].may_span_lines)
        return true;
    }
    return false;
  }

  Quotes quotes_in(const Chunk& chunk) const {
    const std::string text = read_text(*file_of(chunk), chunk.bytes, chunk.line_end);
    Quotes quotes;
    for (std::uint32_t bytes = 0; const char c : text) {
      ++bytes;
      quotes.is_odd ^= c == '"' ? 1 : 0;
      if (c == '\n' && quotes.line_ends[quotes.is_odd] == 0)
        quotes.line_ends[quotes.is_odd] = bytes;
    }
    return quotes;
  }

  /// Moves each cut to the end of a line that has an even number of quotes before it. A stray quote
  /// misleads that count, but a field that is cut in two is not closed, and so is refused.
  void cut_between_rows(Job& job, const std::vector<Body>& bodies) {
    const Results results = job.phase("count the quotes of " + origin, [&](Phase& phase) {
      phase.for_each(chunks_.size(), [&](std::uint64_t chunk) {
        phase.gather("quotes", chunk, quotes_in(chunks_[chunk]));
      });
    });
    const std::vector<Quotes> all = results.gathered<Quotes>("quotes");
    std::uint32_t is_inside = 0;
    for (std::size_t index = 0; Chunk chunk : std::exchange(chunks_, {})) {
      const Body& body = bodies[chunk.file];
      const Quotes& quotes = all.at(index++);
      chunk.quotes_span_lines = body.may_span_lines;
      if (chunk.bytes.begin == body.bytes.begin) {
        is_inside = 0;
      } else if (body.may_span_lines && chunks_.back().bytes.size() < step_ + kMaxLineBytes) {
        const std::uint32_t bytes = quotes.line_ends[is_inside];
        chunk.bytes.begin = bytes > 0 ? chunk.bytes.begin + bytes : chunk.bytes.end;
        chunks_.back().bytes.end = chunk.bytes.begin;
      }
      is_inside ^= quotes.is_odd;
      if (chunk.bytes.size() > 0) chunks_.push_back(chunk);
    }
  }

  std::shared_ptr<const InputFile> file_of(const Chunk& chunk) const {
    return opened_.get(chunk.file, [&] { return inputs_.open(paths_[chunk.file]); });
  }

  Dialect dialect_of(const Chunk& chunk) const {
    Dialect dialect = dialect_;
    dialect.quotes_span_lines = chunk.quotes_span_lines;
    return dialect;
  }

  std::string text_of(const Chunk& chunk) const {
    const auto file = file_of(chunk);
    if (chunk.bytes.begin != kByteOrderMark.size())
      return read_lines(*file, chunk.bytes, chunk.line_end);
    // The three bytes before this chunk may be a byte order mark. No newline follows a mark, so
    // read_lines would skip the first line unless it starts from 0.
    return read_lines(*file, {0, chunk.bytes.end}, chunk.line_end).substr(kByteOrderMark.size());
  }

  Results scan_all(Job& job) const {
    return job.phase("scan " + origin, [&](Phase& phase) {
      phase.for_each(chunks_.size(), [&](std::uint64_t chunk) { scan(phase, chunk); });
    });
  }

  void scan(Phase& phase, std::uint64_t chunk) const {
    std::string text = text_of(chunks_[chunk]);
    if (utf8_length(text) < text.size())
      return phase.gather("summaries", chunk, Summary{.fields_of_bad_line = kNotUtf8});
    std::vector<Evidence> evidence(columns.size());
    std::vector<std::int64_t> text_places(columns.size(), kNowhere);
    std::vector<std::int64_t> commas(dialect_.separator != ',' ? columns.size() : 0);
    Summary summary;
    const Dialect dialect = dialect_of(chunks_[chunk]);
    Lines lines(text, dialect);
    for (; lines.next(); ++summary.rows) {
      if (lines.fields().size() != columns.size()) {
        summary.fields_of_bad_line = static_cast<std::int32_t>(lines.fields().size());
        break;
      }
      if (lines.has_only_separators()) {
        ++summary.last_empty_rows;
        continue;
      }
      const bool follows_empty_row = std::exchange(summary.last_empty_rows, 0) > 0;
      for (std::size_t index = 0; index < columns.size(); ++index) {
        if (follows_empty_row) evidence[index].has_gap = 1;
        evidence[index].add(field_of(lines, index));
        if (evidence[index].has_text != 0 && text_places[index] == kNowhere) {
          text_places[index] = static_cast<std::int64_t>(chunk << 32 | lines.count());
        }
      }
      for (std::size_t index = 0; index < commas.size(); ++index) {
        const Commas found = commas_in(lines.fields()[index]);
        commas[index] = std::max<std::int64_t>(commas[index], found);
        if (found == kDecimalComma) evidence[index].has_number = 1;
      }
    }
    summary.lines = lines.count();
    summary.doubtful_comment = lines.doubtful_comment();
    std::vector<std::int64_t> words(evidence.size() * kEvidenceWords);
    std::memcpy(words.data(), evidence.data(), std::span(words).size_bytes());
    phase.gather("summaries", chunk, summary);
    phase.reduce("evidence", Reduce::max, words);
    phase.reduce("first_text", Reduce::min, text_places);
    if (!commas.empty()) phase.reduce("commas", Reduce::max, commas);
  }

  std::string place(const Chunk& chunk, std::uint64_t line) const {
    return fmt::format("{}: line {}", paths_[chunk.file], chunk.lines_before + line);
  }

  std::string advice_on_fields(bool is_at_top, std::size_t fields) const {
    std::string advice = is_at_top ? ". If the file begins with a title, put # before that" : "";
    if (is_at_top && fields == columns.size() + 1)
      advice += ". If the first column has no name, as R leaves it, give it one";
    if (dialect_.tab_is_space)
      advice += ". Blanks separate its fields, so quote text that has one, and write NA in a gap";
    return advice;
  }

  void count_rows(std::vector<Body> bodies, const std::vector<Summary>& summaries) {
    if (summaries.size() != chunks_.size()) throw UsageError(origin + ": it has changed");
    for (std::size_t index = 0; index < chunks_.size(); ++index) {
      Chunk& chunk = chunks_[index];
      const auto [lines, row_count, empty_rows, fields, doubtful_comment] = summaries[index];
      chunk.lines_before = bodies[chunk.file].lines_before;
      bodies[chunk.file].lines_before += lines;
      if (fields == kNotUtf8) {
        check_is_utf8(*file_of(chunk), text_of(chunk), chunk.lines_before);
        throw UsageError(origin + ": it has changed");
      }
      if (fields == 0) {
        throw UsageError(fmt::format(
            "{} has a quote that does not close its field. Within quotes, write a quote twice. If "
            "the field goes on in the next line, the file needs names, and above them the line "
            "'{}NAME', with that column's name",
            place(chunk, lines), kTextColumns));
      }
      if (fields > 0) {
        const bool is_at_top = index == 0 && row_count <= 1;
        throw UsageError(fmt::format("{} has {} fields, not {}{}", place(chunk, lines), fields,
                                     columns.size(), advice_on_fields(is_at_top, fields)));
      }
    }
    std::vector<std::uint32_t> counts(chunks_.size());
    bool keeps_all = keeps_empty_rows_;
    for (std::size_t index = chunks_.size(); index-- > 0;) {
      const Summary& summary = summaries[index];
      counts[index] = summary.rows - (keeps_all ? 0 : summary.last_empty_rows);
      last_empty_rows += summary.rows - counts[index];
      has_empty_rows_ |= keeps_all && summary.last_empty_rows > 0;
      keeps_all |= counts[index] > 0;
    }
    for (const std::uint32_t count : counts) rows_by_chunk_.add(count);
    rows = rows_by_chunk_.rows();
  }

  static void choose_type(Column& column, Evidence evidence, Declared declared) {
    if (declared == Declared::text) evidence.has_text = 1;
    if (declared == Declared::real) {
      evidence.has_real = 1;
      evidence.has_inexact_integer = 0;
    }
    column.type = evidence.type();
    if (declared == Declared::truth && column.type == "<i8" && evidence.integer_bits <= 1 &&
        evidence.has_negative == 0)
      column.type = "|b1";
    evidence.has_gap = 0;
    const bool may_have_null = evidence.has_negative != 0 && evidence.integer_bits == 63;
    if (declared == Declared::integer && column.type[1] == 'S' && evidence.type() == "<i8" &&
        !may_have_null && !column.null) {
      column.type = "<i8";
      column.null = kNull;
    }
  }

  void choose_types(const std::vector<std::int64_t>& words,
                    const std::vector<std::int64_t>& text_places) {
    for (std::size_t index = 0; index < columns.size(); ++index) {
      Evidence evidence;
      if (!chunks_.empty()) {
        std::memcpy(static_cast<void*>(&evidence), &words[index * kEvidenceWords], sizeof evidence);
      }
      if (has_empty_rows_) evidence.has_gap = 1;
      choose_type(columns[index], evidence, declared_[index]);
      if (evidence.has_text == 0) continue;
      if (evidence.has_number != 0 && declared_[index] != Declared::text)
        text_among_numbers.insert(columns[index].name);
      const std::int64_t at = text_places[index];
      first_text[columns[index].name] = place(chunks_[at >> 32], at & UINT32_MAX);
    }
  }

  /// Spreadsheets write semicolons where the comma is the decimal mark. One number that shows this
  /// settles it for the whole table. Between tabs or blanks, "1,2" may as well be a list.
  void take_decimal_commas(std::vector<std::int64_t> commas) {
    std::optional<std::size_t> with_points;
    for (std::size_t index = commas.size(); index-- > 0;) {
      if (declared_[index] != Declared::nothing) commas[index] = kNoComma;
      if (commas[index] == kPointOrText && columns[index].type == "<f8") with_points = index;
    }
    const auto sure = std::ranges::find(commas, kDecimalComma);
    if (sure == commas.end() || dialect_.separator != ';') return;
    if (with_points) {
      throw UsageError(fmt::format(
          "{}: '{}' has decimal commas, so the points in '{}' may set off thousands. Write all "
          "numbers with one decimal mark, and no other",
          origin, columns[sure - commas.begin()].name, columns[*with_points].name));
    }
    has_decimal_commas_ = true;
    for (std::size_t index = 0; index < columns.size(); ++index) {
      if (commas[index] == kNoComma || commas[index] == kPointOrText) continue;
      columns[index].type = "<f8";
      first_text.erase(columns[index].name);
      text_among_numbers.erase(columns[index].name);
    }
  }

  /// Among numbers, a line that begins with '#' is a comment. Among names, it may be one of them.
  void check_comments(const std::vector<Summary>& summaries) const {
    if (rows > 0 && columns[0].type[1] != 'S') return;
    for (std::size_t index = 0; index < chunks_.size(); ++index) {
      if (summaries[index].doubtful_comment == 0) continue;
      throw UsageError(place(chunks_[index], summaries[index].doubtful_comment) +
                       " may be a row or a comment. In a row, put the first field in quotes. In a "
                       "comment, put a space after the #");
    }
  }

  /// A spreadsheet's sums would pass as a point.
  void check_has_no_totals(const std::vector<Summary>& summaries) const {
    const auto is_text = [](const Column& column) { return column.type[1] == 'S'; };
    const auto texts = static_cast<std::size_t>(std::ranges::count_if(columns, is_text));
    if (texts == 0 || columns.size() < texts + 2) return;
    std::optional<std::size_t> checked_file;
    for (std::size_t index = chunks_.size(); index-- > 0;) {
      const Summary& summary = summaries[index];
      if (summary.rows == summary.last_empty_rows || checked_file == chunks_[index].file) continue;
      checked_file = chunks_[index].file;
      check_last_row_of(chunks_[index]);
    }
  }

  /// A label that other rows have too is a kind of row, as `total` is beside `disc` and `bulge`.
  void check_last_row_of(const Chunk& chunk) const {
    std::string text = text_of(chunk);
    const Dialect dialect = dialect_of(chunk);
    std::set<std::string> labels;
    std::string error;
    for (Lines lines(text, dialect); lines.next();) {
      const auto first = std::ranges::find_if_not(lines.fields(), &std::string_view::empty);
      if (first == lines.fields().end()) continue;
      const auto column = static_cast<std::size_t>(first - lines.fields().begin());
      error.clear();
      if (column >= columns.size() || declared_[column] == Declared::text ||
          !is_label_of_totals(*first) || !labels.emplace(*first).second)
        continue;
      error = fmt::format(
          "{} has the label '{}', and so may sum up the other rows. If it does, put '# ' before "
          "it. If not, begin the file with the line '{}{}'",
          place(chunk, lines.count()), *first, kTextColumns, columns[column].name);
    }
    if (!error.empty()) throw UsageError(error);
  }

  std::shared_ptr<std::vector<std::byte>> parse_chunk(std::size_t chunk) const {
    const std::vector<Placement> places = places_in_rows(0, columns);
    std::vector<std::uint64_t> sizes;
    for (const Column& column : columns) sizes.push_back(column.bytes());
    const std::uint64_t bytes = row_bytes(columns);
    auto all = std::make_shared<std::vector<std::byte>>(rows_by_chunk_.rows_of(chunk) * bytes);
    std::string text = text_of(chunks_[chunk]);
    const Dialect dialect = dialect_of(chunks_[chunk]);
    Lines lines(text, dialect);
    for (std::span<std::byte> rest = *all; !rest.empty(); rest = rest.subspan(bytes)) {
      bool fits = lines.next() && lines.fields().size() == columns.size();
      for (std::size_t i = 0; fits && i < columns.size(); ++i) {
        std::string_view field = field_of(lines, i);
        const char kind = columns[i].type[1];
        if (kind == 'i' && columns[i].null == kNull && has_no_value(field)) field = kDigitsOfNull;
        const std::span<std::byte> value = rest.subspan(places[i].offset, sizes[i]);
        fits = has_decimal_commas_ && kind == 'f' ? parse(with_decimal_point(field), kind, value)
                                                  : parse(field, kind, value);
      }
      if (!fits) {
        throw UsageError(place(chunks_[chunk], lines.count()) + " changed while it was being read");
      }
    }
    return all;
  }

  std::vector<std::string> paths_;
  InputFiles inputs_;
  Dialect dialect_;
  bool has_decimal_commas_ = false;
  bool keeps_empty_rows_;
  bool has_empty_rows_ = false;  // At the end of a chunk, where the scan did not count them.
  std::vector<Declared> declared_;
  std::string first_with_columns_;
  std::uint64_t step_ = 0;  // Between the first cuts, in bytes.
  std::vector<Chunk> chunks_;
  RowRanges rows_by_chunk_;
  mutable Recent<InputFile> opened_;
  mutable Recent<std::vector<std::byte>> parsed_;
};

}  // namespace

std::shared_ptr<const TableReader> open_csv(Job& job, const Location& location) {
  check_has_no_part(location);
  return std::make_shared<CsvReader>(job, location.paths, location.keeps_empty_rows);
}

}  // namespace epocharray::dataflow
