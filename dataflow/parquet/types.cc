#include "dataflow/parquet/types.h"

#include <arrow/type.h>
#include <arrow/type_traits.h>

#include <numeric>

namespace epocharray::parquet_link {
namespace {

using Type = std::shared_ptr<arrow::DataType>;

const std::vector<std::pair<std::string, Type>>& numbers() {
  using Unit = arrow::TimeUnit;
  static const std::vector<std::pair<std::string, Type>> kNumbers{
      {"|b1", arrow::boolean()},
      {"|i1", arrow::int8()},
      {"<i2", arrow::int16()},
      {"<i4", arrow::int32()},
      {"<i8", arrow::int64()},
      {"|u1", arrow::uint8()},
      {"<u2", arrow::uint16()},
      {"<u4", arrow::uint32()},
      {"<u8", arrow::uint64()},
      {"<f2", arrow::float16()},
      {"<f4", arrow::float32()},
      {"<f8", arrow::float64()},
      {"<M8[D]", arrow::date32()},
      {"<M8[s]", arrow::timestamp(Unit::SECOND)},
      {"<M8[ms]", arrow::timestamp(Unit::MILLI)},
      {"<M8[us]", arrow::timestamp(Unit::MICRO)},
      {"<M8[ns]", arrow::timestamp(Unit::NANO)},
      {"<m8[s]", arrow::duration(Unit::SECOND)},
      {"<m8[ms]", arrow::duration(Unit::MILLI)},
      {"<m8[us]", arrow::duration(Unit::MICRO)},
      {"<m8[ns]", arrow::duration(Unit::NANO)}};
  return kNumbers;
}

}  // namespace

std::optional<Values> values_of(const arrow::DataType& type) {
  const arrow::Type::type id = type.id();
  if (id == arrow::Type::DICTIONARY)
    return values_of(*static_cast<const arrow::DictionaryType&>(type).value_type());
  if (id == arrow::Type::NA) return Values{.type = "<f8"};
  if (arrow::is_base_binary_like(id) || arrow::is_binary_view_like(id) ||
      id == arrow::Type::FIXED_SIZE_BINARY) {
    return Values{.type = "|S0"};
  }
  if (id == arrow::Type::LIST || id == arrow::Type::LARGE_LIST ||
      id == arrow::Type::FIXED_SIZE_LIST) {
    std::optional<Values> inner = values_of(*type.field(0)->type());
    if (!inner || inner->type == "|S0" || elements_from(*inner, 0) == 0) return std::nullopt;
    const auto* fixed = dynamic_cast<const arrow::FixedSizeListType*>(&type);
    inner->shape.insert(inner->shape.begin(), fixed != nullptr ? fixed->list_size() : 0);
    return inner;
  }
  // A timestamp with a zone counts in UTC.
  const auto* time = dynamic_cast<const arrow::TimestampType*>(&type);
  const Type in_utc = time != nullptr ? arrow::timestamp(time->unit()) : nullptr;
  for (const auto& [name, each] : numbers()) {
    if (each->Equals(in_utc ? *in_utc : type)) return Values{.type = name};
  }
  return std::nullopt;
}

Type element_type_of(const Values& values) {
  if (values.type[1] == 'S' || values.type[1] == 'U') return arrow::utf8();
  for (const auto& [name, each] : numbers()) {
    if (name.substr(1) == values.type.substr(1)) return each;
  }
  throw std::runtime_error("the " + values.type + " of column '" + values.name +
                           "' can't be written as Parquet");
}

std::size_t element_bytes(const Values& values) {
  return std::stoul(values.type.substr(2)) * (values.type[1] == 'U' ? sizeof(char32_t) : 1);
}

std::size_t elements_from(const Values& values, std::size_t axis) {
  const std::span inner = std::span(values.shape).subspan(axis);
  return std::accumulate(inner.begin(), inner.end(), std::size_t{1}, std::multiplies());
}

}  // namespace epocharray::parquet_link
