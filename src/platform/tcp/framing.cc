#include "platform/tcp/framing.h"

#include <algorithm>
#include <bit>
#include <boost/endian/arithmetic.hpp>
#include <utility>

#include "base/hash.h"

namespace epocharray::tcp {
namespace {

struct WireHeader {
  boost::endian::little_uint16_t kind;
  boost::endian::little_uint16_t continues_run;
  boost::endian::little_uint64_t call;
  boost::endian::little_uint32_t head_bytes;
  boost::endian::little_uint32_t payload_bytes;
  boost::endian::little_uint32_t own_checksum;
  Tag payload_tag;
  Tag head_tag;  ///< Of the fields above, and of the head.
};

uint32_t checksum_of(const WireHeader& header) {
  return checksum(std::as_bytes(std::span(&header, 1)).first(offsetof(WireHeader, own_checksum)));
}

Tag head_tag_of(const WireHeader& header, const Packet& packet, const FrameSigner& signer,
                uint64_t position) {
  const auto fields = std::as_bytes(std::span(&header, 1)).first(offsetof(WireHeader, head_tag));
  return signer.head_tag(position, fields, std::as_bytes(std::span(packet.head)));
}

constexpr size_t kUsualRunFrames = 8;
constexpr const char* kBadTag = "a message was damaged or forged on its way";

}  // namespace

EncodedHeader encode_header(FrameKind kind, uint64_t call, const Packet& packet) {
  EA_CHECK(packet.head.size() <= kMaxHeadBytes && packet.payload.size() <= kMaxPayloadBytes);
  WireHeader header{.kind = static_cast<uint16_t>(kind),
                    .call = call,
                    .head_bytes = static_cast<uint32_t>(packet.head.size()),
                    .payload_bytes = static_cast<uint32_t>(packet.payload.size())};
  header.own_checksum = checksum_of(header);
  return std::bit_cast<EncodedHeader>(header);
}

void sign_frame(EncodedHeader& header, const Packet& packet, const FrameSigner& signer,
                uint64_t position) {
  auto wire = std::bit_cast<WireHeader>(header);
  wire.payload_tag = signer.payload_tag(position, packet.payload.span());
  wire.head_tag = head_tag_of(wire, packet, signer, position);
  header = std::bit_cast<EncodedHeader>(wire);
}

void continue_run(EncodedHeader& header) {
  auto wire = std::bit_cast<WireHeader>(header);
  wire.continues_run = 1;
  wire.own_checksum = checksum_of(wire);
  header = std::bit_cast<EncodedHeader>(wire);
}

size_t FrameReader::part_bytes() const {
  if (part_ == Part::header) return encoded_.size();
  return part_ == Part::head ? head_.size() : frames_[filled_].header.payload_bytes;
}

/// The rest of the present part. Empty for a payload that is skipped, or has no place yet.
std::span<std::byte> FrameReader::space() {
  if (part_ == Part::header) return std::span(encoded_).subspan(filled_bytes_);
  if (part_ == Part::head) return std::as_writable_bytes(std::span(head_)).subspan(filled_bytes_);
  const Buffer& payload = frames_[filled_].packet.payload;
  return payload ? payload.span().subspan(filled_bytes_) : std::span<std::byte>();
}

void FrameReader::for_each_space(absl::FunctionRef<void(std::span<std::byte>)> visit) {
  if (space().empty()) return;
  visit(space());
  for (size_t index = filled_ + 1; index < placed_ && frames_[index].packet.payload; ++index) {
    visit(frames_[index].packet.payload.span());
  }
}

std::span<const std::byte> FrameReader::consume(std::span<const std::byte> bytes) {
  while (error_ == nullptr && !needs_space() && !bytes.empty()) {
    const size_t count = std::min(bytes.size(), part_bytes() - filled_bytes_);
    if (const auto target = space(); !target.empty()) {
      std::copy_n(bytes.begin(), count, target.begin());
    }
    advance(count);
    bytes = bytes.subspan(count);
  }
  return bytes;
}

void FrameReader::advance(size_t bytes) {
  while (error_ == nullptr && !needs_space()) {
    const size_t count = std::min(bytes, part_bytes() - filled_bytes_);
    filled_bytes_ += count;
    bytes -= count;
    if (filled_bytes_ < part_bytes()) break;
    finish_part();
  }
  EA_CHECK(bytes == 0 || error_ != nullptr);
}

void FrameReader::finish_part() {
  switch (part_) {
    case Part::header:
      decode_header();
      break;
    case Part::head:
      finish_head();
      break;
    case Part::payload:
      finish_payload();
      break;
  }
  filled_bytes_ = 0;
}

void FrameReader::decode_header() {
  const auto wire = std::bit_cast<WireHeader>(encoded_);
  const FrameKind kind{wire.kind.value()};
  const size_t earlier_in_run = frames_.size() - filled_;
  const bool is_in_run = wire.continues_run != 0 || earlier_in_run > 0;
  if (wire.own_checksum != checksum_of(wire)) {
    error_ = "garbage arrived in place of a message";
  } else if (kind < FrameKind::request || kind > FrameKind::failure) {
    error_ = "a message is of an unknown kind";
  } else if (wire.head_bytes > kMaxHeadBytes || wire.payload_bytes > kMaxPayloadBytes ||
             earlier_in_run == kMaxRunFrames || (is_in_run && wire.payload_bytes == 0)) {
    error_ = "a message claims an absurd length";
  } else {
    header_ = {kind, wire.call, wire.head_bytes, wire.payload_bytes};
    head_.resize(header_.head_bytes);
    part_ = Part::head;
  }
}

void FrameReader::finish_head() {
  const auto wire = std::bit_cast<WireHeader>(encoded_);
  Packet packet{std::exchange(head_, {})};
  if (!are_equal(wire.head_tag, head_tag_of(wire, packet, signer_, position_))) {
    error_ = kBadTag;
    return;
  }
  if (wire.continues_run != 0) frames_.reserve(kUsualRunFrames);
  frames_.push_back({{header_, std::move(packet)}, wire.payload_tag, position_++});
  if (header_.payload_bytes == 0) placed_ = filled_ = frames_.size();
  part_ = header_.payload_bytes == 0 || wire.continues_run != 0 ? Part::header : Part::payload;
}

/// A payload that was skipped reaches nobody, and so needs no check.
void FrameReader::finish_payload() {
  if (SignedFrame& frame = frames_[filled_]; frame.packet.payload) {
    const auto payload = frame.packet.payload.span();
    if (!are_equal(frame.payload_tag, signer_.payload_tag(frame.position, payload))) {
      error_ = kBadTag;
      return;
    }
    frame.packet.received_checksum = checksum(payload);
  }
  if (++filled_ == frames_.size()) part_ = Part::header;
}

const FrameHeader* FrameReader::unplaced() const {
  const bool has_one = error_ == nullptr && part_ == Part::payload && placed_ < frames_.size();
  return has_one ? &frames_[placed_].header : nullptr;
}

size_t FrameReader::unplaced_bytes() const {
  if (unplaced() == nullptr) return 0;
  size_t bytes = 0;
  for (const Frame& frame : std::span(frames_).subspan(placed_)) {
    bytes += frame.header.payload_bytes;
  }
  return bytes;
}

void FrameReader::receive_payload_into(const Buffer& buffer) {
  EA_CHECK(unplaced() != nullptr);
  Frame& frame = frames_[placed_++];
  frame.packet.payload = buffer.first(frame.header.payload_bytes);
}

void FrameReader::skip_payload() {
  EA_CHECK(unplaced() != nullptr);
  ++placed_;
}

void FrameReader::drop_payload_of(uint64_t call) {
  for (Frame& frame : std::span(frames_).subspan(taken_)) {
    if (frame.header.call == call) frame.packet.payload = {};
  }
}

std::optional<FrameReader::Frame> FrameReader::take() {
  if (taken_ < filled_) return std::move(frames_[taken_++]);
  frames_.erase(frames_.begin(), frames_.begin() + static_cast<ptrdiff_t>(taken_));
  placed_ -= taken_;
  taken_ = filled_ = 0;
  if (frames_.empty()) frames_.shrink_to_fit();  // A worker may have thousands of idle connections.
  return std::nullopt;
}

}  // namespace epocharray::tcp
