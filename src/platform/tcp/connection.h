#pragma once

#include <vector>

#include "platform/tcp/send_queue.h"
#include "platform/tcp/socket.h"

namespace epocharray::tcp {

/// A socket whose other end has proven that it holds the secret.
struct ProvenSocket {
  std::shared_ptr<Socket> socket;
  FrameSigners signers;
};

/// Moves frames both ways over an authenticated socket: what the two ends of a call have in common.
/// Its owner holds it by shared_ptr, as any callback may close it. Its system calls, with TLS,
/// tags and checksums, are offloaded from the loop, one read and one write at a time.
///
/// The payloads of a run of writes are left in the kernel until many have arrived. They then cost
/// one wake-up and one system call, reach the disk together, and hold no buffers on their way.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  virtual ~Connection() { release_socket(); }

  /// Releases the socket and all buffers. Open calls fail later, never from inside `close`.
  void close(const std::string& reason);

  /// Frames go out at the end of the turn, so that those of one turn share a system call.
  SendQueue::Ticket send(FrameKind kind, uint64_t call, Packet packet);
  SendQueue::Ticket last_ticket() const { return unsent_.last_ticket(); }
  /// How many frames wait for the next batch.
  size_t unsent_frames() const { return unsent_.waiting_frames(); }
  /// Whether the frames up to this one have all been handed to the kernel, or lost.
  bool is_done_through(SendQueue::Ticket ticket) const;
  /// Whether a frame has arrived only in part, or the socket has stopped taking bytes.
  bool is_midway() const { return write_blocked_ || is_receiving_; }

  TrafficClass traffic_class() const { return traffic_class_; }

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
  /// Only while it is open.
  Socket& socket() const { return *socket_; }
  bool is_closed() const { return closed_; }
  void withdraw(SendQueue::Ticket ticket) { unsent_.withdraw(ticket); }
  /// Whether a further frame has begun to arrive.
  bool is_receiving() const { return is_receiving_; }
  /// For `place_payload`, as in FrameReader.
  void receive_payload_into(const Buffer& buffer) { reader_.receive_payload_into(buffer); }
  void skip_payload() { reader_.skip_payload(); }
  void receive_payload_on_heap();
  /// Once this has returned, no more bytes reach the buffer of that call's payload.
  void drop_payload_of(uint64_t call);

  /// Tells the reader where the frame's payload goes, or returns false if there is no space now.
  virtual bool place_payload(const FrameHeader& header) = 0;
  /// Reading has paused for want of that space, until `resume_reading`.
  virtual void on_pause() {}
  virtual void on_frame(const FrameHeader& header, Packet packet) = 0;
  virtual void on_closed(const std::string& reason) = 0;

 private:
  struct Read;

  void release_socket();
  void write();
  void after_write();
  void read();
  void read_off_loop(Read& read);
  void after_read(const Read& read);
  bool deliver();
  bool has_run_of_writes() const;
  bool place_payloads();
  bool try_await_run();

  RealLoop& loop_;
  const TrafficClass traffic_class_;
  std::shared_ptr<Socket> socket_;
  bool closed_ = false;

  SendQueue unsent_;
  FrameSigner signer_;
  RealLoop::EndOfTurn write_at_end_of_turn_;
  std::shared_ptr<OffLoopWork> writing_;
  Progress written_;  ///< The result of `writing_`.
  bool write_blocked_ = false;
  bool has_backlog_ = false;

  /// The loop must leave these two alone while `reading_` runs.
  FrameReader reader_;
  std::vector<std::byte> read_ahead_;  ///< The start of payloads that have no place yet.
  std::shared_ptr<OffLoopWork> reading_;
  /// How many bytes of those payloads are known to have reached this host.
  size_t arrived_bytes_ = 0;
  std::unique_ptr<Pending> run_timer_;
  bool is_receiving_ = false;
  bool expects_blocks_ = false;
};

}  // namespace epocharray::tcp
