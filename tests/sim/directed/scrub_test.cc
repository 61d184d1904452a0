// Damage that no program reads is found and mended in the background.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

/// Two passes of the scrubber over a small store.
constexpr Duration kLongEnough = 25s;

/// Damages one machine's disk while the job computes. Much later a second machine is lost for good
/// and the first one restarts, so that it has only what its disk says. Then everything is read.
std::map<std::string, uint64_t> lose_the_other_copy_after(
    Scenario scenario, const std::function<void(Script&)>& damage) {
  scenario.scrub_bytes_per_s = Settings().scrub_bytes_per_s;
  Script script(scenario, {create_and_fill, computing_for(kLongEnough + 5s), read_all, read_all});
  script.run_to_epoch(1);
  script.cluster.world.run_for(1s);
  damage(script);
  script.cluster.world.run_for(kLongEnough);
  script.faults.destroy(script.machine(1));
  script.faults.cut_power(script.machine(0), 100ms);
  auto counts = script.finish();
  EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
  return counts;
}

TEST(Scrubbing, MendsBlocksBeforeTheOtherCopyIsLost) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    return lose_the_other_copy_after(
        scenario, [](Script& script) { script.faults.rot_blocks(script.machine(0), 50); });
  });
  EXPECT_GT(counts["healed_blocks"], 0);
}

TEST(Scrubbing, MendsAManifestBeforeTheOtherCopyIsLost) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    return lose_the_other_copy_after(
        scenario, [](Script& script) { script.faults.rot_manifest(*script.machine(0).nodes[0]); });
  });
  EXPECT_GT(counts["corrupt_manifests"], 0);
}

// Each sync cancels the scrubber, which must go on from where it was.
TEST(Scrubbing, GetsThroughAPassInShortEpochs) {
  with_many_seeds({1, 1}, [](Scenario scenario) {
    scenario.scrub_bytes_per_s = 200 * kBlockBytes;
    std::vector<Body> bodies(120, computing_for(20ms));
    bodies.front() = create_and_fill;
    Script script(scenario, bodies);
    script.run_to_epoch(1);
    script.faults.rot_blocks(script.machine(0), 20);
    auto counts = script.finish();
    EXPECT_EQ(counts["scrub_passes"], 2);
    EXPECT_GE(counts["healed_blocks"], 12);  // Some of the 20 hit one block, or its padding.
    return counts;
  });
}

TEST(Scrubbing, KeepsToItsRateForEachMachine) {
  with_many_seeds({3, 3}, [](Scenario scenario) {
    scenario.scrub_bytes_per_s = 15 * kBlockBytes;
    Script script(scenario, {create_and_fill, computing_for(10s), do_nothing});
    auto counts = script.finish();
    const double bytes_for_ten_seconds = 2 * 10.0 * double(scenario.scrub_bytes_per_s);
    EXPECT_GT(counts["scrubbed_bytes"], 0.8 * bytes_for_ten_seconds);
    EXPECT_LT(counts["scrubbed_bytes"], 1.1 * bytes_for_ten_seconds);
    EXPECT_EQ(counts["corrupt_blocks"] + counts["corrupt_manifests"], 0);
    return counts;
  });
}

}  // namespace
}  // namespace epocharray::sim
