// Decides which machines are sick. It does no I/O, and all that it remembers is in its verdict.
//
// That others wait for a machine makes it only a *suspect*: it may have more of the program's work,
// or a hot block. It is *sick* if its link, disk or processor can do only a fraction of what those
// of other machines can. The disks show that by their time for the job's own requests. For a link
// or a processor the judge orders an *exam*, in which two *witnesses* take the same test.
//
// Each period with such a finding is a *strike*, and each without takes one away. After a few the
// machine is *relieved*: it gets less data and work. After a few more it is taken out.
#pragma once

#include <chrono>
#include <span>

#include "cluster/health/health.pb.h"
#include "rpc/roster.h"

namespace epocharray::health {

/// With two machines, nothing shows at which end a link is slow, and neither can be spared.
constexpr int kFewestMachines = 3;
constexpr uint32_t kStrikesForRelief = 3;
/// The least. They span more than a failure timeout.
constexpr uint32_t kStrikesForRemoval = 6;
/// What a timed transfer sends each way in one round trip.
constexpr size_t kTransferBytes = 64 << 10;
constexpr std::chrono::milliseconds kLongestTransfer{480};
/// A link's bandwidth is measured by *bursts* of round trips, which double up to these limits.
constexpr int kMostTripsAtOnce = 32;
constexpr std::chrono::milliseconds kLongestBurstToDouble{60};

/// Adds the vitals of `other` to those of the same machines.
void merge(Part& into, const Part& other);

/// `vitals` has each of the roster's machines in order, with the results of the last verdict's
/// exam.
Verdict judge(const Verdict& last, std::span<const Vitals> vitals, const Roster& roster);

}  // namespace epocharray::health
