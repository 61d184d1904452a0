#include "base/outputs.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/hash.h"

namespace epocharray {
namespace {

constexpr char kChangedVariable[] = "EPOCHARRAY_CHANGED_OUTPUTS";

// A word's weight is the product of one for its place in its page, and one for that page. Saved
// runs depend on these numbers.
using Word = uint32_t;
constexpr uint64_t kWordsPerPage = 1024;
constexpr uint64_t kBytesPerPage = kWordsPerPage * sizeof(Word);

constexpr auto kWeights = [] {
  std::array<uint64_t, kWordsPerPage> weights{};
  for (uint64_t word = 0; word < kWordsPerPage; ++word) weights[word] = scramble(~word);
  return weights;
}();

/// `bytes` begin at `offset`, and lie within one page.
uint64_t sum_in_page(uint64_t offset, std::span<const std::byte> bytes) {
  uint64_t sum = 0, at = offset % kBytesPerPage;
  const std::byte* next = bytes.data();
  const uint64_t end = at + bytes.size();
  const auto add_byte = [&] {
    sum += kWeights[at / sizeof(Word)] *
           (std::to_integer<uint64_t>(*next++) << (8 * (at % sizeof(Word))));
  };
  for (; at < end && at % sizeof(Word) != 0; ++at) add_byte();
  const auto weights = std::span(kWeights).subspan(at / sizeof(Word), (end - at) / sizeof(Word));
#pragma GCC unroll 8
  for (const uint64_t weight : weights) {
    Word word = 0;
    std::memcpy(&word, next, sizeof word);
    next += sizeof word;
    sum += weight * word;
  }
  at += weights.size() * sizeof(Word);
  for (; at < end; ++at) add_byte();
  return sum * (scramble(offset / kBytesPerPage + 1) | 1);
}

}  // namespace

uint64_t weighted_sum(uint64_t offset, std::span<const std::byte> bytes) {
  uint64_t sum = 0;
  while (!bytes.empty()) {
    const uint64_t count = std::min(bytes.size(), kBytesPerPage - offset % kBytesPerPage);
    sum += sum_in_page(offset, bytes.first(count));
    bytes = bytes.subspan(count);
    offset += count;
  }
  return sum;
}

bool is_declared_changed(const std::string& name) {
  const char* const patterns = std::getenv(kChangedVariable);
  if (patterns == nullptr) return false;
  const std::vector<std::string> each = absl::StrSplit(patterns, ':');
  return name == patterns || std::ranges::any_of(each, [&](const std::string& pattern) {
           return name == pattern || fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
         });
}

std::string why_output_is_refused(const std::string& name, std::string_view finding,
                                  std::string_view remedy) {
  return fmt::format(
      "{}: the run that this one continues wrote it, but {}: put it back, or {}. If that is as you "
      "meant it, set {}={}",
      name, finding, remedy, kChangedVariable, name);
}

}  // namespace epocharray
