// Jobs that write and restore checkpoints. Whenever the folder changes, every checkpoint that a
// loss of power would leave in it is compared with the oracle's commit.
#include "checkpoint/choice.h"
#include "checkpoint/format/names.h"
#include "checkpoint/format/series.h"
#include "platform/disk/posix_folder.h"
#include "sim/directed/script.h"
#include "sim/job/checkpoint_audit.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using checkpoint::Manifest;

/// The last of them gives the array its first size again.
constexpr uint64_t kPhases = 15;

Task<> change_a_little(Client& client) {
  const uint64_t phase = client.phases_passed();
  const uint64_t size = whole_array(client).end;
  const uint64_t begin = scramble(phase) % (size - 2 * kExtentBytes);
  const Range range{begin, begin + (phase % 5 == 2 ? 2 * kExtentBytes : 5000)};
  if (phase % 5 >= 3) {
    wire::Array array = client.arrays().at(kArray);
    array.set_size(phase % 5 == 3 ? size - kExtentBytes - 9999 : size + kExtentBytes + 9999);
    const wire::Edit::Kind kind = phase % 5 == 3 ? wire::Edit::SHRINK : wire::Edit::GROW;
    co_await client.edit(kind, array);
  } else if (client.rank_info().rank == client.rank_info().size - 1) {
    Task<bool> change = phase % 5 == 2 ? client.discard(kArray, range) : client.put(kArray, range);
    co_await change;
  }
  co_await sleep(client.loop(), 30ms);
}

/// A job that takes one checkpoint after another.
struct Job : Script {
  explicit Job(Scenario scenario, const Body& body = change_a_little)
      : Script(with_checkpoints(std::move(scenario)), program(body)) {
    audit_checkpoints(cluster);
  }

  static Scenario with_checkpoints(Scenario scenario) {
    scenario.checkpoint.folder = "shared";
    scenario.checkpoint.interval = 5ms;
    return scenario;
  }
  static std::vector<Body> program(const Body& body) {
    std::vector<Body> bodies(kPhases + 1, body);
    bodies.front() = create_and_fill;
    bodies.back() = read_all;
    return bodies;
  }

  Manifest last() {
    return run_now(checkpoint::read_last(*cluster.checkpoints.durable_part().look()))
        .value_or(Manifest());
  }
  checkpoint::Head head() {
    return run_now(checkpoint::read_last_head(*cluster.checkpoints.durable_part().look()));
  }
  void go_on_from(Job& earlier) {
    cluster.checkpoints.files = earlier.cluster.checkpoints.durable_part().files;
    cluster.oracle.allow_restore_from(earlier.cluster.oracle);
    cluster.relaunch();
  }
  void strike_soon() {
    Random& random = cluster.world.random();
    cluster.world.run_for(random.between(0ms, 80ms));
    Machine& victim = random.pick(cluster.machines);
    const Duration duration = random.between(1ms, 3 * timeout());
    const std::function<void()> kinds[] = {
        [&] { faults.crash(*victim.nodes.front(), duration); },
        [&] { faults.cut_power(victim, duration); },
        [&] { faults.wipe(victim, duration); },
        [&] { faults.pause(victim.nodes, duration); },
        [&] { faults.cut({victim.id}, faults.all_but(victim), duration); },
        [&] { faults.cut_all_power(duration); }};
    random.pick(kinds)();
  }
  std::map<std::string, uint64_t> finish_with_a_checkpoint() {
    auto counts = finish();
    EXPECT_EQ(last().commit().epoch(), kPhases);
    EXPECT_EQ(checkpoint::run_of(last()).state(), wire::Run::FINISHED);
    return counts;
  }
};

TEST(Checkpoints, HoldTheirCommitWhileLaterOnesRewriteIt) {
  with_many_seeds({2, 1}, [](const Scenario& scenario) {
    Job job(scenario, rewrite);
    job.cluster.checkpoints.latency = job.cluster.world.random().between(1ms, 60ms);
    return job.finish_with_a_checkpoint();
  });
}

