#include "trees/tasks/density.h"

#include <fmt/format.h>

#include <cstring>
#include <numbers>

#include "dataflow/tables/combine.h"
#include "dataflow/tables/numbers.h"
#include "dataflow/tables/units.h"
#include "trees/files/carried.h"
#include "trees/files/input.h"
#include "trees/knn/knn.h"
#include "trees/resident/searches.h"
#include "trees/tasks/in_process.h"
#include "trees/tasks/input_trees.h"

namespace epocharray::trees {
namespace {

using std::numbers::pi;
using Dynamics = PointDecoder::Dynamics;

constexpr std::uint64_t kNeighboursPerBatch = 1 << 17;

struct Density {
  double density, smoothing_length;
};

double wendland(double q) {
  const double squared = (1 - q) * (1 - q);
  return squared * squared * (1 + 4 * q);
}

double spline(double q) {
  const double rest = 1 - q;
  return q < 0.5 ? 1 - 6 * q * q * rest : 2 * rest * rest * rest;
}

/// A thread's memory for the terms of a batch's sums. Fresh pages would cost as much as the sums.
struct Terms {
  std::vector<double> weights;
  std::vector<std::uint32_t> keys;
};

/// Weighs the neighbours by a kernel that ends at the k-th.
class Estimator {
 public:
  /// Throws UsageError if the task or its input won't do.
  Estimator(const DensityTask& task, const OpenedInputs& inputs)
      : task_(task),
        input_(inputs.points()),
        distances_(inputs),
        dimensions_(input_.is_on_sky() || input_.is_in_plane() ? 2 : 3),
        is_spline_(task.kernel == "spline"),
        norm_((dimensions_ == 3 ? (is_spline_ ? 8 : 10.5) : (is_spline_ ? 40 / 7.0 : 7)) / pi) {
    const TableReader& table = input_.table();
    if (!is_spline_ && task.kernel != "wendland")
      throw UsageError(fmt::format("--kernel is wendland or spline, not '{}'", task.kernel));
    check_k(settings(), table.rows > 0 ? table.rows : UINT64_MAX, table.origin);
    if (task.k == 1 && !task.with_self)
      throw UsageError("the kernel ends at the k-th neighbour, so k must be at least 2");
    require_clear_masses(input_);
  }

  SearchSettings settings() const { return {.k = task_.k}; }
  Columns columns() const {
    const std::string &length = distances_.unit(), &mass = input_.units().mass;
    std::string unit = product_of_units({{mass, 1}, {length, -dimensions_}});
    if (input_.is_on_sky() && !mass.empty()) unit = mass + " deg-2";
    return {{"density", "<f8", {}, unit}, {"smoothing_length", "<f8", {}, length}};
  }
  TableHeader header() const {
    return {.settings = {{"k", double(task_.k)},
                         {"kernel", task_.kernel},
                         {"self", task_.with_self ? 1.0 : 0.0}}};
  }

  /// Writes the factor on each neighbour's mass, and then that on the point's own. Returns the
  /// smoothing length.
  double weigh(std::span<const Neighbour> neighbours, std::span<double> weights) const {
    const double length = distances_.for_user(neighbours.back().squared_distance);
    const double peak = norm_ / (length * length * (dimensions_ == 3 ? length : 1));
    const std::span<double> own = weights.first(neighbours.size());
    const double per_length = length > 0 ? 1 / length : 0;
    // In loops of their own, the roots and the kernel are vectorized.
    if (input_.is_on_sky()) {
      for (std::size_t i = 0; i < own.size(); ++i)
        own[i] = distances_.for_user(neighbours[i].squared_distance);
    } else {
      for (std::size_t i = 0; i < own.size(); ++i)
        own[i] = std::sqrt(neighbours[i].squared_distance);
    }
    if (is_spline_) {
      for (double& weight : own) weight = peak * spline(std::min(1.0, weight * per_length));
    } else {
      for (double& weight : own) weight = peak * wendland(weight * per_length);
    }
    weights[neighbours.size()] = task_.with_self ? peak : 0;
    return length;
  }

