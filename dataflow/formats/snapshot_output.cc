#include "dataflow/formats/snapshot_output.h"

#include <fmt/format.h>
#include <boost/math/quadrature/gauss_kronrod.hpp>

#include <cmath>

#include "dataflow/formats/hdf5_library.h"
#include "dataflow/formats/hdf5_output.h"
#include "dataflow/formats/snapshot.h"
#include "dataflow/formats/snapshot_forces.h"
#include "dataflow/formats/swift_units.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/units.h"

namespace epocharray::dataflow {
namespace {

using namespace hdf5;

constexpr std::size_t kUsualTypes = 6;

/// The time since the big bang. It is not finite if the densities or H0 are unknown.
double age_of(const Cosmology& cosmology) {
  constexpr unsigned kMostHalvings = 15;
  if (!(cosmology.omega_matter > 0)) return NAN;
  // With a = scale_factor x root^2, the integrand is smooth at the big bang.
  const auto integrand = [&](double root) {
    return 2 / (root * cosmology.contents().hubble_ratio(cosmology.scale_factor * root * root));
  };
  return boost::math::quadrature::gauss_kronrod<double, 31>::integrate(integrand, 0, 1,
                                                                       kMostHalvings, 1e-13) /
         cosmology.hubble_constant;
}

double in_cgs(const std::string& unit) { return parse_unit(unit).value_or(Unit{0}).in_cgs; }

class SnapshotMaker {
 public:
  SnapshotMaker(const std::string& path, const SnapshotShape& shape)
      : path_(path), shape_(shape), header_(shape.header), file_(create(path, shape)) {}

  std::vector<Placement> make() {
    if (shape_.source != nullptr && !shape_.source->snapshot_file.empty()) copy_groups();
    const Snapshot copied(*file_);
    // Only SWIFT stores peculiar velocities as they are.
    is_swift_ = copied.is_from_swift() || (!copied.has_units() && header_.cosmology &&
                                           header_.cosmology->velocity_exponent == 0);
    if (!copied.has_units()) write_units();
    write_counts();
    write_box(copied.header());
    write_time(copied.header());
    if (is_swift_) {
      complete_for_swift();
    } else {
      complete_for_gadget();
    }
    if (header_.cosmology) {
      write_contents(*header_.cosmology);
    } else {
      mark_as_static();
    }
    replace_stale_forces();
    std::vector<Placement> places;
    for (std::size_t kind = 0; kind < header_.kinds.size(); ++kind) add_kind(kind, places);
    for (const auto& [dataset, name] : shape_.joined) join(dataset, name);
    record_the_rest();
    file_.close(failure_);
    return places;
  }

 private:
  static Handle create(const std::string& path, const SnapshotShape& shape) {
    std::uint64_t bytes = 0;
    for (std::size_t i = 0; i < shape.columns.size(); ++i)
      bytes += shape.header.kinds[i].rows * row_bytes(shape.columns[i]);
    return create_file(path, kLargeDatasetBytes, bytes);
  }

  Attributes group(const std::string& name) const { return {*file_, name}; }
  bool exists(const char* name) const { return H5Lexists(*file_, name, H5P_DEFAULT) > 0; }

  /// Copies the source's groups, except the particles, their indices and the catalogues of haloes.
  void copy_groups() const {
    const Handle source = open_for_reading(shape_.source->snapshot_file);
    for (const std::string& name : names_in(*source)) {
      H5L_info_t link{};
      H5Lget_info(*source, name.c_str(), &link, H5P_DEFAULT);
      if (link.type == H5L_TYPE_SOFT) copy_alias(*source, name, link.u.val_size);
      const bool is_stale = name == "Cells" || name == "HashTable" || name == "FOF" ||
                            name == "Group" || name == "Subhalo";
      if (link.type != H5L_TYPE_HARD || is_stale || type_of(name) != SIZE_MAX) continue;
      if (H5Iget_type(*Handle(H5Oopen(*source, name.c_str(), H5P_DEFAULT))) != H5I_GROUP) continue;
      if (H5Ocopy(*source, name.c_str(), *file_, name.c_str(), H5P_DEFAULT, H5P_DEFAULT) < 0)
        fail(failure_);
    }
  }

