// The public parts under `fof` and `match`, in the cases that the commands rarely reach.
#include <numeric>

#include "dataflow/shuffle/components.h"
#include "dataflow/shuffle/disjoint_sets.h"
#include "dataflow/shuffle/sorted_records.h"
#include "program.h"
#include "trees/fof/fof.h"
#include "trees/pairs/matches.h"

namespace epocharray::test {
namespace {

using namespace trees;

TEST(Searches, RecordsAreSortedAlthoughTheirBucketsAreTooLargeForAThread) {
  constexpr uint64_t kItems = 10, kEach = 5003, kCount = kItems * kEach;
  Job job = Job::join();
  const Words splitters = job.array<uint64_t>("splitters", 2);
  job.phase("cut", [&](Phase& phase) {
    phase.for_each(1, [&](uint64_t) { splitters.put(0, std::array<uint64_t, 2>{7, 7}); });
  });
  SortedRecords<uint64_t> sorted(job, "sorted", {.thread_bytes = 64 << 10}, splitters, kItems,
                                 kEach);
  sorted.finish({{job.phase("send", [&](Phase& phase) {
    phase.for_each(kItems, [&](uint64_t item) {
      std::vector<uint64_t> numbers(kEach);
      for (uint64_t i = 0; i < kEach; ++i) numbers[i] = (item * kEach + i) * 7919 % kCount;
      Shuffle::Writer writer = sorted.writer(phase, item);
      writer.add(std::as_bytes(std::span(numbers)));
      writer.close();
    });
  })}});
  const Results results = job.phase("read", [&](Phase& phase) {
    phase.for_each(sorted.buckets(), [&](uint64_t bucket) {
      sorted.read(bucket, [&](uint64_t first, std::span<const uint64_t> numbers) {
        for (const uint64_t number : numbers) ASSERT_EQ(number, first++);
        phase.sum("numbers", numbers.size());
        phase.sum("visits", 1);
      });
    });
  });
  EXPECT_EQ(results.integer("numbers"), kCount);
  EXPECT_GT(results.integer("visits"), 6);
  sorted.drop();
}

// Nearly all edges go to the last round, and are more than one merge takes.
TEST(Searches, TheComponentsOfARandomGraph) {
  constexpr uint64_t kItemEdges = 600;
  const Layout layout{.points = 200'000, .thread_bytes = 1 << 20, .item_points = 1024};
  const auto edges_of = [&](uint64_t item) {
    std::vector<Components::Edge> edges;
    for (uint64_t i = item * kItemEdges; edges.size() < kItemEdges; ++i) {
      edges.push_back({mix(2 * i) % layout.points, mix(2 * i + 1) % layout.points});
    }
    return edges;
  };
  Job job = Job::join();
  Components components(job, "graph", layout, kItemEdges);
  components.finish(job, {{job.phase("send", [&](Phase& phase) {
                      phase.for_each(layout.items(), [&](uint64_t item) {
                        const std::vector<Components::Edge> edges = edges_of(item);
                        Shuffle::Writer writer = components.writer(phase, item);
                        writer.add(std::as_bytes(std::span(edges)));
                        writer.close();
                      });
                    })}});

  DisjointSets sets;
  sets.reset(layout.points);
  std::vector<bool> has_edge(layout.points);
  for (uint64_t item = 0; item < layout.items(); ++item) {
    for (const auto [a, b] : edges_of(item)) sets.join(a, b), has_edge[a] = has_edge[b] = true;
  }
  job.phase("look", [&](Phase&) {
    for (uint32_t vertex = 0; const uint64_t root : components.roots_of({0, layout.points})) {
      ASSERT_EQ(root, has_edge[vertex] ? sets.root_of(vertex) : Components::kAlone) << vertex;
      ++vertex;
    }
  });
}

// On a line, row k starts a new group if k is a square. So the nth group has 2n + 1 members.
TEST(Searches, GroupsForAProgramOfOnesOwn) {
  constexpr uint64_t kGroups = 200;
  const auto place_of = [](uint64_t id) { return static_cast<uint64_t>(std::sqrt(id)); };
  const auto source = [&](uint64_t id, std::span<Point> points) {
    for (Point& point : points) point = {id, {1.0 * (id + place_of(id)), 0, 0}}, ++id;
  };
  Job job = Job::join();
  const Tree tree = build_tree(job, load_points(job, "line", kGroups * kGroups, source));
  fof::Groups groups(job, "groups", tree, {.link = 1, .min_members = 2});
  const Array<fof::Group> catalogue = groups.store_catalogue("catalogue");
  ASSERT_EQ(catalogue.size(), kGroups - 1);
  sweep(
      job, "look", tree,
      [&](const Batch& batch) {
        for (auto point = batch.points.begin();
             const int64_t number : groups.numbers_of(batch.range())) {
          const uint64_t n = place_of(point++->id);
          ASSERT_EQ(number, n == 0 ? fof::Groups::kTooSmall : int64_t(kGroups - 1 - n));
          if (n == 0) continue;
          const fof::Group group = catalogue.get(number);
          ASSERT_TRUE(group.members == 2 * n + 1 && group.mass == 0 &&
                      group.centre[0] == n * (n + 2));
        }
      },
      /*batch_points=*/1000);
}

// Lines that run side by side, so that each cut between two parts of the tree crosses many of them.
TEST(Searches, GroupsWithMoreLinksThanThereIsRoomFor) {
  constexpr uint64_t kLines = 100, kLength = 400;
  const auto source = [&](uint64_t id, std::span<Point> points) {
    for (Point& point : points) {
      const uint64_t line = id / kLength;
      point = {id, {1.0 * (id % kLength), 2.0 * line, 0}}, ++id;
    }
  };
  Job job = Job::join();
  const Tree tree = build_tree(job, load_points(job, "lines", kLines * kLength, source));
  fof::Groups groups(job, "groups", tree, {.link = 1, .links_per_point = 0.001});
  ASSERT_EQ(groups.store_catalogue("catalogue").size(), kLines);
  sweep(job, "look", tree, [&](const Batch& batch) {
    for (auto point = batch.points.begin(); const int64_t number : groups.numbers_of(batch.range()))
      ASSERT_EQ(number, point++->id / kLength);
  });
}

// For one worker. Its first job stands for an older version, which counted within OLDER_RADIUS.
TEST(Driven, FindsMatchesThatAnOlderVersionHasCounted) {
  const auto source = [](uint64_t id, std::span<Point> points) {
    for (Point& point : points) point = {id, {1.0 * id, 0, 0}}, ++id;
  };
  const bool is_older = is_first_time("version");
  Job job = Job::join();
  const Tree tree = build_tree(job, load_points(job, "line", 100, source));
  const Matches matches(job, "pairs", tree, nullptr, is_older ? parameter("OLDER_RADIUS") : 2);
  if (is_older) throw UsageError("it is stopped");
  matches.store();
}

}  // namespace
}  // namespace epocharray::test
