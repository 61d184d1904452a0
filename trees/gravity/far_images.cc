// The potential of a unit mass is a sum of Gaussians:
//   (r^2 + softening^2)^(-1/2) = 2 / sqrt(pi) x the integral of exp(-t^2 (r^2 + softening^2)) dt.
// A Gaussian is a product of three factors, one for each axis, and so is its sum over all images,
// or over the near ones. The far images are the difference of those two products. They add nothing
// at large t, so a few dozen values of t suffice. Each factor is a smooth function of one source
// and one target coordinate, which a small matrix gives in Chebyshev polynomials.
#include "trees/gravity/far_images.h"

#include <boost/math/quadrature/gauss.hpp>
#include <cmath>
#include <numbers>

#include "trees/gravity/operators.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

using std::numbers::pi;
constexpr int kSize = FarImages::kMaxDegree + 1;
using Row = std::array<double, kSize>;
using Matrix = std::array<Row, kSize>;

/// Coefficients of products of three Chebyshev polynomials, each of a degree below `size`.
struct Series {
  explicit Series(int size) : size(size), terms(size) {}
  int size;
  std::vector<Matrix> terms;
};

template <std::size_t kCount>
EA_INLINE inline void add_scaled(std::array<double, kCount>& sum, double factor,
                                 const std::array<double, kCount>& row) {
#pragma GCC unroll 24
  for (std::size_t i = 0; i < kCount; ++i) sum[i] += factor * row[i];
}

/// The moments of the masses in one of kSectors^3 equal parts of the box, about its centre. The far
/// images' field is so smooth that a few ranks serve there, where the whole box needs over twenty.
/// Lengths are in halves of the box's sides.
class Sector {
 public:
  static constexpr int kSectors = 6;

  /// `cell` lies at `offset` from the sector's centre, and has that `radius` along each axis.
  void add(const Multipole& cell, double mass, const Position& offset, const Position& radius) {
    const Derivatives along[3] = {derivatives(offset[0], -radius[0]),
                                  derivatives(offset[1], -radius[1]),
                                  derivatives(offset[2], -radius[2])};
    const int ranks = cell.radius > 0 ? kOrder : 1;
    Line lines[kOrder][kOrder] = {};  // Summed over the power of z, for each of x and y.
    unroll<0, terms_through(kOrder - 1)>([&](auto term) {
      constexpr Powers k = powers_at(term);
      if constexpr (k.rank() != 1) {
        const double moment = k.rank() == 0 ? 1 : cell.moments[std::max(term - kFirstMoment, 0)];
        add_scaled(lines[k.of[0]][k.of[1]], mass * moment, along[2][k.of[2]]);
      }
    });
    for (int j = 0; j < kRanks; ++j) {
      Line planes[kOrder] = {};
      for (int x = 0; x < ranks; ++x) {
        for (int y = 0; x + y < ranks; ++y) add_scaled(planes[x], along[1][y][j], lines[x][y]);
      }
      for (int i = 0; i + j < kRanks; ++i) {
        for (int x = 0; x < ranks; ++x) add_scaled(moments_[i][j], along[0][x][i], planes[x]);
      }
    }
  }

  /// Adds the sum over its masses of each product of Chebyshev polynomials.
  void add_to(Series& sums, const Position& centre) const {
    if (moments_[0][0][0] == 0) return;
    const Taylor along[3] = {taylor(centre[0]), taylor(centre[1]), taylor(centre[2])};
    for (int x = 0; x < kRanks; ++x) {
      Matrix plane{};
      for (int y = 0; x + y < kRanks; ++y) {
        Row line{};
        for (int z = 0; x + y + z < kRanks; ++z) add_scaled(line, moments_[x][y][z], along[2][z]);
        for (int j = y; j < sums.size; ++j) add_scaled(plane[j], along[1][y][j], line);
      }
      for (int i = x; i < sums.size; ++i) {
        for (int j = 0; i + j < sums.size; ++j)
          add_scaled(sums.terms[i][j], along[0][x][i], plane[j]);
      }
    }
  }

 private:
  static constexpr int kRanks = 10;
  using Line = std::array<double, kRanks>;
  using Derivatives = std::array<Line, kOrder>;
  using Taylor = std::array<Row, kRanks>;

  /// The coefficients of each (x + step t)^n, as a polynomial in t.
  static Derivatives derivatives(double x, double step) {
    Derivatives result{};
    result[0][0] = 1;
    for (int n = 1; n < kRanks; ++n) {
      result[0][n] = x * result[0][n - 1];
      for (int rank = 1; rank < kOrder; ++rank)
        result[rank][n] = x * result[rank][n - 1] + step * result[rank - 1][n - 1];
    }
    return result;
  }

  /// The Taylor series of each Chebyshev polynomial about `x`.
  static Taylor taylor(double x) {
    Taylor result{};
    result[0][0] = result[1][1] = 1;
    result[0][1] = x;
    for (int n = 2; n < kSize; ++n) {
      for (int rank = 0; rank < kRanks; ++rank) {
        const double lower = rank > 0 ? result[rank - 1][n - 1] : 0;
        result[rank][n] = 2 * (x * result[rank][n - 1] + lower) - result[rank][n - 2];
      }
    }
    return result;
  }

