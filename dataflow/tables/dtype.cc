#include "dataflow/tables/dtype.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <utility>

#include "dataflow/tables/chunk_grid.h"
#include "epocharray/errors.hpp"

namespace epocharray::dataflow {
namespace {

constexpr int kMaxDepth = 8;

class Parser {
 public:
  explicit Parser(std::string_view text) : rest_(text) {}

  Literal value(int depth) {
    skip(" \n");
    if (rest_.empty() || depth > kMaxDepth) fail();
    if (rest_[0] == '\'' || rest_[0] == '"') return string();
    if (const auto bracket = std::string_view("([{").find(rest_[0]); bracket != kNone) {
      return list(")]}"[bracket], depth);
    }
    const std::size_t length = std::min(rest_.find_first_of(" \n,:)]}"), rest_.size());
    if (length == 0) fail();
    return {Literal::Kind::word, std::string(take(length))};
  }

 private:
  static constexpr std::size_t kNone = std::string_view::npos;

  [[noreturn]] static void fail() { throw UsageError("its description of the type is malformed"); }
  std::string_view take(std::size_t length) {
    return std::exchange(rest_, rest_.substr(length)).substr(0, length);
  }
  void skip(std::string_view characters) {
    take(std::min(rest_.find_first_not_of(characters), rest_.size()));
  }

  Literal string() {
    const std::size_t end = rest_.find(rest_[0], 1);
    if (end == kNone) fail();
    return {Literal::Kind::string, std::string(take(end + 1).substr(1, end - 1))};
  }

  Literal list(char closer, int depth) {
    take(1);
    Literal list{Literal::Kind::list};
    for (skip(" \n"); !rest_.starts_with(closer); skip(" \n,:")) {
      list.items.push_back(value(depth + 1));
    }
    take(1);
    return list;
  }

