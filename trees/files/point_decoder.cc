// Setting a PointDecoder up. point_reading.cc has the rest of it.
#include "trees/files/point_decoder.h"

#include <fmt/format.h>

#include <cmath>

#include "dataflow/formats/snapshot_kinds.h"
#include "dataflow/tables/column_names.h"
#include "dataflow/tables/numbers.h"
#include "dataflow/tables/units.h"

namespace epocharray::trees {
namespace {

constexpr double kArcsecondsPerDegree = 3600;

auto* converter_for(const Column& column) {
  return for_number_type(column.type, []<class Type>(Type) {
    return +[](const std::byte* from) { return static_cast<double>(Type::load(from)); };
  });
}

/// A mask holds numbers, booleans, or the words True and False.
auto* mask_reader_for(const Column& mask) {
  if (auto* const convert = converter_for(mask)) return convert;
  return +[](const std::byte* from) -> double {
    const auto first = static_cast<char>(*from);
    return first != 0 && first != '0' && first != 'F' && first != 'f';
  };
}

double null_of(const Column& column) {
  if (!column.null) return NAN;
  return column.type[1] == 'u' ? double(std::uint64_t(*column.null)) : double(*column.null);
}

std::string unit_or_none(const Column& column) {
  return column.unit.empty() ? "has no unit" : fmt::format("is in '{}'", column.unit);
}

/// Whether a column in `own` may differ from a header in `unit`, which is not empty.
bool may_have_been_converted(const std::string& own, const std::string& unit) {
  if (own.empty() || is_code_unit(own)) return false;
  return (parse_unit(own) && parse_unit(unit)) || !are_spellings_of_one_unit(own, unit);
}

}  // namespace

bool PointDecoder::holds_points(const Columns& columns) {
  const auto is_readable = [](const Column& column) {
    return is_vector(column) && converter_for(column) != nullptr;
  };
  const auto found = std::ranges::find(columns, "position", &Column::name);
  if (found != columns.end()) return is_readable(*found);
  return columns.size() == 1 && columns[0].name.empty() && is_readable(columns[0]);
}

PointDecoder::PointDecoder(std::shared_ptr<const TableReader> table, ColumnChoice chosen,
                           Dynamics dynamics)
    : table_(std::move(table)),
      columns_(with_chosen_units(*table_, chosen)),
      wanted_(columns_.size()),
      dynamics_(dynamics) {
  const bool is_guessed = chosen.position.empty();
  choose_coordinates(*table_, chosen);
  if (chosen.sky.empty()) {
    position_ =
        take(chosen.position, 3, "a position", /*may_be_planar=*/dynamics != Dynamics::read);
    units_.length = unify(position_, "a position");
    describe(is_in_plane() ? "positions in a plane, not on the sky," : "positions", position_);
  } else {
    take_sky(chosen.sky);
  }
  for (std::size_t index = 0; is_guessed && is_in_plane() && index < columns_.size(); ++index) {
    if (columns_[index].type[1] != 'S' || is_label(columns_[index].name)) continue;
    wanted_[index] = true;
    text_beside_plane_.push_back(index);
  }
  if (!chosen.weight.empty()) take_weight(chosen.weight);
  if (dynamics == Dynamics::ignored || (dynamics == Dynamics::read && is_on_sky())) return;
  take_dynamics(std::move(chosen));
}

PointDecoder::Fields PointDecoder::take(const Names& names, std::size_t count,
                                        std::string_view meaning, bool may_be_planar) {
  Fields fields;
  for (const std::string& name : names) {
    const std::size_t index = column_named(*table_, name);
    const Column& column = columns_[index];
    const auto convert = converter_for(column);
    if (const auto text = table_->first_text.find(column.name); text != table_->first_text.end()) {
      throw UsageError(fmt::format(
          "{} has no number in column '{}'. Write numbers as in -1234.5, without units, "
          "decimal commas or marks for thousands, and angles as decimals",
          text->second, column.name));
    }
    if (convert == nullptr) {
      throw UsageError(fmt::format("{}: column '{}' holds {}, which can't be {}", table_->origin,
                                   column.name, column.type, meaning));
    }
    if (column.unit == Column::kMixedUnits) {
      throw UsageError(fmt::format(
          "{0}: the files differ in the unit of '{1}'. If it is in fact the same, give it, as in "
          "--units {1}=deg",
          table_->origin, column.name));
    }
    if (column.unit == Column::kUnclearUnit) {
      throw UsageError(fmt::format(
          "{0}: it has units, but no single one that is clearly that of '{1}'. Give it, as in "
          "--units '{1}=rad' or --units '{1}=kpc'",
          table_->origin, column.name));
    }
    wanted_[index] = true;
    const std::optional<std::size_t> mask = mask_of(columns_, column);
    if (mask) wanted_[*mask] = true;
    for (std::uint64_t part = 0; part * column.element_bytes() < column.bytes(); ++part) {
      const auto offset = [&](std::size_t of) {
        return offset_of(columns_, of) + part * columns_[of].element_bytes();
      };
      Field& field = fields.emplace_back(Field{index, offset(index), convert, null_of(column)});
      if (!mask) continue;
      field.mask_offset = offset(*mask);
      field.mask = mask_reader_for(columns_[*mask]);
    }
  }
  if (fields.size() != count && !(may_be_planar && fields.size() == 2)) {
    throw UsageError(fmt::format("{}: {} takes {} numbers, but '{}' holds {}", table_->origin,
                                 meaning, count, fmt::join(names, ","), fields.size()));
  }
  return fields;
}

std::string PointDecoder::unify(Fields& fields, std::string_view meaning) const {
  const Column& first = columns_[fields[0].column];
  for (Field& field : fields) {
    const Column& column = columns_[field.column];
    const std::optional<double> factor = conversion_factor(column.unit, first.unit);
    if (!factor) {
      throw UsageError(fmt::format(
          "{}: the parts of {} need units that convert to one another, but '{}' {} and '{}' {}. If "
          "the file is wrong, correct it with --units COLUMN=UNIT",
          table_->origin, meaning, first.name, unit_or_none(first), column.name,
          unit_or_none(column)));
    }
    field.factor = *factor;
  }
  return first.unit;
}

void PointDecoder::take_sky(const Names& names) {
  sky_ = take(names, names.size() > 2 ? 3 : 2, "sky coordinates");
  bool lacks_unit = false;
  for (Field& angle : std::span(sky_).first(2)) {
    Column& column = columns_[angle.column];
    lacks_unit |= column.unit.empty();
    if (column.unit.empty()) column.unit = angle_in_name(column.name);
    const std::optional<double> degrees = degrees_in(column.unit);
    if (!degrees) {
      throw UsageError(fmt::format(
          "{0}: '{1}' is in '{2}', which is no known unit of angle. Give one, as in --units "
          "{1}=deg, or rad or hourangle",
          table_->origin, column.name, column.unit));
    }
    angle.factor = *degrees;
  }
  describe("directions", std::span(sky_).first(2));
  if (lacks_unit) description_ += " (assumed, since the table doesn't say: see --units)";
  if (!is_on_sky()) take_distance(sky_[2]);
}

void PointDecoder::take_distance(Field& distance) {
  const Column& column = columns_[distance.column];
  if (const std::optional<double> degrees = degrees_in(column.unit)) {
    has_parallax_ = true;
    distance.factor = *degrees * kArcsecondsPerDegree;
    units_.length = "pc";
    return describe("distances in pc, as 1 / parallax,", {&distance, 1});
  }
  const std::optional<Unit> unit = parse_unit(column.unit);
  const bool is_length = unit && unit->is_length();
  // Without a unit, it may as well be a redshift, a velocity or a modulus.
  if ((is_named_parallax(column.name) && !is_length) || is_logarithmic(column.unit) ||
      (column.unit.empty() && !is_named_distance(column.name))) {
    throw UsageError(fmt::format(
        "{0}: '{1}' {2}, and does not seem to be a distance. Say what it is with --units: "
        "{1}=mas for a parallax, or {1}=pc for a distance. Convert a redshift first",
        table_->origin, column.name, unit_or_none(column)));
  }
  units_.length = column.unit;
  describe("distances", {&distance, 1});
}

void PointDecoder::take_weight(const std::string& name) {
  common_weight_ = constant_instead_of_column(*table_, name);
  if (common_weight_) {
    if (!std::isfinite(*common_weight_)) throw UsageError("a weight must be finite, not " + name);
    description_ += fmt::format("; all weights {}", *common_weight_);
  } else {
    weight_ = take({name}, 1, "a weight");
    describe("weights", weight_);
  }
}

/// The header's kinds are ranges of rows. In a flat table, another program may have sorted those.
void PointDecoder::take_kind() {
  const TableReader& table = *table_;
  if (table.header.kinds.size() > 1 && table.kind_tables.empty() &&
      find_column(columns_, hdf5::kTypeColumn)) {
    kind_ = take({hdf5::kTypeColumn}, 1, "a kind of particle");
  }
}

void PointDecoder::take_dynamics(ColumnChoice chosen) {
  const bool is_velocity_named = !chosen.velocity.empty(), is_mass_named = !chosen.mass.empty();
  if (dynamics_ == Dynamics::masses) chosen.velocity = {as_constant(*table_, "0")};
  doubts_ = choose_dynamics(*table_, chosen, /*may_doubt=*/dynamics_ != Dynamics::read);
  if (dynamics_ == Dynamics::read) take_kind();
  // A column may have a usual name and hold something else, such as one radial `velocity`.
  const auto fails = [&](auto take_them, Fields& fields, bool is_named) {
    const TableReader::Wanted before = wanted_;
    try {
      (this->*take_them)(chosen);
    } catch (const UsageError&) {
      if (dynamics_ != Dynamics::or_nan || is_named) throw;
      fields.clear();
      wanted_ = before;
      return true;
    }
    return false;
  };
  if (dynamics_ != Dynamics::masses &&
      fails(&PointDecoder::take_velocity, velocity_, is_velocity_named))
    doubts_.velocity = true;
  if (fails(&PointDecoder::take_mass, mass_, is_mass_named)) doubts_.mass = true;
}

void PointDecoder::take_velocity(const ColumnChoice& chosen) {
  if (chosen.velocity.size() == 1 && constant_instead_of_column(*table_, chosen.velocity[0]) == 0) {
    description_ +=
        doubts_.velocity ? "; velocities unknown (see --velocity)" : "; all velocities 0";
  } else {
    velocity_ = take(chosen.velocity, 3, "a velocity", is_in_plane());
    units_.velocity = unify(velocity_, "a velocity");
    describe("velocities", velocity_);
  }
}

void PointDecoder::take_mass(const ColumnChoice& chosen) {
  if (const std::optional<double> mass = constant_instead_of_column(*table_, chosen.mass)) {
    if (!(*mass >= 0) || std::isinf(*mass)) {
      throw UsageError(fmt::format("--mass must be finite and not below 0, not {}", *mass));
    }
    common_mass_ = *mass;
    description_ +=
        doubts_.mass ? "; masses unknown (see --mass)" : fmt::format("; all masses {}", *mass);
  } else {
    mass_ = take({chosen.mass}, 1, "a mass");
    units_.mass = columns_[mass_[0].column].unit;
    describe("masses", mass_);
  }
}

void PointDecoder::describe(std::string_view meaning, std::span<const Field> fields) {
  Names parts;
  for (const Field& field : fields) {
    if (&field != fields.data() && (&field - 1)->column == field.column) continue;
    const Column& column = columns_[field.column];
    parts.push_back(column.name.empty() ? "the rows" : column.name);
    if (!column.unit.empty()) parts.back() += fmt::format(" [{}]", column.unit);
  }
  description_ += fmt::format("{}{} from {}", description_.empty() ? "" : "; ", meaning,
                              fmt::join(parts, ", "));
}

void PointDecoder::convert_lengths_to(const std::string& unit) {
  const std::optional<double> factor = conversion_factor(units_.length, unit);
  if (!factor) {
    throw UsageError(
        fmt::format("{}: its lengths are in '{}', which can't be converted to '{}'. If a file is "
                    "wrong, correct "
                    "it with --units or --reference-units COLUMN=UNIT",
                    table_->origin, units_.length, unit));
  }
  for (Field& field : position_) field.factor *= *factor;
  if (sky_.size() == 3) sky_[2].factor *= has_parallax_ ? 1 / *factor : *factor;
  if (*factor != 1) description_ += fmt::format("; lengths converted to {}", unit);
  units_.length = unit;
}

std::vector<std::size_t> PointDecoder::columns_of(Role role) const {
  const Fields& fields = role == Role::velocity ? velocity_
                         : role == Role::mass   ? mass_
                         : sky_.empty()         ? position_
                                                : sky_;
  std::vector<std::size_t> columns;
  for (const Field& field : fields) {
    if (columns.empty() || columns.back() != field.column) columns.push_back(field.column);
  }
  return columns;
}

bool PointDecoder::has_corrected_units() const {
  for (const Role role : {Role::position, Role::velocity, Role::mass}) {
    for (const std::size_t index : columns_of(role)) {
      if (conversion_factor(table_->columns[index].unit, columns_[index].unit) != 1) return true;
    }
  }
  return false;
}

bool PointDecoder::has_lost_unit(Quantity quantity) const {
  const TableHeader& header = table_->header;
  const Fields& fields = quantity == kOfLength ? position_
                         : quantity == kOfMass ? mass_
                                               : velocity_;
  if (fields.empty() || (quantity == kOfVelocity && header.has_root_of_a())) return false;
  if (!header.units_of_constant) return false;
  const std::string& unit = (*header.units_of_constant)[quantity];
  return !unit.empty() && !is_code_unit(unit) &&
         is_bare(table_->columns[fields[0].column], quantity);
}

/// `--units` corrects the name of a unit, and converts nothing. So the table's own name counts,
/// unless the user says that the header is right, or the table has lost its units, or its name is
/// not understood.
double PointDecoder::factor_from_header(Quantity quantity, const Field& field) const {
  if (!table_->header.units_of_constant) return 1;
  const std::string& unit = (*table_->header.units_of_constant)[quantity];
  if (unit.empty()) return 1;
  const bool is_lost = has_lost_unit(kOfLength) || has_lost_unit(quantity);
  const Column& column = (is_lost ? columns_ : table_->columns)[field.column];
  if (is_lost && !is_code_unit(unit) && column.unit.empty()) {
    throw UsageError(fmt::format(
        "{0}: its header's box, softening or time is in terms of '{1}', but '{2}' has lost its "
        "unit, and may have been converted. Say what it is in, as in --units '{2}={1}'. astropy "
        "saves units in HDF5 only with serialize_meta=True, and an h in FITS only from a QTable",
        table_->origin, unit, column.name));
  }
  const std::string& given = columns_[field.column].unit;
  if (!may_have_been_converted(column.unit, unit) || conversion_factor(unit, given) == 1) return 1;
  const bool is_understood = parse_unit(column.unit).has_value();
  if (const auto factor = conversion_factor(unit, is_understood ? column.unit : given))
    return *factor;
  if (!is_understood && parse_unit(unit) && !parse_unit(given)) {
    throw UsageError(fmt::format(
        "{0}: its header's box, softening or time is in terms of '{1}', which can't be converted "
        "to the '{2}' of '{3}', since that is no known unit. Say what the column is in, as in "
        "--units '{3}={1}'",
        table_->origin, unit, given, column.name));
  }
  throw UsageError(fmt::format(
      "{0}: its header's box, softening or time is in terms of '{1}', which can't be converted to "
      "the '{2}' of '{3}'. If the column is in fact in '{1}', give --units '{3}={1}'. "
      "Otherwise take the header away (EPOCHARR), and give any box with --box",
      table_->origin, unit, column.unit, column.name));
}

std::optional<Position> PointDecoder::box() const {
  std::optional<Position> box = position_.empty() ? std::nullopt : table_->header.box;
  for (std::size_t axis = 0; box && axis < position_.size(); ++axis)
    (*box)[axis] *= factor_from_header(kOfLength, position_[axis]) * position_[axis].factor;
  return box;
}

void PointDecoder::check_may_be_in_box(const Column& column) const {
  const auto& of_header = table_->header.units_of_constant;
  const std::optional<Unit> unit = parse_unit(column.unit);
  if (unit && of_header && conversion_factor((*of_header)[kOfLength], column.unit)) return;
  const auto is_rival = [](const Column& other) {
    return is_named_position(other.name) && !is_named_motion(other.name) &&
           (is_vector(other) || other.name == "x" || other.name == "X");
  };
  // An unusual name is taken for that of the positions only if no other column's is.
  const bool may_by_name =
      !is_named_motion(column.name) &&
      (may_be_named_position(column.name) || std::ranges::none_of(columns_, is_rival));
  if (unit ? unit->is_length() || unit->dimension == Dimension{} : may_by_name) return;
  throw UsageError(fmt::format(
      "{}: its header has a box, but '{}' does not seem to hold positions. Give --open, "
      "or a box with --box",
      table_->origin, column.name));
}

std::optional<Position> PointDecoder::sure_box() const {
  const TableHeader& header = table_->header;
  if (!header.box && !header.box_doubt.empty() && !is_on_sky()) {
    throw UsageError(fmt::format("{}: {}. Give the box with --box, or give --open", table_->origin,
                                 header.box_doubt));
  }
  const auto [x, y, z] = header.box.value_or(Position{});
  if (is_in_plane() && (x != y || y != z)) {
    throw UsageError(table_->origin +
                     ": its box is no cube, and the plane may lie along any two of its sides. Give "
                     "those with --box, or give --open");
  }
  const std::optional<Position> lengths = box();
  if (!lengths) return lengths;
  const bool has_unit = header.units_of_constant && !(*header.units_of_constant)[kOfLength].empty();
  const Column& first = table_->columns[position_[0].column];
  for (const Field& field : position_) {
    check_may_be_in_box(columns_[field.column]);
    const Column& own = table_->columns[field.column];
    if (has_unit || field.factor == position_[0].factor || own.unit == first.unit) continue;
    throw UsageError(fmt::format(
        "{}: its box has no unit, and '{}' and '{}' differ in theirs. Give --box or --open",
        table_->origin, first.name, own.name));
  }
  return lengths;
}

Space PointDecoder::space() const {
  if (space_) return *space_;
  const std::optional<Position> lengths = sure_box();
  return lengths ? Space(*lengths) : Space();
}

TableHeader PointDecoder::converted_header() const {
  TableHeader header = table_->header;
  if (position_.empty()) return header;
  const auto convert = [&](double& value, int power_of_length, int power_of_velocity) {
    if (value == 0) return;
    value *= std::pow(factor_from_header(kOfLength, position_[0]), power_of_length);
    if (power_of_velocity != 0 && !velocity_.empty())
      value *= std::pow(factor_from_header(kOfVelocity, velocity_[0]), power_of_velocity);
  };
  header.box = box();
  if (header.time) convert(*header.time, 1, -1);
  if (header.cosmology) convert(header.cosmology->hubble_constant, -1, 1);
  for (ParticleKind& kind : header.kinds) {
    convert(kind.softening, 1, 0);
    convert(kind.max_physical_softening, 1, 0);
  }
  if (header.run) convert(header.run->softening, 1, 0);
  if (header.link) convert(*header.link, 1, 0);
  return header;
}

void PointDecoder::scale_velocities(double factor) {
  for (Field& field : velocity_) field.factor *= factor;
}

}  // namespace epocharray::trees
