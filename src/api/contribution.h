// A worker's contribution to the next sync's results.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "epocharray/reductions.hpp"
#include "rpc/wire/records.pb.h"

namespace epocharray {

/// The reductions and attributes that a worker's threads have given to the next sync.
/// Thread-safe.
class Contribution {
 public:
  void add(wire::Reduction reduction);
  void set(wire::Attribute attribute);
  void set(const wire::Parameter& parameter);
  void add(wire::Outcome outcome);
  void forget_attributes(const std::function<bool(const std::string& name)>& is_chosen);
  wire::Outcome outcome() const;
  /// The outcome, for a sync. Whatever came later would be lost, so until `reopen` or `clear` the
  /// calls that add throw UsageError.
  wire::Outcome close();
  void reopen();
  void clear();

 private:
  void check_is_open() const;

  mutable std::mutex mutex_;
  bool is_open_ = true;
  std::map<std::string, wire::Reduction> reductions_;
  std::map<std::string, wire::Attribute> attributes_;
  std::map<std::string, wire::Parameter> parameters_;
};

/// What a sync has returned, as the program sees it.
Results results_of(wire::Outcome outcome);

}  // namespace epocharray
