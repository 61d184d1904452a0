#include "dataflow/formats/snapshot.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <filesystem>
#include <numbers>

#include "dataflow/formats/format.h"
#include "dataflow/formats/snapshot_forces.h"
#include "dataflow/tables/units.h"

namespace epocharray::dataflow::hdf5 {
namespace {

constexpr std::string_view kGroupPrefix = "PartType";
constexpr double kMaxFiles = 1e6;

/// A redshift that a code has computed for a scale factor of 1 is no further from 0 than this.
constexpr double kRedshiftRounding = 1e-9;
/// Parameter files give a parsec with as few as four digits.
constexpr double kUnitRounding = 2e-4;
/// Bounds on the fraction of all matter that `MassTable` accounts for. It may be below 1 because
/// gas has masses of its own, and above 1 because the constants are rounded.
constexpr double kLeastShareInMassTable = 0.75, kMostShareInMassTable = 1.02;

double value_at(const std::vector<double>& values, std::size_t index) {
  return index < values.size() ? values[index] : 0;
}

std::vector<double> header_numbers(hid_t file, const char* name) {
  return numbers_attribute(file, "Header", name);
}

/// 0 if there is no such dataset.
hssize_t values_in(hid_t file, const std::string& name) {
  const hid_t dataset = H5Dopen2(file, name.c_str(), H5P_DEFAULT);
  return dataset < 0 ? 0 : H5Sget_simple_extent_npoints(*Handle(H5Dget_space(*Handle(dataset))));
}

bool has_rows(hid_t file, const std::string& name) { return values_in(file, name) > 0; }

double particles_in(hid_t file, std::size_t type) {
  const hssize_t rows = values_in(file, group_of(int(type)) + "/" + kCoordinates) / 3;
  return static_cast<double>(rows);
}

/// Some codes give the whole total, and others only its low 32 bits, perhaps as a signed number.
double total_of(hid_t file, std::size_t type) {
  const double low = value_at(header_numbers(file, "NumPart_Total"), type);
  if (low >= 0x1p32) return low;
  return low +
         0x1p32 * ((low < 0) + value_at(header_numbers(file, "NumPart_Total_HighWord"), type));
}

/// The kinds for which the file has coordinates, but fewer than its header's total, perhaps none.
std::vector<std::size_t> partial_kinds(hid_t file) {
  std::vector<std::size_t> types;
  for (std::size_t type = 0; type < header_numbers(file, "NumPart_Total").size(); ++type) {
    const std::string name = group_of(int(type)) + "/" + kCoordinates;
    if (H5Lexists(file, name.c_str(), H5P_DEFAULT) > 0 &&
        particles_in(file, type) < total_of(file, type)) {
      types.push_back(type);
    }
  }
  return types;
}

/// The name of another file of a snapshot, or nothing if `path` is not named NAME.NUMBER.EXTENSION.
std::string sibling_of(const std::string& path, int number) {
  const std::string extension = std::filesystem::path(path).extension();
  const std::size_t end = path.size() - extension.size();
  const std::size_t dot = path.find_last_not_of("0123456789", end - 1);
  if (dot == std::string::npos || path[dot] != '.' || dot + 1 >= end) return "";
  return fmt::format("{}.{}{}", path.substr(0, dot), number, extension);
}

/// The files whose names differ from `path` at most in the number, in the order of `ls -v`.
std::vector<std::string> numbered_like(const std::string& path) {
  const std::string first = sibling_of(path, 0);
  if (first.empty()) return {path};
  const std::string folder = path.substr(0, path.rfind('/') + 1);
  std::vector<std::string> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder + ".", error)) {
    std::string other = folder + entry.path().filename().string();
    if (sibling_of(other, 0) == first) paths.push_back(std::move(other));
  }
  if (error)
    throw UsageError(fmt::format("{}: its folder can't be listed: {}", path, error.message()));
  sort_by_numbers(paths);
  return paths;
}

