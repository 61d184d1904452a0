#include "sim/launchers/faults.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/record/quorum.h"
#include "sim/launchers/sim_hosts.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;

constexpr int kFaultsPerRun = 6;
/// For the job to be whole again after a fault.
constexpr Duration kTimeout = 90s;

/// Each fault begins with a whole job, and undoes its harm. The job must then become whole again
/// with no help but what the fault itself gives.
class Faults {
 public:
  Faults(World& world, bool verbose)
      : world_(world),
        random_(world.random()),
        hosts_(world, random_.pick({2, 3, 3, 3, 4, 4, 5, 5, 6, 8, 9, 12}), verbose) {
    options_.listed = machines_ = hosts_.names();
  }

  LaunchersOutcome run(std::string_view only) {
    if (!only.empty() && std::ranges::count(kKinds, only, &Kind::name) == 0) {
      return {.breach = "there is no such fault"};
    }
    LaunchersOutcome outcome;
    for (int count = 0; count <= kFaultsPerRun && hosts_.breach().empty();) {
      const Kind kind = count == 0 ? random_.pick(kStarts) : random_.pick(kKinds);
      if (count > 0 && !only.empty() && kind.name != only) continue;
      if (count > 0 && !only.empty() && machines_.size() < kind.fewest_machines) break;
      if (machines_.size() < kind.fewest_machines) continue;
      hosts_.log("fault", kind.name);
      (this->*kind.inflict)();
      become_whole();
      ++outcome.counts[kind.name];
      ++count;
      if (!hosts_.breach().empty())
        outcome.breach = fmt::format("{}: {}", kind.name, hosts_.breach());
    }
    outcome.counts["commits"] = hosts_.store(0).epoch + hosts_.store(1).epoch;
    return outcome;
  }

 private:
  // ---- How a store begins

  /// Nothing should wait for a timeout once all hosts are there.
  void start_with_late_hosts() {
    launch(machines_, random_.pick<Duration>({0s, 1s, 40s}));
    world_.run_for(8s);
    for (const std::string& host : machines_) {
      if (!hosts_.is_working(host)) hosts_.report(host + " is slow to start");
    }
  }

  void start_with_a_power_failure() {
    launch(machines_, 100ms);
    wait(5s);
    crash(machines_);
  }

  /// The learner's launcher has noted its id, but etcd has written nothing yet.
  void start_with_a_crash_of_a_new_learner() {
    const std::string host =
        machines_[random_.between(1, std::min<size_t>(machines_.size(), 5) - 1)];
    for (const std::string& each : machines_) hosts_.launch(each, options_);
    world_.run_until([&] { return folder(host).has_member; }, 10s);
    crash(random_.percent(50) ? machines_ : Names{host});
    launch(machines_, 0s);
    if (!world_.run_until([this] { return has_all_voters(); }, 9s))
      hosts_.report("the ledger is slow to grow");
  }

  /// Two losses at once are promised from the first commit on.
  void start_with_a_slow_learner_and_pause_two() {
    hosts_.at(machines_[4]).is_cut_from_etcd = true;
    world_.schedule(random_.between(0s, 8s), [this] { hosts_.heal_cuts(); });
    launch(machines_, 100ms);
    pause_two_voters_after_a_commit_of_five();
  }

  /// Two hosts may each hear most hosts, and not each other. Only one ledger may be used, and the
  /// hosts of the other are started again.
  void start_with_new_and_two_creators() {
    options_.may_be_new = true;
    hosts_.cut(machines_[0], machines_[1]);
    launch(machines_, 100ms);
    world_.run_for(random_.between(20s, 30s));
    hosts_.heal();
    world_.run_for(10s);
    options_.may_be_new = false;
    const bool is_tie = hosts_.store(0).epoch == 0;
    for (const std::string& host : machines_) {
      if (is_tie || !hosts_.is_working(host)) hosts_.crash(host);
    }
  }

  /// A store of two hosts has one voter, whose disk is put back. More hosts are then listed, with
  /// which it could commit. The second host, which remembers, is cut off or has run all along.
  void start_on_two_hosts_and_restore_the_voter() {
    options_.listed = {machines_[0], machines_[1]};
    launch(options_.listed, 100ms);
    if (random_.percent(80)) goes_on();
    const Folder snapshot = folder(machines_[0]);
    for (int commit = 0; commit < 3; ++commit) goes_on();
    hosts_.crash(machines_[0]);
    folder(machines_[0]) = snapshot;
    if (random_.percent(50)) hosts_.crash(machines_[1]);
    if (random_.percent(50)) isolate(machines_[1]);
    options_.listed = machines_;
    launch(machines_, 1s);
    wait(40s);
    hosts_.heal();
    wait(20s);
    // With several hosts empty, the job might have moved to those.
    if (snapshot.disk.store() == 0) rebuild_after_a_blackout();
  }

