#include "trees/passes.h"

#include <fmt/format.h>

#include <cmath>

#include "base/check.h"
#include "trees/layout.h"

namespace epocharray::trees {
namespace {

template <class T>
void combine(std::vector<T>& total, const std::vector<T>& part, Reduce how) {
  const std::size_t common = std::min(total.size(), part.size());
  for (std::size_t i = 0; i < common; ++i) {
    total[i] = how == Reduce::sum   ? total[i] + part[i]
               : how == Reduce::min ? std::min(total[i], part[i])
                                    : std::max(total[i], part[i]);
  }
  total.insert(total.end(), part.begin() + common, part.end());
}

void run_items(Job& job, Phase& phase, const Pass& pass, int index) {
  const std::vector<std::uint64_t> chosen = pass.schedule.items_of(index);
  std::vector<std::optional<std::uint64_t>> expected(job.threads());
  Items items{.count = chosen.size(),
              .ahead = [&](std::uint64_t i) { expected[Phase::thread_index()] = chosen[i]; }};
  if (pass.home) items.home = [&](std::uint64_t i) { return pass.home(chosen[i]); };
  phase.for_each(items, [&](std::uint64_t i) {
    std::optional<std::uint64_t> next = std::exchange(expected[Phase::thread_index()], {});
    if (const auto after = pass.schedule.after(chosen[i]);
        !next && after && pass.schedule.phase_of(*after) > index) {
      next = after;
    }
    if (pass.gather) pass.gather(chosen[i]);
    if (pass.ahead && next) pass.ahead(*next);
    pass.body(phase, chosen[i]);
  });
}

}  // namespace

Schedule::Schedule(std::uint64_t items, std::uint64_t lanes, const std::vector<double>& ends)
    : items_(items), lanes_(std::max<std::uint64_t>(1, std::min(lanes, items))) {
  const std::uint64_t longest = Layout::ceil_div(items_, lanes_);
  for (const double share : ends) {
    const auto end = static_cast<std::uint64_t>(std::llround(share * longest));
    if (end > (ends_.empty() ? 0 : ends_.back()) && end < longest) ends_.push_back(end);
  }
  ends_.push_back(longest);
}

Schedule Schedule::even(std::uint64_t items, std::uint64_t lanes, int phases) {
  std::vector<double> ends;
  for (int i = 1; i <= phases; ++i) ends.push_back(static_cast<double>(i) / phases);
  return {items, lanes, ends};
}

Schedule Schedule::backwards() const {
  Schedule reversed = *this;
  reversed.backwards_ = true;
  return reversed;
}

int Schedule::phase_of(std::uint64_t item) const {
  const std::uint64_t lane = item * lanes_ / items_;
  const std::uint64_t turn = mirrored(lane, item - lane_start(lane));
  return static_cast<int>(std::ranges::upper_bound(ends_, turn) - ends_.begin());
}

std::vector<std::uint64_t> Schedule::items_of(int phase) const {
  std::vector<std::uint64_t> items;
  for (std::uint64_t lane = 0; lane < lanes_; ++lane) {
    const std::uint64_t end = std::min(ends_[phase], lane_start(lane + 1) - lane_start(lane));
    for (std::uint64_t turn = phase > 0 ? ends_[phase - 1] : 0; turn < end; ++turn) {
      items.push_back(lane_start(lane) + mirrored(lane, turn));
    }
  }
  return items;
}

std::optional<std::uint64_t> Schedule::after(std::uint64_t item) const {
  const std::uint64_t lane = item * lanes_ / items_;
  const std::uint64_t turn = mirrored(lane, item - lane_start(lane)) + 1;
  if (lane_start(lane) + turn == lane_start(lane + 1)) return std::nullopt;
  return lane_start(lane) + mirrored(lane, turn);
}

std::uint64_t Schedule::mirrored(std::uint64_t lane, std::uint64_t place) const {
  return backwards_ ? lane_start(lane + 1) - lane_start(lane) - 1 - place : place;
}

std::uint64_t Schedule::lane_start(std::uint64_t lane) const {
  return Layout::ceil_div(lane * items_, lanes_);
}

std::vector<std::int64_t> PassResults::integers(std::string_view name, Reduce how) const {
  std::vector<std::int64_t> total;
  for (const Results& results : phases) combine(total, results.integers(name), how);
  return total;
}

std::vector<double> PassResults::reals(std::string_view name, Reduce how) const {
  std::vector<double> total;
  for (const Results& results : phases) combine(total, results.reals(name), how);
  return total;
}

std::int64_t PassResults::integer(std::string_view name, Reduce how, std::int64_t otherwise) const {
  const auto values = integers(name, how);
  return values.empty() ? otherwise : values[0];
}

double PassResults::real(std::string_view name, Reduce how, double otherwise) const {
  const auto values = reals(name, how);
  return values.empty() ? otherwise : values[0];
}

PassResults run_pass(Job& job, const Pass& pass) {
  PassResults results;
  for (int index = 0; index < pass.schedule.phases(); ++index) {
    const auto name = fmt::format("{} {}/{}", pass.name, index + 1, pass.schedule.phases());
    results.phases.push_back(job.phase(name, [&](Phase& phase) {
      run_items(job, phase, pass, index);
      if (pass.finish) pass.finish(phase, index);
    }));
    if (pass.saved) pass.saved(results);
  }
  return results;
}

void declare_task(Job& job, const std::string& description) {
  const Results results = job.phase("begin", [&](Phase& phase) {
    if (job.rank() == 0) phase.gather_bytes("task", 0, std::as_bytes(std::span(description)));
  });
  if (const std::string saved = results.gathered_bytes("task"); saved != description) {
    throw UsageError(
        fmt::format("this is {}, but the run that it continues is {}", description, saved));
  }
}

RawArray fresh_array(Job& job, const ArrayInfo& info) {
  if (job.exists(info.name)) job.open(info.name).drop();
  return job.array(info);
}

void discard_whole_blocks(const RawArray& array, Range range) {
  const std::uint64_t block = array.records_per_block();
  const Range whole{Layout::ceil_div(range.begin, block) * block,
                    range.end == array.size() ? range.end : range.end / block * block};
  if (whole.begin < whole.end) array.discard(whole);
}

ThreadScratch::ThreadScratch(Job& job, std::uint64_t thread_bytes)
    : job_(job), thread_bytes_((thread_bytes / kAlignment + 1) * kAlignment) {}

std::byte* ThreadScratch::at(std::uint64_t offset_bytes, std::uint64_t bytes) const {
  EA_CHECK(offset_bytes + bytes <= thread_bytes_);
  const std::lock_guard lock(mutex_);
  if (!memory_) memory_ = job_.scratch(thread_bytes_ * job_.threads());
  return &memory_[Phase::thread_index() * thread_bytes_ + offset_bytes];
}

}  // namespace epocharray::trees
