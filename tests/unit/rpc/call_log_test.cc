#include "rpc/call_log.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

/// Notes the reply's head, or that the call was refused.
class Noting final : public Responder {
 public:
  explicit Noting(std::string& outcome) : outcome_(outcome) {}
  ~Noting() override {
    if (outcome_.empty()) outcome_ = "refused";
  }
  void reply(Packet packet) override { outcome_ = packet.head; }

 private:
  std::string& outcome_;
};

class CallLogTest : public testing::Test {
 protected:
  wire::Request open(CallNumbers::Call& call, bool may_wait_long = false) {
    wire::Request request;
    numbers.open(call, may_wait_long);
    request.set_number(call.number);
    numbers.report_ended(request);
    return request;
  }
  std::unique_ptr<Responder> deliver(wire::Request request, uint32_t resends) {
    request.set_resends(resends);
    return log.admit(request, std::make_unique<Noting>(outcomes[{request.number(), resends}]));
  }
  std::string outcome(uint64_t number, uint32_t resends) { return outcomes[{number, resends}]; }

  std::map<std::pair<uint64_t, uint32_t>, std::string> outcomes;
  CallNumbers numbers;
  CallLog log;
  CallNumbers::Call call;
};

TEST_F(CallLogTest, TheReplyGoesToTheCopyThatWasSentLast) {
  const wire::Request request = open(call);
  const auto responder = deliver(request, 1);
  EXPECT_FALSE(deliver(request, 2));
  EXPECT_FALSE(deliver(request, 0));
  responder->reply({"done"});
  EXPECT_EQ(outcome(1, 2), "done");
}

TEST_F(CallLogTest, ARepeatGetsTheKeptReply) {
  const wire::Request request = open(call);
  deliver(request, 0)->reply({"done"});
  EXPECT_FALSE(deliver(request, 1));
  EXPECT_EQ(outcome(1, 1), "done");
}

TEST_F(CallLogTest, ARefusalIsRepeated) {
  const wire::Request request = open(call);
  EXPECT_TRUE(deliver(request, 0));
  EXPECT_FALSE(deliver(request, 1));
  EXPECT_EQ(outcome(1, 1), "refused");
}

TEST_F(CallLogTest, ABlockIsReadBackAgainOnlyForALaterCopy) {
  wire::Request request = open(call);
  request.mutable_read_back();
  deliver(request, 1)->reply({"block"});
  EXPECT_FALSE(deliver(request, 0));
  EXPECT_TRUE(deliver(request, 2));
}

TEST_F(CallLogTest, AWaitingCallMayBeOvertakenByAnyNumberOfOthers) {
  const wire::Request round = open(call, true);
  wire::Request first;
  for (int count = 0; count < 100; ++count) {
    CallNumbers::Call prompt;
    const wire::Request request = open(prompt);
    if (count == 0) first = request;
    deliver(request, 0)->reply({"done"});
  }
  EXPECT_EQ(log.size(), 2);
  EXPECT_FALSE(deliver(first, 1));
  EXPECT_TRUE(deliver(round, 0));
}

}  // namespace
}  // namespace epocharray
