#include "trees/fof/catalogue.h"

#include <bit>
#include <map>

#include "base/check.h"
#include "trees/passes/arrays.h"

namespace epocharray::trees::fof {
namespace {

constexpr char kLargeEnough[] = "groups";
constexpr std::uint64_t kPiecesPerRead = 1 << 13;
/// There are mostly few pieces, and the sweep needs the cache.
constexpr std::uint64_t kMemoryOverRun = 4;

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
  Sums sums;
  Slabs slabs;
};

/// A group that is one fragment is summed by the item that has it. The pieces of the others go to
/// the item that has their lowest fragment. Each item has a range of the array for both kinds.
class Summation {
 public:
  Summation(Job& job, const std::string& name, const Tree& tree, const Fragments& fragments,
            std::uint64_t min_members)
      : job_(job),
        name_(name),
        tree_(tree),
        fragments_(fragments),
        min_members_(min_members),
        offsets_(job, name + ".offsets", tree.layout.items(),
                 [&](Range items, std::span<std::uint64_t> sizes) {
                   for (std::uint64_t& size : sizes) size = count_groups(items.begin++);
                 }),
        sums_(fresh_array<Sums>(job, name + ".sums", offsets_.total())),
        pieces_(make_shuffle()) {}

  SummedGroups run() {
    const PassResults swept =
        sweep_items(job_, "sum the fragments of " + name_, tree_,
                    std::bind_front(&Summation::sum_item, this), fragments_.part_points());
    pieces_.finish(job_, swept);
    const Results joined = job_.phase("join the fragments of " + name_, [&](Phase& phase) {
      phase.for_each(tree_.layout.items(), [&](std::uint64_t item) { join_pieces(phase, item); });
    });
    job_.phase("drop the pieces of " + name_, [&](Phase&) {
      pieces_.drop();
      offsets_.drop();
    });
    const std::int64_t count =
        swept.integer(kLargeEnough, Reduce::sum) + joined.integer(kLargeEnough);
    return {sums_, static_cast<std::uint64_t>(count)};
  }

 private:
  Shuffle make_shuffle() const {
    Layout layout = tree_.layout;
    layout.thread_bytes /= kMemoryOverRun;
    const auto route = [this](std::span<const std::byte> records, std::span<std::uint32_t> to) {
      const auto* pieces = reinterpret_cast<const Piece*>(records.data());
      for (std::uint32_t& item : to) item = pieces++->sums.fragment / tree_.layout.item_points;
    };
    return {job_,
            layout,
            {name_ + ".pieces", sizeof(Piece), layout.items(), layout.item_points,
             std::max<std::uint64_t>(1, layout.items()), route}};
  }

  std::uint64_t count_groups(std::uint64_t item) const {
    std::uint64_t count = 0;
    for (Range left = tree_.layout.item(item); !left.empty();) {
      const Fragments::Part part =
          fragments_.read({left.begin, std::min(left.end, left.begin + fragments_.part_points())});
      left.begin += part.labels.size();
      std::vector<std::uint32_t> members(part.roots.size());
      for (const std::uint16_t label : part.labels) ++members[label];
      for (std::size_t label = 0; label < members.size(); ++label) {
        const std::uint64_t root = part.roots[label];
        count += root == Components::kAlone ? members[label] >= min_members_
                                            : root == part.start + label;
      }
    }
    return count;
  }

  using Pieces = std::map<std::pair<std::uint64_t, Slabs>, Sums>;

  void sum_item(const SweepItem& item) const {
    Shuffle::Writer writer(pieces_, item.phase, item.index);
    std::uint64_t next = offsets_.start(item.index);
    item.for_each_batch([&](const Batch& batch) {
      Pieces pieces;
      const std::vector<Sums> whole = sum_part(batch, pieces);
      sums_.put(std::exchange(next, next + whole.size()), whole);
      item.phase.sum(kLargeEnough, whole.size());
      for (const auto& [key, sums] : pieces) {
        Piece piece{sums, key.second};
        piece.sums.fragment = key.first;
        writer.add(std::as_bytes(std::span(&piece, 1)));
      }
    });
    writer.close();
  }

