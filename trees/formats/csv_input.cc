#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <cstring>
#include <set>

#include "trees/formats/csv.h"
#include "trees/formats/csv_text.h"
#include "trees/tables/annotations.h"
#include "trees/tables/combine.h"
#include "trees/tables/recent.h"

namespace epocharray::trees {
namespace {

using namespace csv;

constexpr std::uint64_t kMinPieceBytes = 256 << 10;
/// Their summaries must fit in one sync's results.
constexpr std::uint64_t kMaxPieces = 1 << 16;
/// Room for a long preamble of comments.
constexpr std::uint64_t kHeadBytes = 1 << 20;
constexpr std::uint32_t kRowsToJudgeNames = 100;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::int64_t kNowhere = INT64_MAX;
constexpr std::size_t kEvidenceWords = sizeof(Evidence) / sizeof(std::int64_t);

struct Head {
  std::vector<std::string> names;
  std::string comments;     ///< The lines before the names.
  Range data;               ///< The bytes after it.
  std::uint64_t lines = 0;  ///< Before those.
};

/// What the comments at the top of one file say of the columns that it has.
struct Comments : TableReader {
  Comments(const std::string& path, const std::string& text,
           const std::vector<std::string>& names) {
    origin = path;
    for (const std::string& name : names) columns.push_back({name});
    read_astropy_units(text, columns);
    decode_annotation_comment(text, *this);
  }
  void read(const Wanted&, std::uint64_t, std::span<std::byte>) const override {}
};

bool is_text(std::string_view field) { return !is_missing(field) && !is_number(field); }

/// Whether the line that `lines` is at holds names rather than values. Text above a column of
/// numbers must be a name. Failing that, the line is a row if it has a number, or a gap in such a
/// column. But pandas and R leave the first name empty, above their numbers of the rows.
bool has_names(Lines lines) {
  const std::vector<std::string_view> first = lines.fields();
  std::vector<bool> has_number(first.size()), has_text(first.size());  // Below the line.
  for (std::uint32_t rows = 0;
       rows < kRowsToJudgeNames && lines.next() && lines.fields().size() == first.size(); ++rows) {
    for (std::size_t i = 0; i < first.size(); ++i) {
      if (is_number(lines.fields()[i])) has_number[i] = true;
      if (is_text(lines.fields()[i])) has_text[i] = true;
    }
  }
  bool any_text = false, any_value = false;
  for (std::size_t i = 0; i < first.size(); ++i) {
    const bool heads_numbers = has_number[i] && !has_text[i];
    if (is_text(first[i]) && heads_numbers) return true;
    any_text |= is_text(first[i]);
    const bool heads_index = i == 0 && first[i].empty();
    any_value |= is_number(first[i]) || (heads_numbers && !heads_index);
  }
  return any_text && !any_value;
}

/// The names in the last line of the comments, as numpy.savetxt writes its header; or nothing,
/// unless that line has one word for each of `count` columns.
std::vector<std::string> names_in_comment(const std::string& comments, std::size_t count) {
  const std::vector<std::string> lines = absl::StrSplit(comments, '\n', absl::SkipEmpty());
  if (lines.empty() || count < 2) return {};
  std::string last = lines.back().substr(1);
  std::ranges::replace(last, '\r', ' ');
  const char separator = last.find(',') != std::string::npos ? ',' : ' ';
  std::vector<std::string> names = absl::StrSplit(last, separator, absl::SkipWhitespace());
  for (std::string& name : names) {
    absl::StripAsciiWhitespace(&name);
    const bool has_unit = name.ends_with(']') || name.ends_with(')');
    if (!is_text(name) || (name.find(' ') != std::string::npos && !has_unit)) return {};
  }
  const bool are_distinct = std::set(names.begin(), names.end()).size() == names.size();
  return names.size() == count && are_distinct ? names : std::vector<std::string>();
}

Head read_head(const std::string& path) {
  const File file(path, O_RDONLY);
  std::string text = read_lines(file, {0, std::min(kHeadBytes, file.size())});
  if (text.find('\n') == std::string::npos && text.find('\r') < text.find_last_not_of('\r')) {
    throw UsageError(path + ": its lines end in CR alone; they must end in LF, or in CR and LF");
  }
  const std::size_t start = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  std::size_t comments_end = start;
  while (comments_end < text.size() && text[comments_end] == '#') {
    comments_end = std::min(text.find('\n', comments_end), text.size() - 1) + 1;
  }
  Lines lines(std::span<char>{text}.subspan(start));
  if (!lines.next() || lines.fields().empty()) {
    throw UsageError(path + ": it does not start with a line of names or of numbers");
  }
  const bool is_named = has_names(lines);
  Head head{.comments = text.substr(start, comments_end - start),
            .data = {is_named ? text.size() - lines.bytes_left() : start, file.size()},
            .lines = is_named ? lines.count() : 0};
  if (!is_named) head.names = names_in_comment(head.comments, lines.fields().size());
  if (!head.names.empty()) return head;
  std::set<std::string> seen;
  for (const std::string_view field : lines.fields()) {
    head.names.push_back(is_named && !field.empty() ? std::string(field)
                                                    : fmt::format("col{}", seen.size() + 1));
    if (!seen.insert(head.names.back()).second) {
      throw UsageError(fmt::format("{}: line {} has the name '{}' twice", path, lines.count(),
                                   head.names.back()));
    }
  }
  return head;
}

/// The lines that begin in some bytes of one file.
struct Piece {
  std::size_t file = 0;
  Range bytes;
  std::uint64_t lines_before = 0;  ///< In its file. Known after the scan.
};

/// What the scan found in a piece. It stops at a bad line, which is then the last of `lines`.
struct Summary {
  std::uint32_t lines = 0;
  std::uint32_t rows = 0;
  std::int32_t fields_of_bad_line = -1;
};

class CsvReader : public TableReader {
 public:
  CsvReader(Job& job, std::vector<std::string> paths)
      : paths_(std::move(paths)), parsed_(job.threads() + 1) {
    origin = paths_[0];
    if (paths_.size() > 1) origin += fmt::format(" and {} more files", paths_.size() - 1);
    const std::vector<Head> heads = read_heads();
    cut_into_pieces(heads);
    const Results results = job.phase("scan " + origin, [&](Phase& phase) {
      phase.for_each(pieces_.size(), [&](std::uint64_t piece) { scan(phase, piece); });
    });
    count_rows(heads, results.gathered<Summary>("summaries"));
    choose_types(results.integers("evidence"), results.integers("first_text"));
  }