  /// The restored member's list has no other voter, and the others must not believe that.
  void start_on_two_hosts_grow_and_restore_the_first() {
    options_.listed = {machines_[0], machines_[1]};
    launch(options_.listed, 100ms);
    goes_on();
    const Folder snapshot = folder(machines_[0]);
    crash(machines_);
    options_.listed = machines_;
    become_whole();
    crash(machines_);
    folder(machines_[0]) = snapshot;
    for (const std::string& host : machines_) {
      hosts_.launch(host, options_);
      wait(4s);
    }
  }

  // ---- Faults that need nobody's help

  void crash_some() {
    crash(some(random_.between(1, machines_.size())));
    wait(20s);
  }

  void crash_one_for_long() {
    const Names two = some(2);
    hosts_.crash(two[0]);
    goes_on();
    hosts_.stop_launcher(two[1]);
    hosts_.launch(two[1], options_);
    goes_on();
    wait(30s);
  }

  void pause_some() {
    for (const std::string& host : some(random_.between(1, machines_.size()))) hosts_.pause(host);
    wait(30s);
  }

  void pause_briefly() {
    const Names before = sorted(voters());
    hosts_.pause(random_.pick(before));
    wait(Hosts::kFailureTimeout / 2);
    become_whole();
    if (sorted(voters()) != before) hosts_.report("a short pause has changed the members");
  }

  /// If a worker dies with it, the next commit comes one lease later, and must not count on it.
  void kill_a_follower() {
    const Names before = voters();
    const auto reported_healthy = [&] {
      return folder(before.front()).member.applied->status.healthy_voters;
    };
    hosts_.etcd().kill(before.back());
    if (!world_.run_until([&] { return reported_healthy() < std::ssize(before); },
                          Hosts::kFailureTimeout / 2))
      hosts_.report("a dead voter still counts after a lease");
  }

  /// The member finds the damage and exits. It must never answer from those files again.
  void damage_a_running_member() {
    const std::string host = random_.pick(voters());
    folder(host).member.is_damaged = true;
    hosts_.etcd().exit(*hosts_.etcd().member_on(host));
    const auto is_erased_or_answers = [&] {
      return !folder(host).member.is_damaged || hosts_.etcd().serving(host, host, 0) != nullptr;
    };
    world_.run_until(is_erased_or_answers, kTimeout);
    if (folder(host).member.is_damaged) hosts_.report("a member that crashed has kept its files");
  }

  /// Nothing shows the damage but the member's answers.
  void damage_a_member_unnoticed() {
    const std::string host = random_.pick(voters());
    folder(host).member.is_damaged = true;
    if (!world_.run_until([&] { return !folder(host).member.is_damaged; }, 30s))
      hosts_.report("a member that has lost revisions is not replaced");
  }

  /// With three voters only one is left that is sound. It must keep its files.
  void damage_the_leader_and_wipe_a_disk() {
    const Names before = voters();
    const uint64_t sound = folder(before[1]).member.id;
    MemberFiles& damaged = folder(before[0]).member;
    damaged.is_damaged = true;
    damaged.has_changed_record = random_.percent(50);
    wipe(before[2]);
    launch(machines_, 1s);
    const auto is_sound = [this](const std::string& host) {
      return !folder(host).member.is_damaged;
    };
    if (!world_.run_until([&] { return std::ranges::all_of(machines_, is_sound); }, kTimeout))
      hosts_.report("a damaged member is not replaced");
    if (folder(before[1]).member.id != sound) hosts_.report("a sound member was erased");
  }

  void change_a_members_record() {
    MemberFiles& damaged = folder(random_.pick(voters())).member;
    damaged.is_damaged = damaged.has_changed_record = true;
    if (!world_.run_until([&] { return !damaged.is_damaged; }, 30s))
      hosts_.report("a member with a changed record is not replaced");
  }

  void cut_one_off() {
    const std::string host = random_.pick(voters());
    random_.percent(50) ? isolate(host) : void(hosts_.at(host).is_cut_from_etcd = true);
    goes_on();
    wait(30s);
  }

  void storm() {
    for (int blow = 0; blow < 10; ++blow) {
      const Names two = some(2);
      switch (random_.below(6)) {
        case 0:
          hosts_.crash(two[0]);
          break;
        case 1:
          hosts_.pause(two[0]);
          break;
        case 2:
          hosts_.cut(two[0], two[1]);
          break;
        case 3:
          hosts_.etcd().kill(two[0]);
          break;
        case 4:
          hosts_.heal();
          break;
        default:
          launch(machines_, 0s);
      }
      wait(4s);
    }
  }

  void wipe_a_disk() {
    const std::string host = random_.pick(voters());
    if (random_.percent(30)) crash(machines_);
    wipe(host);
    wait(10s);
  }

  /// The next blow falls while the first host's new member is being made.
  void wipe_a_disk_twice() {
    const std::string host = random_.pick(voters());
    wipe(host);
    hosts_.launch(host, options_);
    world_.run_until([&] { return folder(host).member.id != 0; }, 30s);
    wait(300ms);
    wipe(host);
  }

