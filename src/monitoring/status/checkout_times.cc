#include "monitoring/status/checkout_times.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace epocharray::monitoring {
namespace {

constexpr double kShortestWaitSeconds = 1e-6;

void merge_into(std::vector<CheckoutSlice>& slices, const CheckoutSlice& part, int64_t seconds) {
  const int64_t start = part.unix_s / seconds * seconds;
  auto slice = std::ranges::lower_bound(slices, start, {}, &CheckoutSlice::unix_s);
  if (slice == slices.end() || slice->unix_s != start) {
    slice = slices.insert(slice, {start, seconds});
  }
  slice->checkouts += part.checkouts;
  for (const auto& [bin, count] : part.waits) slice->waits[bin] += count;
  slice->interrupted += part.interrupted;
  slice->longest_interrupted_s = std::max(slice->longest_interrupted_s, part.longest_interrupted_s);
}

void lengthen(std::vector<CheckoutSlice>& slices, int64_t seconds) {
  for (const CheckoutSlice& slice : std::exchange(slices, {})) merge_into(slices, slice, seconds);
}

}  // namespace

int CheckoutSlice::bin_of(double wait_s) {
  const double doublings = std::log2(std::max(wait_s / kShortestWaitSeconds, 1.0));
  return std::min(static_cast<int>(std::ceil(doublings * kBinsPerDoubling)), kBins - 1);
}

uint64_t CheckoutSlice::waited() const {
  uint64_t total = 0;
  for (const auto& [bin, count] : waits) total += count;
  return total;
}

double CheckoutSlice::wait_s_exceeded_by(uint64_t count) const {
  uint64_t longer = 0;
  for (auto bin = waits.rbegin(); bin != waits.rend(); ++bin) {
    longer += bin->second;
    if (longer > count) {
      return kShortestWaitSeconds * std::exp2(double(bin->first) / kBinsPerDoubling);
    }
  }
  return 0;
}

void CheckoutTimes::add(const CheckoutSlice& slice) {
  if (slice.checkouts == 0 && slice.interrupted == 0) return;
  const int64_t own_s = slices.empty() ? kShortestSliceSeconds : slices.front().seconds;
  if (slice.seconds > own_s) lengthen(slices, slice.seconds);
  merge_into(slices, slice, std::max(own_s, slice.seconds));
  while (slices.size() > kMaxSlices) lengthen(slices, 2 * slices.front().seconds);
}

void CheckoutTimes::add(const CheckoutTimes& other) {
  for (const CheckoutSlice& slice : other.slices) add(slice);
}

CheckoutSlice CheckoutTimes::waits_between(double from_unix_s, double to_unix_s) const {
  CheckoutSlice sum;
  for (const CheckoutSlice& slice : slices) {
    const double middle = double(slice.unix_s) + double(slice.seconds) / 2;
    if (middle < from_unix_s || middle >= to_unix_s) continue;
    for (const auto& [bin, count] : slice.waits) sum.waits[bin] += count;
  }
  return sum;
}

}  // namespace epocharray::monitoring
