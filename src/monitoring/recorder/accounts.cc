#include "monitoring/recorder/accounts.h"

#include <algorithm>
#include <utility>

namespace epocharray {
namespace {

using monitoring::Use;

constexpr int kMaxHotBlocks = 3;
constexpr int kMaxAwaited = 2;

double mean_s(const wire::Account& all, uint64_t sum_us) {
  return double(sum_us) / 1e6 / std::max(all.workers(), 1U);
}

void add_hot_blocks(wire::Account& into, const wire::Account& other) {
  auto& hot = *into.mutable_hot_blocks();
  for (const wire::Account::HotBlock& block : other.hot_blocks()) {
    const auto same = std::find_if(
        hot.begin(), hot.end(), [&](const auto& known) { return known.block() == block.block(); });
    if (same == hot.end()) {
      *hot.Add() = block;
    } else {
      same->set_requests(same->requests() + block.requests());
    }
  }
  std::sort(hot.pointer_begin(), hot.pointer_end(),
            [](const auto* a, const auto* b) { return a->requests() > b->requests(); });
  while (hot.size() > kMaxHotBlocks) hot.RemoveLast();
}

void add_awaited(wire::Account& into, const wire::Account& other) {
  auto& all = *into.mutable_awaited();
  for (const wire::Account::Awaited& awaited : other.awaited()) {
    const auto same = std::ranges::find(all, awaited.machine(), &wire::Account::Awaited::machine);
    wire::Account::Awaited& sum = same == all.end() ? *all.Add() : *same;
    sum.set_machine(awaited.machine());
    sum.set_workers(sum.workers() + awaited.workers());
    sum.set_us(sum.us() + awaited.us());
  }
  std::sort(all.pointer_begin(), all.pointer_end(),
            [](const auto* a, const auto* b) { return a->us() > b->us(); });
  while (all.size() > kMaxAwaited) all.RemoveLast();
}

/// By how much the waits for the most awaited machine stand out. In a sound job every machine is
/// the most awaited one for some workers. One worker's waits may be its own link's fault.
double awaited_s(const wire::Account& all) {
  if (all.awaited().empty() || all.awaited(0).workers() < 2) return 0;
  const uint64_t usual_us = all.awaited_size() > 1 ? all.awaited(1).us() : 0;
  return double(all.awaited(0).us() - usual_us) / 1e6 / all.awaited(0).workers();
}

}  // namespace

monitoring::CheckoutTimes checkouts_in(const wire::Account& account) {
  monitoring::CheckoutTimes times;
  for (const wire::Account::Checkouts& sent : account.checkouts()) {
    monitoring::CheckoutSlice slice{sent.unix_s(),      sent.seconds(),
                                    sent.count(),       {},
                                    sent.interrupted(), sent.longest_interrupted_s()};
    for (int i = 0; i < std::min(sent.bins_size(), sent.waits_size()); ++i) {
      slice.waits[static_cast<int>(sent.bins(i))] = sent.waits(i);
    }
    times.add(slice);
  }
  return times;
}

void set_checkouts(wire::Account& account, const monitoring::CheckoutTimes& times) {
  account.clear_checkouts();
  for (const monitoring::CheckoutSlice& slice : times.slices) {
    wire::Account::Checkouts& sent = *account.add_checkouts();
    sent.set_unix_s(slice.unix_s);
    sent.set_seconds(slice.seconds);
    sent.set_count(slice.checkouts);
    for (const auto& [bin, count] : slice.waits) {
      sent.add_bins(bin);
      sent.add_waits(count);
    }
    sent.set_interrupted(slice.interrupted);
    sent.set_longest_interrupted_s(static_cast<float>(slice.longest_interrupted_s));
  }
}

monitoring::HostUsage usage_in(const wire::Account& account) {
  monitoring::HostUsage usage;
  std::copy_n(account.usage().begin(), std::min<size_t>(account.usage_size(), usage.values.size()),
              usage.values.begin());
  return usage;
}

void set_usage(wire::Account& account, const monitoring::HostUsage& usage) {
  account.mutable_usage()->Assign(usage.values.begin(), usage.values.end());
}

void add_account(wire::Account& into, const wire::Account& other) {
  into.set_workers(into.workers() + other.workers());
  into.set_working_us(into.working_us() + other.working_us());
  into.set_ready_us(into.ready_us() + other.ready_us());
  into.set_reads_us(into.reads_us() + other.reads_us());
  into.set_claims_us(into.claims_us() + other.claims_us());
  into.set_writes_us(into.writes_us() + other.writes_us());
  into.set_stealing_us(into.stealing_us() + other.stealing_us());
  into.set_hits(into.hits() + other.hits());
  into.set_misses(into.misses() + other.misses());
  into.set_disk_read_bytes(into.disk_read_bytes() + other.disk_read_bytes());
  into.set_disk_written_bytes(into.disk_written_bytes() + other.disk_written_bytes());
  into.set_fetched_bytes(into.fetched_bytes() + other.fetched_bytes());
  if (other.slowest_ready_us() > into.slowest_ready_us()) {
    into.set_slowest_ready_us(other.slowest_ready_us());
    into.set_slowest(other.slowest());
  }
  into.set_preparing_us(into.preparing_us() + other.preparing_us());
  if (other.slowest_preparing_us() > into.slowest_preparing_us()) {
    into.set_slowest_preparing_us(other.slowest_preparing_us());
    into.set_slowest_to_prepare(other.slowest_to_prepare());
  }
  add_awaited(into, other);
  if (other.usage_size() != 0) set_usage(into, usage_in(into) += usage_in(other));
  for (int kind = 0; kind < other.small_calls_size(); ++kind) {
    if (kind == into.small_calls_size()) into.add_small_calls();
    wire::Account::SmallCalls& calls = *into.mutable_small_calls(kind);
    calls.set_count(calls.count() + other.small_calls(kind).count());
    calls.set_us(calls.us() + other.small_calls(kind).us());
  }
  add_hot_blocks(into, other);
  monitoring::CheckoutTimes times = checkouts_in(into);
  times.add(checkouts_in(other));
  set_checkouts(into, times);
}

double delay_s(const wire::Account& all) {
  return std::max(0.0, double(all.slowest_ready_us()) / 1e6 - mean_s(all, all.ready_us()));
}

void set_awaited(wire::Account& account, std::vector<Duration> waits) {
  if (waits.size() < 3) return;  // Two machines wait for each other, whichever is slow.
  const auto longest = std::ranges::max_element(waits);
  const Duration wait = std::exchange(*longest, {});
  const int64_t excess_us = (wait - std::ranges::max(waits)) / std::chrono::microseconds(1);
  if (excess_us == 0) return;
  wire::Account::Awaited& awaited = *account.add_awaited();
  awaited.set_machine(longest - waits.begin());
  awaited.set_workers(1);
  awaited.set_us(excess_us);
}

std::map<int, double> delays_by_machine(const wire::Account& all, const Roster& roster) {
  std::map<int, double> delays_s;
  const auto blame = [&](uint32_t worker, double seconds) {
    const WorkerId id{static_cast<uint16_t>(worker)};
    if (roster.contains(id) && seconds > 0) delays_s[roster.member(id).machine] += seconds;
  };
  if (awaited_s(all) > 0 && std::cmp_less(all.awaited(0).machine(), roster.machines()))
    delays_s[static_cast<int>(all.awaited(0).machine())] = awaited_s(all);
  // The last worker may be late only because it has waited for that machine.
  blame(all.slowest(), delay_s(all) - awaited_s(all));
  blame(all.slowest_to_prepare(),
        double(all.slowest_preparing_us()) / 1e6 - mean_s(all, all.preparing_us()));
  return delays_s;
}

monitoring::Account split_time(const wire::Account& all, double seconds) {
  monitoring::Account account{.epochs = 1,
                              .traffic = {all.hits(), all.misses(), all.disk_read_bytes(),
                                          all.disk_written_bytes(), all.fetched_bytes()},
                              .usage = usage_in(all)};
  // Workers don't begin an epoch at the same instant, and a program may have more threads than it
  // has declared. So each use gets at most what is left.
  double left_s = seconds;
  const auto give = [&](Use use, double wanted_s) {
    const double given_s = std::clamp(wanted_s, 0.0, left_s);
    account[use] += given_s;
    left_s -= given_s;
  };
  give(Use::reads, mean_s(all, all.reads_us()));
  give(Use::claims, mean_s(all, all.claims_us()));
  give(Use::writes, mean_s(all, all.writes_us()));
  give(Use::others, mean_s(all, all.stealing_us()));
  give(Use::computing, mean_s(all, all.working_us()) - (seconds - left_s));
  give(Use::others, delay_s(all));
  give(Use::sync, left_s);
  for (int kind = 0; kind < std::min<int>(all.small_calls_size(), account.small_calls.size());
       ++kind) {
    const wire::Account::SmallCalls& calls = all.small_calls(kind);
    account.small_calls[kind] = {calls.count(), std::min(seconds, mean_s(all, calls.us()))};
  }
  return account;
}

}  // namespace epocharray
