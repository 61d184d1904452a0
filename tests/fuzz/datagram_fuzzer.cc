// A signed datagram that the input alters on its way. It must be accepted if and only if it arrives
// as it was sent.
#include <fuzzer/FuzzedDataProvider.h>

#include "platform/udp/datagram.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace epocharray::udp;
  // Each input has its own secret. The fuzzer learns the bytes that are compared below, and would
  // otherwise put in a datagram that was really signed, for an earlier input.
  Signer signer({.secret = std::string(data, data + size) + "the job's secret"});
  FuzzedDataProvider input(data, size);
  const Datagram datagram{.call = input.ConsumeIntegral<uint64_t>(),
                          .head = input.ConsumeRandomLengthString(100),
                          .payload = input.ConsumeRandomLengthString(100),
                          .cookie = input.ConsumeIntegral<uint64_t>(),
                          .answerer = input.ConsumeIntegral<uint32_t>()};
  const std::string sent = signer.encode(datagram);
  std::string received = sent;
  if (input.ConsumeBool()) {
    const auto start = input.ConsumeIntegralInRange<size_t>(0, sent.size());
    const auto length = input.ConsumeIntegralInRange<size_t>(0, sent.size());
    received.replace(start, length, input.ConsumeRemainingBytesAsString());
  }
  const std::optional<Datagram> decoded = signer.decode(received);
  EA_CHECK(decoded.has_value() == (received == sent));
  EA_CHECK(!decoded || signer.encode(*decoded) == sent);
  // One changed bit, anywhere. The fuzzer seldom finds so small a change by the way above.
  std::string flipped = sent;
  flipped[std::hash<std::string>()(sent) % sent.size()] ^= 1;
  EA_CHECK(!signer.decode(flipped));
  return 0;
}
