#pragma once

#include "base/settings.h"
#include "io/ledger.h"
#include "platform/loop/real_loop.h"

namespace epocharray {

/// The embedded ledger or a client of etcd, as the settings say. Call it, use the result and
/// destroy it on the loop. No callback runs after it is destroyed.
std::unique_ptr<Ledger> open_ledger(RealLoop& loop, const Settings& settings);

}  // namespace epocharray
