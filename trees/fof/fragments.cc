#include "trees/fof/fragments.h"

#include "trees/fof/links.h"
#include "trees/fof/local_groups.h"
#include "trees/sample.h"

namespace epocharray::trees::fof {
namespace {

/// Larger parts have less surface, but take more memory beside the cache: 100 bytes a point.
constexpr std::uint64_t kPartPoints = 1 << 15;
/// At most twelve points can be friends of one point and not of each other. Real data has about one
/// link between fragments for a hundred points, and room that is not used costs nothing.
constexpr std::uint64_t kMostLinksPerPoint = 16;

/// Picks some of an item's fragments that are large enough: those whose hashes are the lowest.
class Picker {
 public:
  Picker(std::uint64_t count, std::uint64_t min_members)
      : count_(count), min_members_(min_members) {}

  void add(std::span<const std::uint16_t> labels, std::span<const std::uint64_t> ids) {
    struct Fragment {
      std::uint64_t members = 0, first_id = UINT64_MAX;
    };
    std::vector<Fragment> fragments(std::ranges::max(labels) + 1);
    for (std::size_t i = 0; i < labels.size(); ++i) {
      Fragment& fragment = fragments[labels[i]];
      fragment = {fragment.members + 1, std::min(fragment.first_id, ids[i])};
    }
    for (const auto [members, first_id] : fragments) {
      if (members < min_members_) continue;
      ++seen_;
      if (picked_.size() == count_ && mix(first_id) > hash(picked_.back())) continue;
      picked_.insert(std::ranges::upper_bound(picked_, mix(first_id), {}, hash),
                     {{members}, first_id});
      if (picked_.size() > count_) picked_.pop_back();
    }
  }

  std::span<const Entry> picked() const { return picked_; }
  std::uint64_t seen() const { return seen_; }

 private:
  static std::uint64_t hash(const Entry& entry) { return mix(entry.first_id); }

  std::uint64_t count_, min_members_;
  std::uint64_t seen_ = 0;
  std::vector<Entry> picked_;
};

/// Fills in the labels, and returns the splitters.
Array<Entry> label_parts(Job& job, const std::string& name, const Tree& tree,
                         const Settings& settings, const Labels& labels) {
  const Sample<Entry> sample(job, name + ".sample", tree.layout, tree.layout.items());
  std::vector<LocalGroups> finders;
  for (int thread = 0; thread < job.threads(); ++thread) finders.emplace_back(settings.link);
  const auto label_item = [&](const SweepItem& item) {
    LocalGroups& finder = finders[Phase::thread_index()];
    Picker picker(sample.per_item(), settings.min_members);
    item.for_each_batch([&](const Batch& batch) {
      StoredTreeReader reader(tree);
      const auto found = finder.find(
          batch.nodes, [&](const Node& leaf) { return reader.read_sources(batch, leaf); });
      labels.array.put(batch.first, found);
      picker.add(found, finder.ids());
    });
    sample.put(item.phase, item.index, picker.picked(), picker.seen());
  };
  return sample.into_splitters(
      job, sweep_items(job, "find the fragments of " + name, tree, label_item, labels.part_points,
                       BatchHolds::only_nodes));
}

}  // namespace

Fragments::Fragments(Job& job, const std::string& name, const Tree& tree, const Settings& settings)
    : labels_{fresh_array<std::uint16_t>(job, name + ".labels", tree.points.size()),
              std::min(kPartPoints, tree.layout.item_points)},
      splitters_(label_parts(job, name, tree, settings, labels_)),
      components_(job, name, tree.layout, kMostLinksPerPoint * tree.layout.item_points) {
  const auto send_links = [&](const SweepItem& item) {
    Shuffle::Writer writer = components_.writer(item.phase, item.index);
    item.for_each_batch([&](const Batch& batch) {
      const std::vector<Components::Edge> links = find_links(batch, tree, labels_, settings.link);
      writer.add(std::as_bytes(std::span(links)));
    });
    writer.close();
  };
  components_.finish(job, sweep_items(job, "link the fragments of " + name, tree, send_links,
                                      part_points(), BatchHolds::only_nodes));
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
