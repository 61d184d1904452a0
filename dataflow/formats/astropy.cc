#include "dataflow/formats/astropy.h"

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

}  // namespace

AstropyDescription::AstropyDescription(const std::string& yaml, const std::string& origin) try {
  const YAML::Node all = YAML::Load(yaml);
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
