// What the etcd ledger does when the server misbehaves, or the client is a stranger.
#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>

#include "base/hash.h"
#include "fake_etcd.h"
#include "launcher/link/store_folder.h"
#include "ledger/record/ledger_record.h"
#include "ledger_harness.h"
#include "lone_etcd.h"

namespace epocharray {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;

/// Accepts connections, as the kernel does for a paused process, and never answers.
class SilentServer {
 public:
  std::string url() const {
    return fmt::format("http://127.0.0.1:{}", acceptor_.local_endpoint().port());
  }
  int connections() {
    acceptor_.non_blocking(true);
    int count = 0;
    for (boost::system::error_code none; acceptor_.accept(none), !none;) ++count;
    return count;
  }

 private:
  boost::asio::io_context context_;
  tcp::acceptor acceptor_{context_, {boost::asio::ip::address_v4::loopback(), 0}};
};

TEST(EtcdLedger, ASwapWithoutAnAnswerIsUnknownAndNotSentAgain) {
  SilentServer first, second;
  BlockingLedger ledger(settings_for({first.url(), second.url()}));
  EXPECT_THAT(ledger.swap(0, "record").error, HasSubstr("no answer in time"));
  EXPECT_EQ(first.connections() + second.connections(), 1);
}

TEST(EtcdLedger, AReadTriesEveryEndpointAndThenGivesUp) {
  SilentServer first, second;
  BlockingLedger ledger(settings_for({first.url(), second.url()}));
  EXPECT_THAT(ledger.read().error, HasSubstr("no answer in time"));
  EXPECT_GE(first.connections(), 1);
  EXPECT_GE(second.connections(), 1);
}

std::string noise(size_t bytes) {
  std::string text;
  while (text.size() < bytes) text += static_cast<char>(scramble(text.size()));
  return text;
}

TEST(EtcdLedger, ALongListThatIsSlowToComeIsReadInTheEnd) {
  FakeEtcd etcd;
  etcd.set_voters(1);
  const Settings settings = settings_for({etcd.url(0)});
  BlockingLedger writer(settings), reader(settings);
  const Ledger::Version first = writer.swap(0, "short").version;
  ASSERT_TRUE(writer.swap(first, noise(10'000)).won);
  etcd.delay_large_answers(std::chrono::milliseconds(3100));
  // Each read begins with a small request, which is answered at once.
  Ledger::Reading reading;
  for (int tries = 0; tries < 5 && reading.version == 0; ++tries) reading = reader.read(first);
  EXPECT_TRUE(reading.record == noise(10'000)) << reading.error;
}

TEST(EtcdLedger, ARecordThatIsTooLargeIsRefusedForCertain) {
  const StoreFolder folder("");
  const LoneEtcd etcd(folder.path());
  BlockingLedger ledger(etcd.worker_settings());
  for (const size_t bytes : {4'300'000, 5'000'000}) {
    Ledger::Swap swap = ledger.swap(0, noise(bytes));
    // On a busy host a try may run out of time.
    for (int tries = 0; tries < 10 && !swap.error.empty(); ++tries) {
      swap = ledger.swap(0, noise(bytes));
    }
    EXPECT_TRUE(swap.is_too_large && !swap.won) << swap.error;
  }
}

TEST(EtcdLedger, AWorkerWhoseEndpointsAreAllGoneAsksItsLauncher) {
  const StoreFolder folder("");
  const LoneEtcd etcd(folder.path());
  Settings settings = etcd.worker_settings();
  settings.etcd_endpoints = {"https://127.0.0.1:1"};
  EXPECT_TRUE(BlockingLedger(settings).swap(0, "record").won);
}

/// Returns the endpoint that the client uses afterwards.
std::string try_to_return(RealLoop& loop, EtcdClient& client, const std::string& url) {
  std::promise<std::string> endpoint;
  const auto attempt = [&]() -> Task<> {
    co_await client.try_to_return_to(Url::parse(url).host);
    endpoint.set_value(client.current_endpoint());
  };
  std::optional<Scope> scope;
  loop.enter([&] { scope.emplace().spawn(attempt()); });
  const Finally end([&] { loop.enter([&] { scope.reset(); }); });
  return endpoint.get_future().get();
}

TEST(EtcdClient, ReturnsOnlyToAMemberThatServesARead) {
  const StoreFolder folder("");
  const LoneEtcd etcd(folder.path());
  const SilentServer silent;
  const Settings settings = etcd.worker_settings();
  const std::string sound = settings.etcd_endpoints.at(0);
  RealLoop loop;
  std::optional<EtcdClient> client;
  const Finally end([&] { loop.enter([&] { client.reset(); }); });
  loop.enter([&] {
    client.emplace(loop, tls_from_secret(settings.secret));
    client->set_endpoints({silent.url(), sound});
    client->use_endpoint(0);
  });
  // On a busy host a try may run out of time.
  for (int tries = 0; tries < 50 && try_to_return(loop, *client, sound) != sound;) ++tries;
  EXPECT_EQ(try_to_return(loop, *client, silent.url()), sound);
}

TEST(EtcdLedger, AMembersUrlNamesItsHostAndFitsInTls) {
  const std::string long_name =
      std::string(63, 'a') + "." + std::string(63, 'b') + ".svc.cluster.local";
  for (const std::string& host : std::vector<std::string>{"fd42::1", "Zz-7a.z7a", long_name}) {
    EXPECT_EQ(host_of_member_url(member_url(host)), host);
    EXPECT_LT(member_url(host).size(), 255u);
  }
}

TEST(EtcdLedger, AnotherStoresEtcdIsNotTakenForAnEmptyLedger) {
  const StoreFolder folder("");
  const LoneEtcd etcd(folder.path());
  Settings settings = etcd.worker_settings();
  settings.etcd_cluster_id = 1;
  EXPECT_THAT(BlockingLedger(settings).read().error, HasSubstr("another store"));
}

TEST(EtcdLedger, AnotherSecretGetsNowhere) {
  const StoreFolder folder("");
  const LoneEtcd etcd(folder.path());
  Settings settings = etcd.worker_settings();
  settings.secret = generate_secret();
  EXPECT_THAT(BlockingLedger(settings).swap(0, "record").error, HasSubstr("TLS"));
}

}  // namespace
}  // namespace epocharray
