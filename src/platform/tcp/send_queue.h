#pragma once

#include <sys/uio.h>

#include <map>
#include <vector>

#include "io/recycler.h"
#include "platform/tcp/framing.h"

namespace epocharray::tcp {

/// The frames that a connection has yet to send. It holds at most one for each open call, and the
/// callers bound those. They leave in *batches*, one batch at a time.
class SendQueue {
 public:
  /// Rises with each frame.
  using Ticket = uint64_t;

  Ticket push(FrameKind kind, uint64_t call, Packet packet);
  /// Does nothing once the frame is in a batch.
  void withdraw(Ticket ticket);
  void clear();

  /// Makes a batch of the oldest frames, unless a part of the last batch is still unsent.
  void begin_batch(size_t max_frames = kMaxRunFrames);
  size_t unsent_batch_bytes() const;
  /// The batch's unsent bytes. The first call for a batch signs it. This may run off the loop,
  /// beside `push` and `withdraw`.
  std::span<const iovec> signed_batch(const FrameSigner& signer);
  void mark_sent(size_t bytes);

  /// How many are in no batch yet.
  size_t waiting_frames() const { return waiting_frames_; }
  bool empty() const { return frames_.empty(); }
  Ticket last_ticket() const { return last_ticket_; }
  bool is_done_through(Ticket ticket) const { return empty() || frames_.begin()->first > ticket; }

 private:
  struct Frame {
    EncodedHeader header;
    Packet packet;
    size_t end_in_batch = 0;  ///< All of the frame has been sent once this many bytes have.
  };
  struct Batch {
    std::vector<Frame*> to_sign;
    std::vector<iovec, RecyclingAllocator<iovec>> parts;
    size_t bytes = 0;
    size_t sent_parts = 0;
    size_t sent_bytes = 0;
  };

  void add_part(std::span<const std::byte> bytes);
  void add_run(std::span<Frame* const> run);

  std::map<Ticket, Frame, std::less<>, RecyclingAllocator<std::pair<const Ticket, Frame>>> frames_;
  Batch batch_;
  size_t waiting_frames_ = 0;
  Ticket last_ticket_ = 0;
  Ticket last_in_batch_ = 0;
  uint64_t next_position_ = 0;
};

}  // namespace epocharray::tcp
