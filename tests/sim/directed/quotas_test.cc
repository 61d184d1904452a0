// Random unequal quotas. No job may run out of disk while a legal placement fits with slack.
#include <fmt/ranges.h>

#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

constexpr uint64_t kExtents = 96;
/// Two copies in different racks would fit so many times over.
constexpr double kSlack = 1.5;
/// Beside that, each worker has this much for its manifest, and for the rounding of its share.
constexpr uint64_t kSpareExtents = 3;

enum class Event { none, loss, drain, addition, restore };

/// A job's shape and program, and quotas that are just large enough before and after the event.
struct Draw {
  Draw(uint64_t seed, Event event) : scenario{.seed = seed, .needs_quorums = true} {
    Random random(scramble(seed + 1000 * static_cast<uint64_t>(event)));
    const bool one_goes = event == Event::loss || event == Event::drain;
    scenario.machines.resize((one_goes ? 4 : 3) + random.below(4));
    for (int& workers : scenario.machines) workers = random.percent(25) ? 2 : 1;
    if (scenario.machines.size() >= 6) scenario.racks = "abc";
    for (size_t machine = 0; machine <= scenario.machines.size(); ++machine)
      extents.push_back(random.pick<double>({0.1, 0.2, 0.5, 1, 2}));
    if (one_goes) leaver = random.below(scenario.machines.size());
    has_one_writer = random.percent(50);
    rewrites = random.percent(50);
    phases_of_filling = random.pick<uint64_t>({1, 1, 4, 12});
    while (!fits_without(std::nullopt) || !fits_without(leaver)) {
      for (double& room : extents) room *= 1.05;
    }
  }

  /// No rack can take more than one copy of each extent.
  bool fits_without(std::optional<size_t> absent) const {
    const double needed = kExtents * kSlack * (rewrites ? 2 : 1);
    std::map<size_t, double> by_rack;
    for (size_t machine = 0; machine < scenario.machines.size(); ++machine) {
      const size_t rack = scenario.racks.empty() ? machine : machine % scenario.racks.size();
      if (machine != absent) by_rack[rack] += scenario.machines[machine] * extents[machine];
    }
    double usable = 0;
    for (const auto& [rack, room] : by_rack) usable += std::min(room, needed);
    return usable >= 2 * needed;
  }

  Task<> write(Client& client, uint64_t first, uint64_t end) const {
    const Worker::RankInfo rank_info = client.rank_info();
    for (uint64_t extent = first; extent < end; ++extent) {
      const uint64_t turn = (extent + client.phases_passed()) % rank_info.size;
      if (std::cmp_not_equal(has_one_writer ? 0 : turn, rank_info.rank)) continue;
      const Range range{extent * kExtentBytes, (extent + 1) * kExtentBytes};
      co_await client.put(kArray, range);
    }
  }

  Task<> run_phase(Client& client) const {
    const uint64_t phase = client.phases_passed(), step = kExtents / phases_of_filling;
    if (phase == 0) co_await create(client, kExtents * kExtentBytes);
    if (phase < phases_of_filling) {
      co_await write(client, phase * step, (phase + 1) * step);
      co_return;
    }
    co_await sleep(client.loop(), std::chrono::milliseconds(100));
    if (rewrites && phase + 1 < phases()) co_await write(client, 0, kExtents);
  }

  uint64_t phases() const { return phases_of_filling + 4; }

  Scenario scenario;
  /// The room of each machine's workers. The last machine is the one that may be added.
  std::vector<double> extents;
  std::optional<size_t> leaver;
  bool has_one_writer = false;
  bool rewrites = false;
  uint64_t phases_of_filling = 1;
};

struct Job : Script {
  explicit Job(const Draw& drawn)
      : Script(drawn.scenario,
               std::vector<Body>(drawn.phases(), std::bind_front(&Draw::run_phase, &drawn))),
        draw(drawn) {}

