#include "launcher/stop_signals.h"

#include <boost/asio/io_context.hpp>
#include <csignal>

namespace epocharray {

StopSignals::StopSignals(RealLoop& loop, std::function<void(int)> on_signal)
    : signals_(loop.context(), SIGTERM, SIGINT) {
  struct sigaction hangup {};
  sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler != SIG_IGN) signals_.add(SIGHUP);  // Under nohup it must stay ignored.
  scope_.spawn(listen(loop, std::move(on_signal)));
}

Task<> StopSignals::listen(RealLoop& loop, std::function<void(int)> on_signal) {
  while (true) {
    Future<int> caught(loop);
    signals_.async_wait([&loop, done = caught.callback()](const auto& cancelled, int number) {
      if (!cancelled) loop.enter([&] { done(number); });
    });
    on_signal(co_await caught.get());
  }
}

}  // namespace epocharray