  std::string_view rest_;
};

Column checked(Column column) {
  const std::string_view type = column.type;
  if (type.size() < 3 || std::string_view("<>|").find(type[0]) == std::string_view::npos ||
      column.element_bytes() == 0) {
    throw UsageError(fmt::format("the type '{}' is not supported", type));
  }
  column.bytes();  // Throws if it is absurd.
  return column;
}

/// A name goes between quotes and is not escaped, but a file may have any bytes in one. Bytes that
/// would need an escape are replaced. A name that is `taken` then gets a number, since NumPy
/// refuses duplicate names.
std::string spellable(std::string name, std::set<std::string>& taken) {
  const auto needs_escape = [](char c) { return c == '\'' || c == '\\' || c < ' ' || c > '~'; };
  std::ranges::replace_if(name, needs_escape, '_');
  if (name.empty()) return name;  // Padding.
  std::string unique = name;
  for (int number = 2; !taken.insert(unique).second; ++number) {
    unique = fmt::format("{}_{}", name, number);
  }
  return unique;
}

/// Renames any column that only its new spelling would make the mask of another.
void rename_false_masks(const Columns& columns, std::vector<std::string>& names) {
  if (std::ranges::equal(columns, names, {}, &Column::name)) return;
  Columns spelled = columns;
  for (std::size_t i = 0; i < names.size(); ++i) spelled[i].name = names[i];
  for (std::size_t i = 0; i < names.size(); ++i) {
    const std::optional<std::size_t> mask = mask_of(spelled, spelled[i]);
    if (!mask || mask == mask_of(columns, columns[i])) continue;
    std::set<std::string> taken(names.begin(), names.end());
    std::ranges::replace(names[*mask], '.', '_');
    spelled[*mask].name = names[*mask] = spellable(names[*mask], taken);
  }
}

}  // namespace

bool is_plain(const Columns& columns) { return columns.size() == 1 && columns[0].name.empty(); }

Literal Literal::parse(std::string_view text) { return Parser(text).value(0); }

const Literal& Literal::at(std::string_view key) const {
  for (std::size_t i = 0; i + 1 < items.size(); i += 2) {
    if (items[i].text == key) return items[i + 1];
  }
  throw UsageError(fmt::format("its header has no '{}'", key));
}

std::vector<std::uint64_t> Literal::as_shape() const {
  std::vector<std::uint64_t> shape;
  for (const Literal& item : kind == Kind::list ? std::span(items) : std::span(this, 1)) {
    const char* begin = item.text.data();
    if (std::from_chars(begin, begin + item.text.size(), shape.emplace_back()).ec != std::errc()) {
      throw UsageError(fmt::format("'{}' is no length", item.text));
    }
  }
  return shape;
}

Columns columns_of(const Literal& descr) {
  if (descr.kind == Literal::Kind::string) return {checked({"", descr.text})};
  Columns columns;
  for (const Literal& field : descr.items) {
    const auto& parts = field.items;
    if (parts.size() < 2 || parts[1].kind != Literal::Kind::string) {
      throw UsageError("nested records are not supported");
    }
    // A field with a title has the pair of its title and its name.
    const Literal& name = parts[0].items.size() == 2 ? parts[0].items[1] : parts[0];
    if (name.kind != Literal::Kind::string) throw UsageError("the name of a field is no string");
    columns.push_back(
        checked({name.text, parts[1].text,
                 parts.size() > 2 ? parts[2].as_shape() : std::vector<std::uint64_t>()}));
  }
  return columns;
}

Column column_of_records(const Literal& descr, std::vector<std::uint64_t> shape) {
  const Columns fields = columns_of(descr);
  return checked({.type = fmt::format("|V{}", row_bytes(fields)),
                  .shape = std::move(shape),
                  .fields = descr_of(fields)});
}

std::string spell_shape(const std::vector<std::uint64_t>& shape) {
  return fmt::format("({}{})", fmt::join(shape, ", "), shape.size() == 1 ? "," : "");
}

std::vector<std::string> spelled_names(const Columns& columns) {
  std::vector<std::string> names;
  std::set<std::string> taken;
  for (const Column& column : columns) names.push_back(spellable(column.name, taken));
  // A mask follows its column's spelling, or it could pass for the mask of another.
  std::map<std::string, std::string> of_masks;
  for (std::size_t i = 0; i < names.size(); ++i)
    of_masks.emplace(columns[i].name + ".mask", names[i] + ".mask");
  taken.clear();
  for (std::size_t i = 0; i < names.size(); ++i) {
    const auto mask = of_masks.find(columns[i].name);
    names[i] = spellable(mask == of_masks.end() ? names[i] : mask->second, taken);
  }
  rename_false_masks(columns, names);
  return names;
}

std::string descr_of(const Columns& columns) {
  if (is_plain(columns) && !columns[0].fields.empty()) return columns[0].fields;
  if (is_plain(columns)) return fmt::format("'{}'", columns[0].type);
  std::vector<std::string> fields;
  const std::vector<std::string> names = spelled_names(columns);
  for (const Column& column : columns) {
    fields.push_back(fmt::format("('{}', '{}'{})", names[fields.size()], column.type,
                                 column.shape.empty() ? "" : ", " + spell_shape(column.shape)));
  }
  return fmt::format("[{}]", fmt::join(fields, ", "));
}

Columns columns_of_record(const std::string& type, std::uint64_t record_bytes) {
  if (const std::string rows = row_type_of(type); rows != type) {
    return columns_of_record(rows, record_bytes);
  }
  if (type.empty()) return {{"", "|u1", {record_bytes}}};
  Columns columns;
  if (type.starts_with('[')) {
    columns = columns_of(Literal::parse(type));
  } else if (type.starts_with('(')) {
    const std::string element = type.substr(type.find(')') + 1);
    const std::vector<std::uint64_t> shape = Literal::parse(type).as_shape();
    columns = {element.starts_with('[') ? column_of_records(Literal::parse(element), shape)
                                        : checked({"", element, shape})};
  } else {
    columns = {checked({"", type})};
  }
  const bool is_wide = is_plain(columns) && columns[0].element_bytes() == record_bytes;
  if (row_bytes(columns) == 0 || (row_bytes(columns) != record_bytes && !is_wide)) {
    throw UsageError(fmt::format("the type {} does not have {} bytes", type, record_bytes));
  }
  return columns;
}

std::string record_type_of(const Columns& columns) {
  if (!is_plain(columns)) return descr_of(columns);
  const Column& only = columns[0];
  return (only.shape.empty() ? "" : spell_shape(only.shape)) +
         (only.fields.empty() ? only.type : only.fields);
}

}  // namespace epocharray::dataflow
