// How calls look on a connection: frames of a fixed header, a head and a payload. No I/O here.
#pragma once

#include <array>
#include <span>
#include <string>

#include "io/network.h"

namespace epocharray::tcp {

enum class FrameKind : uint32_t {
  request = 1,
  reply,
  failure,  ///< In place of a reply. Its head says why.
};

struct FrameHeader {
  FrameKind kind{};
  uint64_t call = 0;
  uint32_t head_bytes = 0;
  uint32_t payload_bytes = 0;
};

/// A header on the wire. It carries a checksum of itself, so that a damaged length is never used,
/// and a checksum of the head. A payload's checksum is end to end: the reader computes it, and the
/// layer above compares it.
using EncodedHeader = std::array<std::byte, 28>;
EncodedHeader encode_header(FrameKind kind, uint64_t call, const Packet& packet);

/// Cuts a stream of bytes into frames. It has no buffer of its own beyond one header.
class FrameReader {
 public:
  enum class State {
    reading,      ///< It wants bytes, by `consume` or by `space` and `advance`.
    needs_space,  ///< It has a header, and wants `receive_payload_into` or `skip_payload`.
    complete,     ///< It wants `take`.
    broken,       ///< For good. See `error`.
  };

  State state() const { return state_; }
  const char* error() const { return error_; }
  /// The header of the frame that is being received. All zeros until that header is complete.
  const FrameHeader& header() const { return header_; }

  /// Copies from `bytes` until the state changes, and returns the rest.
  std::span<const std::byte> consume(std::span<const std::byte> bytes);
  /// Where the next bytes belong, for a caller that can put them there. Empty while skipping.
  std::span<std::byte> space();
  void advance(size_t bytes);
  /// Brings the payload's checksum up to date, including `more_bytes` that lie in `space` but have
  /// not been passed to `advance` yet. `take` does whatever is left.
  void checksum_payload(size_t more_bytes);

  /// The buffer must be large enough.
  void receive_payload_into(const Buffer& buffer);
  /// The packet will have no payload. This may also be called in the middle of a payload, and then
  /// releases the buffer.
  void skip_payload();
  Packet take();

 private:
  enum class Part { header, head, payload };

  size_t part_bytes() const;
  void finish_part();
  void decode_header();
  void fail(const char* error);

  State state_ = State::reading;
  Part part_ = Part::header;
  size_t filled_bytes_ = 0;
  EncodedHeader encoded_{};
  uint32_t head_checksum_ = 0;
  uint32_t payload_checksum_ = 0;
  size_t checksummed_bytes_ = 0;
  FrameHeader header_;
  Packet packet_;
  const char* error_ = "";
};

}  // namespace epocharray::tcp