  /// Copies a soft link to a kind of particle, such as SWIFT's DMParticles.
  void copy_alias(hid_t source, const std::string& name, std::size_t bytes) const {
    std::string target(bytes, '\0');
    H5Lget_val(source, name.c_str(), target.data(), bytes, H5P_DEFAULT);
    const std::size_t type =
        type_of(std::string_view(target).substr(target.starts_with('/') ? 1 : 0));
    if (std::ranges::count(header_.kinds, static_cast<int>(type), &ParticleKind::type) == 0) return;
    H5Lcreate_soft(target.c_str(), *file_, name.c_str(), H5P_DEFAULT, H5P_DEFAULT);
  }

  void write_units() const {
    const double length = in_cgs(shape_.length_unit), mass = in_cgs(shape_.mass_unit);
    double velocity = in_cgs(shape_.velocity_unit);
    if (velocity == 0 && header_.gravitational_constant) {  // GADGET's, with its root of a.
      velocity = std::sqrt(kGravitationalConstant.in_cgs * mass / length /
                           *header_.gravitational_constant);
    }
    if (!std::isnormal(length * mass * velocity)) return;
    const Attributes units = group(is_swift_ ? "Units" : "Header");
    units.set(is_swift_ ? "Unit length in cgs (U_L)" : "UnitLength_in_cm", length);
    units.set(is_swift_ ? "Unit mass in cgs (U_M)" : "UnitMass_in_g", mass);
    units.set(is_swift_ ? "Unit time in cgs (U_t)" : "UnitVelocity_in_cm_per_s",
              is_swift_ ? length / velocity : velocity);
  }

  void write_counts() const {
    const Attributes top = group("Header");
    // GADGET-4 reads only lists of the length that it was built for.
    const std::size_t copied = numbers_attribute(*file_, "Header", "NumPart_Total").size();
    const std::size_t types =
        std::max(copied > 0 ? copied : kUsualTypes, std::size_t(header_.kinds.back().type) + 1);
    std::vector<double> counts(types), low(types), high(types), masses(types);
    for (const ParticleKind& kind : header_.kinds) {
      counts[kind.type] = double(kind.rows);
      low[kind.type] = double(kind.rows & UINT32_MAX);
      high[kind.type] = double(kind.rows >> 32);
      masses[kind.type] = kind.common_mass;
    }
    const bool has_high_words = top.has("NumPart_Total_HighWord") || !top.has("NumPart_Total");
    top.set("NumPart_ThisFile", counts, H5T_STD_I64LE);
    top.set("NumPart_Total", has_high_words ? low : counts, H5T_STD_I64LE);
    if (has_high_words) top.set("NumPart_Total_HighWord", high, H5T_STD_I64LE);
    if (top.has("TotalNumberOfParticles")) top.set("TotalNumberOfParticles", counts, H5T_STD_I64LE);
    top.set("MassTable", masses);
    top.set("NumFilesPerSnapshot", 1, H5T_STD_I32LE);
    top.update("ThisFile", 0);
    top.update("Virtual", 0);
    if (exists("Parameters")) group("Parameters").update("NumFilesPerSnapshot", 1);
  }

