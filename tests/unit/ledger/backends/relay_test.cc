// Two hosts of a large job, of which the first passes bases on to the second.
#include "ledger/backends/relay.h"

#include <gmock/gmock.h>

#include <random>

#include "launcher/link/store_folder.h"
#include "ledger_harness.h"
#include "lone_etcd.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

class Launcher {
 public:
  Launcher(Settings of_etcd, uint16_t port, const std::string& parent_url)
      : settings_(std::move(of_etcd)) {
    const Url url{true, Url::parse(settings_.launcher_url).host, port};
    settings_.launcher_url = url.text();
    settings_.machine = std::to_string(port);
    settings_.expected_machines = 2;
    settings_.expected_workers = 256;
    settings_.failure_timeout = 20s;
    loop_.enter([&] {
      relay_.emplace(loop_, settings_, parent_url);
      server_.emplace(
          loop_, url, tls_from_secret(settings_.secret),
          [](std::string_view) { return HttpServer::Page(); },
          HttpServer::Service{kRelayPath, std::bind_front(&Launcher::answer, this)});
    });
  }
  ~Launcher() {
    loop_.enter([&] {
      server_.reset();
      relay_.reset();
    });
  }

  Settings worker(int index) const {
    Settings settings = settings_;
    settings.name = fmt::format("{}/{}", settings.machine, index);
    return settings;
  }

  std::atomic<size_t> bytes_sent = 0;
  std::atomic<bool> is_silent = false;

 private:
  Task<std::string> answer(std::string request) {
    if (is_silent) co_await sleep(loop_, 1h);
    std::string reply = co_await relay_->answer(std::move(request));
    bytes_sent += reply.size();
    co_return reply;
  }

  Settings settings_;
  RealLoop loop_;
  std::optional<Relay> relay_;
  std::optional<HttpServer> server_;
};

class Relays : public testing::Test {
 protected:
  Relays() { std::ranges::generate(record_, std::mt19937(1)); }

  /// Changes the record's start, so that it needs a new base.
  void swap_with(BlockingLedger& writer) {
    record_.insert(0, "new");
    const Ledger::Swap swap = writer.swap(writer.read().version, record_);
    EXPECT_TRUE(swap.won) << swap.error;
  }

  StoreFolder folder_{""};
  LoneEtcd etcd_{folder_.path()};
  Launcher parent_{etcd_.worker_settings(), 14801, ""};
  Launcher child_{etcd_.worker_settings(), 14802, parent_.worker(0).launcher_url};
  BlockingLedger outsider_{etcd_.worker_settings()};
  BlockingLedger first_{child_.worker(0)};
  BlockingLedger second_{child_.worker(1)};
  std::string record_ = std::string(50'000, '\0');
};

TEST_F(Relays, AListComesDownTheTreeOnceAndThenOnlyItsChanges) {
  swap_with(outsider_);
  EXPECT_TRUE(first_.read().record == record_ && second_.read().record == record_);
  EXPECT_THAT(parent_.bytes_sent.exchange(0),
              testing::AllOf(testing::Gt(50'000), testing::Lt(60'000)));
  child_.bytes_sent = 0;
  for (BlockingLedger* writer : {&outsider_, &first_, &second_}) {
    swap_with(*writer);
    EXPECT_TRUE(second_.read().record == record_ && first_.read().record == record_);
  }
  EXPECT_THAT(parent_.bytes_sent.load(), testing::AllOf(testing::Gt(0), testing::Lt(1000)));
  EXPECT_LT(child_.bytes_sent, 2000);
}

TEST_F(Relays, AHostWhoseParentIsSilentReadsEtcd) {
  parent_.is_silent = true;
  swap_with(outsider_);
  EXPECT_TRUE(second_.read().record == record_ && first_.read().record == record_);
  EXPECT_GT(child_.bytes_sent, 100'000) << "its workers have stayed with their own launcher";
}

TEST_F(Relays, AWorkerWhoseLauncherIsSilentUsesEtcd) {
  EXPECT_EQ(first_.post("first", "pooled"), "");
  child_.is_silent = true;
  EXPECT_EQ(second_.post("second", "alone"), "");
  swap_with(second_);
  EXPECT_TRUE(outsider_.read().record == record_);
  const std::vector<std::string> values = second_.registrations().values;
  ASSERT_EQ(values.size(), 2);
  EXPECT_THAT((std::vector{registrations_in(values[0]).at(0), registrations_in(values[1]).at(0)}),
              testing::UnorderedElementsAre("pooled", "alone"));
}

TEST_F(Relays, ARelayOfAnotherLedgerIsNotBelieved) {
  swap_with(outsider_);
  Settings settings = child_.worker(1);
  settings.etcd_prefix += "-next";
  EXPECT_EQ(BlockingLedger(settings).read().version, 0);
}

}  // namespace
}  // namespace epocharray