/// Whoever splits or merges a snapshot leaves the run's parameters as they were. So the header
/// comes first, unless it calls a piece the only file.
double file_count_of(hid_t file) {
  const bool is_piece = !partial_kinds(file).empty();
  for (const char* name : {"NumFilesPerSnapshot", "NumFiles"}) {
    const std::vector<double> values = header_numbers(file, name);
    if (!values.empty() && (values[0] > 1 || !is_piece)) return std::max(1.0, values[0]);
  }
  const double count = parameter(file, {"NumFilesPerSnapshot", "NumFiles"}).value_or(0);
  return count >= 1 ? count : is_piece ? 0 : 1;
}

/// The groups of a catalogue of AREPO or GADGET-4, and how the names of their counts begin.
constexpr std::pair<std::string_view, const char*> kCountedGroups[] = {
    {"Group", "Ngroups"}, {"Subhalo", "Nsubgroups"}, {"Subhalo", "Nsubhalos"}};

void check_haloes(hid_t file, std::string_view part, const TableReader& table) {
  for (const auto& [group, stem] : kCountedGroups) {
    const std::string name = std::string(stem) + "_Total";
    const std::vector<double> total = header_numbers(file, name.c_str());
    if (part.substr(0, part.find('/')) != group || total.size() != 1 ||
        total[0] == static_cast<double>(table.rows))
      continue;
    throw UsageError(
        fmt::format("{}: these files have {} rows, but the header's {} is {:.0f}. Is one of them a "
                    "copy, or of another catalogue? If haloes were taken out, correct that number",
                    table.origin, table.rows, name, total[0]));
  }
}

/// The codes give a box to an isolated system too.
bool is_said_to_be_open(hid_t file) {
  const bool is_gadget4 = has_attribute(file, "Parameters", "SofteningComovingClass0");
  return parameter(file, {"PeriodicBoundariesOn"}) == 0 ||
         text_attribute(file, "Parameters", "InitialConditions:periodic") == "0" ||
         has_attribute(file, "Config", "GRAVITY_NOT_PERIODIC") ||
         (is_gadget4 && H5Lexists(file, "Config", H5P_DEFAULT) > 0 &&
          !has_attribute(file, "Config", "PERIODIC"));
}

/// AREPO and GADGET-4 keep one length in `BoxSize`, and the box's shape among their options. It is
/// NaN if such an option is no number.
double stretch_of(hid_t file, char axis) {
  return config_number(file, fmt::format("LONG_{}", axis), 1) /
         std::exp2(config_number(file, fmt::format("LONG_{}_BITS", axis), 0));
}

/// A box of size 0 is how GADGET says that there is none.
std::optional<std::array<double, 3>> box_of(hid_t file) {
  if (is_said_to_be_open(file)) return std::nullopt;
  for (const char* group : {"Header", "Parameters", "/"}) {
    for (const char* name : {"BoxSize", "boxsize", "box_size"}) {
      const std::vector<double> lengths = numbers_attribute(file, group, name);
      if (lengths.empty() || !(lengths[0] > 0)) continue;
      const auto length = [&](std::size_t axis) {
        return lengths.size() == 1 ? lengths[0] * stretch_of(file, "XYZ"[axis])
                                   : lengths[std::min(axis, lengths.size() - 1)];
      };
      return std::array{length(0), length(1), length(2)};
    }
  }
  return std::nullopt;
}

/// SWIFT names a unit of time, and has neither h nor the scale factor in its units. GADGET and its
/// descendants name a unit of velocity, and have both h and the scale factor in their units.
std::optional<double> swift_time_unit(hid_t file) { return parameter(file, {kSwiftsTime}); }

std::optional<Cosmology> cosmology_of(hid_t file) {
  const std::optional<double> time = parameter(file, {"Time"});
  const std::optional<double> stated = parameter(file, {"Scale-factor", "ExpansionFactor"});
  const double redshift = parameter(file, {"Redshift"}).value_or(1 / stated.value_or(1) - 1);
  const bool is_today = std::abs(redshift) <= kRedshiftRounding;
  // In GADGET's cosmological runs the time is the scale factor, with all of its digits.
  const double exact = stated.value_or(time.value_or(1));
  const bool agrees = std::abs(exact * (1 + redshift) - 1) <= kRedshiftRounding;
  const double omega_matter = parameter(file, {"Omega_m", "Omega0", "Omega_Matter"}).value_or(0);
  const std::optional<double> flag = parameter(file, {"Cosmological run", "ComovingIntegrationOn"});
  if (flag ? *flag == 0 : is_today && (omega_matter == 0 || std::abs(exact - 1) > kUnitRounding))
    return std::nullopt;
  return Cosmology{is_today ? 1
                   : agrees ? exact
                            : 1 / (1 + redshift),
                   parameter(file, {"h", "HubbleParam"}).value_or(1),
                   omega_matter,
                   parameter(file, {"Omega_lambda", "OmegaLambda", "Omega_Lambda"}).value_or(0),
                   swift_time_unit(file) ? 0 : 0.5,
                   0,
                   parameter(file, kW0Names).value_or(-1),
                   parameter(file, kWaNames).value_or(0),
                   parameter(file, kRadiationNames),
                   parameter(file, {"Omega_nu_0"}).value_or(0)};
}

