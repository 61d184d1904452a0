#include "platform/tcp/connection.h"

#include <system_error>

#include "platform/tcp/socket.h"

namespace epocharray::tcp {
namespace {

// A read has two buffers. The first is the final destination of the header, head or payload that is
// being received. The second is a lookahead buffer, from which the bytes must be copied. For small
// messages, a long lookahead gets many of them in one system call. For blocks, the lookahead need
// only reach the next frame's head: each block then costs one system call, and is hardly copied.
constexpr size_t kLongLookaheadBytes = 16 << 10;
constexpr size_t kShortLookaheadBytes = 1 << 10;

constexpr size_t kPartsPerFrame = 3;
constexpr size_t kPartsPerWrite = 64 * kPartsPerFrame;

}  // namespace

std::array<std::span<const std::byte>, 3> SendQueue::Frame::pieces() const {
  return {header, std::as_bytes(std::span(packet.head)), packet.payload.span()};
}

SendQueue::Ticket SendQueue::push(FrameKind kind, uint64_t call, Packet packet) {
  const EncodedHeader header = encode_header(kind, call, packet);
  frames_.emplace_hint(frames_.end(), ++last_ticket_, Frame{header, std::move(packet)});
  return last_ticket_;
}

void SendQueue::withdraw(Ticket ticket) {
  if (ticket > last_gathered_) frames_.erase(ticket);
}

void SendQueue::clear() {
  frames_.clear();
  sent_bytes_ = 0;
}

std::span<iovec> SendQueue::gather(std::span<iovec> parts, Frames& to_sign) {
  size_t used = 0;
  size_t skip_bytes = sent_bytes_;
  for (auto& [ticket, frame] : frames_) {
    for (const auto piece : frame.pieces()) {
      if (used == parts.size()) return parts;
      if (ticket > last_gathered_) {
        last_gathered_ = ticket;
        frame.position = next_position_++;
        to_sign.push_back(&frame);
      }
      const size_t skipped = std::min(skip_bytes, piece.size());
      skip_bytes -= skipped;
      if (skipped < piece.size()) parts[used++] = iovec_of(piece.subspan(skipped));
    }
  }
  return parts.first(used);
}

void SendQueue::mark_sent(size_t bytes) {
  sent_bytes_ += bytes;
  while (!frames_.empty()) {
    size_t frame_bytes = 0;
    for (const auto piece : frames_.begin()->second.pieces()) frame_bytes += piece.size();
    if (sent_bytes_ < frame_bytes) return;
    sent_bytes_ -= frame_bytes;
    frames_.erase(frames_.begin());
  }
}

/// One system call's arguments and result.
struct Connection::Transfer {
  absl::InlinedVector<iovec, kPartsPerFrame> parts;
  SendQueue::Frames to_sign;
  std::span<std::byte> lookahead;  ///< One of the next two.
  std::array<std::byte, kShortLookaheadBytes> short_lookahead;
  std::unique_ptr<std::byte[]> long_lookahead;
  Progress progress;
  bool has_backlog = false;
};

Connection::Connection(RealLoop& loop, TrafficClass traffic_class)
    : loop_(loop),
      moves_blocks_(traffic_class != TrafficClass::control),
      write_at_end_of_turn_(loop, [this] { write(); }) {}

void Connection::attach(ProvenSocket proven) {
  socket_ = std::move(proven.socket);
  signer_ = proven.signers.sending;
  reader_ = FrameReader(proven.signers.receiving);
  if (moves_blocks_) socket_->move_to_next_io_thread();
  write_at_end_of_turn_.schedule();
}

void Connection::close(const std::string& reason) {
  if (std::exchange(closed_, true)) return;
  const auto keep_alive = shared_from_this();
  release_socket();
  unsent_.clear();
  reader_ = FrameReader();
  on_closed(reason);
}

void Connection::release_socket() {
  pause_.reset();
  if (reading_) std::exchange(reading_, nullptr)->cancel();
  if (writing_) std::exchange(writing_, nullptr)->cancel();
  if (socket_) std::exchange(socket_, nullptr)->forget_waiters();
}

SendQueue::Ticket Connection::send(FrameKind kind, uint64_t call, Packet packet) {
  send_queued();
  return queue(kind, call, std::move(packet));
}

SendQueue::Ticket Connection::queue(FrameKind kind, uint64_t call, Packet packet) {
  return closed_ ? SendQueue::Ticket{} : unsent_.push(kind, call, std::move(packet));
}

bool Connection::is_done_through(SendQueue::Ticket ticket) const {
  return unsent_.is_done_through(ticket) && !(is_open() && has_backlog_);
}

void Connection::write() {
  if (!is_open() || writing_ || write_blocked_ || (unsent_.empty() && !has_backlog_)) return;
  const auto transfer = make_recycled<Transfer>();
  transfer->parts.resize(std::min(kPartsPerWrite, unsent_.size() * kPartsPerFrame));
  transfer->parts.resize(unsent_.gather(transfer->parts, transfer->to_sign).size());
  const auto call = [this, transfer = transfer.get()] {
    for (SendQueue::Frame* frame : transfer->to_sign) frame->sign(signer_);
    transfer->progress = socket_->write(transfer->parts);
    transfer->has_backlog = socket_->has_backlog();
  };
  writing_ = make_recycled<OffLoopWork>(call, [this, transfer] { after_write(*transfer); });
  loop_.offload_call(writing_, bytes_in(transfer->parts));
}

void Connection::after_write(const Transfer& transfer) {
  writing_.reset();
  has_backlog_ = transfer.has_backlog && transfer.progress.error == 0;
  if (transfer.progress.error != 0) {
    // The peer may have sent replies before it closed. So only shut the socket down: the reading
    // side closes the connection once it has delivered those replies.
    socket_->shut_down();
    return unsent_.clear();
  }
  unsent_.mark_sent(transfer.progress.bytes);
  if (!transfer.progress.blocked) return write_at_end_of_turn_.schedule();
  write_blocked_ = true;
  socket_->when_after_turn(Socket::Event::writable, [this] {
    write_blocked_ = false;
    write();
  });
}

void Connection::resume_reading() {
  socket_->soon(Socket::Event::readable, [this] {
    const auto keep_alive = shared_from_this();
    if (parse(std::exchange(read_ahead_, {}))) read();
  });
}

/// While the offloaded read is running, code on the loop may look at `reader_`, but must not change
/// it.
void Connection::read() {
  const std::span<std::byte> space = reader_.space();
  const auto transfer = make_recycled<Transfer>();
  transfer->lookahead = transfer->short_lookahead;
  if (!expects_blocks_ || space.empty()) {
    transfer->long_lookahead = std::make_unique_for_overwrite<std::byte[]>(kLongLookaheadBytes);
    transfer->lookahead = {transfer->long_lookahead.get(), kLongLookaheadBytes};
  }
  transfer->parts = {iovec_of(space), iovec_of(transfer->lookahead)};
  const auto call = [this, transfer = transfer.get()] {
    transfer->progress = socket_->read(transfer->parts);
    reader_.digest_payload(std::min(transfer->progress.bytes, transfer->parts[0].iov_len));
  };
  reading_ = make_recycled<OffLoopWork>(call, [this, transfer] { after_read(*transfer); });
  loop_.offload_call(reading_, space.size());
}

void Connection::after_read(const Transfer& transfer) {
  const auto keep_alive = shared_from_this();
  reading_.reset();
  const Progress& progress = transfer.progress;
  if (progress.error != 0) return close(std::generic_category().message(progress.error));

  const size_t placed_bytes = std::min(progress.bytes, transfer.parts[0].iov_len);
  reader_.advance(placed_bytes);
  if (!parse(transfer.lookahead.first(progress.bytes - placed_bytes))) return;
  if (!progress.blocked) return read();
  if (const Duration pause = pause_before_read(); pause > Duration::zero()) {
    pause_ = loop_.after(pause, [this] { read(); });
  } else {
    socket_->when_after_turn(Socket::Event::readable, [this] { read(); });
  }
}

void Connection::skip_payload() {
  if (reading_) reading_->run();
  reader_.skip_payload();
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
        expects_blocks_ = header.payload_bytes >= kLongLookaheadBytes;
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
