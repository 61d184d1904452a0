#include "data/accumulate/combiner.h"

#include <fmt/format.h>

#include <array>
#include <cstring>

#include "base/reduce.h"
#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

template <class T, Reduce how>
void combine_records(std::byte* into, const std::byte* value, uint32_t bytes) {
  for (uint32_t offset = 0; offset < bytes; offset += sizeof(T)) {
    T a;
    T b;
    std::memcpy(&a, into + offset, sizeof a);
    std::memcpy(&b, value + offset, sizeof b);
    a = reduced(how, a, b);
    std::memcpy(into + offset, &a, sizeof a);
  }
}

template <class T, Reduce how>
void apply_list(std::span<const std::byte> updates, uint64_t first, std::byte* records,
                uint32_t bytes) {
  for (size_t at = 0; at < updates.size(); at += sizeof first + bytes) {
    uint64_t index = 0;
    std::memcpy(&index, &updates[at], sizeof index);
    combine_records<T, how>(records + (index - first) * bytes, &updates[at + sizeof index], bytes);
  }
}

struct ElementType {
  std::string_view name;
  uint32_t bytes;
  std::array<Combiner::Function, 3> functions;  // By Reduce.
  std::array<Combiner::ListFunction, 3> list_functions;
};

template <class T>
constexpr ElementType element_type(std::string_view name) {
  return {name,
          sizeof(T),
          {combine_records<T, Reduce::sum>, combine_records<T, Reduce::min>,
           combine_records<T, Reduce::max>},
          {apply_list<T, Reduce::sum>, apply_list<T, Reduce::min>, apply_list<T, Reduce::max>}};
}

constexpr std::array kElementTypes{element_type<int8_t>("|i1"),  element_type<uint8_t>("|u1"),
                                   element_type<int16_t>("<i2"), element_type<uint16_t>("<u2"),
                                   element_type<int32_t>("<i4"), element_type<uint32_t>("<u4"),
                                   element_type<int64_t>("<i8"), element_type<uint64_t>("<u8"),
                                   element_type<float>("<f4"),   element_type<double>("<f8")};
constexpr std::array kOperatorNames{"sum", "min", "max"};

}  // namespace

Combiner::Combiner(Reduce how, std::string_view type, uint32_t record_bytes)
    : record_bytes_(record_bytes) {
  const auto operation = static_cast<size_t>(how);
  if (operation >= kOperatorNames.size()) throw UsageError("the operator must be sum, min or max");
  const std::string_view name = type.starts_with('(') ? type.substr(type.find(')') + 1) : type;
  const auto element = std::ranges::find(kElementTypes, name, &ElementType::name);
  if (element == kElementTypes.end() || record_bytes % element->bytes != 0) {
    throw UsageError(fmt::format(
        "records of {} bytes and type '{}' can't be accumulated: a record must be one or several "
        "integers or floating-point numbers of one type",
        record_bytes, type));
  }
  combine_ = element->functions[operation];
  apply_ = element->list_functions[operation];
  name_ = fmt::format("{} of {}", kOperatorNames[operation], name);
}

}  // namespace epocharray
