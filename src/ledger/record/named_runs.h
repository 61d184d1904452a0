// What a store remembers of named runs, and so what `--run NAME` does. It does no I/O.
//
//   The name is that of              With the same arguments         With others
//   no run                           begins                          begins
//   the last run                     goes on, if anything is left    is refused
//   an earlier run that finished     does nothing                    is refused
//   an earlier run that did not      is refused                      is refused
//
// For an earlier run, other bytes in a file that the arguments name count as other arguments.
// The earlier runs are part of the last one's record, so disks and checkpoints have them too.
#pragma once

#include <string>

#include "rpc/wire/records.pb.h"

namespace epocharray {

/// An older name is forgotten, and counts as new.
constexpr int kMaxEarlierRuns = 1000;

struct NamedRun {
  enum Standing { is_new, is_last, has_finished, is_refused };
  Standing standing = is_new;
  std::string refusal;
};
NamedRun look_up_run(const wire::Run& last, const wire::Command& command,
                     const wire::Inputs& inputs = {});

/// Gives `next`, which takes the place of `last` or goes on with it, the runs to remember.
void hand_down_runs(const wire::Run& last, wire::Run& next);

}  // namespace epocharray
