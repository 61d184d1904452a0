#include "dataflow/formats/snapshot_forces.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <cmath>

#include "dataflow/formats/snapshot.h"

namespace epocharray::dataflow::hdf5 {
namespace {

constexpr int kSwiftsBackground = 2;
/// GADGET's spline is Newtonian from this many Plummer-equivalent lengths.
constexpr double kSplineReach = 2.8;
constexpr int kGizmosSpline = 3;
constexpr char kGizmosReach[] = "Fixed_ForceSoftening_Keplerian_Kernel_Extent";
constexpr char kSwiftsConstants[] = "PhysicalConstants/InternalUnits";
/// GIZMO has mended the spelling of its name.
constexpr std::array kNamesOfG{"GravityConstantInternal", "Gravitational_Constant_In_Code_Inits",
                               "Gravitational_Constant_In_Code_Units"};

struct AttributePath {
  const char* group;
  std::string name;
};

/// Whether the name has the word, whatever its case and its separators.
bool mentions(const std::string& name, const char* word) {
  return absl::StrContains(absl::AsciiStrToLower(absl::StrReplaceAll(name, {{"_", ""}, {" ", ""}})),
                           word);
}

bool tells_of_softening(const std::string& name) {
  return mentions(name, "soft") && !mentions(name, "software");
}

bool tells_of_g(const std::string& name) {
  return mentions(name, "gravityconst") || mentions(name, "gravitationalconst") ||
         mentions(name, "gravconst") || name == "G";
}

/// Among the attributes in which the codes keep a run's parameters.
std::vector<AttributePath> find_attributes(hid_t file, bool (*is_wanted)(const std::string&)) {
  std::vector<AttributePath> found;
  for (const char* group :
       {"Units", "Cosmology", "Parameters", "RuntimePars", "Header", "GravityScheme"}) {
    if (H5Lexists(file, group, H5P_DEFAULT) <= 0) continue;
    for (std::string& name : attribute_names(*Handle(H5Oopen(file, group, H5P_DEFAULT)))) {
      if (is_wanted(name)) found.push_back({group, std::move(name)});
    }
  }
  return found;
}

bool is_zero(hid_t file, const AttributePath& attribute) {
  const std::vector<double> values =
      numbers_attribute(file, attribute.group, attribute.name.c_str());
  return !values.empty() && std::ranges::count(values, 0) == std::ssize(values);
}

double first_number(hid_t file, const char* group, const std::string& name) {
  const std::vector<double> values = numbers_attribute(file, group, name.c_str());
  return values.empty() ? 0 : values[0];
}

/// The kind's dataset with a softening for each particle, or an empty string.
std::string softening_dataset(hid_t file, int type) {
  const std::string group = group_of(type);
  if (H5Lexists(file, group.c_str(), H5P_DEFAULT) <= 0) return "";
  const std::vector<std::string> names =
      names_in(*Handle(H5Oopen(file, group.c_str(), H5P_DEFAULT)));
  const auto found = std::ranges::find_if(names, is_softening_dataset);
  return found == names.end() ? "" : *found;
}

struct Softening {
  double comoving = 0, max_physical = 0;
  std::string doubt;
};

std::optional<Softening> swifts_softening(hid_t file, int type) {
  const char* matter = type == kSwiftsNeutrinos                           ? "neutrino"
                       : type == kDarkMatter || type == kSwiftsBackground ? "DM"
                                                                          : "baryon";
  const double internal = first_number(file, "InternalCodeUnits", kSwiftsLength),
               stored = first_number(file, "Units", kSwiftsLength);
  const auto length = [&](const char* which) -> std::optional<double> {
    for (const char* gap : {" ", "  "}) {
      const std::string name = fmt::format(
          "{} {} softening length (Plummer equivalent){}[internal units]", which, matter, gap);
      const std::vector<double> found = numbers_attribute(file, "GravityScheme", name.c_str());
      if (!found.empty()) return found[0] * (internal > 0 && stored > 0 ? internal / stored : 1);
    }
    return std::nullopt;
  };
  const std::optional<double> comoving = length("Comoving"), physical = length("Maximal physical");
  if (!comoving && !physical) return std::nullopt;
  Softening softening{comoving.value_or(0), physical.value_or(0)};
  if (type == kSwiftsBackground)
    softening.doubt = "SWIFT softens each of these background particles by its mass";
  if (type == kGas && !softening_dataset(file, type).empty())
    softening.doubt = "each particle has its own, in Softenings";
  return softening;
}

std::optional<Softening> gizmos_softening(hid_t file, int type, bool is_comoving) {
  const std::vector<double> reaches = numbers_attribute(file, "Header", kGizmosReach);
  if (type >= std::ssize(reaches)) return std::nullopt;
  Softening softening{reaches[type] / kSplineReach};
  if (!foreign_kernel_of(file).empty()) {
    softening.doubt = "the header has the reach of a kernel that is not the cubic spline";
  } else if (type == kGas || !softening_dataset(file, type).empty()) {
    softening.doubt = "GIZMO may have adapted it for each particle";
  } else if (is_comoving) {
    softening.doubt =
        fmt::format("GIZMO's header has only its comoving length at this time, {:g}, and no limit",
                    softening.comoving);
  }
  return softening;
}

/// Whether an option of AREPO or GADGET-4 gives each particle of the type a length of its own.
bool has_individual_softening(hid_t file, int type) {
  if (type == kGas && (has_attribute(file, "Config", "ADAPTIVE_HYDRO_SOFTENING") ||
                       parameter(file, {"GasSoftFactor"})))
    return true;
  constexpr char kOption[] = "INDIVIDUAL_GRAVITY_SOFTENING";  // A bit for each type.
  if (!has_attribute(file, "Config", kOption)) return false;
  const double bits = config_number(file, kOption, 0);
  return !(bits >= 0) || std::fmod(std::ldexp(bits, -type), 2) >= 1;
}

std::optional<Softening> gadgets_softening(hid_t file, int type) {
  const auto named = [&](const std::string& name) { return parameter(file, {name.c_str()}); };
  std::optional<double> comoving, physical;
  constexpr std::array kNames{"Gas", "Halo", "Disk", "Bulge", "Stars", "Bndry"};
  if (type < std::ssize(kNames)) {
    comoving = named(fmt::format("Softening{}", kNames[type]));
    physical = named(fmt::format("Softening{}MaxPhys", kNames[type]));
  }
  for (const char* word : {"Type", "Class"}) {  // AREPO's, and GADGET-4's.
    if (const auto index = named(fmt::format("Softening{}OfPartType{}", word, type))) {
      comoving = named(fmt::format("SofteningComoving{}{}", word, *index));
      physical = named(fmt::format("SofteningMaxPhys{}{}", word, *index));
    }
  }
  if (!comoving) return std::nullopt;
  return Softening{*comoving, physical.value_or(0),
                   has_individual_softening(file, type) ? "each particle had its own" : ""};
}

/// For a kind whose length was not found.
std::string doubt_of_unknown_softening(hid_t file, int type) {
  if (const std::string dataset = softening_dataset(file, type); !dataset.empty())
    return fmt::format("each particle has its own, in {}", dataset);
  for (const AttributePath& attribute : find_attributes(file, tells_of_softening)) {
    if (is_zero(file, attribute)) continue;
    return fmt::format("the header has {}/{}, but no length for this kind under a known name",
                       attribute.group, attribute.name);
  }
  return "";
}

}  // namespace

void read_softening(hid_t file, bool is_from_swift, bool is_comoving, ParticleKind& kind) {
  std::optional<Softening> found =
      is_from_swift ? swifts_softening(file, kind.type) : gadgets_softening(file, kind.type);
  if (!found) found = gizmos_softening(file, kind.type, is_comoving);
  if (!found) found = Softening{.doubt = doubt_of_unknown_softening(file, kind.type)};
  kind.softening = is_from_swift && !is_comoving ? found->max_physical : found->comoving;
  kind.max_physical_softening = is_comoving ? found->max_physical : 0;
  kind.softening_doubt = found->doubt;
}

std::string foreign_kernel_of(hid_t file) {
  if (!has_attribute(file, "Header", kGizmosReach))
    return text_attribute(file, "GravityScheme", "Softening style");
  const double id = parameter(file, {"Kernel_Function_ID"}).value_or(kGizmosSpline);
  return id == kGizmosSpline ? "" : fmt::format("GIZMO's kernel {}", id);
}

void erase_softening(hid_t file) {
  for (const auto& [group, name] : find_attributes(file, tells_of_softening))
    Attributes(file, group).remove(name.c_str());
}

double own_gravitational_constant(hid_t file) {
  for (const char* name : kNamesOfG) {
    if (const double constant = parameter(file, {name}).value_or(0); constant > 0) return constant;
  }
  return 0;
}

/// SWIFT writes the G that the run used only in its internal units, and nature's beside it.
double swifts_gravitational_constant(hid_t file) {
  const char* units =
      first_number(file, "InternalCodeUnits", kSwiftsTime) > 0 ? "InternalCodeUnits" : "Units";
  const double used = first_number(file, kSwiftsConstants, "newton_G") *
                      std::pow(first_number(file, units, kSwiftsLength), 3) /
                      first_number(file, units, kSwiftsMass) /
                      std::pow(first_number(file, units, kSwiftsTime), 2);
  return used > 0 ? used : first_number(file, "PhysicalConstants/CGS", "newton_G");
}

std::string unknown_gravitational_constant(hid_t file) {
  if (own_gravitational_constant(file) > 0) return "";
  for (const AttributePath& attribute : find_attributes(file, tells_of_g)) {
    if (!is_zero(file, attribute)) return fmt::format("{}/{}", attribute.group, attribute.name);
  }
  return "";
}

void replace_gravitational_constant(hid_t file, double constant) {
  for (const auto& [group, name] : find_attributes(file, tells_of_g)) {
    Attributes(file, group).remove(name.c_str());
    if (std::ranges::count(kNamesOfG, name) > 0)
      Attributes(file, group).set(name.c_str(), constant);
  }
  // SWIFT's is in its internal units, which need not be those of the particles.
  if (has_attribute(file, kSwiftsConstants, "newton_G"))
    Attributes(file, kSwiftsConstants).remove("newton_G");
}

}  // namespace epocharray::dataflow::hdf5
