#include "platform/loop/idle_cores.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

namespace epocharray {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(5);
constexpr double kWeightOfSample = 0.25;
/// Idle cores exist while less than this share of the cores is running a thread. Spinning threads
/// count. Much beyond half, threads would begin to share physical cores.
constexpr double kBusyShare = 0.6;

/// A container with a quota counts as having no idle core, however idle its host is.
double count_usable_cores() {
  std::string quota;
  if (std::ifstream("/sys/fs/cgroup/cpu.max") >> quota && quota != "max") return 0;
  if (std::ifstream("/sys/fs/cgroup/cpu/cpu.cfs_quota_us") >> quota && quota != "-1") return 0;
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 0;
}

/// How many threads of the whole host are running or ready to run, at this moment.
std::optional<int> running_threads(const Descriptor& load_file) {
  std::array<char, 128> text{};
  if (pread(load_file.get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
  std::istringstream fields(text.data());
  std::string average;
  int running = 0;
  if (!(fields >> average >> average >> average >> running)) return std::nullopt;
  return running;
}

}  // namespace

IdleCores::IdleCores()
    : usable_cores_(count_usable_cores()),
      load_file_(open("/proc/loadavg", O_RDONLY | O_CLOEXEC)),
      mean_running_(usable_cores_) {}

void IdleCores::update(Time now) {
  if (now < next_sample_) return;
  const std::optional<int> running = running_threads(load_file_);
  if (!running) {
    next_sample_ = Time::max();
    return exist_.store(false);
  }
  // On a crowded host even reading the load is a cost, and the answer won't change soon.
  next_sample_ = now + kSampleInterval * (*running > usable_cores_ ? 20 : 1);
  mean_running_ += kWeightOfSample * (*running - mean_running_);
  // One more core for the thread that is being waited for.
  exist_.store(mean_running_ + 1 <= kBusyShare * usable_cores_, std::memory_order_relaxed);
}

}  // namespace epocharray
