#pragma once

#include <boost/asio/signal_set.hpp>

#include "platform/loop/real_loop.h"

namespace epocharray {

/// While it lives, SIGTERM, SIGINT and SIGHUP call `on_signal` on the loop instead of ending the
/// process. Make and destroy it on the loop.
class StopSignals {
 public:
  StopSignals(RealLoop& loop, std::function<void(int)> on_signal);

 private:
  Task<> listen(RealLoop& loop, std::function<void(int)> on_signal);

  boost::asio::signal_set signals_;
  Scope scope_;
};

}  // namespace epocharray