/// How many commits the job makes from its first checkpoint's first file to its manifest.
uint64_t commits_during_a_checkpoint(Scenario scenario, bool blocks_commits) {
  scenario = Job::with_checkpoints(std::move(scenario));
  scenario.checkpoint.blocks_commits = blocks_commits;
  Script job(scenario, Job::program(rewrite));
  SimFolder& folder = job.cluster.checkpoints;
  const auto is_of_checkpoint = [](const auto& file) {
    return checkpoint::parse_name(file.first).has_value();
  };
  job.run_until([&] { return std::ranges::any_of(folder.files, is_of_checkpoint); });
  folder.latency = 200ms;
  const uint64_t first = job.cluster.oracle.ledger().commit_epoch();
  job.run_until([&] { return run_now(checkpoint::read_last(*folder.look())).has_value(); });
  return job.cluster.oracle.ledger().commit_epoch() - first;
}

// So the disks never hold an old commit beside a new one.
TEST(Checkpoints, ThatBlockLetNoCommitPass) {
  auto counts = with_many_seeds({2, 1}, [](const Scenario& scenario) {
    return std::map<std::string, uint64_t>{
        {"blocking", commits_during_a_checkpoint(scenario, true)},
        {"not blocking", commits_during_a_checkpoint(scenario, false)}};
  });
  EXPECT_EQ(counts["blocking"], 0);
  EXPECT_GT(counts["not blocking"], 0);
}

TEST(Checkpoints, SurviveFaultsWhileTheyAreWrittenAndRestored) {
  auto counts = with_many_seeds({2, 1, 1}, [](Scenario scenario) {
    Job first(scenario);
    for (const uint64_t epoch : {1, 4, 7}) {
      first.run_to_epoch(std::max(epoch, first.cluster.oracle.ledger().commit_epoch() + 1));
      first.strike_soon();
    }
    scenario.machines.assign(3 + scenario.seed % 2, 1 + int(scenario.seed % 2));
    scenario.seed += 1000;
    scenario.checkpoint.abandoned_head = first.head().number;
    Job second(scenario);
    second.go_on_from(first);
    second.run_until(
        [&] { return second.cluster.oracle.ledger().state() == wire::LedgerRecord::RUNNING; });
    second.strike_soon();
    return second.finish_with_a_checkpoint();
  });
  EXPECT_GT(counts["checkpoint_bytes_restored"], 0);
  EXPECT_GT(counts["shared_files"], 0);
}

TEST(Checkpoints, HaveTheLastBytesOfAnArrayWhoseDropWasAborted) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.checkpoint.folder = "shared";
    bool was_aborted = false;
    const Body drop_once = [&](Client& client) -> Task<> {
      const wire::Array array = client.arrays().at(kArray);
      if (!was_aborted) co_await client.edit(wire::Edit::DROP, array);
    };
    Script job(scenario, {create_and_fill, computing_for(900ms), rewrite, drop_once, do_nothing});
    audit_checkpoints(job.cluster);
    job.run_to_epoch(1);
    job.cluster.nodes.back().process->worker()->checkpoints().ask(1, /*stops=*/false);
    job.run_to_epoch(3);
    job.moments.at(Moment::prepare, 0, [&](Machine& sender) {
      was_aborted = true;
      job.faults.cut({sender.id}, job.faults.all_but(sender), 3 * job.timeout());
    });
    auto counts = job.finish();
    counts["arrays_left"] = job.cluster.oracle.last_commit().arrays.size();
    return counts;
  });
  EXPECT_GT(counts["arrays_left"], 0);
}

