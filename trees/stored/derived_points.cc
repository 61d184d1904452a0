#include "trees/stored/derived_points.h"

#include "trees/stored/migration.h"

namespace epocharray::trees {

std::vector<RawArray> History::large_arrays() const {
  if (steps.empty()) return {};
  std::vector<RawArray> all{base().points.sources(), base().points.states()};
  for (const LoggedStep& step : steps) {
    if (step.from.migration) all.push_back(step.from.migration->records());
    all.push_back(step.log);
  }
  return all;
}

std::vector<RawArray> History::arrays() const {
  std::vector<RawArray> all{base().points.sources(), base().points.states(),
                            buckets().partition_planes(), buckets().offsets().array()};
  for (const LoggedStep& step : steps) {
    all.push_back(step.from.buckets.offsets().array());
    std::ranges::copy(step.from.migration->arrays(), std::back_inserter(all));
    all.push_back(step.log);
  }
  return all;
}

void History::drop() const {
  if (!steps.empty()) base().points.drop();
  for (const LoggedStep& step : steps) {
    step.log.drop();
    if (!step.from.migration) continue;  // Then the sizes are those after the step.
    step.from.migration->drop();
    step.from.buckets.drop_offsets();
  }
}

const History& history_of(const Tree& tree) {
  static const History none;
  return tree.derived ? tree.derived->history : none;
}

}  // namespace epocharray::trees