  void read(const Wanted&, std::uint64_t first_row, std::span<std::byte> into) const override {
    const std::uint64_t bytes = row_bytes(columns);
    rows_by_piece_.read(first_row, bytes, into,
                        [&](std::size_t piece, std::uint64_t first, std::span<std::byte> part) {
                          const auto all = parsed_.get(piece, [&] { return parse_piece(piece); });
                          std::memcpy(part.data(), &(*all)[first * bytes], part.size());
                        });
  }

 private:
  std::vector<Head> read_heads() {
    std::vector<Head> heads;
    for (const std::string& path : paths_) {
      Head& head = heads.emplace_back(read_head(path));
      const Comments comments(path, std::exchange(head.comments, {}), head.names);
      if (names_.empty()) {
        names_ = head.names;
        columns = comments.columns;
        header = comments.header;
      }
      if (std::exchange(head.names, {}) != names_) {
        throw UsageError(fmt::format("{}: its columns are not those of {}", path, paths_[0]));
      }
      merge_annotations(comments, *this);
    }
    return heads;
  }

  void cut_into_pieces(const std::vector<Head>& heads) {
    std::uint64_t total = 0;
    for (const Head& head : heads) total += head.data.size();
    const std::uint64_t step = std::max(kMinPieceBytes, total / kMaxPieces);
    for (std::size_t file = 0; file < heads.size(); ++file) {
      const Range data = heads[file].data;
      for (std::uint64_t begin = data.begin; begin < data.end; begin += step) {
        pieces_.push_back({file, {begin, std::min(begin + step, data.end)}});
      }
    }
  }

  std::string text_of(const Piece& piece) const {
    const File file(paths_[piece.file], O_RDONLY);
    if (piece.bytes.begin != kByteOrderMark.size()) return read_lines(file, piece.bytes);
    // These three bytes may be a mark, which no newline follows.
    return read_lines(file, {0, piece.bytes.end}).substr(kByteOrderMark.size());
  }

