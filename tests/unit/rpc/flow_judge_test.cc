#include "rpc/flow_judge.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using Ticks = std::vector<int>;

constexpr uint64_t kMegabyte = 1 << 20;

/// The ticks, of 250 ms, at which a connection is found slow. `advance` is what happens in one.
Ticks verdicts(int ticks, const std::function<void(Flow&, int tick)>& advance) {
  FlowJudge judge(250ms);
  Flow flow{1, "peer", TrafficClass::write};
  Ticks found;
  for (int tick = 0; tick < ticks; ++tick) {
    advance(flow, tick);
    if (judge.judge({&flow, 1}).empty()) continue;
    found.push_back(tick);
    flow.predecessor = flow.connection++;
  }
  return found;
}

void acknowledge(Flow& flow, uint64_t bytes, uint64_t backlog_bytes) {
  flow.acknowledged_bytes += bytes;
  flow.sent_bytes = flow.acknowledged_bytes + backlog_bytes;
}

TEST(FlowJudge, ACrawlIsFoundInASecondAndThenEverLater) {
  EXPECT_EQ(verdicts(130, [](Flow& flow, int) { acknowledge(flow, 8000, kMegabyte); }),
            (Ticks{4, 13, 30, 63, 128}));
}

TEST(FlowJudge, ACrawlIsMeasuredAgainstWhatTheLinkHasCarried) {
  const auto after = [](uint64_t first_bytes) {
    return verdicts(8, [=](Flow& flow, int tick) {
      acknowledge(flow, tick == 1 ? first_bytes : kMegabyte / 8, kMegabyte);
    });
  };
  EXPECT_EQ(after(kMegabyte), Ticks());
  EXPECT_EQ(after(100 * kMegabyte), Ticks{5});
}

TEST(FlowJudge, ABurstOfAcknowledgementsDoesNotHideACrawl) {
  const auto in_bursts = [](Flow& flow, int tick) {
    acknowledge(flow, tick % 4 == 2 ? 45000 : 0, kMegabyte);
  };
  EXPECT_EQ(verdicts(8, in_bursts), Ticks{4});
}

TEST(FlowJudge, RepliesCanCrawlToo) {
  const auto trickle = [](Flow& flow, int) {
    flow.received_bytes += 8000;
    flow.is_mid_reply = true;
  };
  EXPECT_EQ(verdicts(8, trickle), Ticks{4});
}

TEST(FlowJudge, FewBytesThatAreAcknowledgedAtOnceAreNoCrawl) {
  EXPECT_EQ(verdicts(100, [](Flow& flow, int) { acknowledge(flow, 100, 50); }), Ticks());
}

TEST(FlowJudge, APeerWithoutRoomIsNotTheConnectionsFault) {
  const auto block = [](Flow& flow, int) {
    acknowledge(flow, 0, kMegabyte);
    flow.is_peer_full = true;
  };
  EXPECT_EQ(verdicts(100, block), Ticks());
}

TEST(FlowJudge, AQuietConnectionGetsLonger) {
  EXPECT_EQ(verdicts(30, [](Flow&, int) {}), Ticks{20});
}

}  // namespace
}  // namespace epocharray