/// In cgs. Each is 0 if the file doesn't say. Except in SWIFT, lengths and masses are in these
/// units over h.
struct CodeUnits {
  double length, velocity, mass;

  explicit CodeUnits(hid_t file) {
    // GIZMO has divided by h already.
    const auto unit = [&](const char* swifts, const char* gadgets, const char* gizmos) {
      const double h = parameter(file, {"HubbleParam"}).value_or(1);
      return parameter(file, {swifts, gadgets})
          .value_or(parameter(file, {gizmos}).value_or(0) * (h > 0 ? h : 1));
    };
    length = unit(kSwiftsLength, "UnitLength_in_cm", "UnitLength_In_CGS");
    mass = unit(kSwiftsMass, "UnitMass_in_g", "UnitMass_In_CGS");
    velocity = parameter(file, {"UnitVelocity_in_cm_per_s", "UnitVelocity_In_CGS"}).value_or(0);
    if (const std::optional<double> time = swift_time_unit(file)) velocity = length / *time;
  }
};

/// GADGET-2 and the programs that make initial conditions name no units. By custom those are km/s,
/// 1e10 solar masses over h, and kpc/h or Mpc/h. The mean density shows which of the two lengths is
/// meant, or that neither fits.
void infer_units(const TableHeader& header, double total_mass, CodeUnits& units) {
  if (!header.box || !header.cosmology) return;
  const double hubble = parse_unit("100 km/s/Mpc")->in_cgs, mass = 1.989e43;
  const double critical =
      3 * hubble * hubble / (8 * std::numbers::pi * kGravitationalConstant.in_cgs);
  const auto [x, y, z] = *header.box;
  for (const double length : {3.085678e21, 3.085678e24}) {
    const double density = total_mass * mass / (x * y * z * std::pow(length, 3));
    const double share = density / (header.cosmology->omega_matter * critical);
    if (!(share >= kLeastShareInMassTable && share <= kMostShareInMassTable)) continue;
    units.length = length;
    units.velocity = 1e5;
    units.mass = mass;
  }
}

/// A run may have set its own G. Otherwise it follows from the units, in which h cancels.
std::optional<double> gravitational_constant_of(hid_t file, const CodeUnits& units) {
  if (!unknown_gravitational_constant(file).empty()) return std::nullopt;
  const double own = own_gravitational_constant(file);
  const double swifts = swifts_gravitational_constant(file);
  const double in_cgs = swifts > 0 ? swifts : kGravitationalConstant.in_cgs;
  const double constant =
      own > 0 ? own : in_cgs * units.mass / (units.length * units.velocity * units.velocity);
  return std::isnormal(constant) && constant > 0 ? std::optional(constant) : std::nullopt;
}

/// GADGET's lengths are over h, so its H0 is the same number whatever h is.
double hubble_constant_of(hid_t file, const CodeUnits& units, const Cosmology& cosmology) {
  if (const auto own = parameter(file, {"Hubble"})) return *own;
  if (!(units.length > 0 && units.velocity > 0)) return 0;
  const double in_cgs = parse_unit("100 km/s/Mpc")->in_cgs;
  return in_cgs * units.length / units.velocity *
         (swift_time_unit(file) ? cosmology.hubble_parameter : 1);
}

