#include "ledger/backends/etcd_client.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <utility>

namespace epocharray {
namespace {

using namespace std::chrono_literals;

/// An election takes one to two seconds, so this covers two.
constexpr Duration kCallLimit = 4s;
/// The timeout of a try grows until one succeeds. Otherwise many clients could keep a busy server
/// occupied with handshakes that all time out.
constexpr Duration kShortestTry = 600ms;
constexpr Duration kLongestFirstTry = 3s;
/// For a request that can't be repeated, giving up early costs more than waiting.
constexpr Duration kOnlyAnswerLimit = 1500ms;
constexpr Duration kPauseBetweenTries = 50ms;
/// A busy server turns connections away, and thousands of clients must not all be back at once.
constexpr int kTimeoutsPerPause = 40;
constexpr size_t kIdleConnections = 2;

}  // namespace

EtcdClient::EtcdClient(RealLoop& loop, Tls tls, std::function<void()> on_trouble)
    : loop_(loop),
      http_(loop, std::move(tls), kIdleConnections),
      on_trouble_(std::move(on_trouble)),
      cursor_(loop.random() >> 1) {}

void EtcdClient::require_cluster_id(uint64_t cluster_id) {
  if (std::exchange(cluster_id_, cluster_id) != cluster_id) revision_seen_ = 0;
}

std::string EtcdClient::current_endpoint() const {
  return endpoints_.empty() ? "" : endpoints_[cursor_ % endpoints_.size()].text();
}

void EtcdClient::avoid(const std::string& host) {
  if (!endpoints_.empty() && endpoints_[cursor_ % endpoints_.size()].host == host)
    move_on_from(cursor_);
}

void EtcdClient::set_endpoints(const std::vector<std::string>& urls) {
  const std::string current = current_endpoint();
  endpoints_.clear();
  for (const std::string& url : urls) endpoints_.push_back(Url::parse(url));
  move_to(current);
}

void EtcdClient::move_to(const std::string& url) {
  const auto found = std::ranges::find(endpoints_, url, &Url::text);
  if (found == endpoints_.end()) return;
  while (endpoints_.begin() + std::ptrdiff_t(cursor_ % endpoints_.size()) != found) ++cursor_;
}

void EtcdClient::distrust_answers() {
  revision_seen_ = 0;
  move_on_from(cursor_);
}

bool EtcdClient::is_away_from(const std::string& host) const {
  return std::ranges::find(endpoints_, host, &Url::host) != endpoints_.end() &&
         endpoints_[cursor_ % endpoints_.size()].host != host;
}

/// The read is linearizable, so only a member that is in touch with a quorum serves it.
Task<> EtcdClient::try_to_return_to(std::string host) {
  if (!is_away_from(host)) co_return;
  const Url url = *std::ranges::find(endpoints_, host, &Url::host);
  const std::string path = "/v3/kv/range";
  const std::string body = etcd::get("any").dump();
  const HttpClient::Limits limits{kShortestTry, kShortestTry};
  const uint64_t revision_seen = revision_seen_;
  try {
    const HttpResponse response = co_await http_.post(url, path, body, limits);
    parse_own_reply(response, revision_seen);
    move_to(url.text());
  } catch (const std::exception&) {
    // The client stays where it is.
  }
}

/// Any status will do. etcd's is 405, since it serves this path only for GET.
Task<bool> EtcdClient::ping() {
  if (endpoints_.empty()) co_return false;
  const Url url = endpoints_[cursor_ % endpoints_.size()];
  const std::string path = "/version";
  const std::string body;
  const HttpClient::Limits limits{first_try(), first_try()};
  try {
    co_await http_.post(url, path, body, limits);
    co_return true;
  } catch (const std::runtime_error&) {
    co_return false;
  }
}

Json EtcdClient::parse_own_reply(const HttpResponse& response, uint64_t revision_seen) {
  Json reply = etcd::parse_reply(response);
  if (cluster_id_ == 0) return reply;
  if (etcd::number_at(reply.at("header"), "cluster_id") != cluster_id_) {
    throw std::runtime_error("it is another store's, or another job's");
  }
  const uint64_t revision = etcd::number_at(reply.at("header"), "revision");
  if (revision < revision_seen && endpoints_.size() > 1) {
    throw std::runtime_error("it has gone back to an older state");
  }
  revision_seen_ = std::max(revision_seen_, revision);
  return reply;
}

Task<Json> EtcdClient::call(std::string method, const Json& request, Size size) {
  return try_each_endpoint("/v3/" + method, request.dump(), true, size);
}

Task<Json> EtcdClient::call_once(std::string method, const Json& request, Size size) {
  return try_each_endpoint("/v3/" + method, request.dump(), false, size);
}

Task<std::optional<Json>> EtcdClient::read_stale(Json range) {
  range["serializable"] = true;
  const size_t cursor = cursor_;
  const Url url = endpoints_.at(cursor % endpoints_.size());
  const std::string path = "/v3/kv/range";
  const std::string body = range.dump();
  const HttpClient::Limits limits{first_try(), first_try()};
  try {
    const HttpResponse response = co_await http_.post(url, path, body, limits);
    co_return std::optional<Json>(std::in_place, parse_own_reply(response, 0));
  } catch (const std::runtime_error&) {
    move_on_from(cursor);
    co_return std::nullopt;
  }
}

Task<Json> EtcdClient::try_each_endpoint(std::string path, std::string body, bool repeatable,
                                         Size size) {
  const Time deadline = loop_.now() + kCallLimit;
  Duration& try_limit = size == Size::large ? large_try_limit_ : small_try_limit_;
  while (true) {
    const Duration limit = std::clamp(try_limit, first_try(), longest_try(size));
    if (endpoints_.empty()) throw std::runtime_error("no member of etcd is known");
    const size_t cursor = cursor_;
    const Url url = endpoints_[cursor % endpoints_.size()];
    const HttpClient::Limits limits{limit, repeatable ? limit : std::max(limit, kOnlyAnswerLimit)};
    const Time start = loop_.now();
    const uint64_t revision_seen = path.starts_with("/v3/kv/") ? revision_seen_ : 0;
    try {
      const HttpResponse response = co_await http_.post(url, path, body, limits);
      Json reply = parse_own_reply(response, revision_seen);
      try_limit = 2 * (loop_.now() - start);
      co_return reply;
    } catch (const std::runtime_error& error) {
      move_on_from(cursor);
      if (loop_.now() - start >= limit) try_limit = limit + limit / 2;
      const bool sent = dynamic_cast<const NotSent*>(&error) == nullptr;
      if ((sent && !repeatable) || loop_.now() >= deadline)
        throw std::runtime_error(fmt::format("etcd at {}: {}", url.text(), error.what()));
    }
    co_await sleep(loop_, kPauseBetweenTries + extra_timeout_ / kTimeoutsPerPause);
  }
}

Duration EtcdClient::first_try() const {
  return std::min(kShortestTry + extra_timeout_, kLongestFirstTry);
}

/// A client with no extra time is one that commits depend on, so its small calls must leave a
/// silent member in good time. For the others, giving up would only add to the load that has
/// delayed them.
Duration EtcdClient::longest_try(Size size) const {
  const Duration most = 3 * failure_timeout_;
  const Duration for_small = std::clamp(extra_timeout_, failure_timeout_ / 4, most);
  return std::max(kLongestFirstTry, size == Size::large ? most : for_small);
}

void EtcdClient::move_on_from(size_t cursor) {
  // Concurrent calls that fail must move on by one endpoint, not by one each.
  if (cursor == cursor_) ++cursor_;
  if (on_trouble_) on_trouble_();
}

namespace etcd {

std::string encode(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), int(bytes.size()));
  return text;
}

