#pragma once

#include <fmt/format.h>

#include <cstring>
#include <vector>

#include "base/hash.h"
#include "platform/tcp/framing.h"

namespace epocharray::tcp {

/// Makes an altered header pass its own checksum again.
inline void mend_checksum(EncodedHeader& header) {
  constexpr size_t kChecksumOffset = 20;
  const uint32_t sum = checksum(std::span(header).first(kChecksumOffset));
  std::memcpy(&header[kChecksumOffset], &sum, sizeof sum);
}

/// A frame as it goes on the wire, with this header.
inline std::string signed_frame(EncodedHeader header, const Packet& packet = {},
                                const FrameSigner& signer = {}, uint64_t position = 0) {
  sign_frame(header, packet, signer, position);
  return std::string(reinterpret_cast<const char*>(header.data()), header.size())
      .append(packet.head)
      .append(packet.payload.view());
}

/// Each frame of a stream as "call/head/payload", and then the error if there is one. A payload
/// that can't fit in the stream is skipped.
inline std::vector<std::string> read_frames(const std::string& stream, size_t bytes_per_read) {
  std::vector<std::string> frames;
  FrameReader reader;
  auto rest = std::as_bytes(std::span(stream));
  while (true) {
    if (const auto frame = reader.take()) {
      const auto& [header, packet] = *frame;
      frames.push_back(fmt::format("{}/{}/{}", header.call, packet.head, packet.payload.view()));
    } else if (reader.error() != nullptr) {
      break;
    } else if (reader.unplaced() != nullptr && reader.unplaced()->payload_bytes > stream.size()) {
      reader.skip_payload();
    } else if (reader.unplaced() != nullptr) {
      reader.receive_payload_into(Buffer::of(std::string(reader.unplaced()->payload_bytes, 0)));
    } else if (rest.empty()) {
      return frames;
    } else {
      const auto piece = rest.first(std::min(bytes_per_read, rest.size()));
      rest = rest.subspan(piece.size() - reader.consume(piece).size());
    }
  }
  frames.emplace_back(reader.error());
  return frames;
}

}  // namespace epocharray::tcp
