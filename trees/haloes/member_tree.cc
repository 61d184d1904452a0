#include "trees/haloes/member_tree.h"

#include "base/check.h"

namespace epocharray::trees::haloes {
namespace {

constexpr std::uint64_t kLeafMembers = 32;  // The bits of Cell::candidates.
constexpr int kKeyBitsPerAxis = 21;
/// Depths that differ by less are equal. DirectSum is right to 4e-12.
constexpr double kTie = 1e-10;
/// Covers the rounding of a cell's mass to float32.
constexpr double kMassRounding = 1e-7;
constexpr double kFirstAngle = 0.75, kLeastAngle = 1e-6;
/// For so few leaves, a direct sum costs no more than another round of bounds.
constexpr std::uint64_t kDirectLeaves = 8;
constexpr std::size_t kSourcesPerSum = 256;
constexpr std::uint64_t kNoId = UINT64_MAX;

/// Puts two zeros after each of the lowest 21 bits.
std::uint64_t spread(std::uint64_t bits) {
  bits &= (1 << kKeyBitsPerAxis) - 1;
  bits = (bits | bits << 32) & 0x1f00000000ffff;
  bits = (bits | bits << 16) & 0x1f0000ff0000ff;
  bits = (bits | bits << 8) & 0x100f00f00f00f00f;
  bits = (bits | bits << 4) & 0x10c30c30c30c30c3;
  return (bits | bits << 2) & 0x1249249249249249;
}

double distance(const Position& a, const Position& b) { return std::sqrt(squared_distance(a, b)); }

/// Moves a centre of mass to take in another mass. It stays exact if both are in one place.
void add_mass(Cell& cell, const Position& position, double mass) {
  cell.mass += mass;
  const double share = cell.mass > 0 ? mass / cell.mass : 0;
  for (int axis = 0; axis < 3; ++axis)
    cell.centre[axis] += share * (position[axis] - cell.centre[axis]);
}

}  // namespace

std::uint64_t morton_key(const Position& position, double width) {
  std::uint64_t key = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double cube = std::floor(position[axis] / width);
    if (std::abs(cube) < 0x1p62) key |= spread(static_cast<std::int64_t>(cube)) << axis;
  }
  return key;
}

// ---- The tree

MemberTree::MemberTree(Paged<Member> members, Paged<Cell> cells, const Space& space,
                       const Position& anchor, double softening)
    : members_(std::move(members)),
      cells_(std::move(cells)),
      space_(space),
      anchor_(anchor),
      softening_(softening),
      sources_(std::min(kSourcesPerSum, members_.size() + kLeafMembers)) {
  EA_CHECK(members_.size() > 0 && cells_.size() >= 2 * members_.size());
  const Cell root = build(0, {0, members_.size()}).root;
  cell_count_ = root.next;
  to_unit_mass_ = root.mass > 0 ? std::ldexp(1.0, -std::ilogb(root.mass)) : 1;
}

inline Position MemberTree::unwrapped(Position position) const {
  for (int axis = 0; axis < 3; ++axis) {
    const double apart = position[axis] - anchor_[axis], length = space_.length(axis);
    if (std::abs(apart) > length / 2) position[axis] -= std::copysign(length, apart);
  }
  return position;
}

/// At the highest bit in which the keys differ, or else in the middle.
std::uint64_t MemberTree::cut(Range members) {
  const std::uint64_t first = members_[members.begin].key;
  const std::uint64_t bit = std::bit_floor(first ^ members_[members.end - 1].key);
  if (bit == 0) return members.begin + members.size() / 2;
  while (members.size() > 1) {
    const std::uint64_t middle = members.begin + members.size() / 2;
    ((members_[middle].key & bit) != 0 ? members.end : members.begin) = middle;
  }
  return members.end;
}

MemberTree::Subtree MemberTree::make_leaf(Range members) {
  Subtree leaf{{.centre = unwrapped(members_[members.begin].position), .members = members}};
  Cell& cell = leaf.root;
  for (std::uint64_t i = members.begin; i < members.end; ++i) {
    const Position position = unwrapped(members_[i].position);
    add_mass(cell, position, members_[i].mass);
    leaf.box.include(position);
  }
  for (std::uint64_t i = members.begin; i < members.end; ++i) {
    const double squared = squared_distance(unwrapped(members_[i].position), cell.centre);
    cell.inertia += members_[i].mass * squared;
    cell.radius = std::max(cell.radius, squared);
  }
  cell.radius = std::sqrt(cell.radius);
  cell.candidates = UINT32_MAX >> (kLeafMembers - members.size());
  return leaf;
}