 private:
  const DensityTask& task_;
  const PointDecoder& input_;
  Distances distances_;
  int dimensions_;
  bool is_spline_;
  double norm_;
};

/// The densities of a search's points. `key_of(id)` is called for each point and neighbour, and
/// then `masses()` returns a mass for each key.
std::vector<Density> densities_of(const Estimator& estimator, std::span<const Point> points,
                                  NeighbourSearch& found, Terms& memory, const auto& key_of,
                                  const auto& masses) {
  const std::size_t terms = estimator.settings().k + 1;
  std::vector<Density> densities(points.size());
  std::vector<double>& weights = memory.weights;
  weights.resize(std::max(weights.size(), points.size() * terms));
  memory.keys.resize(weights.size());
  std::uint32_t* key = memory.keys.data();
  for (std::size_t i = 0; i < points.size(); ++i) {
    const std::span<const Neighbour> neighbours = found.neighbours(i);
    densities[i] = {0, estimator.weigh(neighbours, std::span(weights).subspan(i * terms, terms))};
    for (const Neighbour& neighbour : neighbours) *key++ = key_of(neighbour.id);
    *key++ = key_of(points[i].id);
  }
  const std::vector<double>& of_keys = masses();
  for (std::size_t i = 0, term = 0; i < points.size(); ++i) {
    double sum = 0;
    for (const std::size_t end = term + terms; term < end; ++term) {
      // A mass that a bad row has left NaN counts as none. Beside coincident points a weight is
      // infinite.
      if (const double mass = of_keys[memory.keys[term]]; mass > 0) sum += mass * weights[term];
    }
    densities[i].density = sum;
  }
  return densities;
}

/// The masses with all of their digits, where a tree's points have only those of float32.
class ExactMasses {
 public:
  explicit ExactMasses(const PointDecoder& input) : input_(input) {
    const std::vector<std::size_t> columns = input.columns_of(PointDecoder::Role::mass);
    if (!columns.empty()) column_ = input.table().columns[columns[0]];
  }

  bool are_common() const { return !column_; }
  bool need_table() const { return column_ && !column_->type.ends_with("f4"); }
  std::shared_ptr<const TableReader> table() const {
    return select_columns(input_.shared_table(), {column_->name});
  }
  /// Returns false if `rows` lack the masses. Otherwise `of` reads such rows from now on.
  bool read_from(const TableReader& rows) {
    const auto found = std::ranges::find(rows.columns, column_->name, &Column::name);
    if (found == rows.columns.end()) return false;
    offset_ = offset_of(rows.columns, found - rows.columns.begin());
    load_ = for_number_type(found->type, []<class Type>(Type) {
      return +[](const std::byte* at) { return static_cast<double>(Type::load(at)); };
    });
    return true;
  }
  /// `row` is needed only if they `need_table`.
  double of(const SourcePoint& point, const std::byte* row) const {
    return load_ == nullptr || !(point.mass > 0) ? point.mass * input_.mass_scale()
                                                 : load_(row + offset_);
  }
  std::vector<double> common() const { return {input_.common_mass()}; }