/// Spells the unit as one of the `usual` units if it equals one, and otherwise as a multiple of the
/// last of them.
std::string spell_unit(double in_cgs, std::initializer_list<const char*> usual,
                       const char* suffix) {
  if (!std::isnormal(in_cgs) || in_cgs < 0) return "";
  double multiple = 1;
  for (const std::string name : usual) {
    multiple = in_cgs / parse_unit(name)->in_cgs;
    if (std::abs(multiple - 1) <= kUnitRounding) return name + suffix;
  }
  return fmt::format("{:.7g} {}{}", multiple, *std::rbegin(usual), suffix);
}

}  // namespace

std::string group_of(int type) { return fmt::format("{}{}", kGroupPrefix, type); }

bool is_kind(const std::string& name) { return name == group_of(int(type_of(name))); }

std::string usual_name(const std::string& name) {
  if (name == "Velocity") return kVelocities;
  return name == "Mass" || name == "DynamicalMasses" ? kMasses : name;
}

bool is_softening_dataset(const std::string& name) {
  return name == "Softenings" || name == "AGS-Softening";
}

std::optional<double> parameter(hid_t file, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    for (const char* group : kParameterGroups) {
      if (const auto values = numbers_attribute(file, group, name); !values.empty())
        return values[0];
    }
  }
  return std::nullopt;
}

double config_number(hid_t file, const std::string& name, double otherwise) {
  if (!has_attribute(file, "Config", name.c_str())) return otherwise;
  const std::vector<double> values = numbers_attribute(file, "Config", name.c_str());
  if (!values.empty()) return values[0];
  double value = 0;
  return absl::SimpleAtod(text_attribute(file, "Config", name.c_str()), &value) ? value : NAN;
}

std::size_t type_of(std::string_view part) {
  std::size_t type = SIZE_MAX;
  if (part.starts_with(kGroupPrefix)) {
    std::from_chars(part.data() + kGroupPrefix.size(), part.data() + part.size(), type);
  }
  return type;
}

Snapshot::Snapshot(hid_t file)
    : file_(file),
      is_from_swift_(swift_time_unit(file).has_value()),
      file_count_(file_count_of(file)),
      total_(header_numbers(file, "NumPart_Total")),
      total_high_(header_numbers(file, "NumPart_Total_HighWord")),
      here_(header_numbers(file, "NumPart_ThisFile")),
      masses_(header_numbers(file, "MassTable")) {
  CodeUnits units(file);
  has_units_ = units.length > 0;
  header_ = {
      .is_snapshot = !total_.empty() || !here_.empty() || !masses_.empty() || units.length > 0,
      .box = box_of(file),
      .cosmology = cosmology_of(file)};
  for (int axis = 0; header_.box && axis < 3; ++axis) {
    if (!std::isnan((*header_.box)[axis])) continue;
    header_.box.reset();
    header_.box_doubt = fmt::format(
        "its Config/LONG_{0} or LONG_{0}_BITS shapes its box, but is no number", "XYZ"[axis]);
  }
  double total_mass = 0;
  for (std::size_t type = 0; type < total_.size(); ++type) {
    total_mass += value_at(masses_, type) * total_of(file, type);
  }
  if (!has_units_) infer_units(header_, total_mass, units);
  header_.gravitational_constant = gravitational_constant_of(file, units);
  header_.unknown_constant = unknown_gravitational_constant(file);
  header_.foreign_kernel = foreign_kernel_of(file);
  std::optional<Cosmology>& cosmology = header_.cosmology;
  if (cosmology) cosmology->hubble_constant = hubble_constant_of(file, units, *cosmology);
  if (!cosmology && header_.is_snapshot) header_.time = parameter(file, {"Time"});
  const double hubble_parameter = parameter(file, {"HubbleParam"}).value_or(1);
  const bool has_h = !swift_time_unit(file) && hubble_parameter > 0 && hubble_parameter != 1;
  length_unit_ = spell_unit(units.length, {"pc", "kpc", "Mpc", "cm"}, has_h ? "/h" : "");
  mass_unit_ = spell_unit(units.mass, {"g", "solMass"}, has_h ? "/h" : "");
  const std::string speed = spell_unit(units.velocity, {"km/s", "cm/s"}, "");
  if (!header_.has_root_of_a()) velocity_unit_ = speed;
  if (cosmology && cosmology->velocity_exponent != 0) cosmology->peculiar_unit = speed;
  if (header_.gravitational_constant)
    header_.units_of_constant = {length_unit_, velocity_unit_, mass_unit_};
}

