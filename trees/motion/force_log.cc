#include "trees/motion/force_log.h"

#include <cstring>
#include <string>

#include "base/check.h"
#include "epocharray/errors.hpp"
#include "trees/motion/drift.h"
#include "trees/motion/kick.h"

namespace epocharray::trees {
namespace {

static_assert(kLogHeaderWords == 12 && std::endian::native == std::endian::little);

constexpr std::size_t kGroupPoints = 16, kReplayedAtOnce = 128;
constexpr int kWordBits = 64, kCountBits = 32, kPlaceBits = 32, kFloatBits = 32;
constexpr int kExponentBits = 8, kWidthBits = 5;
constexpr int kMostWide = (1 << kWidthBits) - 1;
constexpr int kFloatMantissaBits = 23, kFloatBias = 127, kDoubleMantissaBits = 52,
              kDoubleBias = 1023;
/// A float32 with a greater biased exponent could round up to infinity.
constexpr int kGreatestExponent = 253;

/// The unit is at most 2^-bits of the weakest acceleration. An error that is even within half a
/// unit on three axes has an rms of half a unit.
int kept_bits_for(double accuracy) {
  int bits = 1;
  for (double error = 0.25; error > kRoundingShareOfAccuracy * accuracy; error /= 2) {
    if (++bits > kFloatMantissaBits) break;
  }
  return bits;
}

/// The biased exponent of the largest component.
int exponent_of(const Acceleration& acceleration) {
  const auto size = [&](int axis) {
    return std::bit_cast<std::uint32_t>(acceleration[axis]) & INT32_MAX;
  };
  return static_cast<int>(std::max({size(0), size(1), size(2)}) >> kFloatMantissaBits);
}

double power_of_two(int exponent) {
  return std::bit_cast<double>(std::uint64_t(exponent + kDoubleBias) << kDoubleMantissaBits);
}

std::int32_t nearest_integer(double value) {
  constexpr double kWithoutFraction = 0x1.8p52;
  return static_cast<std::int32_t>(std::bit_cast<std::uint64_t>(value + kWithoutFraction));
}

class BitReader {
 public:
  explicit BitReader(std::span<const std::uint64_t> words) : words_(words) {}

  /// At most 32 bits.
  std::uint32_t get(int bits) {
    const std::uint64_t word = at_ / kWordBits, shift = at_ % kWordBits;
    EA_CHECK(word + 1 < words_.size());
    at_ += bits;
    const std::uint64_t both = words_[word] >> shift | words_[word + 1] << 1 << (63 - shift);
    return both & ((std::uint64_t{1} << bits) - 1);
  }

