#include "cluster/health/judge.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "base/check.h"

namespace epocharray::health {
namespace {

using wire::Sickness;

/// Sound machines of one cluster differ by a factor of two. Work stealing makes good use of a
/// processor that has a third of the speed, but backups are spread evenly over the disks.
constexpr float kSlowdownForRemoval = 4;
constexpr float kSlowdownOfDisk = 2.5;
/// Of the witnesses' bandwidth. A link that is out is tested against members, which may be busier.
constexpr float kLeastShareToReturn = 0.125;
constexpr float kMostShareToReturn = 0.33;
/// A process that is stopped again and again, as by a quota, delays every answer, however little
/// work it gets. It *stalls* if its timers are this late, and far later than the others'.
constexpr float kStallSeconds = 0.015;
constexpr float kSlowdownOfStalling = 2;
/// A link that loses packets stalls too: many connections together may still carry much, but each
/// round trip takes as long as so many sound ones.
constexpr float kTripsPerStall = 12;
/// A drain gets this long before the epoch is aborted instead.
constexpr uint32_t kPeriodsToDrain = 4;
/// A sickness may pass. So it must first have lasted for a part of the time that the abort would
/// lose.
constexpr uint32_t kUnsavedPeriodsPerStrike = 4;

/// Relief hides the symptoms, so it lasts for much longer than it takes to find them again.
constexpr uint32_t kPeriodsOfRelief = 60;
/// For so many periods a machine that has passed an exam is spared the next.
constexpr uint32_t kRestOfLink = 3;
constexpr uint32_t kRestOfProcessor = 16;

/// A suspect has at least this, and clearly more than the usual machine.
constexpr float kLeastCallShare = 0.2;
constexpr float kSuspectOverUsual = 1.3;
/// A machine is late if the usual one spends this much more of its time in syncs.
constexpr float kLeastLateShare = 0.3;
/// A disk that is idle half of the time does not set the pace.
constexpr float kLeastDiskShare = 0.5;
constexpr float kFullDiskShare = 0.9;
/// The times of fewer requests say nothing. A disk that hangs is found by its own worker.
constexpr float kFewestRequests = 8;
/// The scheduler alone can delay a round trip by a few of its time slices.
constexpr float kLongestSoundTripSeconds = 0.008;
constexpr float kLagsPerTrip = 4;

void add(Vitals& into, const Vitals& other) {
  into.set_machine(other.machine());
  into.set_call_share(into.call_share() + other.call_share());
  into.set_sync_share(into.sync_share() + other.sync_share());
  into.set_network_bytes_per_s(into.network_bytes_per_s() + other.network_bytes_per_s());
  into.set_lag_s(std::max(into.lag_s(), other.lag_s()));
  into.set_unsaved_periods(std::max(into.unsaved_periods(), other.unsaved_periods()));
  into.set_was_paused(into.was_paused() || other.was_paused());
  into.set_lacks_copies(into.lacks_copies() || other.lacks_copies());
  into.set_has_been_out(into.has_been_out() || other.has_been_out());
  into.set_suspect_bytes_per_s(into.suspect_bytes_per_s() + other.suspect_bytes_per_s());
  into.set_witness_bytes_per_s(into.witness_bytes_per_s() + other.witness_bytes_per_s());
  into.set_suspect_bandwidth(into.suspect_bandwidth() + other.suspect_bandwidth());
  into.set_witness_bandwidth(into.witness_bandwidth() + other.witness_bandwidth());
  into.set_processor_rate(into.processor_rate() + other.processor_rate());
  into.set_disk_fill(into.disk_fill() + other.disk_fill());
  into.mutable_filling_workers()->MergeFrom(other.filling_workers());
  if (!other.has_disk()) return;

  DiskWork& disk = *into.mutable_disk();
  if (other.disk().busy_s() >= disk.busy_s()) {
    disk.set_busy_s(other.disk().busy_s());
    into.set_disk_worker(other.disk_worker());
  }
  into.set_disk_share(std::max(into.disk_share(), other.disk_share()));
  disk.set_read_bytes(disk.read_bytes() + other.disk().read_bytes());
  disk.set_written_bytes(disk.written_bytes() + other.disk().written_bytes());
  disk.set_requests(disk.requests() + other.disk().requests());
  disk.set_syncs(disk.syncs() + other.disk().syncs());
}

/// One period's vitals, and what follows from them alone.
class Evidence {
 public:
  Evidence(std::span<const Vitals> vitals, const Roster& roster, const Verdict& last)
      : vitals_(vitals), roster_(roster), exam_(last.exam()), writing_disk_(last.writing_disk()) {}

