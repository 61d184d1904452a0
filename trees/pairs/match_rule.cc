#include "trees/pairs/match_rule.h"

#include "trees/tiles.h"
#include "trees/traversal.h"

namespace epocharray::trees {
namespace {

constexpr std::size_t kMatchesPerWrite = 1 << 15;

class MatchWriter {
 public:
  MatchWriter(const Matches::Measure& measure, const MatchSink& sink)
      : measure_(measure), sink_(sink) {}

  void add(std::uint64_t id, std::uint64_t reference_id, double squared_distance) {
    buffer_.push_back({id, measure_(squared_distance), reference_id});
    if (buffer_.size() == kMatchesPerWrite) flush();
  }
  void flush() {
    if (!buffer_.empty()) sink_(buffer_);
    buffer_.clear();
  }

 private:
  const Matches::Measure& measure_;
  const MatchSink& sink_;
  std::vector<Match> buffer_;
};

/// Within one set, a point is matched with those before it in the tree.
class MatchRule {
 public:
  /// Without a `writer` it only counts.
  MatchRule(const MatchQueries& queries, const Space& space, MatchWriter* writer)
      : queries_(queries),
        first_(queries.own_first.value_or(0)),
        space_(space),
        kernels_(TileKernels::make(space)),
        within_one_set_(queries.own_first.has_value()),
        limit_(squared_limit(queries.radius)),
        writer_(writer) {}

  /// Returns the number of matches.
  std::uint64_t run(TreeReader& sources) {
    Traversal().run(queries_.nodes, sources, *this);
    return count_;
  }

  Verdict score(std::uint32_t query, const Source& source) {
    const Node &a = queries_.nodes[query], &b = source.node;
    if (within_one_set_ && b.points.begin >= first_ + a.points.end) return Verdict::done;
    if (space_.squared_gap(a.box, b.box) > limit_) return Verdict::done;
    const bool overlap = within_one_set_ && b.points.end > first_ + a.points.begin;
    if (writer_ || overlap || space_.squared_span(a.box, b.box) > limit_) {
      return open_the_larger(a, b);
    }
    count_ += a.points.size() * b.points.size();
    return Verdict::done;
  }

  void base_case(std::uint32_t query, const Source& source, std::span<const SourcePoint> sources) {
    const Range range = queries_.nodes[query].points;
    const auto own = queries_.points.subspan(range.begin, range.size());
    const TiledLeaf& a = query_tiles_.get(query, [&](TiledLeaf& leaf) { leaf.assign(own); });
    const TiledLeaf& b =
        source_tiles_.get(source.index, [&](TiledLeaf& leaf) { leaf.assign(sources); });
    kernels_->for_each_near(a, b, limit_, [&](std::uint32_t i, std::uint32_t j) {
      const TileKernels::Masks near = kernels_->points_near(a[i], b[j], limit_);
      for_each_bit(points_with_any(near), [&](std::uint32_t lane) {
        const std::uint64_t place = range.begin + i * Tile::kPoints + lane;
        const std::uint64_t first_source = source.node.points.begin + j * Tile::kPoints;
        take(queries_.points[place], sources.subspan(j * Tile::kPoints),
             near[lane] & allowed(first_ + place, first_source));
      });
    });
  }

 private:
  PointMask allowed(std::uint64_t query_index, std::uint64_t first_source) const {
    if (!within_one_set_ || query_index >= first_source + Tile::kPoints) return UINT16_MAX;
    return query_index <= first_source ? 0 : (1u << (query_index - first_source)) - 1;
  }

  void take(const Point& point, std::span<const SourcePoint> tile, PointMask matched) {
    count_ += std::popcount(matched);
    if (writer_ == nullptr) return;
    for_each_bit(matched, [&](std::uint32_t lane) {
      std::uint64_t id = point.id, other = tile[lane].id;
      if (within_one_set_ && other < id) std::swap(id, other);
      writer_->add(id, other, space_.squared_distance(point.position, tile[lane].where()));
    });
  }

  const MatchQueries& queries_;
  const std::uint64_t first_;
  const Space& space_;
  const std::unique_ptr<const TileKernels> kernels_;
  const bool within_one_set_;
  const double limit_;
  MatchWriter* const writer_;
  std::uint64_t count_ = 0;
  TileCache query_tiles_, source_tiles_;
};

}  // namespace

std::uint64_t count_matches(const MatchQueries& queries, TreeReader& sources) {
  return MatchRule(queries, sources.space(), nullptr).run(sources);
}

void find_matches(const MatchQueries& queries, TreeReader& sources, const Matches::Measure& measure,
                  const MatchSink& sink) {
  MatchWriter writer(measure, sink);
  MatchRule(queries, sources.space(), &writer).run(sources);
  writer.flush();
}

}  // namespace epocharray::trees
