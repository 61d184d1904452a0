#include "trees/fof/fragments.h"

#include "trees/fof/part_finder.h"
#include "trees/fof/subtotals.h"

namespace epocharray::trees::fof {
namespace {

/// Larger parts have less surface, but take more memory beside the cache: 200 bytes a point.
constexpr std::uint64_t kPartPoints = 1 << 15;
constexpr char kNeededLinks[] = "fof.needed_links";

std::uint64_t room_for_links(const Tree& tree, const Settings& settings) {
  return static_cast<std::uint64_t>(
      std::max(1.0, settings.links_per_point * tree.layout.item_points));
}

}  // namespace

/// One thread's work in the sweep. It reuses its memory.
class Fragments::Finder {
 public:
  Finder(const Fragments& fragments, const Tree& tree, double link)
      : fragments_(fragments), tree_(tree), part_(tree.space, link) {}

  /// A fragment that is certain to be a whole group goes to `entries`, and any other to
  /// `subtotals`. Returns the links, as `link` does.
  std::span<const Components::Edge> run(const Batch& batch, Shuffle::Writer& subtotals,
                                        EntryWriter& entries) {
    const PartLinks& found = link(batch);
    store(batch, part_.labels());
    part_.sum(
        batch.first, batch.points, found,
        [&](std::uint64_t fragment, const Sums& sums) { entries.add(fragment, sums); },
        [&](const Subtotal& subtotal) { subtotals.add(std::as_bytes(std::span(&subtotal, 1))); });
    return found.links;
  }

  /// The result is valid until the next call.
  const PartLinks& link(const Batch& batch) {
    StoredTreeReader sources(tree_, /*with_summaries=*/false);
    return part_.link(batch.first, batch.nodes, batch.points, sources);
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
  PartFinder part_;
  std::vector<std::uint64_t> ids_;
};

Fragments::Fragments(Job& job, const std::string& name, const Tree& tree, const Settings& settings,
                     SortedRecords<Entry>& entries)
    : part_points_(std::min(kPartPoints, tree.layout.item_points)),
      labels_(fresh_array<std::uint16_t>(job, name + ".labels", tree.points.size())),
      ids_(fresh_array<std::uint64_t>(job, name + ".ids", tree.points.size())),
      components_(job, name, tree.layout, room_for_links(tree, settings)) {
  Shuffle subtotals = shuffle_for_subtotals(job, name + ".subtotals", tree.layout);
  std::vector<std::optional<Finder>> finders(job.threads());
  const std::uint64_t room = room_for_links(tree, settings);
  const auto find = [&](const SweepItem& item) {
    std::optional<Finder>& finder = finders[Phase::thread_index()];
    if (!finder) finder.emplace(*this, tree, settings.link);
    labels_.prefetch(tree.layout.item(item.index), Intent::overwrite);
    ids_.prefetch(tree.layout.item(item.index), Intent::overwrite);
    Shuffle::Writer to_links = components_.writer(item.phase, item.index);
    Shuffle::Writer to_subtotals(subtotals, item.phase, item.index);
    EntryWriter to_entries(entries.writer(item.phase, item.index), tree.space, settings);
    std::uint64_t count = 0;
    item.for_each_batch([&](const Batch& batch) {
      const auto links = finder->run(batch, to_subtotals, to_entries);
      if ((count += links.size()) <= room) to_links.add(std::as_bytes(links));
    });
    if (count > room) item.phase.max(kNeededLinks, count);
    to_links.close();
    to_subtotals.close();
    to_entries.close();
  };
  PassResults results = sweep_items(job, "find the fragments of " + name, tree, find, part_points_);
  finders.clear();
  subtotals.finish(job, results);
  components_.finish(job, results, std::bind_front(&Fragments::name_the_fragments, this));
  if (const std::uint64_t needed = results.integer(kNeededLinks, Reduce::max); needed > 0)
    link_again(job, name, tree, settings.link, needed);

  const auto writer = [&](Phase& phase, std::uint64_t item) {
    return EntryWriter(entries.writer(phase, tree.layout.items() + item), tree.space, settings);
  };
  const PassResults joined = join_subtotals(job, name, tree, subtotals, components_, writer);
  results.phases.insert(results.phases.end(), joined.phases.begin(), joined.phases.end());
  entries.finish(results);
}

/// No room is enough for all points: a sparse sheet may touch ever more parts of a dense slab.
void Fragments::link_again(Job& job, const std::string& name, const Tree& tree, double link,
                           std::uint64_t item_links) {
  components_ = Components(job, name, tree.layout, item_links);
  const auto find = [&](const SweepItem& item) {
    Finder finder(*this, tree, link);
    Shuffle::Writer to_links = components_.writer(item.phase, item.index);
    item.for_each_batch([&](const Batch& batch) {
      to_links.add(std::as_bytes(std::span(finder.link(batch).links)));
    });
    to_links.close();
  };
  components_.finish(job,
                     sweep_items(job, "link the fragments of " + name, tree, find, part_points_),
                     std::bind_front(&Fragments::name_the_fragments, this));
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
