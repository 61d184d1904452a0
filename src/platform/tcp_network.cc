#include "platform/tcp_network.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <sys/resource.h>

#include <epocharray/errors.hpp>
#include <system_error>

#include "platform/tcp/client.h"
#include "platform/tcp/server.h"
#include "platform/udp/small_reads.h"

namespace epocharray {
namespace {

/// A connection costs the kernel about 4 KB at each end, and on loopback a thousand workers may
/// share the kernel. Between hosts it costs two round trips to make, so it pays to keep one to
/// every peer.
constexpr size_t kLoopbackConnections = 192;
constexpr size_t kConnectionsBetweenHosts = 2048;
/// Connections in the two stages of a handshake: see Acceptor::Limits.
constexpr size_t kMaxUnauthenticated = 1024;
constexpr size_t kMaxChallenged = 4096;

/// An incoming connection for each of the three traffic classes, and an outgoing one for control,
/// which never waits for another connection to close.
constexpr size_t kDescriptorsPerPeer = 4;
/// For the store, the ledger and the user's program.
constexpr size_t kOtherDescriptors = 64;
constexpr size_t kMinFreeDescriptors = 32;

/// Returns the soft limit that is then in force.
size_t raise_descriptor_limit(size_t wanted) {
  rlimit limit{};
  EA_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  const rlimit raised = {std::min<rlim_t>(wanted, limit.rlim_max), limit.rlim_max};
  if (raised.rlim_cur <= limit.rlim_cur) return limit.rlim_cur;
  return setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

struct Budget {
  size_t outgoing = 0;
  tcp::Acceptor::Limits unproven;
};

/// What the job's own peers need is set aside first. Of the rest, half is for outgoing connections,
/// and half for incoming ones that have yet to prove themselves.
Budget share_descriptors(const TcpOptions& options, bool loopback) {
  size_t outgoing = options.tls ? options.tls_connections : kConnectionsBetweenHosts;
  if (loopback) outgoing = kLoopbackConnections;
  if (options.max_connections != 0) outgoing = options.max_connections;
  const size_t reserved = kDescriptorsPerPeer * options.workers + kOtherDescriptors;
  const size_t wanted_share = std::max(outgoing, 2 * kMaxUnauthenticated);
  const size_t limit = raise_descriptor_limit(2 * (reserved + wanted_share));
  if (limit < reserved + kMinFreeDescriptors) {
    throw UsageError(fmt::format(
        "too few file descriptors: a worker in a job of {} needs {}, and the limit is {}; raise it "
        "with ulimit -n",
        options.workers, reserved + kMinFreeDescriptors, limit));
  }
  const size_t share = (limit - reserved) / 2;
  // All peers may be in their handshakes at once, and none of them must be dropped.
  const size_t challenged = std::max(reserved, std::min(kMaxChallenged, share / 2));
  return {.outgoing = std::min(outgoing, share),
          .unproven = {.unauthenticated = std::min(kMaxUnauthenticated, share / 2),
                       .silence = options.max_silence,
                       .challenged = challenged}};
}

class TcpNetwork final : public Network {
 public:
  TcpNetwork(RealLoop& loop, const TcpOptions& options, const Budget& budget,
             std::shared_ptr<tcp::Socket> listener, uint16_t port)
      : address_(fmt::format("{}:{}", options.host, port)),
        credentials_{.secret = options.secret, .tls = options.tls},
        client_(loop, credentials_, budget.outgoing),
        server_(loop, std::move(listener), options.host, credentials_, budget.unproven,
                options.reply_hold) {
    if (options.tls) return;  // Datagrams are signed, but not encrypted.
    try {
      const tcp::Endpoint local = tcp::listening_endpoint(options.host, port);
      small_reads_.emplace(loop, local, address_, credentials_, client_);
    } catch (const std::system_error&) {
      // Another program has the UDP port of that number. All calls then use connections.
    }
  }

  std::string address() const override { return address_; }
  void serve(Handler handler) override {
    if (small_reads_) small_reads_->serve(handler);
    server_.serve(std::move(handler));
  }
  void receive_writes_into(BufferPool* pool) override { server_.receive_writes_into(pool); }
  void flush(std::function<void()> done) override { server_.flush(std::move(done)); }

  std::unique_ptr<Pending> call(const std::string& address, TrafficClass traffic_class,
                                Packet request, Buffer reply_space,
                                std::function<void(Outcome)> done) override {
    if (small_reads_ && traffic_class == TrafficClass::read) {
      if (auto call = small_reads_->try_call(address, request, reply_space, done)) return call;
    }
    return client_.connection_to(address, traffic_class)
        .call(std::move(request), std::move(reply_space), std::move(done));
  }

  Task<bool> is_port_closed(std::string address, uint16_t port) override {
    return client_.dialer().is_port_closed(std::move(address), port);
  }

  std::vector<Flow> flows() override { return client_.flows(); }
  void replace(uint64_t connection) override { client_.replace(connection); }

  void reset() override {
    if (small_reads_) small_reads_->use_connections();
    client_.reset();
    server_.reset();
  }

  void reset_busy() override {
    if (small_reads_) small_reads_->use_connections();
    client_.close_if([](const tcp::Outgoing& each) { return each.is_busy() || each.is_midway(); });
    server_.reset_busy();
  }

  void keep_only(const std::set<std::string>& addresses) override {
    client_.close_if(
        [&](const tcp::Outgoing& each) { return !addresses.contains(each.address()); });
  }

 private:
  const std::string address_;
  const tcp::Credentials credentials_;
  tcp::Client client_;
  tcp::Server server_;
  std::optional<udp::SmallReads> small_reads_;
};

}  // namespace

std::unique_ptr<Network> listen_tcp(RealLoop& loop, const TcpOptions& options) {
  // A program may call exit() while the loop's thread is in a handshake.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

  const auto literal = tcp::literal_address(options.host);
  const bool loopback = literal && literal->is_loopback();
  if (!loopback && options.secret.empty()) {
    throw UsageError("a worker that listens beyond loopback needs a secret: use --secret-file");
  }
  const Budget budget = share_descriptors(options, loopback);
  std::shared_ptr<tcp::Socket> listener;
  try {
    listener = tcp::Socket::listen(loop, tcp::listening_endpoint(options.host, options.port));
  } catch (const std::system_error& error) {
    throw UsageError(
        fmt::format("can't listen on {}:{}: {}", options.host, options.port, error.what()));
  }
  const uint16_t port = listener->local_port();
  return std::make_unique<TcpNetwork>(loop, options, budget, std::move(listener), port);
}

}  // namespace epocharray
