#include "platform/tcp/send_queue.h"

#include "platform/tcp/socket.h"

namespace epocharray::tcp {

std::array<std::span<const std::byte>, 3> SendQueue::Frame::pieces() const {
  return {header, std::as_bytes(std::span(packet.head)), packet.payload.span()};
}

SendQueue::Ticket SendQueue::push(FrameKind kind, uint64_t call, Packet packet) {
  const EncodedHeader header = encode_header(kind, call, packet);
  frames_.emplace_hint(frames_.end(), ++last_ticket_, Frame{header, std::move(packet)});
  return last_ticket_;
}

void SendQueue::withdraw(Ticket ticket) {
  const bool begun = sent_bytes_ > 0 && frames_.begin()->first == ticket;
  if (!begun && ticket > last_gathered_) frames_.erase(ticket);
}

void SendQueue::clear() {
  frames_.clear();
  sent_bytes_ = 0;
}

std::span<iovec> SendQueue::gather(std::span<iovec> parts) {
  size_t used = 0;
  size_t skip_bytes = sent_bytes_;
  for (const auto& [ticket, frame] : frames_) {
    last_gathered_ = ticket;
    for (const auto piece : frame.pieces()) {
      if (used == parts.size()) return parts;
      const size_t skipped = std::min(skip_bytes, piece.size());
      skip_bytes -= skipped;
      if (skipped < piece.size()) parts[used++] = iovec_of(piece.subspan(skipped));
    }
  }
  return parts.first(used);
}

void SendQueue::mark_sent(size_t bytes) {
  last_gathered_ = 0;
  sent_bytes_ += bytes;
  while (!frames_.empty()) {
    size_t frame_bytes = 0;
    for (const auto piece : frames_.begin()->second.pieces()) frame_bytes += piece.size();
    if (sent_bytes_ < frame_bytes) return;
    sent_bytes_ -= frame_bytes;
    frames_.erase(frames_.begin());
  }
}

}  // namespace epocharray::tcp
