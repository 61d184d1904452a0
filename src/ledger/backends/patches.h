// Sends a long text to a reader who has an earlier edition, at the cost of what has changed.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <string_view>

namespace epocharray {

/// Takes time in proportion to the bytes from the first difference on.
std::string make_patch(std::string_view from, std::string_view to);
/// Throws Malformed unless the patch was made from `from`.
std::string apply_patch(std::string_view from, std::string_view patch);

/// The last few editions of a text, each with an id. Edition 0 is the empty text.
class Editions {
 public:
  /// Does nothing if it has that edition.
  void add(uint64_t id, std::string_view text);
  bool has(uint64_t id) const;
  /// These two need editions that it has. Their results last until the next `add`.
  std::string_view text(uint64_t id) const;
  const std::string& patch(uint64_t from, uint64_t to);

 private:
  struct Edition {
    uint64_t id = 0;
    std::string text;
  };
  std::deque<Edition> editions_;
  std::map<std::pair<uint64_t, uint64_t>, std::string> patches_;
};

}  // namespace epocharray
