// Outputs of runs that are resumed. ../test_resumed_outputs.py drives these.
#include "program.h"
#include "trees/files/output.h"

namespace epocharray::test {
namespace {

using namespace trees;

// For one worker. Its first job stands for an older version, whose output had a column less.
TEST(Driven, WritesAnOutputThatWasBegunWithOtherColumns) {
  const bool is_older = is_first_time("version");
  Columns columns{{"a", "<u8"}, {"b", "<u8"}};
  if (is_older) columns.pop_back();
  const Destination destination{.name = parameter("CSV") != 0 ? "out.csv" : "out.npy",
                                .need = Need::replaceable};
  Job job = Job::join();
  for (bool is_written = false; !is_written;) {
    const OutputTable output(job, destination, 2, columns);
    output.write(Schedule::even(1, 1, 1), [&](Phase&, uint64_t, const OutputTable::Sink& sink) {
      if (is_older) throw UsageError("it is stopped");
      std::array<uint64_t, 4> rows{1, 2, 3, 4};
      sink(0, std::as_writable_bytes(std::span(rows)));
    });
    is_written = !output.is_given_up();
  }
}

}  // namespace
}  // namespace epocharray::test
