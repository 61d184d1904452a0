#include "inspection/listing.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "launcher/link/job_options.h"

namespace epocharray {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kShownAttributeBytes = 60;

Json list_array(const wire::Array& array, const Metadata& metadata) {
  const Geometry geometry(array, metadata.block_bytes());
  const uint64_t extent_records = geometry.records_per_block * kExtentBlocks;
  uint64_t records_in_use = 0;
  metadata.map().for_each(
      [&](ExtentId extent, Placement) {
        const uint64_t first = (raw(extent) - raw(geometry.first_extent())) * extent_records;
        records_in_use += std::min(extent_records, array.size() - first);
      },
      geometry.first_extent(), geometry.end_extent());
  return {{"name", array.name()},
          {"records", array.size()},
          {"record_bytes", array.record_bytes()},
          {"type", array.type()},
          {"bytes", array.size() * array.record_bytes()},
          {"bytes_in_written_extents", records_in_use * array.record_bytes()}};
}

/// Returns a list of the saved trees (see trees/files/saved_tree.h), and removes the arrays and
/// attributes that they consist of.
Json take_trees(Json& arrays, Json& attributes) {
  Json trees = Json::array();
  for (const Json& array : Json(arrays)) {
    const std::string name = array["name"];
    Json saved = Json::parse(attributes.value(name + ":tree", ""), nullptr, false);
    if (!saved.is_object() || !saved["arrays"].is_array()) continue;
    Json& parts = saved["arrays"];
    parts.push_back(name);
    uint64_t bytes = 0;
    for (const Json& part : parts) {
      const auto found = std::find_if(arrays.begin(), arrays.end(),
                                      [&](const Json& one) { return one["name"] == part; });
      if (found == arrays.end()) continue;
      bytes += found->value("bytes_in_written_extents", uint64_t{0});
      attributes.erase(part.get<std::string>() + ":header");
      arrays.erase(found);
    }
    attributes.erase(name + ":tree");
    trees.push_back({{"name", name},
                     {"points", saved["points"]},
                     {"box", saved["box"]},
                     {"bytes_in_written_extents", bytes}});
  }
  return trees;
}

std::string format_tree(const Json& tree) {
  return fmt::format(
      "\ntree {}: {} points in {}, {} in use", tree["name"].get<std::string>(),
      tree["points"].dump(),
      tree["box"].is_null() ? "open space" : "a periodic box of " + tree["box"].dump(),
      format_size(tree["bytes_in_written_extents"]));
}

std::string format_arrays(const Json& arrays) {
  if (arrays.empty()) return "\nno arrays";
  size_t width = std::string_view("NAME").size();
  for (const Json& array : arrays) width = std::max(width, array["name"].get<std::string>().size());
  const auto row = [width](auto name, auto records, auto size, auto in_use, auto type) {
    return fmt::format("\n{:{}}  {:>15}  {:>9}  {:>9}  {}", name, width, records, size, in_use,
                       type);
  };
  std::string text = row("NAME", "RECORDS", "SIZE", "IN USE", "TYPE");
  for (const Json& array : arrays) {
    const std::string type = array["type"];
    text += row(array["name"].get<std::string>(), array["records"].get<uint64_t>(),
                format_size(array["bytes"]), format_size(array["bytes_in_written_extents"]),
                type.empty() ? array["record_bytes"].dump() + " opaque bytes" : type);
  }
  return text;
}

}  // namespace

Json list_store(const LastCommit& commit) {
  const auto& [ledger, metadata] = commit;
  std::set<std::string> machines;
  for (const wire::Identity& identity : ledger.identities()) machines.insert(identity.machine());
  const wire::Catalogue catalogue = metadata.catalogue().encode();
  Json arrays = Json::array();
  for (const wire::Array& array : catalogue.arrays()) arrays.push_back(list_array(array, metadata));
  Json attributes = Json::object();
  for (const wire::Attribute& attribute : catalogue.attributes()) {
    attributes[attribute.name()] = attribute.value();
  }
  const Json trees = take_trees(arrays, attributes);
  return {{"store", fmt::format("{:016x}", ledger.store())},
          {"epoch", ledger.commit_epoch()},
          {"saved_phases", metadata.phases_saved_by(metadata.run().id())},
          {"saved_phase_bytes", metadata.bytes_saved_by(metadata.run().id())},
          {"block_bytes", ledger.block_bytes()},
          {"copies", ledger.copies()},
          {"workers", ledger.identities_size()},
          {"machines", machines.size()},
          {"arrays", arrays},
          {"trees", trees},
          {"attributes", attributes}};
}

std::string format_listing(const Json& listing) {
  const auto number = [&](const char* key) { return listing[key].get<uint64_t>(); };
  std::string text = fmt::format(
      "store {} at epoch {}: {} workers on {} machines, {} of each {} block, {} saved phases\n",
      listing["store"].get<std::string>(), number("epoch"), number("workers"), number("machines"),
      number("copies") == 1 ? "one copy" : "two copies", format_size(number("block_bytes")),
      number("saved_phases"));
  text += format_arrays(listing["arrays"]);
  if (!listing["trees"].empty()) text += "\n";
  for (const Json& tree : listing["trees"]) text += format_tree(tree);
  if (!listing["attributes"].empty()) text += "\n";
  for (const auto& [name, value] : listing["attributes"].items()) {
    const std::string bytes = value;
    text += fmt::format("\n{} = {}{}", name, format_json(bytes.substr(0, kShownAttributeBytes)),
                        bytes.size() > kShownAttributeBytes ? "..." : "");
  }
  return text;
}

std::string format_json(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace epocharray
