#include "trees/memory/sources.h"

namespace epocharray::trees {

Source& Sources::start(TreeReader& reader) {
  reader_ = &reader;
  used_ = 0;
  budget_slots_ = budget_bytes_ / (sizeof(Source) + reader.summary_bytes());
  return *load_pair(0, 1);
}

Source* Sources::load_pair(std::uint64_t first, std::size_t count) {
  if (used_ / kPageSlots == pages_.size()) pages_.push_back(std::make_unique<Page>());
  Page& page = *pages_[used_ / kPageSlots];
  const std::size_t place = used_ % kPageSlots;
  const std::size_t summary_bytes = reader_->summary_bytes();
  if (place == 0) page.summaries.resize(kPageSlots * summary_bytes);
  std::byte* summaries = page.summaries.data() + place * summary_bytes;

  std::array<Node, 2> nodes;
  reader_->read_nodes(first, std::span(nodes).first(count), summaries);
  for (std::uint32_t i = 0; i < count; ++i) {
    page.sources[place + i] = {nodes[i], summaries + i * summary_bytes, first + i, used_ + i};
  }
  used_ += 2;
  return &page.sources[place];
}

}  // namespace epocharray::trees
