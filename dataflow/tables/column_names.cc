#include "dataflow/tables/column_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <vector>

#include "dataflow/tables/units.h"

namespace epocharray::dataflow {
namespace {

using Texts = std::initializer_list<std::string_view>;

/// The runs of letters, in lower case. A capital after a small letter begins a word too.
std::vector<std::string> words_of(const std::string& name) {
  std::vector<std::string> words;
  for (char last = ' '; const char c : name) {
    if (absl::ascii_isalpha(c)) {
      if (!absl::ascii_isalpha(last) || (absl::ascii_islower(last) && absl::ascii_isupper(c)))
        words.emplace_back();
      words.back() += absl::ascii_tolower(c);
    }
    last = c;
  }
  return words;
}

bool has_word(const std::string& name, Texts wanted) {
  const std::vector<std::string> words = words_of(name);
  return std::ranges::find_first_of(words, wanted) != words.end();
}

bool has_part(const std::string& name, Texts wanted) {
  const std::string lower = absl::AsciiStrToLower(name);
  return std::ranges::any_of(wanted, [&](auto part) { return lower.find(part) != lower.npos; });
}

}  // namespace

std::string angle_in_name(const std::string& name) {
  const std::string stem = name.substr(0, name.find_last_not_of(" ])}") + 1);
  const auto word = std::find_if_not(stem.rbegin(), stem.rend(), absl::ascii_isalnum).base();
  if (std::string last(word, stem.end()); word != stem.begin() && degrees_in(last)) {
    // "ra_h" may just as well be a position in the H band.
    if (last.size() > 1 || absl::StrContains(" /[({", word[-1])) return last;
  }
  for (const std::string unit : {"rad", "radian", "radians", "hr", "hrs", "hour", "hours",
                                 "hourangle", "arcmin", "arcsec"}) {
    if (absl::EndsWithIgnoreCase(stem, unit) && !has_word(name, {"grad"})) return unit;
  }
  return has_word(name, {"rad", "rads", "radian", "radians"}) ? "rad" : "deg";
}

bool is_named_parallax(const std::string& name) { return has_part(name, {"parallax", "plx"}); }

bool is_named_distance(const std::string& name) {
  return (has_part(name, {"dist", "radius", "comov", "rgeo", "rpgeo"}) ||
          has_word(name, {"d", "r", "dc", "dl", "da", "chi", "au", "pc", "kpc", "mpc", "gpc"})) &&
         !has_part(name, {"mod", "mag", "redshift"});
}

bool is_named_motion(const std::string& name) {
  return (has_part(name, {"velocit", "accel", "momentum", "magnetic", "gradient"}) ||
          has_word(name, {"v", "vx", "vy", "vz", "vel", "velx", "vely", "velz", "acc", "spin"})) &&
         !has_word(name, {"pos", "position", "positions", "coords", "coordinates"});
}

bool may_be_named_position(const std::string& name) {
  return is_named_position(name) || has_part(name, {"pos"});
}

bool is_named_position(const std::string& name) {
  return has_part(name, {"coord", "centre", "center", "xyz"}) ||
         has_word(name, {"pos", "position", "positions", "x", "y", "z", "r", "px", "py", "pz", "cm",
                         "com", "cop"});
}

}  // namespace epocharray::dataflow
