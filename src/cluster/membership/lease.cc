#include "cluster/membership/lease.h"

#include <fmt/format.h>

#include "cluster/membership/timeouts.h"

namespace epocharray {
namespace {
constexpr int kRenewalsPerLease = 10;
constexpr int kTimeoutsForRoot = 4;
/// The least time between two machines' pings of the ledger, so that its load has a bound.
constexpr Duration kGapBetweenPings = std::chrono::milliseconds(4);
constexpr int kPingsPerRead = 256;
constexpr Duration kQuietWait = std::chrono::seconds(5);

double seconds_in(Duration time) { return std::chrono::duration<double>(time).count(); }
}  // namespace

Lease::Lease(Context& context, LedgerClient& ledger, Peers& peers, Abort abort,
             std::function<void()> renewed, std::function<void()> ledger_read)
    : context_(context),
      ledger_(ledger),
      peers_(peers),
      abort_(std::move(abort)),
      renewed_(std::move(renewed)),
      ledger_read_(std::move(ledger_read)),
      length_(std::chrono::milliseconds(ledger.record().lease_ms())),
      first_epoch_(peers.stamp().epoch),
      scope_([this](const std::exception_ptr& error) { abort_(cause_of(error)); }) {
  const wire::LedgerRecord& record = ledger.record();
  if (needs_quorums(record)) own_quorums_.emplace(machines_of_members(record));
  if (!record.commit_machines().empty()) first_quorums_.emplace(record.commit_machines());
  choose_other_machines();
}

void Lease::choose_other_machines() {
  const Roster& roster = peers_.roster();
  const int own = roster.member(peers_.self()).machine;
  std::vector<WorkerId> next;
  for (const int machine : roster.machines_to_ask(own))
    next.push_back(roster.members_on(machine).front().id);
  std::ranges::stable_partition(next, [&](WorkerId worker) {
    return !first_quorums_ || first_quorums_->contains(roster.machine_name(worker));
  });
  MachineNames machines{roster.machine_name(peers_.self())};
  for (const WorkerId worker : next) {
    other_machines_.push_back({worker});
    if (is_quorum(machines)) break;
    machines.insert(roster.machine_name(worker));
  }
}

/// Workers that answer have been running since they caught up, so their machines count as marked.
bool Lease::is_quorum(const MachineNames& machines) const {
  const auto holds_in = [&](const std::optional<Quorums>& quorums) {
    return !quorums || quorums->is_quorum(machines, machines);
  };
  return machines.size() > 1 && holds_in(own_quorums_) &&
         (peers_.stamp().epoch > first_epoch_ || holds_in(first_quorums_));
}

void Lease::start(Time confirmed) {
  ledger_asked_at_ = ledger_reached_at_ = confirmed;
  extend(confirmed, lengths_.from_ledger());
  const std::optional<WorkerId> parent = peers_.roster().parent(peers_.self());
  scope_.spawn(parent ? renew_from_parent(*parent) : lengths_.adapt());
  scope_.spawn(renew_from_ledger(!parent));
  scope_.spawn(limit_lapses());
  if (watches_reach_of_ledger()) scope_.spawn(watch_reach_of_ledger());
}

/// A grant may lie in the socket of a stopped process, so it counts from when it was asked for.
void Lease::extend(Time asked, Duration granted) {
  const Time until = asked + std::chrono::duration_cast<Duration>(granted * (1 - kClockDrift));
  EA_CHECK(until <= context_.loop.now() + length_);  // A commit waits no longer for it to end.
  if (until <= until_) return;
  until_ = until;
  if (until > context_.loop.now()) lapse_ = {};
  renewed_();
}

void Lease::extend_from_ledger() {
  const Duration length = lengths_.from_ledger();
  if (other_machines_.empty()) return extend(ledger_asked_at_, length);
  std::vector<OtherMachine> latest_first = other_machines_;
  std::ranges::sort(latest_first, std::greater(), &OtherMachine::heard_as_of);
  MachineNames heard{peers_.roster().machine_name(peers_.self())};
  for (const OtherMachine& other : latest_first) {
    if (!other.heard_as_of) return;
    heard.insert(peers_.roster().machine_name(other.worker));
    if (is_quorum(heard)) return extend(std::min(ledger_asked_at_, *other.heard_as_of), length);
  }
}

Task<> Lease::hear_from_a_quorum() {
  TaskGroup pings(context_.loop);
  MachineNames asked{peers_.roster().machine_name(peers_.self())};
  for (size_t index = 0; index < other_machines_.size() && !is_quorum(asked); ++index) {
    pings.spawn(ping_other_machine(index));
    asked.insert(peers_.roster().machine_name(other_machines_[index].worker));
  }
  co_await pings.wait();
}

Task<> Lease::ping_other_machine(size_t index) {
  wire::Request request;
  request.mutable_ping();
  const Time asked = context_.loop.now();
  other_machines_[index].is_asked = true;
  co_await peers_.call(other_machines_[index].worker, std::move(request));
  other_machines_[index].is_asked = false;
  std::optional<Time>& heard_as_of = other_machines_[index].heard_as_of;
  heard_as_of = std::max(heard_as_of.value_or(asked), asked);
  extend_from_ledger();
}

/// Whether the job could do without a machine that has trouble with the ledger. One that is a
/// folder is the same for all.
bool Lease::can_spare_machine() const {
  return peers_.roster().machines() >= kMachinesToSpareOne &&
         context_.settings.ledger_folder.empty();
}

/// The root writes to the ledger in every sync anyway.
bool Lease::watches_reach_of_ledger() const {
  const Roster& roster = peers_.roster();
  return roster.place_on_machine(peers_.self()) == 0 && roster.parent(peers_.self()) &&
         can_spare_machine();
}

Duration Lease::ping_period() const {
  return std::max(length_ / kRenewalsPerLease, kGapBetweenPings * peers_.roster().machines());
}

/// A read settles what a ping leaves in doubt, since it tries all of the ledger's members. A rare
/// one also finds members that answer pings but serve no reads. The machines take turns.
Task<> Lease::watch_reach_of_ledger() {
  const Roster& roster = peers_.roster();
  const int machine = roster.member(peers_.self()).machine;
  co_await sleep(context_.loop, ping_period() * machine / roster.machines());
  bool reached = true;
  for (int turn = machine % kPingsPerRead;; turn = (turn + 1) % kPingsPerRead) {
    const bool ping_will_do = reached && turn != 0;
    reached = false;
    if (ping_will_do) reached = co_await ledger_.ping();
    if (!reached) reached = co_await ledger_.try_refresh();
    if (reached) ledger_reached_at_ = context_.loop.now();
    co_await sleep(context_.loop, ping_period());
  }
}

Task<> Lease::check_reach_of_ledger() {
  if (!watches_reach_of_ledger()) co_return;
  std::optional<Time> failing_since;
  while (context_.loop.now() - ledger_reached_at_ > 2 * ping_period()) {
    const Time asked = context_.loop.now();
    const bool reached = co_await ledger_.try_refresh();
    if (reached) {
      ledger_reached_at_ = context_.loop.now();
      co_return;
    }
    if (has_failed_for_long(asked, failing_since)) throw EpochAborted(describe_trouble());
    co_await sleep(context_.loop, length_ / kRenewalsPerLease);
  }
}

/// The ledger's own cluster may be holding an election, which is no reason to abort at once.
bool Lease::has_failed_for_long(Time asked, std::optional<Time>& failing_since) const {
  if (!failing_since) failing_since = context_.loop.now();
  return asked - *failing_since >= context_.settings.failure_timeout;
}

std::string Lease::describe_trouble() const {
  return context_.settings.name + " can't reach the ledger: " + ledger_.trouble();
}

void Lease::answer_ping(Incoming ping) {
  if (ping.request().ping().wants_long_lease()) lengths_.ask_for_long();
  wire::Reply reply;
  reply.set_lease_ns(std::max(until_ - context_.loop.now(), Duration::zero()).count());
  ping.reply(std::move(reply));
}

Task<> Lease::renew_from_parent(WorkerId parent) {
  for (;;) {
    co_await sleep(context_.loop, lengths_.present() / kRenewalsPerLease);
    wire::Request request;
    request.mutable_ping()->set_wants_long_lease(lengths_.take_request());
    const Time asked = context_.loop.now();
    parent_asked_at_ = asked;
    const Answer answer = co_await peers_.call(parent, std::move(request));
    parent_asked_at_.reset();
    const Duration granted(std::min<uint64_t>(answer.head.lease_ns(), length_.count()));
    lengths_.note_grant_of_parent(granted);
    extend(asked, granted);
  }
}

/// Whether this worker should read the ledger itself, because its parent is silent. A parent that
/// answers, but has no lease to give, is left to renew its own. Otherwise, if the ledger were a
/// little slow for the root, every worker would ask it, and it would become slower still.
bool Lease::is_let_down_by_parent() const {
  const Time now = context_.loop.now();
  const Duration period = lengths_.present() / kRenewalsPerLease;
  if (!parent_asked_at_) return false;
  // A view change is now to be expected, and its announcement may not get through.
  if (now - *parent_asked_at_ >= lengths_.present()) return true;
  // Ask early enough that this worker's children get their renewals in time.
  return until_ - now < 3 * period && now - *parent_asked_at_ >= period;
}

Task<> Lease::renew_from_ledger(bool is_root) {
  std::optional<Time> failing_since;
  for (;;) {
    co_await sleep(context_.loop, lengths_.present() / kRenewalsPerLease);
    const Time asked = context_.loop.now();
    if (!is_root && !is_let_down_by_parent()) {
      failing_since.reset();
      continue;
    }
    for (size_t index = 0; index < other_machines_.size(); ++index) {
      if (!other_machines_[index].is_asked) scope_.spawn(ping_other_machine(index));
    }
    const bool reached = co_await ledger_.try_refresh();
    if (!reached) {
      if (!has_failed_for_long(asked, failing_since) || asked < until_) continue;
      abort_({ErrorKind::epoch_aborted, describe_trouble()});
    } else if (!is_running(ledger_.record(), peers_.stamp().generation)) {
      abort_({ErrorKind::epoch_aborted, kGenerationEnded});
    } else {
      failing_since.reset();
      ledger_asked_at_ = asked;
      ledger_delay_ = context_.loop.now() - asked;
      extend_from_ledger();
      if (ledger_.record().liveness_probe() != 0 && !is_answering_)
        scope_.spawn(answer_liveness_probe());
      ledger_read_();
    }
  }
}

/// Renewals that never fail may still all come too late, and nothing else would end the generation
/// then. It counts in steps, so that a pause of this process is not held against the ledger.
Task<> Lease::limit_lapses() {
  // Silence would have ended the generation within the first of these.
  const Duration limit =
      silence_timeout(ledger_.record(), context_.settings) + context_.settings.unavailable_timeout;
  const bool speaks_for_machine = peers_.roster().place_on_machine(peers_.self()) == 0;
  const Duration step = length_ / 2;
  while (lapse_ < limit) {
    co_await sleep(context_.loop, step);
    if (context_.loop.now() < until_) continue;
    const Duration before = std::exchange(lapse_, lapse_ + step);
    if (speaks_for_machine && before <= kQuietWait && kQuietWait < lapse_) {
      context_.log(LogLevel::warning, describe_lapse() + ". Waiting for one");
    }
  }
  const Time asked = context_.loop.now();
  const bool reached = co_await ledger_.try_refresh();
  ledger_delay_ = reached ? context_.loop.now() - asked : Duration::zero();
  const std::string lapse = describe_lapse();
  if (!is_ledger_slow()) {
    // If the ledger is slow for the root, that needs longer to find out, and should speak first.
    co_await sleep(context_.loop, kTimeoutsForRoot * context_.settings.failure_timeout);
  } else if (can_spare_machine()) {
    // It may be slow from here alone. So this worker stays out, as if it were cut off.
    ledger_.refuse_answers_slower_than(length_ / 2, lapse);
  } else {
    co_return abort_({ErrorKind::data_unavailable, lapse});
  }
  abort_({ErrorKind::epoch_aborted, lapse, WorkerId::none, Cause::Origin::worker});
}

std::string Lease::describe_lapse() const {
  const std::string why =
      is_ledger_slow()
          ? fmt::format("the ledger takes {:.1f} s to answer", seconds_in(ledger_delay_))
          : "the ledger, or the workers that pass its answer on, are too slow";
  return fmt::format("worker {} has had no lease for {:.0f} s: one lasts {:.1f} s, and {}",
                     context_.settings.name, seconds_in(lapse_), seconds_in(length_), why);
}

Task<> Lease::answer_liveness_probe() {
  const LedgerClient::Change answer = [this](wire::LedgerRecord& record) {
    if (!is_running(record, peers_.stamp().generation) || record.liveness_probe() == 0)
      return false;
    record.clear_liveness_probe();
    return true;
  };
  is_answering_ = true;
  co_await ledger_.update(answer);
  is_answering_ = false;
}

}  // namespace epocharray
