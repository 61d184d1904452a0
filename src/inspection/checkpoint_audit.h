// What `epocharray verify` does with a checkpoint.
#pragma once

#include "inspection/audit.h"
#include "inspection/checkpoint_reader.h"

namespace epocharray {

/// Reads every byte that the checkpoint needs. To judge the disk, the reader must bypass the cache.
Findings audit_checkpoint(const CheckpointReader& checkpoint);

}  // namespace epocharray
