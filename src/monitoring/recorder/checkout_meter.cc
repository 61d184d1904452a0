#include "monitoring/recorder/checkout_meter.h"

#include <utility>

#include "monitoring/status/history.h"

namespace epocharray {

using namespace std::chrono_literals;
using observe::CheckoutSlice;

void CheckoutMeter::add_wait(Duration time) {
  waits_[CheckoutSlice::bin_of(time / 1.0s)].fetch_add(1, std::memory_order_relaxed);
}

void CheckoutMeter::add_interrupted(Duration time) {
  ++latest_.interrupted;
  latest_.longest_interrupted_s = std::max<double>(latest_.longest_interrupted_s, time / 1.0s);
}

void CheckoutMeter::sample(uint64_t hits) {
  CheckoutSlice slice = std::exchange(latest_, {});
  slice.unix_s = static_cast<int64_t>(observe::unix_seconds());
  for (int bin = 0; bin < CheckoutSlice::kBins; ++bin) {
    if (waits_[bin].load(std::memory_order_relaxed) != 0) {
      slice.waits[bin] = waits_[bin].exchange(0);
    }
  }
  slice.checkouts = slice.waited() + std::exchange(prompt_, 0) + hits - std::exchange(hits_, hits);
  times_.add(slice);
}

}  // namespace epocharray