  /// Its `part` is NONE if nothing is wrong.
  Sickness finding(int machine) const {
    // Stalls lengthen the disk's requests too. And a slow link lets them trickle in, so that they
    // don't overlap.
    const bool is_disk_excused =
        was_paused(machine) || stalls(machine) || has_slow_transfers(machine);
    Sickness found = is_disk_excused ? Sickness() : of_disk(machine);
    if (found.part() == Sickness::NONE && has_timed_processor(machine)) found = of_processor();
    if (found.part() == Sickness::NONE && has_timed_link(machine) && !was_paused(machine))
      found = of_link();
    const WorkerId first = roster_.members_on(machine).front().id;
    found.set_machine(roster_.machine_name(first));
    if (found.worker() == 0) found.set_worker(raw(first));
    return found;
  }
  bool has_timed_link(int machine) const { return exam_.of_link() && machine == suspect(); }
  bool has_timed_processor(int machine) const {
    return exam_.of_processor() && machine == suspect();
  }
  /// A pause distorts what its machine has measured, also as a witness. But a test of that
  /// machine's processor counts, since pauses that never end are a sickness too.
  bool is_spoiled_for(int machine) const {
    const auto was_paused = [this](uint32_t one) { return vitals_[one].was_paused(); };
    return (was_paused(machine) && !has_timed_processor(machine)) ||
           (machine == suspect() && std::ranges::any_of(exam_.witnesses(), was_paused));
  }
  bool was_paused(int machine) const { return vitals_[machine].was_paused(); }

  const DiskWork& writing_disk() const {
    const bool writes = usual_disk_.requests() >= kFewestRequests &&
                        usual_disk_.written_bytes() >= usual_disk_.read_bytes() / 2;
    return writes ? usual_disk_ : writing_disk_;
  }

  float call_share(int machine) const { return vitals_[machine].call_share() / workers(machine); }
  bool is_awaited(int machine) const {
    return call_share(machine) >= std::max(kLeastCallShare, kSuspectOverUsual * usual_call_share_);
  }
  bool stalls(int machine) const {
    return is_awaited(machine) &&
           vitals_[machine].lag_s() >= std::max(kStallSeconds, kSlowdownForRemoval * usual_lag_s_);
  }
  bool is_late(int machine) const {
    return usual_sync_share_ - sync_share(machine) >= kLeastLateShare || stalls(machine);
  }

 private:
  int suspect() const { return static_cast<int>(exam_.suspect()); }
  float workers(int machine) const { return float(roster_.members_on(machine).size()); }
  float sync_share(int machine) const { return vitals_[machine].sync_share() / workers(machine); }

  bool has_slow_transfers(int machine) const {
    return has_timed_link(machine) &&
           std::ranges::all_of(exam_.witnesses(), [this](uint32_t witness) {
             return vitals_[witness].suspect_bytes_per_s() <
                    2 * kTransferBytes / kLongestSoundTripSeconds;
           });
  }

  /// The upper median, so a figure is unusual only if fewer than half of the machines have it.
  float usual(const auto& figure_of) const {
    std::vector<float> figures(vitals_.size());
    for (int machine = 0; machine < std::ssize(figures); ++machine)
      figures[machine] = figure_of(machine);
    const auto middle = figures.begin() + std::ssize(figures) / 2;
    std::ranges::nth_element(figures, middle);
    return *middle;
  }
  DiskWork usual_disk() const {
    const auto median = [this](float (DiskWork::*figure)() const) {
      return usual([&](int machine) { return (vitals_[machine].disk().*figure)(); });
    };
    DiskWork disk;
    disk.set_busy_s(median(&DiskWork::busy_s));
    disk.set_read_bytes(median(&DiskWork::read_bytes));
    disk.set_written_bytes(median(&DiskWork::written_bytes));
    disk.set_requests(median(&DiskWork::requests));
    disk.set_syncs(median(&DiskWork::syncs));
    return disk;
  }

  static Sickness sickness(Sickness::Part part, float slowdown, float sound_rate) {
    Sickness found;
    found.set_part(part);
    found.set_slowdown(slowdown);
    found.set_sound_rate(sound_rate);
    return found;
  }

  /// While a disk is filled the others may only read, and their earlier writes are the standard.
  Sickness of_disk(int machine) const {
    const bool is_filled =
        vitals_[machine].lacks_copies() && vitals_[machine].disk_share() >= kFullDiskShare;
    return of_disk(machine, is_filled && writing_disk_.busy_s() > 0 ? writing_disk() : usual_disk_);
  }

