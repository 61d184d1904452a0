#include "trees/mesh/power_table.h"

#include <fmt/format.h>

#include <fstream>
#include <numbers>
#include <regex>

#include "dataflow/tables/numbers.h"
#include "dataflow/tables/units.h"
#include "trees/dataflow.h"

namespace epocharray::trees::mesh {
namespace {

using Row = PowerTable::Row;

constexpr std::uint64_t kMostRows = 100'000;
constexpr std::size_t kHeadingBytes = 2048;
/// A power of 0 counts as this, which has a logarithm.
constexpr double kLeastPower = 1e-300;
constexpr char kWanted[] = "two columns: k in h/Mpc, and the linear P(k) at z = 0 in (Mpc/h)^3";

[[noreturn]] void refuse(const std::string& origin, const std::string& fault) {
  throw UsageError(fmt::format("{}: {}. A spectrum has {}", origin, fault, kWanted));
}

void check_rows(const std::vector<Row>& rows, const std::string& origin) {
  if (rows.size() < 2) refuse(origin, "it has fewer than two rows");
  const bool ascends = rows[0][0] < rows[1][0];
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const auto [k, power] = rows[i];
    const std::string row = fmt::format("row {} has k = {} and P = {}", i, k, power);
    if (!std::isfinite(k) || !std::isfinite(power)) refuse(origin, row);
    if (k < 0 || power < 0) refuse(origin, row + ", which may be logarithms");
    if (i > 0 && !(ascends ? rows[i - 1][0] < k : rows[i - 1][0] > k)) {
      refuse(origin, fmt::format("{}, but the row before has k = {}. The k must be in order, and "
                                 "of one redshift",
                                 row, rows[i - 1][0]));
    }
  }
}

/// One number of each row.
struct Number {
  std::uint64_t offset;
  double (*load)(const std::byte*);
};

/// The columns that are named as k and P are, if each name fits just one. Otherwise all.
std::vector<std::size_t> chosen_columns(const Columns& columns) {
  const auto named = [&](const char* pattern) {
    const std::regex name(pattern, std::regex::icase);
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index < columns.size(); ++index) {
      if (std::regex_search(columns[index].name, name)) indices.push_back(index);
    }
    return indices;
  };
  const auto k = named(R"(^kh?(\b|_))"), power = named(R"(^(p|pk|power)(\b|_))");
  return k.size() == 1 && power.size() == 1 ? std::vector{k[0], power[0]} : named("");
}

std::vector<Number> numbers_of(const TableReader& table) {
  std::vector<Number> numbers;
  for (const std::size_t index : chosen_columns(table.columns)) {
    const Column& column = table.columns[index];
    if (column.is_padding()) continue;
    if (const auto text = table.first_text.find(column.name); text != table.first_text.end())
      throw UsageError(fmt::format("{} has no number in column '{}'", text->second, column.name));
    const auto load = for_number_type(column.type, []<class Type>(Type) {
      return +[](const std::byte* from) { return static_cast<double>(Type::load(from)); };
    });
    if (load == nullptr) refuse(table.origin, fmt::format("'{}' holds no numbers", column.name));
    for (std::uint64_t at = 0; at < column.bytes(); at += column.element_bytes())
      numbers.push_back({offset_of(table.columns, index) + at, load});
  }
  if (numbers.size() != 2) {
    refuse(table.origin,
           fmt::format("it has {} numbers in a row, and may be of transfer functions, of several "
                       "redshifts, or transposed",
                       numbers.size()));
  }
  return numbers;
}

