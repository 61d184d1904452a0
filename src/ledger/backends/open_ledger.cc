#include "ledger/backends/open_ledger.h"

#include "ledger/backends/ledger_folder.h"
#include "ledger/backends/relay.h"

namespace epocharray {

std::unique_ptr<Ledger> open_ledger(RealLoop& loop, const Settings& settings) {
  if (!settings.etcd_endpoints.empty()) return open_relayed_ledger(loop, settings);
  return open_embedded_ledger(loop, settings.ledger_folder);
}

}  // namespace epocharray
