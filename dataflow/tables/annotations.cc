#include "dataflow/tables/annotations.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "dataflow/tables/dtype.h"
#include "dataflow/tables/units.h"

namespace epocharray::dataflow {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunRecord, kernel, softening, accuracy,
                                                step_accuracy, dt, individual_steps,
                                                lacks_matter_unasked)

constexpr std::pair<const char*, double Cosmology::*> kNumbersOfCosmology[] = {
    {"scale_factor", &Cosmology::scale_factor},
    {"hubble_parameter", &Cosmology::hubble_parameter},
    {"omega_matter", &Cosmology::omega_matter},
    {"omega_lambda", &Cosmology::omega_lambda},
    {"velocity_exponent", &Cosmology::velocity_exponent},
    {"hubble_constant", &Cosmology::hubble_constant},
    {"dark_energy_w0", &Cosmology::dark_energy_w0},
    {"dark_energy_wa", &Cosmology::dark_energy_wa},
    {"omega_neutrinos", &Cosmology::omega_neutrinos}};

void to_json(nlohmann::json& json, const Cosmology& cosmology) {
  for (const auto& [name, member] : kNumbersOfCosmology) json[name] = cosmology.*member;
  if (cosmology.omega_radiation) json["omega_radiation"] = *cosmology.omega_radiation;
  if (!cosmology.peculiar_unit.empty()) json["peculiar_unit"] = cosmology.peculiar_unit;
}

void from_json(const nlohmann::json& json, Cosmology& cosmology) {
  cosmology = {.peculiar_unit = json.value("peculiar_unit", "")};
  for (const auto& [name, member] : kNumbersOfCosmology)
    cosmology.*member = json.value(name, cosmology.*member);
  if (json.contains("omega_radiation")) cosmology.omega_radiation = json["omega_radiation"];
}

void to_json(nlohmann::json& json, const ParticleKind& kind) {
  json = {{"type", kind.type},           {"first_row", kind.first_row},
          {"rows", kind.rows},           {"common_mass", kind.common_mass},
          {"softening", kind.softening}, {"max_physical_softening", kind.max_physical_softening}};
  if (!kind.softening_doubt.empty()) json["softening_doubt"] = kind.softening_doubt;
}

void from_json(const nlohmann::json& json, ParticleKind& kind) {
  kind = {json.at("type"),
          json.at("first_row"),
          json.at("rows"),
          json.at("common_mass"),
          json.at("softening"),
          json.at("max_physical_softening"),
          json.value("softening_doubt", "")};
}

namespace {

using Json = nlohmann::json;

constexpr std::string_view kMarkStart = "epocharray-softening=";
constexpr std::string_view kBoxMark = "epocharray-box=";
constexpr std::string_view kConstantMark = "epocharray-G=";

template <class T>
void put(Json& json, const char* key, const std::optional<T>& value) {
  if (value) json[key] = *value;
}

template <class T>
void get(const Json& json, const char* key, std::optional<T>& value) {
  if (json.contains(key)) value = json[key].get<T>();
}

/// What follows each `start` in the text, up to the end of its line.
std::vector<std::string> lines_after(std::string_view start, std::string_view text) {
  std::vector<std::string> lines;
  for (std::size_t at = text.find(start); at != std::string_view::npos; at = text.find(start)) {
    text.remove_prefix(at + start.size());
    lines.emplace_back(text.substr(0, text.find('\n')));
  }
  return lines;
}

/// Whether the numbers after each `start` differ. YAML may put other text behind them.
bool marks_differ(std::string_view start, std::string_view text) {
  std::set<std::string> marks;
  for (const std::string& line : lines_after(start, text))
    marks.insert(line.substr(0, line.find_first_not_of("0123456789+-.e/")));
  return marks.size() > 1;
}

struct NoRows : TableReader {
  void read(const Wanted&, std::uint64_t, std::span<std::byte>) const override {}
};

/// The columns of numbers that have never had a unit, and so are taken to be in the header's.
std::vector<std::string> bare_names(const Columns& columns) {
  std::vector<std::string> bare;
  const std::vector<std::string> names = spelled_names(columns);
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const Column& column = columns[i];
    if (column.unit.empty() && !column.needs_unit && column.type[1] != 'S' && !column.is_padding())
      bare.push_back(names[i]);
  }
  return bare;
}

