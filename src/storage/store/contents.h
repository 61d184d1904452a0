#pragma once

#include <optional>

#include "storage/store/block_table.h"

namespace epocharray::store {

/// What a store has on its disk: the last commit, and the epoch that may follow it.
struct Contents {
  StoreId id = StoreId::none;
  uint32_t block_bytes = 0;
  Stamp committed;
  BlockTable held;
  /// The commit that `changes` would become, once their prepare record is durable.
  std::optional<Stamp> prepared;
  Changes changes;
};

}  // namespace epocharray::store