TEST(Checkpoints, OfAReleaseThatCouldMissAChangeAreNotShared) {
  Job job({.seed = 1}, computing_for(1s));
  job.run_until([&] { return job.last().commit().epoch() == 1; });
  Manifest old = job.last();
  old.clear_may_be_shared();
  SimFolder::File& file =
      *job.cluster.checkpoints.files.at(checkpoint::manifest_name(old.sequence()));
  file.bytes = file.durable->bytes = checkpoint::encode_manifest(old);
  job.run_until([&] { return job.last().sequence() > old.sequence(); });
  EXPECT_EQ(job.last().commit().epoch(), 1);
  EXPECT_EQ(job.cluster.report.counts["shared_files"], 0);
  EXPECT_GT(job.finish_with_a_checkpoint()["shared_files"], 0);
}

TEST(Checkpoints, AFolderThatFailsHarmsNeitherTheJobNorAnEarlierOne) {
  auto counts = with_many_seeds({2, 1}, [](const Scenario& scenario) {
    Job job(scenario);
    job.run_to_epoch(2);
    job.cluster.checkpoints.error_percent = 6;
    return job.finish();
  });
  EXPECT_GT(counts["sim.checkpoints_failed"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

TEST(Checkpoints, ACorruptCopyIsTakenFromTheOtherReplica) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Job job(scenario, computing_for(30ms));
    job.run_to_epoch(1);
    job.faults.rot_blocks(job.machine(1), 20);
    auto counts = job.finish_with_a_checkpoint();
    // Rot in the file's label restarts the worker, which interrupts a checkpoint.
    if (counts["aborts"] != 0) counts.clear();
    EXPECT_EQ(counts["sim.checkpoints_failed"], 0);
    return counts;
  });
  EXPECT_GT(counts["corrupt_blocks"], 0);
}

TEST(Checkpoints, AStopIsToldOnlyOnceTheLastCommitIsDurable) {
  with_many_seeds({2, 1, 1}, [](const Scenario& scenario) {
    Job job(scenario);
    job.run_to_epoch(3);
    job.cluster.world.run_for(job.cluster.world.random().between(0ms, 50ms));
    job.cluster.nodes.back().process->worker()->checkpoints().ask(1, /*stops=*/true);
    job.run_until([&] { return job.cluster.report.counts["sim.stops_told"] > 0; });
    const uint64_t epoch = job.last().commit().epoch();
    job.cluster.world.run_for(2s);
    EXPECT_EQ(job.cluster.oracle.ledger().commit_epoch(), epoch);
    EXPECT_EQ(job.cluster.report.counts["sim.stops_told"], 4);
    EXPECT_FALSE(job.head().is_open);
    return job.cluster.report.counts;
  });
}

TEST(Checkpoints, NoCommitFollowsAClosedHeadWhateverFailsAtAStop) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Job job(scenario);
    job.run_to_epoch(3);
    job.cluster.nodes.back().process->worker()->checkpoints().ask(1, /*stops=*/true);
    job.run_until([&] { return !job.head().is_open; });
    job.faults.cut_all_power(10ms);  // So every worker forgets the stop.
    job.run_to_epoch(job.head().epoch + 1);
    EXPECT_TRUE(job.head().is_open);
    return job.finish_with_a_checkpoint();
  });
}

/// Flips a bit in the first block of a data file.
void rot_a_file(SimFolder& folder) {
  SimFolder::File& file = *folder.files.lower_bound("data-")->second;
  file.durable->bytes[9] = file.bytes[9] ^= 1;
}

TEST(Checkpoints, ASharedFileThatHasRottedIsWrittenAgain) {
  with_many_seeds({2, 1}, [](const Scenario& scenario) {
    Job job(scenario, computing_for(100ms));
    job.run_until([&] { return job.last().commit().epoch() > 0; });
    job.cluster.checkpoints.on_change = [] {};
    rot_a_file(job.cluster.checkpoints);
    job.strike_soon();
    auto counts = job.finish_with_a_checkpoint();
    const std::string last = checkpoint::manifest_name(job.last().sequence());
    auto& files = job.cluster.checkpoints.files;
    files.erase(files.begin(), files.find(last));
    audit_checkpoints(job.cluster);
    job.cluster.checkpoints.on_change();
    EXPECT_EQ(job.cluster.report.failure, "");
    return counts;
  });
}

