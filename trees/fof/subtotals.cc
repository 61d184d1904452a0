#include "trees/fof/subtotals.h"

#include <bit>
#include <map>

namespace epocharray::trees::fof {
namespace {

constexpr int kSlabs = 64;
constexpr std::uint64_t kSubtotalsPerRead = 1 << 13;
/// The shuffle gets an eighth of the memory: subtotals are usually few, and the sweep needs the
/// cache.
constexpr std::uint64_t kMemoryOverRun = 8;

/// The slabs that must move up by one box length to unwrap a group: those below its widest gap.
/// None must if that gap lies across the faces, or if there is no gap.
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

/// Reads an item's subtotals, and passes them to `visit` some at a time.
void read_subtotals(const Shuffle& subtotals, std::uint64_t item, auto visit) {
  std::vector<Subtotal> some;
  for (Range left{0, subtotals.size_of(item)}; !left.empty(); left.begin += some.size()) {
    some.resize(std::min(left.size(), kSubtotalsPerRead));
    subtotals.read_part(item, {left.begin, left.begin + some.size()},
                        std::as_writable_bytes(std::span(some)));
    visit(std::span(some));
  }
}

/// Sends each subtotal to its group's root. Those with the same root and slabs are added up first,
/// so a group that fills the box sends a few subtotals from each item, and not one for each
/// fragment.
void send_to_roots(const Shuffle& subtotals, std::uint64_t item, const Components& components,
                   Shuffle::Writer writer) {
  read_subtotals(subtotals, item, [&](std::span<const Subtotal> some) {
    std::vector<std::uint64_t> roots;
    for (const Subtotal& subtotal : some) roots.push_back(subtotal.fragment);
    components.climb(roots);
    std::map<std::pair<std::uint64_t, Slabs>, Subtotal> alike;
    for (std::size_t i = 0; i < some.size(); ++i) {
      const Subtotal empty{roots[i], some[i].slabs};
      Subtotal& sum = alike.try_emplace({roots[i], some[i].slabs}, empty).first->second;
      sum.linked |= some[i].linked;
      sum.sums.add(some[i].sums);
    }
    for (const auto& [key, subtotal] : alike) writer.add(std::as_bytes(std::span(&subtotal, 1)));
  });
  writer.close();
}

void join(const Shuffle& by_root, std::uint64_t item, const Space& space, EntryWriter writer) {
  add_up_subtotals(
      [&](const SubtotalVisit& visit) { read_subtotals(by_root, item, std::cref(visit)); }, space,
      std::bind_front(&EntryWriter::add, &writer));
  writer.close();
}

}  // namespace

void add_up_subtotals(const std::function<void(const SubtotalVisit&)>& read, const Space& space,
                      const std::function<void(std::uint64_t root, const Sums&)>& take) {
  std::map<std::uint64_t, Subtotal> groups;
  read([&](std::span<const Subtotal> some) {
    for (const Subtotal& subtotal : some) {
      Slabs& occupied = groups[subtotal.fragment].slabs;
      occupied |= subtotal.slabs;
      occupied |= subtotal.linked;
    }
  });
  for (auto& [root, group] : groups) {
    for (std::uint64_t& slabs : group.slabs) slabs = slabs_to_move(slabs);
  }
  read([&](std::span<const Subtotal> some) {
    for (Subtotal subtotal : some) {
      Subtotal& group = groups[subtotal.fragment];
      for (int axis = 0; axis < 3; ++axis) {
        if ((subtotal.slabs[axis] & group.slabs[axis]) == 0) continue;
        subtotal.sums.moment[axis] += subtotal.sums.weight * space.length(axis);
      }
      group.sums.add(subtotal.sums);
    }
  });
  for (const auto& [root, group] : groups) take(root, group.sums);
}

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

Slabs slabs_between(const Position& a, const Position& b, const Space& space) {
  Box box{a, a};
  box.include(b);
  Slabs slabs = slabs_of(box, space);
  for (int axis = 0; space.periodic() && axis < 3; ++axis) {
    if (box.high[axis] - box.low[axis] > space.length(axis) / 2) slabs[axis] = ~slabs[axis];
  }
  return slabs;
}

Shuffle shuffle_for_subtotals(Job& job, const std::string& name, Layout layout) {
  layout.thread_bytes /= kMemoryOverRun;
  const auto route = [layout](std::span<const std::byte> records, std::span<std::uint32_t> to) {
    const auto* subtotal = reinterpret_cast<const Subtotal*>(records.data());
    for (std::uint32_t& item : to) item = subtotal++->fragment / layout.item_points;
  };
  return {job,
          layout,
          {name, sizeof(Subtotal), layout.items(), layout.item_points,
           std::max<std::uint64_t>(1, layout.items()), route, /*is_light=*/true}};
}

PassResults join_subtotals(Job& job, const std::string& name, const Tree& tree,
                           const Shuffle& subtotals, const Components& components,
                           const std::function<EntryWriter(Phase&, std::uint64_t)>& writer) {
  const auto for_items = [&](const std::string& verb, const Shuffle& input, auto body) {
    return run_pass(job, {.name = verb + " the subtotals of " + name,
                          .schedule = Schedule::even(tree.layout.items(), tree.layout.shards, 1),
                          .ahead = [&](std::uint64_t item) { input.prefetch(item); },
                          .body = body});
  };
  Shuffle by_root = shuffle_for_subtotals(job, name + ".subtotals_by_root", tree.layout);
  by_root.finish(job, for_items("send", subtotals, [&](Phase& phase, std::uint64_t item) {
                   send_to_roots(subtotals, item, components, {by_root, phase, item});
                 }));
  PassResults results = for_items("join", by_root, [&](Phase& phase, std::uint64_t item) {
    join(by_root, item, tree.space, writer(phase, item));
  });
  job.phase("drop the subtotals of " + name, [&](Phase&) {
    subtotals.drop();
    by_root.drop();
  });
  return results;
}

}  // namespace epocharray::trees::fof
