// Just enough HTTP/1.1 for etcd's JSON gateway and for launchers' questions to each other.
#pragma once

#include "platform/tcp/socket.h"

namespace epocharray {

struct Url {
  bool secure = true;
  std::string host;
  uint16_t port = 0;

  /// Takes http://HOST:PORT and https://HOST:PORT, with an IPv6 address in brackets. Throws
  /// UsageError.
  static Url parse(const std::string& text);
  std::string text() const;
  /// HOST:PORT
  std::string authority() const;
};

constexpr std::string_view kJsonType = "application/json";

struct HttpResponse {
  unsigned status = 0;
  std::string body;
};

Task<> write_request(tcp::Socket& socket, const Url& url, std::string_view path,
                     std::string_view json);
Task<HttpResponse> read_response(tcp::Socket& socket);

struct HttpRequest {
  std::string path;
  std::string body;
};

/// Only a client that has proven itself may send a request that `is_large`.
Task<HttpRequest> read_request(tcp::Socket& socket, bool is_large = false);
Task<> write_response(tcp::Socket& socket, std::string_view body, std::string_view type);

}  // namespace epocharray