  void write_box(const TableHeader& copied) const {
    const Attributes top = group("Header");
    if (header_.box == copied.box && top.has("BoxSize")) return;
    const auto [x, y, z] = header_.box.value_or(std::array<double, 3>{});
    const bool is_periodic = header_.box.has_value();
    if (is_periodic || !is_swift_ || !top.has("BoxSize")) {
      top.remove("BoxSize");
      top.set("BoxSize", x == y && y == z && !is_swift_ ? std::vector{x} : std::vector{x, y, z});
    }
    if (is_swift_) {
      group("RuntimePars").set("PeriodicBoundariesOn", is_periodic, H5T_STD_I32LE);
      group("Parameters").set_text("InitialConditions:periodic", is_periodic ? "1" : "0");
    } else if (exists("Parameters")) {
      group("Parameters").update("BoxSize", x);
      group("Parameters").update("PeriodicBoundariesOn", is_periodic);
    }
    if (exists("Config")) replace_box_options(is_periodic);
  }

  /// AREPO and GADGET-4 say among their options whether space is periodic, and the box's shape.
  void replace_box_options(bool is_periodic) const {
    const Attributes options = group("Config");
    for (const char axis : {'X', 'Y', 'Z'}) {
      for (const char* suffix : {"", "_BITS"})
        options.remove(fmt::format("LONG_{}{}", axis, suffix).c_str());
    }
    options.remove(is_periodic ? "GRAVITY_NOT_PERIODIC" : "PERIODIC");
    if (is_periodic && !options.has("PERIODIC")) options.set_text("PERIODIC", "1");
  }

  void write_time(const TableHeader& copied) const {
    const Attributes top = group("Header");
    const std::optional<Cosmology>& cosmology = header_.cosmology;
    if (!cosmology) {
      top.set("Time", header_.time.value_or(0));
      top.add("Redshift", 0);
      if (!copied.cosmology) return;
      top.set("Redshift", 0);
      for (const char* name : {"Scale-factor", "ExpansionFactor"}) top.update(name, 1);
      if (!exists("Cosmology")) return;
      group("Cosmology").update("Redshift", 0);
      return group("Cosmology").update("Scale-factor", 1);
    }
    if (copied.cosmology == cosmology && top.has("Time")) return;
    const double a = cosmology->scale_factor;
    top.set("Redshift", 1 / a - 1);
    top.set("Time", is_swift_ && std::isfinite(age_of(*cosmology)) ? age_of(*cosmology) : a);
    top.update("ExpansionFactor", a);
    if (!is_swift_) return top.update("Scale-factor", a);
    top.set("Scale-factor", a);
    const Attributes universe = group("Cosmology");
    universe.set("Redshift", 1 / a - 1);
    universe.set("Scale-factor", a);
    for (const char* stale : {"H", "Critical density", "Universe age", "Look-back time"}) {
      universe.remove(fmt::format("{} [internal units]", stale).c_str());
    }
  }

  /// These two add what yt or the code itself would miss.
  void complete_for_gadget() const {
    const Attributes top = group("Header");
    const Cosmology cosmology = header_.cosmology.value_or(Cosmology());
    if (exists("Parameters") && group("Parameters").has("Omega0")) return;
    top.add("Omega0", cosmology.omega_matter);
    top.add("OmegaLambda", cosmology.omega_lambda);
    top.add("HubbleParam", cosmology.hubble_parameter);
  }

  void complete_for_swift() const {
    const int is_cosmological = header_.cosmology ? 1 : 0;
    group("Header").set_text("Code", "SWIFT");
    group("Header").add("Dimension", 3, H5T_STD_I32LE);
    group("Units").add("Unit current in cgs (U_I)", 1);
    group("Units").add("Unit temperature in cgs (U_T)", 1);
    group("RuntimePars").add("PeriodicBoundariesOn", header_.box ? 1 : 0, H5T_STD_I32LE);
    group("Policy").add("cosmological integration", is_cosmological, H5T_STD_I32LE);
    group("Cosmology").add("Cosmological run", is_cosmological, H5T_STD_I32LE);
    for (const char* name : {"HydroScheme", "SubgridScheme", "Parameters"}) group(name);
    if (!header_.cosmology) return;
    for (const auto& [name, value] : {std::pair{"h", header_.cosmology->hubble_parameter},
                                      {"Omega_m", header_.cosmology->omega_matter},
                                      {"Omega_lambda", header_.cosmology->omega_lambda}}) {
      group("Cosmology").add(name, value);
      const std::string parameter = fmt::format("Cosmology:{}", name);
      if (!group("Parameters").has(parameter.c_str()))
        group("Parameters").set_text(parameter.c_str(), fmt::format("{}", value));
    }
  }

