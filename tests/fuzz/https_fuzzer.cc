// What a stranger can send to a launcher's ports, or to those who dial them: HTTP, and either side
// of a TLS handshake. Each must end, with no exception but std::runtime_error, and no handshake may
// succeed.
#include <fuzzer/FuzzedDataProvider.h>
#include <sys/socket.h>

#include <future>

#include "base/files.h"
#include "platform/https/credentials.h"
#include "platform/https/http.h"
#include "platform/tcp/tls_session.h"

namespace epocharray {
namespace {

enum class Parser { request, response, tls_listener, tls_caller, kMaxValue = tls_caller };

/// Mixes raw bytes with words and long runs, which no fuzzer would find by chance.
std::string compose(FuzzedDataProvider& input) {
  std::string bytes;
  while (input.remaining_bytes() > 0 && bytes.size() < 100'000) {
    bytes += input.PickValueInArray({"", "GET / HTTP/1.1\r\n", "HTTP/1.1 200 OK\r\n", "\r\n",
                                     "0\r\n", "Transfer-Encoding: chunked\r\n",
                                     "Content-Length: ", "X: ", "\x16\x03\x03", "\x17\x03\x03"});
    if (input.ConsumeBool()) bytes.append(input.ConsumeIntegralInRange<size_t>(0, 70'000), 'y');
    if (input.ConsumeBool()) bytes += input.ConsumeRandomLengthString();
  }
  return bytes;
}

Task<> parse(RealLoop& loop, const Tls& tls, Parser parser, int descriptor,
             std::promise<void> ended) {
  const auto socket = std::make_shared<tcp::Socket>(loop, descriptor);
  tcp::UnprovenSockets unproven(loop, 1);
  tcp::UnprovenSockets::Entry entry(unproven, *socket, {});
  try {
    if (parser == Parser::request) co_await read_request(*socket);
    if (parser == Parser::response) co_await read_response(*socket);
    if (parser == Parser::tls_listener)
      co_await tcp::TlsSession::answer(*socket, *tls.context, entry);
    if (parser == Parser::tls_caller) co_await tcp::TlsSession::call(*socket, *tls.context);
    EA_CHECK(parser <= Parser::response);
  } catch (const std::runtime_error&) {
    // That is how it refuses.
  }
  ended.set_value();
}

void check(FuzzedDataProvider input) {
  // In this order, so that the loop's thread ends before OpenSSL cleans up.
  static const Tls tls = tls_from_secret("the job's secret");
  static RealLoop loop;
  const auto parser = input.ConsumeEnum<Parser>();
  std::array<int, 2> ends{};
  EA_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
  const Descriptor stranger(ends[0]);
  write_all(stranger.get(), compose(input));  // As much as fits.
  shutdown(stranger.get(), SHUT_WR);

  Scope scope;
  std::promise<void> ended;
  const std::future<void> end = ended.get_future();
  loop.enter([&] { scope.spawn(parse(loop, tls, parser, ends[1], std::move(ended))); });
  end.wait();
  loop.enter([&] { scope.clear(); });
}

}  // namespace
}  // namespace epocharray

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  epocharray::check({data, size});
  return 0;
}
