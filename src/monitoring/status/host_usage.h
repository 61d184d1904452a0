// What a job's hosts have spent, as the kernel counts it: every core-second, and every byte sent.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace epocharray::monitoring {

/// What a core's time can go to.
enum class CoreUse {
  user,        ///< The workers' own instructions.
  kernel,      ///< Their system calls and page faults.
  interrupts,  ///< Hard and soft, which is mostly the network's stack.
  foreign,     ///< Other processes and kernel threads: tunnels, etcd, the launcher.
  stolen,      ///< By the hypervisor.
  idle,
};
constexpr size_t kCoreUses = 6;
constexpr std::array<const char*, kCoreUses> kCoreUseNames{"user",    "kernel", "interrupts",
                                                           "foreign", "stolen", "idle"};

/// Totals that can be added over workers and subtracted over time. Each worker counts its own
/// process, and one worker on each host counts the host.
struct HostUsage {
  enum Field {
    cpu_user_us,
    cpu_kernel_us,
    host_busy_us,  ///< Of all processes, the workers too.
    host_interrupts_us,
    host_stolen_us,
    host_idle_us,
    host_bytes_sent,
    host_bytes_received,
  };
  static constexpr size_t kFields = 8;
  /// Also the names of the counters.
  static constexpr std::array<const char*, kFields> kFieldNames{
      "cpu_user_us",    "cpu_kernel_us", "host_busy_us",    "host_interrupts_us",
      "host_stolen_us", "host_idle_us",  "host_bytes_sent", "host_bytes_received"};

  /// Since this process began.
  static HostUsage of_process();
  /// Since the host was booted. The bytes are those of its busiest network interface other than
  /// loopback, so that a bond or a tunnel counts only once. Zeros if /proc can't be read.
  static HostUsage of_host();

  HostUsage& operator+=(const HostUsage& other);
  /// A field that has gone back, as when an interface is replaced, gives 0.
  HostUsage operator-(const HostUsage& earlier) const;

  /// By CoreUse. They add up to the hosts' cores times the time that has passed.
  std::array<double, kCoreUses> core_seconds() const;

  std::array<uint64_t, kFields> values{};
};

}  // namespace epocharray::monitoring
