#pragma once

#include <sys/uio.h>

#include <map>

#include "io/recycler.h"
#include "platform/tcp/framing.h"

namespace epocharray::tcp {

/// The frames that a connection has yet to send. It holds at most one for each open call, and the
/// callers bound those.
class SendQueue {
 public:
  /// Rises with each frame.
  using Ticket = uint64_t;

  Ticket push(FrameKind kind, uint64_t call, Packet packet);
  /// Does nothing if some of the frame has been sent, or is being sent.
  void withdraw(Ticket ticket);
  void clear();

  /// Points `parts` at the next bytes to send, and returns those of them that it used. Their
  /// frames stay in place until `mark_sent`.
  std::span<iovec> gather(std::span<iovec> parts);
  void mark_sent(size_t bytes);

  size_t size() const { return frames_.size(); }
  bool empty() const { return frames_.empty(); }
  Ticket last_ticket() const { return last_ticket_; }
  bool is_done_through(Ticket ticket) const { return empty() || frames_.begin()->first > ticket; }

 private:
  struct Frame {
    std::array<std::span<const std::byte>, 3> pieces() const;
    EncodedHeader header;
    Packet packet;
  };

  std::map<Ticket, Frame, std::less<>, RecyclingAllocator<std::pair<const Ticket, Frame>>> frames_;
  /// Of the first frame.
  size_t sent_bytes_ = 0;
  Ticket last_ticket_ = 0;
  Ticket last_gathered_ = 0;
};

}  // namespace epocharray::tcp
