#include "dataflow/shuffle/districts.h"

#include <cmath>

#include "base/check.h"

namespace epocharray::dataflow {
namespace {

/// A machine's districts are refined and discarded in turn. With three of them, the disks need room
/// for no more than a third of the second level beside the first.
constexpr std::uint64_t kLeastTurns = 3;

/// Every district is cut into equally many slices, of which each lane of its machine gets the same
/// number. The items are the slices, lane by lane.
class Slices {
 public:
  Slices(const Layout& layout, const Grouping& districts, const Offsets& sizes,
         std::uint64_t record_bytes)
      : districts_(districts),
        sizes_(sizes),
        lanes_per_machine_(ceil_div(layout.lanes, districts.lanes)) {
    const std::uint64_t fitting =
        std::max<std::uint64_t>(1, RunBuffer::records_in(layout.thread_bytes, record_bytes));
    const std::uint64_t rounds =
        ceil_div(sizes_.largest(), lanes_per_machine_ * layout.threads_per_lane * fitting);
    per_lane_ = std::max<std::uint64_t>(1, rounds) * layout.threads_per_lane;
  }

  std::uint64_t lanes() const { return districts_.lanes * lanes_per_machine_; }
  std::uint64_t count() const { return districts_.count() * per_district(); }
  std::uint64_t most_records() const { return ceil_div(sizes_.largest(), per_district()); }

  std::uint64_t district(std::uint64_t item) const {
    return lane(item) / lanes_per_machine_ * districts_.turns + item / per_lane_ % districts_.turns;
  }
  /// Which of its district's records the slice has. In a phase.
  Range part(std::uint64_t item) const {
    const std::uint64_t size = sizes_[district(item)].size(), slice = place(item);
    return {size * slice / per_district(), size * (slice + 1) / per_district()};
  }
  /// A district's runs are consecutive, and so are their rows in the directory.
  std::uint64_t run(std::uint64_t item) const {
    return district(item) * per_district() + within_machine(item);
  }

 private:
  std::uint64_t per_district() const { return lanes_per_machine_ * per_lane_; }
  std::uint64_t lane(std::uint64_t item) const { return item / (per_lane_ * districts_.turns); }
  std::uint64_t within_machine(std::uint64_t item) const {
    return lane(item) % lanes_per_machine_ * per_lane_ + item % per_lane_;
  }
  /// Machines start at different slices, or they would all read the same runs at the same time.
  std::uint64_t place(std::uint64_t item) const {
    return (within_machine(item) + lane(item) / lanes_per_machine_) % per_district();
  }

  const Grouping& districts_;
  const Offsets& sizes_;
  std::uint64_t lanes_per_machine_;  // They share each of the machine's districts.
  std::uint64_t per_lane_;           // The slices that each of them takes of a district.
};

/// The last phase in which each district is read.
std::vector<int> last_phases(const Slices& slices, const Schedule& schedule, std::uint64_t count) {
  std::vector<int> last(count);
  for (std::uint64_t item = 0; item < slices.count(); ++item) {
    int& phase = last[slices.district(item)];
    phase = std::max(phase, schedule.phase_of(item));
  }
  return last;
}

}  // namespace

// On few machines, each counts as several, so that the two levels are about equally wide.
Grouping choose_districts(const Layout& layout, std::uint64_t buckets) {
  const auto balanced = static_cast<std::uint64_t>(std::ceil(std::sqrt(buckets)));
  const std::uint64_t machines =
      std::min(std::max(balanced / kLeastTurns, layout.machines), layout.lanes);
  return {buckets, machines, std::max(kLeastTurns, balanced / machines)};
}

Runs::Shape shape_by_district(const Grouping& districts, std::uint64_t runs,
                              std::uint64_t run_records) {
  return {runs,
          run_records,
          districts.count(),
          districts.count(),
          {districts.count(), districts.lanes, districts.turns}};
}

Runs refine(Job& job, const Layout& layout, Runs by_district, const Refinement& how) {
  by_district.index(job, layout.thread_bytes);
  const ArrayInfo& info = by_district.records().info();
  const Offsets sizes(job, how.name + ".district_sizes", how.districts.count(),
                      by_district.measurer());
  EA_CHECK(sizes.total() == by_district.total_records());
  const Slices slices(layout, how.districts, sizes, info.record_bytes);
  const Schedule schedule = how.schedule(slices.count(), slices.lanes());
  Runs runs(job, how.name, info,
            {.runs = slices.count(),
             .run_records = slices.most_records(),
             .run_pieces = how.districts.most_buckets(),
             .buckets = how.districts.buckets,
             .turns = how.turns});

  const RunBuffer buffer(job, slices.most_records(), info.record_bytes);
  const auto body = [&](Phase& phase, std::uint64_t item) {
    const Range part = slices.part(item);
    runs.expect(slices.run(item), part.size());
    const RunInMemory contents = buffer.first(part.size());
    by_district.read_part(slices.district(item), part, contents.records);
    how.route(contents.records, contents.buckets);
    runs.write(phase, slices.run(item), contents);
  };
  const std::vector<int> last = last_phases(slices, schedule, how.districts.count());
  const auto release = [&](Phase& phase, int index) {
    by_district.discard_read(phase, index, [&](std::uint64_t district) { return last[district]; });
  };
  runs.take_in(run_pass(
      job, {.name = "refine " + how.name, .schedule = schedule, .body = body, .release = release}));
  EA_CHECK(runs.total_records() == sizes.total());
  job.phase("drop the districts of " + how.name, [&](Phase&) {
    by_district.drop();
    sizes.drop();
  });
  return runs;
}

}  // namespace epocharray::dataflow
