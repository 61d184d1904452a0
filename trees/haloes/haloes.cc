#include "trees/haloes/haloes.h"

#include "base/check.h"
#include "dataflow/shuffle/sorted_pass.h"

namespace epocharray::trees::haloes {
namespace {

constexpr std::uint64_t kRecordsPerRead = 1 << 13;
constexpr std::uint64_t kMembersPerItem = 1 << 15;
constexpr std::uint64_t kMostPagedBytes = 8 << 20;  // For a thread's members, and for its cells.
constexpr double kCubesPerKey = 1 << 21;
/// A key then resolves cores that are 10^8 times as dense as a halo's edge, and repeats only after
/// 4,096 links. A poor key costs time, and never a wrong answer.
constexpr double kCubesPerLink = 512;

/// Calls `visit(part)` for short consecutive parts of the range, while it prefetches the next.
void in_parts(const RawArray& array, Range range, const auto& visit) {
  while (!range.empty()) {
    const std::uint64_t end = std::min(range.end, range.begin + kRecordsPerRead);
    array.prefetch({range.begin, std::min(range.end, end + kRecordsPerRead)});
    visit(Range{std::exchange(range.begin, end), end});
  }
}

/// The side of the cubes with which keys just cover the tree.
double finest_cube(const Tree& tree) {
  const Box box = tree.nodes.get(0).box;
  return box.width(box.widest_axis()) / kCubesPerKey;
}

Array<Member> sort_members(Job& job, const std::string& name, const Tree& tree,
                           const fof::Groups& groups, double link) {
  const auto produce = [&](std::uint64_t item, const RecordSink<Member>& sink) {
    const double cube = std::min(link / kCubesPerLink, finest_cube(tree));
    std::vector<SourcePoint> points;
    std::vector<Member> members;
    in_parts(tree.points.sources(), tree.layout.item(item), [&](Range part) {
      const std::vector<std::int64_t> numbers = groups.numbers_of(part);
      points.resize(part.size());
      tree.points.sources().get(part.begin, points);
      members.clear();
      for (std::size_t i = 0; i < points.size(); ++i) {
        if (numbers[i] == fof::Groups::kTooSmall) continue;
        const Position position = points[i].where();
        members.push_back({std::uint64_t(numbers[i]), morton_key(position, cube), points[i].id,
                           position, mass_of(points[i])});
      }
      sink(members);
    });
  };
  auto sorted = sort_records_of_items<Member>(job, name + ".sorted", tree.layout, produce);
  return store_sorted(job, name, *sorted);
}

template <class T>
std::uint64_t paged_records(std::uint64_t bytes) {
  return std::max(Paged<T>::kLeastRecords, std::min(kMostPagedBytes, bytes) / sizeof(T));
}

}  // namespace

Members::Members(Job& job, const std::string& name, const Tree& tree, fof::Groups& groups,
                 double link)
    : job_(job),
      name_(name),
      tree_(tree),
      catalogue_(groups.store_catalogue(name + ".groups")),
      offsets_(job, name + ".offsets", groups.size(),
               [&](Range haloes, std::span<std::uint64_t> sizes) {
                 std::vector<fof::Group> some;
                 in_parts(catalogue_, haloes, [&](Range part) {
                   some.resize(part.size());
                   catalogue_.get(part.begin, some);
                   for (std::size_t i = 0; i < some.size(); ++i)
                     sizes[part.begin - haloes.begin + i] = some[i].members;
                 });
               }),
      members_(sort_members(job, name + ".members", tree, groups, link)) {
  EA_CHECK(members_.size() == offsets_.total());
}

std::unique_ptr<SortedRecords<Membership>> Members::sort_by_id() const {
  Layout layout = tree_.layout;
  layout.points = size();
  const auto produce = [&](std::uint64_t item, const RecordSink<Membership>& sink) {
    std::vector<Member> members;
    std::vector<Membership> pairs;
    in_parts(members_, layout.item(item), [&](Range part) {
      members.resize(part.size());
      members_.get(part.begin, members);
      pairs.clear();
      for (const Member& member : members) pairs.push_back({member.halo, member.id});
      sink(pairs);
    });
  };
  return sort_records_of_items<Membership>(job_, name_ + ".by_id", layout, produce);
}

Range Members::haloes_in(Range members) const {
  const auto first_from = [&](std::uint64_t member) {
    return member == 0 ? 0 : offsets_.holding(member - 1) + 1;
  };
  return {first_from(members.begin), first_from(members.end)};
}

Array<Halo> Members::into_haloes(double softening) {
  const Layout& layout = tree_.layout;
  const auto haloes = fresh_array<Halo>(job_, name_ + ".centres", catalogue_.size());
  const auto cells = fresh_array<Cell>(job_, name_ + ".cells", 2 * size());
  const std::uint64_t held_members = paged_records<Member>(layout.thread_bytes / 4);
  const std::uint64_t held_cells = paged_records<Cell>(layout.thread_bytes / 2);
  std::optional<ThreadScratch> scratch(std::in_place, job_,
                                       held_members * sizeof(Member) + held_cells * sizeof(Cell));
  const auto measure = [&](std::uint64_t number, double cube) {
    const Range range = offsets_[number];
    const fof::Group group = catalogue_.get(number);
    MemberTree tree(
        {members_, range, scratch->get<Member>(held_members), /*is_blank=*/false},
        {cells, Range{2 * range.begin, 2 * range.end},
         scratch->get<Cell>(held_cells, held_members * sizeof(Member)), /*is_blank=*/true},
        tree_.space, {group.centre[0], group.centre[1], group.centre[2]}, softening);
    const Member centre = tree.find_deepest();
    return Halo{
        morton_key(centre.position, cube),      number, range.begin, centre.id, centre.position,
        tree.greatest_mass_over_radius(centre), group};
  };
  const Chunks items = members_.chunks(kMembersPerItem);
  const auto body = [&](Phase&, std::uint64_t item) {
    const Range numbers = haloes_in(items[item]);
    if (numbers.empty()) return;
    members_.prefetch({offsets_.start(numbers.begin), offsets_.start(numbers.end)});
    const double cube = finest_cube(tree_);
    std::vector<Halo> found;
    for (std::uint64_t number = numbers.begin; number < numbers.end; ++number)
      found.push_back(measure(number, cube));
    haloes.put(numbers.begin, found);
  };
  run_pass(job_, {.name = "find the centres",
                  .schedule = Schedule::even(items.count(), layout.shards, 1),
                  .body = body,
                  .is_cpu_bound = true});
  scratch.reset();
  job_.phase("drop the members", [&](Phase&) {
    cells.drop();
    members_.drop();
    offsets_.drop();
    catalogue_.drop();
  });
  SortedRecords<Halo> by_place(job_, haloes, layout);
  return store_sorted(job_, name_ + ".by_place", by_place);
}

}  // namespace epocharray::trees::haloes
