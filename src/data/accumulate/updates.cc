#include "data/accumulate/updates.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>

namespace epocharray {
namespace {

/// What an update takes beside two copies of its value: its place in the hash table, in the list
/// that is sorted, and in the result.
constexpr size_t kBookkeepingBytes = 56;

template <class T, Reduce how>
T combined(T a, T b) {
  if constexpr (how == Reduce::sum && std::is_integral_v<T>) {
    return static_cast<T>(static_cast<uint64_t>(a) + static_cast<uint64_t>(b));
  } else if constexpr (how == Reduce::sum) {
    return a + b;
  } else {
    // std::min and std::max keep a NaN only if it is on the left.
    return std::isnan(b) ? b : how == Reduce::min ? std::min(a, b) : std::max(a, b);
  }
}

template <class T, Reduce how>
void combine_records(std::byte* into, const std::byte* value, uint32_t bytes) {
  for (uint32_t offset = 0; offset < bytes; offset += sizeof(T)) {
    T a;
    T b;
    std::memcpy(&a, into + offset, sizeof a);
    std::memcpy(&b, value + offset, sizeof b);
    a = combined<T, how>(a, b);
    std::memcpy(into + offset, &a, sizeof a);
  }
}

struct ElementType {
  std::string_view name;
  uint32_t bytes;
  std::array<Combiner::Function, 3> functions;  // By Reduce.
};

template <class T>
constexpr ElementType element_type(std::string_view name) {
  return {name,
          sizeof(T),
          {combine_records<T, Reduce::sum>, combine_records<T, Reduce::min>,
           combine_records<T, Reduce::max>}};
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
  name_ = fmt::format("{} of {}", kOperatorNames[operation], name);
}

void Updates::append(uint64_t index, const std::byte* value) {
  const size_t end = bytes_.size();
  bytes_.resize(end + update_bytes_);
  std::memcpy(&bytes_[end], &index, sizeof index);
  std::memcpy(&bytes_[end + sizeof index], value, update_bytes_ - sizeof index);
}

void Updates::append_bytes(std::span<const std::byte> bytes) {
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
}

void Updates::erase_first(size_t count) {
  bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<ptrdiff_t>(count * update_bytes_));
}

UpdateBuffer::UpdateBuffer(Combiner combiner, size_t memory_bytes)
    : combiner_(std::move(combiner)),
      capacity_(memory_bytes / (kBookkeepingBytes + 2 * size_t{combiner_.record_bytes()}) + 1) {}

void UpdateBuffer::add(uint64_t index, const std::byte* value) {
  const size_t record_bytes = combiner_.record_bytes();
  const auto [place, is_new] = positions_.try_emplace(index, positions_.size());
  if (!is_new) return combiner_(&values_[place->second * record_bytes], value);
  if (values_.empty()) values_.reserve(capacity_ * record_bytes);
  values_.insert(values_.end(), value, value + record_bytes);
}

Updates UpdateBuffer::take() {
  std::vector<std::pair<uint64_t, uint32_t>> order(positions_.begin(), positions_.end());
  boost::sort::pdqsort_branchless(order.begin(), order.end(),
                                  [](const auto& a, const auto& b) { return a.first < b.first; });
  const size_t record_bytes = combiner_.record_bytes();
  Updates updates(combiner_.record_bytes());
  updates.reserve(order.size());
  for (const auto& [index, position] : order)
    updates.append(index, &values_[position * record_bytes]);
  positions_.clear();
  positions_.reserve(order.size());
  values_.clear();
  return updates;
}

}  // namespace epocharray