  void restore_an_old_disk() {
    const std::string host = random_.pick(voters());
    const Folder snapshot = folder(host);
    if (random_.percent(50)) stop_and_start_again();
    become_whole();
    crash(random_.percent(30) ? machines_ : Names{host});
    folder(host) = snapshot;
  }

  /// Some members miss commits, and one forgets them. Together they are a majority, and must not go
  /// on without the members that remember, which are away, or whose hosts run another job.
  void lose_the_voters_that_remember() {
    Names remembering = shuffled(voters());
    const std::string forgetful = remembering.back();
    const Names lagging(remembering.begin(),
                        remembering.begin() + (std::ssize(remembering) - 1) / 2);
    remembering = Names(remembering.begin() + std::ssize(lagging), remembering.end() - 1);
    if (random_.percent(50)) hosts_.stop_launcher(forgetful);
    const Folder snapshot = random_.percent(80) ? folder(forgetful) : Folder();
    become_whole();
    for (const std::string& host : lagging) isolate(host);
    // Otherwise spare hosts would be given members, and would remember the commits too.
    for (const std::string& host : machines_)
      hosts_.at(host).is_cut_from_etcd = !folder(host).has_member;
    goes_on();
    world_.run_for(1s);
    hosts_.crash(forgetful);
    folder(forgetful) = snapshot;
    for (const std::string& host : remembering)
      random_.percent(50) ? hosts_.pause(host) : hosts_.crash(host);
    const Names taken = random_.percent(30) ? remembering : Names();
    launch_another_job(taken, forgetful);
    if (random_.percent(50)) crash(lagging);
    hosts_.heal_cuts();
    launch(lagging, 0s);
    hosts_.launch(forgetful, options_);
    wait(30s);
    crash(taken);
  }

  /// The copy has run for longer. Its epochs must not make the ledger pass for an old one.
  void bring_a_voter_back_with_a_copy_of_the_store() {
    const Names members = shuffled(voters());
    hosts_.crash(members[0]);
    const Folder own = folder(members[0]);
    wire::DiskSummary& disk = folder(members[0]).disk;
    wire::Incarnation& copy = *disk.mutable_ledger()->mutable_incarnation();
    copy.set_id(random_.bits());
    copy.set_number(copy.number() + 1);
    disk.mutable_committed()->mutable_commit()->set_incarnation(copy.id());
    disk.mutable_committed()->mutable_commit()->set_epoch(store().epoch + 1000);
    hosts_.cut(members[0], members[1]);
    hosts_.launch(members[0], options_);
    wait(10s);
    hosts_.crash(members[0]);
    folder(members[0]) = own;
  }

  /// Its hosts find this job's launcher on a host that they list, and must not join its ledger.
  void overlap_with_another_job() {
    const Names three = some(3), taken(three.begin() + 1, three.end());
    launch_another_job(taken, three[0]);
    wait(30s);
    crash(taken);
  }

  /// Each loss follows the first commit after the last.
  void lose_machines_for_good() {
    const size_t left = random_.between(3, machines_.size() - 1);
    for (bool is_first = true; machines_.size() > left && !voters().empty(); is_first = false) {
      const bool may_wait = !is_first || machines_.size() < 5;
      const uint64_t waits = store().waits;
      const Names victims = voters();
      const uint64_t term = folder(victims.front()).member.term;
      lose(random_.percent(50) ? victims.front() : random_.pick(victims));
      goes_on();
      // To the root, two elections look like two lost leaders, after which a commit must wait.
      const bool took_two_elections = std::ranges::any_of(
          victims, [&](const std::string& host) { return folder(host).member.term > term + 1; });
      if (!may_wait && !took_two_elections && store().waits != waits)
        hosts_.report("a first loss has made a commit wait");
    }
  }

  /// The second leader goes before its controller can report the loss of the first. The next commit
  /// must wait all the same until the ledger can survive a third loss.
  void lose_three_leaders() {
    lose(voters().front());
    world_.run_until([this] { return !voters().empty(); }, kTimeout);
    lose(voters().front());
    goes_on();
    if (!voters().empty()) lose(voters().front());
  }

  /// The same, but the first two hosts stay in the job, so only the terms tell of those losses.
  void cut_two_leaders_off_and_lose_a_third() {
    for (int count = 0; count < 2; ++count) {
      hosts_.at(voters().front()).is_cut_from_etcd = true;
      world_.run_until([this] { return !voters().empty(); }, kTimeout);
    }
    goes_on();
    if (!voters().empty()) lose(voters().front());
    goes_on();
  }

  /// The paused voter is being replaced when another is lost. Once it wakes there is a quorum.
  void pause_a_voter_and_lose_another() {
    const Names victims = shuffled(voters());
    for (const std::string& host : machines_)
      hosts_.at(host).is_cut_from_etcd = !folder(host).has_member;
    hosts_.pause(victims[0]);
    wait(victims.size() <= 4 ? 20s : 5s);
    lose(victims[1]);
  }