TEST(Checkpoints, ASlowCheckOfSharedFilesHoldsUpNoCommitAndIsNotCutShortByAStop) {
  const Body create_large = [](Client& client) -> Task<> {
    co_await create(client, 90 * kExtentBytes);
    co_await rewrite(client);
  };
  std::vector<Body> bodies(100, computing_for(20s));
  bodies.front() = create_large;
  Script job({.machines = {1, 1},
              .failure_timeout = 5s,
              .checkpoint = {.folder = "shared", .interval = 5s}},
             bodies);
  job.run_to_epoch(2);
  job.cluster.checkpoints.read_delay = 5s;  // So a whole check takes over seven minutes.
  job.cluster.world.run_for(70s);
  EXPECT_GE(job.cluster.oracle.ledger().commit_epoch(), 5);
  job.cluster.nodes.back().process->worker()->checkpoints().ask(1, /*stops=*/true);
  const Duration asked = job.cluster.world.now();
  job.run_until([&] { return job.cluster.report.counts["sim.stops_told"] == 2; });
  // One whole check, and not the rest of the earlier one besides.
  EXPECT_GT((job.cluster.world.now() - asked) / 1s, 7 * 60);
  EXPECT_LT((job.cluster.world.now() - asked) / 1s, 10 * 60);
}

TEST(Checkpoints, TakeNoMoreRoomAfterAnInterruption) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Job job(scenario, rewrite);
    job.cluster.checkpoints.latency = 20ms;
    const auto unpublished_bytes = [&] {
      uint64_t last = 0, bytes = 0;
      for (const auto& [name, file] : job.cluster.checkpoints.files) {  // Manifests come first.
        if (name.starts_with("head-") || name.starts_with("draft-head-")) continue;
        const checkpoint::ParsedName parsed = checkpoint::parse_name(name).value();
        if (parsed.kind == checkpoint::FileKind::manifest) last = parsed.sequence;
        if (parsed.sequence > last && parsed.kind == checkpoint::FileKind::data)
          bytes += file->bytes.size();
      }
      return bytes;
    };
    job.run_to_epoch(1);
    job.run_until([&] { return unpublished_bytes() > 0; });
    job.faults.destroy(job.machine(0));
    // The array has six extents. One more would be too much, and their tables are far smaller.
    const uint64_t one_checkpoint = 6 * kExtentBytes + kExtentBytes / 4;
    job.run_until(
        [&] { return unpublished_bytes() > one_checkpoint || job.cluster.is_finished(); });
    EXPECT_EQ(unpublished_bytes(), 0);
    return job.finish_with_a_checkpoint();
  });
}

/// A job of four workers that rewrites its array in every epoch, for as long as a test needs.
std::vector<Body> endless_program() {
  const Body rewrite_slowly = [](Client& client) -> Task<> {
    co_await rewrite(client);
    co_await sleep(client.loop(), 500ms);
  };
  std::vector<Body> bodies(1000, rewrite_slowly);
  bodies.front() = create_and_fill;
  return bodies;
}

uint64_t last_sequence(Script& job) {
  return run_now(checkpoint::read_end(*job.cluster.checkpoints.look())).next_sequence - 1;
}

TEST(Checkpoints, FinishAlthoughWorkersDieMoreOftenThanOneTakes) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Script job(Job::with_checkpoints({.seed = seed, .machines = {1, 1, 1, 1}}), endless_program());
    audit_checkpoints(job.cluster);
    job.run_to_epoch(2);
    job.cluster.checkpoints.delay_of_data = 5s;
    job.cluster.world.run_for(1s);
    const uint64_t before = last_sequence(job);
    for (int fault = 0; fault < 10; ++fault) {
      job.faults.crash(*job.machine(seed % 4).nodes.front(), 10ms);
      job.cluster.world.run_for(3s);
    }
    EXPECT_GE(last_sequence(job), before + 2);
    EXPECT_EQ(job.cluster.report.failure, "");
  }
}

