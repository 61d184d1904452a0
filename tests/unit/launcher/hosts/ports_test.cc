#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "platform/https/http_server.h"

namespace epocharray {
namespace {

// A probe that the loop's thread watched made a launcher find its own port in use, now and then.
TEST(Ports, AProbedPortIsFreeAtOnceWhileALoopRuns) {
  RealLoop loop;
  const Url url{.host = fmt::format("127.77.{}.{}", getpid() / 250 % 250, getpid() % 250 + 1),
                .port = 14700};
  for (int round = 0; round < 20'000; ++round) ASSERT_NO_THROW(probe_port(url)) << round;
}

}  // namespace
}  // namespace epocharray
