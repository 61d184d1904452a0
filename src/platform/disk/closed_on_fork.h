// Descriptors that a forked child does not inherit.
#pragma once

#include <mutex>
#include <vector>

#include "base/files.h"

namespace epocharray {

/// A forked child would keep a store's files open for writing, and its locks held, for as long as
/// it lives. It has no use for them, and gets /dev/null in their place.
class ClosedOnFork {
 public:
  static ClosedOnFork& get();

  std::mutex mutex;  ///< Nobody forks while it is held.
  std::vector<int> descriptors;

 private:
  ClosedOnFork();
  void in_child();
};

/// A descriptor for a lock, which so ends with this object or its process.
class LockDescriptor : public Descriptor {
 public:
  LockDescriptor() = default;
  LockDescriptor(const LockDescriptor&) = delete;
  LockDescriptor& operator=(const LockDescriptor&) = delete;
  LockDescriptor& operator=(Descriptor opened);
  ~LockDescriptor() { *this = Descriptor(); }
};

}  // namespace epocharray
