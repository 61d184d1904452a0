#include "trees/fof/fragments.h"

#include "trees/fof/links.h"
#include "trees/fof/local_groups.h"
#include "trees/passes/arrays.h"

namespace epocharray::trees::fof {
namespace {

/// Larger parts have less surface, but take more memory beside the cache: 150 bytes a point.
constexpr std::uint64_t kPartPoints = 1 << 15;
/// At most twelve points can be friends of one point and not of each other. Real data has about one
/// link between fragments for a hundred points, and room that is not used costs nothing.
constexpr std::uint64_t kMostLinksPerPoint = 16;

Labels label_parts(Job& job, const std::string& name, const Tree& tree, double link) {
  const Labels labels{fresh_array<std::uint16_t>(job, name + ".labels", tree.points.size()),
                      std::min(kPartPoints, tree.layout.item_points)};
  std::vector<LocalGroups> finders;
  for (int thread = 0; thread < job.threads(); ++thread) finders.emplace_back(link);
  const auto label = [&](const Batch& batch) {
    labels.array.put(batch.first, finders[Phase::thread_index()].find(batch.nodes, batch.points));
  };
  sweep(job, "find the fragments of " + name, tree, label, labels.part_points);
  return labels;
}

}  // namespace

Fragments::Fragments(Job& job, const std::string& name, const Tree& tree, double link)
    : labels_(label_parts(job, name, tree, link)),
      components_(job, name, tree.layout, kMostLinksPerPoint * tree.layout.item_points) {
  const auto send_links = [&](const SweepItem& item) {
    Shuffle::Writer writer = components_.writer(item.phase, item.index);
    item.for_each_batch([&](const Batch& batch) {
      const std::vector<Components::Edge> links = find_links(batch, tree, labels_, link);
      writer.add(std::as_bytes(std::span(links)));
    });
    writer.close();
  };
  components_.finish(
      job, sweep_items(job, "link the fragments of " + name, tree, send_links, part_points()));
}

Fragments::Part Fragments::read(Range points) const {
  Part part{labels_.start_of_part(points.begin), std::vector<std::uint16_t>(points.size())};
  labels_.array.get(points.begin, part.labels);
  part.roots = components_.roots_of({part.start, part.start + std::ranges::max(part.labels) + 1});
  return part;
}

void Fragments::drop() const {
  labels_.array.drop();
  components_.drop();
}

}  // namespace epocharray::trees::fof
