#include "platform/https/http.h"

#include <fmt/format.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <charconv>

#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

namespace http = boost::beast::http;

constexpr uint64_t kMaxResponseBytes = 256 << 20;
constexpr uint64_t kMaxRequestBytes = 16 << 10;
/// Limits the input that the parser has not consumed yet. It consumes a header only once that is
/// complete, and likewise a trailer.
constexpr size_t kMaxUnparsedBytes = 32 << 10;
constexpr size_t kReadBytes = 16 << 10;
static_assert(kMaxUnparsedBytes + kReadBytes < 65'533, "Beast throws length_error at such a field");

template <class Parser>
Task<> parse_from(tcp::Socket& socket, Parser& parser, uint64_t max_bytes) {
  parser.eager(true);
  parser.body_limit(max_bytes);
  std::string unparsed;
  for (uint64_t total_bytes = 0; !parser.is_done();) {
    const std::string bytes = co_await socket.read_some(kReadBytes);
    total_bytes += bytes.size();
    if (total_bytes > max_bytes) throw std::runtime_error("bad HTTP: the message is too long");
    unparsed += bytes;
    boost::system::error_code error;
    unparsed.erase(0, parser.put(boost::asio::buffer(unparsed), error));
    if ((error && error != http::error::need_more) || unparsed.size() > kMaxUnparsedBytes) {
      throw std::runtime_error("bad HTTP: " + error.message());
    }
  }
}

Task<> write_message(tcp::Socket& socket, std::string head, std::string_view body,
                     std::string_view type) {
  head += fmt::format("Content-Type: {}\r\nContent-Length: {}\r\n\r\n", type, body.size());
  head += body;
  co_await socket.write_all(std::as_bytes(std::span(head)));
}

}  // namespace

Url Url::parse(const std::string& text) {
  Url url{.secure = text.starts_with("https://")};
  if (url.secure || text.starts_with("http://")) {
    const size_t start = text.find("//") + 2;
    const size_t colon = text.rfind(':');
    const char* const end = text.data() + text.size() - text.ends_with('/');
    if (colon > start && std::from_chars(&text[colon + 1], end, url.port).ptr == end) {
      url.host = text.substr(start, colon - start);
    }
    if (url.host.starts_with('[') && url.host.ends_with(']')) {
      url.host = url.host.substr(1, url.host.size() - 2);
    }
  }
  if (url.port == 0 || url.host.empty()) {
    throw UsageError(fmt::format("'{}' is not of the form https://HOST:PORT", text));
  }
  return url;
}

std::string Url::text() const { return (secure ? "https://" : "http://") + authority(); }

std::string Url::authority() const {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

Task<> write_request(tcp::Socket& socket, const Url& url, std::string_view path,
                     std::string_view json) {
  return write_message(socket,
                       fmt::format("POST {} HTTP/1.1\r\nHost: {}\r\n", path, url.authority()), json,
                       kJsonType);
}

Task<HttpResponse> read_response(tcp::Socket& socket) {
  http::response_parser<http::string_body> parser;
  co_await parse_from(socket, parser, kMaxResponseBytes);
  HttpResponse response{parser.get().result_int(), std::move(parser.get().body())};
  co_return response;
}

Task<HttpRequest> read_request(tcp::Socket& socket, bool is_large) {
  http::request_parser<http::string_body> parser;
  co_await parse_from(socket, parser, is_large ? kMaxResponseBytes : kMaxRequestBytes);
  HttpRequest request{std::string(parser.get().target()), std::move(parser.get().body())};
  co_return request;
}

Task<> write_response(tcp::Socket& socket, std::string_view body, std::string_view type) {
  return write_message(socket, "HTTP/1.1 200 OK\r\n", body, type);
}

}  // namespace epocharray
