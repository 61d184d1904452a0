#include "inspection/listing.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "launch/job_options.h"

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
  for (const wire::Seat& seat : ledger.seats()) machines.insert(seat.machine());
  const wire::Catalogue catalogue = metadata.catalogue().encode();
  Json arrays = Json::array();
  for (const wire::Array& array : catalogue.arrays()) arrays.push_back(list_array(array, metadata));
  Json attributes = Json::object();
  for (const wire::Attribute& attribute : catalogue.attributes()) {
    attributes[attribute.name()] = attribute.value();
  }
  return {{"store", fmt::format("{:016x}", ledger.store())},
          {"epoch", ledger.commit_epoch()},
          {"saved_phases", metadata.phases_saved_by(ledger.run())},
          {"saved_phase_bytes", metadata.bytes_saved_by(ledger.run())},
          {"block_bytes", ledger.block_bytes()},
          {"copies", ledger.copies()},
          {"workers", ledger.seats_size()},
          {"machines", machines.size()},
          {"arrays", arrays},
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
