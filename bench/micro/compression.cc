// Measures the codec alone, on one core, on blocks of several kinds.
// journal/compression.md quotes it.
#include <fmt/format.h>

#include <cmath>
#include <cstring>
#include <functional>
#include <random>

#include "base/hash.h"
#include "base/settings.h"
#include "bench/measure/stopwatch.h"
#include "io/buffer_pool.h"
#include "io/disk.h"
#include "storage/codec/encoded_block.h"
#include "trees/generate.h"
#include "trees/memory_tree.h"

namespace epocharray {
namespace {

using trees::Point;

constexpr size_t kBlockBytes = kDefaultBlockBytes;
constexpr uint64_t kPoints = 8 << 20;
constexpr size_t kNumbers = 16 << 20;

struct Codec {
  const char* name;
  std::function<size_t(const std::byte* block, const Buffer& into)> compress;
  std::function<void(const Buffer& encoded, const Buffer& into)> expand;
};

Codec bit_planes() {
  return {"bit planes",
          [](const std::byte* block, const Buffer& into) { return compress(block, into).size(); },
          [](const Buffer& encoded, const Buffer& into) {
            EA_CHECK(expand(encoded.span(), into.span()));
          }};
}

Codec plain_copy() {
  return {"a copy",
          [](const std::byte* block, const Buffer& into) {
            std::memcpy(into.data(), block, kBlockBytes);
            return kBlockBytes;
          },
          [](const Buffer& encoded, const Buffer& into) {
            std::memcpy(into.data(), encoded.data(), kBlockBytes);
          }};
}

double microseconds_of(const std::function<void()>& work) {
  const bench::Stopwatch watch;
  work();
  return watch.seconds() * 1e6;
}

/// Each block comes from memory, as a frame of the cache does, and its encoded form stays in the
/// processor's cache.
template <class Record>
void measure(const char* name, const std::vector<Record>& records) {
  constexpr size_t kPerBlock = kBlockBytes / sizeof(Record);
  const size_t blocks = records.size() / kPerBlock - 1;
  const Buffer encoded(map_memory(kBlockBytes), kBlockBytes);
  const Buffer frame(map_memory(kBlockBytes), kBlockBytes);
  fmt::print("{}\n", name);
  for (const Codec& codec : {bit_planes(), plain_copy()}) {
    double sent_bytes = 0, stored_bytes = 0, compress_us = 0, expand_us = 0;
    for (size_t index = 0; index < blocks; ++index) {
      const auto* block = reinterpret_cast<const std::byte*>(&records[index * kPerBlock]);
      size_t bytes = 0;
      compress_us += microseconds_of([&] { bytes = codec.compress(block, encoded); });
      expand_us += microseconds_of([&] { codec.expand(encoded.first(bytes), frame); });
      EA_CHECK(std::memcmp(frame.data(), block, kBlockBytes) == 0);
      sent_bytes += static_cast<double>(bytes);
      stored_bytes += static_cast<double>(round_up_to_page(bytes));
    }
    const auto count = static_cast<double>(blocks);
    fmt::print("  {:12} {:.3f} sent, {:.3f} stored, {:5.1f} us to compress, {:5.1f} to expand\n",
               codec.name, sent_bytes / count / kBlockBytes, stored_bytes / count / kBlockBytes,
               compress_us / count, expand_us / count);
  }
}

void measure_points(std::mt19937_64& random) {
  std::vector<Point> points(kPoints);
  trees::Generator(trees::Distribution::clustered, kPoints, 1).fill(0, points);
  measure("points as loaded", points);

  trees::MemoryTree tree(points, {.leaf_points = 16});
  std::vector<Point> sorted(tree.points().begin(), tree.points().end());
  measure("sorted", sorted);

  std::lognormal_distribution<float> spread;
  for (Point& point : sorted) point.neighbourhood = {1e-4F * spread(random), uint32_t(random())};
  measure("sorted, with neighbours", sorted);
  for (Point& point : sorted) point.mass *= spread(random);
  measure("... and unequal masses", sorted);
  for (Point& point : sorted) point.user = random();
  measure("... and a random user's field", sorted);
}

template <class Number>
void measure_numbers(const char* name, const std::function<Number()>& draw) {
  std::vector<Number> numbers(kNumbers);
  std::ranges::generate(numbers, draw);
  measure(name, numbers);
}

}  // namespace
}  // namespace epocharray

int main() {
  using namespace epocharray;
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  measure_points(random);
  measure_numbers<uint64_t>("ids below a billion", [&] { return random() % 1'000'000'000; });
  measure_numbers<double>("a random walk", [&, x = 1e4]() mutable { return x += normal(random); });
  measure_numbers<double>("normal deviates", [&] { return normal(random); });
  measure_numbers<int32_t>("small numbers of either sign", [&] { return int(normal(random) * 9); });
  measure_numbers<uint64_t>("random bytes", std::ref(random));
}
