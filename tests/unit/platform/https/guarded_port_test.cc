// The launcher's ports and their clients, faced with strangers.
#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <future>

#include "epocharray/errors.hpp"
#include "platform/https/http_client.h"
#include "platform/https/http_server.h"
#include "unit/platform/tcp/raw_socket.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using namespace std::string_literals;
using testing::HasSubstr;

constexpr char kHandshakeRecord = 0x16;

std::string big_endian(size_t number, int bytes) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(number >> 8 * bytes);
  return text;
}

/// The first message of a TLS client that offers only this group.
std::string client_hello(const char* group) {
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX_set1_groups_list(context.get(), group);
  const std::shared_ptr<SSL> ssl(SSL_new(context.get()), SSL_free);
  SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_connect(ssl.get());
  char* bytes = nullptr;
  const size_t size = BIO_get_mem_data(SSL_get_wbio(ssl.get()), &bytes);
  return {bytes, size};
}

/// A server that declines early data skips the records that follow, and empty ones without end.
std::string with_early_data(const std::string& hello) {
  std::string body = hello.substr(9);
  size_t at = 34;
  for (const int length_bytes : {1, 2, 1}) {  // The session's id, the ciphers, the compressions.
    at += length_bytes;
    at += static_cast<unsigned char>(body[at - 1]);
  }
  body += big_endian(42, 2) + big_endian(0, 2);
  body.replace(at, 2, big_endian(body.size() - at - 2, 2));
  return hello.substr(0, 3) + big_endian(body.size() + 4, 2) + hello[5] +
         big_endian(body.size(), 3) + body;
}

/// Whether the other end hangs up before it has taken far more than the kernel can buffer.
bool is_cut_short(RawSocket& socket, const std::string& record) {
  std::string records;
  while (records.size() < 1 << 20) records += record;
  for (int megabytes = 0; megabytes < 48; ++megabytes) {
    if (!socket.send(records)) return true;
  }
  return false;
}

struct GuardedPortTest : testing::Test {
  ~GuardedPortTest() override {
    loop.enter([&] {
      scope.clear();
      client.reset();
      server.reset();
    });
  }

  void listen(bool secure) {
    url = {secure, "127.0.0.1", RawSocket::listen().local_endpoint().port()};
    loop.enter([&] {
      server.emplace(loop, url, tls, [](std::string_view) { return HttpServer::Page{"page"}; });
    });
  }

  /// Gives the page, or else the error.
  std::future<std::string> ask(const Url& whom) {
    std::promise<std::string> answer;
    auto future = answer.get_future();
    loop.enter([&] { scope.spawn(post(whom, std::move(answer))); });
    return future;
  }
  Task<> post(Url whom, std::promise<std::string> answer) {
    const HttpClient::Limits limits{60s, 60s};
    try {
      const HttpResponse response = co_await client->post(whom, "/", "", limits);
      answer.set_value(response.body);
    } catch (const std::runtime_error& error) {
      answer.set_value(error.what());
    }
  }

  /// The server's first bytes in answer to `request`, if those come while its loop is held.
  std::string answer_without_the_loop(const std::string& request) {
    std::future<std::string> answer;
    const bool is_answered = loop.enter([&] {
      answer = std::async(std::launch::async, [&] {
        RawSocket stranger(url.port);
        stranger.send(request);
        return stranger.receive_some();
      });
      return answer.wait_for(20s) == std::future_status::ready;
    });
    return is_answered ? answer.get() : "";
  }

  const Tls tls = tls_from_secret("the job's secret");
  RealLoop loop;
  Url url;
  std::optional<HttpServer> server;
  std::optional<HttpClient> client{std::in_place, loop, tls, 0};
  Scope scope;
};

TEST_F(GuardedPortTest, AHugeFieldInATrailerEndsOnlyItsConnection) {
  const std::string chunked =
      "Transfer-Encoding: chunked\r\n\r\n0\r\nX: " + std::string(66'000, 'y') + "\r\n\r\n";
  listen(false);
  RawSocket stranger(url.port);
  stranger.send("POST / HTTP/1.1\r\n" + chunked);
  EXPECT_TRUE(stranger.is_hung_up_on());
  EXPECT_EQ(ask(url).get(), "page");

  auto listener = RawSocket::listen();
  auto answer = ask({false, url.host, listener.local_endpoint().port()});
  RawSocket impostor(listener);
  impostor.receive_some();
  impostor.send("HTTP/1.1 200 OK\r\n" + chunked);
  EXPECT_THAT(answer.get(), HasSubstr("bad HTTP"));
}

TEST_F(GuardedPortTest, ACallersEndlessHandshakeIsCutShort) {
  listen(true);
  RawSocket stranger(url.port);
  stranger.send(with_early_data(client_hello("X25519")));
  ASSERT_EQ(stranger.receive_some()[0], kHandshakeRecord);
  EXPECT_TRUE(is_cut_short(stranger, "\x17\x03\x03\x00\x00"s));
  EXPECT_EQ(ask(url).get(), "page");
}

TEST_F(GuardedPortTest, AListenersEndlessHandshakeIsCutShort) {
  auto listener = RawSocket::listen();
  auto answer = ask({true, "127.0.0.1", listener.local_endpoint().port()});
  RawSocket impostor(listener);
  impostor.receive_some();
  const std::string hello_requests = "\x16\x03\x03\x40\x00"s + std::string(1 << 14, '\0');
  ASSERT_TRUE(is_cut_short(impostor, hello_requests));
  EXPECT_THAT(answer.get(), HasSubstr("too long"));
}

TEST_F(GuardedPortTest, AStrangersHandshakeTakesNothingOfTheLoop) {
  listen(true);
  EXPECT_EQ(answer_without_the_loop(client_hello("X25519"))[0], kHandshakeRecord);
}

TEST_F(GuardedPortTest, AStrangerCannotChooseACostlyGroup) {
  listen(true);
  RawSocket stranger(url.port);
  stranger.send(client_hello("P-384"));
  EXPECT_NE(stranger.receive_some()[0], kHandshakeRecord);
}

TEST_F(GuardedPortTest, AReaderWithoutTheSecretTakesNothingOfTheLoop) {
  listen(false);
  EXPECT_THAT(answer_without_the_loop("GET /metrics HTTP/1.1\r\n\r\n"), HasSubstr("page"));
}

TEST(Credentials, ALinkLocalAddressIsRefused) {
  EXPECT_THROW(tls_from_secret("the job's secret", "fe80::1%lo"), UsageError);
}

TEST_F(GuardedPortTest, AHostWithTheLongestNameIsAdmitted) {
  listen(true);
  loop.enter(
      [&] { client.emplace(loop, tls_from_secret("the job's secret", std::string(253, 'h')), 0); });
  EXPECT_EQ(ask(url).get(), "page");
}

}  // namespace
}  // namespace epocharray
