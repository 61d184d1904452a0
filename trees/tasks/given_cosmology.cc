#include "trees/tasks/given_cosmology.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "epocharray/errors.hpp"

namespace epocharray::trees {
namespace {

using dataflow::Cosmology;

/// Headers round their densities.
constexpr double kMostCurvature = 1e-3;
/// Numbers that differ by less are the same, but for rounding to float32. That much radiation
/// would change the power that grows from z = 127 by 0.05%.
constexpr double kRounding = 1e-6;

struct Parameter {
  std::string_view name;
  std::optional<double> GivenCosmology::*value;
  double least, most;
};
constexpr std::array<Parameter, 5> kParameters{{{"Om", &GivenCosmology::omega_matter, 1e-6, 1},
                                                {"h", &GivenCosmology::hubble_parameter, 1e-6, 9},
                                                {"Or", &GivenCosmology::omega_radiation, 0, 0.1},
                                                {"w0", &GivenCosmology::w0, -10, 1},
                                                {"wa", &GivenCosmology::wa, -10, 10}}};

[[noreturn]] void refuse_form(const std::string& fault) {
  throw UsageError(
      fmt::format("{}: --cosmology takes some of Om=0.31,h=0.68,Or=7.9e-5,w0=-1,wa=0, or only "
                  "Omega_m and h, as in 0.31,0.68",
                  fault));
}

void check_ranges(const GivenCosmology& given) {
  for (const auto& [name, member, least, most] : kParameters) {
    const double value = (given.*member).value_or(least);
    if (value >= least && value <= most) continue;
    throw UsageError(fmt::format("in --cosmology, {} must be from {:g} to {:g}, not {}", name,
                                 least, most, value));
  }
}

void check_agrees(const char* name, std::optional<double> given, double in_header) {
  if (std::abs(given.value_or(in_header) - in_header) <= kRounding) return;
  throw UsageError(
      fmt::format("--cosmology has {0} = {1}, but the header has {2:g}, on which its masses and "
                  "units rest. Leave {0} out: it is only for a header without Omega_m",
                  name, *given, in_header));
}

/// Fills a header without densities, as monofonIC writes it for SWIFT.
std::string take_matter(const GivenCosmology& given, Cosmology& known) {
  if (!given.omega_matter || !given.hubble_parameter)
    throw UsageError("the header has no Omega_m, so --cosmology needs both Om and h");
  known.omega_matter = *given.omega_matter;
  known.omega_lambda = 1 - known.omega_matter - known.omega_radiation.value_or(0);
  if (known.velocity_exponent == 0) {  // SWIFT's units. In those of the other codes, h cancels.
    known.hubble_constant *= *given.hubble_parameter / known.hubble_parameter;
    known.hubble_parameter = *given.hubble_parameter;
  }
  return fmt::format("Omega_m = {} and h = {}, as given", *given.omega_matter,
                     *given.hubble_parameter);
}

/// What the densities lack of 1, without the radiation.
double missing_density(const Cosmology& cosmology) {
  return 1 - cosmology.omega_matter - cosmology.omega_lambda - cosmology.omega_neutrinos;
}

}  // namespace

GivenCosmology parse_cosmology(const std::vector<std::string>& words) {
  const bool is_named = std::ranges::any_of(
      words, [](const std::string& word) { return word.find('=') != std::string::npos; });
  if (!is_named && words.size() != 2) refuse_form("numbers without names must be two");
  GivenCosmology given;
  for (std::size_t i = 0; i < words.size(); ++i) {
    const std::string& word = words[i];
    const std::size_t equals = word.find('=');
    if (is_named && equals == std::string::npos) refuse_form(fmt::format("'{}' has no name", word));
    std::string name = is_named ? word.substr(0, equals) : std::string(kParameters.at(i).name);
    absl::StripAsciiWhitespace(&name);
    const auto* const parameter = std::ranges::find(kParameters, name, &Parameter::name);
    if (parameter == kParameters.end()) refuse_form(fmt::format("'{}' is no parameter", name));
    std::optional<double>& value = given.*parameter->value;
    if (value) refuse_form(fmt::format("{} is given twice", name));
    if (!absl::SimpleAtod(is_named ? word.substr(equals + 1) : word, &value.emplace()))
      refuse_form(fmt::format("'{}' has no number", word));
  }
  return given;
}

std::optional<std::string> complete_cosmology(const GivenCosmology& given,
                                              std::optional<Cosmology>& known) {
  if (given == GivenCosmology()) return std::nullopt;
  check_ranges(given);
  if (!known) throw UsageError("--cosmology is only for a header that has a redshift");
  if (given.omega_radiation) known->omega_radiation = given.omega_radiation;
  known->dark_energy_w0 = given.w0.value_or(known->dark_energy_w0);
  known->dark_energy_wa = given.wa.value_or(known->dark_energy_wa);
  if (known->omega_matter == 0) return take_matter(given, *known);
  check_agrees("Om", given.omega_matter, known->omega_matter);
  // GADGET's header may lack h, which cancels there.
  if (known->hubble_parameter != 1 || known->velocity_exponent == 0)
    check_agrees("h", given.hubble_parameter, known->hubble_parameter);
  return std::nullopt;
}

bool is_flat(const Cosmology& cosmology) {
  const double rest = missing_density(cosmology);
  return std::abs(rest) <= kMostCurvature ||
         std::abs(rest - cosmology.omega_radiation.value_or(0)) <= kMostCurvature;
}

void check_expansion_is_known(const Cosmology& cosmology, const std::string& origin,
                              bool may_lack_neutrinos) {
  const dataflow::Contents contents = cosmology.contents();
  if (contents.omega_matter == 0) {
    throw UsageError(origin +
                     ": its header has a redshift, but no Omega_m. Give --cosmology "
                     "Om=0.31,h=0.68,Or=7.9e-5 with the numbers that it was made with, or --static "
                     "for a system that does not expand");
  }
  if (cosmology.omega_neutrinos != 0 && !may_lack_neutrinos) {
    throw UsageError(
        fmt::format("{}: its header has massive neutrinos (Omega_nu = {:g}), which the expansion "
                    "would lack. To count them as dark energy all the same, give --partial-matter",
                    origin, cosmology.omega_neutrinos));
  }
  const double rest = missing_density(cosmology);
  if (!is_flat(cosmology) || !(contents.omega_matter > 0 && contents.omega_radiation >= 0) ||
      !(contents.omega_matter + contents.omega_radiation <= 1 + kMostCurvature) ||
      !std::isfinite(contents.w0 + contents.wa)) {
    throw UsageError(fmt::format(
        "{}: comoving steps need a flat universe, but its header has Omega_m = {:g} and "
        "Omega_Lambda = {:g}{}. To take its numbers as those of a system that does not expand, "
        "give --static",
        origin, contents.omega_matter, cosmology.omega_lambda, describe_beyond_lcdm(contents)));
  }
  if (!cosmology.omega_radiation && rest > kRounding) {
    throw UsageError(fmt::format(
        "{0}: its Omega_m and Omega_Lambda lack {1:.4g} of 1. If that is radiation, as monofonIC "
        "has by default, give --cosmology Or={1:.4g} for it. If it is rounding, give --cosmology "
        "Or=0 instead",
        origin, rest));
  }
}

std::string describe_beyond_lcdm(const dataflow::Contents& contents) {
  std::string words;
  if (contents.omega_radiation != 0)
    words = fmt::format(", Omega_r = {}", contents.omega_radiation);
  if (contents.w0 != -1 || contents.wa != 0)
    words += fmt::format(", w0 = {}, wa = {}", contents.w0, contents.wa);
  return words;
}

}  // namespace epocharray::trees