 private:
  const PointDecoder& input_;
  std::optional<Column> column_;
  std::uint64_t offset_ = 0;
  double (*load_)(const std::byte*) = nullptr;
};

std::vector<Density> densities_in(const Batch& batch, const Tree& tree, TreeNeighbours& search,
                                  const Estimator& estimator, const ExactMasses& masses,
                                  const std::optional<RawArray>& carried, Terms& memory) {
  if (masses.are_common()) {
    return densities_of(
        estimator, batch.points, search.of(batch), memory, [](std::uint64_t) { return 0; },
        [&] { return masses.common(); });
  }
  NeighbourValues values(tree);
  values.include(batch.range());
  NeighbourSearch& found = search.of(batch, *values.reader());
  return densities_of(
      estimator, batch.points, found, memory, [&](std::uint64_t id) { return values.slot_of(id); },
      [&] {
        const std::vector<std::uint64_t> indices = values.locate();
        const std::vector<std::byte> points = values.fetch(tree.points.sources(), indices);
        const std::vector<std::byte> rows =
            carried ? values.fetch(*carried, indices) : std::vector<std::byte>();
        const std::size_t bytes = rows.size() / indices.size();
        std::vector<double> of_slots(indices.size());
        for (std::size_t slot = 0; slot < of_slots.size(); ++slot)
          of_slots[slot] = masses.of(reinterpret_cast<const SourcePoint*>(points.data())[slot],
                                     rows.data() + slot * bytes);
        return of_slots;
      });
}

}  // namespace

TreeOutcome run_density(Job& job, const DensityTask& task) {
  const OpenedInputs inputs =
      open_inputs(job, task.points, {}, without_lengths(task.input), Dynamics::if_clear);
  const TableReader& table = inputs.points().table();
  const Estimator estimator(task, inputs);
  check_keeps_input(task.output, table);
  begin_task(job,
             fmt::format("density of '{}' into '{}' (k {}, {}, with itself {})", task.points.name,
                         task.output.name, task.k, task.kernel, task.with_self),
             inputs.explanation, task.input.explain);
  check_writable(job, task.output);

  const InputTrees trees(job, "_density", inputs, kNeighbourTreeShape);
  const Tree& tree = trees.points();
  if (tree.layout.points > 0 && tree.layout.points <= std::uint64_t(task.k)) {
    trees.drop();
    check_k(estimator.settings(), tree.layout.points, table.origin);
  }
  ExactMasses masses(inputs.points());
  const bool is_carried = masses.need_table() && tree.name == tree_stem_of(task.points.name) &&
                          job.exists(carried_of(tree)) &&
                          masses.read_from(*table_of(job, job.open(carried_of(tree))));
  std::optional<RawArray> carried;
  if (is_carried) {
    carried = job.open(carried_of(tree));
  } else if (masses.need_table()) {
    masses.read_from(*masses.table());
    carried = carry(job, "_density.masses", tree, *masses.table());
  }

  RowShuffle by_row(job, "_density.results", tree, sizeof(Density));
  std::optional<TreeNeighbours> search(std::in_place, job, tree, estimator.settings());
  std::vector<Terms> memory(job.threads());
  const auto body = [&](const Batch& batch) {
    const std::vector<Density> found = densities_in(batch, tree, *search, estimator, masses,
                                                    carried, memory[Phase::thread_index()]);
    by_row.add(batch, std::as_bytes(std::span(found)));
  };
  const PassResults sent =
      sweep(job, "densities", tree, body,
            std::min(Batch::kMaxPoints, std::bit_floor(kNeighboursPerBatch / task.k)));
  search.reset();
  memory.clear();
  if (carried && !is_carried) carried->drop();
  trees.drop();
  by_row.finish(sent);
  OutputTable(job, task.output, table.rows, estimator.columns(), estimator.header())
      .write_rows(by_row, [](const std::byte* record, std::byte* row) {
        std::memcpy(row, record + sizeof(Point::id), sizeof(Density));
      });
  return {table.rows, *inputs.skipped_rows};
}

void run_density(const Process& process, const DensityTask& task) {
  const OpenedInputs inputs =
      open_inputs(task.points, {}, without_lengths(task.input), Dynamics::if_clear);
  const TableReader& table = inputs.points().table();
  const Estimator estimator(task, inputs);
  const ResidentTrees trees(process.threads, inputs, kNeighbourTreeShape);
  const ResidentTree& tree = trees.points();
  if (tree.size() > 0) check_k(estimator.settings(), tree.size(), table.origin);

  ExactMasses masses(inputs.points());
  const std::size_t bytes = masses.need_table() ? row_bytes(masses.table()->columns) : 0;
  std::vector<std::byte> rows(table.rows * bytes);
  if (masses.need_table() && masses.read_from(*masses.table())) masses.table()->read_all(0, rows);
  std::vector<double> of_rows =
      masses.are_common() ? masses.common() : std::vector<double>(table.rows);
  for (const SourcePoint& point : tree.sources().first(masses.are_common() ? 0 : tree.size()))
    of_rows[point.id] = masses.of(point, rows.data() + point.id * bytes);

  auto* const output = reinterpret_cast<Density*>(
      process.make_table(table.rows, estimator.columns(), estimator.header()).data());
  std::fill_n(output, table.rows, Density{NAN, NAN});
  const auto write = [&](std::span<const Point> points, NeighbourSearch& found) {
    Terms memory;
    const std::vector<Density> densities = densities_of(
        estimator, points, found, memory,
        [&](std::uint64_t id) { return masses.are_common() ? 0 : id; },
        [&]() -> const std::vector<double>& { return of_rows; });
    for (std::size_t i = 0; i < points.size(); ++i) output[points[i].id] = densities[i];
  };
  find_neighbours(process.threads, tree, tree, estimator.settings(), write);
}

}  // namespace epocharray::trees
