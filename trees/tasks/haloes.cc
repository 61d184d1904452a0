#include "trees/haloes/haloes.h"

#include <fmt/format.h>

#include "dataflow/tables/units.h"
#include "trees/tasks/group_catalogue.h"
#include "trees/tasks/halo_setup.h"
#include "trees/tasks/input_trees.h"

namespace epocharray::trees {
namespace {

constexpr char kMembers[] = "members";
constexpr std::uint64_t kMostHaloesPerItem = 1024, kItemsPerThread = 8;
constexpr std::size_t kRowsPerWrite = 1 << 16;

/// The rows of the catalogue, as the user gets them.
class HaloRows {
 public:
  /// `total_mass` is in the tree's unit. The other arguments must outlive this object.
  HaloRows(const HaloesTask& task, const HaloSetup& setup, const PointDecoder& input,
           const GroupCatalogue& groups, double total_mass)
      : task_(task),
        setup_(setup),
        input_(input),
        groups_(groups),
        densities_(setup.densities(total_mass * input.mass_scale())) {
    // Without any mass every sphere is empty, whatever its density.
    for (double& density : densities_) density = density > 0 ? density / input.mass_scale() : 1;
  }

  Columns columns() const {
    const PointDecoder::Units& units = input_.units();
    Columns columns = groups_.columns();
    const std::string speed = columns[find_column(columns, "velocity").value()].unit;
    columns.push_back({"centre_of_mass", "<f8", {3}, units.length});
    columns.push_back({"centre_row", "<i8"});
    if (task_.lists_members) columns.push_back({"offset", "<i8"});
    columns.push_back({"vmax", "<f8", {}, speed});
    for (const std::string& name : setup_.names) {
      columns.push_back({"M" + name, "<f8", {}, units.mass});
      columns.push_back({"R" + name, "<f8", {}, units.length});
    }
    return columns;
  }

  TableHeader header() const {
    TableHeader header = groups_.header();
    header.settings = {{"min_members", double(task_.min_members)},
                       {"softening", setup_.softening},
                       {"G", setup_.gravitational_constant}};
    for (std::size_t i = 0; i < densities_.size(); ++i)
      header.settings["density_" + setup_.names[i]] = densities_[i] * input_.mass_scale();
    return header;
  }

  /// Appends the halo's number, and then its row.
  void append(const haloes::Halo& halo, const haloes::Spheres& spheres,
              std::vector<std::byte>& records) const {
    const auto put = [&](const auto& value) {
      std::ranges::copy(std::as_bytes(std::span(&value, 1)), std::back_inserter(records));
    };
    fof::Group group = halo.group;
    groups_.put_in_users_terms({&group, 1});
    Position centre_of_mass;
    for (int axis = 0; axis < 3; ++axis) {
      centre_of_mass[axis] = group.centre[axis];
      group.centre[axis] = halo.centre[axis];
    }
    put(halo.number);
    put(group);
    put(centre_of_mass);
    put(halo.centre_id);
    if (task_.lists_members) put(halo.first_member);
    put(std::sqrt(setup_.gravitational_constant * input_.mass_scale() * halo.mass_over_radius /
                  setup_.scale_factor));
    const std::vector<double> masses = spheres.masses(halo.centre, densities_);
    for (std::size_t i = 0; i < masses.size(); ++i) {
      put(masses[i] * input_.mass_scale());
      put(haloes::radius_of_sphere(masses[i], densities_[i]));
    }
  }

