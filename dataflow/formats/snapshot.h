// The layout that GADGET, AREPO and SWIFT share: a group `Header`, and a group `PartTypeN` for each
// kind of particle, perhaps spread over files NAME.0.hdf5, NAME.1.hdf5, ... Their catalogues of
// haloes have such a header too, and are spread in the same way.
#pragma once

#include "dataflow/formats/hdf5_library.h"

namespace epocharray::dataflow::hdf5 {

inline constexpr char kCoordinates[] = "Coordinates";
inline constexpr char kVelocities[] = "Velocities";
inline constexpr char kMasses[] = "Masses";
inline constexpr char kSwiftsLength[] = "Unit length in cgs (U_L)",
                      kSwiftsMass[] = "Unit mass in cgs (U_M)",
                      kSwiftsTime[] = "Unit time in cgs (U_t)";
inline constexpr int kGas = 0, kDarkMatter = 1, kSwiftsNeutrinos = 6;

/// "PartTypeN".
std::string group_of(int type);
/// The N of "PartTypeN" or "PartTypeN/...". SIZE_MAX for any other name.
std::size_t type_of(std::string_view part);
/// Whether `name` is just "PartTypeN".
bool is_kind(const std::string& name);
/// kVelocities or kMasses for the other names that some codes give those datasets; else `name`.
std::string usual_name(const std::string& name);
/// Whether SWIFT or GIZMO has each particle's softening under that name.
bool is_softening_dataset(const std::string& name);

/// The names that the codes give to Omega_r, w0 and wa. SWIFT's come first.
inline constexpr auto kRadiationNames = {"Omega_r", "Omega_Radiation", "OmegaRadiation",
                                         "Omega_radiation", "OmegaR"};
inline constexpr auto kW0Names = {"w_0", "w0", "DarkEnergyConstantW"};
inline constexpr auto kWaNames = {"w_a", "wa"};
/// The groups in which the codes keep their parameters.
inline constexpr auto kParameterGroups = {"Units", "Cosmology", "Parameters", "RuntimePars",
                                          "Header"};

/// The first number under any of these names, in any group in which one of the codes keeps them.
std::optional<double> parameter(hid_t file, std::initializer_list<const char*> names);
/// An option with which AREPO or GADGET-4 was built. NaN if it is no number.
double config_number(hid_t file, const std::string& name, double otherwise);

/// What a file's header says. A file without a header is a snapshot of no particles. Call it under
/// `lock()`.
class Snapshot {
 public:
  explicit Snapshot(hid_t file);

  /// The files of the snapshot that `path` belongs to. The file must still be open.
  std::vector<std::string> files(const std::string& path) const;
  /// The groups that have particles in any of those files. The file must still be open.
  std::vector<std::string> groups() const;
  /// The groups whose particles only feel gravity: not gas, and not SWIFT's neutrinos, whose masses
  /// need weights.
  std::vector<std::string> collisionless_groups() const;
  const TableHeader& header() const { return header_; }
  bool is_from_swift() const { return is_from_swift_; }
  /// Whether the header counts the files or the particles of a whole.
  bool is_counted() const { return file_count_ > 1 || !total_.empty(); }
  /// Whether the file is one of several that make up a snapshot.
  bool is_piece() const { return file_count_ != 1; }
  /// The attributes in which the pieces of one snapshot or catalogue can't differ, as texts by
  /// GROUP/NAME. Any piece may lack some. The file must still be open.
  std::map<std::string, std::string> signs_of_run() const;
  /// Whether the file itself names its units.
  bool has_units() const { return has_units_; }
  /// Leaves `first_row` and `rows` at 0. The file must still be open.
  ParticleKind kind(int type) const;
  /// Whether `part` is, or is in, a group that has no rows in this one of several files. The file
  /// must still be open.
  bool is_elsewhere(std::string_view part) const;
  /// The mass that all particles of the group share, or 0.
  double common_mass(std::string_view group) const;
  /// Sets the box, the units and the cosmology of `table`, which was read from `part` of this file.
  void annotate(std::string_view part, TableReader& table) const;
  /// Throws UsageError if the snapshot has several files, and the table, which was read from
  /// `paths`, has fewer or more particles or haloes than the header says. Of a part that holds no
  /// particles, the files are counted too. The first path is this file's, or that of a sibling.
  void check_is_whole(std::string_view part, const TableReader& table,
                      const std::vector<std::string>& paths) const;
  /// Throws UsageError if the table has fewer particles than the header says that this file has.
  void check_has_all(std::string_view part, const TableReader& table) const;

 private:
  std::vector<std::string> uncounted_files(const std::string& path) const;

  hid_t file_;
  bool is_from_swift_, has_units_ = false;
  double file_count_;  // 0 for a piece that does not say how many others there are.
  std::vector<double> total_, total_high_, here_, masses_;
  TableHeader header_;
  std::string length_unit_, velocity_unit_, mass_unit_;  // Empty if the header doesn't say.
};

}  // namespace epocharray::dataflow::hdf5
