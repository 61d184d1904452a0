// How a launcher knows for certain that the process which held a worker's lease has ended.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

#include "base/files.h"

namespace epocharray {

/// The end of the launcher's child is no proof: the child may be a script, whose program lives on.
/// So the worker says which process it is, and the launcher asks the kernel about that one.
struct LeaseHolder {
  static LeaseHolder of_this_process(uint64_t process);
  static LeaseHolder parse(const std::string& text);
  std::string text() const;

  /// False whenever there is a doubt, as for a process in another pid namespace.
  bool has_ended() const;
  /// A pidfd for it. None for a process in another pid namespace, or before Linux 5.3.
  Descriptor open() const;

  uint64_t process = 0;  ///< Its id in the ledger.
  pid_t pid = 0;
  uint64_t pid_namespace = 0;  ///< Its inode, or 0 if that is unknown.
};

}  // namespace epocharray
