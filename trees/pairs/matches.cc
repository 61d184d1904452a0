#include "trees/pairs/matches.h"

#include <fmt/format.h>

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "dataflow/passes/arrays.h"
#include "trees/tiles.h"
#include "trees/traversal.h"

namespace epocharray::trees {
namespace {

constexpr std::size_t kMatchesPerWrite = 1 << 15;

[[noreturn]] void refuse_other_count() {
  throw UsageError(
      "the search finds other pairs than this run has counted. An older version judged pairs that "
      "are just on the radius differently. If one began this run, start again with --start-over in "
      "place of --resume");
}

/// Fills a range of an array.
class MatchWriter {
 public:
  MatchWriter(const Array<Match>& array, Range range, const Matches::Measure& measure)
      : array_(array), left_(range), measure_(measure) {}

  void add(std::uint64_t id, std::uint64_t reference_id, double squared_distance) {
    buffer_.push_back({id, measure_(squared_distance), reference_id});
    if (buffer_.size() == kMatchesPerWrite) flush();
  }
  void close() {
    flush();
    if (!left_.empty()) refuse_other_count();
  }

 private:
  void flush() {
    if (buffer_.empty()) return;
    if (buffer_.size() > left_.size()) refuse_other_count();
    array_.put(std::exchange(left_.begin, left_.begin + buffer_.size()), buffer_);
    buffer_.clear();
  }

  const Array<Match>& array_;
  Range left_;
  const Matches::Measure& measure_;
  std::vector<Match> buffer_;
};

/// Within one set, a point is matched with those before it in the tree.
class MatchRule {
 public:
  /// Without a `writer` it only counts.
  MatchRule(const Batch& batch, const Tree& references, bool within_one_set, double radius,
            MatchWriter* writer)
      : batch_(batch),
        references_(references),
        kernels_(TileKernels::make(references.space)),
        within_one_set_(within_one_set),
        limit_(squared_limit(radius)),
        writer_(writer) {}

  /// Returns the number of matches.
  std::uint64_t run() {
    StoredTreeReader sources(references_, /*with_summaries=*/false);
    Traversal().run(batch_.nodes, sources, *this);
    return count_;
  }

  Verdict score(std::uint32_t query, const Source& source) {
    const Node &a = batch_.nodes[query], &b = source.node;
    if (within_one_set_ && b.points.begin >= batch_.first + a.points.end) return Verdict::done;
    if (references_.space.squared_gap(a.box, b.box) > limit_) return Verdict::done;
    const bool overlap = within_one_set_ && b.points.end > batch_.first + a.points.begin;
    if (writer_ || overlap || references_.space.squared_span(a.box, b.box) > limit_) {
      return open_the_larger(a, b);
    }
    count_ += a.points.size() * b.points.size();
    return Verdict::done;
  }

  void base_case(std::uint32_t query, const Source& source, std::span<const SourcePoint> sources) {
    const Range range = batch_.nodes[query].points;
    const auto own = batch_.points.subspan(range.begin, range.size());
    const TiledLeaf& a = query_tiles_.get(query, [&](TiledLeaf& leaf) { leaf.assign(own); });
    const TiledLeaf& b =
        source_tiles_.get(source.index, [&](TiledLeaf& leaf) { leaf.assign(sources); });
    kernels_->for_each_near(a, b, limit_, [&](std::uint32_t i, std::uint32_t j) {
      const TileKernels::Masks near = kernels_->points_near(a[i], b[j], limit_);
      for_each_bit(points_with_any(near), [&](std::uint32_t lane) {
        const std::uint64_t place = range.begin + i * Tile::kPoints + lane;
        const std::uint64_t first_source = source.node.points.begin + j * Tile::kPoints;
        take(batch_.points[place], sources.subspan(j * Tile::kPoints),
             near[lane] & allowed(batch_.first + place, first_source));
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
      writer_->add(id, other,
                   references_.space.squared_distance(point.position, tile[lane].where()));
    });
  }

  const Batch& batch_;
  const Tree& references_;
  const std::unique_ptr<const TileKernels> kernels_;
  const bool within_one_set_;
  const double limit_;
  MatchWriter* const writer_;
  std::uint64_t count_ = 0;
  TileCache query_tiles_, source_tiles_;
};

}  // namespace

void Match::sort(std::span<Match> matches) {
  boost::sort::pdqsort_branchless(
      matches.begin(), matches.end(), [](const Match& a, const Match& b) {
        // Distances are not negative, and so order as their bits do.
        const auto bits = [](const Match& match) {
          return std::bit_cast<std::uint64_t>(match.distance);
        };
        return a.id < b.id + (bits(a) < bits(b) + (a.reference_id < b.reference_id));
      });
}

Matches::Matches(Job& job, const std::string& name, const Tree& queries, const Tree* references,
                 double radius)
    : job_(job), name_(name), queries_(queries), references_(references), radius_(radius) {
  if (!(radius >= 0)) throw UsageError(fmt::format("a radius can't be {}", radius));
  const Tree& sources = references ? *references : queries;
  check_same_space(queries, sources);
  const auto counts = fresh_array<std::uint64_t>(job, name + ".counts", queries.layout.items());
  sweep_items(job, "count " + name, queries, [&](const SweepItem& item) {
    std::uint64_t count = 0;
    item.for_each_batch([&](const Batch& batch) {
      count += MatchRule(batch, sources, !references, radius, nullptr).run();
    });
    counts.set(item.index, count);
  });
  offsets_ = Offsets(job, name + ".offsets", counts.size(),
                     [&](Range items, auto sizes) { counts.get(items.begin, sizes); });
  counts.drop();
}

Array<Match> Matches::store(const Measure& measure) const {
  const Array<Match> matches = fresh_array<Match>(job_, name_, size());
  const Tree& sources = references_ ? *references_ : queries_;
  sweep_items(job_, "find " + name_, queries_, [&](const SweepItem& item) {
    MatchWriter writer(matches, offsets_[item.index], measure);
    item.for_each_batch([&](const Batch& batch) {
      MatchRule(batch, sources, !references_, radius_, &writer).run();
    });
    writer.close();
  });
  offsets_.drop();
  return matches;
}

}  // namespace epocharray::trees
