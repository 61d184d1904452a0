// How calls look on a connection: frames of a fixed header, a head and a payload. No I/O here.
#pragma once

#include <array>
#include <span>
#include <string>

#include "io/network.h"
#include "platform/tcp/frame_signer.h"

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
/// and the frame's two tags. A payload also has a checksum, which is end to end: the reader
/// computes it, and the layer above compares it.
using EncodedHeader = std::array<std::byte, kFrameHeaderBytes>;
/// Its tags are left to `sign_frame`.
EncodedHeader encode_header(FrameKind kind, uint64_t call, const Packet& packet);
/// `position` is the number of frames that were sent before this one.
void sign_frame(EncodedHeader& header, const Packet& packet, const FrameSigner& signer,
                uint64_t position);

/// Cuts a stream of bytes into frames, and breaks at the first that was not signed for its place in
/// that stream. It has no buffer of its own beyond one header.
class FrameReader {
 public:
  enum class State {
    reading,      ///< It wants bytes, by `consume` or by `space` and `advance`.
    needs_space,  ///< It has a header, and wants `receive_payload_into` or `skip_payload`.
    complete,     ///< It wants `take`.
    broken,       ///< For good. See `error`.
  };

  explicit FrameReader(const FrameSigner& signer = {}) : signer_(signer) {}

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
  /// not been passed to `advance` yet, and computes its tag if those are its last. Calling this is
  /// optional: it lets another thread do that work.
  void digest_payload(size_t more_bytes);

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
  void finish_head();
  void finish_payload();
  void fail(const char* error);

  FrameSigner signer_;
  uint64_t position_ = 0;
  State state_ = State::reading;
  Part part_ = Part::header;
  size_t filled_bytes_ = 0;
  EncodedHeader encoded_{};
  uint32_t payload_checksum_ = 0;
  Tag payload_tag_{};
  size_t digested_bytes_ = 0;
  FrameHeader header_;
  Packet packet_;
  const char* error_ = "";
};

}  // namespace epocharray::tcp
