#include "ledger/backends/record_split.h"

#include <isa-l/igzip_lib.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <stdexcept>
#include <vector>

#include "base/check.h"
#include "base/hash.h"

namespace epocharray {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
/// The base's id, how many of its bytes the record begins with, and the record's checksum.
constexpr size_t kDeltaHeaderBytes = 3 * kWordBytes;
/// Several times what 65,535 workers with the longest names take.
constexpr size_t kMaxRecordBytes = 256 << 20;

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

uint8_t* bytes_of(std::string_view text) {
  return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));  // ISA-L knows no const.
}

std::string deflated(std::string_view bytes) {
  std::vector<uint8_t> tables(ISAL_DEF_LVL1_DEFAULT);
  std::string packed(bytes.size() + bytes.size() / 8 + ISAL_DEF_MAX_HDR_SIZE, '\0');
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->level = 1;
  stream->level_buf = tables.data();
  stream->level_buf_size = tables.size();
  stream->end_of_stream = 1;
  stream->next_in = bytes_of(bytes);
  stream->avail_in = bytes.size();
  stream->next_out = bytes_of(packed);
  stream->avail_out = packed.size();
  EA_CHECK(isal_deflate_stateless(stream.get()) == COMP_OK);
  packed.resize(stream->total_out);
  return packed;
}

/// A stored base is its id, the size of its record, and that record deflated. Those of older
/// versions have an odd id, which the record follows as it is. This returns that older form.
std::string unpacked(std::string_view base) {
  if (word_at(base, 0) % 2 == 1) return std::string(base);
  const uint64_t record_bytes = word_at(base, 1);
  if (record_bytes > kMaxRecordBytes) throw std::runtime_error("its record is damaged");
  std::string plain(base.substr(0, kWordBytes));
  plain.resize(kWordBytes + record_bytes);
  const auto state = std::make_unique<inflate_state>();
  isal_inflate_init(state.get());
  state->next_in = bytes_of(base) + 2 * kWordBytes;
  state->avail_in = base.size() - 2 * kWordBytes;
  state->next_out = bytes_of(plain) + kWordBytes;
  state->avail_out = record_bytes;
  if (isal_inflate_stateless(state.get()) != ISAL_DECOMP_OK) {
    throw std::runtime_error("its record is damaged");
  }
  return plain;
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
  return {make_delta(id, record, record.size()), word(id) + word(record.size()) + deflated(record)};
}

std::optional<std::string> RecordSplit::join(uint64_t version, const Parts& parts) {
  const uint64_t id = word_at(parts.delta, 0);
  const uint64_t shared_bytes = word_at(parts.delta, 1);
  const uint64_t expected_checksum = word_at(parts.delta, 2);
  const std::string given = id != 0 && parts.base ? unpacked(*parts.base) : "";
  const std::string_view base = id == 0 || parts.base ? given : base_;
  if (id != 0 && (base.empty() || word_at(base, 0) != id)) return std::nullopt;
  const std::string_view old_record = base.substr(std::min(base.size(), kWordBytes));
  if (shared_bytes > old_record.size()) throw std::runtime_error("its record's base is too short");
  std::string record(old_record.substr(0, shared_bytes));
  record.append(parts.delta, kDeltaHeaderBytes);
  if (checksum_of(record) != expected_checksum) throw std::runtime_error("its record is damaged");
  if (version > version_) {
    version_ = version;
    if (base.data() != base_.data()) base_ = base;
  }
  return record;
}

}  // namespace epocharray
