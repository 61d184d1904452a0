#include "bench/job/points.h"

#include <bit>

#include "dataflow/passes/integers.h"

namespace epocharray::bench {
namespace {

struct FrozenDigest {
  std::uint64_t points;
  std::uint64_t digest;
};

/// For the default seed. Those of more than 250 million points are from the cluster runs in
/// journal/scaling/results.jsonl, and the others from 973ad02. Never change one.
constexpr std::uint64_t kFrozenSeed = 1;
constexpr FrozenDigest kFrozenDigests[] = {
    {3'774'873, 0xb817d0e3d213de5f},   // The tests.
    {7'549'747, 0x08effc64d26bbe4d},   // The demo.
    {15'099'494, 0x645ec56726613e36},  // A quarter of the default size.
    {30'198'988, 0x8004a831d720a55a},    {60'397'977, 0x20854dae776534d5},  // The default size.
    {288'000'000, 0x47d0230b91c035ad},   {906'400'000, 0x99c164b7bd674997},
    {937'500'000, 0x5e1ea25ef3c37c48},   {1'152'000'000, 0x401c1fdc7290c70d},
    {3'528'000'000, 0x0504beec441d30f3}, {3'564'000'000, 0x7e1eee3c22765924},
    {3'600'000'000, 0x75986f41bb9438e6}, {45'320'000'000, 0xba2a1393a00041f5}};

/// About log-normal, with a mean of 1 and a spread of a factor e. It uses no function of the maths
/// library, so it is the same on every machine.
double mass_factor(std::uint64_t bits) {
  constexpr double kMean = 6561.0 / 256 * 1.5;  // Of the two factors below.
  const double fraction = static_cast<double>(bits >> 32) * 0x1p-32;
  return (1 << std::popcount(bits & 0xff)) * (1 + fraction) / kMean;
}

}  // namespace

JobPoints::JobPoints(std::uint64_t count, std::uint64_t seed, bool unkind)
    : generator_(trees::Distribution::clustered, count, seed), seed_(seed), unkind_(unkind) {}

std::uint64_t JobPoints::user_of(std::uint64_t id) const {
  return unkind_ ? dataflow::mix(dataflow::mix(seed_) + id) : 0;
}

float JobPoints::mass_of(std::uint64_t id) const {
  const double factor = unkind_ ? mass_factor(dataflow::mix(user_of(id))) : 1;
  return static_cast<float>(factor / generator_.count());
}

void JobPoints::fill(std::uint64_t first_id, std::span<trees::Point> points) const {
  generator_.fill(first_id, points);
  if (!unkind_) return;
  for (trees::Point& point : points) {
    point.mass = mass_of(point.id);
    point.user = user_of(point.id);
  }
}

bool JobPoints::is_intact(const trees::Point& point) const {
  return point.mass == mass_of(point.id) && point.user == user_of(point.id);
}

std::optional<std::uint64_t> JobPoints::frozen_neighbour_digest() const {
  for (const auto& [points, digest] : kFrozenDigests) {
    if (seed_ == kFrozenSeed && points == generator_.count()) return digest;
  }
  return std::nullopt;
}

}  // namespace epocharray::bench
