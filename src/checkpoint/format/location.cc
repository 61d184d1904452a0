#include "checkpoint/format/location.h"

#include <charconv>

namespace epocharray::checkpoint {

Location parse_checkpoint_path(const std::string& text) {
  const size_t at = text.rfind('@');
  if (at == std::string::npos || at == 0) return {text, std::nullopt};
  const char* const end = text.data() + text.size();
  uint64_t epoch = 0;
  const auto [stop, error] = std::from_chars(text.data() + at + 1, end, epoch);
  if (error != std::errc()) return {text, std::nullopt};
  if (stop == end) return {text.substr(0, at), epoch};
  uint64_t sequence = 0;
  const auto rest = std::from_chars(stop + 1, end, sequence);
  if (*stop != ':' || rest.ec != std::errc() || rest.ptr != end) return {text, std::nullopt};
  return {text.substr(0, at), epoch, sequence};
}

}  // namespace epocharray::checkpoint