  /// Writes the radiation and the dark energy of the run, where the copied header has others.
  void write_contents(const Cosmology& cosmology) const {
    const auto write = [&](std::initializer_list<const char*> names, double value,
                           std::optional<double> implied) {
      const std::optional<double> copied = parameter(*file_, names);
      if ((copied ? copied : implied) == value) return;
      if (!copied) group(is_swift_ ? "Cosmology" : "Header").set(*names.begin(), value);
      for (const char* place : kParameterGroups) {
        if (!exists(place)) continue;
        for (const char* name : names) group(place).update(name, value);
      }
      if (!is_swift_) return;
      const std::string swifts = fmt::format("Cosmology:{}", *names.begin());
      group("Parameters").set_text(swifts.c_str(), fmt::to_string(value));
    };
    if (cosmology.omega_radiation) write(kRadiationNames, *cosmology.omega_radiation, std::nullopt);
    write(kW0Names, cosmology.dark_energy_w0, -1);
    write(kWaNames, cosmology.dark_energy_wa, 0);
  }

  /// The source's header may say that space expands, or seem to: an Omega and a time of 1 do.
  void mark_as_static() const {
    if (!Snapshot(*file_).header().cosmology) return;
    for (const char* name : {"Cosmology", "Parameters", "RuntimePars", "Policy", "Header"}) {
      if (!exists(name)) continue;
      for (const char* flag :
           {"Cosmological run", "cosmological integration", "ComovingIntegrationOn"})
        group(name).update(flag, 0);
    }
    if (!is_swift_) group("Header").add("ComovingIntegrationOn", 0, H5T_STD_I32LE);
  }

  /// The copied header must not tell of a G or a softening that the run did not use. No code's
  /// header can hold every softening, so `record_the_rest` records one that is erased here.
  void replace_stale_forces() const {
    const Snapshot copied(*file_);
    const std::optional<double>& constant = header_.gravitational_constant;
    if (constant && constant != copied.header().gravitational_constant)
      replace_gravitational_constant(*file_, *constant);
    const auto is_as_copied = [&](const ParticleKind& kind) {
      const ParticleKind old = copied.kind(kind.type);
      return old.softening_doubt.empty() && old.softening == kind.softening &&
             (!header_.cosmology || old.max_physical_softening == kind.max_physical_softening);
    };
    if (!std::ranges::all_of(header_.kinds, is_as_copied) ||
        !copied.header().foreign_kernel.empty() || (header_.run && header_.run->kernel != "spline"))
      erase_softening(*file_);
  }

  void add_kind(std::size_t index, std::vector<Placement>& places) const {
    const std::string name = group_of(header_.kinds[index].type);
    const Handle particles(H5Gcreate2(*file_, name.c_str(), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT),
                           failure_);
    for (const Column& column : shape_.columns[index]) {
      places.push_back(add_dataset(*particles, path_, header_.kinds[index].rows, column));
    }
    if (shape_.source != nullptr && !shape_.source->kind_tables.empty()) {
      const Handle source = open_for_reading(shape_.source->kind_tables[index]->snapshot_file);
      for (const Column& column : shape_.columns[index]) {
        // The forces are new, and SWIFT's old ones may have had another power of the scale factor.
        if (is_swift_ && shape_.joined.contains(column.name)) continue;
        copy_attributes(*source, name + "/" + column.name);
      }
    }
    if (!is_swift_) return;
    const double scale_factor = header_.cosmology ? header_.cosmology->scale_factor : 1;
    for (const Column& column : shape_.columns[index])
      add_swifts_units(*file_, name, column.name, scale_factor, failure_);
  }

