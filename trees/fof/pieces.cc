#include "trees/fof/pieces.h"

#include <bit>
#include <map>

namespace epocharray::trees::fof {
namespace {

constexpr int kSlabs = 64;
constexpr std::uint64_t kPiecesPerRead = 1 << 13;
/// There are mostly few pieces, and the sweep needs the cache.
constexpr std::uint64_t kMemoryOverRun = 8;

/// The slabs to move up by a length, so that the group is in one piece: those below its widest gap.
/// None if that gap is the one around the faces, or if there is no gap.
std::uint64_t slabs_to_move(std::uint64_t occupied) {
  int widest = std::countr_zero(occupied) + std::countl_zero(occupied);
  std::uint64_t below = 0;
  for (int slab = 1; widest < kSlabs / 2 && slab < kSlabs && occupied >> slab != 0; ++slab) {
    const int gap = std::countr_zero(occupied >> slab);
    if (gap <= widest) continue;
    widest = gap;
    below = (std::uint64_t{1} << slab) - 1;
  }
  return below;
}

/// Gives `visit` a span of some at a time.
void read_pieces(const Shuffle& pieces, std::uint64_t item, auto visit) {
  std::vector<Piece> some;
  for (Range left{0, pieces.size_of(item)}; !left.empty(); left.begin += some.size()) {
    some.resize(std::min(left.size(), kPiecesPerRead));
    pieces.read_part(item, {left.begin, left.begin + some.size()},
                     std::as_writable_bytes(std::span(some)));
    visit(std::span(some));
  }
}

/// A group that fills the box thus sends a few pieces from each item, and not all its fragments.
void send_to_roots(const Shuffle& pieces, std::uint64_t item, const Components& components,
                   Shuffle::Writer writer) {
  read_pieces(pieces, item, [&](std::span<const Piece> some) {
    std::vector<std::uint64_t> roots;
    for (const Piece& piece : some) roots.push_back(piece.fragment);
    components.climb(roots);
    std::map<std::pair<std::uint64_t, Slabs>, Sums> alike;
    for (std::size_t i = 0; i < some.size(); ++i)
      alike[{roots[i], some[i].slabs}].add(some[i].sums);
    for (const auto& [key, sums] : alike) {
      const Piece piece{key.first, key.second, sums};
      writer.add(std::as_bytes(std::span(&piece, 1)));
    }
  });
  writer.close();
}

void join(const Shuffle& by_root, std::uint64_t item, const Space& space, EntryWriter writer) {
  std::map<std::uint64_t, Piece> groups;
  read_pieces(by_root, item, [&](std::span<const Piece> some) {
    for (const Piece& piece : some) {
      Slabs& occupied = groups[piece.fragment].slabs;
      for (int axis = 0; axis < 3; ++axis) occupied[axis] |= piece.slabs[axis];
    }
  });
  for (auto& [root, group] : groups) {
    for (std::uint64_t& slabs : group.slabs) slabs = slabs_to_move(slabs);
  }
  read_pieces(by_root, item, [&](std::span<Piece> some) {
    for (Piece& piece : some) {
      Piece& group = groups[piece.fragment];
      for (int axis = 0; axis < 3; ++axis) {
        if ((piece.slabs[axis] & group.slabs[axis]) == 0) continue;
        piece.sums.moment[axis] += piece.sums.weight * space.length(axis);
      }
      group.sums.add(piece.sums);
    }
  });
  for (const auto& [root, group] : groups) writer.add(root, group.sums);
  writer.close();
}

}  // namespace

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

Shuffle shuffle_for_pieces(Job& job, const std::string& name, Layout layout) {
  layout.thread_bytes /= kMemoryOverRun;
  const auto route = [layout](std::span<const std::byte> records, std::span<std::uint32_t> to) {
    const auto* piece = reinterpret_cast<const Piece*>(records.data());
    for (std::uint32_t& item : to) item = piece++->fragment / layout.item_points;
  };
  return {job,
          layout,
          {name, sizeof(Piece), layout.items(), layout.item_points,
           std::max<std::uint64_t>(1, layout.items()), route, /*is_light=*/true}};
}

PassResults join_pieces(Job& job, const std::string& name, const Tree& tree, const Shuffle& pieces,
                        const Components& components,
                        const std::function<EntryWriter(Phase&, std::uint64_t)>& writer) {
  const auto for_items = [&](const std::string& verb, const Shuffle& input, auto body) {
    return run_pass(job, {.name = verb + " the pieces of " + name,
                          .schedule = Schedule::even(tree.layout.items(), tree.layout.lanes, 1),
                          .ahead = [&](std::uint64_t item) { input.prefetch(item); },
                          .body = body});
  };
  Shuffle by_root = shuffle_for_pieces(job, name + ".pieces_by_root", tree.layout);
  by_root.finish(job, for_items("send", pieces, [&](Phase& phase, std::uint64_t item) {
                   send_to_roots(pieces, item, components, {by_root, phase, item});
                 }));
  PassResults results = for_items("join", by_root, [&](Phase& phase, std::uint64_t item) {
    join(by_root, item, tree.space, writer(phase, item));
  });
  job.phase("drop the pieces of " + name, [&](Phase&) {
    pieces.drop();
    by_root.drop();
  });
  return results;
}

}  // namespace epocharray::trees::fof