 private:
  std::span<const std::uint64_t> words_;
  std::uint64_t at_ = kLogHeaderWords * kWordBits;
};

void read_group(BitReader& bits, std::span<Acceleration> group) {
  const int exponent = static_cast<int>(bits.get(kExponentBits));
  if (exponent == 0) {
    for (Acceleration& acceleration : group) {
      for (float& part : acceleration) part = std::bit_cast<float>(bits.get(kFloatBits));
    }
    return;
  }
  const double unit = power_of_two(exponent - kFloatBias);
  const int wide = static_cast<int>(bits.get(kWidthBits));
  EA_CHECK(wide > 0);
  for (int axis = 0; axis < 3; ++axis) {
    const std::int64_t least = bits.get(wide) - (std::int64_t{1} << (wide - 1));
    const int width = static_cast<int>(bits.get(kWidthBits));
    for (Acceleration& acceleration : group) {
      acceleration[axis] = static_cast<float>(static_cast<double>(least + bits.get(width)) * unit);
    }
  }
}

}  // namespace

double usual_log_bytes(double accuracy) {
  constexpr double kBytesBeyondKeptBits = 0.8;
  return 3 * kept_bits_for(accuracy) / 8.0 + kBytesBeyondKeptBits;
}

ForceLogWriter::ForceLogWriter(const StepFactors& factors, double accuracy, std::uint64_t points)
    : header_{.version = ForceLogHeader::kVersion, .factors = factors},
      kept_bits_(kept_bits_for(accuracy)),
      words_(kLogHeaderWords) {
  const double bytes = (usual_log_bytes(accuracy) + 1) * static_cast<double>(points);
  words_.reserve(kLogHeaderWords + static_cast<std::size_t>(bytes) / sizeof(std::uint64_t));
}

/// `value` has no more than those bits, which are at most 32.
inline void ForceLogWriter::put(std::uint64_t value, int bits) {
  open_word_ |= value << open_bits_;
  open_bits_ += bits;
  if (open_bits_ < kWordBits) return;
  words_.push_back(open_word_);
  open_bits_ -= kWordBits;
  open_word_ = value >> (bits - open_bits_);
}

void ForceLogWriter::add(std::span<Acceleration> accelerations,
                         std::span<const std::uint32_t> places) {
  EA_CHECK(places.empty() || places.size() == accelerations.size());
  if (accelerations.empty()) return;
  header_.points += accelerations.size();
  header_.scattered_points += places.size();
  put(accelerations.size(), kCountBits);
  put(places.empty() ? 0 : 1, 1);
  for (const std::uint32_t place : places) put(place, kPlaceBits);
  for (std::size_t first = 0; first < accelerations.size(); first += kGroupPoints) {
    add_group(accelerations.subspan(first, std::min(kGroupPoints, accelerations.size() - first)));
  }
}

/// A group with a zero, with a number that is not finite, or with a very wide range stays exact.
void ForceLogWriter::add_group(std::span<Acceleration> group) {
  int weakest = INT32_MAX, strongest = 0;
  for (const Acceleration& acceleration : group) {
    weakest = std::min(weakest, exponent_of(acceleration));
    strongest = std::max(strongest, exponent_of(acceleration));
  }
  const int exponent = weakest - kept_bits_, wide = strongest - exponent + 3;
  if (exponent < 1 || strongest > kGreatestExponent || wide > kMostWide) {
    put(0, kExponentBits);
    for (const Acceleration& acceleration : group) {
      for (const float part : acceleration) put(std::bit_cast<std::uint32_t>(part), kFloatBits);
    }
    return;
  }
  put(exponent, kExponentBits);
  put(wide, kWidthBits);
  const double unit = power_of_two(exponent - kFloatBias);
  const double inverse = power_of_two(kFloatBias - exponent);
  for (int axis = 0; axis < 3; ++axis) {
    std::array<std::int32_t, kGroupPoints> multiples{};
    std::int32_t least = INT32_MAX, most = INT32_MIN;
    for (std::size_t i = 0; i < group.size(); ++i) {
      multiples[i] = nearest_integer(group[i][axis] * inverse);
      group[i][axis] = static_cast<float>(multiples[i] * unit);
      least = std::min(least, multiples[i]);
      most = std::max(most, multiples[i]);
    }
    const int width = std::bit_width(static_cast<std::uint32_t>(most - least));
    put(least + (std::int64_t{1} << (wide - 1)), wide);
    put(width, kWidthBits);
    for (std::size_t i = 0; i < group.size(); ++i) put(multiples[i] - least, width);
  }
}

/// The word of zeros at the end lets a reader always load two words.
std::span<const std::uint64_t> ForceLogWriter::finish() {
  words_.insert(words_.end(), {open_word_, 0});
  header_.words = words_.size();
  std::memcpy(words_.data(), &header_, sizeof header_);
  return words_;
}

ForceLogHeader header_of(std::span<const std::uint64_t> log) {
  EA_CHECK(log.size() >= kLogHeaderWords);
  std::array<std::uint64_t, kLogHeaderWords> words{};
  std::ranges::copy(log.first(kLogHeaderWords), words.begin());
  const auto header = std::bit_cast<ForceLogHeader>(words);
  if (header.version > ForceLogHeader::kVersion) {
    throw UsageError("a log of forces has version " + std::to_string(header.version) +
                     ": resume with the release that wrote it, or a later one");
  }
  return header;
}

void read_accelerations(std::span<const std::uint64_t> log, std::span<Acceleration> into) {
  const ForceLogHeader header = header_of(log);
  EA_CHECK(header.words == log.size() && header.points == into.size());
  const std::span scattered = into.last(header.scattered_points);
  std::span in_order = into.first(into.size() - scattered.size());
  BitReader bits(log);
  std::vector<std::uint32_t> places;
  std::vector<Acceleration> unplaced;
  for (std::uint64_t left = into.size(); left > 0;) {
    const std::uint64_t count = bits.get(kCountBits);
    const bool is_scattered = bits.get(1) != 0;
    EA_CHECK(count > 0 && count <= (is_scattered ? left : in_order.size()));
    left -= count;
    places.resize(is_scattered ? count : 0);
    unplaced.resize(places.size());
    for (std::uint32_t& place : places) place = bits.get(kPlaceBits);
    const std::span section = is_scattered ? std::span(unplaced) : in_order.first(count);
    for (std::size_t first = 0; first < count; first += kGroupPoints) {
      read_group(bits, section.subspan(first, std::min(kGroupPoints, count - first)));
    }
    if (!is_scattered) in_order = in_order.subspan(count);
    for (std::size_t i = 0; i < places.size(); ++i) {
      EA_CHECK(places[i] < scattered.size());
      scattered[places[i]] = unplaced[i];
    }
  }
}

void replay_log(std::span<const std::uint64_t> log, const Space& space, std::span<Point> points,
                std::span<Acceleration> workspace) {
  read_accelerations(log, workspace.first(points.size()));
  const StepFactors factors = header_of(log).factors;
  const Drift drift(space, factors.dt, factors.drifts_with_remainders != 0);
  std::array<ActivePoint, kReplayedAtOnce> room{};
  for (std::size_t first = 0; first < points.size(); first += room.size()) {
    const std::span some = points.subspan(first, std::min(room.size(), points.size() - first));
    const std::span active = std::span(room).first(some.size());
    for (std::uint32_t place = 0; place < some.size(); ++place)
      active[place] = {place, state_of(some[place])};
    accelerate(factors.law, some, workspace.subspan(first, some.size()), active);
    for (const auto& [place, state] : active) {
      const Point before = some[place];
      if (drift.move(before, state, some[place]) == Drift::End::unusable) some[place] = before;
    }
  }
}

}  // namespace epocharray::trees
