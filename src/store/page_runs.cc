#include "store/page_runs.h"

#include "base/check.h"

namespace epocharray::store {
namespace {

Run run_of(const std::pair<const uint32_t, uint32_t>& entry) { return {entry.first, entry.second}; }

}  // namespace

void PageRuns::insert(Run run) {
  if (run.pages == 0) return;
  const auto next = pages_by_first_.lower_bound(run.first);
  const Run after = next == pages_by_first_.end() ? Run() : run_of(*next);
  const Run before = next == pages_by_first_.begin() ? Run() : run_of(*std::prev(next));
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

void PageRuns::erase(Run run) {
  if (run.pages == 0) return;
  const auto next = pages_by_first_.upper_bound(run.first);
  EA_CHECK(next != pages_by_first_.begin());
  const Run whole = run_of(*std::prev(next));
  EA_CHECK(run.end() <= whole.end());
  remove(whole);
  add({whole.first, run.first - whole.first});
  add({run.end(), whole.end() - run.end()});
}

std::optional<Run> PageRuns::best_fit(uint32_t pages) const {
  const auto found = by_length_.lower_bound({pages, 0});
  if (found == by_length_.end()) return std::nullopt;
  return Run{found->second, found->first};
}

Run PageRuns::longest() const {
  return empty() ? Run() : Run{by_length_.rbegin()->second, by_length_.rbegin()->first};
}

void PageRuns::add(Run run) {
  if (run.pages == 0) return;
  pages_by_first_.emplace(run.first, run.pages);
  by_length_.insert({run.pages, run.first});
  pages_ += run.pages;
}

void PageRuns::remove(Run run) {
  if (run.pages == 0) return;
  pages_by_first_.erase(run.first);
  by_length_.erase({run.pages, run.first});
  pages_ -= run.pages;
}

}  // namespace epocharray::store
