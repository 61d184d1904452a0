// Which job a worker belongs to, while hosts are silent. The oracle checks that each phase is
// committed once, by workers of one command.
#include <gmock/gmock.h>

#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::Property;

const std::vector<Body> kPhases{create_and_fill, computing_for(1s), rewrite, computing_for(60s),
                                read_all};

/// The machine loses its power, and gets a new launcher in the same folder.
void bring_back(Script& script, size_t number, Start start, uint64_t command = 1) {
  Machine& machine = script.machine(number);
  script.faults.cut_power(machine, 1s);
  machine.launch ^= 1 + script.cluster.world.random().below(UINT32_MAX);
  machine.start = start;
  machine.command = command;
}

auto was_said(const char* text) { return Contains(Property(&Error::what, HasSubstr(text))); }

TEST(Runs, HostsThatComeBackBesidePausedOnesGoOnWithThem) {
  for (const Start start : {Start::plain, Start::resume}) {
    for (const size_t crashed : {1, 2}) {
      with_many_seeds({1, 1, 1}, [=](const Scenario& scenario) {
        Script script(scenario, kPhases);
        script.run_to_epoch(1);
        for (size_t number = 0; number < 3; ++number) {
          if (number < crashed) {
            bring_back(script, number, start);
          } else {
            script.faults.pause(script.machine(number).nodes, 20 * script.timeout());
          }
        }
        const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
        script.cluster.world.run_for(20 * script.timeout());
        script.run_until([&] {
          return ledger.commit_epoch() >= 3 && ledger.state() == wire::LedgerRecord::RUNNING &&
                 ledger.members_size() == 3;
        });
        return script.finish();
      });
    }
  }
}

TEST(Runs, HostsThatAllComeBackAreToldOfTheUnfinishedRunAndCanResumeIt) {
  with_many_seeds({2, 2, 2}, [](const Scenario& scenario) {
    Script script(scenario, kPhases);
    script.run_to_epoch(2);
    for (size_t number = 0; number < 3; ++number) bring_back(script, number, Start::plain);
    script.run_until([&] { return script.was_told(ErrorKind::usage); });
    EXPECT_THAT(script.errors, was_said("an unfinished run of this command"));
    for (size_t number = 0; number < 3; ++number) bring_back(script, number, Start::resume);
    script.run_to_epoch(4);
    return script.finish();
  });
}

TEST(Runs, AHostWithAnotherCommandIsRefusedWhileTheJobGoesOn) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, kPhases);
    script.run_to_epoch(1);
    bring_back(script, scenario.seed % 3, Start::plain, /*command=*/2);
    script.run_until([&] { return script.was_told(ErrorKind::usage); });
    EXPECT_THAT(script.errors, was_said("another job is running on this store: `command 1`"));
    return script.finish();
  });
}

TEST(Runs, AHostWithAnotherVariableIsRefusedWhileTheJobGoesOn) {
  for (const Start start : {Start::plain, Start::resume, Start::resume_changed}) {
    with_many_seeds({1, 1, 1}, [=](const Scenario& scenario) {
      Script script(scenario, kPhases);
      script.run_to_epoch(1);
      bring_back(script, scenario.seed % 3, start);
      script.machine(scenario.seed % 3).variable = 2;
      script.run_until([&] { return script.was_told(ErrorKind::usage); });
      EXPECT_THAT(script.errors, was_said("--may-differ 'STEP'"));
      return script.finish();
    });
  }
}

TEST(Runs, HostsThatWereCutShortAfterTheLastBarrierDoNotRunTheProgramAgain) {
  with_many_seeds({2, 2, 2}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, read_all});
    script.run_until([&] { return script.cluster.is_finished(); });
    for (size_t number = 0; number < 3; ++number) {
      Machine& machine = script.machine(number);
      machine.earlier_launches = {{machine.launch, Fate::cut_short}};
      for (Node* node : machine.nodes) node->has_finished = false;
      bring_back(script, number, Start::plain);
    }
    script.run_until([&] { return script.was_told(ErrorKind::usage); });
    EXPECT_THAT(script.errors, was_said("no host is here on which it succeeded"));
    return script.cluster.report.counts;
  });
}

TEST(Runs, WorkersThatSleepBeforeTheFirstCommitStartAgainIfLateHostsHaveGoneOn) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {computing_for(1s), create_and_fill, computing_for(60s), read_all});
    const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
    script.run_until([&] { return ledger.members_size() == 3; });
    for (size_t number = 0; number < 3; ++number) {
      script.faults.pause(script.machine(number).nodes, 40 * script.timeout());
    }
    for (int late = 0; late < 2; ++late) script.cluster.add_machine(1);
    script.run_until([&] { return ledger.members_size() == 5; });
    auto counts = script.finish();
    EXPECT_EQ(counts["sim.outdated_workers"], 3);
    return counts;
  });
}

TEST(Runs, AJobThatCannotCommitGivesWayToTheSilentOneThatItDisplaced) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, kPhases);
    script.run_to_epoch(1);
    for (const size_t number : {1, 2}) {
      script.faults.pause(script.machine(number).nodes, 20 * script.timeout());
    }
    bring_back(script, 0, Start::plain, /*command=*/2);
    script.run_until([&] { return script.cluster.oracle.ledger().has_displaced(); });
    script.run_to_epoch(4);
    return script.finish();
  });
}

// Each dead worker used to put off the first look of those that come after it in the order.
TEST(Runs, TheDeadWorkersOfALargeFirstHostDoNotHoldUpTheOthers) {
  Script script({.seed = 1, .machines = {100, 1, 1}}, {do_nothing, computing_for(5s), do_nothing});
  script.run_to_epoch(1);
  for (Node* node : script.machine(0).nodes) script.faults.crash(*node, 100 * script.timeout());
  const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
  script.run_until([&] { return ledger.state() == wire::LedgerRecord::OPEN; });
  script.cluster.world.run_for(script.timeout() * 3 / 2);
  EXPECT_EQ(ledger.members_size(), 2);
}

}  // namespace
}  // namespace epocharray::sim