  Line moments_[kRanks][kRanks] = {};
};

/// The sum over the points of one kind of their masses times each product of polynomials.
class Moments {
 public:
  /// A cell whose radius is at most `largest_cell` is represented by its multipole.
  Moments(TreeReader& tree, const Kinds& kinds, int kind, const Units& units, const Position& scale,
          double largest_cell)
      : tree_(tree),
        kinds_(kinds),
        kind_(kind),
        units_(units),
        scale_(scale),
        largest_cell_(largest_cell),
        sectors_(power<3>(Sector::kSectors)) {
    add_nodes(0, 1);
  }

  Series sums(int size) const {
    constexpr int kSide = Sector::kSectors;
    Series sums(size);
    for (int i = 0; i < std::ssize(sectors_); ++i) {
      sectors_[i].add_to(
          sums, {centre_of(i / kSide / kSide), centre_of(i / kSide % kSide), centre_of(i % kSide)});
    }
    return sums;
  }

 private:
  static double centre_of(int sector) { return (2.0 * sector + 1) / Sector::kSectors - 1; }

  void add_nodes(std::uint64_t first, std::size_t count) {
    Node nodes[2];
    Part parts[2];
    read_parts(tree_, kind_, first, {nodes, count}, parts);
    for (std::size_t i = 0; i < count; ++i) {
      if (!is_small(parts[i].multipole)) tree_.request_contents(nodes[i]);
    }
    for (std::size_t i = 0; i < count; ++i) {
      if (is_small(parts[i].multipole)) {
        add(parts[i].multipole);
      } else if (nodes[i].is_leaf()) {
        add_leaf(nodes[i]);
      } else {
        add_nodes(nodes[i].children, 2);
      }
    }
  }

  void add_leaf(const Node& leaf) {
    std::vector<SourcePoint> sources;
    kinds_.select(tree_.read_sources(leaf), kind_, sources);
    std::vector<Point> points;
    for (const SourcePoint& source : sources) points.push_back(join(source, {}));
    add_halves(points);
  }

  void add_halves(std::span<const Point> points) {
    const std::size_t half =
        points.size() > kGroupPoints ? first_half(points.size()) : points.size() / 2;
    for (const auto part : {points.first(half), points.subspan(half)}) {
      const Multipole multipole = multipole_of(part);
      is_small(multipole) ? add(multipole) : add_halves(part);
    }
  }

  bool is_small(const Multipole& cell) const {
    return cell.mass == 0 || cell.radius * units_.length <= largest_cell_;
  }

  void add(const Multipole& cell) {
    if (cell.mass == 0) return;
    Position offset, radius;
    int index = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double x = cell.centre[axis] * units_.length * scale_[axis];
      const int sector = std::clamp<int>(x / 2 * Sector::kSectors, 0, Sector::kSectors - 1);
      index = index * Sector::kSectors + sector;
      offset[axis] = x - 1 - centre_of(sector);
      radius[axis] = cell.radius * units_.length * scale_[axis];
    }
    sectors_[index].add(cell, cell.mass * units_.mass, offset, radius);
  }

  TreeReader& tree_;
  const Kinds& kinds_;
  int kind_;
  const Units& units_;
  const Position& scale_;
  double largest_cell_;
  std::vector<Sector> sectors_;
};

/// exp(-t^2 x^2), summed over the images of x from -near to near.
double near_sum(double t, double x, double length, int near) {
  double sum = 0;
  for (int n = -near; n <= near; ++n) sum += std::exp(-power<2>(t * (x + n * length)));
  return sum;
}

/// The same over all images. Where that sum converges slowly, its Fourier series converges fast.
double whole_sum(double t, double x, double length) {
  if (t * length > 2) return near_sum(t, x, length, 3);
  double sum = 1;
  for (int k = 1; k <= 3; ++k) {
    sum += 2 * std::exp(-power<2>(pi * k / (t * length))) * std::cos(2 * pi * k * x / length);
  }
  return sum * std::sqrt(pi) / (t * length);
}

/// Interpolates even functions of the difference of two coordinates at the Chebyshev nodes.
class Interpolation {
 public:
  explicit Interpolation(int size) : size_(size) {
    for (int node = 0; node < size; ++node) {
      const double angle = pi * (node + 0.5) / size;
      nodes_[node] = std::cos(angle);
      for (int n = 0; n < size; ++n) weights_[node][n] = std::cos(n * angle) * (n ? 2 : 1) / size;
    }
  }

  Matrix of(double length, auto function) const {
    Matrix values, result{};
    for (int a = 0; a < size_; ++a) {
      for (int b = a, last = size_ - 1; a + b <= last; ++b) {
        values[a][b] = values[b][a] = values[last - a][last - b] = values[last - b][last - a] =
            function((nodes_[a] - nodes_[b]) * length / 2);
      }
    }
    for (int a = 0; a < size_; ++a) {
      Row row{};
      for (int b = 0; b < size_; ++b) add_scaled(row, values[a][b], weights_[b]);
      for (int n = 0; n < size_; ++n) add_scaled(result[n], weights_[a][n], row);
    }
    return result;
  }

