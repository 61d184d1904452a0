// Outputs of runs that are resumed. ../test_resumed_outputs.py drives these.
#include <fstream>

#include "dataflow/formats/open_file.h"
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

// For one worker. Its first job began an array with a column less, and its second gives that up
// and is stopped. The third would take what is begun, but must see that rows were skipped.
TEST(Driven, WritesAnArrayThatWasBegunWithOtherColumns) {
  const bool is_older = is_first_time("version");
  const bool gives_up = !is_older && is_first_time("giving up");
  Columns columns{{"a", "<u8"}, {"b", "<u8"}};
  if (is_older) columns.pop_back();
  Job job = Job::join();
  const auto write = [&](Need need) {
    const OutputTable output(job, {.name = "out", .is_array = true, .need = need}, 2, columns);
    output.write(Schedule::even(1, 1, 1), [&](Phase&, uint64_t, const OutputTable::Sink& sink) {
      if (is_older) throw UsageError("it is stopped");
      std::array<uint64_t, 4> rows{1, 2, 3, 4};
      sink(0, std::as_writable_bytes(std::span(rows)));
    });
    return !output.is_given_up();
  };
  EXPECT_FALSE(write(gives_up ? Need::unwanted : Need::replaceable));
  EXPECT_FALSE(job.exists("out"));
  if (gives_up) job.phase("stop", [](Phase&) { throw UsageError("it is stopped"); });
  EXPECT_TRUE(write(Need::replaceable));
}

// For one worker. Its first job stops just after an output like nbody's has got its name.
TEST(Driven, StopsOnceAReplaceableOutputIsNamed) {
  Job job = Job::join();
  OutputTable(job, {.name = "out.npy", .need = Need::replaceable}, 1, {{"a", "<u8"}})
      .write(Schedule::even(1, 1, 1), [&](Phase&, uint64_t, const OutputTable::Sink& sink) {
        uint64_t row = 7;
        sink(0, std::as_writable_bytes(std::span(&row, 1)));
      });
  job.phase("go on", [](Phase&) {
    if (is_first_time("stop")) throw UsageError("it is stopped");
  });
}

// For one worker. Its first three jobs make a run as an older version would have left it.
TEST(Driven, ResumesAnInputThatAnOlderVersionHasStamped) {
  const char* const phase_name = "stamp the input";
  Job job = Job::join();
  if (is_first_time("a run stamps it")) {
    dataflow::open_file(job, "snap.0.hdf5");
  } else if (is_first_time("its resume notes the stamp")) {
    const Results saved = job.phase(phase_name, [](Phase&) {});
    std::ofstream("stamp") << saved.integer("least_stamp") << ' ' << saved.integer("least_digest");
  } else if (is_first_time("a new run saves only what older versions did")) {
    int64_t stamp = 0, digest = 0;
    std::ifstream("stamp") >> stamp >> digest;
    job.phase(phase_name, [&](Phase& phase) {
      phase.gather("stamps", 0, stamp);
      for (const char* name : {"least_stamp", "greatest_stamp"}) phase.max(name, stamp);
      for (const char* name : {"least_digest", "greatest_digest"}) phase.max(name, digest);
    });
    throw UsageError("it is stopped");
  } else {
    dataflow::open_file(job, "snap.0.hdf5");
  }
}

// A program need not read the first row of each file.
TEST(Driven, RefusesDamagedTilesAtTheirOpening) {
  Job job = Job::join();
  EXPECT_THAT([&] { dataflow::open_file(job, "part?.fits.fz"); },
              testing::ThrowsMessage<UsageError>(testing::ContainsRegex("part1.*DATASUM")));
}

// For one worker. Its first job stands for an older version, which measured a text of BYTES.
TEST(Driven, WritesTextThatAnOlderVersionHasMeasured) {
  struct Sevens : TableReader {
    void read(const Wanted&, uint64_t, std::span<std::byte> into) const override {
      std::ranges::fill(into, std::byte{7});
    }
  } table;
  table.rows = 2;
  table.columns = {{"a", "|u1"}};
  table.header.units_of_constant = {"pc", "", ""};
  Job job = Job::join();
  const OutputTable output(job, {"out.csv"}, table.rows, table.columns, table.header);
  if (is_first_time("version")) {
    job.phase("measure the output",
              [&](Phase& phase) { phase.gather("bytes", 0, parameter("BYTES")); });
    job.phase("stop", [](Phase&) { throw UsageError("it is stopped"); });
  }
  output.copy_from(table);
}

}  // namespace
}  // namespace epocharray::test
