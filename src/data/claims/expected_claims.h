// The small writes in one extent that the program has announced, and has yet to make.
#pragma once

#include <vector>

#include "base/interval_set.h"

namespace epocharray {

/// Decides when to ask for a lock-ahead of those bytes: once as many are waiting as are granted and
/// unused. So in a busy extent many share a request. These are hints, and may be lost.
class ExpectedClaims {
 public:
  void add(Interval bytes);
  void note_claim(Interval bytes);
  bool is_request_due() const;
  /// The bytes to ask for. Call `note_grant` with the answer.
  IntervalSet begin_request();
  /// With the delegation none is granted for good, so all are due again once that is recalled.
  void note_grant(const IntervalSet& lock_ahead, bool is_delegated);
  size_t heap_bytes() const { return claims_.capacity() * sizeof(Expected); }

 private:
  struct Expected {
    enum class Stage : uint8_t { announced, requested, granted };
    Interval bytes;
    Stage stage = Stage::announced;
    /// A later one has been claimed. This one may be another thread's, or may never come. So it is
    /// asked for once more, but not waited for.
    bool is_overtaken = false;
  };

  std::vector<Expected> claims_;  ///< The oldest first.
};

}  // namespace epocharray
