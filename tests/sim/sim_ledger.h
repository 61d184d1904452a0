#pragma once

#include <map>
#include <optional>

#include "io/ledger.h"
#include "sim/links.h"

namespace epocharray::sim {

/// The ledger's own side: its state, and the faults that it is to show.
struct LedgerService {
  Ledger::Version version = 0;
  std::string record;
  std::map<std::string, std::string> registrations;
  /// Called at the instant at which a swap takes effect, outside any process.
  std::function<void(const std::string& record)> on_swap;

  /// Nothing is answered, and no swap lands, until there is a new ledger.
  bool is_lost = false;
  /// Each new ledger is at a new place. A client knows only the place that it was made with.
  uint64_t place = 0;
  /// A lost ledger that lives on for one machine, as if its only member ran there. It answers
  /// reads.
  struct Remnant {
    MachineId machine;
    uint64_t place;
    Ledger::Reading reading;
  };
  std::optional<Remnant> remnant;

  /// Without a quorum nothing is answered, but a swap may still land when the quorum is back.
  bool has_quorum = true;
  /// As when its disk is full: reads work, but swaps and posts fail.
  bool is_read_only = false;
  /// Says which records it can't hold.
  std::function<bool(const std::string& record)> is_too_large;
  bool has_fault_tolerance = true;
  bool wants_machine = false;
  uint64_t lost_reply_percent = 0;
  /// Swaps that fail at the caller and take effect afterwards, if they still can.
  uint64_t late_swap_percent = 0;
};

/// One process's client. Its calls may outlive it, but not the service or the links.
class SimLedger final : public Ledger {
 public:
  SimLedger(World& world, Links& links, LedgerService& service, SimLoop& loop, MachineId machine)
      : route_{world, links, service, loop, machine, service.place} {}

  uint64_t place() const { return route_.place; }
  void read(Version known, std::function<void(Reading)> done) override;
  void swap(Version expected, std::string record, std::function<void(Swap)> done) override;
  void post(std::string name, std::string value, std::function<void(std::string)> done) override;
  void registrations(std::function<void(Registrations)> done) override;
  void fault_tolerance(int machines, std::function<void(Tolerance)> done) override;

 private:
  struct Route {
    template <class Answer>
    void call(std::function<Answer(LedgerService&)> serve, Answer failure,
              std::function<void(Answer)> done) const;
    void land_late(std::function<void(LedgerService&)> serve) const;
    bool request_gets_through() const;

    World& world;
    Links& links;
    LedgerService& service;
    SimLoop& loop;
    MachineId machine;
    uint64_t place;
  };
  Route route_;
};

}  // namespace epocharray::sim
