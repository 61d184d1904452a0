#include "inspection/listing.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "checkpoint/format/names.h"
#include "checkpoint/format/series.h"
#include "launcher/link/job_options.h"
#include "platform/disk/posix_folder.h"

namespace epocharray {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kShownAttributeBytes = 60;

/// `written` is in ascending order.
Json list_array(const wire::Array& array, uint32_t block_bytes, std::span<const ExtentId> written) {
  const Geometry geometry(array, block_bytes);
  const uint64_t extent_records = geometry.records_per_block * kExtentBlocks;
  uint64_t records_in_use = 0;
  for (auto extent = std::ranges::lower_bound(written, geometry.first_extent());
       extent != written.end() && *extent < geometry.end_extent(); ++extent) {
    const uint64_t first = (raw(*extent) - raw(geometry.first_extent())) * extent_records;
    records_in_use += std::min(extent_records, array.size() - first);
  }
  return {{"name", array.name()},
          {"records", array.size()},
          {"record_bytes", array.record_bytes()},
          {"type", array.type()},
          {"derived", array.has_derivation()},
          {"relies_on_input", Catalogue::is_made_from_input(array)},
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
    if (array["relies_on_input"]) {
      text += " (not saved: one copy, and the run's input)";
    } else if (array["derived"]) {
      text += " (derived: one copy)";
    }
  }
  return text;
}

Json list_commit(uint64_t store, uint64_t epoch, const Metadata& metadata,
                 std::span<const ExtentId> written) {
  Json arrays = Json::array();
  const Catalogue shown = metadata.shown_catalogue();
  for (const auto& [id, array] : shown.arrays()) {
    arrays.push_back(list_array(array, metadata.block_bytes(), written));
  }
  Json attributes = Json::object();
  for (const auto& [name, value] : shown.attributes()) attributes[name] = value;
  const Json trees = take_trees(arrays, attributes);
  return {{"store", fmt::format("{:016x}", store)},
          {"epoch", metadata.shown_epoch(epoch)},
          {"saved_phases", metadata.phases_saved_by(metadata.run().id())},
          {"saved_phase_bytes", metadata.bytes_saved_by(metadata.run().id())},
          {"block_bytes", metadata.block_bytes()},
          {"arrays", arrays},
          {"trees", trees},
          {"attributes", attributes}};
}

/// `names` are those in its folder.
Json summarize(const checkpoint::Manifest& manifest, const std::set<std::string>& names) {
  uint64_t bytes = 0;
  uint64_t missing = 0;
  for (const checkpoint::DataFile& file : manifest.files()) {
    bytes += file.bytes();
    if (!names.contains(data_file_name(file.name()))) ++missing;
  }
  return {{"manifest", checkpoint::manifest_name(manifest.sequence())},
          {"epoch", checkpoint::shown_epoch(manifest)},
          {"taken", absl::FormatTime("%FT%TZ", absl::FromUnixSeconds(manifest.unix_seconds()),
                                     absl::UTCTimeZone())},
          {"files", manifest.files_size()},
          {"missing_files", missing},
          {"bytes", bytes}};
}

std::string format_checkpoint(const Json& one) {
  if (one.contains("error")) return "\n" + one["error"].get<std::string>();
  const std::string missing = fmt::format(", of which {} are MISSING", one["missing_files"].dump());
  return fmt::format("\n{}: epoch {}, taken {}, {} in {} files{}",
                     one["manifest"].get<std::string>(), one["epoch"].dump(),
                     one["taken"].get<std::string>(), format_size(one["bytes"]),
                     one["files"].dump(), one["missing_files"] == 0 ? "" : missing);
}

std::string format_headline(const Json& listing) {
  const auto number = [&](const char* key) { return listing[key].get<uint64_t>(); };
  const std::string place =
      listing.contains("checkpoint")
          ? "a checkpoint"
          : fmt::format("{} workers on {} machines", number("workers"), number("machines"));
  return fmt::format("store {} at epoch {}: {}, {} of each {} block, {} saved phases\n",
                     listing["store"].get<std::string>(), number("epoch"), place,
                     number("copies") == 1 ? "one copy" : "two copies",
                     format_size(number("block_bytes")), number("saved_phases"));
}

}  // namespace

Json list_store(const LastCommit& commit) {
  const auto& [ledger, metadata] = commit;
  std::set<std::string> machines;
  for (const wire::Identity& identity : ledger.identities()) machines.insert(identity.machine());
  std::vector<ExtentId> written;
  metadata.map().scan([&](ExtentId extent, Placement) { written.push_back(extent); });
  Json listing = list_commit(ledger.store(), ledger.commit_epoch(), metadata, written);
  listing["copies"] = ledger.copies();
  listing["workers"] = ledger.identities_size();
  listing["machines"] = machines.size();
  return listing;
}

Json list_checkpoint(const CheckpointReader& reader) {
  const std::unique_ptr<SharedFolder> folder = posix_folder(reader.folder());
  const std::vector<uint64_t> sequences = run_now(checkpoint::list_sequences(*folder));
  const std::vector<std::string> listed = run_now(folder->list());
  const std::set<std::string> names(listed.begin(), listed.end());
  Json listing =
      list_commit(raw(reader.store()), reader.id().epoch(), reader.metadata(), reader.extents());
  listing["copies"] = 1;
  listing["checkpoint"] = summarize(reader.manifest(), names);
  Json& all = listing["checkpoints"] = Json::array();
  for (const uint64_t sequence : sequences) {
    try {
      const auto manifest = run_now(checkpoint::read_manifest(*folder, sequence));
      if (manifest) all.push_back(summarize(*manifest, names));
    } catch (const std::runtime_error& error) {
      all.push_back({{"manifest", checkpoint::manifest_name(sequence)}, {"error", error.what()}});
    }
  }
  return listing;
}

std::string format_listing(const Json& listing) {
  std::string text = format_headline(listing);
  text += format_arrays(listing["arrays"]);
  if (!listing["trees"].empty()) text += "\n";
  for (const Json& tree : listing["trees"]) text += format_tree(tree);
  if (!listing["attributes"].empty()) text += "\n";
  for (const auto& [name, value] : listing["attributes"].items()) {
    const std::string bytes = value;
    text += fmt::format("\n{} = {}{}", name, format_json(bytes.substr(0, kShownAttributeBytes)),
                        bytes.size() > kShownAttributeBytes ? "..." : "");
  }
  if (!listing.contains("checkpoints")) return text;
  text += "\n";
  for (const Json& one : listing["checkpoints"]) text += format_checkpoint(one);
  return text;
}

std::string format_json(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace epocharray
