#include "trees/mesh/growth.h"

#include <array>
#include <boost/numeric/odeint/integrate/integrate_n_steps.hpp>
#include <boost/numeric/odeint/stepper/runge_kutta4.hpp>

namespace epocharray::trees::mesh {
namespace {

constexpr double kEarliest = 1e-10;
constexpr std::size_t kSteps = 8192;

Growth unscaled_growth_at(const dataflow::Contents& contents, double scale_factor) {
  // Each factor is followed by its momentum, which is a^2 H / H0 times its rate.
  using State = std::array<double, 4>;
  const auto inertia = [&](double a) { return a * a * contents.hubble_ratio(a); };
  const auto derive = [&](const State& now, State& rate, double log_a) {
    const double a = std::exp(log_a), pull = 1.5 * contents.omega_matter * a / inertia(a);
    rate = {now[1] / inertia(a), pull * now[0], now[3] / inertia(a),
            pull * (now[2] - now[0] * now[0])};
  };
  // Meszaros's solution for matter and radiation.
  const double first = kEarliest + 2 * contents.omega_radiation / contents.omega_matter / 3;
  const double momentum = kEarliest * inertia(kEarliest);
  State state{first, momentum, -3 * first * first / 7, -6 * first * momentum / 7};
  namespace odeint = boost::numeric::odeint;
  odeint::integrate_n_steps(odeint::runge_kutta4<State>(), derive, state, std::log(kEarliest),
                            std::log(scale_factor / kEarliest) / kSteps, kSteps);
  return {state[0], state[1] / inertia(scale_factor), state[2], state[3] / inertia(scale_factor)};
}

}  // namespace

Growth growth_at(const dataflow::Contents& contents, double scale_factor) {
  const Growth then = unscaled_growth_at(contents, scale_factor);
  const double today = unscaled_growth_at(contents, 1).first;
  return {then.first / today, then.first_rate / today, then.second / (today * today),
          then.second_rate / (today * today)};
}

}  // namespace epocharray::trees::mesh
