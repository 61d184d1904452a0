// Any text can be split into fields, and every field fits the type that was inferred from it.
#include "base/check.h"
#include "dataflow/formats/csv_text.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace epocharray::dataflow::csv;
  std::vector<char> text(data, data + size);
  std::vector<std::string_view> column;
  Evidence evidence;
  const Dialect dialects[] = {{},
                              {'\t'},
                              {' ', {false, true}},
                              {.quotes_span_lines = true},
                              {';'},
                              {.separator = ' ', .tab_is_space = true}};
  for (Lines lines(text, dialects[size % std::size(dialects)]); lines.next();) {
    for (const std::string_view field : lines.fields()) evidence.add(column.emplace_back(field));
  }
  const char kind = evidence.type()[1];
  for (const std::string_view field : column) {
    std::vector<std::byte> value(kind == 'S' ? evidence.width : 8);
    EA_CHECK(parse(field, kind, value));
  }
  return 0;
}