  /// Returns whether the job got so far with enough disk.
  bool reaches(uint64_t epoch) {
    run_until([&] {
      give_quotas_to_new_processes();
      return was_told(ErrorKind::out_of_disk) ||
             raw(cluster.oracle.last_commit().stamp.epoch) >= epoch;
    });
    for (const Error& error : errors)
      EXPECT_NE(error.kind(), ErrorKind::out_of_disk) << error.what();
    return !was_told(ErrorKind::out_of_disk);
  }

  void give_quotas_to_new_processes() {
    for (Node& node : cluster.nodes) {
      if (!node.process) continue;
      const double room = draw.extents.at(static_cast<size_t>(node.machine.id));
      const uint64_t quota_bytes = (static_cast<uint64_t>(room) + kSpareExtents) * kExtentBytes;
      uint64_t& setting = node.process->context.settings.disk_bytes;
      if (node.process->worker() == nullptr) setting = quota_bytes;
      EA_CHECK(setting == quota_bytes);
    }
  }

  const Draw& draw;
};

std::map<std::string, uint64_t> play(uint64_t seed, Event event, double scale) {
  Draw draw(seed, event);
  for (double& room : draw.extents) room *= scale;
  SCOPED_TRACE(fmt::format(
      "seed {}: workers {}, room {:.0f}, one writer {}, rewrites {}, phases {}, leaver {}", seed,
      draw.scenario.machines, fmt::join(draw.extents, " "), draw.has_one_writer, draw.rewrites,
      draw.phases_of_filling, int(draw.leaver.value_or(-1))));
  if (event == Event::restore)
    draw.scenario.checkpoint = {.folder = "shared", .interval = std::chrono::milliseconds(5)};
  std::optional<Job> earlier;  // It has large quotas.
  Job job(draw);
  if (event == Event::restore) {
    earlier.emplace(draw).run_to_epoch(draw.phases_of_filling + 2);
    job.cluster.checkpoints.files = earlier->cluster.checkpoints.durable_part().files;
    job.cluster.oracle.allow_restore_from(earlier->cluster.oracle);
    job.cluster.relaunch();
  }
  if (!job.reaches(draw.phases_of_filling)) return {};
  if (event == Event::loss) job.faults.destroy(job.machine(draw.leaver.value()));
  if (event == Event::drain) job.faults.drain(job.machine(draw.leaver.value()));
  if (event == Event::addition) job.faults.add_machine(1);
  if (!job.reaches(draw.phases() - 1)) return {};
  auto counts = job.finish();
  EXPECT_FALSE(job.was_told(ErrorKind::out_of_disk));
  for (const wire::Drain& drain : job.cluster.oracle.ledger().drains())
    EXPECT_EQ(drain.refusal(), "");
  EXPECT_EQ(counts["sim.machines_drained"], event == Event::drain ? 1 : 0);
  return counts;
}

std::map<std::string, uint64_t> play_many(Event event, double scale = 1) {
  std::map<std::string, uint64_t> totals;
  // The last five have each found a mistake.
  for (const uint64_t seed : {1, 2, 3, 4, 5, 6, 46, 60, 85, 98, 108}) {
    for (const auto& [name, count] : play(seed, event, scale))
      accumulate(name, totals[name], count);
  }
  return totals;
}

TEST(UnequalQuotas, WritesFit) {
  EXPECT_GT(play_many(Event::none)["disk_bytes_written"], 2 * kExtents * kExtentBytes);
}

TEST(UnequalQuotas, RewrittenExtentsStillMoveWhileThereIsMuchRoom) {
  EXPECT_GT(play_many(Event::none, /*scale=*/10)["extents_moved"], 0);
}

TEST(UnequalQuotas, RepairsFit) { EXPECT_GT(play_many(Event::loss)["extents_repaired"], 0); }

TEST(UnequalQuotas, DrainsFit) { EXPECT_GT(play_many(Event::drain)["extents_repaired"], 0); }

TEST(UnequalQuotas, WhatAnAddedMachineGetsFits) {
  EXPECT_EQ(play_many(Event::addition)["extents_repaired"], 0);
}

TEST(UnequalQuotas, RestoresFit) {
  EXPECT_GT(play_many(Event::restore)["checkpoint_bytes_restored"], 0);
}

}  // namespace
}  // namespace epocharray::sim
