// The workers' part in --may-go-back: giving a store up, and making room for the one that follows.
// launcher/way_back.h has the launchers' part, and tests/model/heads.py the argument.
#pragma once

#include "checkpoint/member.h"

namespace epocharray::checkpoint {

/// Gives the store up for its last checkpoint, once the job has been blocked for
/// --unavailable-timeout. Every member of a generation calls it if that generation has a quorum,
/// and lacks `loss`. It takes two rounds:
///
/// 1. The root waits out the time, and reads the last head, which must be of this store.
/// 2. All members have answered since, so no later opening had taken effect when it read. The root
///    lets go of the head in the ledger, so that no later generation commits without adding one.
///    Then it adds a closed head that gives the store up. If that number is taken, they begin
///    again.
///
/// Returns why the job can't go back. If it has, this waits for the launcher to end the worker.
Task<std::string> go_back(Member& member, std::string loss);

/// Waits for the launcher to end this worker, whose store has been given up.
Task<> wait_for_launcher(Member& member);

/// Frees the stores that the run has given up, on the disks that lack room to restore `checkpoint`
/// beside them. All members first read the whole checkpoint, and throw DataUnavailable if any of it
/// is damaged. Throws EpochAborted if room was made, so that the next generation counts with it.
Task<> make_room_to_restore(Member& member, const Manifest& checkpoint);

/// Frees them whenever room is short, in a job that runs on a restored checkpoint.
Task<> keep_making_room(Member& member);

}  // namespace epocharray::checkpoint
