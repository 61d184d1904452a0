#include "platform/disk/contiguous_area.h"

#include <fstream>
#include <string>

namespace epocharray {

bool ContiguousArea::is_available() {
  std::ifstream file("/sys/kernel/mm/transparent_hugepage/enabled");
  std::string choices;
  return std::getline(file, choices) && choices.find("[never]") == std::string::npos;
}

ContiguousArea::Units ContiguousArea::units_of(size_t offset, size_t bytes) {
  const size_t count = (bytes + kUnitBytes - 1) / kUnitBytes;
  return ~(~Units() << count) << (offset / kUnitBytes);
}

std::span<std::byte> ContiguousArea::take(size_t bytes) {
  // A bit of `starts` is set where `length` free units begin. Each step doubles `length`, until it
  // reaches `count`.
  const size_t count = (bytes + kUnitBytes - 1) / kUnitBytes;
  Units starts = ~taken_;
  for (size_t length = 1; length < count; length += std::min(length, count - length)) {
    starts &= starts >> std::min(length, count - length);
  }
  if (starts.none()) return {};
  size_t unit = 0;
  while (!starts[unit]) ++unit;
  taken_ |= units_of(unit * kUnitBytes, bytes);
  return {memory_->data() + unit * kUnitBytes, bytes};
}

void ContiguousArea::give_back(std::span<std::byte> run) {
  if (!run.empty()) taken_ &= ~units_of(run.data() - memory_->data(), run.size());
}

}  // namespace epocharray
