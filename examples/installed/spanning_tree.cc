// The minimum spanning tree of a catalogue, by Boruvka's algorithm. In each round, every component
// takes its shortest edge to another, so their number at least halves. The points' tree is built
// once: only the labels beside its points and nodes change. Nothing has to fit in memory.
//
//     epocharray run --workers 4 --dir store -- ./spanning_tree stars.fits edges.npy
//
// The output has `row`, `other_row` and `length` for each edge, and one row of zeros.
#include <dataflow/shuffle/components.h>
#include <trees/files/input.h>
#include <trees/point_results.h>
#include <trees/point_values.h>
#include <trees/traversal.h>

#include <cmath>
#include <iostream>
#include <map>
#include <numeric>

using namespace epocharray;
using namespace epocharray::trees;

namespace {

/// A component's label is the index of its first point in the tree.
using Label = std::uint64_t;
constexpr Label kMixed = ~Label{0};  ///< Of a node that has points of several components.

/// Ties go by rows, so that all components agree on the order, and their choices make no cycle.
struct Edge {
  static constexpr char kRecordType[] = "[('length', '<f8'), ('row', '<u8'), ('other_row', '<u8')]";

  double length;  ///< Squared, until it is written.
  std::uint64_t row, other_row;

  auto operator<=>(const Edge&) const = default;
};

struct Exit {
  Edge edge{kInfinity, 0, 0};
  Label from = 0, to = 0;
};

/// Finds the shortest edge by which each of a batch's components is left.
class ShortestExits {
 public:
  ShortestExits(const Batch& batch, const Space& space, const PointValues<Label>& labels,
                const NodeValues<Label>& node_labels)
      : batch_(batch),
        space_(space),
        labels_(labels),
        node_labels_(node_labels),
        bounds_(batch.nodes.size(), kInfinity) {
    const std::vector<Label> own = labels.of(batch.range());
    for (const Label label : own)
      exit_of_point_.push_back(&exits_.try_emplace(label, Exit{.from = label}).first->second);
    for (const Node& node : batch.nodes)
      query_labels_.push_back(sole(std::span(own).subspan(node.points.begin, node.points.size())));
  }

  static Label sole(std::span<const Label> labels) {
    return std::ranges::count(labels, labels[0]) == std::ssize(labels) ? labels[0] : kMixed;
  }
  const std::map<Label, Exit>& exits() const { return exits_; }

  double priority(std::uint32_t query, const Source& source) const {
    return space_.squared_gap(batch_.nodes[query].box, source.node.box);
  }
  bool can_wait(std::uint32_t query) const { return bounds_[query] < kInfinity; }

  Verdict score(std::uint32_t query, const Source& source) const {
    const Node& node = batch_.nodes[query];
    const Label label = query_labels_[query];
    const double bound =
        label == kMixed ? bounds_[query] : exit_of_point_[node.points.begin]->edge.length;
    if (priority(query, source) > bound) return Verdict::done;
    return label != kMixed && label == node_labels_.of(source) ? Verdict::done
                                                               : Verdict::open_query;
  }

  void base_case(std::uint32_t query, const Source& source, std::span<const SourcePoint> others) {
    const std::vector<Label> labels = labels_.of(source.node.points);
    const Range own = batch_.nodes[query].points;
    bounds_[query] = 0;
    for (std::uint64_t i = own.begin; i < own.end; ++i) {
      const Point& point = batch_.points[i];
      Exit& best = *exit_of_point_[i];
      const double gap = space_.squared_gap({point.position, point.position}, source.node.box);
      for (std::size_t j = 0; j < others.size() && gap <= best.edge.length; ++j) {
        const double squared = space_.squared_distance(point.position, others[j].where());
        if (squared > best.edge.length || labels[j] == best.from) continue;
        const std::uint64_t other = others[j].id;
        const Edge edge{squared, std::min(point.id, other), std::max(point.id, other)};
        if (edge < best.edge) best = {edge, best.from, labels[j]};
      }
      bounds_[query] = std::max(bounds_[query], best.edge.length);
    }
  }

 private:
  const Batch& batch_;
  const Space& space_;
  const PointValues<Label>& labels_;
  const NodeValues<Label>& node_labels_;
  std::map<Label, Exit> exits_;
  std::vector<Exit*> exit_of_point_;
  std::vector<Label> query_labels_;
  std::vector<double> bounds_;  // For each query leaf: no longer edge is of use to it.
};

class Boruvka {
 public:
  Boruvka(Job& job, const Tree& tree)
      : job_(job),
        tree_(tree),
        labels_(job, tree, "labels"),
        next_labels_(job, tree, "next_labels"),
        node_labels_(job, tree, "node_labels"),
        exits_(job, tree, "exits"),
        edges_(job, tree, "edges"),
        next_edges_(job, tree, "next_edges") {
    sweep(job, "label the points", tree, [&](const Batch& batch) {
      std::vector<Label> own(batch.points.size());
      std::iota(own.begin(), own.end(), batch.first);
      labels_.set(batch, own);
    });
  }