 private:
  const HaloesTask& task_;
  const HaloSetup& setup_;
  const PointDecoder& input_;
  const GroupCatalogue& groups_;
  std::vector<double> densities_;  // With the tree's unit of mass.
};

void write_members(const haloes::Members& members, const OutputTable& output) {
  const auto sorted = members.sort_by_id();
  output.write(
      sorted->schedule(), [&](Phase&, std::uint64_t bucket, const OutputTable::Sink& sink) {
        std::vector<std::uint64_t> rows;
        sorted->read(bucket, [&](std::uint64_t first, std::span<const haloes::Membership> some) {
          for (std::size_t done = 0; done < some.size(); done += rows.size()) {
            rows.resize(std::min(kRowsPerWrite, some.size() - done));
            for (std::size_t i = 0; i < rows.size(); ++i) rows[i] = some[done + i].id;
            sink(first + done, std::as_writable_bytes(std::span(rows)));
          }
        });
      });
  sorted->drop();
}

/// Collective. Consumes the haloes, and returns an array of what HaloRows::append makes of them.
RawArray measure_spheres(Job& job, const Array<haloes::Halo>& by_place,
                         const haloes::Spheres& spheres, const HaloRows& rows,
                         const Layout& layout) {
  const auto bytes = std::uint32_t(sizeof(haloes::Halo::number) + row_bytes(rows.columns()));
  RawArray records = fresh_array(job, {"_haloes.rows", by_place.size(), bytes});
  const Chunks items = by_place.chunks(std::clamp<std::uint64_t>(
      by_place.size() / (layout.threads() * kItemsPerThread), 1, kMostHaloesPerItem));
  const auto body = [&](Phase&, std::uint64_t item) {
    std::vector<haloes::Halo> some(items[item].size());
    by_place.get(items[item].begin, some);
    std::vector<std::byte> made;
    for (const haloes::Halo& halo : some) {
      Phase::safepoint();
      rows.append(halo, spheres, made);
    }
    records.put(items[item].begin, made);
  };
  run_pass(job, {.name = "measure the spheres",
                 .schedule = Schedule::even(items.count(), layout.shards, 1),
                 .body = body});
  job.phase("drop the centres", [&](Phase&) {
    by_place.drop();
    spheres.drop();
  });
  return records;
}

void begin(Job& job, const HaloesTask& task, const HaloSetup& setup, const PointDecoder& input,
           std::vector<std::string> lines) {
  check_group_outputs(job, task.output, input.table());
  if (task.lists_members) {
    check_keeps_input(companion_of(task.output, kMembers), input.table());
    check_companion_is_free(job, task.output, kMembers, "row");
  }
  lines.insert(lines.end(), setup.explanation.begin(), setup.explanation.end());
  begin_task(job,
             fmt::format("haloes of '{}' into '{}' (link {}, at least {} members, listed {}, "
                         "softening {}, G {}, {} at {} for a mass of 1)",
                         task.points.name, task.output.name, task.link, task.min_members,
                         task.lists_members, setup.softening, setup.gravitational_constant,
                         fmt::join(setup.names, ","), fmt::join(setup.densities(1), ",")),
             lines, task.input.explain);
  check_writable(job, task.output);
}

}  // namespace

FofOutcome run_haloes(Job& job, const HaloesTask& task) {
  check_length("--link", task.link);
  const OpenedInputs inputs =
      open_inputs(job, task.points, {}, task.input, PointDecoder::Dynamics::if_clear);
  const PointDecoder& input = inputs.points();
  const HaloSetup setup(task, inputs);
  const GroupCatalogue catalogue(inputs, task.link, setup.cosmology);
  begin(job, task, setup, input, catalogue.explanation());

  const InputTrees trees(job, "_haloes", inputs, kSearchTreeShape);
  const Tree& tree = trees.points();
  const double link = Distances(inputs).radius_in_tree(task.link);
  fof::Groups groups(job, "_haloes", tree, {link, task.min_members});
  haloes::Members members(job, "_haloes", tree, groups, link);
  const haloes::Spheres spheres(job, "_haloes.masses", tree);
  const HaloRows rows(task, setup, input, catalogue, spheres.total_mass());

  std::vector<Companion> companions{{kGroupsTable, groups.size(), rows.columns()}};
  if (task.lists_members) companions.push_back({kMembers, members.size(), {{"row", "<i8"}}});
  const OutputTable output(job, task.output, input.table().rows, {{"group", "<i8"}}, rows.header(),
                           companions);
  if (task.lists_members) write_members(members, output.companion(1));
  const RawArray records =
      measure_spheres(job, members.into_haloes(setup.softening), spheres, rows, tree.layout);
  trees.drop();
  Layout of_haloes = tree.layout;
  of_haloes.points = groups.size();
  of_haloes.skipped_rows = 0;
  output.companion().sort_from(records, sizeof(haloes::Halo::number), of_haloes);
  write_group_numbers(job, groups, tree, output);
  return {input.table().rows, groups.size(), groups.largest(), *inputs.skipped_rows};
}

}  // namespace epocharray::trees
