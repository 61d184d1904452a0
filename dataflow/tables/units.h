// The units that astronomers' files give to angles, lengths, velocities and masses.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

namespace epocharray::dataflow {

/// Powers of length, mass, time, and the Hubble parameter h.
using Dimension = std::array<int, 4>;

struct Unit {
  double in_cgs = 1;
  Dimension dimension{};

  Unit operator*(const Unit& other) const;
  Unit to_the(int power) const;
  /// These allow any power of h.
  bool is_length() const { return dimension[0] == 1 && dimension[1] == 0 && dimension[2] == 0; }
  bool is_mass() const { return dimension[0] == 0 && dimension[1] == 1 && dimension[2] == 0; }
  bool is_velocity() const { return dimension[0] == 1 && dimension[1] == 0 && dimension[2] == -1; }
};

/// Newton's constant, by CODATA 2018.
inline constexpr Unit kGravitationalConstant{6.67430e-8, {3, -1, -2, 0}};

/// Takes the spellings of FITS, CDS and astropy, such as "km s-1", "km.s**-1", "10**10 solMass" and
/// "Mpc/h". Here `h` is the Hubble parameter, and never an hour. Returns nothing for any other
/// text.
std::optional<Unit> parse_unit(std::string_view text);

/// The product of the units, each to its power, as FITS spells it: "km2 s-2 kpc-1". Empty if any of
/// the units is empty or unknown.
std::string product_of_units(std::initializer_list<std::pair<std::string_view, int>> factors);

/// How many degrees one such unit has, or nothing if it is no angle. Here `h` is an hour angle.
std::optional<double> degrees_in(std::string_view unit);

/// What a number in `from` is multiplied by to be in `to`. Returns nothing if the two don't measure
/// the same thing, or if they differ and one is unknown.
std::optional<double> conversion_factor(std::string_view from, std::string_view to);

/// Whether the text says only "in the simulation's own units", as "code_length" does.
bool is_code_unit(std::string_view text);

/// Whether the two name one unit, in spellings that may be too loose for `parse_unit`, such as
/// "ckpc/h", "kpc/h (comoving)" or "kiloparsecs/h". No number is converted on that evidence.
bool are_spellings_of_one_unit(std::string_view a, std::string_view b);

/// Whether numbers in this unit are logarithms: "dex(solMass)", "log(Mpc)", "[Msun]" or "mag".
bool is_logarithmic(std::string_view unit);

/// The text without surrounding blanks. Empty if the text is one of the ways in which files say "no
/// unit".
std::string tidy_unit(std::string_view text);

}  // namespace epocharray::dataflow
