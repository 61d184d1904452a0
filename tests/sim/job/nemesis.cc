#include "sim/job/nemesis.h"

#include <algorithm>

#include <fmt/format.h>

namespace epocharray::sim {

using namespace std::chrono_literals;

namespace {
bool is_rack_loss(const FaultKind& kind) { return std::string_view(kind.name) == "rack_lost"; }
}  // namespace

Nemesis::Nemesis(Cluster& cluster)
    : cluster_(cluster),
      random_(cluster.world.random()),
      severity_(cluster.scenario.severity),
      timeout_(cluster.scenario.failure_timeout),
      faults_(cluster),
      moments_(cluster),
      left_(cluster.scenario.faults),
      rotting_(random_.pick(cluster.machines)) {
  // A run that leaves out most kinds repeats the others, which is how crash loops and cuts that
  // outlast several generations come about.
  for (const Kind& kind : all_fault_kinds()) {
    const bool is_the_point = kind.of == (severity_ == Severity::slowness ? Kind::slowness
                                          : severity_ == Severity::rot    ? Kind::rot
                                                                          : Kind::loss);
    if (kinds_.empty() || is_the_point ||
        (severity_ != Severity::slowness && random_.percent(40))) {
      kinds_.push_back(kind);
    }
  }
  // Among so many kinds, a job that has racks would seldom lose one.
  const auto rack_lost = std::ranges::find_if(kinds_, is_rack_loss);
  if (!cluster.scenario.racks.empty() && rack_lost != kinds_.end())
    kinds_.resize(kinds_.size() * 4 / 3, Kind(*rack_lost));
  // This fault matters most before the first generation, where `aim` would seldom put it.
  const auto late_starters = std::ranges::find_if(
      kinds_, [](const Kind& kind) { return std::string_view(kind.name) == "late_starters"; });
  if (late_starters != kinds_.end() && left_ > 1 && random_.percent(25)) {
    inflict(*late_starters, any_machine());
  } else {
    aim();
  }
}

void Nemesis::aim() {
  if (cluster_.job_has_ended()) left_ = std::min<uint64_t>(left_, 1);
  if (left_ == 0) return;
  const auto strike_once = [this, aim = ++aims_](Machine& involved) {
    if (aim != aims_) return;
    ++aims_;
    moments_.cancel();
    strike(involved);
  };
  const Moment moment = draw_moment();
  moments_.at(moment, draw_skip(moment), [=, this](Machine& involved) {
    ++cluster_.report.counts[fmt::format("fault.at_{}", name_of(moment))];
    if (random_.percent(50)) return strike_once(involved);
    cluster_.world.schedule(random_.latency(2 * cluster_.scenario.network_latency),
                            [strike_once, &involved] { strike_once(involved); });
  });
  // The moment may never come. And some faults should fall into the waits, and into the start.
  const Duration timeout = moment == Moment::end ? 50 * timeout_
                           : random_.percent(5)  ? 20ms
                                                 : random_.pick({1, 4, 4}) * timeout_;
  cluster_.world.schedule(random_.between(0s, timeout), [=, this] { strike_once(any_machine()); });
}

Moment Nemesis::draw_moment() {
  using enum Moment;
  if (left_ == 1 && random_.percent(10)) return end;
  if (recovery_is_due_ && random_.percent(75)) {
    return random_.pick({view_change_start, view_change_finish, view_change_finish, block_report,
                         block_report, snapshot, repair, repair, prepare});
  }
  return random_.pick(
      {ping, claim, recall, write, fetch, drain, prepare, prepare, commit, confirm});
}

/// Few enough that the job seldom ends first.
uint64_t Nemesis::draw_skip(Moment moment) {
  if (moment == Moment::write || moment == Moment::fetch) return random_.below(60);
  if (moment == Moment::drain || moment == Moment::prepare || moment == Moment::block_report ||
      moment == Moment::confirm) {
    return random_.below(cluster_.nodes.size());
  }
  return moment == Moment::end ? 0 : random_.pick({0, 0, 1});
}

void Nemesis::strike(Machine& involved) {
  const Kind* kind = nullptr;
  Machine* victim = nullptr;
  do {
    kind = &random_.pick(kinds_);
    victim = involved.is_gone || random_.percent(40) ? &any_machine() : &involved;
    if (kind->of == Kind::rot && severity_ == Severity::rot) victim = &rotting_;
  } while (!is_allowed(*kind, *victim));

  if (left_ == 1 && cluster_.scenario.last_fault_stays && can_lose(*victim)) {
    std::vector<Kind> lasting = all_fault_kinds();
    std::erase_if(lasting, [](const Kind& candidate) { return !candidate.may_stay; });
    kind = &kinds_.emplace_back(random_.pick(lasting));
    victim->is_crippled = true;
    ++cluster_.report.counts["fault.that_stays"];
  }
  inflict(*kind, *victim);
}

void Nemesis::inflict(const Kind& kind, Machine& victim) {
  const Blow blow{cluster_,
                  faults_,
                  random_,
                  victim,
                  *random_.pick(victim.nodes),
                  any_machine(),
                  victim.is_crippled ? kForEver : draw_duration(kind)};
  cluster_.log("fault", fmt::format("{} at {} (other: m{}) for {:.3f} s", kind.name, blow.node.name,
                                    static_cast<int>(blow.other.id),
                                    std::chrono::duration<double>(blow.duration).count()));
  ++cluster_.report.counts[fmt::format("fault.{}", kind.name)];
  for (const Machine& machine : cluster_.machines) {
    const bool shares_rack = !victim.rack.empty() && machine.rack == victim.rack;
    if (&machine != &victim && !(shares_rack && is_rack_loss(kind))) continue;
    struck_.insert(machine.id);
    time_struck_[machine.id] += blow.duration;
  }
  has_struck_widely_ |= kind.of == Kind::joint_outage || kind.of == Kind::ledger_loss;
  inflicted_rot_ |= kind.of == Kind::rot;
  note_losses(kind.of == Kind::loss ? 1 : kind.machines_lost);
  kind.strike(blow);
  faults_.back_up(any_machine());

  --left_;
  // Two pauses back to back would be one that is no longer short.
  const bool must_wait = severity_ == Severity::slowness || random_.percent(25);
  recovery_is_due_ = !must_wait && kind.of != Kind::slowness;
  const Duration wait = blow.duration + (severity_ == Severity::slowness ? timeout_ / 2 : 0s);
  cluster_.world.schedule(must_wait ? wait : 0s, [this] { aim(); });
}

bool Nemesis::is_allowed(const Kind& kind, const Machine& victim) const {
  if (kind.of == Kind::ledger_loss) return may_lose_ledger(kind, victim);
  if (severity_ == Severity::disaster) return true;
  if (kind.of == Kind::rot) return severity_ == Severity::rot;
  if (kind.of != Kind::loss) return true;
  if (severity_ == Severity::rot && &victim != &rotting_) return false;
  if (faults_.is_reopening()) return false;
  return is_fully_copied();
}

/// The disks alone can stand in for the ledger if at most one machine has been lost since a sync
/// last returned with all copies in place.
bool Nemesis::may_lose_ledger(const Kind& kind, const Machine& victim) const {
  if (severity_ == Severity::disaster || faults_.is_reopening() || cluster_.job_has_ended() ||
      !cluster_.oracle.has_any_program_run()) {
    return false;
  }
  if (kind.machines_lost == 0) return recent_losses() <= 1;
  if (severity_ == Severity::rot && (&victim != &rotting_ || kind.machines_lost > 1)) return false;
  return recent_losses() == 0 && is_fully_copied() &&
         cluster_.oracle.last_seen_commit().copies == 2;
}

bool Nemesis::do_disks_suffice() const {
  return severity_ != Severity::disaster && cluster_.oracle.has_any_program_run() &&
         recent_losses() <= 1;
}

bool Nemesis::do_disks_suffice_without_any_one() const {
  return severity_ != Severity::rot && recent_losses() == 0 && is_fully_copied() &&
         cluster_.oracle.last_seen_commit().copies == 2;
}

int Nemesis::recent_losses() const {
  const bool are_mended =
      !last_loss_ || cluster_.oracle.last_seen_commit().stamp.generation > *last_loss_;
  return are_mended ? 0 : recent_losses_;
}

void Nemesis::note_losses(int machines) {
  if (machines == 0) return;
  recent_losses_ = recent_losses() + machines;
  last_loss_ = Generation{cluster_.oracle.ledger().generation()};
}

/// A commit between two reopenings makes no room for a loss: the second leaves out another machine.
bool Nemesis::can_lose(const Machine& machine) const {
  return is_fully_copied() && !faults_.is_reopening_twice() && cluster_.can_do_without(machine);
}

bool Nemesis::is_fully_copied() const {
  // A swap that was sent before the last loss may land after it, so only a later generation counts.
  const Commit& commit = cluster_.oracle.last_commit();
  return cluster_.oracle.ledger().copies() == 2 && commit.copies == 2 &&
         (!last_loss_ || commit.stamp.generation > *last_loss_);
}

Machine& Nemesis::any_machine() {
  for (;;) {
    if (Machine& machine = random_.pick(cluster_.machines); !machine.is_gone) return machine;
  }
}

Duration Nemesis::draw_duration(const Kind& kind) {
  const Duration longest =
      kind.of == Kind::slowness
          ? timeout_ * 9 / 10
          : random_.pick<Duration>({20ms, timeout_, 4 * timeout_, 7 * timeout_});
  return random_.between(longest / 4, longest);
}

bool Nemesis::explains(const Error& error) const {
  for (const Machine& machine : cluster_.machines) {
    const std::string words = fmt::format("machine m{} is sick", static_cast<int>(machine.id));
    if (std::string_view(error.what()).find(words) == std::string_view::npos) continue;
    // Slowness may end in an abort only if several faults together outlast the failure timeout.
    return struck_.contains(machine.id) &&
           (severity_ > Severity::slowness || time_struck_.at(machine.id) > timeout_);
  }
  if (severity_ <= Severity::slowness || struck_.empty()) return false;
  switch (error.kind()) {
    case ErrorKind::epoch_aborted:
    case ErrorKind::fenced:
      return explains_abort(error.what());
    case ErrorKind::out_of_disk:
      return inflicted("full_disk");
    case ErrorKind::data_unavailable:
      return has_struck_widely_ || inflicted_rot_ || struck_.size() > 1 ||
             cluster_.scenario.machines.size() < 3;
    default:
      return false;
  }
}

/// A retry would hide a deadlock or a broken invariant that ends in an abort, so the cause counts.
bool Nemesis::explains_abort(std::string_view cause) const {
  const auto says = [&](std::string_view words) { return cause.find(words) != cause.npos; };
  if (says("malformed") || says("the job is over")) return false;
  if (says("answered no request"))
    return inflicted("slow_disk") || inflicted("sick_disk") || inflicted("narrow_link");
  if (says("could not read back")) {
    return inflicted_rot_ || inflicted("unreadable_disk") || damaged_live_file();
  }
  if (!says(", says ") || has_struck_widely_) return true;
  return std::ranges::any_of(struck_, [&](MachineId machine) {
    return says(fmt::format(" m{}/", static_cast<int>(machine)));
  });
}

bool Nemesis::damaged_live_file() const {
  return inflicted("live_file_truncated") || inflicted("live_file_punched") ||
         inflicted("live_file_overwritten");
}

bool Nemesis::inflicted(const std::string& kind) const {
  return cluster_.report.counts.contains("fault." + kind);
}

}  // namespace epocharray::sim
