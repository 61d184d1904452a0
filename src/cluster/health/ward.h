#pragma once

#include <map>
#include <set>

#include "cluster/health/scales.h"
#include "io/network.h"
#include "io/processor_gauge.h"
#include "ledger/record/ledger_client.h"
#include "storage/store/store.h"

namespace epocharray::health {

/// What a worker knows of sick machines, across generations. It also brings the worker's own
/// machine back once that has recovered.
class Ward {
 public:
  enum class State { relieved, out, recovered };
  struct Patient {
    wire::Sickness sickness;
    State state;
  };

  /// Without a `processor`, machines are weighed but not judged. All workers of a job must agree on
  /// that.
  Ward(Context& context, Network& network, LedgerClient& ledger, ProcessorGauge* processor)
      : context_(context), network_(network), ledger_(ledger), processor_(processor) {}

  Network& network() const { return network_; }
  LedgerClient& ledger() const { return ledger_; }
  ProcessorGauge* processor() const { return processor_; }

  /// Every worker keeps it, since any may be the next root.
  const Verdict& verdict() const { return verdict_; }
  void note(Verdict verdict);
  /// The weights, which so outlast a view change.
  const WeightList& weights() const { return weights_; }
  /// Returns the machines that have now been slow for long enough to be shown as relieved, and had
  /// never been shown before.
  std::vector<wire::Sickness> note(WeightList weights, const Roster& roster);
  bool has_been_relieved(const std::string& name) const { return ever_relieved_.contains(name); }
  /// Every machine that has been sick in this job, by name.
  std::map<std::string, Patient> patients() const;

  /// Never returns. Run it only while the worker is in no generation.
  Task<> return_when_well(Store& store);

 private:
  const wire::SickLeave* leave_to_end() const;
  Task<bool> is_well(wire::Sickness sickness, Store& store);
  std::string address_of_any_member() const;
  Task<bool> has_bandwidth(float bytes_per_s);
  Task<float> time_part(const wire::Sickness& sickness, Store& store);

  Context& context_;
  Network& network_;
  LedgerClient& ledger_;
  ProcessorGauge* processor_;
  Verdict verdict_;
  WeightList weights_;
  std::set<std::string> of_low_weight_;
  bool has_been_member_ = false;
  std::map<std::string, wire::Sickness> ever_relieved_;
};

}  // namespace epocharray::health
