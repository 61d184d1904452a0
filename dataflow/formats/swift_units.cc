#include "dataflow/formats/swift_units.h"

#include <cmath>
#include <map>

#include "dataflow/formats/snapshot.h"

namespace epocharray::dataflow::hdf5 {
namespace {

struct Exponents {
  double length, mass, time, scale_factor;
};

std::optional<Exponents> exponents_of(const std::string& name) {
  const std::map<std::string, Exponents> known = {
      {kCoordinates, {1, 0, 0, 1}},     {kVelocities, {1, 0, -1, 0}},
      {kMasses, {0, 1, 0, 0}},          {"ParticleIDs", {0, 0, 0, 0}},
      {"Acceleration", {1, 0, -2, -2}}, {"Potential", {2, 0, -2, -1}}};
  const auto found = known.find(name);
  return found == known.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace

void add_swifts_units(hid_t file, const std::string& group, const std::string& name,
                      double scale_factor, const std::string& failure) {
  const std::optional<Exponents> powers = exponents_of(name);
  if (!powers) return;
  double in_cgs = 1;
  for (const auto& [unit, power] : {std::pair<const char*, double>{kSwiftsLength, powers->length},
                                    {kSwiftsMass, powers->mass},
                                    {kSwiftsTime, powers->time}}) {
    const std::vector<double> size = numbers_attribute(file, "Units", unit);
    if (size.empty()) return;
    in_cgs *= std::pow(size[0], power);
  }
  const Handle dataset(H5Oopen(file, (group + "/" + name).c_str(), H5P_DEFAULT), failure);
  if (H5Aexists(*dataset, "U_L exponent") > 0) return;
  const hsize_t one = 1;  // Readers expect lists.
  const Handle space(H5Screate_simple(1, &one, nullptr), failure);
  for (const auto& [key, value] :
       {std::pair<const char*, double>{"U_L exponent", powers->length},
        {"U_M exponent", powers->mass},
        {"U_t exponent", powers->time},
        {"U_I exponent", 0},
        {"U_T exponent", 0},
        {"h-scale exponent", 0},
        {"a-scale exponent", powers->scale_factor},
        {"Conversion factor to CGS (not including cosmological corrections)", in_cgs},
        {kSwiftsPhysicalFactor, in_cgs * std::pow(scale_factor, powers->scale_factor)}}) {
    if (H5Aexists(*dataset, key) > 0) continue;
    const Handle attribute(
        H5Acreate2(*dataset, key, H5T_IEEE_F64LE, *space, H5P_DEFAULT, H5P_DEFAULT), failure);
    if (H5Awrite(*attribute, H5T_NATIVE_DOUBLE, &value) < 0) fail(failure);
  }
}

}  // namespace epocharray::dataflow::hdf5
