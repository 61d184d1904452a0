#include "io/disk.h"
#include "sim/job/scenario.h"

namespace epocharray::sim {

const uint32_t kBlockBytes = PAGES_PER_BLOCK * kPageBytes;

}  // namespace epocharray::sim
