// Finds out which machines a worker can work with, without costing the job an abort.
//
// A ping is not enough for that. It also gets through from a machine that accepts no connections,
// and over a link that loses large packets. So a *probe* is padded, and the other side must call
// back.
#pragma once

#include <set>

#include "rpc/peers.h"

namespace epocharray {

/// Probes one of the record's members on each other machine, and returns the addresses that were
/// silent. It may break all connections, so call it only while this worker is in no generation.
Task<std::set<std::string>> find_silent_machines(Context& context, Network& network,
                                                 const wire::LedgerRecord& record);
/// The same for these addresses, which get `timeout` to answer.
Task<std::set<std::string>> find_silent(Context& context, Network& network,
                                        std::set<std::string> addresses, Duration timeout);
/// Whether the link to one of the record's members carries a few megabytes without a stall. It
/// may break all connections too.
Task<bool> is_link_fit(Loop& loop, Network& network, const wire::LedgerRecord& record);
/// The processes of the record's members that listen at these addresses.
std::vector<uint64_t> processes_at(const std::set<std::string>& addresses,
                                   const wire::LedgerRecord& record);

/// Answers the probes of others, whether or not this worker is in a generation.
class ProbeServer {
 public:
  ProbeServer(Loop& loop, Network& network) : loop_(loop), network_(network) {}

  void answer(Incoming probe);

 private:
  Task<> call_back_and_answer(Incoming probe);

  Loop& loop_;
  Network& network_;
  Scope scope_;
};

}  // namespace epocharray
