// The dual-tree traversal. What it computes is up to a rule; see pair_counts.h for a short one.
#pragma once

#include <concepts>
#include <vector>

#include "trees/memory/sources.h"

namespace epocharray::trees {

/// A rule's answer for a pair of a query node and a source node.
enum class Verdict {
  done,         ///< The rule has dealt with the pair: pruned it, or used the source's summary.
  open_source,  ///< Go on with the source's children; for a source leaf, call `base_case`.
  open_query,   ///< Go on with the query's children. For a query leaf it means open_source.
};

/// What most rules answer for a pair that they can't prune. With this answer, `base_case` is only
/// called for pairs of leaves.
inline Verdict open_the_larger(const Node& query, const Node& source) {
  const bool is_larger = source.box.squared_diagonal() > query.box.squared_diagonal();
  return is_larger && !source.is_leaf() ? Verdict::open_source : Verdict::open_query;
}

template <class R, class P>
concept HasBaseCase =
    requires(R rule, std::uint32_t query, const Source& source, std::span<const P> points) {
      rule.base_case(query, source, points);
    };

/// Every pair of a query point and a source point is covered by exactly one `done` or one
/// `base_case`. `query` is an index into the query tree's nodes. The order of the pairs is
/// unspecified. A pair whose blocks are still in flight is put off and scored again later, so
/// `score` may have side effects only when it returns `done`.
///
/// `base_case` takes a span of Points, or of SourcePoints if those will do: they are half as many
/// bytes to fetch, and they can be read during a step.
///
/// In a periodic box too, each pair of points is covered once. So a rule that measures with the
/// tree's Space, which uses nearest images, is right in both kinds of space and for any radius.
///
/// A rule may also have:
///   double priority(query, source)  at a query leaf, sources with lower values go first;
///   bool can_wait(query)           false keeps the query's pairs from being put off;
///   begin_leaf(query)              comes before a query leaf's first pair of its own;
///   end_leaf(query)                follows its last, before any other leaf begins, unless one of
///                                  its pairs was put off.
template <class R>
concept Rule = requires(R rule, std::uint32_t query, const Source& source) {
  { rule.score(query, source) } -> std::same_as<Verdict>;
} && (HasBaseCase<R, Point> || HasBaseCase<R, SourcePoint>);

template <class R>
concept Searches =
    requires(R rule, std::uint32_t query, const Source& source) { rule.priority(query, source); };

/// Such a rule puts off no pairs above the query leaves.
template <class R>
concept FollowsLeaves = requires(R rule, std::uint32_t query) {
  rule.begin_leaf(query);
  rule.end_leaf(query);
};

/// Walks down the query tree, which is in memory, with the list of the sources that are still
/// undecided. Only queries get results, so each result has one writer.
///
/// Not thread-safe. Keep one for each thread, since it reuses its memory.
class Traversal {
 public:
  Traversal() = default;
  explicit Traversal(std::size_t source_budget_bytes) : sources_(source_budget_bytes) {}

  template <Rule R>
  void run(std::span<const Node> queries, TreeReader& reader, R& rule) {
    queries_ = queries;
    lists_.clear();
    waiting_.clear();
    Source& root = sources_.start(reader);
    if (queries[0].points.empty() || root.node.points.empty()) return;
    is_first_round_ = true;
    take_up({0, &root}, rule);
    is_first_round_ = false;
    while (!waiting_.empty()) {
      resumed_.swap(waiting_);
      waiting_.clear();
      for (const Pair& pair : resumed_) take_up(pair, rule);
    }
  }

 private:
  static constexpr std::size_t kMaxWaitingPairs = 1 << 15;
  /// For a rule with `priority`: the most fetches that one query leaf starts in one round.
  static constexpr std::size_t kMaxRequests = 6;

  struct Pair {
    std::uint32_t query;
    Source* source;
    bool requested = false;
  };

  template <class R>
  void take_up(const Pair& pair, R& rule) {
    // A requested source has had a whole round of other work in which to arrive. Treat it as
    // resident, so that the traversal now waits for it.
    pair.source->resident |= pair.requested;
    lists_.assign(1, pair.source);
    visit(pair.query, 0, rule);
  }

  /// Traverses `query` against the sources from `lists_[first]` to the end.
  template <class R>
  void visit(std::uint32_t query, std::size_t first, R& rule) {
    const std::size_t last = lists_.size();
    const Node& node = queries_[query];
    if (node.is_leaf()) return visit_leaf(query, first, rule);
    for (std::size_t i = first; i < last; ++i) visit_source(query, *lists_[i], rule);
    if (lists_.size() > last) {
      visit(node.children, last, rule);
      visit(node.children + 1, last, rule);
    }
    lists_.resize(last);
  }

