// How calls look on a connection: frames of a fixed header, a head and a payload. No I/O here.
//
// Frames with payloads that are sent together form a *run*: all their headers and heads come first,
// and then all their payloads. So the reader knows where each payload belongs before it reads any,
// and gets them all with one system call and no copy.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <span>
#include <string>
#include <vector>

#include "io/network.h"
#include "platform/tcp/frame_signer.h"

namespace epocharray::tcp {

enum class FrameKind : uint16_t {
  request = 1,
  reply,
  failure,  ///< In place of a reply. Its head says why.
};

constexpr size_t kMaxRunFrames = 64;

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
/// Says that the next frame is of the same run. It must come before `sign_frame`.
void continue_run(EncodedHeader& header);

/// Cuts a stream of bytes into frames, and breaks at the first that was not signed for its place in
/// that stream. It has no buffer of its own for payloads. `consume` and `advance` check the tags,
/// and neither copy nor destroy a Buffer, so they may run off the loop.
class FrameReader {
 public:
  struct Frame {
    FrameHeader header;
    Packet packet;
  };

  explicit FrameReader(const FrameSigner& signer = {}) : signer_(signer) {}

  /// Null unless the stream is broken, which is for good. The frames before that can be taken.
  const char* error() const { return error_; }
  /// Whether it has the head of a frame that has not been taken.
  bool has_frames() const { return taken_ < frames_.size() || part_ == Part::head; }
  /// The next frame, if it is complete.
  std::optional<Frame> take();

  /// Copies from `bytes` until it `needs_space` or breaks, and returns the rest.
  std::span<const std::byte> consume(std::span<const std::byte> bytes);
  /// Tells where the next bytes belong, in their order, for a caller that can put them there.
  void for_each_space(absl::FunctionRef<void(std::span<std::byte>)> visit);
  void advance(size_t bytes);

  /// The first frame whose payload has no place yet, or null. The next two calls give it one.
  const FrameHeader* unplaced() const;
  /// The buffer must be large enough.
  void receive_payload_into(const Buffer& buffer);
  /// The packet will have no payload.
  void skip_payload();
  /// The payloads of the run from `unplaced` on.
  size_t unplaced_bytes() const;
  /// Whether the next bytes of the stream are those of `unplaced`.
  bool needs_space() const { return unplaced() != nullptr && placed_ == filled_; }
  /// Releases the buffer that was given for this call's payload, even in the middle of it.
  void drop_payload_of(uint64_t call);

 private:
  enum class Part { header, head, payload };
  struct SignedFrame : Frame {
    Tag payload_tag;
    uint64_t position = 0;
  };

  size_t part_bytes() const;
  std::span<std::byte> space();
  void finish_part();
  void decode_header();
  void finish_head();
  void finish_payload();

  FrameSigner signer_;
  uint64_t position_ = 0;
  Part part_ = Part::header;
  size_t filled_bytes_ = 0;  ///< Of that part.
  EncodedHeader encoded_{};
  FrameHeader header_;
  std::string head_;
  /// The frames whose heads are in, and how many of them have got how far.
  std::vector<SignedFrame> frames_;
  size_t placed_ = 0;
  size_t filled_ = 0;
  size_t taken_ = 0;
  const char* error_ = nullptr;
};

}  // namespace epocharray::tcp
