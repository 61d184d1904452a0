#pragma once

#include "platform/https/guarded_port.h"

namespace epocharray {

/// Serves pages to the clients that TLS admits, or to all if the URL is not secure. A request can
/// only choose its page: there is no way to command it. Use it on the loop.
class HttpServer {
 public:
  struct Page {
    std::string body;
    std::string_view type = kJsonType;
  };
  using Answer = std::function<Page(std::string_view path)>;

  /// Throws UsageError if the port is in use.
  HttpServer(RealLoop& loop, const Url& url, Tls tls, Answer answer);

 private:
  Task<> serve(tcp::Socket& socket);

  RealLoop& loop_;
  const Answer answer_;
  GuardedPort port_;
};

}  // namespace epocharray