  Names lose_all_but_four() {
    const Names four = some(4);
    for (const std::string& host : shuffled(machines_)) {
      if (std::ranges::count(four, host) != 0) continue;
      lose(host);
      goes_on();
    }
    return four;
  }

  /// The first of the four has missed commits. After a reboot, it must not stand in for another.
  void go_from_four_voters_to_three() {
    const Names four = lose_all_but_four();
    become_whole();
    const Folder snapshot = folder(four[1]);
    hosts_.crash(four[0]);
    goes_on();
    crash(four);
    folder(four[1]) = snapshot;
    launch({four[0], four[1], four[2]}, 1s);
    wait(30s);
  }

  /// As a pause and a loss, with three voters and a spare, which may or may not get its member
  /// going.
  void pause_one_of_three_voters_and_lose_another() {
    const Names four = lose_all_but_four();
    hosts_.crash(four[0]);
    goes_on();
    world_.run_until([this] { return voters().size() == 3; }, kTimeout);
    hosts_.pause(four[1]);
    hosts_.at(four[0]).is_cut_from_etcd = random_.percent(50);
    hosts_.launch(four[0], options_);
    wait(30s);
    lose(four[2]);
  }

  /// The second loss comes about when the controller turns to removing the first voter.
  void lose_a_voter_as_another_is_removed() {
    const Names five = shuffled(voters());
    lose(five[0]);
    world_.run_for(3 * Hosts::kFailureTimeout);
    wait(1500ms);
    lose(five[1]);
    goes_on();
    lose(five[2]);
  }

  /// The job recovers before the controller, whose launcher is slow, has noticed the losses.
  void lose_two_voters_unnoticed_and_then_another() {
    const Names victims = voters();
    hosts_.at(victims[0]).extra_poll_time = 3s;
    world_.run_for(5s);
    lose(victims[1]);
    lose(victims[2]);
    goes_on();
    lose(victims[3]);
    hosts_.at(victims[0]).extra_poll_time = {};
  }

  /// The host that returns has lost its vote. It must have one again before it takes part in a
  /// commit.
  void pause_two_voters_as_a_host_returns() {
    const std::string host = random_.pick(voters());
    random_.percent(50) ? hosts_.pause(host) : wipe(host);
    world_.run_for(30s);
    hosts_.heal();
    hosts_.launch(host, options_);
    pause_two_voters_after_a_commit_of_five();
  }

  void pause_two_voters_after_a_commit_of_five() {
    const Duration since = world_.now();
    world_.run_until([&] { return store().commit_began > since && store().machines >= 5; },
                     kTimeout);
    const Names victims = shuffled(voters());
    for (size_t i = 0; i < 2 && i < victims.size(); ++i) hosts_.pause(victims[i]);
    goes_on();
  }

  /// With five voters the second blow may fall at any step of replacing the first.
  void go_on_with_a_voter_paused_and_another_lost() {
    const Names victims = shuffled(voters());
    hosts_.pause(victims[0]);
    wait(12s);
    lose(victims[1]);
    goes_on();
  }

  void stop_and_start_again() {
    for (const std::string& host : shuffled(machines_)) {
      hosts_.end_job(host);
      hosts_.stop_launcher(host);
      if (random_.percent(50)) hosts_.launch(host, options_);
      wait(500ms);
    }
  }

  /// With four voters or more the hosts may also have been rebooted.
  void start_again_without_a_voter() {
    const Names before = voters();
    Names others = machines_;
    std::erase(others, random_.pick(before));
    for (const std::string& host : machines_) {
      before.size() >= 4 ? hosts_.crash(host) : hosts_.stop_launcher(host);
    }
    launch(others, 1s);
    goes_on();
  }

  void reboot_with_a_voter_cut_off() {
    const std::string host = random_.pick(voters());
    crash(machines_);
    hosts_.at(host).is_cut_from_etcd = true;
    launch(machines_, 1s);
    goes_on();
  }

  void reboot_with_a_voter_cut_off_and_a_spare_down() {
    Names back = some(machines_.size() - 1);
    crash(machines_);
    hosts_.at(random_.pick(back)).is_cut_from_etcd = true;
    launch(back, 1s);
    goes_on();
  }

  /// The snapshot lacks little more than the last commit, which only a bare quorum has recorded.
  /// Another of that quorum is late.
  void reboot_with_a_young_snapshot_and_a_late_host() {
    std::map<std::string, Folder> before;
    for (const std::string& host : machines_) before[host] = folder(host);
    goes_on();
    crash(machines_);
    Names quorum = shuffled(machines_);
    std::erase_if(quorum, [&](const std::string& host) {
      return folder(host).disk.committed().commit().epoch() < store().epoch;
    });
    folder(quorum.at(0)) = random_.percent(80) ? before[quorum[0]] : Folder();
    hosts_.at(random_.pick(machines_)).is_cut_from_etcd = random_.percent(50);
    Names early = machines_;
    std::erase(early, quorum.at(1));
    launch(early, 0s);
    world_.run_for(40s);
  }

