#include "dataflow/passes/arrays.h"

#include "dataflow/passes/integers.h"

namespace epocharray::dataflow {

RawArray fresh_array(Job& job, const ArrayInfo& info) {
  if (job.exists(info.name)) job.open(info.name, /*type=*/"*").drop();
  return job.create_with_next_phase(info);
}

void discard_whole_blocks(const RawArray& array, Range range) {
  const std::uint64_t block =
      array.is_derived() ? array.records_per_extent() : array.records_per_block();
  const bool takes_tail = range.end == array.size() && !array.is_derived();
  const Range whole{ceil_div(range.begin, block) * block,
                    takes_tail ? range.end : range.end / block * block};
  if (whole.begin < whole.end) array.discard(whole);
}

}  // namespace epocharray::dataflow
