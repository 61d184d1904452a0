#include "trees/fof/catalogue.h"

#include <bit>
#include <map>

namespace epocharray::trees::fof {
namespace {

constexpr std::uint64_t kPiecesPerRead = 1 << 13;
/// There are mostly few pieces, and the sweep needs the cache.
constexpr std::uint64_t kMemoryOverRun = 4;

/// Of a group, or of some of its points.
struct Sums {
  /// A point's weight is its mass plus this, so that a group without mass has a centre too. It is
  /// lost in the rounding of any float32 but 0.
  static constexpr double kLeastWeight = 0x1p-300;

  std::uint64_t members = 0;
  std::uint64_t first_id = ~std::uint64_t{0};
  double weight = 0;
  Position moment{}, momentum{};

  static Sums of(const Point& point) {
    Sums sums{1, point.id, point.mass + kLeastWeight};
    for (int axis = 0; axis < 3; ++axis) {
      sums.moment[axis] = sums.weight * point.position[axis];
      sums.momentum[axis] = sums.weight * point.velocity[axis];
    }
    return sums;
  }

  void add(const Sums& other) {
    members += other.members;
    first_id = std::min(first_id, other.first_id);
    weight += other.weight;
    for (int axis = 0; axis < 3; ++axis) {
      moment[axis] += other.moment[axis];
      momentum[axis] += other.momentum[axis];
    }
  }

  Entry entry(std::uint64_t fragment, const Space& space) const {
    const double mass = weight < std::numeric_limits<float>::denorm_min() ? 0 : weight;
    const Position centre =
        space.wrap({moment[0] / weight, moment[1] / weight, moment[2] / weight});
    Entry entry{{members, mass}, first_id, fragment};
    for (int axis = 0; axis < 3; ++axis) {
      entry.group.centre[axis] = centre[axis];
      entry.group.velocity[axis] = static_cast<float>(momentum[axis] / weight);
    }
    return entry;
  }
};

/// A periodic box is cut into 64 slabs along each axis. These are the ones that a group occupies.
using Slabs = std::array<std::uint64_t, 3>;
constexpr int kSlabs = 64;

Slabs slabs_of(const Box& box, const Space& space) {
  Slabs slabs{};
  for (int axis = 0; space.periodic() && axis < 3; ++axis) {
    const auto slab_of = [&](double x) {
      return std::min(static_cast<int>(x / space.length(axis) * kSlabs), kSlabs - 1);
    };
    slabs[axis] = (UINT64_MAX << slab_of(box.low[axis])) &
                  (UINT64_MAX >> (kSlabs - 1 - slab_of(box.high[axis])));
  }
  return slabs;
}

/// The slabs to move up by a length, so that the group is in one piece: those below its widest gap.
/// None if that gap is the one around the faces, or if there is no gap.
std::uint64_t slabs_to_move(std::uint64_t occupied) {
  int widest = std::countr_zero(occupied) + std::countl_zero(occupied);
  std::uint64_t below = 0;
  for (int slab = 1; slab < kSlabs && occupied >> slab != 0; ++slab) {
    const int gap = std::countr_zero(occupied >> slab);
    if (gap <= widest) continue;
    widest = gap;
    below = (std::uint64_t{1} << slab) - 1;
  }
  return below;
}

/// Some fragments of a group that has several. No fragment crosses a face, and these all occupy the
/// same slabs, so they lie on one side of any gap.
struct Piece {
  std::uint64_t root;  ///< The group's lowest fragment.
  Slabs slabs;
  Sums sums;
};

/// A group that is one fragment is summed by the item that has it. The pieces of the others go to
/// the item that has their root.
class Summation {
 public:
  Job& job;
  const std::string& name;
  const Tree& tree;
  const Fragments& fragments;
  const std::uint64_t min_members;
  const SortedRecords<Entry>& entries;
  Shuffle pieces = make_shuffle();

  PassResults run() {
    PassResults results =
        sweep_items(job, "sum the fragments of " + name, tree,
                    std::bind_front(&Summation::sum_item, this), fragments.part_points());
    pieces.finish(job, results);
    results.phases.push_back(job.phase("join the fragments of " + name, [&](Phase& phase) {
      phase.for_each(tree.layout.items(), [&](std::uint64_t item) { join_pieces(phase, item); });
    }));
    job.phase("drop the pieces of " + name, [&](Phase&) { pieces.drop(); });
    return results;
  }