/// What the columns' names and units, and the text above the rows, say against the table.
std::string fault_in_heading(const TableReader& table) {
  std::string text(table.files.empty() ? 0 : kHeadingBytes, '\0');
  if (!text.empty()) std::ifstream(*table.files.begin()).read(text.data(), kHeadingBytes);
  for (const Column& column : table.columns)
    text += fmt::format("\n{} [{}]", column.name, column.unit);
  std::smatch found;
  const auto has = [&](const char* pattern) {
    return std::regex_search(text, found, std::regex(pattern, std::regex::icase));
  };
  if (has(R"(\b(?:z|redshift) *= *(\d+\.?\d*(?:e[-+]?\d+)?))") &&
      std::strtod(found.str(1).c_str(), nullptr) != 0)
    return fmt::format("its heading says '{}'", found.str());
  if (has(R"([[(] *(1 */ *Mpc|Mpc *(\^|\*\*)? *(3|-1)|h */ *kpc|1 */ *kpc) *[\])])"))
    return fmt::format("its heading has the unit {}", found.str());
  return "";
}

}  // namespace

PowerTable::PowerTable(std::vector<Row> rows, const std::string& origin) {
  check_rows(rows, origin);
  std::ranges::sort(rows);
  for (const auto& [k, power] : rows) {
    if (k > 0) knots_.push_back({std::log(k), std::log(std::max(power, kLeastPower))});
  }
  if (knots_.size() < 2) refuse(origin, "it has only one k above 0");
  const auto secant = [&](std::size_t i) {
    return (knots_[i + 1].log_power - knots_[i].log_power) /
           (knots_[i + 1].log_k - knots_[i].log_k);
  };
  for (std::size_t i = 0; i < knots_.size(); ++i) {
    const double left = secant(i == 0 ? 0 : i - 1), right = secant(std::min(i, knots_.size() - 2));
    knots_[i].slope = left * right > 0 ? 2 * left * right / (left + right) : 0;
  }
}

double PowerTable::at(double k) const {
  const double log_k = std::log(k);
  const auto high =
      std::ranges::upper_bound(knots_.begin() + 1, knots_.end() - 1, log_k, {}, &Knot::log_k);
  const Knot& low = high[-1];
  const double width = high->log_k - low.log_k, rise = high->log_power - low.log_power;
  const double t = std::clamp((log_k - low.log_k) / width, 0.0, 1.0);
  const double bend = (1 - t) * (low.slope * width - rise) - t * (high->slope * width - rise);
  return std::exp(low.log_power + t * (rise + (1 - t) * bend));
}

double PowerTable::sigma_8() const {
  constexpr int kSteps = 1 << 14;
  constexpr double kRadius = 8, kLeastAngle = 1e-2;
  const double step = (knots_.back().log_k - knots_.front().log_k) / kSteps;
  double sum = 0;
  for (int i = 0; i < kSteps; ++i) {
    const double k = std::exp(knots_.front().log_k + (i + 0.5) * step), x = k * kRadius;
    const double window = x < kLeastAngle ? 1 : 3 * (std::sin(x) - x * std::cos(x)) / (x * x * x);
    sum += k * k * k * at(k) * window * window;
  }
  return std::sqrt(sum * step / 2) / std::numbers::pi;
}

std::vector<Row> read_power_rows(Job& job, const TableReader& table) {
  const std::vector<Number> numbers = numbers_of(table);
  if (table.rows > kMostRows)
    refuse(table.origin, fmt::format("it has {} rows, and may have {}", table.rows, kMostRows));
  const Results results = job.phase("read the spectrum", [&](Phase& phase) {
    phase.for_each(1, [&](std::uint64_t) {
      const std::uint64_t bytes = row_bytes(table.columns);
      std::vector<std::byte> stored(table.rows * bytes);
      if (!stored.empty()) table.read_all(0, stored);
      std::vector<double> values;
      for (std::size_t row = 0; row < stored.size(); row += bytes) {
        for (const Number& number : numbers)
          values.push_back(number.load(&stored[row + number.offset]));
      }
      const std::string fault = fault_in_heading(table);
      phase.gather_bytes("rows", 0, std::as_bytes(std::span(values)));
      phase.gather_bytes("fault", 0, std::as_bytes(std::span(fault)));
    });
    table.check_unchanged();
  });
  if (const std::string fault = results.gathered_bytes("fault"); !fault.empty())
    refuse(table.origin, fault);
  return results.gathered<Row>("rows");
}

}  // namespace epocharray::trees::mesh
