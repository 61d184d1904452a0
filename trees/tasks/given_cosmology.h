// The option --cosmology, and whether a cosmology is complete enough for comoving steps.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "dataflow/tables/cosmology.h"

namespace epocharray::trees {

/// What the user adds to a header. Radiation and dark energy replace the header's. Omega_m and h
/// must agree with the header if it has an Omega_m, since its masses and units rest on them.
struct GivenCosmology {
  std::optional<double> omega_matter = std::nullopt;
  std::optional<double> hubble_parameter = std::nullopt;
  std::optional<double> omega_radiation = std::nullopt;
  std::optional<double> w0 = std::nullopt;
  std::optional<double> wa = std::nullopt;

  friend bool operator==(const GivenCosmology&, const GivenCosmology&) = default;
};

/// Reads words such as {"Om=0.31", "h=0.68", "Or=7.9e-5"}, or the two numbers Omega_m and h.
/// Throws UsageError for anything else.
GivenCosmology parse_cosmology(const std::vector<std::string>& words);

/// Puts what is `given` into a header's cosmology, or throws UsageError. Returns a line for the
/// user if the header had no Omega_m.
std::optional<std::string> complete_cosmology(const GivenCosmology& given,
                                              std::optional<dataflow::Cosmology>& known);

/// Whether the densities add up to 1, but for a header's rounding.
bool is_flat(const dataflow::Cosmology& cosmology);
/// Throws UsageError unless the cosmology is flat, and leaves no doubt about its expansion.
void check_expansion_is_known(const dataflow::Cosmology& cosmology, const std::string& origin,
                              bool may_lack_neutrinos);

/// The radiation and the dark energy, as in ", Omega_r = 7.9e-05". Empty for plain LCDM.
std::string describe_beyond_lcdm(const dataflow::Contents& contents);

}  // namespace epocharray::trees
