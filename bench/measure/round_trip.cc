#include "bench/measure/round_trip.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "bench/measure/stopwatch.h"
#include "launcher/link/launcher_link.h"

namespace epocharray::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr double kMeasuringSeconds = 0.2;

struct Endpoint {
  char host[256] = {};
  uint16_t port = 0;
};

/// Accepts one connection, and sends back every byte that comes on it.
class Echo {
 public:
  explicit Echo(const std::string& host)
      : acceptor_(io_, tcp::resolver(io_).resolve(host, "0")->endpoint()) {
    acceptor_.async_accept(socket_, [this](boost::system::error_code error) {
      if (!error) socket_.set_option(tcp::no_delay(true), error);
      if (!error) echo_next();
    });
    thread_ = std::jthread([this] { io_.run(); });
  }
  ~Echo() { io_.stop(); }

  uint16_t port() const { return acceptor_.local_endpoint().port(); }

 private:
  void echo_next() {
    socket_.async_receive(asio::buffer(&byte_, 1), [this](boost::system::error_code error, size_t) {
      if (!error) socket_.send(asio::buffer(&byte_, 1), 0, error);
      if (!error) echo_next();
    });
  }

  asio::io_context io_;
  tcp::acceptor acceptor_;
  tcp::socket socket_{io_};
  char byte_ = 0;
  std::jthread thread_;
};

double time_echoes(const Endpoint& peer) {
  asio::io_context io;
  tcp::socket socket(io);
  asio::connect(socket, tcp::resolver(io).resolve(peer.host, std::to_string(peer.port)));
  socket.set_option(tcp::no_delay(true));
  const Stopwatch watch;
  int trips = 0;
  for (char byte = 0; watch.seconds() < kMeasuringSeconds; ++trips) {
    socket.send(asio::buffer(&byte, 1));
    socket.receive(asio::buffer(&byte, 1));
  }
  return watch.seconds() / trips;
}

}  // namespace

double bare_round_trip_seconds(Job& job) {
  const std::string host = settings_from_launcher().value_or(Settings()).host;
  const Echo echo(host);
  const Results listening = job.phase("listen", [&](Phase& phase) {
    Endpoint own{.port = echo.port()};
    host.copy(own.host, sizeof own.host - 1);
    phase.gather("endpoints", job.rank(), own);
  });
  const std::vector<Endpoint> endpoints = listening.gathered<Endpoint>("endpoints");
  const uint64_t generation = job.generation();
  const Results results = job.phase("time round trips", [&](Phase& phase) {
    if (job.generation() != generation) throw JobFailed("a failure has spoilt the measurement");
    const Endpoint& peer = endpoints.at((job.rank() + job.size() / 2) % job.size());
    phase.sum("seconds", time_echoes(peer) / job.size());
  });
  return results.real("seconds");
}

}  // namespace epocharray::bench
