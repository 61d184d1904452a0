#include "dataflow/tables/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numbers>
#include <vector>

namespace epocharray::dataflow {
namespace {

constexpr Dimension kLength{1, 0, 0, 0}, kMass{0, 1, 0, 0}, kTime{0, 0, 1, 0};
constexpr double kParsecCm = 3.0856775814913673e18;
constexpr double kYearSeconds = 365.25 * 86400;
constexpr int kMaxPower = 99;

/// `names` are in lower case, and separated by blanks.
template <class Value>
struct Named {
  const char* names;
  Value value;
};

/// The Sun, Jupiter and the Earth have the IAU's nominal values.
constexpr Named<Unit> kUnits[] = {{"cm", {1, kLength}},
                                  {"m meter metre", {1e2, kLength}},
                                  {"km", {1e5, kLength}},
                                  {"solrad rsun r_sun", {6.957e10, kLength}},
                                  {"au", {1.495978707e13, kLength}},
                                  {"lyr ly", {9.4607304725808e17, kLength}},
                                  {"pc parsec", {kParsecCm, kLength}},
                                  {"kpc", {1e3 * kParsecCm, kLength}},
                                  {"mpc", {1e6 * kParsecCm, kLength}},
                                  {"gpc", {1e9 * kParsecCm, kLength}},
                                  {"g", {1, kMass}},
                                  {"kg", {1e3, kMass}},
                                  {"earthmass mearth m_earth", {5.972167867791379e27, kMass}},
                                  {"jupitermass mjup m_jup", {1.8981245973360505e30, kMass}},
                                  {"solmass msun m_sun msol", {1.988409870698051e33, kMass}},
                                  {"s sec", {1, kTime}},
                                  {"d day", {86400, kTime}},
                                  {"yr year", {kYearSeconds, kTime}},
                                  {"myr", {1e6 * kYearSeconds, kTime}},
                                  {"gyr", {1e9 * kYearSeconds, kTime}},
                                  {"h littleh", {1, {0, 0, 0, 1}}}};

constexpr Named<double> kAngles[] = {{"deg deg. degree degrees", 1},
                                     {"rad radian radians", 180 / std::numbers::pi},
                                     {"h hr hrs hour hours hourangle", 15},
                                     {"arcmin arcminute arcminutes", 1 / 60.0},
                                     {"arcsec arcsecond arcseconds", 1 / 3600.0},
                                     {"mas milliarcsec milliarcsecond", 1e-3 / 3600},
                                     {"uas microarcsec microarcsecond", 1e-6 / 3600}};

/// Case is ignored, since many FITS files have only capitals.
template <class Value, std::size_t kCount>
std::optional<Value> look_up(const Named<Value> (&table)[kCount], std::string_view name) {
  const std::string lower = absl::AsciiStrToLower(std::string(name));
  for (const auto& [names, value] : table) {
    for (const auto known : absl::StrSplit(names, ' ')) {
      if (known == lower) return value;
    }
  }
  return std::nullopt;
}

/// Reads a product of terms. Each is a number or a name, perhaps with a power or a `/` before it.
class UnitParser {
 public:
  explicit UnitParser(std::string_view text) : rest_(text) {}

  /// The numbers and names that `product` has read, as they were spelled, and their powers.
  std::vector<std::pair<std::string_view, int>> terms;

  std::optional<Unit> product() {
    Unit result;
    for (bool has_divided = false; !rest_.empty(); skip(" .*")) {
      const bool divides = take("/");
      if (has_divided && !divides) return std::nullopt;  // "a/b c" can be read in two ways.
      has_divided = divides;
      skip(" ");
      const std::string_view before = rest_;
      const std::optional<Unit> base = number_or_name();
      const std::string_view spelled = before.substr(0, before.size() - rest_.size());
      const std::optional<int> exponent = power();
      if (!base || !exponent) return std::nullopt;
      terms.emplace_back(spelled, divides ? -*exponent : *exponent);
      result = result * base->to_the(terms.back().second);
    }
    return std::isnormal(result.in_cgs) && result.in_cgs > 0 ? std::optional(result) : std::nullopt;
  }

