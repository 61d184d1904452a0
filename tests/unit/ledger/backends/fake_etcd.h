// Three members of etcd behind their JSON gateways. As in etcd, every member applies every write to
// a database of its own, so a test can damage one of them.
#pragma once

#include <fmt/format.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "base/settings.h"
#include "launcher/link/secret.h"
#include "ledger/backends/etcd_client.h"

namespace epocharray {

/// For a worker whose launcher does not answer.
inline Settings settings_for(std::vector<std::string> endpoints) {
  return {.etcd_endpoints = std::move(endpoints),
          .launcher_url = "http://127.0.0.1:1",
          .secret = generate_secret()};
}

/// Destroy its clients first.
class FakeEtcd {
 public:
  /// Each key with its entry as the gateway shows it.
  using Keys = std::map<std::string, Json>;
  /// The keys at each revision, from 1.
  using Database = std::vector<Keys>;

  FakeEtcd() {
    for (size_t member = 0; member < databases_.size(); ++member) {
      ports_.emplace_back(context_, Tcp::endpoint(boost::asio::ip::address_v4::loopback(), 0));
    }
    for (size_t member = 0; member < databases_.size(); ++member) accept(member);
    accepting_ = std::jthread([this] { context_.run(); });
  }
  ~FakeEtcd() { context_.stop(); }

  std::string url(size_t member) const {
    return fmt::format("http://127.0.0.1:{}", ports_[member].local_endpoint().port());
  }
  void damage(size_t member, const std::function<void(Database&)>& change) {
    const std::scoped_lock lock(mutex_);
    change(databases_[member]);
  }
  /// From now on this write follows every request.
  void keep_writing(Json put) {
    const std::scoped_lock lock(mutex_);
    constant_write_["success"][0]["request_put"] = std::move(put);
  }
  /// From now on, an answer of more than a few thousand bytes takes this long.
  void delay_large_answers(std::chrono::milliseconds delay) { delay_ = delay; }
  /// The others are listed as learners.
  void set_voters(size_t count) { voters_ = count; }

 private:
  using Tcp = boost::asio::ip::tcp;

  void accept(size_t member) {
    ports_[member].async_accept([this, member](boost::system::error_code, Tcp::socket socket) {
      connections_.emplace_back(&FakeEtcd::serve, this, member, std::move(socket));
      accept(member);
    });
  }

  void serve(size_t member, Tcp::socket socket) {
    namespace http = boost::beast::http;
    boost::beast::flat_buffer buffer;
    for (boost::system::error_code error; !error;) {
      http::request<http::string_body> request;
      http::read(socket, buffer, request, error);
      if (error) return;
      const Json reply = request.target().ends_with("member/list")
                             ? list_members()
                             : answer(member, request.target().ends_with("txn"), request.body());
      http::response<http::string_body> response;
      response.result(reply.contains("message") ? 400 : 200);
      response.body() = reply.dump();
      response.prepare_payload();
      if (response.body().size() > 4096) std::this_thread::sleep_for(delay_.load());
      http::write(socket, response, error);
    }
  }

  Json list_members() const {
    Json list;
    for (size_t member = 0; member < ports_.size(); ++member) {
      list["members"].push_back(
          {{"clientURLs", Json::array({url(member)})}, {"isLearner", member >= voters_}});
    }
    return list;
  }

  Json answer(size_t member, bool is_transaction, const std::string& body) {
    Json request = Json::parse(body);
    if (!is_transaction) {
      const char* kind = request.contains("value") ? "request_put" : "request_range";
      request = {{"success", Json::array({{{kind, request}}})}};
    }
    const std::scoped_lock lock(mutex_);
    std::vector<Json> replies;
    for (Database& database : databases_) {
      replies.push_back(apply(database, request));
      apply(database, constant_write_);
    }
    Json& reply = replies[member];
    if (!is_transaction) reply.update(Json(reply["responses"][0].begin().value()));
    reply["header"]["member_id"] = std::to_string(member + 1);
    return reply;
  }

  static Json apply(Database& database, const Json& request) {
    Keys keys = database.back();
    bool succeeded = true;
    for (const Json& test : request.value("compare", Json::array())) {
      const auto found = keys.find(etcd::bytes_at(test, "key"));
      succeeded &=
          test["mod_revision"] == (found == keys.end() ? "0" : found->second["mod_revision"]);
    }
    Json reply{{"succeeded", succeeded}};
    for (const Json& step : request.value(succeeded ? "success" : "failure", Json::array())) {
      if (Json entry = step.value("request_put", Json()); !entry.is_null()) {
        entry["mod_revision"] = std::to_string(database.size() + 1);
        keys[etcd::bytes_at(entry, "key")] = entry;
        reply["responses"].push_back({{"response_put", Json::object()}});
        continue;
      }
      const uint64_t revision = etcd::number_at(step["request_range"], "revision");
      if (revision > database.size()) return {{"message", "a future revision"}};
      const Json found = find(revision == 0 ? keys : database[revision - 1], step["request_range"]);
      reply["responses"].push_back({{"response_range", found}});
    }
    if (keys != database.back()) database.push_back(keys);
    reply["header"]["revision"] = std::to_string(database.size());
    return reply;
  }

  static Json find(const Keys& keys, const Json& range) {
    const std::string first = etcd::bytes_at(range, "key");
    const std::string end = etcd::bytes_at(range, "range_end");
    Json found = Json::object();
    for (const auto& [key, entry] : keys) {
      if (key == first || (key > first && key < end)) found["kvs"].push_back(entry);
    }
    return found;
  }

  std::atomic<std::chrono::milliseconds> delay_{};
  std::atomic<size_t> voters_ = 3;
  std::mutex mutex_;
  std::vector<Database> databases_{3, Database(1)};
  Json constant_write_ = Json::object();
  boost::asio::io_context context_;
  std::vector<Tcp::acceptor> ports_;
  std::vector<std::jthread> connections_;
  std::jthread accepting_;
};

}  // namespace epocharray
