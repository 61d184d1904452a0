// The interface to the ledger: one small durable record, and a list of registrations beside it.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <vector>

namespace epocharray {

/// Reads and swaps are linearizable, and what they report is durable. Every call ends within a few
/// seconds, if need be with an error. Calls may overlap.
class Ledger {
 public:
  /// Identifies one state of the record, and rises with each swap. 0 means there is no record yet.
  using Version = uint64_t;

  struct Reading {
    std::string error;  ///< Not empty if the ledger was out of reach.
    Version version = 0;
    std::string record;  ///< May be left out if `version` is the one that the caller knew.
  };
  struct Swap {
    /// Not empty if the outcome is unknown. The swap may then still take effect, even much later.
    std::string error;
    /// It may be false for a swap that won, if a later swap has already replaced the record.
    /// And a swap may lose to one that is under way, even if that fails.
    bool won = false;
    Version version = 0;        ///< The new version, if it won.
    bool is_too_large = false;  ///< The ledger can't hold this record, and has not changed.
  };
  struct Registrations {
    std::string error;
    std::vector<std::string> values;
  };

  /// Whether the ledger itself would survive the loss of one more machine.
  enum class Tolerance {
    not_yet,        ///< No, but there are enough machines to fix that. Also if unknown.
    wants_machine,  ///< No, and it knows of at most two machines that could run a voter.
    growing,        ///< Yes, but it has fewer voters than the job's machines allow.
    enough,         ///< Yes, or it is a folder on the job's only host.
  };

  virtual ~Ledger() = default;

  virtual void read(Version known, std::function<void(Reading)> done) = 0;
  /// Whether the servers that a read would ask answer at all. That says nothing of the record, nor
  /// of their quorum, and may cost them far less than a read.
  virtual void ping(std::function<void(bool)> done) {
    read(0, [done = std::move(done)](const Reading& reading) { done(reading.error.empty()); });
  }
  /// Replaces the record if it is still at `expected`.
  virtual void swap(Version expected, std::string record, std::function<void(Swap)> done) = 0;
  /// A hint that this swap is likely to follow. It changes nothing that a read could see.
  virtual void expect_swap(Version /*expected*/, const std::string& /*record*/) {}

  /// Workers register for a generation here. A registration replaces the last one of the same name.
  /// It need not survive a power loss.
  virtual void post(std::string name, std::string value,
                    std::function<void(std::string error)> done) = 0;
  virtual void registrations(std::function<void(Registrations)> done) = 0;

  /// A hint that `machine` has fallen silent, so that calls should prefer the ledger's other
  /// servers.
  virtual void avoid(const std::string& /*machine*/) {}

  /// Names the machines of a new generation. `fault_tolerance` then relies on no other machine that
  /// has not been heard from since.
  virtual void note_machines(const std::set<std::string>& /*machines*/) {}

  /// `machines` is the number of machines that the job runs on. The call is cheap, because it may
  /// answer from a check that is a second or two old.
  virtual void fault_tolerance(int machines, std::function<void(Tolerance)> done) = 0;
};

}  // namespace epocharray