  /// Returns the whole groups that are large enough.
  std::vector<Sums> sum_part(const Batch& batch, Pieces& pieces) const {
    const Fragments::Part part = fragments_.read({batch.first, batch.first + batch.points.size()});
    std::vector<Sums> sums(part.roots.size());
    std::vector<Box> boxes(tree_.space.periodic() ? sums.size() : 0);
    for (std::size_t i = 0; i < batch.points.size(); ++i) {
      const std::uint16_t label = part.labels[i];
      sums[label].add(batch.points[i]);
      if (!boxes.empty()) boxes[label].include(batch.points[i].position);
    }
    std::size_t kept = 0;
    for (std::size_t label = 0; label < sums.size(); ++label) {
      sums[label].fragment = part.start + label;
      if (const std::uint64_t root = part.roots[label]; root != Components::kAlone) {
        pieces[{root, boxes.empty() ? Slabs{} : slabs_of(boxes[label], tree_.space)}].add(
            sums[label]);
      } else if (sums[label].members >= min_members_) {
        sums[kept++] = sums[label];
      }
    }
    sums.resize(kept);
    return sums;
  }

  void for_each_piece(std::uint64_t item, auto visit) const {
    std::vector<Piece> pieces;
    for (Range left{0, pieces_.size_of(item)}; !left.empty(); left.begin += pieces.size()) {
      pieces.resize(std::min(left.size(), kPiecesPerRead));
      pieces_.read_part(item, {left.begin, left.begin + pieces.size()},
                        std::as_writable_bytes(std::span(pieces)));
      std::ranges::for_each(pieces, visit);
    }
  }

  void join_pieces(Phase& phase, std::uint64_t item) const {
    std::map<std::uint64_t, Piece> groups;
    for_each_piece(item, [&](const Piece& piece) {
      Slabs& occupied = groups[piece.sums.fragment].slabs;
      for (int axis = 0; axis < 3; ++axis) occupied[axis] |= piece.slabs[axis];
    });
    for (auto& [fragment, group] : groups) {
      group.sums.fragment = fragment;
      for (std::uint64_t& slabs : group.slabs) slabs = slabs_to_move(slabs);
    }
    for_each_piece(item, [&](Piece& piece) {
      Piece& group = groups[piece.sums.fragment];
      for (int axis = 0; axis < 3; ++axis) {
        if ((piece.slabs[axis] & group.slabs[axis]) == 0) continue;
        piece.sums.moment[axis] += piece.sums.weight * tree_.space.length(axis);
      }
      group.sums.add(piece.sums);
    });

    std::vector<Sums> joined;
    for (const auto& [fragment, group] : groups) joined.push_back(group.sums);
    EA_CHECK(joined.size() <= offsets_[item].size());
    sums_.put(offsets_[item].end - joined.size(), joined);
    phase.sum(kLargeEnough, std::ranges::count_if(joined, [&](const Sums& sums) {
                return sums.members >= min_members_;
              }));
  }

  Job& job_;
  const std::string& name_;
  const Tree& tree_;
  const Fragments& fragments_;
  const std::uint64_t min_members_;
  const Offsets offsets_;
  const Array<Sums> sums_;
  Shuffle pieces_;
};

}  // namespace

void Sums::add(const Point& point) {
  const double own = point.mass + kLeastWeight;
  ++members;
  first_id = std::min(first_id, point.id);
  weight += own;
  for (int axis = 0; axis < 3; ++axis) {
    moment[axis] += own * point.position[axis];
    momentum[axis] += own * point.velocity[axis];
  }
}

void Sums::add(const Sums& other) {
  members += other.members;
  first_id = std::min(first_id, other.first_id);
  weight += other.weight;
  for (int axis = 0; axis < 3; ++axis) {
    moment[axis] += other.moment[axis];
    momentum[axis] += other.momentum[axis];
  }
}

SummedGroups sum_groups(Job& job, const std::string& name, const Tree& tree,
                        const Fragments& fragments, std::uint64_t min_members) {
  return Summation(job, name, tree, fragments, min_members).run();
}

}  // namespace epocharray::trees::fof
