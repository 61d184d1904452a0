#include "dataflow/formats/astropy.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <yaml-cpp/yaml.h>

#include <cmath>

#include "dataflow/tables/annotations.h"
#include "dataflow/tables/units.h"

namespace epocharray::dataflow {
namespace {

std::string text_in(const YAML::Node& mapping, const char* key) {
  const YAML::Node value = mapping[key];
  return value && !value.IsNull() ? value.as<std::string>() : "";
}

/// PyYAML writes an alias that is a key as `*id001:`, and yaml-cpp takes that colon for a part of
/// the alias's name. So this puts a blank before it.
std::string with_aliases_set_off(const std::string& yaml) {
  std::vector<std::string> lines = absl::StrSplit(yaml, '\n');
  for (std::string& line : lines) {
    const std::size_t key = line.find_first_not_of(" -");
    if (key == std::string::npos || line.compare(key, 3, "*id") != 0) continue;
    const std::size_t end = line.find_first_not_of("0123456789", key + 3);
    if (end != std::string::npos && line[end] == ':') line.insert(end, " ");
  }
  return absl::StrJoin(lines, "\n");
}

}  // namespace

AstropyDescription::AstropyDescription(const std::string& yaml, const std::string& origin) try {
  const YAML::Node all = YAML::Load(with_aliases_set_off(yaml));
  if (all.IsNull()) return;
  for (const YAML::Node& item : all["datatype"]) {
    items.push_back({text_in(item, "name"), tidy_unit(text_in(item, "unit")),
                     text_in(item, "datatype"), text_in(item, "subtype")});
  }
  if (const std::string given = text_in(all, "delimiter"); !given.empty()) delimiter = given[0];

  const auto take_keywords = [&](const YAML::Node& mapping) {
    if (!mapping.IsMap()) return;
    if (mapping["EPOCHARR"]) annotations = text_in(mapping, "EPOCHARR");
    if (mapping["BOXSIZE"]) box_size = mapping["BOXSIZE"].as<double>(NAN);
  };
  const YAML::Node meta = all["meta"];
  if (meta && meta.IsSequence()) {  // An ordered mapping is a list of mappings with one key each.
    for (const YAML::Node& entry : meta) take_keywords(entry);
  } else if (meta) {
    take_keywords(meta);
  }
} catch (const YAML::Exception& error) {
  throw UsageError(fmt::format("{}: line {} of astropy's description of the table is malformed: {}",
                               origin, error.mark.line + 1, error.msg));
}

void AstropyDescription::give_units(Columns& columns) const {
  for (Column& column : columns) {
    const auto item = std::ranges::find(items, column.name, &Item::name);
    if (item != items.end() && column.unit.empty()) column.unit = item->unit;
  }
}

void AstropyDescription::annotate(TableReader& table) const {
  if (box_size > 0) table.header.box = {box_size, box_size, box_size};
  if (std::isnan(box_size)) table.header.box_doubt = "its BOXSIZE is no plain number";
  decode_annotations(annotations, table);
}

}  // namespace epocharray::dataflow
