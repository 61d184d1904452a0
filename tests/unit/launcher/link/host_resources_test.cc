#include "launcher/link/host_resources.h"

#include <gtest/gtest.h>

#include <fstream>

#include "unit/temporary_folder.h"

namespace epocharray {
namespace {

constexpr uint64_t kGiB = 1 << 30;

class Cgroups : public testing::Test {
 protected:
  void write(const std::string& name, const std::string& text) const {
    const std::filesystem::path path = root_.path() + name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }

  TemporaryFolder root_;
};

TEST_F(Cgroups, AnAncestorsLimitsCountAsUnderSlurm) {
  write("/proc/self/cgroup", "0::/job_7/step_0\n");
  write("/sys/fs/cgroup/job_7/memory.max", "4294967296\n");
  write("/sys/fs/cgroup/job_7/cpu.max", "max 100000\n");
  write("/sys/fs/cgroup/job_7/step_0/memory.max", "max\n");
  write("/sys/fs/cgroup/job_7/step_0/cpu.max", "250000 100000\n");
  EXPECT_EQ(cgroup_limits(root_.path()).memory_bytes, 4 * kGiB);
  EXPECT_EQ(cgroup_limits(root_.path()).cores, 2.5);
}

TEST_F(Cgroups, AContainerOfVersionOneSeesItsCgroupAtTheTop) {
  write("/proc/self/cgroup", "4:memory:/docker/abc\n2:cpu,cpuacct:/docker/abc\n");
  write("/sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824\n");
  write("/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  write("/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(cgroup_limits(root_.path()).memory_bytes, kGiB);
  EXPECT_FALSE(cgroup_limits(root_.path()).cores);
  write("/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "300000\n");
  EXPECT_EQ(cgroup_limits(root_.path()).cores, 3);
}

TEST(HostShare, AJobTakesTheCoresAndAQuarterOfTheMemoryAtMost) {
  for (const int cores : {1, 2, 3, 6, 7, 32, 384}) {
    for (const uint64_t memory_bytes : {kGiB / 4, kGiB, 16 * kGiB, 1024 * kGiB}) {
      const HostShare host{cores, memory_bytes};
      const int workers = host.workers(), threads = host.threads(workers);
      EXPECT_LE(workers * host.cache_bytes(workers, threads), memory_bytes / 4);
      EXPECT_GE(host.cache_bytes(workers, threads) / threads, 16 << 20);
      if (memory_bytes >= cores * kGiB / 8) {
        EXPECT_NEAR(workers * threads, cores, 1) << cores << " cores and " << memory_bytes;
      }
    }
  }
}

TEST(HostShare, FewerWorkersAreStartedIfTheUserAsksForLargeOnes) {
  const HostShare host{32, 128 * kGiB};
  EXPECT_EQ(host.workers(16), 2);
  EXPECT_EQ(host.workers(0, 8 * kGiB), 4);
}

}  // namespace
}  // namespace epocharray
