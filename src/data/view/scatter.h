// Writing records at any indices, in any order.
#pragma once

#include "data/claims/batch_claim.h"
#include "data/view/open_writes.h"
#include "data/view/scatter_order.h"

namespace epocharray {

/// One call of `scatter`. It first claims all records as one BatchClaim, and then hands them to the
/// Writer block by block. It needs no frame of the cache, so once the claim is granted only an
/// abort can stop it. Use it on the loop.
class Scatter {
 public:
  /// The components of the Attempt that a scatter uses.
  struct Dependencies {
    Context& context;
    Claimant& claimant;
    Writer& writer;
    const OpenWrites& open_writes;
    Scope& scope;
  };

  /// The indices must lie in the array. `records` has one record for each.
  Scatter(Dependencies dependencies, const ArrayShape& shape, ScatterOrder& order,
          std::span<const std::byte> records);

  /// After a refusal or a UsageError, nothing stays claimed.
  Task<std::optional<Refusal>> claim();
  Task<> write();

 private:
  using Items = std::span<const ScatterOrder::Item>;

  Task<> add_claims(BatchClaim& batch);
  std::vector<Claim> claims_for(Items items) const;
  Task<> write_slice(Items items);
  /// Cuts the first block's records off `items`, and calls `visit(item, bytes)` for each.
  template <class Visitor>
  void take_block(Items& items, const Visitor& visit) const;

  const Dependencies deps_;
  const ArrayShape& shape_;
  ScatterOrder& order_;
  const std::span<const std::byte> records_;
};

}  // namespace epocharray
