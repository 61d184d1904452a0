// From the options of `haloes` and its input's header to the densities of the spheres, and the
// other numbers that the catalogue rests on.
#pragma once

#include "trees/tasks/haloes.h"

namespace epocharray::trees {

/// Lengths and densities are in the points' units, and so are comoving if the positions are.
class HaloSetup {
 public:
  /// Throws UsageError if the options are malformed, or ask for what the input does not determine.
  HaloSetup(const HaloesTask& task, const OpenedInputs& inputs);

  /// For each of `names`. The `total_mass` of all points counts if the header has no H0.
  std::vector<double> densities(double total_mass) const;

  std::vector<std::string> names;  ///< Of the overdensities, as in the columns.
  double softening = 0;
  double gravitational_constant = 1;
  double scale_factor = 1;
  std::optional<Cosmology> cosmology;  ///< The header's, with what the user has added.
  std::vector<std::string> explanation;

 private:
  enum class Base { critical, mean, virial };
  struct Overdensity {
    double factor;
    Base base;
  };

  static Overdensity parse(const std::string& name);
  void choose_overdensities(const std::vector<std::string>& given, const std::string& origin);
  /// Why the input does not determine that density. Empty if it does.
  std::string obstacle_to(Base base) const;
  bool has_matter_in_header() const;

  std::vector<Overdensity> overdensities_;
  std::optional<double> critical_density_;
  Space space_;
  bool lacks_particles_ = false;
};

}  // namespace epocharray::trees