  void copy_attributes(hid_t source, const std::string& dataset) const {
    if (H5Lexists(source, dataset.c_str(), H5P_DEFAULT) <= 0) return;
    const Attributes attributes(*file_, dataset);
    attributes.copy_from(*Handle(H5Oopen(source, dataset.c_str(), H5P_DEFAULT), failure_));
    const std::vector<double> factor = numbers_attribute(source, dataset, kSwiftsPhysicalFactor),
                              exponent = numbers_attribute(source, dataset, "a-scale exponent");
    const std::optional<Cosmology>&before = shape_.source->header.cosmology,
          &now = header_.cosmology;
    if (factor.empty() || exponent.empty() || !before || !now) return;
    attributes.set(kSwiftsPhysicalFactor,
                   factor[0] * std::pow(now->scale_factor / before->scale_factor, exponent[0]));
  }

  /// A virtual dataset, which takes no room.
  void join(const std::string& dataset, const std::string& name) const {
    const Column& column = shape_.columns[0][find_column(shape_.columns[0], dataset).value()];
    std::vector<hsize_t> lengths{header_.kinds.back().first_row + header_.kinds.back().rows};
    lengths.insert(lengths.end(), column.shape.begin(), column.shape.end());
    const int rank = static_cast<int>(lengths.size());
    const Handle all(H5Screate_simple(rank, lengths.data(), nullptr)),
        properties = without_times(H5P_DATASET_CREATE);
    std::vector<hsize_t> start(rank);
    for (const ParticleKind& kind : header_.kinds) {
      start[0] = kind.first_row;
      lengths[0] = kind.rows;
      H5Sselect_hyperslab(*all, H5S_SELECT_SET, start.data(), nullptr, lengths.data(), nullptr);
      const std::string source = fmt::format("/{}/{}", group_of(kind.type), dataset);
      H5Pset_virtual(*properties, *all, ".", source.c_str(),
                     *Handle(H5Screate_simple(rank, lengths.data(), nullptr)));
    }
    const Handle made(H5Dcreate2(*file_, name.c_str(), *element_type(column), *all, H5P_DEFAULT,
                                 *properties, H5P_DEFAULT),
                      failure_);
  }

  /// Records in our own attribute what the snapshot's header can't express, such as a G that the
  /// user gave. Nothing else goes there, because the attribute would overrule a user who edits the
  /// header.
  void record_the_rest() const {
    const Snapshot written(*file_);
    TableHeader known = written.header();
    for (const ParticleKind& kind : header_.kinds) {
      ParticleKind& read = known.kinds.emplace_back(written.kind(kind.type));
      read.first_row = kind.first_row;
      read.rows = kind.rows;
    }
    if (known.cosmology && header_.cosmology && header_.cosmology->peculiar_unit.empty())
      known.cosmology->peculiar_unit.clear();
    const auto length_unit = [](const TableHeader& of) {
      return of.units_of_constant ? of.units_of_constant->front() : "";
    };
    if (known.gravitational_constant == header_.gravitational_constant &&
        length_unit(known) == length_unit(header_))
      known.units_of_constant = header_.units_of_constant;
    add_text_attribute(*file_, kHeaderAttribute, encode_difference(header_, known), failure_);
  }

  static constexpr std::uint64_t kLargeDatasetBytes = 1 << 20;

  const std::string& path_;
  const SnapshotShape& shape_;
  const TableHeader& header_;
  const std::string failure_ = path_ + ": HDF5 can't write this file";
  Handle file_;
  bool is_swift_ = false;
};

}  // namespace

std::vector<Placement> create_snapshot(const std::string& path, const SnapshotShape& shape) {
  const auto held = lock();
  return SnapshotMaker(path, shape).make();
}

}  // namespace epocharray::dataflow
