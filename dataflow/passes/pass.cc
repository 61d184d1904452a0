#include "dataflow/passes/pass.h"

#include <fmt/format.h>

#include <cmath>

#include "base/reduce.h"
#include "dataflow/passes/exact_sum.h"
#include "dataflow/passes/workers.h"

namespace epocharray::dataflow {
namespace {

template <class T>
void combine(std::vector<T>& total, const std::vector<T>& part, Reduce how) {
  const std::size_t common = std::min(total.size(), part.size());
  for (std::size_t i = 0; i < common; ++i) total[i] = reduced(how, total[i], part[i]);
  total.insert(total.end(), part.begin() + common, part.end());
}

std::vector<Results> run_items(Job& job, const std::string& name, const Pass& pass, int index) {
  const std::vector<std::uint64_t> chosen = pass.schedule.items_of(index);
  std::vector<std::optional<std::uint64_t>> expected(job.threads());
  std::uint64_t workers_per_shard = 1;
  const auto describe = [&] {
    workers_per_shard =
        std::max<std::uint64_t>(1, std::llround(1.0 * worker_count(job) / pass.schedule.shards()));
    Items items{.count = chosen.size(),
                .ahead = [&](std::uint64_t i) { expected[Phase::thread_index()] = chosen[i]; },
                .by_machine = workers_per_shard > 1,
                .is_cpu_bound = pass.is_cpu_bound,
                .most_begun = pass.most_begun,
                .may_hand_back = pass.may_hand_back};
    if (pass.home) items.home = [&](std::uint64_t i) { return pass.home(chosen[i]); };
    return items;
  };
  const auto body = [&](Phase& phase, std::uint64_t i) {
    std::optional<std::uint64_t> next = std::exchange(expected[Phase::thread_index()], {});
    if (const auto after = pass.schedule.after(chosen[i], workers_per_shard * expected.size());
        !next && after && pass.schedule.phase_of(*after) > index) {
      next = after;
    }
    if (pass.gather) pass.gather(chosen[i]);
    if (pass.gather && pass.may_hand_back) Phase::safepoint();  // While it has written nothing.
    if (pass.ahead && next) pass.ahead(*next);
    pass.body(phase, chosen[i]);
  };
  return job.for_each(name, describe, body, pass.before_sync);
}

}  // namespace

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

std::vector<double> PassResults::exact_sums(std::string_view name) const {
  return from_fixed_point(integers(name, Reduce::sum));
}

void sum_exactly(const Phase& phase, std::string_view name, std::span<const double> terms) {
  phase.reduce(name, Reduce::sum, to_fixed_point(terms));
}

PassResults run_pass(Job& job, const Pass& pass) {
  PassResults results;
  for (int index = 0; index < pass.schedule.phases(); ++index) {
    const auto name = fmt::format("{} {}/{}", pass.name, index + 1, pass.schedule.phases());
    for (Results& saved : run_items(job, name, pass, index)) {
      results.phases.push_back(std::move(saved));
    }
    const bool is_last = index + 1 == pass.schedule.phases();
    if (pass.release && !is_last)
      job.phase(name, [&](Phase& phase) { pass.release(phase, index); });
    if (pass.saved) pass.saved(results, (index + 1.0) / pass.schedule.phases());
  }
  return results;
}

void declare_task(Job& job, const std::string& description) {
  const Results results = job.phase(kBeginPhase, [&](Phase& phase) {
    if (job.rank() == 0) phase.gather_bytes("task", 0, std::as_bytes(std::span(description)));
  });
  if (const std::string saved = results.gathered_bytes("task"); saved != description) {
    throw UsageError(
        fmt::format("this is {}, but the run that it continues is {}", description, saved));
  }
}

}  // namespace epocharray::dataflow
