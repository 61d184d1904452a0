#include "checkpoint/salvage.h"

#include "checkpoint/format/names.h"

namespace epocharray::checkpoint {

Task<> drop_ended(SharedFolder& folder, KeptFiles& offered) {
  std::vector<std::string> names = co_await folder.list();
  std::ranges::sort(names);
  const auto has_ended = [&](const KeptFile& each) {
    const std::string draft = draft_name(each.file().name().sequence(), each.attempt());
    return !std::ranges::binary_search(names, draft);
  };
  offered.erase(std::remove_if(offered.begin(), offered.end(), has_ended), offered.end());
}

Salvage::Salvage(std::string_view needed, const KeptFiles& offered, const Fits& fits) {
  if (offered.empty()) {
    to_write = needed;
    return;
  }
  std::vector<uint64_t> extents;
  for_each_in(needed, [&](uint64_t extent, uint32_t) { extents.push_back(extent); });
  std::vector<bool> is_taken(extents.size());
  for (KeptFile each : offered) {
    std::vector<size_t> of_use;
    for_each_in(each.file().extents(), [&](uint64_t extent, uint32_t) {
      const auto found = std::ranges::lower_bound(extents, extent);
      if (found == extents.end() || *found != extent || is_taken[found - extents.begin()] ||
          !fits(each.epoch(), ExtentId{extent}))
        return;
      of_use.push_back(found - extents.begin());
    });
    if (2 * of_use.size() < each.file().extent_count()) continue;
    RunWriter list;
    for (const size_t index : of_use) {
      is_taken[index] = true;
      list.add(extents[index]);
    }
    each.mutable_file()->set_extents(list.finish());
    *taken.Add() = std::move(each);
  }
  RunWriter rest;
  for (size_t index = 0; index < extents.size(); ++index) {
    if (!is_taken[index]) rest.add(extents[index]);
  }
  to_write = rest.finish();
}

}  // namespace epocharray::checkpoint
