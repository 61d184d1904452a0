#include "trees/tasks/halo_setup.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <charconv>
#include <numbers>

namespace epocharray::trees {
namespace {

using std::numbers::pi;

constexpr std::size_t kMostOverdensities = 32;
constexpr double kMostCurvature = 1e-3;  // Headers round their densities.

/// The least length above 0 that the header has, or else 0.
double softening_in(const TableHeader& header, double scale_factor) {
  std::vector<double> lengths = header.lost_softening;
  if (header.run) lengths.push_back(header.run->softening);
  for (const ParticleKind& kind : header.kinds) {
    const double most = kind.max_physical_softening / scale_factor;
    lengths.push_back(most > 0 ? std::min(kind.softening, most) : kind.softening);
  }
  std::erase(lengths, 0);
  return lengths.empty() ? 0 : std::ranges::min(lengths);
}

void check_has_masses_in_space(const PointDecoder& input) {
  const std::string& origin = input.table().origin;
  if (input.is_on_sky() || input.is_in_plane())
    throw UsageError(origin + ": haloes need three coordinates. For groups alone, use `fof`");
  require_clear_masses(input);
}

}  // namespace

HaloSetup::HaloSetup(const HaloesTask& task, const OpenedInputs& inputs)
    : critical_density_(task.critical_density), space_(inputs.space) {
  const PointDecoder& input = inputs.points();
  check_has_masses_in_space(input);
  const TableHeader header = input.converted_header();
  lacks_particles_ = !header.other_particles.empty();
  cosmology = header.cosmology;
  if (const auto line = complete_cosmology(task.cosmology, cosmology)) explanation.push_back(*line);
  if (cosmology) scale_factor = cosmology->scale_factor;

  const GravitationalConstant constant =
      choose_gravitational_constant(input, task.gravitational_constant, /*is_comoving=*/true);
  if (constant.value == 0) throw UsageError("--G must be above 0");
  gravitational_constant = constant.value;
  explanation.push_back(constant.explanation.front());

  if (task.softening && !(*task.softening >= 0 && *task.softening <= kMaxCoordinate))
    throw UsageError(fmt::format("--softening can't be {}", *task.softening));
  softening =
      task.softening ? *task.softening * inputs.length_factor : softening_in(header, scale_factor);
  explanation.push_back(fmt::format("the members' potential has a Plummer softening of {:g}{}",
                                    softening,
                                    task.softening || softening == 0 ? "" : ", from the header"));
  if (critical_density_ && !(std::isnormal(*critical_density_) && *critical_density_ > 0))
    throw UsageError(fmt::format("--critical-density can't be {}", *critical_density_));
  choose_overdensities(task.overdensities, input.table().origin);
}

HaloSetup::Overdensity HaloSetup::parse(const std::string& name) {
  if (name == "vir") return {1, Base::virial};
  double factor = 0;
  const char* const end = name.data() + name.size();
  const std::string_view rest(
      std::from_chars(name.data(), end, factor, std::chars_format::fixed).ptr, end);
  if (!(std::isnormal(factor) && factor > 0) || (rest != "c" && rest != "m")) {
    throw UsageError(fmt::format(
        "--overdensity takes a list such as 200c,500c,200m,vir, or only none; but not '{}'", name));
  }
  return {factor, rest == "c" ? Base::critical : Base::mean};
}

void HaloSetup::choose_overdensities(const std::vector<std::string>& given,
                                     const std::string& origin) {
  const std::vector<std::string> usual{"200c", "500c", "200m", "vir"};
  if (given == std::vector<std::string>{"none"}) return;
  if (given.size() > kMostOverdensities)
    throw UsageError(fmt::format("--overdensity takes at most {} values", kMostOverdensities));
  for (const std::string& word : given.empty() ? usual : given) {
    const std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(word));
    const Overdensity overdensity = parse(name);
    if (std::ranges::count(names, name) > 0)
      throw UsageError(fmt::format("--overdensity has {} twice", name));
    if (const std::string obstacle = obstacle_to(overdensity.base); obstacle.empty()) {
      names.push_back(name);
      overdensities_.push_back(overdensity);
    } else if (given.empty()) {
      explanation.push_back(fmt::format("there is no M{}, since {}", name, obstacle));
    } else {
      throw UsageError(fmt::format("{}: there can be no M{}, since {}", origin, name, obstacle));
    }
  }
}

bool HaloSetup::has_matter_in_header() const {
  return cosmology && cosmology->omega_matter > 0 && cosmology->hubble_constant > 0;
}

std::string HaloSetup::obstacle_to(Base base) const {
  if (base == Base::critical && critical_density_) return "";
  if (base != Base::mean) {
    const std::string advice = base == Base::critical ? ": give --critical-density" : "";
    if (!cosmology) return "the input has no cosmology" + advice;
    if (!(cosmology->omega_matter > 0))
      return "the header has no Omega_m: give --cosmology Om=0.31,h=0.68 with your numbers";
    const double rest =
        1 - cosmology->omega_matter - cosmology->omega_lambda - cosmology->omega_neutrinos;
    if (std::min(std::abs(rest), std::abs(rest - cosmology->contents().omega_radiation)) >
        kMostCurvature)
      return "the header's universe is not flat" + advice;
  }
  if (has_matter_in_header()) return "";
  if (!space_.periodic())
    return "the mean density follows neither from the header nor from a --box";
  return lacks_particles_ ? "the mean density needs the snapshot's other particles: name FILE:all"
                          : "";
}

std::vector<double> HaloSetup::densities(double total_mass) const {
  const double mean = has_matter_in_header()
                          ? cosmology->omega_matter * 3 * std::pow(cosmology->hubble_constant, 2) /
                                (8 * pi * gravitational_constant)
                          : total_mass / (space_.length(0) * space_.length(1) * space_.length(2));
  double matter_share = 1;  // Omega_m at this time. Massive neutrinos thin out as matter does.
  if (cosmology) {
    Contents contents = cosmology->contents();
    contents.omega_matter += cosmology->omega_neutrinos;
    matter_share = cosmology->omega_matter / std::pow(scale_factor, 3) /
                   std::pow(contents.hubble_ratio(scale_factor), 2);
  }
  const double critical = critical_density_.value_or(mean / matter_share);
  const double x = matter_share - 1;
  const double virial = (18 * pi * pi + 82 * x - 39 * x * x) * critical;  // Bryan and Norman 1998
  std::vector<double> found;
  for (const auto& [factor, base] : overdensities_)
    found.push_back(factor * (base == Base::mean       ? mean
                              : base == Base::critical ? critical
                                                       : virial));
  return found;
}

}  // namespace epocharray::trees
