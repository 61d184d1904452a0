#pragma once

#include <memory>

#include "api/array_state.h"
#include "cluster/metadata/catalogue.h"

namespace epocharray {

/// Tracks the array handles that the program holds. It keeps their sizes up to date, and marks them
/// when their array is gone. Use it on the loop.
class ArrayHandles {
 public:
  ArrayHandles(detail::Client* client, uint32_t block_bytes)
      : client_(client), block_bytes_(block_bytes) {}
  ArrayHandles(const ArrayHandles&) = delete;
  ArrayHandles& operator=(const ArrayHandles&) = delete;
  /// Handles may live on, but must no longer reach the client.
  ~ArrayHandles() { update({}); }

  /// All handles of one array share their state.
  RawArray handle(const wire::Array& array, const Catalogue& catalogue);
  void update(const Catalogue& catalogue);

 private:
  detail::Client* client_;
  uint32_t block_bytes_;
  std::vector<std::weak_ptr<detail::ArrayState>> handles_;
};

/// Throws UsageError if the array has another type. An empty type matches all.
void check_type(const wire::Array& array, std::string_view type);
ArrayInfo info_of(const wire::Array& array);
wire::Array encode(const ArrayInfo& info, ArrayId id);

}  // namespace epocharray
