#include "platform/tcp/client.h"

namespace epocharray::tcp {
namespace {

/// A connection that has waited this long for its turn is dialed in spite of the bound. The busy
/// ones may all be waiting for peers that are in turn waiting for us, so an unbounded wait could be
/// a deadlock.
constexpr Duration kLongestWait = std::chrono::seconds(1);

constexpr size_t kMaxCallsOnStripe = 16;

}  // namespace

Client::Client(RealLoop& loop, const Credentials& credentials, size_t max_connections,
               size_t stripes)
    : loop_(loop),
      dialer_(loop, credentials),
      max_connections_(max_connections),
      connections_(stripes * kTrafficClasses),
      change_stripe_(loop, [this] { next_stripe(); }) {}

Outgoing& Client::connection_to(const std::string& address, TrafficClass traffic_class) {
  size_t stripe = 0;
  if (traffic_class != TrafficClass::control && connections_.size() > kTrafficClasses) {
    if (calls_on_stripe_ == kMaxCallsOnStripe) next_stripe();
    ++calls_on_stripe_;
    stripe = stripe_;
    change_stripe_.schedule();
  }
  auto& connection =
      connections_[stripe * kTrafficClasses + static_cast<size_t>(traffic_class)][address];
  Outgoing::Owner& owner = *this;
  if (!connection)
    connection = std::make_shared<Outgoing>(loop_, owner, address, traffic_class, stripe);
  return *connection;
}

void Client::next_stripe() {
  stripe_ = (stripe_ + 1) % (connections_.size() / kTrafficClasses);
  calls_on_stripe_ = 0;
}

void Client::reset() {
  close_if([](const Outgoing&) { return true; });
}

void Client::close_if(const std::function<bool(const Outgoing&)>& condition) {
  std::vector<std::shared_ptr<Outgoing>> chosen;
  for (const auto& traffic_class : connections_) {
    for (const auto& [address, connection] : traffic_class) {
      if (condition(*connection)) chosen.push_back(connection);
    }
  }
  // Take them all off the waiting list first. Otherwise closing one would dial another, which is
  // about to be closed too.
  for (const auto& connection : chosen) connection->unlink();
  for (const auto& connection : chosen) connection->close("this worker broke its connections");
}

void Client::on_busy(Outgoing& connection) {
  if (dialed_.contains(&connection)) {
    connection.unlink();
    if (connection.traffic_class() != TrafficClass::control) moving_blocks_.insert(&connection);
  } else if (connection.traffic_class() == TrafficClass::control) {
    dial(connection);
  } else {
    waiting_.push_back(connection);
    dial_waiting();
  }
}

void Client::on_idle(Outgoing& connection) {
  moving_blocks_.erase(&connection);
  idle_.push_back(connection);
  dial_waiting();
  close_surplus();
}

void Client::on_closed(Outgoing& connection) {
  connection.unlink();
  dialed_.erase(&connection);
  connections_[connection.stripe() * kTrafficClasses +
               static_cast<size_t>(connection.traffic_class())]
      .erase(connection.address());
  if (moving_blocks_.erase(&connection) > 0) dial_waiting();
}

void Client::dial(Outgoing& connection) {
  connection.unlink();
  dialed_.insert(&connection);
  if (connection.traffic_class() != TrafficClass::control) moving_blocks_.insert(&connection);
  close_surplus();
  connection.dial(dialer_);
}

void Client::dial_waiting() {
  while (!waiting_.empty()) {
    const Duration timeout = waiting_.front().creation_time() + kLongestWait - loop_.now();
    if (moving_blocks_.size() >= max_connections_ && timeout > Duration::zero()) {
      timeout_ = loop_.after(timeout, [this] { dial_waiting(); });
      return;
    }
    dial(waiting_.front());
  }
}

void Client::close_surplus() {
  while (dialed_.size() > max_connections_ && !idle_.empty()) idle_.front().close("it was idle");
}

}  // namespace epocharray::tcp