  void run(const Destination& output) {
    for (std::uint64_t components = tree_.layout.points; components > 1;) {
      node_labels_.refresh(
          [&](const Node& leaf) { return ShortestExits::sole(labels_.of(leaf.points)); },
          [](Label first, Label second) { return first == second ? first : kMixed; });
      components -= merge(choose(search()));
    }
    PointResults<Edge> results(job_, tree_, output);
    results.write(sweep(job_, "list the edges", tree_, [&](const Batch& batch) {
      std::vector<Edge> edges = edges_.of(batch.range());
      for (Edge& edge : edges) edge.length = std::sqrt(edge.length);
      results.set(batch, edges);
    }));
    const auto drop = [](const auto&... values) { (values.drop(), ...); };
    drop(labels_, next_labels_, node_labels_, exits_, edges_, next_edges_);
  }

 private:
  /// Sends each batch's exits to the item that has their component's first point.
  Shuffle search() const {
    const Layout& layout = tree_.layout;
    const auto route = [&layout](std::span<const std::byte> records, std::span<std::uint32_t> to) {
      const auto* exit = reinterpret_cast<const Exit*>(records.data());
      for (std::uint32_t& item : to) item = exit++->from / layout.item_points;
    };
    Shuffle offers(
        job_, layout,
        {"offers", sizeof(Exit), layout.items(), layout.item_points, layout.items(), route});
    const auto find = [&](const SweepItem& item) {
      Shuffle::Writer writer(offers, item.phase, item.index);
      item.for_each_batch([&](const Batch& batch) {
        ShortestExits rule(batch, tree_.space, labels_, node_labels_);
        StoredTreeReader sources(tree_);
        Traversal().run(batch.nodes, sources, rule);
        sources.release();
        for (const auto& [label, exit] : rule.exits())
          writer.add(std::as_bytes(std::span(&exit, 1)));
      });
      writer.close();
    };
    offers.finish(job_, sweep_items(job_, "find the exits", tree_, find));
    return offers;
  }

  /// Stores each component's shortest exit at its first point, and joins the components by those.
  Components choose(const Shuffle& offers) const {
    Components joined(job_, "joined", tree_.layout, tree_.layout.item_points);
    const auto pick = [&](Phase& phase, std::uint64_t item) {
      const Range points = tree_.layout.item(item);
      std::vector<Exit> offered(offers.size_of(item)), shortest(points.size());
      offers.read(item, std::as_writable_bytes(std::span(offered)));
      for (const Exit& exit : offered) {
        if (Exit& best = shortest[exit.from - points.begin]; exit.edge < best.edge) best = exit;
      }
      exits_.array().put(points.begin, shortest);
      Shuffle::Writer writer = joined.writer(phase, item);
      for (const Exit& exit : shortest) {
        const Components::Edge link{exit.from, exit.to};
        if (exit.from != exit.to) writer.add(std::as_bytes(std::span(&link, 1)));
      }
      writer.close();
    };
    const Schedule items = Schedule::even(tree_.layout.items(), tree_.layout.shards, 1);
    joined.finish(job_,
                  run_pass(job_, {.name = "choose the exits", .schedule = items, .body = pick}));
    job_.phase("drop the offers", [&](Phase&) { offers.drop(); });
    return joined;
  }

  /// Each label that is given up keeps one of the new edges. Returns the number of those.
  std::uint64_t merge(const Components& joined) {
    const PassResults results = sweep(job_, "merge", tree_, [&](const Batch& batch) {
      const std::vector<Label> before = labels_.of(batch.range());
      std::vector<Label> after = before;
      joined.climb(after);
      std::vector<Edge> edges = edges_.of(batch.range());
      std::int64_t count = 0;
      for (std::size_t i = 0; i < edges.size(); ++i) {
        if (before[i] != batch.first + i || after[i] == before[i]) continue;
        edges[i] = edge_to_keep(before[i], after[i]);
        ++count;
      }
      next_labels_.set(batch, after);
      next_edges_.set(batch, edges);
      batch.phase.sum("edges", count);
    });
    joined.drop();
    std::swap(labels_, next_labels_);
    std::swap(edges_, next_edges_);
    return results.integer("edges", Reduce::sum);
  }

  /// Exactly two of the merged components have chosen each other, and so the same edge. The lower
  /// of them keeps instead the choice of the component whose label lives on.
  Edge edge_to_keep(Label given_up, Label survivor) const {
    const Array<Exit>& exits = exits_.array();
    const Exit own = exits.get(given_up);
    return given_up < own.to && exits.get(own.to).to == given_up ? exits.get(survivor).edge
                                                                 : own.edge;
  }

  Job& job_;
  const Tree& tree_;
  PointValues<Label> labels_, next_labels_;
  NodeValues<Label> node_labels_;
  PointValues<Exit> exits_;
  PointValues<Edge> edges_, next_edges_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: spanning_tree CATALOGUE OUTPUT\n";
    return 2;
  }
  Job job = Job::join();
  const PointDecoder catalogue(open_table(job, argv[1]));
  const Tree tree = build_tree(job, load_points(job, "spanning", catalogue), {.leaf_points = 64});
  Boruvka(job, tree).run({argv[2]});
  tree.drop();
}