/// In text, the parts of the vector NAME are NAME_0 and so on.
bool is_among(const std::set<std::string>& names, const std::string& name) {
  const std::size_t end = name.find_last_not_of("0123456789");
  return names.contains(name) ||
         (end < name.size() - 1 && name[end] == '_' && names.contains(name.substr(0, end)));
}

Json json_of(const TableHeader& header, const Columns& columns) {
  Json json;
  if (header.is_snapshot) json["snapshot"] = true;
  put(json, "box", header.box);
  if (!header.box_doubt.empty()) json["box_doubt"] = header.box_doubt;
  put(json, "G", header.gravitational_constant);
  if (!header.unknown_constant.empty()) json["unknown_G"] = header.unknown_constant;
  put(json, "G_units", header.units_of_constant);
  put(json, "cosmology", header.cosmology);
  put(json, "time", header.time);
  if (!header.kinds.empty()) json["kinds"] = header.kinds;
  if (!header.lost_softening.empty()) json["lost_softening"] = header.lost_softening;
  if (!header.foreign_kernel.empty()) json["foreign_kernel"] = header.foreign_kernel;
  put(json, "run", header.run);
  put(json, "link", header.link);
  for (const auto& [name, value] : header.settings) {
    Json& entry = json["settings"][name];
    std::visit([&](const auto& given) { entry = given; }, value);
  }
  if (!header.other_particles.empty()) json["other_particles"] = header.other_particles;
  if (!header.left_out.empty()) json["left_out"] = header.left_out;
  if (header.has_unread_names) json["unread_names"] = true;
  const bool has_units = header.units_of_constant.value_or(std::array<std::string, 3>()) !=
                         std::array<std::string, 3>();
  if (has_units && !columns.empty() && !is_plain(columns)) json["bare"] = bare_names(columns);
  return json;
}

std::string text_of(const Json& json) {
  return json.empty() ? ""
                      : json.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

}  // namespace

std::string encode_header(const TableHeader& header, const Columns& columns) {
  return text_of(json_of(header, columns));
}

std::string encode_annotations(const TableHeader& header, const Columns& columns) {
  Json json = json_of(header, columns);
  const std::vector<std::string> names = spelled_names(columns);
  for (std::size_t i = 0; i < columns.size(); ++i) {
    if (!columns[i].unit.empty()) json["units"][names[i]] = columns[i].unit;
    if (columns[i].null) json["nulls"][names[i]] = *columns[i].null;
  }
  return text_of(json);
}

std::string encode_difference(const TableHeader& header, const TableHeader& known) {
  const auto as_written = [](const TableHeader& of) {
    const std::string text = encode_annotations(of);
    return text.empty() ? Json::object() : Json::parse(text);
  };
  const Json all = as_written(header), old = as_written(known);
  Json changed;
  for (const auto& [key, value] : all.items()) {
    if (old.value(key, Json()) != value) changed[key] = value;
  }
  return changed.empty() ? "" : changed.dump();
}

void decode_annotations(const std::string& text, TableReader& table) try {
  if (text.empty()) return;
  const Json json = Json::parse(text);
  TableHeader& header = table.header;
  header.is_snapshot = json.value("snapshot", header.is_snapshot);
  get(json, "box", header.box);
  header.box_doubt = json.value("box_doubt", header.box_doubt);
  get(json, "G", header.gravitational_constant);
  header.unknown_constant = json.value("unknown_G", header.unknown_constant);
  get(json, "G_units", header.units_of_constant);
  get(json, "cosmology", header.cosmology);
  get(json, "time", header.time);
  header.kinds = json.value("kinds", header.kinds);
  header.lost_softening = json.value("lost_softening", header.lost_softening);
  header.foreign_kernel = json.value("foreign_kernel", header.foreign_kernel);
  get(json, "run", header.run);
  get(json, "link", header.link);
  const Json settings = json.value("settings", Json::object());
  for (const auto& [name, value] : settings.items()) {
    if (value.is_number()) header.settings[name] = value.get<double>();
    if (value.is_string()) header.settings[name] = value.get<std::string>();
  }
  header.other_particles = json.value("other_particles", header.other_particles);
  add_new_names(json.value("left_out", std::vector<std::string>()), header.left_out);
  header.has_unread_names = json.value("unread_names", header.has_unread_names);
  const Json units = json.value("units", Json::object()),
             nulls = json.value("nulls", Json::object());
  std::optional<std::set<std::string>> bare;
  get(json, "bare", bare);
  const std::vector<std::string> names = spelled_names(table.columns);
  for (std::size_t i = 0; i < names.size(); ++i) {
    // A table that Python wrote has its names as they are, in its type and here.
    Column& column = table.columns[i];
    const bool is_as_it_is = std::ranges::find(names, column.name) == names.end() &&
                             (units.contains(column.name) || nulls.contains(column.name));
    const std::string& key = is_as_it_is ? column.name : names[i];
    get(nulls, key.c_str(), column.null);
    column.unit = units.value(key, column.unit);
    if (bare && !column.name.empty()) column.needs_unit = !is_among(*bare, names[i]);
  }
} catch (const Json::exception& error) {
  throw UsageError(fmt::format("{}: its record of units and of the header is malformed: {}",
                               table.origin, error.what()));
}

