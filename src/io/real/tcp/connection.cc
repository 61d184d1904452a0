#include "io/real/tcp/connection.h"

#include <system_error>

namespace epocharray::tcp {
namespace {

// A read goes straight into the part under way, and then on into a buffer on the stack, from which
// it must be copied. Among small messages, a long look ahead gets many in one system call. Among
// blocks it need only reach the next one's head, so that each costs one call and is not copied.
constexpr size_t kLongLookaheadBytes = 16 << 10;
constexpr size_t kShortLookaheadBytes = 1 << 10;

/// After this many reads, a connection lets other connections and other threads have the loop.
constexpr int kReadsPerTurn = 8;
constexpr size_t kPartsPerWrite = 192;

}  // namespace

Connection::Connection(RealLoop& loop, bool expects_blocks)
    : loop_(loop),
      lookahead_bytes_(expects_blocks ? kShortLookaheadBytes : kLongLookaheadBytes),
      write_at_end_of_turn_(loop, [this] { write(); }) {}

void Connection::attach(std::shared_ptr<Socket> socket) {
  socket_ = std::move(socket);
  write_at_end_of_turn_.schedule();
}

void Connection::close(const std::string& reason) {
  if (std::exchange(closed_, true)) return;
  const auto keep_alive = shared_from_this();
  socket_.reset();
  unsent_.clear();
  reader_ = {};
  on_closed(reason);
}

SendQueue::Ticket Connection::send(FrameKind kind, uint64_t call, Packet packet) {
  if (closed_) return {};
  write_at_end_of_turn_.schedule();
  return unsent_.push(kind, call, std::move(packet));
}

bool Connection::is_done_through(SendQueue::Ticket ticket) const {
  return unsent_.is_done_through(ticket) && !(is_open() && socket_->has_backlog());
}

void Connection::write() {
  if (!is_open() || write_blocked_) return;
  while (!unsent_.empty() || socket_->has_backlog()) {
    std::array<iovec, kPartsPerWrite> parts;
    const Progress progress = socket_->write(unsent_.gather(parts));
    if (progress.error != 0) {
      // The peer may have replied before it went. The reader will close, once it has had that.
      socket_->shut_down();
      return unsent_.clear();
    }
    unsent_.mark_sent(progress.bytes);
    if (progress.blocked) {
      write_blocked_ = true;
      return socket_->when(Socket::Event::writable, [this] {
        write_blocked_ = false;
        write();
      });
    }
  }
}

void Connection::resume_reading() {
  socket_->soon(Socket::Event::readable, [this] { read(); });
}

void Connection::read() {
  const auto keep_alive = shared_from_this();
  if (!parse(std::exchange(read_ahead_, {}))) return;

  std::array<std::byte, kLongLookaheadBytes> stack;
  const auto lookahead = std::span(stack).first(lookahead_bytes_);
  for (int reads = 0; reads < kReadsPerTurn; ++reads) {
    const std::span<std::byte> space = reader_.space();
    const std::array parts = {iovec_of(space), iovec_of(space.empty() ? stack : lookahead)};
    const Progress progress = socket_->read(parts);
    if (progress.error != 0) return close(std::generic_category().message(progress.error));

    const size_t placed_bytes = std::min(progress.bytes, space.size());
    reader_.advance(placed_bytes);
    if (!parse(std::span(stack).first(progress.bytes - placed_bytes))) return;
    if (progress.blocked) return socket_->when(Socket::Event::readable, [this] { read(); });
  }
  resume_reading();
}

/// Feeds the reader, and delivers each frame that it completes. False if the connection has closed,
/// or must pause until there is space for a payload.
bool Connection::parse(std::span<const std::byte> bytes) {
  using State = FrameReader::State;
  while (!closed_) {
    bytes = reader_.consume(bytes);
    const FrameHeader header = reader_.header();
    switch (reader_.state()) {
      case State::reading:
        return true;
      case State::needs_space:
        place_payload(header);
        if (reader_.state() != State::needs_space) break;
        read_ahead_.assign(bytes.begin(), bytes.end());
        return false;
      case State::complete:
        on_frame(header, reader_.take());
        loop_.run_ready();
        break;
      case State::broken:
        close(reader_.error());
        break;
    }
  }
  return false;
}

void Connection::receive_payload_on_heap() {
  const size_t bytes = reader_.header().payload_bytes;
  const auto memory = std::make_shared_for_overwrite<std::byte[]>(bytes);
  reader_.receive_payload_into(Buffer({memory, memory.get()}, bytes));
}

}  // namespace epocharray::tcp
