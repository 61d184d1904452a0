// All that the protocol tells those who watch a job.
#pragma once

#include <string>

#include "base/ids.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

/// An account rides up the tree with the prepare round and its sum comes back down, but no
/// decision depends on it and it is never saved. This base class sends none, and hears nothing.
class Witness {
 public:
  virtual ~Witness() = default;

  virtual void sync_called() {}
  virtual void drained() {}
  virtual void all_drained() {}
  /// This worker has prepared, so it has done all that the epoch asks of it.
  virtual wire::Account own_account() { return {}; }
  virtual void add(wire::Account& /*into*/, const wire::Account& /*other*/) {}
  virtual void all_prepared(const wire::Account& /*all*/) {}
  virtual void aborted(Generation /*ended*/, const std::string& /*cause*/) {}
};

}  // namespace epocharray