std::string decode(std::string_view text) {
  std::string bytes(text.size() / 4 * 3, '\0');
  if (text.size() % 4 != 0 ||
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), int(text.size())) < 0) {
    throw std::runtime_error("etcd sent bad base64");
  }
  bytes.resize(bytes.size() - text.ends_with("=") - text.ends_with("=="));
  return bytes;
}

std::string bytes_at(const Json& object, const char* field) {
  return decode(object.value(field, ""));
}

uint64_t number_at(const Json& object, const char* field) {
  return std::stoull(object.value(field, "0"));
}

Json get(std::string_view key) { return {{"key", encode(key)}}; }

Json get_all_under(std::string_view prefix) {
  std::string end(prefix);
  ++end.back();
  return {{"key", encode(prefix)}, {"range_end", encode(end)}};
}

Json put(std::string_view key, std::string_view value) {
  return {{"key", encode(key)}, {"value", encode(value)}};
}

Json put_if_unchanged(std::string_view key, uint64_t revision, std::string_view value) {
  const Json test{
      {"key", encode(key)}, {"target", "MOD"}, {"mod_revision", std::to_string(revision)}};
  Json request{{"compare", Json::array({test})}};
  request["success"][0]["request_put"] = put(key, value);
  return request;
}

Json parse_reply(const HttpResponse& response) {
  Json reply = Json::parse(response.body, nullptr, false);
  if (!reply.is_object())
    throw std::runtime_error(fmt::format("HTTP status {}, and no JSON", response.status));
  if (response.status != 200) throw std::runtime_error(reply.value("message", "an unnamed error"));
  return reply;
}

/// The second is the word of gRPC, whose own limit is a little higher than etcd's.
bool refuses_size(std::string_view message) {
  return message.find("request is too large") != std::string_view::npos ||
         message.find("message larger than max") != std::string_view::npos;
}

}  // namespace etcd
}  // namespace epocharray
