#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "monitoring/display/views.h"
#include "monitoring/recorder/accounts.h"
#include "monitoring/recorder/recorder.h"

namespace epocharray::monitoring {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(History, GivesTheSlowestWaitsBeforeAndAfterEachAbort) {
  Status status;
  const auto add_waits = [&](int64_t unix_s, uint64_t count, double wait_s) {
    status.history.checkouts.add({unix_s, 4, count, {{CheckoutSlice::bin_of(wait_s), count}}});
  };
  add_waits(960, 100, 9);  // Too long before.
  add_waits(992, 990, 0.000256);
  add_waits(996, 10, 1);  // These are the slowest 1%.
  add_waits(1008, 100, 0.004096);
  status.history.add(Abort{1, 1000, "a phase", "a cause"});
  status.history.add(Abort{2, 2000, "a phase", "a cause"});
  const std::string line = to_line(status);
  EXPECT_THAT(line, testing::HasSubstr(R"(_after_ms":4.096,"p99_of_waits_before_ms":0.256)"));
  EXPECT_EQ(line.find("_after_ms"), line.rfind("_after_ms")) << "nobody waited around the second";
}

TEST(History, StaysSmallAndLosesNoTimeOverManyEpochsAndWorkers) {
  constexpr int kEpochs = 20'000;
  Status status;
  for (uint64_t epoch = 0; epoch < kEpochs; ++epoch) {
    const std::string name = "step " + std::to_string(epoch);
    History news;
    news.add(Account{name, 1, {epoch == 12'345 ? 1001.0 : 1.0}});
    news.add(Straggler{"worker " + std::to_string(epoch % 2 == 0 ? 0 : epoch % 1000), 1, 0.5});
    news.add(HotBlock{"block " + std::to_string(epoch), name, epoch % 7777});
    news.add(Abort{epoch, 0, name, "a cause"});
    status.history.add(news);
  }
  const History& history = status.history;
  EXPECT_LT(to_line(status).size(), 150'000);
  EXPECT_EQ(history.total().epochs, kEpochs);
  EXPECT_EQ(history.total().total_s(), kEpochs + 1000);
  Account timeline;
  for (const Account& span : history.timeline) timeline += span;
  EXPECT_EQ(timeline.total_s(), kEpochs + 1000);
  EXPECT_THAT(history.timeline, testing::Contains(testing::Field(&Account::phase, "step 12345")));
  EXPECT_EQ(history.stragglers.front().epochs, kEpochs / 2);
  EXPECT_EQ(history.hot_blocks.front().requests, 7776);
  EXPECT_EQ(history.aborts.size() + history.earlier_aborts, kEpochs);
}

TEST(History, CountsAnAbortOnceHoweverManyWorkersReportIt) {
  History history;
  for (const double lost_s : {0.0, 3.0, 2.0}) history.add(Abort{.generation = 4, .lost_s = lost_s});
  ASSERT_EQ(history.aborts.size(), 1);
  EXPECT_EQ(history.aborts[0].lost_s, 3);
}

TEST(CheckoutTimes, StayFewOverDaysAndKeepTheSlowest) {
  CheckoutTimes times;
  constexpr int64_t kSeconds = 200'000;
  const int quick = CheckoutSlice::bin_of(0.001), slow = CheckoutSlice::bin_of(3);
  for (int64_t second = 0; second < kSeconds; ++second) {
    times.add({.unix_s = second, .checkouts = 1000, .waits = {{quick, 20}, {slow, 1}}});
  }
  EXPECT_LE(times.slices.size(), CheckoutTimes::kMaxSlices);
  uint64_t total = 0;
  for (const CheckoutSlice& slice : times.slices) total += slice.checkouts;
  EXPECT_EQ(total, 1000U * kSeconds);
  const CheckoutSlice& slice = times.slices.front();
  EXPECT_EQ(slice.checkouts, 1000U * slice.seconds);
  EXPECT_EQ(slice.wait_s_exceeded_by(slice.checkouts / 2), 0);
  EXPECT_NEAR(slice.wait_s_exceeded_by(slice.checkouts / 100), 0.0011, 0.0001);
  EXPECT_NEAR(slice.wait_s_exceeded_by(0), 3.3, 0.3);
}

TEST(PhaseName, HasPartsOnlyIfItEndsInAFraction) {
  const PhaseName name("gravity 1 3/8");
  EXPECT_EQ(std::tie(name.whole, name.part, name.parts), std::tuple("gravity 1", 3U, 8U));
  for (const char* whole : {"", "3/8", "a 0/8", "a 9/8", "a 1/2b", "a 1/"}) {
    EXPECT_EQ(PhaseName(whole).whole, whole);
  }
}

wire::Account account_of(uint32_t worker, uint64_t working_us, uint64_t wait_us) {
  wire::Account account;
  account.set_workers(1);
  account.set_working_us(working_us);
  account.set_ready_us(working_us);
  account.set_slowest_ready_us(working_us);
  account.set_slowest(worker);
  account.set_reads_us(wait_us);
  return account;
}

TEST(Accounts, SplitAnEpochAsItsAverageWorkerSpentIt) {
  wire::Account all = account_of(1, 2'000'000, 1'000'000);
  add_account(all, account_of(2, 6'000'000, 0));
  EXPECT_EQ(all.slowest(), 2);
  EXPECT_THAT(split_time(all, 7).seconds, ElementsAre(3.5, 0.5, 0, 0, 2, 1, 0));
  EXPECT_EQ(split_time(all, 1).total_s(), 1);
}

/// Four machines with a worker each. All are ready after a second, but for what `change` does.
std::map<int, double> delays_after(const std::function<void(int, wire::Account&)>& change) {
  wire::LedgerRecord record;
  wire::Account all;
  for (int machine = 0; machine < 4; ++machine) {
    record.add_identities()->set_machine(std::to_string(machine));
    record.add_members()->set_worker(machine + 1);
    wire::Account account = account_of(machine + 1, 1'000'000, 0);
    change(machine, account);
    add_account(all, account);
  }
  return delays_by_machine(all, Roster(record));
}

TEST(Accounts, BlameTheMachineThatAnswersSlowlyAndNotTheWorkerThatWaitsForIt) {
  using namespace std::chrono_literals;
  const auto delays_s = delays_after([](int machine, wire::Account& account) {
    if (machine == 0) account = account_of(1, 1'400'000, 0);
    set_awaited(account, machine == 2 ? std::vector<Duration>{300ms, 300ms, 0ms, 300ms}
                                      : std::vector<Duration>{50ms, 50ms, 800ms, 50ms});
  });
  EXPECT_THAT(delays_s, ElementsAre(testing::Pair(2, 0.75)));
}

TEST(Accounts, BlameNobodyIfEachWaitsForItsNeighbour) {
  const auto delays_s = delays_after([](int machine, wire::Account& account) {
    std::vector<Duration> waits(4);
    waits[(machine + 1) % 4] = std::chrono::milliseconds(900);
    set_awaited(account, waits);
  });
  EXPECT_THAT(delays_s, testing::IsEmpty());
}

TEST(Accounts, BlameTheMachineThatPreparesSlowly) {
  const auto delays_s = delays_after([](int machine, wire::Account& account) {
    account.set_preparing_us(machine == 3 ? 2'000'000 : 0);
    account.set_slowest_preparing_us(account.preparing_us());
    account.set_slowest_to_prepare(machine + 1);
  });
  EXPECT_THAT(delays_s, ElementsAre(testing::Pair(3, 1.5)));
}

TEST(Accounts, OfAThousandBusyWorkersTakeUnder200Bytes) {
  constexpr uint64_t kHourUs = 3'600'000'000;
  wire::Account all;
  for (uint32_t worker = 1; worker <= 1000; ++worker) {
    wire::Account account = account_of(worker, kHourUs, kHourUs);
    for (const auto set :
         {&wire::Account::set_claims_us, &wire::Account::set_writes_us,
          &wire::Account::set_stealing_us, &wire::Account::set_hits, &wire::Account::set_misses,
          &wire::Account::set_disk_read_bytes, &wire::Account::set_disk_written_bytes,
          &wire::Account::set_fetched_bytes}) {
      (account.*set)(uint64_t{1} << 40);
    }
    wire::Account::HotBlock& hot = *account.add_hot_blocks();
    hot.set_block((uint64_t{1} << 40) + worker);
    hot.set_requests(worker);
    add_account(all, account);
  }
  EXPECT_LT(all.ByteSizeLong(), 200);
  EXPECT_EQ(all.hot_blocks(0).requests(), 1000);
}

Status status_of(std::initializer_list<Stage> stages) {
  Status status;
  for (const Stage stage : stages) {
    status.workers.push_back({.name = "w", .stage = stage, .generation = 1, .epoch = 9});
  }
  return status;
}

TEST(Summary, NamesTheMachineThatMostWorkersAwait) {
  using enum Stage;
  Status status = status_of({draining, draining, draining, computing});
  status.workers[0].awaited = {"node1", "disk", 30, 1};
  status.workers[1].awaited = {"node7", "link", 14, 1};
  status.workers[2].awaited = {"node7", "link", 2, 1};
  const Status parsed = parse_status(to_line(status)).value();
  EXPECT_THAT(status_text(parsed), testing::HasSubstr("awaits   the link to node7 (2 workers, 14"));
  EXPECT_THAT(status_text(parsed), testing::HasSubstr("the disk on node1 (1 worker, 30"));
}

TEST(Summary, OneHostShowsWhatAllOf400WaitForAndHowManyAreSlow) {
  Status status = status_of({Stage::drained});
  WorkerState& worker = status.workers[0];
  worker.awaited = {"node1", "disk", 2, 1};
  worker.awaited_by_job = {{"node7", "processor", 4, 399}};
  worker.total_waits = {{"node7", "processor", 12}};
  worker.sick_machines.assign(35, {"node7", "processor", 5});
  worker.sick_machines.resize(300, {"node9", "link", 5, SickMachine::State::recovered});
  const Status parsed = parse_status(to_line(status)).value();
  using testing::HasSubstr;
  EXPECT_THAT(status_text(parsed), HasSubstr("awaits   the processor on node7 (399 workers, 4"));
  EXPECT_THAT(status_text(parsed), HasSubstr("and 294 more, of which 29 still slow"));
  EXPECT_THAT(progress_line(parsed), HasSubstr("waiting for the processor on node7"));
  EXPECT_THAT(progress_line(parsed), HasSubstr("35 slow machines"));
  EXPECT_THAT(metrics_text(parsed),
              HasSubstr(R"(awaited_seconds_total{machine="node7",part="processor"} 12)"));
}

TEST(Summary, ASyncWaitsForThoseThatAreFurthestBehind) {
  using enum Stage;
  const auto waiting_for = [](const Status& status) { return Summary(status).waiting_for; };
  EXPECT_THAT(waiting_for(status_of({computing, computing})), IsEmpty());
  EXPECT_THAT(waiting_for(status_of({drained, computing, draining})), ElementsAre(1, 2));
  EXPECT_THAT(waiting_for(status_of({prepared, preparing, stopped})), ElementsAre(1));
  EXPECT_THAT(waiting_for(status_of({prepared, prepared})), IsEmpty());

  Status paused = status_of({drained, drained, computing});
  paused.workers[1].silent_s = 4;
  paused.workers[2].epoch = 8;  // Only late with its update.
  EXPECT_THAT(waiting_for(paused), ElementsAre(1));
  paused.workers[0].stage = computing;  // On a block of the silent one's, perhaps.
  EXPECT_THAT(waiting_for(paused), ElementsAre(1));
}

TEST(Summary, ARecoveryCountsThoseWhoAreInIt) {
  const Summary summary(status_of({Stage::computing, Stage::recovering, Stage::recovering}));
  EXPECT_EQ(summary.state, "recovering");
  EXPECT_EQ(summary.workers_seen, 3);
}

TEST(Summary, HasOneCopyUnlessAllRepairsAreKnownToBeOver) {
  Status status = status_of({Stage::left, Stage::left});
  for (WorkerState& worker : status.workers) {
    worker.members = worker.copies = 2;
    worker.awaits_repairs = true;
  }
  EXPECT_EQ(Summary(status).foremost.copies, 2);
  status.workers[1].copies = 1;
  EXPECT_EQ(Summary(status).foremost.copies, 1);
  status.workers.pop_back();  // As if it were on another host.
  EXPECT_EQ(Summary(status).foremost.copies, 1);
}

TEST(Summary, ClaimsNoCopyOnceAMemberIsOutOfReach) {
  Status sound = status_of({Stage::computing, Stage::computing});
  for (WorkerState& worker : sound.workers) worker.members = worker.copies = 2;
  const auto copies_after = [&](auto change) {
    Status status = sound;
    change(status);
    const Summary summary(status);
    EXPECT_EQ(summary.are_copies_known, summary.foremost.copies != 0);
    return summary.foremost.copies;
  };
  EXPECT_EQ(copies_after([](Status& status) { status.workers[1].is_count_stale = true; }), 0);
  EXPECT_EQ(copies_after([](Status& status) { status.workers[1].stage = Stage::stopped; }), 0);
  EXPECT_EQ(copies_after([](Status& status) { status.workers[1].silent_s = 100; }), 0);
  EXPECT_EQ(copies_after([](Status& status) { status.exit_code = 137; }), 0);
  const auto fail_with_one_copy = [](Status& status) {
    status.exit_code = 1;
    status.workers[0].copies = status.workers[1].copies = 1;
    status.workers[0].is_count_stale = true;
  };
  EXPECT_EQ(copies_after(fail_with_one_copy), 1);
  sound.silent_hosts = {"b"};  // It is no member.
  EXPECT_EQ(copies_after([](Status&) {}), 2);
  EXPECT_EQ(copies_after([](Status& status) { status.workers.pop_back(); }), 0);
}

TEST(Summary, WorkersThatHaveLeftAreNotSyncing) {
  EXPECT_EQ(Summary(status_of({Stage::left, Stage::left})).state, "finishing");
}

TEST(RunPace, CountsAllStepsOfOneCommitButNoneThatWereReplayed) {
  RunPace pace;
  Time now{};
  int step = 0;
  while (step < 500) pace.note(now, ++step, 10'000, /*follows_commit=*/false);
  EXPECT_FALSE(pace.seconds_left(now));
  for (int commit = 0; commit < 3; ++commit) {
    now += std::chrono::seconds(2);
    for (int i = 0; i < 1000; ++i) pace.note(now, ++step, 10'000, /*follows_commit=*/i == 0);
  }
  EXPECT_NEAR(pace.seconds_left(now).value(), 13, 1e-6);
}

TEST(ProgressBar, FitsAnyTerminal) {
  Status status = status_of({Stage::computing});
  status.workers[0].phase = "a phase with a long name and \n in it 2/4";
  status.workers[0].phase_s = 30;
  status.workers[0].items_done = 5;
  status.workers[0].items = 10;
  status.recent_s = 2;
  status.recent_traffic = {.hits = 9, .misses = 1, .disk_read_bytes = 4'000'000};
  EXPECT_EQ(progress_bar(status, 120),
            "a phase with a lon ███████░░░░░░░░░░░░░  38%  50.0 s left  disk 2 MB/s  peers 0 B/s  "
            "hits 90.0%");
  for (size_t columns = 0; columns < 120; ++columns) {
    const auto starts_a_character = [](char byte) { return (byte & 0xc0) != 0x80; };
    EXPECT_LE(std::ranges::count_if(progress_bar(status, columns), starts_a_character), columns);
  }
}

}  // namespace
}  // namespace epocharray::monitoring