  /// One host starts the next job, on the other store, before the others hear that this one is
  /// over.
  void run_another_job() {
    const Names order = shuffled(machines_);
    options_.store = 1 - options_.store;
    options_.listed = machines_;
    // The other store may have had its members on machines that are gone by now.
    if (store().epoch != 0 && machines_ != hosts_.names()) {
      // For a store at rest they were all lost between two commits, and only one loss is promised.
      if (machines_.size() + 1 < hosts_.names().size())
        hosts_.give_up_commit_unknown_to(machines_, options_.store);
      return rebuild_after_a_blackout();
    }
    hosts_.stop_launcher(order[0]);
    hosts_.launch(order[0], options_);
    wait(800ms);
    for (size_t i = 1; i < order.size(); ++i) hosts_.end_job(order[i]);
    for (size_t i = 1; i < order.size(); ++i) {
      wait(3s);
      hosts_.stop_launcher(order[i]);
      hosts_.launch(order[i], options_);
    }
  }

  /// Most hosts have their disks unmounted, and the others are late.
  void start_with_most_folders_empty() {
    crash(machines_);
    std::map<std::string, Folder> unmounted;
    for (const std::string& host : some(machines_.size() / 2 + 1)) {
      unmounted[host] = std::exchange(folder(host), {});
      hosts_.launch(host, options_);
    }
    world_.run_for(60s);
    crash(machines_);
    for (const auto& [host, real] : unmounted) folder(host) = real;
  }

  /// The launchers live on, and open the store again by themselves.
  void kill_most_members() {
    const Names victims = shuffled(voters());
    const size_t ledgers = store().ledgers.size();
    for (size_t i = 0; i <= victims.size() / 2; ++i) hosts_.etcd().kill(victims[i]);
    if (machines_.size() >= 3 && random_.percent(50)) hosts_.pause(random_.pick(machines_));
    world_.run_for(1s);
    goes_on();
    if (store().ledgers.size() == ledgers) hosts_.report("a member has come back without its log");
  }

  /// Hosts fail while they offer, promise and make the ledger, again and again.
  void interrupt_openings() {
    for (int tries = 0; tries < 6; ++tries) {
      for (const std::string& host : some(random_.between(1, machines_.size())))
        random_.percent(50) ? hosts_.crash(host) : hosts_.stop_launcher(host);
      if (random_.percent(50)) hosts_.heal();
      if (random_.percent(40)) isolate(random_.pick(machines_));
      launch(machines_, 0s);
      wait(random_.pick<Duration>({100ms, 500ms, 8s, 20s}));
    }
  }

  /// The job goes on without one host. Another is then put back, and has forgotten that.
  void restore_a_disk_beside_a_host_that_was_left_out() {
    const Names order = shuffled(machines_);
    const Folder snapshot = folder(order[1]);
    isolate(order[0]);
    for (size_t i = 1; i < order.size(); ++i) hosts_.stop_launcher(order[i]);
    launch(machines_, 0s);
    goes_on();
    hosts_.crash(order[1]);
    folder(order[1]) = snapshot;
    hosts_.heal();
    for (size_t i = 2; i < order.size(); ++i) isolate(order[i]);
    hosts_.launch(order[1], options_);
    world_.run_for(40s);
  }

  /// The hosts get racks, even or not, with a new start. Any one is then lost with its disks: from
  /// a job at rest, whose ledger must last if it could be spread, or at any moment of a later
  /// start.
  void lose_a_rack() {
    const bool is_uneven = random_.percent(40);
    for (size_t i = 0; i < machines_.size(); ++i) {
      const size_t rack = !is_uneven ? 3 * i / machines_.size()
                          : i < 3    ? i
                                     : random_.pick({0, 0, 0, 1, 3});
      hosts_.at(machines_[i]).rack = fmt::format("rack{}", rack);
    }
    restart_and_become_whole();
    const bool can_be_spread = room_for_spread_voters() >= kMostVoters;
    Names victims = machines_;
    const std::string rack = hosts_.at(random_.pick(machines_)).rack;
    const auto is_in_rack = [&](const std::string& host) { return hosts_.at(host).rack == rack; };
    std::erase_if(victims, std::not_fn(is_in_rack));
    if (can_be_spread && 2 * std::ranges::count_if(voters(), is_in_rack) > kMostVoters)
      hosts_.report("one rack has most of the voters");

    const bool is_starting = random_.percent(50);
    if (is_starting) {
      for (const std::string& host : machines_) hosts_.stop_launcher(host);
      launch(machines_, 0s);
      wait(random_.pick<Duration>({200ms, 2s}));
    }
    const size_t ledgers = store().ledgers.size();
    for (const std::string& host : victims) wipe(host);
    goes_on();
    if (can_be_spread && !is_starting && store().ledgers.size() != ledgers)
      hosts_.report("the ledger was lost with a rack");
    become_whole();
    for (const std::string& host : machines_) hosts_.at(host).rack.clear();
    restart_and_become_whole();
  }

