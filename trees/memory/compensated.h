// Sums and products that keep their rounding errors, and so have twice the digits of a float64
// (Ogita, Rump and Oishi 2005). A number is `high + low`, where `high` is the plain result.
//
// T is double, or a vector of them. The functions are static, because the kernels compile them for
// each instruction set.
#pragma once

namespace epocharray::trees {

/// Knuth's two-sum.
template <class T>
static inline void add_term(T& high, T& low, T term, T term_low = T{}) {
  const T sum = high + term, taken = sum - high;
  low += (high - (sum - taken)) + (term - taken) + term_low;
  high = sum;
}

/// Dekker's product: the halves of two factors multiply without rounding.
template <class T>
static inline void add_product(T& high, T& low, T a, T a_low, T b, T b_low = T{}) {
  constexpr double kSplitter = 0x1p27 + 1;
  const T a_big = a * kSplitter, a1 = a_big - (a_big - a), a2 = a - a1;
  const T b_big = b * kSplitter, b1 = b_big - (b_big - b), b2 = b - b1;
  const T product = a * b;
  const T error = a1 * b1 - product + a1 * b2 + a2 * b1 + a2 * b2;
  add_term(high, low, product, error + (a * b_low + a_low * b));
}

}  // namespace epocharray::trees
