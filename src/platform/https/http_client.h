#pragma once

#include <deque>

#include "platform/https/credentials.h"
#include "platform/https/http.h"

namespace epocharray {

/// The request was certainly not acted on.
class NotSent : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Posts JSON, and keeps connections open for the next time. Calls may overlap. Use it on the loop.
class HttpClient {
 public:
  HttpClient(RealLoop& loop, Tls tls, size_t max_idle_connections)
      : loop_(loop), tls_(std::move(tls)), max_idle_(max_idle_connections) {}

  struct Limits {
    Duration connect;
    Duration answer;
  };
  /// Throws NotSent, or else std::runtime_error if no whole answer came.
  Task<HttpResponse> post(Url url, std::string path, std::string json, Limits limits);

 private:
  struct Idle {
    std::string url;
    std::shared_ptr<tcp::Socket> socket;
  };
  std::shared_ptr<tcp::Socket> take_idle(const Url& url);
  Task<std::shared_ptr<tcp::Socket>> connect(const Url& url);

  RealLoop& loop_;
  const Tls tls_;
  const size_t max_idle_;
  std::deque<Idle> idle_;
};

}  // namespace epocharray
