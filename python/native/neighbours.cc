// What Tree.neighbours needs of a resident tree or a saved one.
#include <numeric>

#include "dataflow/tables/chunk_grid.h"
#include "in_process.h"
#include "tasks.h"
#include "trees/files/carried.h"
#include "trees/files/input.h"
#include "trees/knn/knn.h"
#include "trees/resident/neighbour_lists.h"
#include "trees/tasks/input_trees.h"

namespace epocharray::python {
namespace {

using namespace trees;

struct OpenTree {
  HeldInput held;
  /// Both only for a saved tree.
  SessionPtr session;
  std::optional<Tree> stored;
  std::optional<RawArray> carried;

  std::uint64_t size() const { return stored ? stored->layout.points : held.tree->size(); }

  /// Calls `work(threads, tree)` without the GIL. A saved tree is read through `values`.
  void use(int thread_count, std::optional<NeighbourValues>& values, auto work) const {
    if (!stored) {
      return run_on_threads(thread_count, [&](Threads& threads) {
        work(threads, AnyTree{std::bind_front(&ResidentTree::get, held.tree.get()),
                              [&] { return held.tree->reader(threads); }});
      });
    }
    const auto reader = std::bind_front(&NeighbourValues::reader, &values.emplace(*stored));
    session->call([&](Job&) {
      Threads alone(1);  // The job's own threads each have a batch.
      work(alone, AnyTree{std::bind_front(&Tree::get, &*stored), reader});
    });
  }
};

OpenTree open_tree(const SessionPtr& session, const std::string& name) {
  OpenTree tree{.session = session};
  session->call([&](Job& job) {
    tree.stored = open_saved_tree(job, name);
    if (job.exists(carried_of(*tree.stored))) tree.carried = job.open(carried_of(*tree.stored));
    tree.held = {.table = table_of(job, job.open(name)), .recipe = saved_recipe(job, name)};
  });
  return tree;
}

std::string rows_of_tree(Session& session, const std::string& name) {
  return session.call([&](Job& job) { return array_with_rows(job, name); });
}

void sort_to_rows(const OpenTree& tree, const std::string& array, const std::string& output,
                  bool is_array) {
  tree.session->call([&](Job& job) {
    write_by_row(job, tree.stored.value(), *table_of(job, job.open(array, kAnyLayout)),
                 {output, is_array});
  });
}

/// Appends a new array to the list, and returns its numbers.
template <class T, class Shown = T>
std::span<T> add_array(py::list& arrays, std::size_t size) {
  const py::object array = empty_array<Shown>(size);
  arrays.append(array);
  return {reinterpret_cast<T*>(WritableBuffer(array).bytes().data()), size};
}

/// Appends each row's index in the tree. If there is a `carried` array, it also appends some of its
/// records as bytes, and the places among those of the rows and of the neighbours.
void add_values(NeighbourValues& values, const NeighbourLists& lists, const RawArray* carried,
                py::list& arrays) {
  std::span<std::int64_t> of_rows, own_slots, slots;
  {
    const py::gil_scoped_acquire gil;
    of_rows = add_array<std::int64_t>(arrays, lists.rows.size());
    if (carried != nullptr) {
      own_slots = add_array<std::int64_t>(arrays, lists.rows.size());
      slots = add_array<std::int64_t>(arrays, lists.neighbours.size());
    }
  }
  for (const std::uint64_t row : lists.rows) values.slot_of(row);  // So they get the first slots.
  std::iota(own_slots.begin(), own_slots.end(), 0);
  for (std::size_t i = 0; i < slots.size(); ++i) slots[i] = values.slot_of(lists.neighbours[i]);
  const std::vector<std::uint64_t> indices = values.locate();
  std::copy_n(indices.begin(), of_rows.size(), of_rows.begin());
  if (carried == nullptr) return;
  const std::vector<std::byte> records = values.fetch(*carried, indices);
  const py::gil_scoped_acquire gil;
  std::ranges::copy(records, add_array<std::byte, std::uint8_t>(arrays, records.size()).begin());
}

class NeighbourQuery {
 public:
  NeighbourQuery(OpenTree tree, std::optional<double> radius, const std::string& unit, int k)
      : tree_(std::move(tree)),
        distances_(
            open_inputs({.held = tree_.held}, {},
                        {.open = true, .length_unit = unit, .has_lengths = radius.has_value()})),
        reach_{.k = k} {
    if (radius) {
      check_length("--radius", *radius);
      reach_.radius = distances_.radius_in_tree(*radius);
    } else {
      check_k({.k = k}, tree_.size() > 0 ? tree_.size() : UINT64_MAX, tree_.held.table->origin);
    }
  }

  /// Returns the number of neighbours, and the arrays of NeighbourLists; for a saved tree also
  /// those of `add_values`. There are no arrays if several points have more than `most` neighbours
  /// together.
  py::tuple list(std::uint64_t begin, std::uint64_t end, std::uint64_t most, int threads,
                 bool with_carried) const {
    EA_CHECK(begin < end && end <= tree_.size());
    const Range points{begin, end};
    std::uint64_t count = 0;
    py::list arrays;
    const auto make_arrays = [&] {
      const py::gil_scoped_acquire gil;
      constexpr auto add_integers = add_array<std::uint64_t, std::int64_t>;
      return NeighbourLists{add_integers(arrays, points.size()),
                            add_integers(arrays, points.size() + 1), add_integers(arrays, count),
                            add_array<double>(arrays, count)};
    };
    std::optional<NeighbourValues> values;
    tree_.use(threads, values, [&](Threads& pool, const AnyTree& tree) {
      const NeighbourLister lister(pool, tree, points, reach_);
      count = lister.size();
      if (count > most && points.size() > 1) return;
      const NeighbourLists lists = make_arrays();
      lister.list(std::bind_front(&Distances::for_user, &distances_), lists);
      if (!values) return;
      if (!with_carried)
        values.emplace(*tree_.stored);  // Only the points themselves are looked for.
      values->include(points);
      add_values(*values, lists, with_carried ? &tree_.carried.value() : nullptr, arrays);
    });
    return py::make_tuple(count, arrays);
  }

 private:
  OpenTree tree_;
  Distances distances_;
  Reach reach_;
};

}  // namespace

void bind_neighbours(py::module_& module) {
  py::class_<OpenTree>(module, "OpenTree")
      .def(py::init([](const HeldInput& held) { return OpenTree{.held = held}; }))
      .def(py::init(&open_tree))
      .def("size", &OpenTree::size)
      .def("carried", [](const OpenTree& tree) { return tree.carried ? tree.carried->name() : ""; })
      .def("sort_to_rows", sort_to_rows);
  py::class_<NeighbourQuery>(module, "NeighbourQuery")
      .def(py::init<OpenTree, std::optional<double>, const std::string&, int>())
      .def("list", &NeighbourQuery::list);
  module.def("rows_of_tree", rows_of_tree);
}

}  // namespace epocharray::python
