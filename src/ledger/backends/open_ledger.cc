#include "ledger/backends/open_ledger.h"

#include "ledger/backends/etcd_ledger.h"
#include "ledger/backends/ledger_folder.h"

namespace epocharray {

std::unique_ptr<Ledger> open_ledger(RealLoop& loop, const Settings& settings) {
  if (!settings.etcd_endpoints.empty()) return open_etcd_ledger(loop, settings);
  return open_embedded_ledger(loop, settings.ledger_folder);
}

}  // namespace epocharray
