#include "io/real/tcp/incoming.h"

namespace epocharray::tcp {
namespace {

class TcpResponder final : public Responder {
 public:
  TcpResponder(std::weak_ptr<Connection> connection, uint64_t call)
      : connection_(std::move(connection)), call_(call) {}
  ~TcpResponder() override {
    if (!connection_.expired()) answer(FrameKind::failure, {.head = "it refused the request"});
  }

  void reply(Packet packet) override { answer(FrameKind::reply, std::move(packet)); }

 private:
  void answer(FrameKind kind, Packet packet) {
    if (const auto connection = std::exchange(connection_, {}).lock()) {
      connection->send(kind, call_, std::move(packet));
    }
  }

  std::weak_ptr<Connection> connection_;
  uint64_t call_;
};

}  // namespace

Incoming::Incoming(RealLoop& loop, const Service& service, std::shared_ptr<Socket> socket,
                   Lane lane)
    : Connection(loop, lane), service_(service), lane_(lane) {
  attach(std::move(socket));
}

void Incoming::place_payload(const FrameHeader& header) {
  if (lane_ != Lane::write) return receive_payload_on_heap();
  BufferPool* pool = service_.write_pool;
  if (!pool || header.payload_bytes > pool->buffer_bytes()) return skip_payload();
  if (const Buffer buffer = pool->try_acquire()) return receive_payload_into(buffer);
  waiting_.spawn(wait_for_buffer(*pool));
}

Task<> Incoming::wait_for_buffer(BufferPool& pool) {
  const Buffer buffer = co_await pool.acquire();
  receive_payload_into(buffer);
  resume_reading();
}

void Incoming::on_new_write_pool() {
  if (waiting_.empty()) return;
  waiting_.clear();
  resume_reading();
}

void Incoming::on_frame(const FrameHeader& header, Packet packet) {
  if (header.kind != FrameKind::request) return close("it sent a reply in place of a request");
  if (packet.payload.size() != header.payload_bytes) {
    send(FrameKind::failure, header.call, {.head = "it has no buffer for such a write"});
    return;
  }
  service_.handler(std::move(packet),
                   std::make_unique<TcpResponder>(weak_from_this(), header.call));
}

void Incoming::on_closed(const std::string& /*reason*/) {
  waiting_.clear();
  service_.on_closed(*this);
}

}  // namespace epocharray::tcp