MemberTree::Subtree MemberTree::build(std::uint64_t index, Range members) {
  if (members.size() <= kLeafMembers) {
    Phase::safepoint();
    Subtree leaf = make_leaf(members);
    leaf.root.next = index + 1;
    cells_.set(index, leaf.root);
    return leaf;
  }
  const std::uint64_t middle = cut(members);
  const Subtree first = build(index + 1, {members.begin, middle});
  const Subtree second = build(first.root.next, {middle, members.end});
  Subtree both{{.centre = first.root.centre,
                .mass = first.root.mass,
                .members = members,
                .next = second.root.next},
               first.box};
  Cell& cell = both.root;
  add_mass(cell, second.root.centre, second.root.mass);
  both.box.include(second.box);
  for (const Cell& child : {first.root, second.root}) {
    const double squared = squared_distance(child.centre, cell.centre);
    cell.inertia += child.inertia + child.mass * squared;
    cell.radius = std::max(cell.radius, child.radius + std::sqrt(squared));
  }
  const double to_corner = std::sqrt(Space().squared_span({cell.centre, cell.centre}, both.box));
  cell.radius = std::min(cell.radius, to_corner);
  cells_.set(index, cell);
  return both;
}

// ---- The deepest member

double MemberTree::cutoff() const { return deepest_ * (1 - kTie); }

void MemberTree::update_leaves(const auto& visit) {
  for (std::uint64_t index = 0; index < cell_count_; ++index) {
    if (cells_[index].candidates == 0) continue;
    Phase::safepoint();
    Cell leaf = cells_[index];
    visit(leaf);
    cells_.set(index, leaf);
  }
}

inline void MemberTree::set_point(const Member& member, Point& point) const {
  point.id = member.id;
  point.position = unwrapped(member.position);
  point.mass = float(member.mass * to_unit_mass_);
}

// A cell that counts as a point at its centre of mass lacks the multipoles from the quadrupole on.
// At a distance D they add up to at most inertia / (D^2 (D - radius)). That holds with Plummer's
// softening too, which is a distance in a fourth dimension.
MemberTree::Neglected MemberTree::add_sources(const Cell& leaf, double angle,
                                              gravity::DirectSum& sum) {
  const Box box = box_of(targets_);
  Neglected neglected;
  std::size_t count = 0;
  for (std::uint64_t index = 0; index < cell_count_;) {
    const Cell& cell = cells_[index];
    const bool is_leaf = cell.next == ++index;
    const bool is_own =
        cell.members.begin <= leaf.members.begin && leaf.members.end <= cell.members.end;
    const double squared = squared_gap(box, {cell.centre, cell.centre}) + softening_ * softening_;
    const bool is_one_place = cell.radius == 0 && !is_leaf;
    if (cell.mass == 0) {
      index = cell.next;
    } else if (is_one_place || (!is_own && cell.radius * cell.radius < angle * angle * squared)) {
      Point& source = sources_[count++];
      source.id = kNoId;
      source.position = cell.centre;
      source.mass = float(cell.mass * to_unit_mass_);
      if (cell.inertia > 0)
        neglected.error += cell.inertia / (squared * (std::sqrt(squared) - cell.radius));
      neglected.has_targets |= is_own;
      index = cell.next;
    } else if (is_leaf) {
      for (std::uint64_t i = cell.members.begin; i < cell.members.end; ++i)
        set_point(members_[i], sources_[count++]);
    }
    if (count + kLeafMembers > sources_.size() || index == cell_count_)
      sum.add(std::span(sources_).first(std::exchange(count, 0)));
  }
  return neglected;
}

void MemberTree::measure(Cell& leaf, double angle) {
  targets_.clear();
  for (std::uint32_t left = leaf.candidates; left != 0; left &= left - 1)
    set_point(members_[leaf.members.begin + std::countr_zero(left)], targets_.emplace_back());
  gravity::DirectSum sum(targets_, softening_);
  const Neglected neglected = add_sources(leaf, angle, sum);
  const double self_over_mass = neglected.has_targets && softening_ > 0 ? 1 / softening_ : 0;
  double error = neglected.error * to_unit_mass_;
  const std::vector<double> sums = sum.sums();
  const auto depth_of = [&](std::size_t i) {
    return -sums[(i + 1) * gravity::DirectSum::kValues - 1] - targets_[i].mass * self_over_mass;
  };
  double most = 0;
  for (std::size_t i = 0; i < targets_.size(); ++i) most = std::max(most, depth_of(i));
  if (angle > 0) error += most * kMassRounding;
  deepest_ = std::max(deepest_, most - error);
  leaf.most_depth = most + error;
  std::uint64_t lowest_id = kNoId;
  std::size_t i = 0;
  for (std::uint32_t left = leaf.candidates; left != 0; left &= left - 1, ++i) {
    const int place = std::countr_zero(left);
    if (depth_of(i) + error < cutoff()) leaf.candidates &= ~(1U << place);
    if (depth_of(i) < most * (1 - kTie) || targets_[i].id > lowest_id) continue;
    lowest_id = targets_[i].id;
    leaf.champion = place;
  }
}

