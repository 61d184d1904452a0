#include "trees/fof/fragments.h"

#include "trees/fof/links.h"
#include "trees/fof/subtotals.h"

namespace epocharray::trees::fof {
namespace {

/// Larger parts have less surface, but take more memory beside the cache: 200 bytes a point.
constexpr std::uint64_t kPartPoints = 1 << 15;
/// A bound on the mean number of links for each point of an item. Clustered points have about one
/// link to another part for every hundred points, but room that is not used costs nothing.
constexpr std::uint64_t kMostLinksPerPoint = 32;

}  // namespace

/// One thread's work in the sweep. It reuses its memory.
class Fragments::Finder {
 public:
  Finder(const Fragments& fragments, const Tree& tree, double link)
      : fragments_(fragments), tree_(tree), local_(link), linker_(tree.space, link) {}

  /// A fragment that is certain to be a whole group goes to `entries`, and any other to
  /// `subtotals`.
  void run(const Batch& batch, Shuffle::Writer& links, Shuffle::Writer& subtotals,
           EntryWriter& entries) {
    const std::span<const std::uint16_t> labels = local_.find(batch.nodes, batch.points);
    store(batch, labels);
    StoredTreeReader sources(tree_, /*with_summaries=*/false);
    const PartLinks& found = linker_.run(batch.first, batch.nodes, local_, sources);
    links.add(std::as_bytes(std::span(found.links)));

    Sums::of_labels(batch.points, labels, sums_);
    boxes_.assign(tree_.space.periodic() ? sums_.size() : 0, {});
    for (std::size_t i = 0; i < labels.size() && !boxes_.empty(); ++i) {
      if (found.may_go_on[labels[i]]) boxes_[labels[i]].include(batch.points[i].position);
    }
    for (std::size_t label = 0; label < sums_.size(); ++label) {
      if (found.may_go_on[label]) {
        const Slabs slabs = boxes_.empty() ? Slabs{} : slabs_of(boxes_[label], tree_.space);
        const Subtotal subtotal{batch.first + label, slabs, found.linked[label], sums_[label]};
        subtotals.add(std::as_bytes(std::span(&subtotal, 1)));
      } else {
        entries.add(batch.first + label, sums_[label]);
      }
    }
  }

 private:
  void store(const Batch& batch, std::span<const std::uint16_t> labels) {
    ids_.resize(labels.size());
    std::ranges::transform(batch.points, ids_.begin(), &Point::id);
    Phase::repeatable([&] {
      fragments_.labels_.put(batch.first, labels);
      fragments_.ids_.put(batch.first, ids_);
    });
  }

  const Fragments& fragments_;
  const Tree& tree_;
  LocalGroups local_;
  Linker linker_;
  std::vector<std::uint64_t> ids_;
  std::vector<Sums> sums_;
  std::vector<Box> boxes_;
};

Fragments::Fragments(Job& job, const std::string& name, const Tree& tree, const Settings& settings,
                     SortedRecords<Entry>& entries)
    : part_points_(std::min(kPartPoints, tree.layout.item_points)),
      labels_(fresh_array<std::uint16_t>(job, name + ".labels", tree.points.size())),
      ids_(fresh_array<std::uint64_t>(job, name + ".ids", tree.points.size())),
      components_(job, name, tree.layout, kMostLinksPerPoint * tree.layout.item_points) {
  Shuffle subtotals = shuffle_for_subtotals(job, name + ".subtotals", tree.layout);
  std::vector<std::optional<Finder>> finders(job.threads());
  const auto find = [&](const SweepItem& item) {
    std::optional<Finder>& finder = finders[Phase::thread_index()];
    if (!finder) finder.emplace(*this, tree, settings.link);
    labels_.prefetch(tree.layout.item(item.index), Intent::overwrite);
    ids_.prefetch(tree.layout.item(item.index), Intent::overwrite);
    Shuffle::Writer to_links = components_.writer(item.phase, item.index);
    Shuffle::Writer to_subtotals(subtotals, item.phase, item.index);
    EntryWriter to_entries(entries.writer(item.phase, item.index), tree.space, settings);
    item.for_each_batch(
        [&](const Batch& batch) { finder->run(batch, to_links, to_subtotals, to_entries); });
    to_links.close();
    to_subtotals.close();
    to_entries.close();
  };
  PassResults results = sweep_items(job, "find the fragments of " + name, tree, find, part_points_);
  finders.clear();
  subtotals.finish(job, results);
  components_.finish(job, results, std::bind_front(&Fragments::name_the_fragments, this));

  const auto writer = [&](Phase& phase, std::uint64_t item) {
    return EntryWriter(entries.writer(phase, tree.layout.items() + item), tree.space, settings);
  };
  const PassResults joined = join_subtotals(job, name, tree, subtotals, components_, writer);
  results.phases.insert(results.phases.end(), joined.phases.begin(), joined.phases.end());
  entries.finish(results);
}

/// The sweep could not know the labels of other parts, so its links end at the index of a point.
/// This replaces each such index by the point's fragment.
void Fragments::name_the_fragments(std::span<Components::Edge> links) const {
  std::vector<std::uint64_t> points;
  for (const Components::Edge& link : links) points.push_back(link.b);
  std::vector<std::uint16_t> labels(points.size());
  labels_.gather(points, labels);
  for (std::size_t i = 0; i < links.size(); ++i) links[i].b = start_of_part(points[i]) + labels[i];
}

void Fragments::prefetch(Range points) const {
  ids_.prefetch(points);
  labels_.prefetch(points);
  components_.prefetch(points);
}

Fragments::Part Fragments::read(Range points) const {
  Part part{start_of_part(points.begin), std::vector<std::uint16_t>(points.size())};
  labels_.get(points.begin, part.labels);
  part.roots = components_.roots_of({part.start, part.start + std::ranges::max(part.labels) + 1});
  return part;
}

void Fragments::drop() const {
  labels_.drop();
  ids_.drop();
  components_.drop();
}

}  // namespace epocharray::trees::fof