  int room_for_spread_voters() {
    std::map<std::string, int> in_rack;
    int room = 0;
    for (const std::string& host : machines_) room += ++in_rack[hosts_.at(host).rack] <= 2;
    return room;
  }

  void restart_and_become_whole() {
    for (const std::string& host : machines_) hosts_.stop_launcher(host);
    become_whole();
  }

  // ---- Faults with the operator's help

  /// Up to all but two hosts give up their members, as for a drain, while another may be restarted.
  void drain_members() {
    Names leavers = some(random_.between(2, machines_.size() - 1));
    const std::string stayer = leavers.back();
    leavers.pop_back();
    const size_t ledgers = store().ledgers.size();
    for (const std::string& host : leavers) hosts_.try_to_leave(host);
    wait(2s);
    if (machines_.size() - leavers.size() > 2 && random_.percent(50)) {
      hosts_.crash(stayer);
      wait(5s);
      hosts_.launch(stayer, options_);
    }
    for (const std::string& host : leavers) {
      const bool may_leave = world_.run_until([&] { return hosts_.try_to_leave(host); }, kTimeout);
      if (!may_leave || std::ranges::count(voters(), host) != 0)
        hosts_.report(host + " keeps its vote, though it is leaving");
      hosts_.stop_launcher(host);
    }
    world_.run_for(5s);
    if (voters().empty() || store().ledgers.size() != ledgers)
      hosts_.report("the ledger has not outlived a drain");
  }

  /// Between the tries the hosts may be started without the option.
  void interrupt_a_rebuilding() {
    for (int tries = 0; tries < 3; ++tries) {
      crash(machines_);
      // These give up the old ledger, but never get to join the new one.
      for (const std::string& host : some(random_.below(machines_.size())))
        hosts_.at(host).is_cut_from_etcd = true;
      launch_to_rebuild();
      wait(random_.pick<Duration>({200ms, 3s}));
      crash(some(random_.between(1, machines_.size())));
      wait(1s);
      crash(machines_);
      hosts_.heal();
      if (random_.percent(50)) continue;
      launch(machines_, 1s);
      world_.run_for(20s);
    }
    rebuild_after_a_blackout();
  }

  /// Only two hosts get to join the new ledger. The others, among them most of the old voters, are
  /// then started on their own, and must not go on with the old one.
  void split_the_hosts_after_half_a_rebuilding() {
    const Names rest(machines_.begin() + 2, machines_.end());
    for (const std::string& host : machines_) hosts_.stop_launcher(host);
    for (const std::string& host : rest) hosts_.at(host).is_cut_from_etcd = true;
    launch_to_rebuild();
    world_.run_for(3s);
    for (const std::string& host : machines_) hosts_.stop_launcher(host);
    hosts_.heal_cuts();
    for (const std::string& host : rest) {
      hosts_.cut(machines_[0], host);
      hosts_.cut(machines_[1], host);
    }
    launch(machines_, 1s);
    world_.run_for(60s);
  }

  void rebuild_after_a_blackout() {
    crash(machines_);
    launch_to_rebuild();
  }

  void launch_to_rebuild() {
    options_.listed = machines_;
    options_.rebuild = true;
    launch(machines_, 100ms);
    options_.rebuild = false;
  }

  // ---- Means

  const Hosts::Store& store() const { return hosts_.store(options_.store); }
  Folder& folder(const std::string& host) { return hosts_.at(host).folders.at(options_.store); }
  Names voters() { return hosts_.voters(options_.store); }
  void wait(Duration at_most) { world_.run_for(random_.between(0s, at_most)); }

  static Names sorted(Names names) {
    std::ranges::sort(names);
    return names;
  }
  Names shuffled(Names names) {
    for (size_t i = names.size(); i > 1; --i) std::swap(names[i - 1], names[random_.below(i)]);
    return names;
  }
  Names some(size_t count) {
    Names names = shuffled(machines_);
    names.resize(count);
    return names;
  }

  void launch(const Names& names, Duration spread) {
    for (const std::string& host : shuffled(names)) {
      hosts_.launch(host, options_);
      wait(spread / names.size());
    }
  }
  /// On the other store. It lists one more host, on which it does not get to run.
  void launch_another_job(const Names& names, const std::string& also_listed) {
    crash(names);
    LaunchOptions other{.listed = names, .store = 1 - options_.store};
    other.listed.push_back(also_listed);
    for (const std::string& host : names) hosts_.launch(host, other);
  }
  void crash(const Names& names) {
    for (const std::string& host : names) hosts_.crash(host);
  }
  void wipe(const std::string& host) {
    hosts_.crash(host);
    folder(host) = {};
  }
  void lose(const std::string& host) {
    wipe(host);
    std::erase(machines_, host);
  }
  void isolate(const std::string& host) {
    for (const std::string& other : machines_) hosts_.cut(host, other);
  }

