// A handshake in which the input alters the greetings on their way. Each must be accepted if and
// only if it arrives as it was sent.
#include <fuzzer/FuzzedDataProvider.h>

#include "platform/tcp/handshake.h"

namespace epocharray::tcp {
namespace {

Greeting tamper(FuzzedDataProvider& input, Greeting greeting) {
  while (input.ConsumeBool()) {
    greeting[input.ConsumeIntegralInRange<size_t>(0, greeting.size() - 1)] ^=
        std::byte{input.ConsumeIntegral<uint8_t>()};
  }
  return greeting;
}

void check(FuzzedDataProvider input) {
  const Credentials credentials{.secret = input.ConsumeRandomLengthString(100),
                                .tls = input.ConsumeBool()};
  const TrafficClass traffic_class =
      input.PickValueInArray({TrafficClass::control, TrafficClass::read, TrafficClass::write});
  Handshake caller(credentials, traffic_class);
  Handshake listener(credentials);
  bool is_bound = false;
  for (Handshake* speaker : {&caller, &listener, &caller}) {
    Handshake& hearer = speaker == &caller ? listener : caller;
    const Greeting sent = speaker->say();
    const Greeting received = tamper(input, sent);
    const HandshakeResult result = hearer.hear(received);
    EA_CHECK((result == HandshakeResult::accepted) == (received == sent));
    if (result == HandshakeResult::accepted) {
      if (std::exchange(is_bound, true)) continue;
      for (Handshake* end : {&caller, &listener}) end->bind_to({}, {}, "host");
      continue;
    }
    EA_CHECK(!hearer.explain(result).empty());
    EA_CHECK(speaker->hear(tamper(input, hearer.refusal(result))) != HandshakeResult::accepted);
    return;
  }
  EA_CHECK(listener.traffic_class() == traffic_class &&
           listener.session_key() == caller.session_key() &&
           listener.frame_signers().receiving.key == caller.frame_signers().sending.key);
}

}  // namespace
}  // namespace epocharray::tcp

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  epocharray::tcp::check({data, size});
  return 0;
}
