#include "cluster/membership/joiner.h"

#include <fmt/format.h>

#include "cluster/membership/reach.h"
#include "cluster/membership/registrar.h"
#include "cluster/membership/timeouts.h"
#include "ledger/record/exclusion.h"
#include "ledger/record/listed_hosts.h"
#include "ledger/record/sick_leave.h"
#include "ledger/record/transitions.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using Record = wire::LedgerRecord;

/// All workers of a rack may register with such a list.
constexpr size_t kMostUnreachedNamed = 8;

}  // namespace

Task<> Joiner::ask_to_join() {
  const Generation generation{ledger_.record().generation()};
  if (ledger_.record().build() != context_.settings.build) {
    // If the members are dead, this worker is of the next job, which may have another build.
    if (members_have_answered()) throw UsageError(kOtherBuild);
    co_return;
  }
  back_off_if_excluded();
  if (find_sick_leave(ledger_.record(), context_.settings.machine) != nullptr ||
      must_wait_for_listed_host())
    co_return;

  // Also during a back-off, which may end in the middle of a view change.
  co_await try_links();
  if (is_backing_off()) co_return;
  const LedgerClient::Change change = [&](Record& record) {
    if (!is_running(record, generation) ||
        !request_to_join(record, context_.settings, unreached_.empty())) {
      return false;
    }
    context_.counters.add(Counter::join_requests);
    return true;
  };
  co_await ledger_.update(change);
}

void Joiner::back_off_if_excluded() {
  const Generation generation{ledger_.record().generation()};
  const uint32_t backoffs = backoffs_of(ledger_.record(), context_.settings.name);
  if (backoffs == 0 || std::exchange(excluded_from_, generation) == generation) return;
  const Duration back_off = back_off_after(backoffs, context_.settings);
  back_off_until_ = context_.loop.now() + back_off;
  context_.counters.add(Counter::exclusions);
  context_.log(LogLevel::warning,
               fmt::format("excluded after repeated failures; trying again in {:.0f} s",
                           std::chrono::duration<double>(back_off).count()));
}

bool Joiner::must_wait_for_listed_host() {
  const Generation generation{ledger_.record().generation()};
  if (std::exchange(judged_list_in_, generation) != generation) {
    const std::string why = why_added_host_must_wait(ledger_.record(), context_.settings);
    if (std::exchange(why_kept_out_, why) != why && !why.empty())
      context_.log(LogLevel::warning, why);
  }
  return !why_kept_out_.empty();
}

/// Probes the links to the job's machines. Later tries probe only the machines that were silent
/// before, because in a large, busy job some machine is silent at every try.
Task<> Joiner::try_links() {
  const Generation generation{ledger_.record().generation()};
  if (std::exchange(tried_links_in_, generation) != generation) {
    unreached_ = co_await find_silent_machines(context_, network_, ledger_.record());
    if (unreached_.empty()) co_return forget_probes();
    context_.log(LogLevel::warning,
                 fmt::format("{} of the job's machines don't answer; joining later. If that lasts, "
                             "a firewall may have closed the workers' ports, or this host may "
                             "differ from them in --no-tls",
                             unreached_.size()));
  } else {
    if (unreached_.empty() || context_.loop.now() < next_try_of_links_) co_return;
    const Duration limit = shortest_window(ledger_.record(), context_.settings) * 2 / 3;
    unreached_ = co_await find_silent(context_, network_, unreached_, limit);
  }
  unreached_processes_ = processes_at(unreached_, ledger_.record());
  unreached_processes_.resize(std::min(unreached_processes_.size(), kMostUnreachedNamed));
  next_try_of_links_ = context_.loop.now() + context_.settings.failure_timeout / 2;
}

Task<bool> Joiner::members_are_gone(Duration pause) {
  const Generation generation{ledger_.record().generation()};
  const uint64_t liveness_probe = ledger_.record().liveness_probe();
  if (ledger_.record().state() != Record::RUNNING) co_return false;
  if (liveness_probe != 0) probed_in_ = generation;
  liveness_probe_age_ = std::exchange(liveness_probe_, liveness_probe) == liveness_probe
                            ? liveness_probe_age_ + pause
                            : 0s;
  if (liveness_probe_age_ < 2 * context_.settings.failure_timeout) co_return false;
  if (liveness_probe != 0) {
    context_.counters.add(Counter::liveness_probes_unanswered);
    co_return true;
  }

  liveness_probe_age_ = 0s;
  const LedgerClient::Change ask = [&](Record& record) {
    if (!is_running(record, generation) || record.liveness_probe() != 0) return false;
    record.set_liveness_probe(context_.loop.random() | 1);
    return true;
  };
  co_await ledger_.update(ask);
  probed_in_ = generation;
  co_return false;
}

bool Joiner::members_have_answered() const {
  return is_running(ledger_.record(), probed_in_) && ledger_.record().liveness_probe() == 0;
}

}  // namespace epocharray
