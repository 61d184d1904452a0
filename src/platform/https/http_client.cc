#include "platform/https/http_client.h"

#include <algorithm>

#include "platform/loop/awaitable.h"
#include "platform/tcp/address.h"
#include "platform/tcp/tls_session.h"

namespace epocharray {
namespace {

using tcp::Socket;

/// Whether an idle connection can be used again: the server has neither closed it nor sent
/// anything, as far as this end knows.
bool is_quiet(Socket& socket) {
  std::byte byte{};
  const iovec part = tcp::iovec_of({&byte, 1});
  const tcp::Progress progress = socket.read({&part, 1});
  return progress.blocked && progress.bytes == 0;
}

Task<HttpResponse> exchange(Socket& socket, const Url& url, const std::string& path,
                            const std::string& json) {
  co_await write_request(socket, url, path, json);
  co_return co_await read_response(socket);
}

}  // namespace

Task<HttpResponse> HttpClient::post(Url url, std::string path, std::string json, Limits limits) {
  std::shared_ptr<Socket> socket = take_idle(url);
  try {
    if (!socket) socket = co_await within(loop_, limits.connect, connect(url));
  } catch (const std::runtime_error& error) {
    throw NotSent(error.what());
  }
  HttpResponse response = co_await within(loop_, limits.answer, exchange(*socket, url, path, json));
  idle_.push_back({url.text(), std::move(socket)});
  if (idle_.size() > max_idle_) idle_.pop_front();
  co_return response;
}

std::shared_ptr<Socket> HttpClient::take_idle(const Url& url) {
  while (true) {
    const auto found = std::ranges::find(idle_, url.text(), &Idle::url);
    if (found == idle_.end()) return nullptr;
    std::shared_ptr<Socket> socket = std::move(found->socket);
    idle_.erase(found);
    // If we sent on a connection that the server has closed, the call would fail, and its caller
    // could not tell whether the request had been acted on.
    if (is_quiet(*socket)) return socket;
  }
}

Task<std::shared_ptr<Socket>> HttpClient::connect(const Url& url) {
  const std::vector<tcp::Address> addresses = co_await tcp::resolve(loop_, url.host);
  if (addresses.empty()) throw std::runtime_error("unknown host");
  const std::shared_ptr<Socket> socket = co_await tcp::connect_to_any(loop_, addresses, url.port);
  if (url.secure) co_await tcp::TlsSession::call(*socket, *tls_.context);
  co_return socket;
}

}  // namespace epocharray
