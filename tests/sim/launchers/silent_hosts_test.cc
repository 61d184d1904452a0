// Jobs whose --hosts still names hosts that are long gone.
#include <gtest/gtest.h>

#include "sim/launchers/sim_hosts.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

// The job might end meanwhile, and would not wait for a host that has not joined its ledger.
TEST(SilentHosts, AreNotAwaitedByAnAddedHostThatHasFoundTheJobAtWork) {
  World world{1};
  Hosts hosts(world, 9, /*verbose=*/false);
  const std::vector<std::string> all = hosts.names();
  const std::vector left(all.begin(), all.begin() + 3);
  const std::vector listed(all.begin(), all.end() - 1);
  for (const std::string& host : left) hosts.launch(host, {.listed = left});
  world.run_for(10s);
  for (const std::string& host : left) hosts.stop_launcher(host);
  for (const std::string& host : left) hosts.launch(host, {.listed = listed, .may_be_new = true});
  world.run_for(60s);

  hosts.launch(all.back(), {.listed = listed});
  // Its first poll waits 4 s for them. To hear more of them it would wait 10 s.
  world.run_for(9s);
  EXPECT_TRUE(hosts.is_working(all.back()));
  EXPECT_EQ(hosts.breach(), "");
}

}  // namespace
}  // namespace epocharray::sim
