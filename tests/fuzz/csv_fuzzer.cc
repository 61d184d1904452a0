// Any text can be split into fields, and every field fits the type that was inferred from it. Its
// head is refused, or describes each column, and ends where a line begins.
#include "base/check.h"
#include "dataflow/formats/csv_head.h"

namespace {

using namespace epocharray::dataflow::csv;

void check_fields(std::string text, const Dialect& dialect) {
  std::vector<std::string_view> column;
  Evidence evidence;
  for (Lines lines(text, dialect); lines.next();) {
    for (const std::string_view field : lines.fields()) evidence.add(column.emplace_back(field));
  }
  const char kind = evidence.type()[1];
  for (const std::string_view field : column) {
    std::vector<std::byte> value(kind == 'S' ? evidence.width : 8);
    EA_CHECK(parse(field, kind, value));
  }
}

void check_head(const char* path, const std::string& text) try {
  const Head head = parse_head(path, text, text.size());
  if (head.columns.empty()) return;
  const std::string above = text.substr(0, head.body.bytes.begin);
  EA_CHECK(head.declared.size() == head.columns.size());
  EA_CHECK(above.size() == head.body.bytes.begin);
  if (above == text) return;
  EA_CHECK(above.empty() || above == kByteOrderMark || above.ends_with('\n'));
  EA_CHECK(std::cmp_equal(std::ranges::count(above, '\n'), head.body.lines_before));
  check_fields(text.substr(above.size()), head.dialect);
} catch (const epocharray::UsageError& refusal) {
  EA_CHECK(std::string_view(refusal.what()).starts_with(path));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(data, data + size);
  const Dialect dialects[] = {{},
                              {'\t'},
                              {' ', {0, 2}},
                              {.quotes_span_lines = true},
                              {';'},
                              {.separator = ' ', .tab_is_space = true}};
  const char* const paths[] = {"a.csv", "a.tsv", "a.txt"};
  check_fields(text, dialects[size % std::size(dialects)]);
  check_head(paths[size % std::size(paths)], text);
  return 0;
}