  void goes_on() {
    const Duration since = world_.now();
    const auto has_committed = [&] { return store().commit_began > since; };
    if (world_.run_until(has_committed, kTimeout)) return;
    if (!list_added_hosts_if_asked() || !world_.run_until(has_committed, kTimeout))
      hosts_.report(fmt::format("the job does not go on [{}]", store().obstacle));
  }

  /// A launcher that has run since the list had two hosts may open the store with that list. The
  /// job then waits for the second of those, and asks to be started with the longer list.
  bool list_added_hosts_if_asked() {
    Names running = machines_;
    std::erase_if(running, [this](const std::string& host) {
      return !hosts_.is_working(host) || hosts_.at(host).is_paused;
    });
    const auto has_shorter_list = [this](const std::string& host) {
      return hosts_.at(host).listed.size() < options_.listed.size();
    };
    if (!store().obstacle.starts_with(kTooFewListedHosts) ||
        std::ranges::none_of(running, has_shorter_list))
      return false;
    for (const std::string& host : running) hosts_.stop_launcher(host);
    launch(running, 1s);
    return true;
  }

  /// The ledger has as many healthy voters as the machines allow, and no others.
  bool has_all_voters() {
    const size_t wanted = machines_.size() < 3 ? 1 : std::min<size_t>(machines_.size(), 5);
    const size_t healthy = hosts_.healthy_voters(options_.store);
    return healthy >= wanted && healthy == voters().size();
  }

  /// The other machine of each two-machine commit or opening that the host has a part in. It leaves
  /// out those that some disk shows to be over.
  Names partners_of(const std::string& host) {
    const auto age_of = [this](const std::string& each) {
      const wire::DiskSummary& disk = folder(each).disk;
      return std::pair(disk.ledger().incarnation().number(), disk.committed().commit().epoch());
    };
    const auto newest = age_of(std::ranges::max(machines_, {}, age_of));
    Names partners;
    const wire::LedgerCopy& copy = folder(host).disk.ledger();
    for (const auto* machines : {&copy.machines(), &copy.commit_machines()}) {
      if (machines->size() != 2 || age_of(host) < newest) continue;
      for (const wire::Machine& machine : *machines) partners.push_back(machine.name());
    }
    for (const Proposal& promise : folder(host).record.promises) {
      if (promise.witnesses.size() != 2 || promise.number <= newest.first) continue;
      for (const auto& [witness, rack] : promise.witnesses) partners.push_back(witness);
    }
    std::erase(partners, host);
    return partners;
  }

  /// Whether the host may be the only one left of such a pair, and may have been put back.
  bool is_lone_and_unmarked(const std::string& host) {
    const auto is_empty = [this](const std::string& each) {
      return folder(each).disk.store() == 0;
    };
    return !hosts_.is_marked(host) && std::ranges::any_of(partners_of(host), is_empty);
  }

  /// A job of two machines may have moved to any listed host, with a disk that has forgotten that.
  /// So an opening may then need the operator's word: if one of the two is empty and the other
  /// unmarked, or if listed hosts are lost for good. To strike those off the list is not enough.
  void vouch_for_a_job_of_two_if_needed() {
    const auto is_of_two = [this](const std::string& host) { return !partners_of(host).empty(); };
    const auto is_lone = std::bind_front(&Faults::is_lone_and_unmarked, this);
    if (std::ranges::none_of(machines_, is_of_two)) return;
    if (machines_ == hosts_.names() && std::ranges::none_of(machines_, is_lone)) return;
    const Duration since = world_.now();
    const auto has_committed = [&] { return store().commit_began > since; };
    if (world_.run_until(has_committed, kTimeout / 2)) return;
    if (std::ranges::any_of(machines_, is_lone) && asks_to_rebuild())
      return rebuild_after_a_blackout();
    if (machines_ == hosts_.names()) return;
    const bool has_added_host = std::ranges::any_of(machines_, [this](const std::string& host) {
      return !store().listed_hosts.contains(host);
    });
    // An added host replaces one of a commit's two machines only at the operator's word.
    if (has_added_host && store().machines == 2 && asks_to_rebuild())
      return rebuild_after_a_blackout();
    for (const std::string& host : machines_) hosts_.stop_launcher(host);
    options_.listed = machines_;
    launch(machines_, 1s);
    if (world_.run_until(has_committed, kTimeout / 2)) return;
    if (!is_only_waiting_for_lost_hosts())
      return hosts_.report("the store stays shut, but not for the hosts that were struck off");
    rebuild_after_a_blackout();
  }

  /// Whether the job advises --rebuild-ledger, although it waits for no host that is there.
  bool asks_to_rebuild() {
    const auto misses_only_disks = [this](const std::string& host) {
      return hosts_.at(host).misses_disks && hosts_.at(host).awaited.empty();
    };
    return std::ranges::any_of(machines_, misses_only_disks) || is_only_waiting_for_lost_hosts() ||
           store().obstacle.find("--rebuild-ledger") != std::string::npos;
  }

