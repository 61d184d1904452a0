#include "platform/tcp/connection.h"

#include <absl/container/inlined_vector.h>

#include <system_error>

#include "platform/tcp/socket.h"

namespace epocharray::tcp {
namespace {

// A read first fills the final destinations of the bytes that are expected. After those comes a
// lookahead buffer, from which the bytes must be copied. For small messages, a long lookahead gets
// many of them in one system call. For blocks, it need only reach the end of the next run's heads.
constexpr size_t kLongLookaheadBytes = 16 << 10;
constexpr size_t kShortLookaheadBytes = 3 << 10;

/// How much of a run of writes is awaited. The receive window must have room for more.
constexpr size_t kMaxAwaitedBytes = 640 << 10;
/// A kernel that is short of memory may never collect that much.
constexpr Duration kLongestWaitForRun = std::chrono::milliseconds(500);

}  // namespace

/// One read's arguments and result.
struct Connection::Read {
  absl::InlinedVector<iovec, 4> parts;
  Progress progress;
  size_t unread_bytes = 0;  ///< In the socket. They are counted only for a run of writes.
};

Connection::Connection(RealLoop& loop, TrafficClass traffic_class)
    : loop_(loop),
      traffic_class_(traffic_class),
      write_at_end_of_turn_(loop, [this] { write(); }) {}

void Connection::attach(ProvenSocket proven) {
  socket_ = std::move(proven.socket);
  signer_ = proven.signers.sending;
  reader_ = FrameReader(proven.signers.receiving);
  if (traffic_class_ != TrafficClass::control) socket_->move_to_next_io_thread();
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
  run_timer_.reset();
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
  unsent_.begin_batch();
  writing_ = make_recycled<OffLoopWork>(
      [this] { written_ = socket_->write(unsent_.signed_batch(signer_)); },
      [this] { after_write(); });
  loop_.offload_call(writing_, unsent_.unsent_batch_bytes());
}

void Connection::after_write() {
  writing_.reset();
  has_backlog_ = written_.has_backlog && written_.error == 0;
  if (written_.error != 0) {
    // The peer may have sent replies before it closed. So only shut the socket down: the reading
    // side closes the connection once it has delivered those replies.
    socket_->shut_down();
    return unsent_.clear();
  }
  unsent_.mark_sent(written_.bytes);
  if (!written_.blocked) return write_at_end_of_turn_.schedule();
  write_blocked_ = true;
  socket_->when(Socket::Event::writable, [this] {
    write_blocked_ = false;
    write();
  });
}

void Connection::resume_reading() {
  socket_->soon(Socket::Event::readable, [this] {
    const auto keep_alive = shared_from_this();
    if (deliver()) read();
  });
}

void Connection::read() {
  const auto read = make_recycled<Read>();
  reader_.for_each_space([&](auto space) { read->parts.push_back(iovec_of(space)); });
  reading_ = make_recycled<OffLoopWork>([this, read = read.get()] { read_off_loop(*read); },
                                        [this, read] { after_read(*read); });
  loop_.offload_call(reading_, bytes_in(read->parts));
}

void Connection::read_off_loop(Read& read) {
  std::array<std::byte, kLongLookaheadBytes> memory;  // NOLINT(*-member-init): the read fills it.
  const size_t space_bytes = bytes_in(read.parts);
  std::span<std::byte> lookahead = memory;
  if (expects_blocks_ && space_bytes > 0) lookahead = lookahead.first(kShortLookaheadBytes);
  read.parts.push_back(iovec_of(lookahead));
  read.progress = socket_->read(read.parts);

  const size_t placed_bytes = std::min(read.progress.bytes, space_bytes);
  reader_.advance(placed_bytes);
  const auto rest = reader_.consume(lookahead.first(read.progress.bytes - placed_bytes));
  read_ahead_.assign(rest.begin(), rest.end());
  if (has_run_of_writes() && !read.progress.blocked) read.unread_bytes = socket_->unread_bytes();
}

void Connection::after_read(const Read& read) {
  const auto keep_alive = shared_from_this();
  reading_.reset();
  if (read.progress.error != 0) return close(std::generic_category().message(read.progress.error));
  arrived_bytes_ = read_ahead_.size() + read.unread_bytes;
  if (!deliver()) return;
  if (!read.progress.blocked) return this->read();
  socket_->when_readable(1, [this] { this->read(); });
}

void Connection::drop_payload_of(uint64_t call) {
  if (reading_) reading_->run();
  reader_.drop_payload_of(call);
}

/// Hands over the frames that are complete, and finds places for the next payloads. False if the
/// connection has closed, or must not be read for now.
bool Connection::deliver() {
  while (!closed_) {
    std::optional<FrameReader::Frame> frame = reader_.take();
    is_receiving_ = reader_.has_frames();
    if (frame) {
      expects_blocks_ = frame->header.payload_bytes >= kLongLookaheadBytes;
      on_frame(frame->header, std::move(frame->packet));
      loop_.run_ready();
    } else if (reader_.error() != nullptr) {
      close(reader_.error());
    } else if (reader_.needs_space()) {
      if (try_await_run() || !place_payloads()) return false;
    } else if (read_ahead_.empty()) {
      read_ahead_.shrink_to_fit();
      return true;
    } else {
      const size_t left_bytes = reader_.consume(read_ahead_).size();
      read_ahead_.erase(read_ahead_.begin(),
                        read_ahead_.end() - static_cast<ptrdiff_t>(left_bytes));
    }
  }
  return false;
}

bool Connection::has_run_of_writes() const {
  return traffic_class_ == TrafficClass::write && reader_.needs_space() &&
         reader_.unplaced_bytes() > reader_.unplaced()->payload_bytes;
}

/// Buffers for writes are scarce, so beyond the first they go only to payloads that have arrived.
/// False if no payload got a place.
bool Connection::place_payloads() {
  const size_t allowed_bytes = has_run_of_writes() ? arrived_bytes_ : SIZE_MAX;
  size_t placed_bytes = 0;
  while (const FrameHeader* header = reader_.unplaced()) {
    if (placed_bytes > 0 && placed_bytes + header->payload_bytes > allowed_bytes) break;
    if (!place_payload(*header)) break;
    placed_bytes += header->payload_bytes;
  }
  arrived_bytes_ -= std::min(arrived_bytes_, placed_bytes);
  if (placed_bytes == 0) on_pause();
  return placed_bytes > 0;
}

/// False if there is no run of writes, or enough of it has arrived.
bool Connection::try_await_run() {
  if (!has_run_of_writes()) return false;
  const size_t wanted_bytes = std::min(reader_.unplaced_bytes(), kMaxAwaitedBytes);
  const size_t taken_bytes = read_ahead_.size() + socket_->max_buffered_bytes();
  if (wanted_bytes <= std::max(arrived_bytes_, taken_bytes)) return false;
  run_timer_ = loop_.after(kLongestWaitForRun, [this] { socket_->set_readable_at(1); });
  socket_->when_readable(wanted_bytes - taken_bytes, [this] {
    const auto keep_alive = shared_from_this();
    run_timer_.reset();
    arrived_bytes_ = read_ahead_.size() + socket_->unread_bytes();
    if (place_payloads() && deliver()) read();
  });
  return true;
}

void Connection::receive_payload_on_heap() {
  const size_t bytes = reader_.unplaced()->payload_bytes;
  const auto memory = std::make_shared_for_overwrite<std::byte[]>(bytes);
  reader_.receive_payload_into(Buffer({memory, memory.get()}, bytes));
}

}  // namespace epocharray::tcp
