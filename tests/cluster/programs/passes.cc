// What dataflow/passes makes of the results of a pass's saves.
#include <cmath>

#include "dataflow/passes/pass.h"
#include "program.h"

namespace epocharray::test {
namespace {

TEST(Passes, ANanInAnySaveIsTheMinimumAndTheMaximum) {
  Job job = Job::join();
  dataflow::PassResults results;
  for (const double value : {0.5, double{NAN}, 0.25}) {
    job.min("least", value);
    job.max("most", value);
    results.phases.push_back(job.sync());
  }
  EXPECT_TRUE(std::isnan(results.real("least", Reduce::min)));
  EXPECT_TRUE(std::isnan(results.real("most", Reduce::max)));
}

}  // namespace
}  // namespace epocharray::test
