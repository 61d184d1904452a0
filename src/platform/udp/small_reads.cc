#include "platform/udp/small_reads.h"

#include <cstring>
#include <system_error>

#include "base/hash.h"

namespace epocharray::udp {
namespace {

using Kind = Datagram::Kind;

/// Datagrams have no congestion control, so few may be under way. Their replies then also fit in
/// the smallest buffer that Linux gives a socket by default.
constexpr size_t kMaxOpenCalls = 128;
constexpr size_t kMaxOpenRequests = 1024;

uint32_t answerer_at(const std::string& address) {
  return checksum(std::as_bytes(std::span(address)));
}

}  // namespace

struct SmallReads::Call final : Pending, Recycled {
  ~Call() override {
    if (owner != nullptr) owner->calls_.erase(id);
  }

  /// Null once it no longer waits for a datagram.
  SmallReads* owner = nullptr;
  uint64_t id = 0;
  std::string address;
  Packet request;
  Buffer reply_space;
  Done done;
  /// Its timeout, and later the call on a connection.
  std::unique_ptr<Pending> pending;
};

class SmallReads::Reply final : public Responder, public Recycled {
 public:
  /// It sends `declined`, unless it is given a reply that fits.
  Reply(const SmallReads& owner, const Endpoint& caller, Datagram declined)
      : port_(owner.main_route_.port),
        open_requests_(owner.open_requests_),
        caller_(caller),
        answer_(std::move(declined)) {
    ++*open_requests_;
  }
  ~Reply() override {
    send();
    --*open_requests_;
  }

  void reply(Packet packet) override {
    if (fits_in_datagram(packet)) {
      answer_.kind = Kind::reply;
      answer_.head = std::move(packet.head);
      answer_.payload = packet.payload.view();
    }
    send();
  }

 private:
  void send() {
    if (const auto port = std::exchange(port_, {}).lock()) port->send(caller_, std::move(answer_));
  }

  std::weak_ptr<Port> port_;
  const std::shared_ptr<size_t> open_requests_;
  const Endpoint caller_;
  Datagram answer_;
};

SmallReads::Route::Route(SmallReads& owner, const Endpoint& local)
    : port(std::make_shared<Port>(owner.loop_, local, owner.credentials_,
                                  std::bind_front(&SmallReads::receive, &owner, std::ref(*this)))),
      paths(owner.loop_, *port) {}

SmallReads::SmallReads(RealLoop& loop, const Endpoint& local, const std::string& address,
                       const tcp::Credentials& credentials, tcp::Client& connections)
    : loop_(loop),
      answerer_(answerer_at(address)),
      connections_(connections),
      credentials_(credentials),
      local_(local),
      main_route_(*this, local),
      cookies_(credentials),
      last_call_(loop.random()) {}

SmallReads::~SmallReads() { use_connections(); }

std::unique_ptr<Pending> SmallReads::try_call(const std::string& address, Packet& request,
                                              Buffer& reply_space, Done& done) {
  if (!request.is_idempotent || request.payload || !fits_in_datagram(request) || !reply_space ||
      reply_space.size() > kSmallReplyBytes || calls_.size() >= kMaxOpenCalls) {
    return nullptr;
  }
  Route* route = route_of_desk();
  std::optional<Paths::Path> path = route != nullptr ? route->paths.take(address) : std::nullopt;
  if (path) {
    route->port->borrow();
  } else {
    route = &main_route_;
    path = route->paths.take(address);
  }
  if (!path) return nullptr;
  auto call = std::make_unique<Call>();
  call->owner = this;
  call->id = ++last_call_;
  call->address = address;
  call->request = std::move(request);
  call->reply_space = std::move(reply_space);
  call->done = std::move(done);
  call->pending = loop_.after(kAnswerTimeout, [this, &call = *call] {
    note_silence(call.address);
    use_connection(call);
  });
  calls_.emplace(call->id, call.get());
  route->port->send(path->endpoint,
                    {Kind::request, call->id, path->host, call->request.head, {}, path->cookie});
  return call;
}

SmallReads::Route* SmallReads::route_of_desk() {
  const std::optional<size_t> desk = loop_.desk_of_turn();
  if (!desk) return nullptr;
  const auto [route, is_new] = routes_.try_emplace(*desk);
  try {
    if (is_new) route->second = std::make_unique<Route>(*this, Endpoint(local_.address(), 0));
  } catch (const std::system_error&) {
    // That desk's calls take the main route.
  }
  return route->second.get();
}

void SmallReads::note_silence(const std::string& address) {
  main_route_.paths.note_silence(address);
  for (const auto& [desk, route] : routes_) {
    if (route) route->paths.note_silence(address);
  }
}

void SmallReads::use_connection(Call& call) {
  calls_.erase(call.id);
  call.owner = nullptr;
  call.pending =
      connections_.connection_to(call.address, TrafficClass::read)
          .call(std::move(call.request), std::move(call.reply_space), std::move(call.done));
}

void SmallReads::use_connections() {
  for (const auto& [id, call] : std::exchange(calls_, {})) use_connection(*call);
}

bool SmallReads::receive(Route& route, const Endpoint& from, Datagram datagram) {
  RealLoop& loop = loop_;  // A callback may destroy this object.
  const bool is_answer = datagram.kind == Kind::reply || datagram.kind == Kind::declined;
  if (is_answer) route.paths.note_answer(from, datagram);
  const bool is_of_use = is_answer
                             ? receive_answer(std::move(datagram))
                             : &route == &main_route_ && receive_request(from, std::move(datagram));
  loop.run_ready();
  return is_of_use;
}

bool SmallReads::receive_request(const Endpoint& from, Datagram request) {
  Datagram declined{.kind = Kind::declined,
                    .call = request.call,
                    .host = request.host,
                    .cookie = cookies_.cookie_of(from),
                    .answerer = answerer_};
  if (request.kind != Kind::request || request.cookie != declined.cookie || !handler_ ||
      *open_requests_ >= kMaxOpenRequests) {
    main_route_.port->send(from, std::move(declined));
    return false;
  }
  auto reply = std::make_unique<Reply>(*this, from, std::move(declined));
  handler_({.head = std::move(request.head)}, std::move(reply));
  return true;
}

bool SmallReads::receive_answer(Datagram answer) {
  const auto found = calls_.find(answer.call);
  if (found == calls_.end()) return false;
  Call& call = *found->second;
  if (answer.kind == Kind::declined || answer.answerer != answerer_at(call.address) ||
      answer.payload.size() > call.reply_space.size()) {
    use_connection(call);
    return true;
  }
  calls_.erase(found);
  call.owner = nullptr;
  call.pending.reset();
  Packet reply{.head = std::move(answer.head)};
  if (!answer.payload.empty()) {
    reply.payload = std::exchange(call.reply_space, {}).first(answer.payload.size());
    std::memcpy(reply.payload.data(), answer.payload.data(), answer.payload.size());
    reply.received_checksum = checksum(reply.payload.span());
  }
  std::exchange(call.done, nullptr)({.reply = std::move(reply)});
  return true;
}

}  // namespace epocharray::udp
