// Jobs whose codec is faulty. The linker sends calls of `fastest_kernels` to the function below.
#include "sim/directed/script.h"
#include "storage/codec/bit_planes.h"

namespace epocharray::sim {
namespace {

/// How many calls of each kernel are still to give a wrong bit, and how many have.
struct CodecFaults {
  uint64_t packs_left = 0;
  uint64_t unpacks_left = 0;
  uint64_t injected = 0;
} faults;

void perhaps_flip(uint64_t& left, std::byte* output) {
  if (left == 0) return;
  --left;
  ++faults.injected;
  *output ^= std::byte{1};
}

void faulty_pack(const std::byte* block, size_t tiles, const codec::Columns& columns,
                 std::byte* into) {
  codec::supported_kernels().front().pack(block, tiles, columns, into);
  if (columns.packed_tile_bytes() > 0) perhaps_flip(faults.packs_left, into);
}

void faulty_unpack(const std::byte* planes, size_t tiles, const codec::Columns& columns,
                   std::byte* block) {
  codec::supported_kernels().front().unpack(planes, tiles, columns, block);
  perhaps_flip(faults.unpacks_left, block);
}

Scenario with_a_tiny_cache(Scenario scenario) {
  scenario.cache_blocks = kMinCacheBlocks;
  return scenario;
}

TEST(Codec, ABlockThatIsPackedWronglyIsSavedUncompressed) {
  faults = {.packs_left = UINT64_MAX};
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    return Script(with_a_tiny_cache(scenario), {create_and_fill, rewrite, read_all}).finish();
  });
  EXPECT_GT(faults.injected, 0);
  EXPECT_EQ(counts["corrupt_blocks"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

TEST(Codec, ABlockThatIsUnpackedWronglyIsReadFromTheOtherCopy) {
  faults = {};
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(with_a_tiny_cache(scenario),
                  {create_and_fill, computing_for(std::chrono::seconds(1)), read_all});
    script.run_to_epoch(2);
    faults.unpacks_left = 1;
    return script.finish();
  });
  EXPECT_GT(faults.injected, 0);
  EXPECT_EQ(counts["aborts"], 0);
}

}  // namespace
}  // namespace epocharray::sim

const epocharray::codec::Kernels& faulty_kernels() __asm__("__wrap_" FASTEST_KERNELS);
const epocharray::codec::Kernels& faulty_kernels() {
  using namespace epocharray;
  static const codec::Kernels kFaulty{codec::supported_kernels().front().guess_columns,
                                      codec::supported_kernels().front().measure, sim::faulty_pack,
                                      sim::faulty_unpack};
  return kFaulty;
}
