// A linear power spectrum, from a table such as CAMB and CLASS write.
#pragma once

#include <array>

#include "dataflow/tables/table.h"

namespace epocharray::trees::mesh {

/// Between its rows, log P is a cubic in log k that never overshoots.
class PowerTable {
 public:
  using Row = std::array<double, 2>;  ///< k in h/Mpc, and P in (Mpc/h)^3.

  /// The rows may ascend or descend. Throws UsageError, starting with `origin`, if they are no
  /// spectrum.
  PowerTable(std::vector<Row> rows, const std::string& origin);

  double least_k() const { return std::exp(knots_.front().log_k); }
  double most_k() const { return std::exp(knots_.back().log_k); }
  /// `k` lies between those two.
  double at(double k) const;
  /// The rms contrast in spheres of 8 Mpc/h, from the waves that the table covers.
  double sigma_8() const;

 private:
  struct Knot {
    double log_k = 0, log_power = 0, slope = 0;
  };
  std::vector<Knot> knots_;
};

/// Collective. The rows of a table with two columns, or of those named k and P. Throws UsageError
/// if there are none such, or if its heading tells of other units, or of another redshift than 0.
std::vector<PowerTable::Row> read_power_rows(Job& job, const dataflow::TableReader& table);

}  // namespace epocharray::trees::mesh