  void scan(Phase& phase, std::uint64_t piece) const {
    std::string text = text_of(pieces_[piece]);
    std::vector<Evidence> evidence(names_.size());
    std::vector<std::int64_t> text_places(names_.size(), kNowhere);
    Summary summary;
    Lines lines(text);
    for (; lines.next(); ++summary.rows) {
      if (lines.fields().size() != names_.size()) {
        summary.fields_of_bad_line = static_cast<std::int32_t>(lines.fields().size());
        break;
      }
      for (std::size_t index = 0; index < names_.size(); ++index) {
        evidence[index].add(lines.fields()[index]);
        if (evidence[index].has_text != 0 && text_places[index] == kNowhere) {
          text_places[index] = static_cast<std::int64_t>(piece << 32 | lines.count());
        }
      }
    }
    summary.lines = lines.count();
    std::vector<std::int64_t> words(evidence.size() * kEvidenceWords);
    std::memcpy(words.data(), evidence.data(), std::span(words).size_bytes());
    phase.gather("summaries", piece, summary);
    phase.reduce("evidence", Reduce::max, words);
    phase.reduce("first_text", Reduce::min, text_places);
  }

  std::string place(const Piece& piece, std::uint64_t line) const {
    return fmt::format("{}: line {}", paths_[piece.file], piece.lines_before + line);
  }

  void count_rows(std::vector<Head> heads, const std::vector<Summary>& summaries) {
    if (summaries.size() != pieces_.size()) throw UsageError(origin + ": it has changed");
    for (std::size_t index = 0; index < pieces_.size(); ++index) {
      Piece& piece = pieces_[index];
      const auto [lines, row_count, fields] = summaries[index];
      piece.lines_before = std::exchange(heads[piece.file].lines, heads[piece.file].lines + lines);
      if (fields == 0) {
        throw UsageError(place(piece, lines) + " has a quote that does not close its field");
      }
      if (fields > 0) {
        throw UsageError(
            fmt::format("{} has {} fields, not {}", place(piece, lines), fields, names_.size()));
      }
      rows_by_piece_.add(row_count);
    }
    rows = rows_by_piece_.rows();
  }

  void choose_types(const std::vector<std::int64_t>& words,
                    const std::vector<std::int64_t>& text_places) {
    for (std::size_t index = 0; index < names_.size(); ++index) {
      Evidence evidence;
      if (!pieces_.empty()) {
        std::memcpy(static_cast<void*>(&evidence), &words[index * kEvidenceWords], sizeof evidence);
      }
      columns[index].type = evidence.type();
      if (evidence.has_text == 0) continue;
      const std::int64_t at = text_places[index];
      first_text[names_[index]] = place(pieces_[at >> 32], at & UINT32_MAX);
    }
  }

  std::shared_ptr<std::vector<std::byte>> parse_piece(std::size_t piece) const {
    const std::vector<Placement> places = places_in_rows(0, columns);
    std::vector<std::uint64_t> sizes;
    for (const Column& column : columns) sizes.push_back(column.bytes());
    const std::uint64_t bytes = row_bytes(columns);
    auto all = std::make_shared<std::vector<std::byte>>(rows_by_piece_.rows_of(piece) * bytes);
    std::string text = text_of(pieces_[piece]);
    Lines lines(text);
    for (std::span<std::byte> rest = *all; !rest.empty(); rest = rest.subspan(bytes)) {
      bool fits = lines.next() && lines.fields().size() == columns.size();
      for (std::size_t i = 0; fits && i < columns.size(); ++i) {
        fits =
            parse(lines.fields()[i], columns[i].type[1], rest.subspan(places[i].offset, sizes[i]));
      }
      if (!fits) {
        throw UsageError(place(pieces_[piece], lines.count()) + " changed while it was being read");
      }
    }
    return all;
  }

  std::vector<std::string> paths_;
  std::vector<std::string> names_;
  std::vector<Piece> pieces_;
  Pieces rows_by_piece_;
  mutable Recent<std::vector<std::byte>> parsed_;
};

}  // namespace

std::shared_ptr<const TableReader> open_csv(Job& job, const Location& location) {
  check_has_no_part(location);
  return std::make_shared<CsvReader>(job, location.paths);
}

}  // namespace epocharray::trees
