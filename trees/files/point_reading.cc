// The part of PointDecoder that reads rows, and says what is wrong with one.
#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <numbers>

#include "trees/files/point_decoder.h"
#include "trees/remainders.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kBytesPerRead = 1 << 20;
constexpr double kDegree = std::numbers::pi / 180;
/// A pole in float32 radians is 2.5e-6 degrees beyond 90.
constexpr double kAngleSlack = 1 + 1e-7;

/// Few places, since text and compressed files are decoded in large pieces.
constexpr std::uint64_t kSampledPlaces = 16;
constexpr std::uint64_t kRowsPerPlace = 64;
/// If the largest mass of the sample is between these, the masses fit float32 without scaling.
constexpr double kLeastPlainMass = 1e-25, kMostPlainMass = 1e28;
/// Otherwise the largest mass is scaled as near to the square of the points' extent as these limits
/// allow. Forces without G are then near 1.
constexpr double kLeastScaledMass = 1e-15, kMostScaledMass = 1e24;

/// These return what is wrong with a number, or null.
const char* check_coordinate(double x) {
  return std::abs(x) <= kMaxCoordinate ? nullptr : "is not within 1e150 of 0";
}

const char* check_sky(std::size_t index, double value, bool is_parallax) {
  if (index == 0) {  // A field that crosses 0 may go on beyond 360. But 999 marks a missing value.
    return value >= -360 * kAngleSlack && value <= 720
               ? nullptr
               : "is not within 360 degrees of the range from 0 to 360 (see --units)";
  }
  if (index == 1)
    return std::abs(value) <= 90 * kAngleSlack
               ? nullptr
               : "is not within 90 degrees of the equator (see --units)";
  if (is_parallax) return value >= 1 / kMaxCoordinate ? nullptr : "gives no distance as a parallax";
  return value < 0 ? "is a distance below 0" : check_coordinate(value);
}

const char* check_velocity(double v) {
  return std::isfinite(float(v)) ? nullptr : "is beyond float32";
}

/// A mass that float32 would round to 0, or to a few digits, must not pass for a good one.
const char* check_mass(double scaled) {
  if (scaled < 0) return "is a mass below 0";
  return scaled == 0 || std::isnormal(float(scaled)) ? nullptr
                                                     : "is beyond float32 beside the other masses";
}

const char* check_weight(double weight) {
  return std::isfinite(weight) ? nullptr : "is not finite";
}

}  // namespace

double PointDecoder::Field::in(const std::byte* row) const {
  const double number = convert(row + offset);
  const bool is_masked = mask != nullptr && mask(row + mask_offset) != 0;
  return number == null || is_masked ? NAN : number * factor;
}

void PointDecoder::read(std::uint64_t first_row, std::span<Point> points) const {
  const std::uint64_t bytes = row_bytes(table_->columns);
  const std::uint64_t step = ceil_div(kBytesPerRead, bytes);
  std::vector<std::byte> rows;
  for (std::uint64_t done = 0; done < points.size(); done += step) {
    const auto part = points.subspan(done, std::min(step, points.size() - done));
    rows.resize(part.size() * bytes);
    table_->read(wanted_, first_row + done, rows);
    decode(first_row + done, rows, part);
  }
}

void PointDecoder::pick(std::span<const std::uint64_t> picked, std::span<Point> points) const {
  const std::uint64_t bytes = row_bytes(table_->columns);
  const std::uint64_t step = ceil_div(kBytesPerRead, bytes);
  std::vector<std::byte> rows;
  for (std::uint64_t done = 0; done < picked.size(); done += step) {
    const auto part = picked.subspan(done, std::min(step, picked.size() - done));
    rows.resize(part.size() * bytes);
    table_->pick(wanted_, part, rows);
    for (std::size_t i = 0; i < part.size(); ++i) {
      decode(part[i], std::span(rows).subspan(i * bytes), points.subspan(done + i, 1));
    }
  }
}

PointOrigin PointDecoder::origin() const {
  return {.name = table_->origin,
          .check_unchanged = [this] { table_->check_unchanged(); },
          .pick = std::bind_front(&PointDecoder::pick, this),
          .first_cluster = first_cluster_};
}

/// Impossible sky coordinates become NaN, so that the row is refused.
Position PointDecoder::position_in(const std::byte* row) const {
  if (sky_.empty())
    return {position_[0].in(row), position_[1].in(row), is_in_plane() ? 0 : position_[2].in(row)};
  std::array<double, 3> sky{0, 0, 1};
  for (std::size_t i = 0; i < sky_.size(); ++i) {
    sky[i] = sky_[i].in(row);
    if (check_sky(i, sky[i], has_parallax_) != nullptr) return {NAN, NAN, NAN};
  }
  const double ra = sky[0] * kDegree, dec = sky[1] * kDegree;
  const double distance = has_parallax_ ? 1 / sky[2] : sky[2], in_plane = distance * std::cos(dec);
  return {in_plane * std::cos(ra), in_plane * std::sin(ra), distance * std::sin(dec)};
}

double PointDecoder::mass_in(const std::byte* row) const {
  return mass_.empty() ? common_mass_ : mass_[0].in(row);
}

void PointDecoder::check_kind(std::uint64_t number, const std::byte* row) const {
  for (const ParticleKind& kind : table_->header.kinds) {
    if (number - kind.first_row >= kind.rows || kind_[0].in(row) == kind.type) continue;
    throw UsageError(fmt::format(
        "{}: its header says that row {} has PartType {}, but it has {}. Sort the rows by PartType",
        table_->origin, number, kind.type, kind_[0].in(row)));
  }
}

