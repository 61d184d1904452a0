// The steps of fof/README.md, with vectors in place of arrays.
#include "trees/fof/part_finder.h"
#include "trees/resident/searches.h"

namespace epocharray::trees {
namespace {

using namespace fof;

constexpr std::uint64_t kLeastPartPoints = 1 << 11, kMostPartPoints = 1 << 15;
constexpr std::uint64_t kWantedParts = 128;
/// Most groups are smaller than this. For the sort, each such size gets several buckets.
constexpr std::uint64_t kFewMembers = 16;
constexpr std::uint64_t kRowsPerBucket = 1 << 12, kMostBucketsPerSize = 128;

class GroupFinder {
 public:
  // The parts don't depend on the threads, so the rounding of the sums doesn't either.
  GroupFinder(Threads& threads, const ResidentTree& tree, const fof::Settings& settings)
      : threads_(threads),
        tree_(tree),
        settings_(settings),
        roots_(tree.cut(std::clamp(tree.size() / kWantedParts, kLeastPartPoints, kMostPartPoints))),
        parts_(roots_.size()),
        row_bits_(std::bit_width(std::max(kRowsPerBucket, tree.rows() / kMostBucketsPerSize))),
        buckets_per_size_((tree.rows() >> row_bits_) + 1),
        entries_(tree.size() / std::max<std::uint64_t>(settings.min_members, 1), 2 * parts_.size(),
                 (kFewMembers - 1) * buckets_per_size_ + 1),
        fragments_(tree.size()),
        numbers_(tree.size()) {
    EA_CHECK(tree.size() <= INT32_MAX);
  }

  std::uint64_t groups() const { return entries_.size(); }

  void find_fragments() {
    std::vector<std::unique_ptr<PartFinder>> finders(threads_.count());
    std::vector<std::vector<Entry>> entries(threads_.count());
    tree_.for_each(threads_, roots_, [&](std::size_t index, const Subtree& subtree, int thread) {
      std::unique_ptr<PartFinder>& finder = finders[thread];
      if (!finder) finder = std::make_unique<PartFinder>(tree_.space(), settings_.link);
      const auto& [first, points, nodes] = subtree;
      const PartLinks& found = finder->link(first, nodes, points, *tree_.reader(threads_));
      Part& part = parts_[index] = {{first, first + points.size()}, found.links};
      for (std::uint64_t next = first; const std::uint16_t label : finder->labels())
        fragments_.span()[next++] = first + label;
      std::ranges::fill(numbers_.span().subspan(first, points.size()), Groups::kTooSmall);
      std::vector<Entry> whole = std::move(entries[thread]);
      whole.clear();
      finder->sum(
          first, points, found,
          [&](std::uint64_t fragment, const Sums& sums) { add_entry(fragment, sums, whole); },
          [&](const Subtotal& subtotal) { part.subtotals.push_back(subtotal); });
      send(index, whole);
      entries[thread] = std::move(whole);
    });
  }

  void join_fragments() {
    find_roots();
    std::vector<std::vector<Subtotal*>> by_root(parts_.size());
    for (Part& part : parts_) {
      for (Subtotal& subtotal : part.subtotals)
        by_root[subtotal.fragment * parts_.size() / tree_.size()].push_back(&subtotal);
    }
    threads_.for_each(parts_.size(), [&](std::uint64_t index, int) {
      const auto read = [&](const SubtotalVisit& visit) {
        for (const Subtotal* subtotal : by_root[index]) visit({subtotal, 1});
      };
      std::vector<Entry> joined;
      add_up_subtotals(read, tree_.space(), [&](std::uint64_t root, const Sums& sums) {
        add_entry(root, sums, joined);
      });
      send(parts_.size() + index, joined);
    });
  }

  void list(const Groups::Sink& sink) {
    const auto number = [&](std::uint64_t, std::uint64_t first, std::span<Entry> entries) {
      constexpr std::size_t kGroupsPerSink = 1024;
      Entry::sort(entries);
      std::vector<Group> some;
      for (std::uint64_t next = first; const Entry& entry : entries) {
        numbers_.span()[entry.fragment] = static_cast<std::int32_t>(next++);
        some.push_back(entry.group);
        if (some.size() < kGroupsPerSink && &entry != &entries.back()) continue;
        sink(next - some.size(), some);
        some.clear();
      }
    };
    entries_.for_each_bucket(threads_, number);
  }

  void number_rows(std::span<std::int64_t> of_rows) {
    if (tree_.size() < tree_.rows()) std::ranges::fill(of_rows, Groups::kTooSmall);
    threads_.for_each(parts_.size(), [&](std::uint64_t index, int) {
      const Part& part = parts_[index];
      const std::span<std::int32_t> numbers = numbers_.span();
      for (const auto& [fragment, root] : part.roots) numbers[fragment] = numbers[root];
      for (std::uint64_t i = part.points.begin; i < part.points.end; ++i)
        of_rows[tree_.sources()[i].id] = numbers[fragments_.span()[i]];
    });
  }

 private:
  struct Part {
    Range points;
    std::vector<Components::Edge> links;
    std::vector<Subtotal> subtotals;
    /// The fragments that are not the lowest of their group, each with that lowest one.
    std::vector<std::pair<std::uint32_t, std::uint32_t>> roots;
  };

  /// Afterwards each subtotal names the lowest fragment of its group.
  void find_roots() {
    DisjointSets sets;
    sets.reset(tree_.size());
    for (const Part& part : parts_) {
      for (const Components::Edge& link : part.links) sets.join(link.a, fragments_.span()[link.b]);
    }
    for (Part& part : parts_) {
      for (Subtotal& subtotal : part.subtotals) {
        const std::uint32_t root = sets.root_of(subtotal.fragment);
        if (root != subtotal.fragment) part.roots.emplace_back(subtotal.fragment, root);
        subtotal.fragment = root;
      }
    }
  }

  void add_entry(std::uint64_t fragment, const Sums& sums, std::vector<Entry>& entries) const {
    if (sums.members >= settings_.min_members)
      entries.push_back(sums.entry(fragment, tree_.space()));
  }

  void send(std::size_t run, std::span<const Entry> entries) {
    entries_.add_by(run, entries, [this](const Entry& entry) -> std::uint64_t {
      if (entry.group.members >= kFewMembers) return 0;
      const std::uint64_t larger_sizes = kFewMembers - 1 - entry.group.members;
      return 1 + larger_sizes * buckets_per_size_ + (entry.first_id >> row_bits_);
    });
  }

  Threads& threads_;
  const ResidentTree& tree_;
  const fof::Settings& settings_;
  const std::vector<std::uint64_t> roots_;  // Of the parts' subtrees.
  std::vector<Part> parts_;
  const int row_bits_;
  const std::uint64_t buckets_per_size_;
  MemoryShuffle<Entry> entries_;
  LargeBuffer<std::uint32_t> fragments_;  // Of each point.
  LargeBuffer<std::int32_t> numbers_;     // Of each fragment's group.
};

}  // namespace

void find_groups(Threads& threads, const ResidentTree& tree, const fof::Settings& settings,
                 const std::function<void(std::uint64_t)>& begin, const Groups::Sink& sink,
                 std::span<std::int64_t> numbers) {
  EA_CHECK(numbers.size() == tree.rows());
  GroupFinder finder(threads, tree, settings);
  finder.find_fragments();
  finder.join_fragments();
  begin(finder.groups());
  finder.list(sink);
  finder.number_rows(numbers);
}

}  // namespace epocharray::trees
