#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <map>
#include <vector>

#include "io/recycler.h"
#include "platform/tcp/framing.h"
#include "platform/tcp/socket.h"

namespace epocharray::tcp {

/// A socket whose other end has proven that it holds the secret.
struct ProvenSocket {
  std::shared_ptr<Socket> socket;
  FrameSigners signers;
};

/// The frames that a connection has yet to send. It holds at most one for each open call, and the
/// callers bound those.
class SendQueue {
 public:
  /// Rises with each frame.
  using Ticket = uint64_t;

  struct Frame {
    std::array<std::span<const std::byte>, 3> pieces() const;
    void sign(const FrameSigner& signer) { sign_frame(header, packet, signer, position); }

    EncodedHeader header;
    Packet packet;
    uint64_t position = 0;  ///< In the stream. It is fixed when the frame is first gathered.
  };
  using Frames = absl::InlinedVector<Frame*, 4>;

  Ticket push(FrameKind kind, uint64_t call, Packet packet);
  /// Does nothing once the frame has been gathered.
  void withdraw(Ticket ticket);
  void clear();

  /// Points `parts` at the next bytes to send, and returns those of them that it used. Their
  /// frames stay in place until `mark_sent`. Those that it gathers for the first time are added to
  /// `to_sign`, and must be signed before any of their bytes are sent.
  std::span<iovec> gather(std::span<iovec> parts, Frames& to_sign);
  void mark_sent(size_t bytes);

  size_t size() const { return frames_.size(); }
  bool empty() const { return frames_.empty(); }
  Ticket last_ticket() const { return last_ticket_; }
  bool is_done_through(Ticket ticket) const { return empty() || frames_.begin()->first > ticket; }

 private:
  std::map<Ticket, Frame, std::less<>, RecyclingAllocator<std::pair<const Ticket, Frame>>> frames_;
  /// Of the first frame.
  size_t sent_bytes_ = 0;
  Ticket last_ticket_ = 0;
  Ticket last_gathered_ = 0;
  uint64_t next_position_ = 0;
};

/// Moves frames both ways over an authenticated socket: what the two ends of a call have in common.
/// Its owner holds it by shared_ptr, as any callback may close it. Its system calls, with TLS,
/// tags and checksums, are offloaded from the loop, one read and one write at a time.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  virtual ~Connection() { release_socket(); }

  /// Releases the socket and all buffers. Open calls fail later, never from inside `close`.
  void close(const std::string& reason);

  /// Frames go out at the end of the turn, so that those of one turn share a system call.
  SendQueue::Ticket send(FrameKind kind, uint64_t call, Packet packet);
  SendQueue::Ticket last_ticket() const { return unsent_.last_ticket(); }
  /// Whether the frames up to this one have all been handed to the kernel, or lost.
  bool is_done_through(SendQueue::Ticket ticket) const;
  /// Whether a frame has arrived only in part, or the socket has stopped taking bytes.
  bool is_midway() const { return write_blocked_ || reader_.header().kind != FrameKind{}; }

  /// To be called once at the start, and once after each pause.
  void resume_reading();

 protected:
  Connection(RealLoop& loop, TrafficClass traffic_class);

  /// Frames that were sent before there was a socket go out now.
  void attach(ProvenSocket proven);
  /// The two halves of `send`. A frame that is only queued goes out with the next that is sent.
  SendQueue::Ticket queue(FrameKind kind, uint64_t call, Packet packet);
  void send_queued() { write_at_end_of_turn_.schedule(); }
  RealLoop& loop() const { return loop_; }
  bool is_open() const { return socket_ != nullptr; }
  bool is_closed() const { return closed_; }
  void withdraw(SendQueue::Ticket ticket) { unsent_.withdraw(ticket); }
  const FrameHeader& header_under_way() const { return reader_.header(); }
  /// As in FrameReader. Once `skip_payload` has returned, no more bytes reach the payload's buffer.
  void receive_payload_into(const Buffer& buffer) { reader_.receive_payload_into(buffer); }
  void skip_payload();
  void receive_payload_on_heap();

  /// Must tell the reader where the frame's payload goes. If it does not, reading pauses until
  /// `resume_reading`.
  virtual void place_payload(const FrameHeader& header) = 0;
  virtual void on_frame(const FrameHeader& header, Packet packet) = 0;
  /// Called when the socket has no more to read. A result other than zero delays the next read by
  /// that long, where it would otherwise start as soon as bytes arrive.
  virtual Duration pause_before_read() const { return {}; }
  virtual void on_closed(const std::string& reason) = 0;

 private:
  struct Transfer;

  void release_socket();
  void write();
  void after_write(const Transfer& transfer);
  void read();
  void after_read(const Transfer& transfer);
  bool parse(std::span<const std::byte> bytes);

  RealLoop& loop_;
  const bool moves_blocks_;
  std::shared_ptr<Socket> socket_;
  bool closed_ = false;

  SendQueue unsent_;
  FrameSigner signer_;
  RealLoop::EndOfTurn write_at_end_of_turn_;
  std::shared_ptr<OffLoopWork> writing_;
  bool write_blocked_ = false;
  bool has_backlog_ = false;

  FrameReader reader_;
  std::shared_ptr<OffLoopWork> reading_;
  std::unique_ptr<Pending> pause_;
  bool expects_blocks_ = false;
  /// What had been read ahead when reading paused.
  std::vector<std::byte> read_ahead_;
};

}  // namespace epocharray::tcp