// Each round halves the angle. That makes a measurement eight times as dear, and leaves about an
// eighth of the candidates even in a flat core. So all rounds cost about the same.
Member MemberTree::find_deepest() {
  const auto prune = [&] {
    std::uint64_t left = 0;
    update_leaves([&](Cell& leaf) {
      if (leaf.most_depth < cutoff()) leaf.candidates = 0;
      left += leaf.candidates != 0 ? 1 : 0;
    });
    return left;
  };
  const bool is_one_place = cells_[0].radius == 0;
  std::uint64_t leaves = (cell_count_ + 1) / 2;
  for (double angle = kFirstAngle; angle > 0; angle /= 2) {
    if (leaves <= kDirectLeaves || angle < kLeastAngle || is_one_place) angle = 0;
    Cell best;
    update_leaves([&](Cell& leaf) {
      const double before = deepest_;
      measure(leaf, angle);
      if (deepest_ > before) best = leaf;
    });
    if (angle > 0 && best.candidates != 0) measure(best, 0);  // The cutoff then has no error.
    leaves = prune();
  }
  Member deepest{.id = kNoId};
  update_leaves([&](const Cell& leaf) {
    const Member& champion = members_[leaf.members.begin + leaf.champion];
    if (champion.id < deepest.id) deepest = champion;
  });
  EA_CHECK(deepest.id != kNoId);
  return deepest;
}

// ---- The circular velocity

/// A histogram of the members' radii from `low` to `high`, both included.
struct MemberTree::Profile {
  struct Bin {
    std::uint64_t count = 0;
    double mass = 0, least = kInfinity, most = 0;
  };

  void add(double radius, double mass) {
    if (radius < low) mass_below += mass;
    if (radius < low || radius > high) return;
    const double place = high > low ? (radius - low) / (high - low) : 0;
    Bin& bin = bins[std::min(bins.size() - 1, std::size_t(place * double(bins.size())))];
    bin = {bin.count + 1, bin.mass + mass, std::min(bin.least, radius), std::max(bin.most, radius)};
  }

  double low, high;
  std::vector<Bin> bins;
  double mass_below = 0;
};

void MemberTree::fill(Profile& profile, const Position& centre) {
  constexpr double kRounding = 1e-12;
  for (std::uint64_t index = 0; index < cell_count_;) {
    const Cell& cell = cells_[index];
    const bool is_leaf = cell.next == ++index;
    const double apart = distance(cell.centre, centre);
    const double reach = cell.radius + kRounding * (apart + cell.radius);
    const bool is_below = std::max(apart + reach, softening_) < profile.low;
    if (is_below) profile.mass_below += cell.mass;
    if (is_below || apart - reach > profile.high) {
      index = cell.next;
    } else if (is_leaf) {
      for (std::uint64_t i = cell.members.begin; i < cell.members.end; ++i) {
        const Member& member = members_[i];
        profile.add(std::max(distance(unwrapped(member.position), centre), softening_),
                    member.mass);
      }
    }
  }
}

/// Raises `greatest` to the greatest M / r of the `count` members with radii from `low` to `high`.
/// A bin's outermost member gives a value, and its innermost a bound for all the others.
void MemberTree::refine(const Position& centre, double low, double high, std::uint64_t count,
                        double& greatest) {
  constexpr std::uint64_t kMostBins = 1024, kBinsPerMember = 4;
  Profile profile{low, high,
                  std::vector<Profile::Bin>(std::min(kMostBins, kBinsPerMember * count))};
  Phase::safepoint();
  fill(profile, centre);
  std::erase_if(profile.bins, [](const Profile::Bin& bin) { return bin.count == 0; });
  for (double mass = profile.mass_below; Profile::Bin & bin : profile.bins) {
    bin.mass = mass += bin.mass;
    if (bin.most > 0) greatest = std::max(greatest, bin.mass / bin.most);
  }
  for (const Profile::Bin& bin : profile.bins) {
    if (bin.least < bin.most && bin.mass > greatest * bin.least)
      refine(centre, bin.least, bin.most, bin.count, greatest);
  }
}

double MemberTree::greatest_mass_over_radius(const Member& centre) {
  constexpr double kMargin = 1.01;
  const Position position = unwrapped(centre.position);
  const Cell root = cells_[0];
  const double extent = kMargin * (distance(root.centre, position) + root.radius);
  double greatest = 0;
  refine(position, softening_, std::max(extent, softening_), members_.size(), greatest);
  return greatest;
}

}  // namespace epocharray::trees::haloes
