#include "cluster/membership/machine_watch.h"

#include <fmt/format.h>

namespace epocharray {
namespace {

constexpr int kWatchers = 3;
constexpr int kTicksPerTimeout = 50;
/// To wait costs a little at each real loss, and a false alarm costs the unsaved work and two view
/// changes. So the wait is a tenth of that work, and this for each machine: a large job also has
/// more machines that may pause (journal/starved-machines.md).
constexpr int kUnsavedTimeOverWait = 10;
constexpr Duration kWaitPerMachine = std::chrono::milliseconds(8);

}  // namespace

MachineWatch::MachineWatch(Context& context, Network& network, Peers& peers, Patience& patience,
                           std::function<bool()> can_spare_machine, Abort abort)
    : context_(context),
      network_(network),
      peers_(peers),
      patience_(patience),
      can_spare_machine_(std::move(can_spare_machine)),
      abort_(std::move(abort)),
      scope_([this](const std::exception_ptr& error) { abort_(cause_of(error)); }) {}

int MachineWatch::watchers_per_machine() const {
  return std::min(kWatchers, peers_.roster().machines() - 1);
}

WorkerId MachineWatch::worker_in_turn(int machine, int turn) const {
  const std::span<const Roster::Member> workers = peers_.roster().members_on(machine);
  return workers[turn % workers.size()].id;
}

/// The watchers are far apart in the list of machines, since neighbours often share a switch.
WorkerId MachineWatch::watcher_of(int machine, int turn) const {
  const int machines = peers_.roster().machines();
  const int distance = 1 + turn * (machines - 1) / watchers_per_machine();
  return worker_in_turn((machine + distance) % machines, turn);
}

void MachineWatch::start() {
  const int machines = peers_.roster().machines();
  if (machines < kMachinesToSpareOne) return;
  for (int machine = 0; machine < machines; ++machine) {
    for (int turn = 0; turn < watchers_per_machine(); ++turn) {
      if (watcher_of(machine, turn) == peers_.self())
        watched_.push_back({machine, worker_in_turn(machine, turn)});
    }
  }
  if (!watched_.empty()) scope_.spawn(keep_watch());
}

Duration MachineWatch::limit_for(const Watched& watched) const {
  const Duration unsaved = context_.loop.now() - epoch_began_ - watched.silence;
  return std::max(patience_.limit(),
                  unsaved / kUnsavedTimeOverWait + peers_.roster().machines() * kWaitPerMachine);
}

/// On this host, the kernel says nothing of a pretend machine.
bool MachineWatch::has_kernel_answered(const Watched& watched) const {
  const Roster& roster = peers_.roster();
  if (roster.same_host(peers_.self(), watched.worker)) return false;
  const std::vector<Flow> flows = network_.flows();
  const auto flow = std::ranges::find_if(flows, [&](const Flow& each) {
    return each.traffic_class == TrafficClass::control &&
           each.address == roster.member(watched.worker).address;
  });
  return flow != flows.end() && flow->acknowledged_bytes == flow->sent_bytes;
}

Task<> MachineWatch::keep_watch() {
  const Duration tick = Duration(context_.settings.failure_timeout) / kTicksPerTimeout;
  for (;;) {
    for (Watched& watched : watched_) {
      if (!watched.is_asked) scope_.spawn(send_heartbeat(watched));
    }
    const Time due = context_.loop.now() + tick;
    co_await sleep(context_.loop, tick);
    patience_.note_delay(context_.loop.now() - due);
    if (std::exchange(epoch_, peers_.stamp().epoch) != peers_.stamp().epoch)
      epoch_began_ = context_.loop.now();
    for (Watched& watched : watched_) {
      if (!context_.settings.adapts_timeouts || !watched.is_asked || !watched.has_answered)
        continue;
      watched.silence += tick;
      if (has_kernel_answered(watched)) {
        watched.silence = {};
        scope_.spawn(knock(watched.worker));
      }
      // Asking before the limit opens the connections to the other watchers in good time.
      if (2 * watched.silence >= limit_for(watched) && !watched.is_confirming)
        scope_.spawn(confirm_and_accuse(watched));
    }
  }
}

/// A heartbeat is an empty probe, and bypasses Peers. So it ends no generation if it fails, or if
/// it hangs on a link that the job has no other use for.
Task<bool> MachineWatch::probe(WorkerId worker) {
  wire::Request request;
  request.mutable_probe();
  Future<Network::Outcome> future(context_.loop);
  const auto pending =
      network_.call(peers_.roster().member(worker).address, TrafficClass::control,
                    {.head = request.SerializeAsString()}, Buffer(), future.callback());
  const Network::Outcome outcome = co_await future.get();
  co_return outcome.error.empty();
}

/// Gives the worker's kernel something new to acknowledge.
Task<> MachineWatch::knock(WorkerId worker) { co_await probe(worker); }

Task<> MachineWatch::send_heartbeat(Watched& watched) {
  const Time asked = context_.loop.now();
  watched.is_asked = true;
  const bool has_answered = co_await probe(watched.worker);
  if (watched.has_answered) {
    patience_.note_delay(context_.loop.now() - asked);
    ++watched.answers;
    watched.time_of_answers += context_.loop.now() - asked;
  }
  watched.has_answered = has_answered;
  watched.is_asked = false;
  watched.silence = {};
}

std::map<int, Duration> MachineWatch::take_heartbeat_times() {
  std::map<int, Duration> times;
  for (Watched& watched : watched_) {
    if (const int answers = std::exchange(watched.answers, 0); answers > 0)
      times[watched.machine] = std::exchange(watched.time_of_answers, {}) / answers;
  }
  return times;
}

Task<> MachineWatch::confirm_and_accuse(Watched& watched) {
  // A machine that is known to be starved is more likely late than gone.
  if (!can_spare_machine_() || peers_.weight(watched.worker) < 2 * kSlowWeight) co_return;
  watched.is_confirming = true;
  int confirmations = 0;
  TaskGroup asking(context_.loop);
  for (int turn = 0; turn < watchers_per_machine(); ++turn) {
    const WorkerId watcher = watcher_of(watched.machine, turn);
    if (watcher != peers_.self()) asking.spawn(ask(watcher, watched.machine, confirmations));
  }
  co_await asking.wait();
  watched.is_confirming = false;
  if (confirmations + 1 < watchers_per_machine() || watched.silence < limit_for(watched)) co_return;

  context_.counters.add(Counter::early_suspicions);
  abort_({.message = fmt::format(
              "{} was silent for {:.1f} s, says {}, and its other watchers agree",
              peers_.roster().describe(watched.worker),
              std::chrono::duration<double>(watched.silence).count(), context_.settings.name),
          .suspected = watched.worker,
          .was_early = true});
}

Task<> MachineWatch::ask(WorkerId watcher, int machine, int& confirmations) {
  wire::Request request;
  request.mutable_confirm_silence()->set_machine(machine);
  const Answer answer = co_await peers_.call(watcher, std::move(request));
  if (answer.head.is_silent()) ++confirmations;
}

void MachineWatch::answer(Incoming confirm_silence) const {
  const auto machine = static_cast<int>(confirm_silence.request().confirm_silence().machine());
  const auto watched = std::ranges::find(watched_, machine, &Watched::machine);
  wire::Reply reply;
  reply.set_is_silent(watched != watched_.end() && watched->silence >= limit_for(*watched));
  confirm_silence.reply(std::move(reply));
}

}  // namespace epocharray
