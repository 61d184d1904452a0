// Hosts whose names have several addresses, or get a new one.
#include <dlfcn.h>
#include <netdb.h>

#include <mutex>

#include "unit/platform/tcp/raw_socket.h"
#include "unit/platform/tcp/test_worker.h"

namespace epocharray {
namespace {

const std::string kName = "node.invalid";
/// Its lookups wait for as long as a test holds `name_server`.
const std::string kLostName = "lost.invalid";
std::mutex name_server;

std::mutex published_mutex;
std::vector<std::string> published;

void publish(std::vector<std::string> addresses) {
  const std::lock_guard lock(published_mutex);
  published = std::move(addresses);
}

/// A port that answers no attempt to connect, because its backlog is full.
struct SilentPort {
  SilentPort(const char* address, uint16_t port) {
    const RawSocket::Tcp::endpoint endpoint(boost::asio::ip::make_address(address), port);
    listener.set_option(RawSocket::Tcp::acceptor::reuse_address(true));
    listener.bind(endpoint);
    listener.listen(0);
    filler.connect(endpoint);
  }

  boost::asio::io_context context;
  RawSocket::Tcp::acceptor listener{context, RawSocket::Tcp::v4()};
  RawSocket::Tcp::socket filler{context};
};

struct NamesTest : testing::Test {
  NamesTest() { server.serve(); }

  TestWorker server;
  TestWorker client;
  const std::string by_name = kName + ":" + std::to_string(server.port());
};

TEST_F(NamesTest, AnAddressThatHasFallenSilentIsLookedUpAgain) {
  std::optional<TestWorker> old(TcpOptions{.host = "127.0.0.2", .secret = kTestOptions.secret});
  old->serve();
  publish({"127.0.0.2"});
  ASSERT_EQ(client.call(kName + ":" + std::to_string(old->port())).head, "hello");
  old.reset();

  const SilentPort silent("127.0.0.2", server.port());
  publish({"127.0.0.1"});
  auto& given_up = client.start(by_name, TrafficClass::control, "");
  client.loop.enter([&] { given_up.pending.reset(); });
  EXPECT_EQ(client.call(by_name).head, "hello");
}

TEST_F(NamesTest, ASilentOrRefusingAddressDoesNotHideTheNext) {
  const SilentPort silent("127.0.0.2", server.port());
  publish({"127.0.0.2", "127.0.0.3", "127.0.0.1"});
  EXPECT_EQ(client.call(by_name).head, "hello");
}

TEST_F(NamesTest, ASlowLookupOfOneNameHoldsUpNoOther) {
  const std::lock_guard silence(name_server);
  for (int port = 1; port <= 40; ++port)
    client.start(kLostName + ":" + std::to_string(port), TrafficClass::control, "");
  publish({"127.0.0.1"});
  EXPECT_EQ(client.call(by_name).head, "hello");
}

}  // namespace
}  // namespace epocharray

/// Takes the place of the C library's, and gives the published addresses for `kName`.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** results) {
  using namespace epocharray;
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name != nullptr && name == kLostName) {
    const std::lock_guard answer(name_server);
    return EAI_NONAME;
  }
  if (name == nullptr || name != kName) return real(name, service, hints, results);
  const std::lock_guard lock(published_mutex);
  addrinfo numeric = *hints;
  numeric.ai_flags = AI_NUMERICHOST;
  for (const std::string& address : published) {
    if (const int error = real(address.c_str(), service, &numeric, results)) return error;
    while (*results != nullptr) results = &(*results)->ai_next;
  }
  return 0;
}
