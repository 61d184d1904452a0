#include "platform/https/http_server.h"

namespace epocharray {
namespace {
constexpr Duration kIdleLimit = std::chrono::seconds(10);
}

HttpServer::HttpServer(RealLoop& loop, const Url& url, Tls tls, Answer answer)
    : loop_(loop),
      answer_(std::move(answer)),
      port_(loop, url, std::move(tls), [this](tcp::Socket& socket) { return serve(socket); }) {}

Task<> HttpServer::serve(tcp::Socket& socket) {
  while (true) {
    const auto deadline = loop_.after(kIdleLimit, [&socket] { socket.close(); });
    const std::string path = co_await read_request_path(socket);
    const Page page = answer_(path);
    co_await write_response(socket, page.body, page.type);
  }
}

}  // namespace epocharray