  /// Nothing is known of what each kind of work costs. So a disk is allowed the usual time, scaled
  /// by the kind of work of which it has the most in proportion.
  Sickness of_disk(int machine, const DiskWork& norm) const {
    const DiskWork& disk = vitals_[machine].disk();
    const float few_bytes = (norm.read_bytes() + norm.written_bytes()) / 10;
    if (vitals_[machine].disk_share() < kLeastDiskShare || disk.requests() < kFewestRequests ||
        few_bytes == 0 || norm.busy_s() == 0)
      return {};
    const float work = std::max(
        {0.5F, (disk.read_bytes() + few_bytes) / (norm.read_bytes() + few_bytes),
         (disk.written_bytes() + few_bytes) / (norm.written_bytes() + few_bytes),
         (disk.requests() + 1) / (norm.requests() + 1), (disk.syncs() + 1) / (norm.syncs() + 1)});
    const float slowdown = disk.busy_s() / (work * norm.busy_s());
    if (slowdown < kSlowdownOfDisk) return {};
    const float bytes = disk.read_bytes() + disk.written_bytes();
    const float gain = std::max(slowdown / kSlowdownForRemoval, std::sqrt(slowdown));
    Sickness found = sickness(Sickness::DISK, slowdown, gain * bytes / disk.busy_s());
    found.set_worker(vitals_[machine].disk_worker());
    found.set_bytes_per_sync(bytes / std::max(disk.syncs(), 1.0F));
    return found;
  }

  Sickness of_link() const {
    if (is_one_path_cut()) return {};
    const Vitals& one = vitals_[exam_.witnesses(0)];
    const Vitals& other = vitals_[exam_.witnesses(1)];
    // The witnesses test the suspect at the same time, and share its link with the job.
    const float spare = one.suspect_bandwidth() + other.suspect_bandwidth();
    const float bandwidth = spare + vitals_[suspect()].network_bytes_per_s();
    const float usual_bandwidth = std::max(one.witness_bandwidth() + one.network_bytes_per_s(),
                                           other.witness_bandwidth() + other.network_bytes_per_s());

    Sickness found = of_round_trips();
    if (found.part() == Sickness::NONE && is_link_the_limit(spare) &&
        usual_bandwidth >= kSlowdownForRemoval * bandwidth) {
      found = sickness(Sickness::LINK, usual_bandwidth / bandwidth, 0);
    }
    found.set_sound_bandwidth(std::clamp(std::sqrt(usual_bandwidth * bandwidth),
                                         kLeastShareToReturn * usual_bandwidth,
                                         kMostShareToReturn * usual_bandwidth));
    return found;
  }

  /// Nothing then shows which end is to blame, and the failure detector deals with it.
  bool is_one_path_cut() const {
    const auto [worse, better] = std::minmax({vitals_[exam_.witnesses(0)].suspect_bytes_per_s(),
                                              vitals_[exam_.witnesses(1)].suspect_bytes_per_s()});
    const std::chrono::duration<float> longest = kLongestTransfer;
    return worse * longest.count() < 3 * kTransferBytes &&
           better * kLongestSoundTripSeconds >= 2 * kTransferBytes;
  }

  /// Whether the job fills a good part of the suspect's link, and no lack of cores explains that
  /// the exam has found only so much to `spare`.
  bool is_link_the_limit(float spare) const {
    const Vitals& suspected = vitals_[suspect()];
    if (spare == 0 || suspected.network_bytes_per_s() < spare / 4) return false;
    const float burst_s = std::min(std::chrono::duration<float>(kLongestBurstToDouble).count(),
                                   2 * kMostTripsAtOnce * kTransferBytes / spare);
    return kLagsPerTrip * suspected.lag_s() < burst_s / 2;
  }

  /// A link that is merely full delays a transfer too, but then it carries the job's bytes.
  /// Losses are random, so the worse transfer counts. If its witness is to blame, the transfers
  /// between the witnesses are slow as well.
  Sickness of_round_trips() const {
    const Vitals& suspected = vitals_[suspect()];
    float rate = INFINITY;
    float usual_rate = INFINITY;
    float usual_capacity = INFINITY;
    for (const uint32_t machine : exam_.witnesses()) {
      const Vitals& witness = vitals_[machine];
      rate = std::min(rate, witness.suspect_bytes_per_s());
      usual_rate = std::min(usual_rate, witness.witness_bytes_per_s());
      usual_capacity =
          std::min(usual_capacity, witness.witness_bytes_per_s() + witness.network_bytes_per_s());
    }
    // A lag that all machines have slows the witnesses as well.
    const float trip_s =
        std::max(kLongestSoundTripSeconds, kLagsPerTrip * (suspected.lag_s() - usual_lag_s_));
    const float least_rate = 2 * kTransferBytes / trip_s;
    if (rate == 0 || rate >= least_rate) return {};
    const float slowdown = usual_capacity / (rate + suspected.network_bytes_per_s());
    const bool stalls = usual_rate >= kTripsPerStall * rate;
    if (slowdown < (stalls ? kSlowdownOfStalling : kSlowdownForRemoval)) return {};
    return sickness(Sickness::LINK, slowdown, std::min(2 * least_rate, usual_rate / 2));
  }