 private:
  Shuffle make_shuffle() const {
    Layout layout = tree.layout;
    layout.thread_bytes /= kMemoryOverRun;
    const auto route = [layout](std::span<const std::byte> records, std::span<std::uint32_t> to) {
      const auto* piece = reinterpret_cast<const Piece*>(records.data());
      for (std::uint32_t& item : to) item = piece++->root / layout.item_points;
    };
    return {job,
            layout,
            {name + ".pieces", sizeof(Piece), layout.items(), layout.item_points,
             std::max<std::uint64_t>(1, layout.items()), route, /*is_light=*/true}};
  }

  void send(std::uint64_t root, const Sums& sums, Shuffle::Writer& to_entries) const {
    if (sums.members < min_members) return;
    const Entry entry = sums.entry(root, tree.space);
    std::memcpy(to_entries.append(1).data(), &entry, sizeof entry);
  }

  void sum_item(const SweepItem& item) const {
    Shuffle::Writer to_entries = entries.writer(item.phase, item.index);
    Shuffle::Writer to_roots(pieces, item.phase, item.index);
    item.for_each_batch([&](const Batch& batch) { sum_part(batch, to_entries, to_roots); });
    to_entries.close();
    to_roots.close();
  }

  void sum_part(const Batch& batch, Shuffle::Writer& to_entries, Shuffle::Writer& to_roots) const {
    const Fragments::Part part = fragments.read(batch.range());
    std::vector<Sums> sums(part.roots.size());
    std::vector<Box> boxes(sums.size());
    for (std::size_t i = 0; i < batch.points.size(); ++i) {
      const std::uint16_t label = part.labels[i];
      sums[label].add(Sums::of(batch.points[i]));
      if (part.roots[label] != Components::kAlone) boxes[label].include(batch.points[i].position);
    }
    std::map<std::pair<std::uint64_t, Slabs>, Sums> linked;
    for (std::size_t label = 0; label < sums.size(); ++label) {
      if (part.roots[label] == Components::kAlone) {
        send(part.start + label, sums[label], to_entries);
      } else {
        linked[{part.roots[label], slabs_of(boxes[label], tree.space)}].add(sums[label]);
      }
    }
    for (const auto& [key, of_piece] : linked) {
      const Piece piece{key.first, key.second, of_piece};
      to_roots.add(std::as_bytes(std::span(&piece, 1)));
    }
  }

  void for_each_piece(std::uint64_t item, auto visit) const {
    std::vector<Piece> some;
    for (Range left{0, pieces.size_of(item)}; !left.empty(); left.begin += some.size()) {
      some.resize(std::min(left.size(), kPiecesPerRead));
      pieces.read_part(item, {left.begin, left.begin + some.size()},
                       std::as_writable_bytes(std::span(some)));
      std::ranges::for_each(some, visit);
    }
  }

  void join_pieces(Phase& phase, std::uint64_t item) const {
    std::map<std::uint64_t, Piece> groups;
    for_each_piece(item, [&](const Piece& piece) {
      Slabs& occupied = groups[piece.root].slabs;
      for (int axis = 0; axis < 3; ++axis) occupied[axis] |= piece.slabs[axis];
    });
    for (auto& [root, group] : groups) {
      for (std::uint64_t& slabs : group.slabs) slabs = slabs_to_move(slabs);
    }
    for_each_piece(item, [&](Piece& piece) {
      Piece& group = groups[piece.root];
      for (int axis = 0; axis < 3; ++axis) {
        if ((piece.slabs[axis] & group.slabs[axis]) == 0) continue;
        piece.sums.moment[axis] += piece.sums.weight * tree.space.length(axis);
      }
      group.sums.add(piece.sums);
    });
    Shuffle::Writer to_entries = entries.writer(phase, tree.layout.items() + item);
    for (const auto& [root, group] : groups) send(root, group.sums, to_entries);
    to_entries.close();
  }
};

}  // namespace

PassResults sum_groups(Job& job, const std::string& name, const Tree& tree,
                       const Fragments& fragments, std::uint64_t min_members,
                       const SortedRecords<Entry>& entries) {
  return Summation{job, name, tree, fragments, min_members, entries}.run();
}

}  // namespace epocharray::trees::fof
