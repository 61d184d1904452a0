// A checkpoint holds exactly one commit.
#pragma once

#include "sim/job/cluster.h"

namespace epocharray::sim {

/// From now on, whenever the job's folder changes, every checkpoint that a loss of power would
/// leave in it is compared with the oracle's commit. A difference goes to the report.
void audit_checkpoints(Cluster& cluster);

}  // namespace epocharray::sim
