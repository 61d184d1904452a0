#include "launcher/link/lease_holder.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace epocharray {
namespace {

TEST(LeaseHolder, HasEndedOnlyIfThisKernelSaysSo) {
  LeaseHolder holder = LeaseHolder::of_this_process(UINT64_MAX);
  holder.pid = fork();
  if (holder.pid == 0) _exit(raise(SIGSTOP));
  ASSERT_EQ(waitpid(holder.pid, nullptr, WUNTRACED), holder.pid);
  holder = LeaseHolder::parse(holder.text());
  EXPECT_EQ(holder.process, UINT64_MAX);
  EXPECT_FALSE(holder.has_ended());

  ASSERT_GT(holder.pid, 0);
  kill(holder.pid, SIGKILL);
  waitpid(holder.pid, nullptr, 0);
  EXPECT_TRUE(holder.has_ended());

  ++holder.pid_namespace;
  EXPECT_FALSE(holder.has_ended());
  EXPECT_FALSE(LeaseHolder::parse("").has_ended());
}

}  // namespace
}  // namespace epocharray
