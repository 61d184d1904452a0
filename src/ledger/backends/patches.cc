// A patch is deflated. It holds the checksum of its result, and then steps. Each step has some new
// bytes, followed by a range of the old text.
#include "ledger/backends/patches.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/check.h"
#include "base/deflate.h"
#include "base/hash.h"
#include "base/varint.h"

namespace epocharray {
namespace {

/// A range of the old text is found if it covers one of that text's aligned pieces, or is this long
/// and closely follows the range before.
constexpr size_t kPieceBytes = 32;
/// A view change makes two, and readers may lag by one.
constexpr size_t kMaxEditions = 3;

size_t common_prefix(std::string_view a, std::string_view b) {
  return std::ranges::mismatch(a, b).in1 - a.begin();
}

size_t common_suffix(std::string_view a, std::string_view b) {
  return std::mismatch(a.rbegin(), a.rend(), b.rbegin(), b.rend()).first - a.rbegin();
}

uint32_t checksum_of(std::string_view text) { return checksum(std::as_bytes(std::span(text))); }

/// A range's offset is given from the end of the range before, so that like steps have like bytes.
/// The lowest bit says that it lies before that end.
struct Steps {
  void add(std::string_view new_bytes, size_t old_offset, size_t old_bytes) {
    append_varint(bytes, new_bytes.size());
    bytes += new_bytes;
    append_varint(
        bytes, old_offset < old_end ? 2 * (old_end - old_offset) + 1 : 2 * (old_offset - old_end));
    append_varint(bytes, old_bytes);
    old_end = old_offset + old_bytes;
  }

  std::string bytes;
  size_t old_end = 0;
};

}  // namespace

std::string make_patch(std::string_view from, std::string_view to) {
  Steps steps;
  append_varint(steps.bytes, checksum_of(to));
  size_t done = common_prefix(from, to);
  steps.add("", 0, done);

  absl::flat_hash_map<std::string_view, size_t> pieces;
  for (size_t at = done; at + kPieceBytes <= from.size(); at += kPieceBytes) {
    pieces.emplace(from.substr(at, kPieceBytes), at);
  }
  const auto find = [&](std::string_view piece) {
    const size_t near = from.substr(steps.old_end, 2 * kPieceBytes).find(piece);
    if (near != from.npos) return steps.old_end + near;
    const auto far = pieces.find(piece);
    return far != pieces.end() ? far->second : from.npos;
  };
  for (size_t at = done; !pieces.empty() && at + kPieceBytes <= to.size();) {
    const size_t found = find(to.substr(at, kPieceBytes));
    if (found == from.npos) {
      ++at;
      continue;
    }
    const size_t before = common_suffix(from.substr(0, found), to.substr(done, at - done));
    const size_t after = common_prefix(from.substr(found), to.substr(at));
    steps.add(to.substr(done, at - before - done), found - before, before + after);
    done = at += after;
  }
  steps.add(to.substr(done), steps.old_end, 0);
  return deflated(steps.bytes);
}

std::string apply_patch(std::string_view from, std::string_view patch) {
  const std::string plain = inflated(patch);
  std::string_view steps = plain;
  const uint64_t expected_checksum = take_varint(steps);
  std::string to;
  for (uint64_t old_end = 0; !steps.empty();) {
    const std::string_view new_bytes = steps.substr(0, take_varint(steps));
    steps.remove_prefix(new_bytes.size());
    const uint64_t jump = take_varint(steps);
    const uint64_t old_offset = jump % 2 == 1 ? old_end - jump / 2 : old_end + jump / 2;
    if (old_offset > from.size()) throw Malformed("patch");
    const std::string_view old_bytes = from.substr(old_offset, take_varint(steps));
    to.append(new_bytes).append(old_bytes);
    old_end = old_offset + old_bytes.size();
  }
  if (checksum_of(to) != expected_checksum) throw Malformed("patch");
  return to;
}

void Editions::add(uint64_t id, std::string_view text) {
  if (has(id)) return;
  editions_.push_back({id, std::string(text)});
  if (editions_.size() > kMaxEditions) editions_.pop_front();
  patches_.clear();
}

bool Editions::has(uint64_t id) const {
  return id == 0 || std::ranges::count(editions_, id, &Edition::id) != 0;
}

std::string_view Editions::text(uint64_t id) const {
  EA_CHECK(has(id));
  if (id == 0) return "";
  return std::ranges::find(editions_, id, &Edition::id)->text;
}

const std::string& Editions::patch(uint64_t from, uint64_t to) {
  std::string& patch = patches_[{from, to}];
  if (patch.empty()) patch = make_patch(text(from), text(to));
  return patch;
}

}  // namespace epocharray
