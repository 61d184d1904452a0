#include "checkpoint/format/names.h"

#include <fmt/format.h>

#include <charconv>

namespace epocharray::checkpoint {
namespace {

/// Takes the number after the next hyphen, or gives 0.
uint64_t take_number(std::string_view& text, int base) {
  text.remove_prefix(text.find('-') + 1);
  uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, base);
  return number;
}

}  // namespace

std::string manifest_name(uint64_t sequence) { return fmt::format("checkpoint-{:06}", sequence); }

std::string draft_name(uint64_t sequence, uint64_t attempt) {
  return fmt::format("draft-{:06}-{:016x}", sequence, attempt);
}

std::string data_file_name(const FileName& name) {
  return fmt::format("data-{:06}-{:016x}-{}", name.sequence(), name.attempt(), name.part());
}

std::optional<ParsedName> parse_name(const std::string& name) {
  std::string_view rest = name;
  FileName file;
  file.set_sequence(take_number(rest, 10));
  file.set_attempt(take_number(rest, 16));
  file.set_part(static_cast<uint32_t>(take_number(rest, 10)));
  const uint64_t sequence = file.sequence();
  if (sequence == kBarrierSequence) return std::nullopt;
  if (name == manifest_name(sequence)) return ParsedName{sequence, FileKind::manifest};
  const uint64_t attempt = file.attempt();
  if (name == draft_name(sequence, attempt)) return ParsedName{sequence, FileKind::draft, attempt};
  if (name == data_file_name(file)) return ParsedName{sequence, FileKind::data, attempt};
  return std::nullopt;
}

std::string head_name(uint64_t number) { return fmt::format("head-{}", number); }

std::string head_draft_name(uint64_t random) { return fmt::format("draft-head-{:016x}", random); }

uint64_t last_head_among(const std::vector<std::string>& names) {
  uint64_t last = 0;
  for (const std::string& name : names) {
    std::string_view rest = name;
    const uint64_t number = take_number(rest, 10);
    if (number > last && name == head_name(number)) last = number;
  }
  return last;
}

bool is_name_of_mark(const std::string& name) {
  return name.starts_with(kSuccessMarkPrefix) || name.starts_with(kStopMarkPrefix) ||
         name == kLatestStoreName;
}

std::string success_mark_name(uint64_t run) {
  return fmt::format("{}{:016x}", kSuccessMarkPrefix, run);
}

}  // namespace epocharray::checkpoint