TEST(Checkpoints, ThatCannotEndLetTheJobGoOn) {
  Script job(Job::with_checkpoints({.machines = {1, 1, 1, 1}}), endless_program());
  job.run_to_epoch(2);
  job.cluster.checkpoints.delay_of_data = 1000s;
  const auto epoch_after_faults = [&](int faults) {
    for (int fault = 0; fault < faults; ++fault) {
      job.cluster.world.run_for(3s);
      job.faults.crash(*job.machine(fault % 4).nodes.front(), 10ms);
    }
    return job.cluster.oracle.ledger().commit_epoch();
  };
  const uint64_t held_at = epoch_after_faults(4);
  EXPECT_GT(epoch_after_faults(12), held_at + 10);
}

TEST(Checkpoints, OutlastAnAbortThatCostsNoWorker) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Script job(Job::with_checkpoints({.seed = seed, .machines = {1, 1, 1, 1}}), endless_program());
    audit_checkpoints(job.cluster);
    job.run_to_epoch(2);
    job.cluster.checkpoints.delay_of_data = 8s;
    job.cluster.world.run_for(1s);
    const uint64_t before = last_sequence(job), epoch = job.cluster.oracle.ledger().commit_epoch();
    for (int fault = 0; fault < 3; ++fault) {
      job.faults.abort_from_program(job.cluster.nodes.back());
      job.cluster.world.run_for(1s);
    }
    job.run_until([&] { return last_sequence(job) > before; });
    const auto last = run_now(checkpoint::read_last(*job.cluster.checkpoints.look()));
    EXPECT_LE(last.value().commit().epoch(), epoch);
    EXPECT_GT(job.cluster.oracle.ledger().commit_epoch(), epoch + 5);
    EXPECT_EQ(job.cluster.report.failure, "");
  }
}

TEST(Checkpoints, AreRestoredAlthoughWorkersDieMoreOftenThanThatTakes) {
  const Body create_large = [](Client& client) -> Task<> {
    co_await create(client, 240 * kExtentBytes);
    co_await rewrite(client);
  };
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    Scenario scenario = Job::with_checkpoints({.seed = seed, .machines = std::vector(8, 1)});
    Script first(scenario, {create_large, read_all});
    first.finish();
    scenario.seed += 1000;
    Script second(scenario, {create_large, read_all});
    second.cluster.checkpoints.files = first.cluster.checkpoints.durable_part().files;
    second.cluster.oracle.allow_restore_from(first.cluster.oracle);
    second.cluster.checkpoints.delay_of_data = 300ms;
    second.cluster.relaunch();
    for (int fault = 0; fault < 40 && second.cluster.oracle.ledger().commit_epoch() == 0; ++fault) {
      second.cluster.world.run_for(3500ms);
      second.faults.crash(*second.machine((seed + fault) % 8).nodes.front(), 10ms);
    }
    EXPECT_GT(second.cluster.oracle.ledger().commit_epoch(), 0);
    second.finish();
  }
}

TEST(Checkpoints, OfAnotherHistoryAreNeitherSharedNorPruned) {
  Job other({.seed = 1000});
  other.run_to_epoch(5);
  Job job({.seed = 1});
  job.run_to_epoch(1);
  job.cluster.checkpoints.on_change = [] {};
  job.cluster.checkpoints.files = other.cluster.checkpoints.durable_part().files;
  EXPECT_GT(job.finish()["sim.checkpoints_failed"], 0);
  EXPECT_EQ(job.last().SerializeAsString(), other.last().SerializeAsString());
}

TEST(Checkpoints, NeverHoldACommitThatAReopeningUndoes) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Job job(scenario);
    job.run_to_epoch(2 + scenario.seed % 8);
    job.cluster.world.run_for(job.cluster.world.random().between(0ms, 2ms));
    job.faults.destroy(job.machine(0));
    job.faults.lose_ledger({});
    return job.finish_with_a_checkpoint();
  });
  EXPECT_GT(counts["sim.commits_undone"], 0);
}

}  // namespace
}  // namespace epocharray::sim
