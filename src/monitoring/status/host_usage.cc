#include "monitoring/status/host_usage.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace epocharray::monitoring {
namespace {

constexpr uint64_t kMicrosecondsPerSecond = 1'000'000;

uint64_t microseconds(const timeval& time) {
  return time.tv_sec * kMicrosecondsPerSecond + time.tv_usec;
}

void read_cores(HostUsage& usage) {
  std::ifstream file("/proc/stat");
  std::string label;
  uint64_t user = 0, nice = 0, system = 0, idle = 0, iowait = 0, irq = 0, softirq = 0, steal = 0;
  file >> label >> user >> nice >> system >> idle >> iowait >> irq >> softirq >> steal;
  const uint64_t tick_us = kMicrosecondsPerSecond / sysconf(_SC_CLK_TCK);
  usage.values[HostUsage::host_busy_us] = (user + nice + system) * tick_us;
  usage.values[HostUsage::host_interrupts_us] = (irq + softirq) * tick_us;
  usage.values[HostUsage::host_stolen_us] = steal * tick_us;
  usage.values[HostUsage::host_idle_us] = (idle + iowait) * tick_us;
}

void read_interfaces(HostUsage& usage) {
  constexpr size_t kReceivedColumn = 0;
  constexpr size_t kSentColumn = 8;
  uint64_t& sent = usage.values[HostUsage::host_bytes_sent];
  uint64_t& received = usage.values[HostUsage::host_bytes_received];
  std::ifstream file("/proc/net/dev");
  for (std::string line; std::getline(file, line);) {
    std::ranges::replace(line, ':', ' ');
    std::istringstream words(line);
    std::string name;
    std::array<uint64_t, kSentColumn + 1> columns{};
    words >> name;
    for (uint64_t& column : columns) words >> column;
    if (!words || name == "lo") continue;
    if (columns[kSentColumn] + columns[kReceivedColumn] <= sent + received) continue;
    sent = columns[kSentColumn];
    received = columns[kReceivedColumn];
  }
}

}  // namespace

HostUsage HostUsage::of_process() {
  rusage used{};
  getrusage(RUSAGE_SELF, &used);
  HostUsage usage;
  usage.values[cpu_user_us] = microseconds(used.ru_utime);
  usage.values[cpu_kernel_us] = microseconds(used.ru_stime);
  return usage;
}

HostUsage HostUsage::of_host() {
  HostUsage usage;
  read_cores(usage);
  read_interfaces(usage);
  return usage;
}

HostUsage& HostUsage::operator+=(const HostUsage& other) {
  for (size_t field = 0; field < kFields; ++field) values[field] += other.values[field];
  return *this;
}

HostUsage HostUsage::operator-(const HostUsage& earlier) const {
  HostUsage rise;
  for (size_t field = 0; field < kFields; ++field) {
    rise.values[field] = values[field] - std::min(values[field], earlier.values[field]);
  }
  return rise;
}

std::array<double, kCoreUses> HostUsage::core_seconds() const {
  const auto seconds = [this](Field field) {
    return double(values[field]) / kMicrosecondsPerSecond;
  };
  // Some kernels count the interrupts that hit a process as its CPU time. So the workers' time is
  // capped at the host's busy time.
  const double busy = seconds(host_busy_us);
  const double user = std::min(seconds(cpu_user_us), busy);
  const double kernel = std::min(seconds(cpu_kernel_us), busy - user);
  return {user,
          kernel,
          seconds(host_interrupts_us),
          busy - user - kernel,
          seconds(host_stolen_us),
          seconds(host_idle_us)};
}

}  // namespace epocharray::monitoring
