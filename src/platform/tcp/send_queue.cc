#include "platform/tcp/send_queue.h"

#include "platform/tcp/socket.h"

namespace epocharray::tcp {
namespace {

constexpr size_t kPartsPerFrame = 3;
/// A batch is read twice, for its tags and by the kernel, so it should stay in a core's own cache.
/// An extent of blocks that compress by a third still fits.
constexpr size_t kFullBatchBytes = 1400 << 10;

}  // namespace

SendQueue::Ticket SendQueue::push(FrameKind kind, uint64_t call, Packet packet) {
  const EncodedHeader header = encode_header(kind, call, packet);
  frames_.emplace_hint(frames_.end(), ++last_ticket_, Frame{header, std::move(packet)});
  ++waiting_frames_;
  return last_ticket_;
}

void SendQueue::withdraw(Ticket ticket) {
  if (ticket > last_in_batch_) waiting_frames_ -= frames_.erase(ticket);
}

void SendQueue::clear() {
  frames_.clear();
  waiting_frames_ = 0;
  batch_ = {};
}

void SendQueue::begin_batch(size_t max_frames) {
  if (unsent_batch_bytes() > 0) return;
  auto& frames = batch_.to_sign;
  frames.reserve(std::min(max_frames, frames_.size()));
  size_t payload_bytes = 0;
  for (auto& [ticket, frame] : frames_) {
    if (frames.size() == max_frames || payload_bytes >= kFullBatchBytes) break;
    frames.push_back(&frame);
    payload_bytes += frame.packet.payload.size();
    last_in_batch_ = ticket;
  }
  waiting_frames_ -= frames.size();
  batch_.parts.reserve(frames.size() * kPartsPerFrame);
  const auto has_payload = [](const Frame* frame) { return frame->packet.payload.size() > 0; };
  for (auto first = frames.begin(); first != frames.end();) {
    const auto end = std::max(first + 1, std::find_if_not(first, frames.end(), has_payload));
    add_run({std::exchange(first, end), end});
  }
}

void SendQueue::add_run(std::span<Frame* const> run) {
  for (Frame* frame : run) {
    if (frame != run.back()) continue_run(frame->header);
    add_part(frame->header);
    add_part(std::as_bytes(std::span(frame->packet.head)));
  }
  for (Frame* frame : run) {
    add_part(frame->packet.payload.span());
    frame->end_in_batch = batch_.bytes;
  }
}

void SendQueue::add_part(std::span<const std::byte> bytes) {
  if (!bytes.empty()) batch_.parts.push_back(iovec_of(bytes));
  batch_.bytes += bytes.size();
}

size_t SendQueue::unsent_batch_bytes() const { return batch_.bytes - batch_.sent_bytes; }

std::span<const iovec> SendQueue::signed_batch(const FrameSigner& signer) {
  for (Frame* frame : batch_.to_sign) {
    sign_frame(frame->header, frame->packet, signer, next_position_++);
  }
  batch_.to_sign.clear();
  return std::span(batch_.parts).subspan(batch_.sent_parts);
}

void SendQueue::mark_sent(size_t bytes) {
  EA_CHECK(bytes <= unsent_batch_bytes());
  batch_.sent_bytes += bytes;
  while (!is_done_through(last_in_batch_) &&
         frames_.begin()->second.end_in_batch <= batch_.sent_bytes) {
    frames_.erase(frames_.begin());
  }
  if (unsent_batch_bytes() == 0) {
    batch_ = {};
    return;
  }
  while (bytes >= batch_.parts[batch_.sent_parts].iov_len) {
    bytes -= batch_.parts[batch_.sent_parts++].iov_len;
  }
  iovec& part = batch_.parts[batch_.sent_parts];
  part = {static_cast<std::byte*>(part.iov_base) + bytes, part.iov_len - bytes};
}

}  // namespace epocharray::tcp
