#pragma once

#include <functional>
#include <string>

#include "base/counters.h"
#include "base/log.h"
#include "base/settings.h"
#include "io/loop.h"

namespace epocharray {

/// What every part of one worker shares, in place of globals.
struct Context {
  Loop& loop;
  Settings settings;
  /// For what an operator should know: aborts, waits and repairs.
  std::function<void(LogLevel, const std::string&)> log;
  Counters counters;
};

}  // namespace epocharray