void Snapshot::annotate(std::string_view part, TableReader& table) const {
  const std::vector<std::string> left_out = table.header.left_out;
  table.header = header_;
  table.header.left_out = left_out;
  if (type_of(part) == SIZE_MAX) {
    // Such columns never had a unit, and must not seem to have lost it.
    for (const Column& column : table.columns) {
      for (const Quantity quantity : {kOfLength, kOfVelocity, kOfMass}) {
        if (header_.units_of_constant && is_bare(column, quantity))
          (*table.header.units_of_constant)[quantity].clear();
      }
    }
    return;
  }
  table.header.is_snapshot = true;
  for (Column& column : table.columns) {
    const std::string name = usual_name(
        column.name.empty() ? std::string(part.substr(part.rfind('/') + 1)) : column.name);
    if (!column.unit.empty()) continue;
    if (name == kCoordinates) column.unit = length_unit_;
    if (name == kVelocities) column.unit = velocity_unit_;
    if (name == kMasses) column.unit = mass_unit_;
  }
}

void Snapshot::check_is_whole(std::string_view part, const TableReader& table,
                              const std::vector<std::string>& paths) const {
  constexpr char kNameOne[] = "Name one file, without wildcards, to read them all";
  const std::size_t type = type_of(part);
  if (type >= total_.size()) {
    if (file_count_ <= 1) return;
    if (static_cast<double>(paths.size()) == file_count_) return check_haloes(file_, part, table);
    throw UsageError(fmt::format("{}: these are {} files, but the header says {}. {}", table.origin,
                                 paths.size(), file_count_, kNameOne));
  }
  // Not every code that gives only the low 32 bits of the total gives the others too.
  if (std::fmod(total_[type] - static_cast<double>(table.rows), 0x1p32) == 0) return;
  const auto refuse = [&](const std::string& advice) {
    throw UsageError(
        fmt::format("{}: these files have {} such particles, but the header says {:.0f}{}",
                    table.origin, table.rows, total_of(file_, type), advice));
  };
  if (file_count_ > 1) refuse(fmt::format(" in {} files. {}", file_count_, kNameOne));
  if (!sibling_of(paths[0], 0).empty() && !partial_kinds(file_).empty()) {
    refuse(
        ". Is one of the snapshot's files missing? A cut-out must be named otherwise than "
        "NAME.NUMBER");
  }
  if (file_count_ == 1) return;  // A cut-out.
  refuse(
      ". Name all of the snapshot's files, with a wildcard. If this is a cut-out, set "
      "NumFilesPerSnapshot in its Header to 1");
}

void Snapshot::check_has_all(std::string_view part, const TableReader& table) const {
  const double expected =
      value_at(here_.empty() && file_count_ == 1 ? total_ : here_, type_of(part));
  if (static_cast<double>(table.rows) >= expected) return;
  throw UsageError(fmt::format(
      "{}: it has {} rows, but the header says {:.0f}: its last parts are missing or can't be read",
      table.origin, table.rows, expected));
}

std::vector<std::string> Snapshot::files(const std::string& path) const {
  const double count = file_count_;
  if (!(count > 1)) return uncounted_files(path);
  std::vector<std::string> paths;
  for (int index = 0; index < count && count <= kMaxFiles; ++index)
    paths.push_back(sibling_of(path, index));
  if (std::ranges::count(paths, path) > 0) return paths;
  throw UsageError(fmt::format(
      "{}: it is one of {} files, but is not named NAME.NUMBER{}, with a number from 0 to {}. Name "
      "them all, with a wildcard",
      path, count, std::filesystem::path(path).extension().string(), count - 1));
}

/// The files that are numbered like `path` and have its header are its snapshot, if their particles
/// of some kind add up to its total. Otherwise it stands alone.
std::vector<std::string> Snapshot::uncounted_files(const std::string& path) const {
  for (const std::size_t type : partial_kinds(file_)) {
    std::vector<std::string> paths;
    double lacking = total_of(file_, type);
    for (const std::string& other : numbered_like(path)) {
      const Handle file = open_for_reading(other);
      if (Snapshot(*file).header_ != header_) continue;
      lacking -= particles_in(*file, type);
      paths.push_back(other);
    }
    if (lacking == 0 && std::ranges::count(paths, path) > 0) return paths;
  }
  return {path};
}

