#include "base/build_id.h"

#include <link.h>

#include <algorithm>

#include "base/hash.h"

namespace epocharray {
namespace {

int digest_if_own(dl_phdr_info* module, size_t /*size*/, void* result) {
  const std::span segments(module->dlpi_phdr, module->dlpi_phnum);
  const uintptr_t own_code = reinterpret_cast<uintptr_t>(&digest_if_own) - module->dlpi_addr;
  const auto holds_own_code = [&](const auto& segment) {
    return segment.p_type == PT_LOAD && own_code - segment.p_vaddr < segment.p_memsz;
  };
  if (std::ranges::none_of(segments, holds_own_code)) return 0;
  uint32_t& digest = *static_cast<uint32_t*>(result);
  for (const auto& segment : segments) {
    // NOLINTNEXTLINE(*-no-int-to-ptr): the loader gives its addresses as integers.
    const auto* start = reinterpret_cast<const std::byte*>(module->dlpi_addr + segment.p_vaddr);
    if (segment.p_type == PT_NOTE) digest = checksum({start, segment.p_memsz}, digest);
  }
  return 1;
}

}  // namespace

uint32_t build_id() {
  uint32_t digest = 0;
  dl_iterate_phdr(digest_if_own, &digest);
  return digest;
}

}  // namespace epocharray
