// Streams of good frames, forged headers and raw bytes. However a stream is cut into reads, the
// same must come out, and first of all the good frames that it starts with.
#include <fuzzer/FuzzedDataProvider.h>

#include "unit/platform/tcp/read_frames.h"

namespace epocharray::tcp {
namespace {

struct Stream {
  std::string bytes;
  std::vector<std::string> leading_frames;
  uint64_t frames = 0;
  bool intact = true;
};

void append_frame(FuzzedDataProvider& input, Stream& stream) {
  const auto call = input.ConsumeIntegral<uint8_t>();
  const Packet packet = {input.ConsumeRandomLengthString(64),
                         Buffer::of(input.ConsumeRandomLengthString(256))};
  EncodedHeader header = encode_header(FrameKind::reply, call, packet);
  if (input.ConsumeBool()) {  // By chance alone, no fuzzer would get past the checksum.
    header[input.ConsumeIntegralInRange<size_t>(0, header.size() - 1)] =
        std::byte{input.ConsumeIntegral<uint8_t>()};
    mend_checksum(header);
    stream.intact = false;
  }
  stream.bytes += signed_frame(header, packet, {}, stream.frames++);
  if (!stream.intact) return;
  stream.leading_frames.push_back(
      fmt::format("{}/{}/{}", call, packet.head, packet.payload.view()));
}

void check(FuzzedDataProvider input) {
  const auto bytes_per_read = input.ConsumeIntegralInRange<size_t>(1, 100);
  Stream stream;
  while (input.ConsumeBool()) append_frame(input, stream);
  stream.bytes += input.ConsumeRemainingBytesAsString();

  const auto frames = read_frames(stream.bytes, bytes_per_read);
  EA_CHECK(frames == read_frames(stream.bytes, SIZE_MAX));
  EA_CHECK(frames.size() >= stream.leading_frames.size());
  EA_CHECK(std::equal(stream.leading_frames.begin(), stream.leading_frames.end(), frames.begin()));
}

}  // namespace
}  // namespace epocharray::tcp

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  epocharray::tcp::check({data, size});
  return 0;
}
