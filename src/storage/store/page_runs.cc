#include "storage/store/page_runs.h"

#include "base/check.h"

namespace epocharray::store {
namespace {

PageRun run_of(const std::pair<const uint32_t, uint32_t>& entry) {
  return {entry.first, entry.second};
}

}  // namespace

void PageRuns::insert(PageRun run) {
  if (run.pages == 0) return;
  const auto next = pages_by_first_.lower_bound(run.first);
  const PageRun after = next == pages_by_first_.end() ? PageRun() : run_of(*next);
  const PageRun before = next == pages_by_first_.begin() ? PageRun() : run_of(*std::prev(next));
  EA_CHECK(before.end() <= run.first && (after.pages == 0 || run.end() <= after.first));
  if (after.first == run.end()) {
    remove(after);
    run.pages += after.pages;
  }
  if (before.end() == run.first) {
    remove(before);
    run = {before.first, before.pages + run.pages};
  }
  add(run);
}

void PageRuns::erase(PageRun run) {
  if (run.pages == 0) return;
  const auto next = pages_by_first_.upper_bound(run.first);
  EA_CHECK(next != pages_by_first_.begin());
  const PageRun whole = run_of(*std::prev(next));
  EA_CHECK(run.end() <= whole.end());
  remove(whole);
  add({whole.first, run.first - whole.first});
  add({run.end(), whole.end() - run.end()});
}

std::optional<PageRun> PageRuns::best_fit(uint32_t pages) const {
  const auto found = by_length_.lower_bound({pages, 0});
  if (found == by_length_.end()) return std::nullopt;
  return PageRun{found->second, found->first};
}

PageRun PageRuns::longest() const {
  return empty() ? PageRun() : PageRun{by_length_.rbegin()->second, by_length_.rbegin()->first};
}

void PageRuns::add(PageRun run) {
  if (run.pages == 0) return;
  pages_by_first_.emplace(run.first, run.pages);
  by_length_.insert({run.pages, run.first});
  pages_ += run.pages;
}

void PageRuns::remove(PageRun run) {
  if (run.pages == 0) return;
  pages_by_first_.erase(run.first);
  by_length_.erase({run.pages, run.first});
  pages_ -= run.pages;
}

}  // namespace epocharray::store