// One field such as "?" makes text of a whole column of numbers.
void PointDecoder::check_is_no_coordinate(std::size_t text, std::uint64_t number,
                                          const std::byte* row) const {
  const std::string_view value(reinterpret_cast<const char*>(row + offset_of(columns_, text)),
                               columns_[text].element_bytes());
  const std::size_t digit = value.find_first_of("0123456789");
  if (digit == std::string_view::npos || digit != value.find_first_not_of(" +-.")) return;
  throw UsageError(fmt::format(
      "{}: '{}' is text, but has a number in row {}, so it may be a third coordinate. If the "
      "points "
      "lie in a plane, name their columns with --position. If not, write NA for what is no number",
      table_->origin, columns_[text].name, number));
}

void PointDecoder::decode(std::uint64_t first_row, std::span<const std::byte> rows,
                          std::span<Point> points) const {
  const std::uint64_t bytes = row_bytes(table_->columns);
  const double per_mass = 1 / mass_scale_;
  const bool needs_dynamics =
      dynamics_ == Dynamics::if_clear ? !on_skipped_ : dynamics_ != Dynamics::or_nan;
  const Doubts unknown = dynamics_ == Dynamics::or_nan ? doubts_ : Doubts();
  for (std::size_t i = 0; i < points.size(); ++i) {
    const std::byte* row = &rows[i * bytes];
    if (!kind_.empty()) check_kind(first_row + i, row);
    for (const std::size_t text : text_beside_plane_)
      check_is_no_coordinate(text, first_row + i, row);
    const double mass = mass_in(row) * per_mass;
    Point& point = points[i];
    bool is_good = true;
    const auto or_nan = [&](double value, const char* wrong) {
      is_good &= wrong == nullptr || !needs_dynamics;
      return wrong == nullptr ? float(value) : NAN;
    };
    point = {.id = first_row + i, .position = position_in(row)};
    point.mass = or_nan(mass, check_mass(mass));
    Velocity64 velocity{};
    for (std::size_t axis = 0; axis < velocity_.size(); ++axis) {
      velocity[axis] = velocity_[axis].in(row);
      point.velocity[axis] = or_nan(velocity[axis], check_velocity(velocity[axis]));
    }
    if (unknown.mass) point.mass = NAN;
    if (unknown.velocity) point.velocity.fill(NAN);
    point.user = std::bit_cast<std::uint64_t>(common_weight_.value_or(0));
    for (const Field& field : weight_) {
      point.user = std::bit_cast<std::uint64_t>(field.in(row));
      is_good &= check_weight(field.in(row)) == nullptr;
    }
    if (keeps_remainders_) set_velocity64(point, velocity);
    if (!is_good) point.position[0] = NAN;
  }
}

std::string PointDecoder::fault_of(std::uint64_t number) const {
  std::vector<std::byte> row(row_bytes(columns_));
  table_->read(wanted_, number, row);
  std::string fault;
  const auto check = [&](const Field& field, const char* wrong) {
    if (wrong == nullptr || !fault.empty()) return;
    const double stored = field.convert(&row[field.offset]);
    const std::string& name = columns_[field.column].name;
    const std::string place = name.empty() ? "" : fmt::format(" in '{}'", name);
    fault =
        std::isnan(stored) ? fmt::format("has no value{} (NaN, masked or blank)", place)
        : std::isnan(field.in(row.data()))
            ? fmt::format("has {}{}, which is masked or stands for a missing value", stored, place)
            : fmt::format("has {}{}, which {}", stored, place, wrong);
  };
  for (const Field& field : position_) check(field, check_coordinate(field.in(row.data())));
  for (std::size_t i = 0; i < sky_.size(); ++i)
    check(sky_[i], check_sky(i, sky_[i].in(row.data()), has_parallax_));
  for (const Field& field : velocity_) check(field, check_velocity(field.in(row.data())));
  for (const Field& field : mass_) check(field, check_mass(field.in(row.data()) / mass_scale_));
  for (const Field& field : weight_) check(field, check_weight(field.in(row.data())));
  return fault;
}

double PointDecoder::find_mass_scale() const {
  const std::uint64_t count = std::min(kRowsPerPlace, table_->rows), bytes = row_bytes(columns_);
  std::vector<std::byte> rows(count * bytes);
  double largest = 0;
  Box box;
  for (std::uint64_t place = 0; place < kSampledPlaces && count > 0; ++place) {
    table_->read(wanted_, (table_->rows - count) * place / (kSampledPlaces - 1), rows);
    for (std::size_t at = 0; at < rows.size(); at += bytes) {
      const Position position = position_in(&rows[at]);
      if (!is_usable(position) || !std::isfinite(mass_in(&rows[at]))) continue;
      largest = std::max(largest, mass_in(&rows[at]));
      box.include(position);
    }
  }
  if (!std::isnormal(largest) || (largest >= kLeastPlainMass && largest <= kMostPlainMass))
    return 1;
  const double wanted = std::clamp(box.squared_diagonal(), kLeastScaledMass, kMostScaledMass);
  return std::ldexp(1.0, std::clamp(std::ilogb(largest) - std::ilogb(wanted), -1000, 1000));
}

void PointDecoder::fit_masses(Job& job) {
  const Results results = job.phase("look at the masses", [&](Phase& phase) {
    count_worker(job, phase);
    phase.for_each(1, [&](std::uint64_t) { phase.gather("scale", 0, find_mass_scale()); });
  });
  mass_scale_ = results.gathered<double>("scale").front();
  // Only the bits of gravity depend on the plan. For an array, this is the run's first phase.
  if (dynamics_ == Dynamics::read)
    first_cluster_ = table_->array.empty() ? table_->first_cluster : cluster_size_in(job, results);
}

double degrees_of_chord(double chord) { return 2 * std::asin(std::min(1.0, chord / 2)) / kDegree; }

}  // namespace epocharray::trees
