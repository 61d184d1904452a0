#include "cluster/metadata/saved_phases.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "rpc/wire/convert.h"

namespace epocharray {

SavedPhases::SavedPhases(std::string encoded) : bytes_(std::move(encoded)) {
  for (size_t offset = 0; offset < bytes_.size();) {
    const size_t left = bytes_.size() - offset;
    if (left < sizeof(Header) || header_at(offset).bytes > left - sizeof(Header)) {
      throw Malformed("list of saved phases");
    }
    last_offset_ = offset;
    count_ += header_at(offset).repeats;
    offset += sizeof(Header) + header_at(offset).bytes;
  }
}

SavedPhases::Header SavedPhases::header_at(size_t offset) const {
  Header header;
  std::memcpy(&header, &bytes_[offset], sizeof header);
  return header;
}

std::string_view SavedPhases::body_at(size_t offset) const {
  return std::string_view(bytes_).substr(offset + sizeof(Header), header_at(offset).bytes);
}

void SavedPhases::append(wire::Outcome outcome) {
  forget_unfinished_items();
  outcome.mutable_step()->clear_ordinal();
  append(outcome.SerializeAsString(), 1);
}

void SavedPhases::forget_unfinished_items() {
  if (bytes_.empty() || body_at(last_offset_).find(kUnfinishedItems) == std::string::npos) return;
  auto last = wire::parse<wire::Outcome>(body_at(last_offset_));
  for (wire::Reduction& reduction : *last.mutable_reductions()) {
    if (reduction.name() == kUnfinishedItems) reduction.clear_parts();
  }
  const std::string body = last.SerializeAsString();
  const Header header{header_at(last_offset_).repeats, static_cast<uint32_t>(body.size())};
  bytes_.resize(last_offset_);
  bytes_.append(reinterpret_cast<const char*>(&header), sizeof header).append(body);
}

void SavedPhases::replace_loop(wire::Outcome outcome) {
  const uint64_t first = outcome.step().loop().first_ordinal(), last = count_;
  if (first > last) throw Malformed("start of a loop");
  outcome.mutable_step()->clear_ordinal();
  outcome.mutable_step()->mutable_loop()->set_last_ordinal(last);
  truncate(first);
  append(outcome.SerializeAsString(), last + 1 - first);
}

void SavedPhases::append(const std::string& body, uint64_t repeats) {
  while (repeats > 0) {
    Header header{0, static_cast<uint32_t>(body.size())};
    if (!bytes_.empty() && body_at(last_offset_) == body &&
        header_at(last_offset_).repeats < UINT32_MAX) {
      header = header_at(last_offset_);
    } else {
      last_offset_ = bytes_.size();
      bytes_.append(sizeof header, '\0').append(body);
    }
    const uint32_t added = std::min<uint64_t>(repeats, UINT32_MAX - header.repeats);
    header.repeats += added;
    std::memcpy(&bytes_[last_offset_], &header, sizeof header);
    count_ += added;
    repeats -= added;
  }
}

void SavedPhases::truncate(uint64_t count) {
  size_t end = 0;
  for (count_ = 0; count_ < count;) {
    Header header = header_at(end);
    header.repeats = std::min<uint64_t>(header.repeats, count - count_);
    std::memcpy(&bytes_[end], &header, sizeof header);
    count_ += header.repeats;
    last_offset_ = std::exchange(end, end + sizeof header + header.bytes);
  }
  bytes_.resize(end);
  cursor_ = {};
}

wire::Outcome SavedPhases::at(uint64_t ordinal) const {
  EA_CHECK(ordinal < count_);
  if (ordinal < cursor_.ordinal) cursor_ = {};
  for (Header header = header_at(cursor_.offset); ordinal >= cursor_.ordinal + header.repeats;
       header = header_at(cursor_.offset)) {
    cursor_ = {cursor_.offset + sizeof header + header.bytes, cursor_.ordinal + header.repeats};
  }
  auto outcome = wire::parse<wire::Outcome>(body_at(cursor_.offset));
  outcome.mutable_step()->set_ordinal(ordinal);
  return outcome;
}

}  // namespace epocharray
