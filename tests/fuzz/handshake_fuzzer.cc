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
  const Lane lane = input.PickValueInArray({Lane::control, Lane::read, Lane::write});
  Handshake caller(credentials, lane);
  Handshake listener(credentials);
  for (Handshake* speaker : {&caller, &listener, &caller}) {
    Handshake& hearer = speaker == &caller ? listener : caller;
    const Greeting sent = speaker->say();
    const Greeting received = tamper(input, sent);
    const Verdict verdict = hearer.hear(received);
    EA_CHECK((verdict == Verdict::accepted) == (received == sent));
    if (verdict == Verdict::accepted) continue;
    EA_CHECK(!hearer.explain(verdict).empty());
    EA_CHECK(speaker->hear(tamper(input, hearer.refusal(verdict))) != Verdict::accepted);
    return;
  }
  EA_CHECK(listener.lane() == lane && listener.session_key() == caller.session_key());
}

}  // namespace
}  // namespace epocharray::tcp

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  epocharray::tcp::check({data, size});
  return 0;
}
