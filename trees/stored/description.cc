#include "trees/stored/description.h"

#include <fmt/format.h>

#include <bit>
#include <nlohmann/json.hpp>

#include "trees/stored/derived_points.h"

namespace epocharray::dataflow {

/// The keys are part of the format on disk, so some of them keep an older name.
constexpr std::pair<const char*, std::uint64_t Layout::*> kLayoutKeys[] = {
    {"points", &Layout::points},
    {"lanes", &Layout::shards},
    {"machines", &Layout::machines},
    {"workers", &Layout::workers},
    {"threads_per_lane", &Layout::threads_per_shard},
    {"thread_bytes", &Layout::thread_bytes},
    {"buckets", &Layout::buckets},
    {"max_bucket_points", &Layout::max_bucket_points},
    {"districts", &Layout::partitions},
    {"district_turns", &Layout::partition_waves},
    {"item_points", &Layout::item_points},
    {"sample_stride", &Layout::sample_stride},
    {"district_sample_stride", &Layout::partition_sample_stride},
    {"skipped_rows", &Layout::skipped_rows},
};
static_assert(sizeof(Layout) == std::size(kLayoutKeys) * sizeof(std::uint64_t),
              "list the new member above");

void to_json(nlohmann::json& to, const Layout& layout) {
  for (const auto& [key, member] : kLayoutKeys) to[key] = layout.*member;
}

void from_json(const nlohmann::json& from, Layout& layout) {
  for (const auto& [key, member] : kLayoutKeys) layout.*member = from.at(key);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Offsets::Totals, chunk_starts, largest)

}  // namespace epocharray::dataflow

namespace epocharray::trees {
namespace {

using nlohmann::json;

/// A plane may lie at infinity, which JSON has no number for.
json encode(std::span<const Plane> planes) {
  json list = json::array();
  for (const Plane& plane : planes) {
    list.push_back(json::array(
        {std::bit_cast<std::uint64_t>(plane.coordinate), plane.id, plane.axis, plane.next}));
  }
  return list;
}

std::vector<Plane> decode_planes(const json& list) {
  std::vector<Plane> planes;
  for (const json& plane : list) {
    planes.push_back({std::bit_cast<double>(plane.at(0).get<std::uint64_t>()), plane.at(1),
                      plane.at(2), plane.at(3)});
  }
  return planes;
}

}  // namespace

std::string description_of(const Tree& tree) {
  if (!history_of(tree).steps.empty()) {
    throw UsageError(fmt::format(
        "the tree '{}' has only one copy: take a step without a `next_dt` first", tree.name));
  }
  const Buckets& buckets = tree.buckets;
  json all{{"name", tree.name},
           {"layout", tree.layout},
           {"leaf_points", tree.shape.leaf_points},
           {"node_bytes", tree.node_bytes},
           {"points", tree.points.name()},
           {"nodes", tree.nodes.array().name()},
           {"planes", buckets.partition_planes().name()},
           {"top_planes", encode(buckets.top_planes())},
           {"offsets", buckets.offsets().name()},
           {"offset_totals", buckets.offsets().totals()}};
  if (tree.space.periodic()) all["box"] = tree.space.lengths();
  if (tree.neighbourhoods) all["neighbourhoods"] = tree.neighbourhoods->name();
  return all.dump();
}

Tree tree_described_by(Job& job, const std::string& description, const Summarizer* summarizer) try {
  const json all = json::parse(description);
  const auto name = [&](const char* key) { return all.at(key).get<std::string>(); };
  Tree tree{.name = name("name"), .layout = all.at("layout")};
  if (all.contains("box")) tree.space = Space(all["box"].get<Position>());
  tree.shape = {all.at("leaf_points"), summarizer};
  tree.buckets =
      Buckets(decode_planes(all.at("top_planes")), job.open(name("planes")),
              Offsets(job.open<std::uint64_t>(name("offsets")), all.at("offset_totals")));
  tree.points = PointColumns::open(job, name("points"));
  tree.nodes = NodeArray(job.open(name("nodes")), tree.shape);
  tree.node_bytes = all.at("node_bytes");
  if (all.contains("neighbourhoods")) {
    tree.neighbourhoods = job.open<Neighbourhood>(name("neighbourhoods"));
  }
  if (summarizer != nullptr && tree.nodes.summary_bytes() != tree.shape.summary_bytes()) {
    throw UsageError(fmt::format("the tree '{}' was built with other summaries", tree.name));
  }
  return tree;
} catch (const json::exception& error) {
  throw UsageError(fmt::format("this does not describe a tree: {}", error.what()));
}

std::string description_of(const PointSet& set) {
  json all{{"name", set.name}, {"layout", set.layout}, {"points", set.points.array().name()}};
  if (set.space.periodic()) all["box"] = set.space.lengths();
  return all.dump();
}

PointSet set_described_by(Job& job, const std::string& description) try {
  const json all = json::parse(description);
  return {all.at("name"), all.at("layout"), job.open<Point>(all.at("points").get<std::string>()),
          all.contains("box") ? Space(all["box"].get<Position>()) : Space()};
} catch (const json::exception& error) {
  throw UsageError(fmt::format("this does not describe a set of points: {}", error.what()));
}

}  // namespace epocharray::trees
