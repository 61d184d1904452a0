#include "platform/tcp/framing.h"

#include <algorithm>
#include <bit>
#include <boost/endian/arithmetic.hpp>
#include <utility>

#include "base/hash.h"

namespace epocharray::tcp {
namespace {

struct WireHeader {
  boost::endian::little_uint32_t kind;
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

constexpr const char* kBadTag = "a message was damaged or forged on its way";

}  // namespace

EncodedHeader encode_header(FrameKind kind, uint64_t call, const Packet& packet) {
  EA_CHECK(packet.head.size() <= kMaxHeadBytes && packet.payload.size() <= kMaxPayloadBytes);
  WireHeader header{.kind = static_cast<uint32_t>(kind),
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

size_t FrameReader::part_bytes() const {
  if (part_ == Part::header) return encoded_.size();
  return part_ == Part::head ? header_.head_bytes : header_.payload_bytes;
}

std::span<std::byte> FrameReader::space() {
  if (part_ == Part::header) return std::span(encoded_).subspan(filled_bytes_);
  if (part_ == Part::head) {
    return std::as_writable_bytes(std::span(packet_.head)).subspan(filled_bytes_);
  }
  return packet_.payload ? packet_.payload.span().subspan(filled_bytes_) : std::span<std::byte>();
}

std::span<const std::byte> FrameReader::consume(std::span<const std::byte> bytes) {
  while (state_ == State::reading && !bytes.empty()) {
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
  EA_CHECK(state_ == State::reading && bytes <= part_bytes() - filled_bytes_);
  filled_bytes_ += bytes;
  while (state_ == State::reading && filled_bytes_ == part_bytes()) finish_part();
}

void FrameReader::digest_payload(size_t more_bytes) {
  const size_t end = filled_bytes_ + more_bytes;
  if (!packet_.payload || end == digested_bytes_) return;
  const auto payload = packet_.payload.span();
  const size_t begin = std::exchange(digested_bytes_, end);
  payload_checksum_ = checksum(payload.subspan(begin, end - begin), payload_checksum_);
  if (end == payload.size()) payload_tag_ = signer_.payload_tag(position_, payload);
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
  if (wire.own_checksum != checksum_of(wire)) return fail("garbage arrived in place of a message");
  const FrameKind kind{wire.kind.value()};
  if (kind < FrameKind::request || kind > FrameKind::failure) {
    return fail("a message is of an unknown kind");
  }
  if (wire.head_bytes > kMaxHeadBytes || wire.payload_bytes > kMaxPayloadBytes) {
    return fail("a message claims an absurd length");
  }
  header_ = {kind, wire.call, wire.head_bytes, wire.payload_bytes};
  packet_.head.resize(header_.head_bytes);
  part_ = Part::head;
}

void FrameReader::finish_head() {
  const auto wire = std::bit_cast<WireHeader>(encoded_);
  if (!are_equal(wire.head_tag, head_tag_of(wire, packet_, signer_, position_))) {
    return fail(kBadTag);
  }
  part_ = Part::payload;
  if (header_.payload_bytes > 0) state_ = State::needs_space;
}

/// A payload that was skipped reaches nobody, and so needs no check.
void FrameReader::finish_payload() {
  if (packet_.payload) {
    digest_payload(0);
    const auto wire = std::bit_cast<WireHeader>(encoded_);
    if (!are_equal(wire.payload_tag, payload_tag_)) return fail(kBadTag);
    packet_.received_checksum = payload_checksum_;
  }
  state_ = State::complete;
}

void FrameReader::fail(const char* error) {
  state_ = State::broken;
  error_ = error;
}

void FrameReader::receive_payload_into(const Buffer& buffer) {
  EA_CHECK(state_ == State::needs_space);
  packet_.payload = buffer.first(header_.payload_bytes);
  state_ = State::reading;
}

void FrameReader::skip_payload() {
  packet_.payload = {};
  if (state_ == State::needs_space) state_ = State::reading;
}

Packet FrameReader::take() {
  EA_CHECK(state_ == State::complete);
  ++position_;
  payload_checksum_ = 0;
  digested_bytes_ = 0;
  state_ = State::reading;
  part_ = Part::header;
  header_ = {};
  return std::exchange(packet_, {});
}

}  // namespace epocharray::tcp
