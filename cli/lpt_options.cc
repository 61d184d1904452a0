#include "lpt_options.h"

#include <fmt/format.h>

#include "help.h"

namespace epocharray::cli {
namespace {

constexpr char kRequiredGroup[] = "Required for lpt", kOptionalGroup[] = "Optional for lpt";

}  // namespace

void add_lpt_options(CLI::App& app, trees::LptTask& task, bool& json) {
  app.option_defaults()->group(kRequiredGroup);
  app.add_option("--side", task.side, "Particles along each side")->check(above_zero());
  app.add_option("--box", task.box, "The periodic box's length, in Mpc/h");
  app.add_option("--redshift", task.redshift, "Of the initial conditions");
  app.add_option("--power", task.power,
                 "A table of k in h/Mpc, and the linear P(k) at z = 0 in (Mpc/h)^3")
      ->check(not_empty())
      ->type_name("FILE");
  add_cosmology_option(app, task.cosmology);
  app.get_option("--cosmology")->description("As in Om=0.31,h=0.68; perhaps with Or, w0 and wa");
  app.option_defaults()->group(kOptionalGroup);
  app.add_option("--order", task.order, "1 is the Zel'dovich approximation")->capture_default_str();
  // These two spare a box most of its cosmic variance. They are off since the field is then not
  // Gaussian, or is not the seed's own. Use them for mean values (journal/meshes.md).
  app.add_flag("--fixed", task.fixed, "Give every mode exactly the table's power");
  app.add_flag("--paired", task.paired, "Reverse the sign of the seed's linear field");
  add_json_flag(app, json);
  app.option_defaults()->group(kOwnGroup);
}

void check_lpt_options(const CLI::App& app, bool is_lpt) {
  for (const CLI::Option* option : app.get_options()) {
    const bool is_required = option->get_group() == kRequiredGroup;
    if (is_lpt && is_required && option->empty())
      throw UsageError(fmt::format("lpt needs {} (see --help)", option->get_name()));
    if (!is_lpt && (is_required || option->get_group() == kOptionalGroup) && !option->empty())
      throw UsageError(fmt::format("{} is only for lpt", option->get_name()));
  }
}

Report generate_lpt(Job& job, trees::LptTask task) {
  task.explain = [&](const std::string& line) { print_once(job, line); };
  const trees::LptOutcome outcome = run_lpt(job, task);
  return {{{"points", outcome.points},
           {"particle_mass", outcome.particle_mass},
           {"sigma_8", outcome.sigma_8},
           {"growth", outcome.growth},
           {"growth_rate", outcome.growth_rate}},
          fmt::format("wrote {} particles of {:.6g} solar masses/h to {}", outcome.points,
                      outcome.particle_mass * 1e10, task.output.name)};
}

}  // namespace epocharray::cli
