#include "io/huge_pages.h"

#include <sys/mman.h>

#include <map>
#include <mutex>
#include <utility>

#include "io/buffer_pool.h"

namespace epocharray {
namespace {

/// Where the huge pages of each instance end, by its start.
struct Registry {
  std::mutex mutex;
  std::map<const std::byte*, const std::byte*> ends;
};

/// It is never destroyed, since I/O threads may still run while the process exits.
Registry& registry() {
  static Registry& instance = *new Registry;
  return instance;
}

size_t round_down_to_huge_page(size_t bytes) { return bytes - bytes % HugePages::kPageBytes; }

}  // namespace

bool HugePages::contain(std::span<const std::byte> bytes) {
  const std::lock_guard lock(registry().mutex);
  const auto after = registry().ends.upper_bound(bytes.data());
  return after != registry().ends.begin() &&
         std::less_equal()(bytes.data() + bytes.size(), std::prev(after)->second);
}

HugePages::HugePages(size_t bytes) {
  const size_t huge_bytes = round_down_to_huge_page(bytes);
  size_t mapped_bytes = huge_bytes == 0 ? bytes : bytes + kPageBytes;
  mapping_ = map_memory(mapped_bytes);
  data_ = mapping_.get();
  if (huge_bytes == 0) return;
  // A system that gives huge pages unasked must not round the end up to one.
  madvise(data_, mapped_bytes, MADV_NOHUGEPAGE);
  void* start = data_;
  data_ = static_cast<std::byte*>(std::align(kPageBytes, bytes, start, mapped_bytes));
  if (madvise(data_, huge_bytes, MADV_HUGEPAGE) != 0) return;
  const std::lock_guard lock(registry().mutex);
  registry().ends.emplace(data_, data_ + huge_bytes);
}

HugePages::~HugePages() {
  const std::lock_guard lock(registry().mutex);
  registry().ends.erase(data_);
}

void HugePages::release(std::span<std::byte> bytes) {
  std::byte* const page = data_ + round_down_to_huge_page(bytes.data() - data_);
  {
    const std::lock_guard lock(registry().mutex);
    const auto own = registry().ends.find(data_);
    if (own != registry().ends.end() && page < own->second) {
      // Otherwise the kernel would fill the hole again, to mend the huge page. One boundary, and
      // not a setting for each page, keeps the number of the process's mappings small.
      madvise(page, std::exchange(own->second, page) - page, MADV_NOHUGEPAGE);
    }
  }
  madvise(bytes.data(), bytes.size(), MADV_DONTNEED);
}

}  // namespace epocharray
