// A launcher's part in the drain of its own host (ledger/record/drains.h).
#pragma once

#include "launcher/link/drain_request.h"
#include "launcher/supervisor.h"
#include "ledger/agent/ledger_agent.h"

namespace epocharray {

/// The launcher asks the ledger itself, so a host can be drained although its workers are not in
/// the job. Use it on the loop.
class HostDrain {
 public:
  /// `settings` returns those that a worker would be started with now.
  HostDrain(RealLoop& loop, LedgerAgent& agent, Supervisor& supervisor,
            const std::filesystem::path& folder, std::function<Settings()> settings);

  /// For --rejoin, before the workers start: lets this host into the job, if it was drained.
  /// Call it for each new ledger, since the disks may not know yet. A later request overrides it.
  Task<> rejoin();
  /// The same for a host that has got a new name, which may be that of a drained machine. No
  /// request overrides it, since that drain has moved none of this host's copies.
  Task<> disown_drain();
  /// From now on, acts on the requests of `epocharray drain`.
  void serve_requests() { scope_.spawn(serve_forever()); }
  /// For when the workers of a drained host have ended. Returns once nothing needs the host, and
  /// the command has been told so. Throws if the ledger can't do without this host's member.
  Task<> leave();

 private:
  class Link;

  Task<> serve_forever();
  Task<> drain(Link& link);
  /// These return false if the ledger is lost first.
  Task<bool> try_to_end_drain();
  Task<bool> while_ledger_lasts(Task<> task);

  RealLoop& loop_;
  LedgerAgent& agent_;
  Supervisor& supervisor_;
  const DrainRequest request_;
  const std::function<Settings()> settings_;
  Scope scope_;
};

}  // namespace epocharray
