#include "platform/tcp/address.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <charconv>
#include <map>
#include <system_error>

#include "base/files.h"
#include "platform/loop/thread_pool.h"

namespace epocharray::tcp {
namespace {

namespace ip = boost::asio::ip;

struct Lookup {
  boost::system::error_code error;
  ip::tcp::resolver::results_type results;
};

/// The lookup of a lost host's name may wait many seconds for a name server, and can't be
/// cancelled. It must not hold up those of other names. So lookups run side by side, and all who
/// ask for one name meanwhile share a thread. A loop's context makes this at the first use, and
/// owns it.
class Lookups final : public boost::asio::execution_context::service {
 public:
  static inline boost::asio::execution_context::id id;
  using service::service;

  Task<Lookup> look_up(RealLoop& loop, std::string host) {
    Future<Lookup> lookup(loop);
    waiting_[host].push_back(lookup.callback());
    if (waiting_[host].size() == 1)
      post(threads_.executor(), [this, &loop, &context = loop.context(), host] {
        Lookup found;
        found.results = ip::tcp::resolver(threads_.executor()).resolve(host, "", found.error);
        post(context, [this, &loop, host, found] { loop.enter([&] { report(host, found); }); });
      });
    co_return co_await lookup.get();
  }

 private:
  static constexpr size_t kThreads = 16;

  void report(const std::string& host, const Lookup& found) {
    const auto callers = waiting_.extract(host);
    for (const auto& tell : callers.mapped()) tell(found);
  }
  void shutdown() override { threads_.stop(); }

  std::map<std::string, std::vector<std::function<void(Lookup)>>> waiting_;
  ThreadPool threads_{kThreads};
};

/// Far longer than a round trip within a cluster, so that the order of the addresses counts.
constexpr Duration kHeadStart = std::chrono::milliseconds(250);

struct Attempt {
  bool is_over() const { return socket || error; }

  std::shared_ptr<Socket> socket;
  std::exception_ptr error;
};

Task<> try_to_connect(RealLoop& loop, Endpoint endpoint, Attempt& attempt, Signal& ended) {
  try {
    const auto socket = Socket::connect(loop, endpoint);
    co_await socket->until_connected();
    attempt.socket = socket;
  } catch (const std::system_error&) {
    attempt.error = std::current_exception();
  }
  ended.notify_all();
}

bool kernel_has_ipv6() { return bool(Descriptor(socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0))); }

}  // namespace

std::optional<HostAndPort> split_address(const std::string& address) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos) return std::nullopt;
  HostAndPort result{.host = address.substr(0, colon)};
  const char* end = address.data() + address.size();
  if (std::from_chars(&address[colon + 1], end, result.port).ptr != end) return std::nullopt;
  return result;
}

Endpoint as_ipv6(Endpoint endpoint) {
  if (endpoint.address().is_v4()) {
    endpoint.address(ip::make_address_v6(ip::v4_mapped, endpoint.address().to_v4()));
  }
  return endpoint;
}

PackedEndpoint pack(const Endpoint& endpoint) {
  return {as_ipv6(endpoint).address().to_v6().to_bytes(), endpoint.port()};
}

std::optional<Address> literal_address(const std::string& host) {
  if (host == "localhost") return ip::address_v4::loopback();
  boost::system::error_code error;
  const Address address = ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

Task<std::vector<Address>> resolve(RealLoop& loop, std::string host) {
  if (const auto literal = literal_address(host)) co_return std::vector<Address>(1, *literal);
  auto& lookups =
      use_service<Lookups>(static_cast<boost::asio::execution_context&>(loop.context()));
  const Lookup lookup = co_await lookups.look_up(loop, host);
  if (lookup.error && lookup.error != boost::asio::error::host_not_found) {
    throw std::system_error(lookup.error);
  }
  std::vector<Address> addresses;
  for (const auto& result : lookup.results) addresses.push_back(result.endpoint().address());
  // Sites that publish IPv6 addresses don't always route them.
  std::ranges::stable_partition(addresses, &Address::is_v4);
  co_return addresses;
}

Task<std::shared_ptr<Socket>> connect_to_any(RealLoop& loop, std::vector<Address> addresses,
                                             uint16_t port) {
  EA_CHECK(!addresses.empty());
  std::vector<Attempt> attempts(addresses.size());
  Signal ended(loop);
  Scope trying;
  for (size_t begun = 0;;) {
    for (const Attempt& attempt : attempts) {
      if (attempt.socket) co_return attempt.socket;
    }
    if (std::ranges::all_of(attempts, &Attempt::is_over)) std::rethrow_exception(attempts[0].error);
    if (begun == attempts.size()) {
      co_await ended.wait();
      continue;
    }
    trying.spawn(try_to_connect(loop, {addresses[begun], port}, attempts[begun], ended));
    if (!attempts[begun++].is_over() && begun < attempts.size())
      co_await ended.wait_for(kHeadStart);
  }
}

Endpoint listening_endpoint(const std::string& host, uint16_t port) {
  const std::optional<Address> literal = literal_address(host);
  if (literal && (literal->is_loopback() || literal->is_unspecified())) return {*literal, port};
  return {kernel_has_ipv6() ? ip::tcp::v6() : ip::tcp::v4(), port};
}

}  // namespace epocharray::tcp