std::vector<std::string> Snapshot::groups() const {
  std::set<std::size_t> types;
  for (std::size_t type = 0; type < total_.size(); ++type) {
    if (total_[type] != 0 || value_at(total_high_, type) != 0) types.insert(type);
  }
  // Whoever adds particles by hand may forget to count them.
  for (const std::string& name : total_.empty() ? std::vector<std::string>() : names_in(file_)) {
    if (is_kind(name) && has_rows(file_, name + "/" + kCoordinates)) types.insert(type_of(name));
  }
  std::vector<std::string> names;
  for (const std::size_t type : types) names.push_back(group_of(int(type)));
  return names;
}

std::vector<std::string> Snapshot::collisionless_groups() const {
  std::vector<std::string> names = groups();
  std::erase(names, group_of(kGas));
  if (is_from_swift_) std::erase(names, group_of(kSwiftsNeutrinos));
  return names;
}

ParticleKind Snapshot::kind(int type) const {
  ParticleKind kind{.type = type, .common_mass = value_at(masses_, type)};
  read_softening(file_, is_from_swift_, header_.cosmology.has_value(), kind);
  return kind;
}

std::map<std::string, std::string> Snapshot::signs_of_run() const {
  std::map<std::string, std::string> signs;
  const auto add = [&](const std::string& group, const std::string& name) {
    std::string value = text_attribute(file_, group, name.c_str());
    if (value.empty())
      value = fmt::format("{}", fmt::join(numbers_attribute(file_, group, name.c_str()), ", "));
    if (!value.empty()) signs[fmt::format("{}/{}", group, name)] = value;
  };
  for (const char* group : {"Parameters", "Config", "RuntimePars"}) {
    const hid_t opened = H5Oopen(file_, group, H5P_DEFAULT);
    if (opened < 0) continue;
    for (const std::string& name : attribute_names(*Handle(opened))) add(group, name);
  }
  for (const char* name : {"RunName", "RunLabel", "Git_commit"}) add("Header", name);
  // A writer may leave these at 0 in a piece that has no such rows.
  for (const char* name : {"NumPart_Total", "MassTable", "NumFilesPerSnapshot", "NumFiles",
                           "Ngroups_Total", "Nsubgroups_Total", "Nsubhalos_Total", "Nids_Total"}) {
    const std::vector<double> values = header_numbers(file_, name);
    for (std::size_t i = 0; i < values.size(); ++i) {
      if (values[i] != 0) signs[fmt::format("Header/{}[{}]", name, i)] = fmt::to_string(values[i]);
    }
  }
  return signs;
}

bool Snapshot::is_elsewhere(std::string_view part) const {
  if (part.empty()) return false;
  if (const std::size_t type = type_of(part); type != SIZE_MAX) {
    const std::vector<double>& counts = here_.empty() ? total_ : here_;
    return !counts.empty() && value_at(counts, type) == 0 &&
           !has_rows(file_, group_of(int(type)) + "/" + kCoordinates);
  }
  // For a file without haloes, AREPO writes an empty group, and GADGET-4 none.
  const std::string group(part.substr(0, part.find('/')));
  if (H5Lexists(file_, group.c_str(), H5P_DEFAULT) == 0) {
    return std::ranges::any_of(kCountedGroups, [&](const auto& counted) {
      const std::string name = std::string(counted.second) + "_ThisFile";
      return counted.first == group && header_numbers(file_, name.c_str()) == std::vector{0.0};
    });
  }
  H5G_info_t contents{};
  return H5Gget_info_by_name(file_, group.c_str(), &contents, H5P_DEFAULT) >= 0 &&
         contents.nlinks == 0;
}

double Snapshot::common_mass(std::string_view group) const {
  return group.find('/') == std::string_view::npos ? value_at(masses_, type_of(group)) : 0;
}

}  // namespace epocharray::dataflow::hdf5
