// A worker's contribution to the next sync's results.
#pragma once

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
  void add(wire::Outcome outcome);
  wire::Outcome outcome() const;
  void clear();

 private:
  mutable std::mutex mutex_;
  std::map<std::string, wire::Reduction> reductions_;
  std::map<std::string, wire::Attribute> attributes_;
};

/// What a sync has returned, as the program sees it.
Results results_of(wire::Outcome outcome);

}  // namespace epocharray
