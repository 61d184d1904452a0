#include "trees/tasks/inputs.h"

#include <fmt/format.h>

#include <cmath>

#include "trees/passes/pass.h"
#include "trees/tables/units.h"

namespace epocharray::trees {
namespace {

using Units = PointDecoder::Units;

constexpr char kExamplesOfG[] =
    "It is 43009.2 in kpc, km/s and 1e10 solar masses, and 43.0092 in Mpc";

/// Nothing unless the units are a length, a velocity and a mass in which the powers of h cancel.
std::optional<double> constant_in(const Units& units) {
  const std::optional<Unit> length = parse_unit(units.length),
                            velocity = parse_unit(units.velocity), mass = parse_unit(units.mass);
  if (!length || !velocity || !mass) return std::nullopt;
  if (!length->is_length() || !velocity->is_velocity() || !mass->is_mass()) return std::nullopt;
  const Unit constant = kGravitationalConstant * *mass * length->to_the(-1) * velocity->to_the(-2);
  return constant.dimension == Dimension{} ? std::optional(constant.in_cgs) : std::nullopt;
}

/// Such as "; the unit of time is 0.9778 Gyr/h", if the units say.
std::string describe_time_unit(const Units& units) {
  const std::optional<Unit> length = parse_unit(units.length),
                            velocity = parse_unit(units.velocity);
  if (!length || !velocity || !length->is_length() || !velocity->is_velocity()) return "";
  const Unit time = *length * velocity->to_the(-1);
  const int power_of_h = time.dimension.back();
  if (power_of_h != 0 && power_of_h != -1) return "";
  const auto is_short = [&](const char* name) {
    return time.in_cgs < parse_unit(name)->in_cgs / 10;
  };
  const char* name = is_short("yr")    ? "s"
                     : is_short("Myr") ? "yr"
                     : is_short("Gyr") ? "Myr"
                                       : "Gyr";
  return fmt::format("; the unit of time is {:.6g} {}{}", time.in_cgs / parse_unit(name)->in_cgs,
                     name, power_of_h == 0 ? "" : "/h");
}

GravitationalConstant infer_constant(const PointDecoder& input, bool has_chosen_units) {
  const TableHeader& header = input.table().header;
  const std::string& origin = input.table().origin;
  if (header.cosmology && header.cosmology->scale_factor != 1) {
    throw UsageError(fmt::format(
        "{}: its coordinates are comoving, at a scale factor of {:.6g}, and steps in an expanding "
        "universe are not built yet. To take its numbers as those of a static system, give --G{}",
        origin, header.cosmology->scale_factor,
        header.gravitational_constant ? fmt::format(" {:.6g}", *header.gravitational_constant)
                                      : ""));
  }
  const Units& units = input.units();
  if (header.gravitational_constant && !has_chosen_units) {
    return {*header.gravitational_constant, false, {"from the header"}};
  }
  if (const std::optional<double> constant = constant_in(units)) {
    return {*constant, false, {"from the columns' units"}};
  }
  const bool has_units = !(units.length + units.velocity + units.mass).empty();
  if (!has_units && !header.is_snapshot) return {1, true, {"since the input has no units"}};
  throw UsageError(fmt::format(
      "{}: G does not follow from {}. Give it with --G, or give the units of the position, the "
      "velocity and the mass with --units. {}",
      origin,
      has_units ? "its units: " + input.description()
                : "this snapshot's header, which has no units",
      kExamplesOfG));
}

}  // namespace

std::string explain_input(const PointDecoder& input, bool open_boundaries) {
  const TableReader& table = input.table();
  std::string line = fmt::format("{}: {}", table.origin, input.description());
  if (input.has_sky_coordinates()) return line;
  if (const auto& cosmology = table.header.cosmology; cosmology && cosmology->scale_factor != 1) {
    line +=
        fmt::format("; lengths are comoving, at a scale factor of {:.6g}", cosmology->scale_factor);
  }
  if (!table.header.box) return line;
  if (open_boundaries) return line + "; its box is ignored";
  throw UsageError(fmt::format(
      "{}: its header has a box of {:.6g}, and periodic boundaries are not built yet. Give --open "
      "to "
      "treat space as open, which for a periodic box is wrong near its faces, and for all forces",
      table.origin, fmt::join(*table.header.box, " x ")));
}

GravitationalConstant choose_gravitational_constant(const PointDecoder& input,
                                                    const NbodyTask& task) {
  const std::optional<double> given = task.gravitational_constant;
  if (given && !(std::isfinite(*given) && *given >= 0)) {
    throw UsageError(fmt::format("--G must be finite and not below 0, not {}", *given));
  }
  GravitationalConstant constant = given
                                       ? GravitationalConstant{*given, false, {"as given"}}
                                       : infer_constant(input, !task.bodies.columns.units.empty());
  std::vector<std::string>& lines = constant.explanation;
  lines[0] =
      fmt::format("G = {:.6g}, {}{}", constant.value, lines[0], describe_time_unit(input.units()));
  const TableHeader& header = input.table().header;
  if (header.cosmology) {
    lines.push_back(
        "the snapshot is cosmological, but space does not expand in these steps: its positions and "
        "velocities are used as they are");
  }
  if (!header.other_particles.empty()) {
    lines.push_back(fmt::format("the snapshot's other particles ({}) exert no force here",
                                fmt::join(header.other_particles, ", ")));
  }
  return constant;
}

void begin_task(Job& job, const std::string& task, const std::vector<std::string>& lines,
                const Explain& explain) {
  declare_task(job, fmt::format("{}, with {}", task, fmt::join(lines, "; ")));
  if (explain) std::ranges::for_each(lines, explain);
}

}  // namespace epocharray::trees
