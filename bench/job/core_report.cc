#include "bench/job/core_report.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "monitoring/status/host_usage.h"

namespace epocharray::bench {
namespace {

using monitoring::HostUsage;
using nlohmann::ordered_json;

constexpr const char* kReduction = "core_usage";
constexpr std::array kWaits{"reads", "writes", "others", "sync"};
constexpr size_t kColumns = HostUsage::kFields + kWaits.size();
constexpr size_t kSlowestMachines = 3;

double rounded(double value) { return std::round(value * 100) / 100; }

/// One machine's figures, or the sum of all.
struct Row {
  void add(std::span<const std::int64_t> columns) {
    for (size_t field = 0; field < HostUsage::kFields; ++field)
      usage.values[field] += columns[field];
    for (size_t wait = 0; wait < kWaits.size(); ++wait) {
      waited_us[wait] += columns[HostUsage::kFields + wait];
    }
  }
  double total_s() const {
    const auto seconds = usage.core_seconds();
    return std::accumulate(seconds.begin(), seconds.end(), 0.0);
  }
  double idle_s() const { return usage.core_seconds().back(); }

  ordered_json core_seconds() const {
    ordered_json by_use;
    const auto seconds = usage.core_seconds();
    for (size_t use = 0; use < monitoring::kCoreUses; ++use) {
      by_use[monitoring::kCoreUseNames[use]] = rounded(seconds[use]);
    }
    return by_use;
  }
  /// The kernel does not say why a core is idle, so this divides the idle time in proportion to the
  /// threads' waits.
  double idle_s_for(size_t wait) const {
    const double all_us = std::accumulate(waited_us.begin(), waited_us.end(), 0.0);
    return all_us == 0 ? 0 : idle_s() * waited_us[wait] / all_us;
  }

  int machine = 0;
  HostUsage usage;
  std::array<double, kWaits.size()> waited_us{};
};

/// The least idle first: those are what the others waited for.
ordered_json slowest_of(std::vector<Row> hosts) {
  std::ranges::stable_sort(hosts, {},
                           [](const Row& host) { return host.idle_s() / host.total_s(); });
  hosts.resize(std::min(hosts.size(), kSlowestMachines));
  ordered_json slowest = ordered_json::array();
  for (const Row& host : hosts) {
    slowest.push_back({{"machine", host.machine},
                       {"core_seconds", host.core_seconds()},
                       {"network_bytes", host.usage.values[HostUsage::host_bytes_sent]}});
  }
  return slowest;
}

}  // namespace

void contribute_core_usage(const Phase& phase, const Job& job, const CounterWatch& since) {
  const std::map<std::string, std::uint64_t> rises = since.rises();
  std::vector<std::int64_t> rows(job.machines() * kColumns);
  auto column = rows.begin() + job.machine() * kColumns;
  for (const char* field : HostUsage::kFieldNames) *column++ = rises.at(field);
  for (const char* wait : kWaits) *column++ = rises.at(std::string("waited_for_") + wait + "_us");
  phase.reduce(kReduction, Reduce::sum, rows);
}

CoreReport::CoreReport(const Results& results) : rows_(results.integers(kReduction)) {}

CoreReport& CoreReport::operator+=(const CoreReport& other) {
  rows_.resize(std::max(rows_.size(), other.rows_.size()));
  for (size_t at = 0; at < other.rows_.size(); ++at) rows_[at] += other.rows_[at];
  return *this;
}

ordered_json CoreReport::to_json() const {
  Row all;
  std::vector<Row> hosts;
  for (size_t at = 0; at < rows_.size(); at += kColumns) {
    const auto columns = std::span(rows_).subspan(at, kColumns);
    all.add(columns);
    Row row{.machine = static_cast<int>(at / kColumns)};
    row.add(columns);
    if (row.total_s() > 0) hosts.push_back(row);
  }
  // Emulated machines share one host, and only the first of them reports that host's usage.
  if (hosts.size() == 1) hosts = {all};

  ordered_json idle;
  for (size_t wait = 0; wait < kWaits.size(); ++wait) {
    double seconds = 0;
    for (const Row& host : hosts) seconds += host.idle_s_for(wait);
    idle[kWaits[wait]] = rounded(seconds);
  }
  return {{"core_seconds", all.core_seconds()},
          {"idle_seconds_by_wait", idle},
          {"network_bytes", all.usage.values[HostUsage::host_bytes_sent]},
          {"slowest_machines", slowest_of(std::move(hosts))}};
}

}  // namespace epocharray::bench
