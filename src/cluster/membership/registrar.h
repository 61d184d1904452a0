// What a worker does while a generation's list is open.
#pragma once

#include "io/network.h"
#include "ledger/record/ledger_client.h"

namespace epocharray {

/// It posts a registration beside the ledger's record. Any worker that has done so may read the
/// registrations and finish the view change, once they are complete or the window for the missing
/// ones has passed.
class Registrar {
 public:
  Registrar(Context& context, LedgerClient& ledger, Network& network, uint64_t process)
      : context_(context), ledger_(ledger), network_(network), process_(process) {}

  /// Takes one step, going by the record as last read, and is called again and again: it registers,
  /// unless it has, and tries to finish the view change when its turn has come.
  Task<> advance(bool has_commit);

  /// The last one that this worker has registered for.
  Generation generation() const { return registered_for_; }
  /// This worker's place among those who take turns at closing a list.
  size_t closing_order() const;

 private:
  /// What this worker has seen of one open list.
  struct Opening {
    uint64_t generation = 0;
    Time since{};
    Time next_look{};
    Time last_arrival{};
    size_t arrivals = 0;
  };

  wire::Registration own_registration(bool has_commit) const;
  Duration time_to_first_look() const;
  Task<> try_closing();
  Duration window() const;

  Context& context_;
  LedgerClient& ledger_;
  Network& network_;
  const uint64_t process_;
  Generation registered_for_{};
  Opening opening_;
};

}  // namespace epocharray