 private:
  bool take(std::string_view prefix) {
    if (!rest_.starts_with(prefix)) return false;
    rest_.remove_prefix(prefix.size());
    return true;
  }
  void skip(std::string_view characters) {
    rest_.remove_prefix(std::min(rest_.find_first_not_of(characters), rest_.size()));
  }
  template <class Number>
  bool take_number(Number& number) {
    const auto [end, error] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), number);
    rest_.remove_prefix(end - rest_.data());
    return error == std::errc();
  }

  std::optional<Unit> number_or_name() {
    if (Unit number; !rest_.empty() && absl::ascii_isdigit(rest_[0])) {
      return take_number(number.in_cgs) ? std::optional(number) : std::nullopt;
    }
    const auto is_letter = [](char c) { return absl::ascii_isalpha(c) || c == '_'; };
    const std::string_view name(rest_.begin(), std::ranges::find_if_not(rest_, is_letter));
    rest_.remove_prefix(name.size());
    // FITS says that these are thousandths, but careless writers mean millions.
    if (name == "mpc" || name == "myr") return std::nullopt;
    return look_up(kUnits, name);
  }

  std::optional<int> power() {
    const bool is_marked = take("**") || take("^");
    const bool has_bracket = take("(") || take("{");
    const bool has_plus = take("+");
    int exponent = 1;
    if (!take_number(exponent) && (is_marked || has_bracket || has_plus)) return std::nullopt;
    if (has_bracket && !take(")") && !take("}")) return std::nullopt;
    return exponent >= -kMaxPower && exponent <= kMaxPower ? std::optional(exponent) : std::nullopt;
  }

  std::string_view rest_;
};

/// Loose names, and what `parse_unit` calls them. Some don't change a unit's size.
constexpr Named<const char*> kLooseNames[] = {
    {"pc cpc pccm parsecs", "pc"},
    {"kpc ckpc kpccm kiloparsec kiloparsecs", "kpc"},
    {"mpc cmpc mpccm megaparsec megaparsecs", "Mpc"},
    {"gpc cgpc gpccm gigaparsec gigaparsecs", "Gpc"},
    {"kilometer kilometers kilometre kilometres", "km"},
    {"meters metres", "m"},
    {"centimeter centimeters centimetre centimetres", "cm"},
    {"lightyear lightyears", "lyr"},
    {"second seconds", "s"},
    {"kms kmps", "km/s"},
    {"per", "/"},
    {"hinv", "h-1"},
    {"a c com comoving peculiar", ""}};

std::optional<Unit> parse_loosely(std::string_view text) {
  static const std::vector<std::pair<std::string, std::string>> kSigns = {
      {"/sqrt(a)", ""}, {"sqrt(a)", ""}, {"a**1/2", ""}, {"co-moving", ""},
      {"⁻¹", "-1 "},    {"(", ""},       {")", ""},      {"[", ""},
      {"]", ""},        {"$", ""},       {",", " "},     {"_", " "}};
  const std::string lower = absl::StrReplaceAll(absl::AsciiStrToLower(std::string(text)), kSigns);
  std::string plain;
  for (auto at = lower.begin(); at != lower.end();) {
    const auto end = std::max(at + 1, std::find_if_not(at, lower.end(), absl::ascii_isalpha));
    const std::string word(at, end);
    plain += look_up(kLooseNames, word).value_or(word.c_str());
    at = end;
  }
  return parse_unit(plain.erase(0, plain.find_first_not_of(" .*")));
}

}  // namespace

Unit Unit::operator*(const Unit& other) const {
  Unit product{in_cgs * other.in_cgs, dimension};
  for (std::size_t i = 0; i < dimension.size(); ++i) product.dimension[i] += other.dimension[i];
  return product;
}

Unit Unit::to_the(int power) const {
  Unit result{std::pow(in_cgs, power), dimension};
  for (int& exponent : result.dimension) exponent *= power;
  return result;
}