  /// At an inner query node: scores and opens `source`, and appends to `lists_` the parts of it
  /// that the query's children must still look at.
  template <class R>
  void visit_source(std::uint32_t query, Source& source, R& rule) {
    const Verdict verdict = rule.score(query, source);
    if (verdict == Verdict::done) return;
    const bool no_room = !source.node.is_leaf() && !source.children && sources_.full();
    if (verdict == Verdict::open_query || no_room) return lists_.push_back(&source);
    if (!sources_.is_ready(source)) {
      // A search that can't wait yet may be able to further down, once it has found something.
      if (!can_wait(query, rule)) return lists_.push_back(&source);
      if (put_off(query, source)) return request(waiting_.back());
    }
    if (source.node.is_leaf()) return base_case(query, source, rule);
    Source* children = sources_.children(source);
    visit_source(query, children[0], rule);
    visit_source(query, children[1], rule);
  }

  /// Not inlined, or its locals would be on the stack once for each level of a deep tree.
  template <class R>
  [[gnu::noinline]] void visit_leaf(std::uint32_t query, std::size_t first, R& rule) {
    const std::size_t first_waiting = waiting_.size();
    if constexpr (FollowsLeaves<R>) {
      if (is_first_round_) rule.begin_leaf(query);
    }
    if constexpr (Searches<R>) {
      // Only the source with the best priority is moved to the front. That tightens a search's
      // bounds nearly as well as a full sort would.
      const auto best = std::ranges::min_element(
          lists_.begin() + first, lists_.end(), {},
          [&](const Source* source) { return rule.priority(query, *source); });
      descend(query, **best, rule);
      for (auto it = lists_.begin() + first; it != lists_.end(); ++it) {
        if (it != best) descend(query, **it, rule);
      }
    } else {
      for (std::size_t i = first; i < lists_.size(); ++i) descend(query, *lists_[i], rule);
    }
    request_from(first_waiting, rule);
    if constexpr (FollowsLeaves<R>) {
      if (is_first_round_ && waiting_.size() == first_waiting) rule.end_leaf(query);
    }
  }

  /// Starts the fetches for the pairs that a query leaf has put off. A search delays them until
  /// now, because the neighbours that it has found in cached blocks prune many of those pairs. It
  /// then fetches only the few with the best priority, which may prune the rest.
  template <class R>
  void request_from(std::size_t first, R& rule) {
    std::size_t count = waiting_.size() - first;
    if constexpr (Searches<R>) {
      const auto is_done = [&](const Pair& pair) {
        return rule.score(pair.query, *pair.source) == Verdict::done;
      };
      waiting_.erase(std::remove_if(waiting_.begin() + first, waiting_.end(), is_done),
                     waiting_.end());
      std::ranges::sort(waiting_.begin() + first, waiting_.end(), {},
                        [&](const Pair& pair) { return rule.priority(pair.query, *pair.source); });
      count = std::min(waiting_.size() - first, kMaxRequests);
    }
    for (Pair& pair : std::span(waiting_).subspan(first, count)) request(pair);
  }

  void request(Pair& pair) {
    sources_.request(*pair.source);
    pair.requested = true;
  }

  /// At a query leaf: traverses all of `source`.
  template <class R>
  void descend(std::uint32_t query, Source& source, R& rule) {
    if (rule.score(query, source) != Verdict::done) open(query, source, rule);
  }

  template <class R>
  void open(std::uint32_t query, Source& source, R& rule) {
    if (!sources_.is_ready(source) && can_wait(query, rule) && put_off(query, source)) return;
    if (source.node.is_leaf()) return base_case(query, source, rule);
    const bool borrowed = !source.children && sources_.full();
    Source* children = sources_.children(source);
    bool second_first = false;
    if constexpr (Searches<R>) {
      second_first = rule.priority(query, children[1]) < rule.priority(query, children[0]);
    }
    descend(query, children[second_first], rule);
    descend(query, children[!second_first], rule);
    if (borrowed) sources_.close(source);
  }

  template <class R>
  void base_case(std::uint32_t query, const Source& leaf, R& rule) {
    if constexpr (!HasBaseCase<R, Point>) {
      rule.base_case(query, leaf, sources_.source_points(leaf));
    } else {
      rule.base_case(query, leaf, sources_.points(leaf));
    }
  }

  template <class R>
  static bool can_wait(std::uint32_t query, R& rule) {
    if constexpr (requires { rule.can_wait(query); }) return rule.can_wait(query);
    return true;
  }

  /// Queues the pair for a later round. Returns false if the queue is full, or if `sources_` is
  /// over its budget, since `source` may then be closed before that round.
  bool put_off(std::uint32_t query, Source& source) {
    if (waiting_.size() == kMaxWaitingPairs || sources_.full()) return false;
    waiting_.push_back({query, &source});
    return true;
  }

  std::span<const Node> queries_;
  Sources sources_;
  std::vector<Source*> lists_;  // One list for each query node on the path from the root.
  std::vector<Pair> waiting_;
  std::vector<Pair> resumed_;
  bool is_first_round_ = false;
};

}  // namespace epocharray::trees
