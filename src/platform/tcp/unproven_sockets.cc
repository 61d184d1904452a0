#include "platform/tcp/unproven_sockets.h"

#include <algorithm>
#include <system_error>

namespace epocharray::tcp {
namespace {

constexpr int kAcceptsPerTurn = 16;
constexpr Duration kPauseWithoutDescriptors = std::chrono::milliseconds(10);
/// Under half of the shortest usual queue, which holds 128.
constexpr int kCallsOfFlood = 48;
constexpr size_t kMaxCountedSources = 4096;
/// The kernel limits the size of the program that tells them apart.
constexpr size_t kMaxDivertedSources = 256;

/// Any user of this host can call from each of loopback's millions of addresses. They count as one.
Address source_of(Socket& socket) {
  const Address address = socket.remote_endpoint().address();
  const bool is_mapped = address.is_v6() && address.to_v6().is_v4_mapped();
  const Address plain =
      is_mapped ? make_address_v4(boost::asio::ip::v4_mapped, address.to_v6()) : address;
  return plain.is_loopback() ? Address() : plain;
}

using OnConnection = std::function<void(std::shared_ptr<Socket>)>;

Task<> accept_from(RealLoop& loop, Socket& listener, OnConnection on_connection,
                   std::function<void(const Endpoint&)> on_caller) {
  while (true) {
    co_await listener.until(Socket::Event::readable);
    try {
      for (int accepted = 0; accepted < kAcceptsPerTurn; ++accepted) {
        Endpoint caller;
        std::shared_ptr<Socket> socket = listener.accept(caller);
        if (!socket) break;
        on_caller(caller);
        on_connection(std::move(socket));
      }
      continue;
    } catch (const std::system_error&) {
      // Out of descriptors or memory. The callers keep their place in the kernel's backlog.
    }
    co_await sleep(loop, kPauseWithoutDescriptors);
  }
}

/// Moves the sources that crowd a listener's queue to a second queue. Both are served alike. A real
/// peer that calls very often meanwhile is moved too, and then fares as it would with one queue.
class Overflow {
 public:
  Overflow(RealLoop& loop, Socket& listener, OnConnection on_connection)
      : loop_(loop), listener_(listener), on_connection_(std::move(on_connection)) {}

  void note(const Endpoint& caller) try {
    if (!listener_.is_crowded()) return calls_.clear();
    const Address source = caller.address();
    if (std::ranges::count(sources_, source) > 0) return;
    if (calls_.size() > kMaxCountedSources) calls_.clear();
    if (++calls_[source] < kCallsOfFlood) return;
    calls_.erase(source);
    if (!second_) {
      second_ = listener_.listen_again();
      scope_.spawn(accept_from(loop_, *second_, on_connection_, [](const Endpoint&) {}));
    }
    if (sources_.size() == kMaxDivertedSources) sources_.erase(sources_.begin());
    sources_.push_back(source);
    listener_.divert(sources_);
  } catch (const std::system_error&) {
    // Without a second queue, all go on sharing the first.
  }

 private:
  RealLoop& loop_;
  Socket& listener_;
  const OnConnection on_connection_;
  std::map<Address, int> calls_;  // Those that were accepted since the queue became crowded.
  std::vector<Address> sources_;
  std::shared_ptr<Socket> second_;
  Scope scope_;
};

}  // namespace

Task<> accept_forever(RealLoop& loop, Socket& listener, OnConnection on_connection) {
  Overflow overflow(loop, listener, on_connection);
  const std::function<void(const Endpoint&)> note = std::bind_front(&Overflow::note, &overflow);
  co_await accept_from(loop, listener, on_connection, note);
}

UnprovenSockets::Entry::Entry(UnprovenSockets& set, Socket& socket)
    : Entry(set, socket, source_of(socket)) {}

UnprovenSockets::Entry::Entry(UnprovenSockets& set, Socket& socket, Address source)
    : set_(set), socket_(socket), source_(std::move(source)), arrival_(++set.arrivals_) {
  set.add(*this);
}

Task<> UnprovenSockets::Entry::wait_for_turn() {
  struct Wait : std::suspend_always {
    void await_suspend(std::coroutine_handle<> task) const { waiter->coroutine = task; }
    Waiter* waiter;
  };
  if (!is_dropped_) {
    set_.sources_.at(source_).waiting.push_back(waiter_);
    set_.schedule_turn();
    const Wait wait{{}, &waiter_};
    co_await wait;
  }
  if (is_dropped_) throw std::system_error(ECONNABORTED, std::generic_category());
}

void UnprovenSockets::Entry::drop() {
  is_dropped_ = true;
  socket_.close();
  if (waiter_.is_linked()) set_.loop_.wake(waiter_);
  set_.remove(*this);
}

void UnprovenSockets::add(Entry& entry) {
  if (size_ >= limit_) {
    const auto largest = std::ranges::max_element(sources_, {}, [this](const auto& source) {
      const auto& entries = source.second.by_arrival;
      return std::pair(entries.size(), arrivals_ - entries.begin()->first);
    });
    largest->second.by_arrival.begin()->second->drop();
  }
  sources_[entry.source_].by_arrival.emplace(entry.arrival_, &entry);
  ++size_;
}

void UnprovenSockets::remove(Entry& entry) {
  const auto source = sources_.find(entry.source_);
  if (source == sources_.end()) return;
  size_ -= source->second.by_arrival.erase(entry.arrival_);
  if (source->second.by_arrival.empty()) sources_.erase(source);
}

void UnprovenSockets::schedule_turn() {
  if (!next_turn_) next_turn_ = loop_.after({}, [this] { give_turn(); });
}

void UnprovenSockets::give_turn() {
  next_turn_.reset();
  auto source = sources_.upper_bound(last_served_);
  for (size_t left = sources_.size(); left > 0; --left, ++source) {
    if (source == sources_.end()) source = sources_.begin();
    if (source->second.waiting.empty()) continue;
    last_served_ = source->first;
    loop_.wake(source->second.waiting.back());
    return schedule_turn();
  }
}

}  // namespace epocharray::tcp