std::string annotation_comment(const TableHeader& header, const Columns& columns,
                               bool has_empty_fields) {
  const auto is_misread = [&](const Column& column) {
    return degrees_in(column.unit).value_or(0) > 1 || (column.null && !has_empty_fields);
  };
  // The link and the settings change no later answer, and are not worth a line that other readers
  // trip over.
  if (header == TableHeader{.link = header.link, .settings = header.settings} &&
      std::ranges::none_of(columns, is_misread))
    return "";
  return std::string(kAnnotationComment) + encode_annotations(header, columns);
}

void decode_annotation_comment(std::string_view text, TableReader& table) {
  const std::size_t start = text.find(kAnnotationComment);
  if (start == std::string_view::npos) return;
  text.remove_prefix(start + kAnnotationComment.size());
  const std::string_view first = text.substr(0, text.find('\n'));
  decode_annotations(std::string(first), table);
  // A stack of tables may have the comment of each.
  std::vector<std::string> marks = history_marks(table.header);
  for (const std::string& line : lines_after(kAnnotationComment, text)) {
    NoRows other;
    other.origin = table.origin;
    decode_annotations(line, other);
    add_new_names(history_marks(other.header), marks);
  }
  forget_what_differs_in_stack(marks, table.header);
}

std::vector<std::string> history_marks(const TableHeader& header) {
  std::vector<std::string> marks;
  const auto add = [&](double length, double most) {
    add_new_names({fmt::format("{}{}/{}", kMarkStart, length, most)}, marks);
  };
  for (const ParticleKind& kind : header.kinds) add(kind.softening, kind.max_physical_softening);
  if (header.run && header.kinds.empty()) add(header.run->softening, 0);
  for (const double length : header.lost_softening) add(length, 0);
  if (header.box || header.gravitational_constant) {
    const auto sides = header.box.value_or(std::array<double, 3>());
    marks.push_back(fmt::format("{}{:.9g}", kBoxMark, fmt::join(sides, "/")));
  }
  if (header.gravitational_constant)
    marks.push_back(fmt::format("{}{:.9g}", kConstantMark, *header.gravitational_constant));
  return marks;
}

void forget_what_differs_in_stack(const std::vector<std::string>& history, TableHeader& header) {
  const std::string text = absl::StrJoin(history, "\n");
  if (marks_differ(kBoxMark, text)) {
    header.box.reset();
    header.box_doubt = "its joined parts differ in their box";
  }
  if (marks_differ(kConstantMark, text)) {
    header.gravitational_constant.reset();
    header.unknown_constant = "a different constant for each joined part";
  }
  std::set<std::pair<double, double>> marks;
  for (const std::string& line : lines_after(kMarkStart, text)) {
    const char* const end = line.data() + line.size();
    double length = 0, most = 0;
    const char* const slash = std::from_chars(line.data(), end, length).ptr;
    if (slash != end) std::from_chars(slash + 1, end, most);
    marks.emplace(length, most);
  }
  if (header.kinds.size() > 1 || marks.size() < 2) return;
  header.kinds.clear();
  header.lost_softening.clear();
  for (const auto& [length, most] : marks) {
    if (length > 0) header.lost_softening.push_back(length);
  }
}

}  // namespace epocharray::dataflow
