#pragma once

#include <filesystem>

#include "io/ledger.h"
#include "platform/loop/real_loop.h"

namespace epocharray {

/// The ledger of a job on one host: a LedgerFolder, worked by threads of its own. As `open_ledger`.
std::unique_ptr<Ledger> open_embedded_ledger(RealLoop& loop, const std::filesystem::path& folder);

}  // namespace epocharray