  bool is_only_waiting_for_lost_hosts() {
    return std::ranges::any_of(machines_, [this](const std::string& host) {
      const std::string& awaited = hosts_.at(host).awaited;
      return !awaited.empty() && std::ranges::none_of(machines_, [&](const std::string& other) {
        return (" " + awaited + ",").find(" " + other + ",") != std::string::npos;
      });
    });
  }

  /// Until every machine works, and the ledger has all its voters.
  void become_whole() {
    hosts_.heal();
    launch(machines_, 1s);
    vouch_for_a_job_of_two_if_needed();
    const auto is_whole = [&] {
      return has_all_voters() && std::ranges::all_of(machines_, [this](const std::string& host) {
               return hosts_.is_working(host);
             });
    };
    for (const Duration limit = world_.now() + kTimeout; world_.now() < limit;) {
      goes_on();
      // Long enough for every launcher to hear of the last change.
      world_.run_for(1s);
      if (!is_whole()) continue;
      world_.run_for(1s);
      if (is_whole()) return;
    }
    hosts_.report("the job does not become whole");
  }

  struct Kind {
    const char* name;
    void (Faults::*inflict)();
    size_t fewest_machines;
  };
#define EA_FAULT(name, fewest_machines) \
  Kind { #name, &Faults::name, fewest_machines }
  static constexpr std::array kStarts = {
      EA_FAULT(start_with_late_hosts, 2),
      EA_FAULT(start_with_a_power_failure, 2),
      EA_FAULT(start_with_a_crash_of_a_new_learner, 3),
      EA_FAULT(start_with_a_slow_learner_and_pause_two, 5),
      EA_FAULT(start_with_new_and_two_creators, 3),
      EA_FAULT(start_on_two_hosts_and_restore_the_voter, 3),
      EA_FAULT(start_on_two_hosts_grow_and_restore_the_first, 3)};
  static constexpr std::array kKinds = {EA_FAULT(crash_some, 2),
                                        EA_FAULT(crash_one_for_long, 3),
                                        EA_FAULT(pause_some, 2),
                                        EA_FAULT(pause_briefly, 2),
                                        EA_FAULT(kill_a_follower, 3),
                                        EA_FAULT(damage_a_running_member, 3),
                                        EA_FAULT(damage_a_member_unnoticed, 3),
                                        EA_FAULT(damage_the_leader_and_wipe_a_disk, 3),
                                        EA_FAULT(change_a_members_record, 2),
                                        EA_FAULT(cut_one_off, 3),
                                        EA_FAULT(storm, 2),
                                        EA_FAULT(wipe_a_disk, 3),
                                        EA_FAULT(wipe_a_disk_twice, 3),
                                        EA_FAULT(restore_an_old_disk, 3),
                                        EA_FAULT(lose_the_voters_that_remember, 3),
                                        EA_FAULT(lose_machines_for_good, 4),
                                        EA_FAULT(lose_three_leaders, 6),
                                        EA_FAULT(cut_two_leaders_off_and_lose_a_third, 8),
                                        EA_FAULT(pause_a_voter_and_lose_another, 4),
                                        EA_FAULT(pause_one_of_three_voters_and_lose_another, 4),
                                        EA_FAULT(go_from_four_voters_to_three, 4),
                                        EA_FAULT(pause_two_voters_as_a_host_returns, 5),
                                        EA_FAULT(lose_a_voter_as_another_is_removed, 6),
                                        EA_FAULT(lose_two_voters_unnoticed_and_then_another, 6),
                                        EA_FAULT(go_on_with_a_voter_paused_and_another_lost, 5),
                                        EA_FAULT(stop_and_start_again, 2),
                                        EA_FAULT(start_again_without_a_voter, 3),
                                        EA_FAULT(reboot_with_a_voter_cut_off, 4),
                                        EA_FAULT(reboot_with_a_voter_cut_off_and_a_spare_down, 6),
                                        EA_FAULT(reboot_with_a_young_snapshot_and_a_late_host, 2),
                                        EA_FAULT(bring_a_voter_back_with_a_copy_of_the_store, 3),
                                        EA_FAULT(run_another_job, 2),
                                        EA_FAULT(overlap_with_another_job, 4),
                                        EA_FAULT(start_with_most_folders_empty, 3),
                                        EA_FAULT(kill_most_members, 2),
                                        EA_FAULT(lose_a_rack, 3),
                                        EA_FAULT(interrupt_openings, 2),
                                        EA_FAULT(drain_members, 3),
                                        EA_FAULT(restore_a_disk_beside_a_host_that_was_left_out, 3),
                                        EA_FAULT(split_the_hosts_after_half_a_rebuilding, 5),
                                        EA_FAULT(interrupt_a_rebuilding, 2)};
#undef EA_FAULT

  World& world_;
  Random& random_;
  Hosts hosts_;
  /// Those that have not been lost for good.
  Names machines_;
  LaunchOptions options_;
};

}  // namespace

LaunchersOutcome simulate_launchers(uint64_t seed, bool verbose, std::string_view only) {
  World world(seed);
  return Faults(world, verbose).run(only);
}

}  // namespace epocharray::sim