 private:
  int size_;
  Row nodes_;
  Matrix weights_{};
};

/// Adds `weight` times `moments`, with one symmetric matrix applied along each axis. The matrices
/// couple only degrees of the same parity.
void add_product(const Matrix (&factors)[3], double weight, const Series& moments, Series& sum) {
  const int size = moments.size;
  for (int from_x = 0; from_x < size; ++from_x) {
    Matrix plane{};
    for (int from_y = 0; from_x + from_y < size; ++from_y) {
      Row line{};
      for (int z = 0; z < size; ++z)
        add_scaled(line, moments.terms[from_x][from_y][z], factors[2][z]);
      for (int y = from_y % 2; y < size; y += 2) add_scaled(plane[y], factors[1][from_y][y], line);
    }
    for (int x = from_x % 2; x < size; x += 2) {
      for (int y = 0; x + y < size; ++y) {
        add_scaled(sum.terms[x][y], weight * factors[0][from_x][x], plane[y]);
      }
    }
  }
}

/// Calls add(t, weight) for a quadrature from 0 to `end` or beyond. Its panels double in width.
void integrate(double first_panel, double end, auto add) {
  using Gauss = boost::math::quadrature::gauss<double, 10>;
  for (double low = 0, high = first_panel; low < end; low = high, high *= 2) {
    const double middle = (low + high) / 2, half = (high - low) / 2;
    for (std::size_t i = 0; i < Gauss::abscissa().size(); ++i) {
      for (const double side : {-half, half}) {
        add(middle + side * Gauss::abscissa()[i], half * Gauss::weights()[i]);
      }
    }
  }
}

void add_potential(const Series& moments, const Lattice& lattice, double softening,
                   Series& potential) {
  const Interpolation interpolation(moments.size);
  // For t below `first_panel`, the sum over all images equals the background. For t beyond `end`,
  // it equals the sum over the near images.
  const double first_panel = 0.6 / lattice.longest(), end = 8 * first_panel;
  double background = 0;
  integrate(first_panel, end, [&](double t, double weight) {
    weight *= 2 / std::sqrt(pi) * std::exp(-power<2>(t * softening));
    const auto add = [&](double sign, auto sum) {
      Matrix factors[3];
      for (int axis = 0; axis < 3; ++axis) {
        factors[axis] =
            interpolation.of(lattice.lengths[axis], [&](double x) { return sum(x, axis); });
      }
      add_product(factors, sign * weight, moments, potential);
    };
    add(-1, [&](double x, int a) { return near_sum(t, x, lattice.lengths[a], lattice.near[a]); });
    if (t < first_panel) return;
    add(1, [&](double x, int a) { return whole_sum(t, x, lattice.lengths[a]); });
    background += weight * power<3>(std::sqrt(pi) / t);
  });
  // The rest of the background's integral, by an exponential integral.
  const double x = power<2>(end * softening);
  background += pi / power<2>(end) * (std::exp(-x) + (x > 0 ? x * std::expint(-x) : 0));
  potential.terms[0][0][0] +=
      moments.terms[0][0][0] *
      (mean_softening_potential(lattice, softening) - background / lattice.volume());
}

}  // namespace

double mean_softening_potential(const Lattice& lattice, double softening) {
  if (softening == 0) return 0;
  double sum = 0;
  const double end = 1e4 / std::min(softening, std::ranges::min(lattice.lengths));
  integrate(1 / lattice.longest(), end, [&](double t, double weight) {
    for (const double length : lattice.lengths) weight *= std::erf(t * length / 2) / t;
    sum += weight * std::expm1(-power<2>(t * softening));
  });
  return 2 * pi * sum / lattice.volume();
}

FarImages::FarImages(TreeReader& tree, const Kinds& kinds, const Units& units,
                     const Lattice& lattice, const Softening& softening, double precision)
    : degree_(std::min(tuning::far_degree_for(precision), kMaxDegree)) {
  for (int axis = 0; axis < 3; ++axis) scale_[axis] = 2 / lattice.lengths[axis];
  const double largest_cell = tuning::far_cell_for(precision) * lattice.longest();
  Series potential(degree_ + 1);
  for (int kind = 0; kind < kinds.count(); ++kind) {
    const Moments moments(tree, kinds, kind, units, scale_, largest_cell);
    const double length = softening.kernel == Kernel::plummer ? softening.with_kind[kind] : 0;
    add_potential(moments.sums(degree_ + 1), lattice, length, potential);
  }
  auto& [rounded, exact] = coefficients_;
  for (int i = degree_; i >= 0; --i) {
    for (int j = degree_ - i; j >= 0; --j) {
      for (int k = degree_ - i - j; k >= 0; --k) exact.push_back(potential.terms[i][j][k]);
    }
  }
  rounded.assign(exact.begin(), exact.end());
}

}  // namespace epocharray::trees::gravity
