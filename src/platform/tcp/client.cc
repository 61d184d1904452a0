#include "platform/tcp/client.h"

namespace epocharray::tcp {
namespace {

/// A connection that has waited this long for its turn is dialed in spite of the bound. The busy
/// ones may all be waiting for peers that are in turn waiting for us, so an unbounded wait could be
/// a deadlock.
constexpr Duration kLongestWait = std::chrono::seconds(1);

/// Calls that have yet to be sent share a stripe, and so a run: the writes of one extent, but fewer
/// reads. A long run of replies would leave all of the peer's buffers to one of its threads.
constexpr size_t kMaxUnsentWrites = 32;
constexpr size_t kMaxUnsentReads = 8;
/// This many I/O threads are kept busy by the connections to and from one peer, without stripes.
constexpr size_t kThreadsWithoutStripes = 2;
constexpr size_t kMaxFurtherStripesPerThread = 3;
/// An idle stripe makes room for another only at this age, which bounds the rate of handshakes.
constexpr Duration kLeastStripeAge = std::chrono::seconds(5);

}  // namespace

Client::Client(RealLoop& loop, const Credentials& credentials, size_t max_connections)
    : loop_(loop),
      dialer_(loop, credentials),
      max_connections_(max_connections),
      connections_(loop.io_threads() * kTrafficClasses) {}

Client::ByAddress& Client::table_of(size_t stripe, TrafficClass traffic_class) {
  return connections_[stripe * kTrafficClasses + static_cast<size_t>(traffic_class)];
}

Outgoing& Client::connection_to(const std::string& address, TrafficClass traffic_class) {
  return find_or_add(address, traffic_class, choose_stripe(address, traffic_class));
}

Outgoing& Client::find_or_add(const std::string& address, TrafficClass traffic_class,
                              size_t stripe) {
  auto& connection = table_of(stripe, traffic_class)[address];
  if (!connection) {
    Outgoing::Owner& owner = *this;
    connection = std::make_shared<Outgoing>(loop_, owner, address, traffic_class, stripe,
                                            ++connections_added_);
    further_stripes_ += stripe > 0 ? 1 : 0;
  }
  return *connection;
}

size_t Client::choose_stripe(const std::string& address, TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::control || loop_.io_threads() <= kThreadsWithoutStripes)
    return 0;
  const size_t max_unsent =
      traffic_class == TrafficClass::read ? kMaxUnsentReads : kMaxUnsentWrites;
  std::optional<size_t> unopened;
  const Outgoing* least_busy = nullptr;
  for (size_t stripe = 0; stripe < loop_.io_threads(); ++stripe) {
    const ByAddress& table = table_of(stripe, traffic_class);
    if (const auto found = table.find(address); found == table.end()) {
      if (stripe == 0) return 0;
      if (!unopened) unopened = stripe;
    } else if (const size_t unsent = found->second->unsent_frames();
               unsent > 0 && unsent < max_unsent) {
      return stripe;
    } else if (!least_busy || found->second->open_calls() < least_busy->open_calls()) {
      least_busy = found->second.get();
    }
  }
  EA_CHECK(least_busy != nullptr);
  return unopened && least_busy->is_busy() && may_add_stripe() ? *unopened : least_busy->stripe();
}

bool Client::may_add_stripe() {
  if (moving_blocks_.size() >= std::min(loop_.io_threads(), max_connections_)) return false;
  if (further_stripes_ < kMaxFurtherStripesPerThread * loop_.io_threads()) return true;
  const Time limit = loop_.now() - kLeastStripeAge;
  const auto old = std::ranges::find_if(idle_, [limit](const Outgoing& each) {
    return each.stripe() > 0 && each.creation_time() < limit;
  });
  if (old == idle_.end()) return false;
  old->close("it was idle");
  return true;
}

std::vector<Flow> Client::flows() const {
  std::vector<Flow> flows;
  for (const Outgoing* connection : dialed_) {
    if (!connection->is_busy() && !connection->is_midway()) continue;
    if (std::optional<Flow> flow = connection->flow()) flows.push_back(std::move(*flow));
  }
  return flows;
}

void Client::replace(uint64_t connection) {
  const auto found = std::ranges::find(dialed_, connection, &Outgoing::number);
  if (found != dialed_.end()) (*found)->dial_successor(dialer_);
}

void Client::on_successor(const Outgoing& connection, ProvenSocket successor) {
  Outgoing& next =
      find_or_add(connection.address(), connection.traffic_class(), connection.stripe());
  EA_CHECK(!next.is_busy() && !dialed_.contains(&next));
  dialed_.insert(&next);
  idle_.push_back(next);
  next.succeed(connection, std::move(successor));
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
  further_stripes_ -= connection.stripe() > 0 ? 1 : 0;
  table_of(connection.stripe(), connection.traffic_class()).erase(connection.address());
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
