// What a worker does while a view change is under way.
#pragma once

#include "io/network.h"
#include "ledger/record/ledger_client.h"

namespace epocharray {

constexpr const char* kOtherBuild =
    "this worker runs another build than the job's workers do, and might not give the same "
    "answers. Give this host the same program and the same epocharray as the others";

/// The worker posts a registration beside the ledger's record. Any worker that has registered may
/// read all registrations and finish the view change. It does so once all expected workers have
/// registered, or the window for the missing ones has passed.
class Registrar {
 public:
  Registrar(Context& context, LedgerClient& ledger, Network& network, uint64_t process)
      : context_(context), ledger_(ledger), network_(network), process_(process) {}

  /// Takes one step, based on the record as last read, and is called again and again. It registers
  /// this worker if it has not done so yet, and tries to finish the view change when this worker is
  /// due to. `unreached` is what this worker has found as a joiner.
  Task<> advance(bool has_commit, std::vector<uint64_t> unreached);

  /// The latest generation that this worker has registered for.
  Generation generation() const { return registered_for_; }
  /// This worker's position in the order in which workers try to finish a view change.
  size_t finishing_order() const;
  /// Why this worker must leave the view change to others (`why_wait`). Empty if it need not.
  std::string obstacle() const;

 private:
  /// What this worker has seen of one view change.
  struct ViewChange {
    uint64_t generation = 0;
    Time since{};
    Time next_look{};
    Time last_arrival{};
    size_t arrivals = 0;
    std::string obstacle;
    bool is_launcher_gone = false;  ///< That of the member whose crash has started it.
  };

  wire::Registration own_registration(bool has_commit) const;
  Duration time_to_first_look() const;
  Task<> watch_launcher_of(std::string address);
  const wire::Member* given_up_member() const;
  Task<> try_finishing();
  void leave_out_other_builds(std::vector<wire::Registration>& joining) const;
  /// Returns why the ledger has refused that list, if it has.
  Task<std::string> finish(std::vector<wire::Registration> registrations,
                           std::set<uint64_t> launches_without_room);
  Task<> finish_without_newcomers(std::vector<wire::Registration> registrations,
                                  std::string refusal);
  Task<> turn_all_away(std::span<const wire::Registration> registrations, std::string why);
  Duration window() const;

  Context& context_;
  LedgerClient& ledger_;
  Network& network_;
  const uint64_t process_;
  Generation registered_for_{};
  ViewChange view_change_;
  Scope watching_;
};

}  // namespace epocharray
