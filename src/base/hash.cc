#include "base/hash.h"

#include <isa-l/crc.h>

#include <climits>

#include "base/check.h"

namespace epocharray {

uint32_t checksum(std::span<const std::byte> bytes, uint32_t so_far) {
  EA_CHECK(bytes.size() <= INT_MAX);
  // ISA-L only reads the bytes, although its signature does not say so.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~so_far);
}

}  // namespace epocharray
