#pragma once

#include "api/client.h"

namespace epocharray::detail {

/// Times a single read or write of a few records that was not a hit, so that the report can say
/// when a batch would have been faster. It does nothing for a larger range.
class SmallCall {
 public:
  SmallCall(const ArrayState& array, uint64_t records, observe::SmallCalls::Kind kind)
      : runtime_(records * kSmallRangesPerBlock <= array.records_per_block
                     ? &array.client->runtime()
                     : nullptr),
        kind_(kind),
        began_(runtime_ != nullptr ? Time::clock::now() : Time()) {}
  SmallCall(const SmallCall&) = delete;
  SmallCall& operator=(const SmallCall&) = delete;
  ~SmallCall() {
    if (runtime_ != nullptr) runtime_->add_small_call(kind_, Time::clock::now() - began_);
  }

 private:
  static constexpr uint64_t kSmallRangesPerBlock = 16;

  Runtime* const runtime_;
  const observe::SmallCalls::Kind kind_;
  const Time began_;
};

}  // namespace epocharray::detail
