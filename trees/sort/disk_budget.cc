#include "trees/sort/disk_budget.h"

#include <absl/strings/numbers.h>

#include <atomic>
#include <cmath>

#include "trees/point.h"
#include "trees/stored/migration.h"

namespace epocharray::trees {
namespace {

/// What one copy of everything may take, as a share of the points. The promise is three times the
/// points for two copies, so 1.5 is the hard limit. The margin is for workers that don't peak
/// together, and for the blocks that a bucket can't discard because it shares them with a
/// neighbour. The nodes are allowed for separately.
constexpr double kBudget = 1.4;
/// The budget is reduced by this much for each worker's manifest and unused slots, which matter if
/// the worker has few points. It never falls below kLeastBudget.
constexpr double kWorkerBytes = 8 << 20;
constexpr double kLeastBudget = 1.3;
/// Points that have moved may compress less well.
constexpr double kGrowth = 1.05;
/// The smallest share of a pass in one phase. A pass must make progress even if its input alone
/// fills the budget.
constexpr double kSmallestPhase = 0.05;
constexpr double kSmallestLastPhase = 0.1;
/// A step from a derived tree peaks at its very end, whatever its pace. So it needs little margin,
/// and gains little from freeing its input in small pieces. The margin is taken when the tree is
/// planned, so that the step seldom has to take two passes after all.
///
/// If the runs must stay, this keeps the main job's first tree ordinary: it needs 1.54. Deriving
/// would write 34 bytes a point less, and send 26 less. It is off because the first step then gives
/// back the time that the sort gains, and the disks peak at 2.99 times the array, where 3 is
/// promised. Raise it only where bytes written or sent cost more than that slack is worth. Points
/// that compress 3% better are derived already. journal/derived-arrays.md has the measurements.
constexpr double kBudgetToDerive = 1.5;
constexpr double kHardLimit = 1.56;
constexpr double kSmallestPhaseAfterDerived = 0.1;
/// Switches on the steps with a log of forces, and says how many times the points' size the disks
/// may then hold. With 4.5, a long run writes a quarter less, and sends over a third less. That is
/// off because three times are promised. With 3 the gains are a third as large, and a run reads and
/// computes more. A slow machine also holds up all readers of its only copies. Turn it on where
/// the links set the pace, the hosts are alike, and the disks are ample (journal/force-logs.md).
constexpr char kDiskForLogs[] = "EPOCHARRAY_DISK_FOR_FORCE_LOGS";
/// For the extents that a bucket can't discard, and for workers that don't peak together.
constexpr double kMarginWithLogs = 0.05;
constexpr double kMostWorkersShareWithLogs = 0.15;
/// Ids and positions, which a step keeps to its end, take about this share of a tree's points.
constexpr double kShareOfSources = 2.0 / 3;

/// The sum over all workers is half of the array's disk space.
std::uint64_t half_of_disk_bytes(const RawArray& array) {
  return array.owned_disk_bytes() / (array.is_derived() ? 2 : 1);
}

double workers_share(const Layout& layout) {
  return kWorkerBytes * layout.workers / ((layout.points + 1) * sizeof(Point));
}

/// For a pass that relies on few discards or none, and so needs no margin for them.
double narrow_budget(const Layout& layout) {
  return std::max(kLeastBudget, kBudgetToDerive - workers_share(layout));
}

/// 0 if they are off.
double disk_for_logs() {
  const char* const setting = std::getenv(kDiskForLogs);
  double times = 0;
  if (setting == nullptr || (absl::SimpleAtod(setting, &times) && times >= 0)) return times;
  throw UsageError(std::string(kDiskForLogs) + " must be a number, such as 4.5");
}

}  // namespace

bool DiskBudget::are_negligible(const Layout& layout) {
  const double each = std::min(kWorkerBytes / 4, layout.thread_bytes / 2.0);
  return layout.points * sizeof(Point) < each * layout.workers;
}

bool DiskBudget::may_derive_runs(const Layout& layout, double disk_share) {
  const double migrants = Migration::kUsualBytesPerPoint / sizeof(Point);
  return disk_share / 2 + disk_share * kGrowth + migrants <= narrow_budget(layout);
}

DiskBudget::DiskBudget(Job& job, const Layout& layout, const Rewrite& rewrite)
    : least_phases_(rewrite.is_guess ? 2 : 1),
      budget_(std::max(kLeastBudget, kBudget - workers_share(layout))),
      narrow_budget_(narrow_budget(layout)),
      shards_(layout.shards),
      workers_(layout.workers),
      is_negligible_(are_negligible(layout)) {
  if (is_negligible_) return;
  const Results results = job.phase("measure the disks", [&](Phase& phase) {
    for (const RawArray& array : rewrite.consumed) phase.sum("consumed", half_of_disk_bytes(array));
    for (const RawArray& array : rewrite.kept) phase.sum("kept", half_of_disk_bytes(array));
    for (const RawArray& array : rewrite.beside) phase.sum("beside", half_of_disk_bytes(array));
    // The output will have the second copies that derived inputs lack.
    for (const auto* arrays : {&rewrite.consumed, &rewrite.kept}) {
      for (const RawArray& array : *arrays) {
        if (array.is_derived()) phase.sum("uncopied", half_of_disk_bytes(array));
      }
    }
    // These are saved with the rest, since version 0.1 planned without them, and a pass that is
    // resumed must keep its phases.
    phase.max("grown", rewrite.grown_bytes);
    phase.max("frees at saves", rewrite.is_guess ? 0 : 1);
    phase.max("bounds changes", 1);
    phase.max("derives", rewrite.wants_to_derive && job.machines() > 1 ? 1 : 0);
    if (rewrite.wants_to_log) phase.min("disk for logs", disk_for_logs());
  });
  frees_at_saves_ = results.integer("frees at saves") != 0;
  wants_to_derive_ = results.integer("derives") != 0;
  budget_with_logs_ = results.real("disk for logs") / 2 - kMarginWithLogs -
                      std::min(workers_share(layout), kMostWorkersShareWithLogs);
  has_derived_input_ = std::ranges::any_of(rewrite.kept, &RawArray::is_derived);
  const auto share = [&](const char* name) {
    return results.integer(name) / static_cast<double>((layout.points + 1) * sizeof(Point));
  };
  input_ = share("consumed");
  kept_ = share("kept") + share("beside");
  const double grown = std::max(input_, results.integer("grown") / double{sizeof(Point)});
  added_ = rewrite.added_bytes / sizeof(Point);
  output_ = std::clamp((grown + share("kept") + share("uncopied")) * kGrowth, kSmallestPhase, 1.0) +
            added_;
  // The positions take less than the sources do, with their ids and masses.
  if (results.integer("bounds changes") != 0)
    most_changes_ = share("kept") + 1.0 * sizeof(Velocity) / sizeof(Point) + added_;
}

bool DiskBudget::has_room_for_both() const { return input_ + kept_ + output_ <= budget_; }

bool DiskBudget::may_keep_input(bool changes_only_motion) const {
  const bool has_room_for_motion = input_ + kept_ + most_changes_ <= narrow_budget_;
  return frees_at_saves_ && !has_derived_input_ &&
         (has_room_for_both() || (changes_only_motion && has_room_for_motion));
}

bool DiskBudget::may_derive_output(std::optional<double> step_bytes) const {
  if (!wants_to_derive_ || least_phases_ > 1 || !has_room_for_both()) return false;
  if (!step_bytes) return true;
  const double next_tree = output_ + *step_bytes / sizeof(Point);
  return input_ + input_ * kShareOfSources / 2 + next_tree <= kBudgetToDerive;
}

bool DiskBudget::may_derive_from_input(std::optional<double> step_bytes, double discardable) const {
  if (!wants_to_derive_ || least_phases_ > 1) return false;
  if (!step_bytes) return true;
  const double left = output_ / 2 * (1 - (1 - kShareOfSources) * discardable);
  return left + output_ + *step_bytes / sizeof(Point) <= narrow_budget_;
}

std::optional<DiskBudget> DiskBudget::with_log(double log_bytes) const {
  const double log = log_bytes / sizeof(Point);
  DiskBudget logged = *this;
  logged.output_ = (output_ - added_) / 2 + added_ + log;
  if (has_derived_input_) return logged.beside_logs();  // It has gone by the next log's time.
  logged.kept_ += std::exchange(logged.input_, 0);
  return logged.beside_logs(log_bytes);
}

std::optional<DiskBudget> DiskBudget::beside_logs(double spare_bytes) const {
  const double peak = kept_ + output_ + kSmallestLastPhase * input_ + spare_bytes / sizeof(Point);
  if (peak > budget_with_logs_) return std::nullopt;
  DiskBudget wider = *this;
  wider.budget_ = budget_with_logs_;
  return wider;
}

/// The peak is at the end, when only the last phase's part of the input is left. Refusing costs a
/// whole extra pass, so this test allows all of kBudget, without the deduction for each worker.
bool DiskBudget::is_possible() const {
  return kept_ + output_ + kSmallestLastPhase * input_ <=
         (has_derived_input_ ? kHardLimit : kBudget);
}

Schedule DiskBudget::schedule(std::uint64_t items) const {
  if (is_negligible_) return Schedule::even(items, shards_, 1);
  // A phase has a whole number of items for each worker.
  const auto waves = static_cast<double>(std::max<std::uint64_t>(1, ceil_div(items, workers_)));
  const double phases = std::max<double>(least_phases_, cut(waves, waves).size());
  return {items, shards_, cut(waves, std::ceil(waves / phases))};
}

Pace DiskBudget::pace(std::uint64_t items, bool prefers_backwards) const {
  if (!frees_at_saves_ || items > Items::kMostForSaves) {
    const Schedule phases = schedule(items);
    return {phases, nullptr,
            [phases](std::uint64_t item) { return phases.phase_of(item) + 1 < phases.phases(); }};
  }
  const auto lacks_room = std::make_shared<std::atomic<bool>>(true);
  const auto most_begun = [*this, items, lacks_room](std::uint64_t saved) {
    const double room = room_after(saved / std::max(1.0, 1.0 * items));
    const std::uint64_t most = saved + static_cast<std::uint64_t>(room * items);
    *lacks_room = most < items;
    return most;
  };
  const Schedule whole = Schedule::even(items, shards_, 1);
  return {prefers_backwards ? whole.backwards() : whole, most_begun,
          [lacks_room](std::uint64_t) { return lacks_room->load(); }};
}

double DiskBudget::room_after(double done) const {
  const double held = kept_ + input_ + (output_ - input_) * done;
  return std::max((budget_ - held) / output_,
                  has_derived_input_ ? kSmallestPhaseAfterDerived : kSmallestPhase);
}

std::vector<double> DiskBudget::cut(double waves, double most) const {
  std::vector<double> ends;
  for (double done = 0; done < waves;) {
    done += std::clamp(std::floor(waves * room_after(done / waves)), 1.0, most);
    ends.push_back(done / waves);
  }
  return ends;
}

}  // namespace epocharray::trees