std::optional<Unit> parse_unit(std::string_view text) {
  return text.empty() ? std::nullopt : UnitParser(text).product();
}

std::string product_of_units(std::initializer_list<std::pair<std::string_view, int>> factors) {
  double number = 1;
  std::vector<std::pair<std::string_view, int>> names;
  for (const auto& [text, power] : factors) {
    UnitParser parser(text);
    if (text.empty() || !parser.product()) return "";
    for (const auto& [term, exponent] : parser.terms) {
      if (absl::ascii_isdigit(term[0])) {
        number *= std::pow(parse_unit(term)->in_cgs, exponent * power);
        continue;
      }
      auto name = std::ranges::find(names, term, [](const auto& entry) { return entry.first; });
      if (name == names.end()) name = names.insert(name, {term, 0});
      name->second += exponent * power;
    }
  }
  std::string product = number == 1 ? "" : fmt::format("{} ", number);
  for (const auto& [name, power] : names) {
    if (power != 0)
      product += power == 1 ? fmt::format("{} ", name) : fmt::format("{}{} ", name, power);
  }
  return tidy_unit(product);
}

std::optional<double> degrees_in(std::string_view unit) { return look_up(kAngles, unit); }

std::optional<double> conversion_factor(std::string_view from, std::string_view to) {
  if (from == to) return 1;
  if (const auto a = degrees_in(from), b = degrees_in(to); a && b) return *a / *b;
  const std::optional<Unit> a = parse_unit(from), b = parse_unit(to);
  if (!a || !b || a->dimension != b->dimension) return std::nullopt;
  // Both sizes are rounded, but a kpc must be exactly 0.001 Mpc.
  const double factor = a->in_cgs / b->in_cgs, round = std::pow(10, std::round(std::log10(factor)));
  return std::abs(factor / round - 1) < 1e-15 ? round : factor;
}

bool is_code_unit(std::string_view text) {
  static constexpr Named<bool> kWords[] = {
      {"code internal simulation sim gadget arepo gizmo swift comoving unit units length velocity "
       "time mass unitlength unitvelocity u l t",
       true}};
  const std::vector<std::string> words =
      absl::StrSplit(std::string(text), absl::ByAnyChar(" _-/()[]"), absl::SkipEmpty());
  return !words.empty() && std::ranges::all_of(words, [](const std::string& word) {
    return look_up(kWords, word).has_value();
  });
}

bool are_spellings_of_one_unit(std::string_view a, std::string_view b) {
  const auto as_in_fits = [](std::string_view text) {
    std::string ascii(text);
    std::ranges::replace_if(
        ascii, [](char c) { return !absl::ascii_isprint(c); }, ' ');
    return tidy_unit(ascii);
  };
  if (as_in_fits(a) == as_in_fits(b)) return true;
  constexpr double kRounding = 1e-3;  // Of a parsec in a snapshot's header.
  const std::optional<Unit> first = parse_unit(a) ? parse_unit(a) : parse_loosely(a),
                            second = parse_unit(b) ? parse_unit(b) : parse_loosely(b);
  return first && second && first->dimension == second->dimension &&
         std::abs(first->in_cgs / second->in_cgs - 1) <= kRounding;
}

bool is_logarithmic(std::string_view unit) {
  const std::string lower =
      absl::StrReplaceAll(absl::AsciiStrToLower(std::string(unit)), {{"kilogram", "kg"}});
  return lower.starts_with('[') ||
         std::ranges::any_of(std::array{"dex", "log", "ln(", "lg", "mag"},
                             [&](const char* word) { return lower.find(word) != lower.npos; });
}

std::string tidy_unit(std::string_view text) {
  static constexpr Named<bool> kNoUnit[] = {{"- -- --- none null n/a unknown dimensionless", true}};
  std::string unit(text);
  absl::StripAsciiWhitespace(&unit);
  return look_up(kNoUnit, unit) ? "" : unit;
}

}  // namespace epocharray::dataflow