  /// A machine may have more workers than a witness, or fewer. Neither is held against it.
  Sickness of_processor() const {
    const float rate = vitals_[suspect()].processor_rate();
    if (rate == 0) return {};
    float slowdown = INFINITY;
    for (const uint32_t witness : exam_.witnesses()) {
      const float size = std::min(1.0F, workers(suspect()) / workers(static_cast<int>(witness)));
      slowdown = std::min(slowdown, size * vitals_[witness].processor_rate() / rate);
    }
    if (slowdown < (stalls(suspect()) ? kSlowdownOfStalling : kSlowdownForRemoval)) return {};
    const float gain = std::max(slowdown / 2, std::sqrt(slowdown));
    return sickness(Sickness::PROCESSOR, slowdown, gain * rate / workers(suspect()));
  }

  std::span<const Vitals> vitals_;
  const Roster& roster_;
  const Exam& exam_;
  const DiskWork& writing_disk_;
  const float usual_call_share_ = usual([this](int machine) { return call_share(machine); });
  const float usual_sync_share_ = usual([this](int machine) { return sync_share(machine); });
  const float usual_lag_s_ = usual([this](int machine) { return vitals_[machine].lag_s(); });
  const DiskWork usual_disk_ = usual_disk();
};

uint32_t one_less(uint32_t count) { return std::max(count, 1U) - 1; }

/// One for each machine of the roster.
std::vector<Chart> charts_by_machine(const Verdict& last, const Roster& roster) {
  std::vector<Chart> charts(roster.machines());
  for (int machine = 0; machine < roster.machines(); ++machine) {
    const std::string& name = roster.machine_name(roster.members_on(machine).front().id);
    for (const Chart& chart : last.charts()) {
      if (chart.sickness().machine() == name) charts[machine] = chart;
    }
    charts[machine].mutable_sickness()->set_machine(name);
    charts[machine].clear_absence();
  }
  return charts;
}

/// A machine that loses packets may be dropped as silent and rejoin, again and again. It keeps its
/// strikes while it is away, for a while.
void keep_charts_of_absent(const Verdict& last, std::span<const Chart> present, Verdict& verdict) {
  for (Chart chart : last.charts()) {
    const bool is_present = std::ranges::any_of(present, [&](const Chart& other) {
      return other.sickness().machine() == chart.sickness().machine();
    });
    chart.set_absence(chart.absence() + 1);
    if (!is_present && chart.strikes() > 0 && chart.absence() <= kPeriodsOfRelief)
      *verdict.add_charts() = std::move(chart);
  }
}

/// Returns whether the period was a strike.
bool update(Chart& chart, int machine, const Evidence& evidence, uint32_t most_strikes) {
  if (evidence.is_spoiled_for(machine)) {
    chart.set_processor_rest(one_less(chart.processor_rest()));
    return false;
  }
  const Sickness found = evidence.finding(machine);
  const bool is_strike = found.part() != Sickness::NONE;
  if (is_strike) *chart.mutable_sickness() = found;
  chart.set_strikes(is_strike ? std::min(chart.strikes() + 1, most_strikes)
                              : one_less(chart.strikes()));
  chart.set_relief(chart.strikes() >= kStrikesForRelief ? kPeriodsOfRelief
                                                        : one_less(chart.relief()));
  chart.set_link_rest(evidence.has_timed_link(machine) ? kRestOfLink : one_less(chart.link_rest()));
  chart.set_processor_rest(evidence.has_timed_processor(machine)
                               ? (evidence.stalls(machine) ? kRestOfLink : kRestOfProcessor)
                               : one_less(chart.processor_rest()));
  return is_strike;
}

/// An exam is repeated while the machine has strikes from it. A disk's strikes need a sound link.
Exam tests_for(int machine, const Chart& chart, const Evidence& evidence) {
  const Sickness::Part part = chart.strikes() > 0 ? chart.sickness().part() : Sickness::NONE;
  Exam exam;
  exam.set_suspect(machine);
  const bool is_awaited = evidence.is_awaited(machine) && !evidence.was_paused(machine);
  exam.set_of_link(part == Sickness::LINK || part == Sickness::DISK ||
                   (chart.link_rest() == 0 && is_awaited));
  exam.set_of_processor(
      part == Sickness::PROCESSOR ||
      (chart.processor_rest() == 0 && chart.was_late() && evidence.is_late(machine)));
  return exam;
}

/// The job takes one exam at a time. The witnesses are the machines that are least suspect.
std::optional<Exam> next_exam(std::span<const Chart> charts, const Evidence& evidence) {
  std::vector<int> worst_first(charts.size());
  std::iota(worst_first.begin(), worst_first.end(), 0);
  std::ranges::stable_sort(worst_first, std::greater(), [&](int machine) {
    return std::pair(charts[machine].strikes(), evidence.call_share(machine));
  });
  for (const int machine : worst_first) {
    Exam exam = tests_for(machine, charts[machine], evidence);
    if (!exam.of_link() && !exam.of_processor()) continue;
    for (auto best = worst_first.rbegin(); exam.witnesses_size() < 2; ++best) {
      if (*best != machine) exam.add_witnesses(*best);
    }
    return exam;
  }
  return std::nullopt;
}

/// Relief does not shorten a refill, for which the next commit waits. So no relapse in one is mild.
bool is_mild(const Sickness& sickness, const Vitals& vitals) {
  if (vitals.has_been_out() && vitals.lacks_copies()) return false;
  return sickness.part() == Sickness::DISK && sickness.slowdown() < kSlowdownForRemoval;
}

bool is_blank(const Chart& chart) {
  return chart.strikes() + chart.relief() + chart.link_rest() + chart.processor_rest() == 0 &&
         !chart.was_late();
}

}  // namespace

void merge(Part& into, const Part& other) {
  std::map<uint32_t, Vitals> sums;
  for (const Part* part : {&std::as_const(into), &other}) {
    for (const Vitals& vitals : part->vitals()) add(sums[vitals.machine()], vitals);
  }
  into.clear_vitals();
  for (auto& [machine, vitals] : sums) *into.add_vitals() = std::move(vitals);
}

Verdict judge(const Verdict& last, std::span<const Vitals> vitals, const Roster& roster) {
  EA_CHECK(std::ssize(vitals) == roster.machines() && roster.machines() >= kFewestMachines);
  // Most machines set the standard.
  if (2 * std::ranges::count_if(vitals, &Vitals::was_paused) >= roster.machines()) {
    Verdict same = last;
    same.clear_removal();
    return same;
  }

  const Evidence evidence(vitals, roster, last);
  const auto lacking_copies = std::ranges::count_if(vitals, &Vitals::lacks_copies);
  const uint32_t enough_strikes =
      std::max(kStrikesForRemoval, vitals[0].unsaved_periods() / kUnsavedPeriodsPerStrike);
  std::vector<Chart> charts = charts_by_machine(last, roster);
  Verdict verdict;
  *verdict.mutable_writing_disk() = evidence.writing_disk();
  for (int machine = 0; machine < roster.machines(); ++machine) {
    Chart& chart = charts[machine];
    const bool is_strike = update(chart, machine, evidence, 2 * enough_strikes);
    // While another machine lacks a copy, this one may have the only one.
    const bool is_needed = lacking_copies > (vitals[machine].lacks_copies() ? 1 : 0);
    if (!is_strike || is_mild(chart.sickness(), vitals[machine]) ||
        chart.strikes() < std::max(kStrikesForRemoval, verdict.removal().strikes())) {
      continue;
    }
    // Behind a bad link, the commits that a drain needs may take minutes.
    const bool can_serve = chart.sickness().part() != Sickness::LINK;
    *verdict.mutable_removal() = chart;
    verdict.set_may_abort(!is_needed &&
                          chart.strikes() >= enough_strikes + (can_serve ? kPeriodsToDrain : 0));
  }
  if (std::optional<Exam> exam = next_exam(charts, evidence)) *verdict.mutable_exam() = *exam;
  for (int machine = 0; machine < roster.machines(); ++machine) {
    charts[machine].set_was_late(evidence.is_late(machine));
    if (!is_blank(charts[machine])) *verdict.add_charts() = charts[machine];
  }
  keep_charts_of_absent(last, charts, verdict);
  return verdict;
}

}  // namespace epocharray::health
