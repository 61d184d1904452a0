#include "ledger/backends/record_split.h"

#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "base/deflate.h"
#include "base/hash.h"

namespace epocharray {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
/// The base's id, how many of its bytes the record begins with, and the record's checksum.
constexpr size_t kDeltaHeaderBytes = 3 * kWordBytes;

std::string word(uint64_t value) { return {reinterpret_cast<const char*>(&value), kWordBytes}; }

uint64_t word_at(std::string_view bytes, size_t index) {
  if (bytes.size() < (index + 1) * kWordBytes) throw std::runtime_error("its record is cut short");
  uint64_t value = 0;
  std::memcpy(&value, &bytes[index * kWordBytes], kWordBytes);
  return value;
}

/// Never 0, so that a delta of zeros does not pass for an empty record.
uint64_t checksum_of(std::string_view record) {
  return uint64_t{1} << 32 | checksum(std::as_bytes(std::span(record)));
}

std::string make_delta(uint64_t base_id, std::string_view record, size_t shared_bytes) {
  return (word(base_id) + word(shared_bytes) + word(checksum_of(record)))
      .append(record.substr(shared_bytes));
}

/// A stored base is its id, and then its record deflated.
std::string unpacked(std::string_view base) {
  const uint64_t id = word_at(base, 0);
  return word(id) + inflated(base.substr(kWordBytes));
}

}  // namespace

RecordSplit::Parts RecordSplit::split(uint64_t expected, std::string_view record,
                                      uint64_t random) const {
  const bool has_base = expected == version_ && !base_.empty();
  const std::string_view base = has_base ? std::string_view(base_).substr(kWordBytes) : "";
  const size_t shared_bytes = std::ranges::mismatch(record, base).in1 - record.begin();
  if (record.size() - shared_bytes <= kMaxDeltaBytes) {
    return {make_delta(has_base ? word_at(base_, 0) : 0, record, shared_bytes)};
  }
  const uint64_t id = random << 2 | 2;
  return {make_delta(id, record, record.size()), word(id) + deflated(record)};
}

uint64_t RecordSplit::base_id(std::string_view delta_or_base) {
  return delta_or_base.empty() ? 0 : word_at(delta_or_base, 0);
}

std::optional<std::string> RecordSplit::join(uint64_t version, const Parts& parts) {
  if (word_at(parts.delta, 0) == 0) return join(version, parts.delta, "");
  if (parts.base) return join(version, parts.delta, unpacked(*parts.base));
  return join(version, parts.delta, base_);
}

std::optional<std::string> RecordSplit::join(uint64_t version, std::string_view delta,
                                             std::string_view base) {
  const uint64_t id = word_at(delta, 0);
  const uint64_t shared_bytes = word_at(delta, 1);
  const uint64_t expected_checksum = word_at(delta, 2);
  if (id != 0 && (base.empty() || word_at(base, 0) != id)) return std::nullopt;
  const std::string_view old_record = base.substr(std::min(base.size(), kWordBytes));
  if (shared_bytes > old_record.size()) throw std::runtime_error("its record's base is too short");
  std::string record(old_record.substr(0, shared_bytes));
  record.append(delta, kDeltaHeaderBytes);
  if (checksum_of(record) != expected_checksum) throw std::runtime_error("its record is damaged");
  if (version > version_) {
    version_ = version;
    if (base.data() != base_.data()) base_ = base;
  }
  return record;
}

}  // namespace epocharray
