// A client of etcd's JSON gateway.
#pragma once

#include <nlohmann/json.hpp>

#include "platform/https/http_client.h"

namespace epocharray {

using Json = nlohmann::json;

/// Stays with one endpoint while that answers, and otherwise moves on to the next. A try is short,
/// because etcd would keep a request that it had passed to a dead leader waiting for seven seconds.
/// Calls may overlap, end within a few seconds unless etcd is slow, and throw std::runtime_error.
/// Use it on the loop.
class EtcdClient {
 public:
  /// Of a request and its answer. The timeout of a try follows what earlier ones of its size took.
  enum class Size { small, large };

  /// `on_trouble` is called when a try fails: a good time to look for newer endpoints.
  EtcdClient(RealLoop& loop, Tls tls, std::function<void()> on_trouble = nullptr);

  void set_endpoints(const std::vector<std::string>& urls);
  /// Treats an answer from any other etcd cluster as a failure. A host that was given another
  /// store's folder would run such a cluster at the same address as ours. An id of 0 accepts any
  /// cluster.
  ///
  /// With an id and several endpoints, an answer also counts as a failure if its revision is older
  /// than one that the client had seen before the request. Only a member with a damaged database
  /// gives such an answer.
  void require_cluster_id(uint64_t cluster_id);
  /// The index wraps around. Without this call the client begins with a random endpoint.
  void use_endpoint(size_t index) { cursor_ = index; }
  /// Adds `extra` to the timeout of each try. A try that is given up costs the server a new
  /// handshake.
  void extend_timeouts(Duration extra) { extra_timeout_ = extra; }
  /// Lets timeouts that have proved too short grow further, as far as this failure timeout allows.
  void allow_for(Duration failure_timeout) { failure_timeout_ = failure_timeout; }
  /// Empty if there is none.
  std::string current_endpoint() const;
  size_t endpoint_count() const { return endpoints_.size(); }
  /// Does nothing unless it is among the endpoints.
  void move_to(const std::string& url);
  /// Moves on to the next endpoint if this is the current one.
  void move_past(const std::string& url) { cursor_ += url == current_endpoint(); }
  /// Moves on, and forgets the revisions seen, since a damaged member may have reported them.
  void distrust_answers();
  /// Moves on to the next endpoint if the current one is on this host.
  void avoid(const std::string& host);
  /// Whether there is an endpoint on this host, and the client uses another.
  bool is_away_from(const std::string& host) const;
  /// Goes back to the endpoint on this host, if that serves a read. No call waits for this.
  Task<> try_to_return_to(std::string host);

  /// Whether the current endpoint answers. Its HTTP server does that alone, without the gateway,
  /// Raft or the database. Never throws, and stays with that endpoint.
  Task<bool> ping();
  /// For a request that is harmless to repeat. `method` is such as "kv/range".
  Task<Json> call(std::string method, const Json& request, Size size = Size::small);
  /// Never sends the request twice. After an exception it may or may not take effect.
  Task<Json> call_once(std::string method, const Json& request, Size size = Size::small);
  /// For a serializable read, whose answer may be older than one before it. Only the current
  /// endpoint is asked. Nothing if that fails, and the client then moves on.
  Task<std::optional<Json>> read_stale(Json range);

 private:
  Task<Json> try_each_endpoint(std::string path, std::string body, bool repeatable, Size size);
  Duration first_try() const;
  Duration longest_try(Size size) const;
  Json parse_own_reply(const HttpResponse& response, uint64_t revision_seen);
  void move_on_from(size_t cursor);

  RealLoop& loop_;
  HttpClient http_;
  const std::function<void()> on_trouble_;
  std::vector<Url> endpoints_;
  size_t cursor_;
  Duration small_try_limit_{};
  Duration large_try_limit_{};
  Duration failure_timeout_{};
  Duration extra_timeout_{};
  uint64_t cluster_id_ = 0;
  /// The highest in any answer of that cluster.
  uint64_t revision_seen_ = 0;
};

/// The gateway writes keys and values in base64, 64-bit numbers as strings, and zeros not at all.
namespace etcd {

std::string encode(std::string_view bytes);
std::string decode(std::string_view text);
std::string bytes_at(const Json& object, const char* field);
uint64_t number_at(const Json& object, const char* field);

/// Requests for "kv/range" and "kv/put".
Json get(std::string_view key);
Json get_all_under(std::string_view prefix);
Json put(std::string_view key, std::string_view value);
/// For "kv/txn": a put that happens only if the key last changed at `revision`, or 0 for never.
Json put_if_unchanged(std::string_view key, uint64_t revision, std::string_view value);

/// The body of a successful response. Throws etcd's message otherwise.
Json parse_reply(const HttpResponse& response);
/// Whether that message says that the request was too large.
bool refuses_size(std::string_view message);

}  // namespace etcd
}  // namespace epocharray
