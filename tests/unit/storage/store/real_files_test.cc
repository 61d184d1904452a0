// The store on real files, and what StoreInspector makes of them.
#include <gmock/gmock.h>

#include <fcntl.h>
#include <sys/resource.h>

#include <fstream>
#include <thread>

#include "base/files.h"
#include "storage/store/inspect.h"
#include "unit/platform/disk/disk_modes.h"
#include "unit/storage/store/workload.h"
#include "unit/temporary_folder.h"

namespace epocharray::store {
namespace {

using namespace std::chrono_literals;
using Status = Workload::Status;

class RealFiles : public testing::TestWithParam<FileDiskOptions> {
 protected:
  Status live(const Workload::Plan& plan) {
    std::optional<Workload> workload;
    loop.enter([&] {
      workload.emplace(loop, open_file_disk(loop, folder.path(), GetParam()), model, plan);
    });
    const auto status = [&] { return loop.enter([&] { return workload->status(); }); };
    while (status() == Status::running) std::this_thread::sleep_for(200us);
    const Status last = status();
    loop.enter([&] { workload.reset(); });
    return last;
  }

  void expect_inspector_agrees() {
    StoreInspector inspector(folder.path(), model.commit);
    EXPECT_EQ(inspector.id(), kTestStore);
    EXPECT_EQ(inspector.damage(), "");
    ASSERT_EQ(inspector.committed(), model.commit);
    for (const auto& [extent, tokens] : model.held) {
      ASSERT_TRUE(inspector.holds(extent));
      for (uint32_t position = 0; position < kExtentBlocks; ++position) {
        const Buffer into = block_of(1);
        inspector.read(block_at(extent, position), into.span());
        EXPECT_TRUE(into.view() == block_of(tokens[position]).view());
      }
    }
  }

  std::optional<BlockId> any_stored_block() const {
    for (const auto& [extent, tokens] : model.held) {
      if (tokens[0] != 0) return block_at(extent, 0);
    }
    return std::nullopt;
  }

  std::vector<BlockId> corrupt_blocks() const {
    StoreInspector inspector(folder.path());
    std::vector<BlockId> corrupt;
    std::vector<std::byte> bytes(kTestBlockBytes);
    for (const auto& [extent, tokens] : model.held) {
      for (uint32_t position = 0; position < kExtentBlocks; ++position) {
        const BlockId block = block_at(extent, position);
        const Store::Read read = inspector.read(block, bytes);
        if (read.status == Store::Read::Status::corrupt) corrupt.push_back(block);
      }
    }
    return corrupt;
  }

  void expect_inspector_finds_corruption(bool compresses) {
    for (uint64_t seed = 0; !any_stored_block(); ++seed) {
      ASSERT_EQ(live({.seed = seed, .epochs = 3, .compresses = compresses}), Status::finished);
    }
    const BlockId block = *any_stored_block();
    EXPECT_THAT(corrupt_blocks(), testing::IsEmpty());

    const StoreInspector::FileRange place = *StoreInspector(folder.path()).place_of(block);
    std::fstream(place.file).seekp(static_cast<std::streamoff>(place.offset + place.bytes * 5 / 8))
        << "rotten";
    EXPECT_THAT(corrupt_blocks(), testing::ElementsAre(block));
  }

  TemporaryFolder folder;
  RealLoop loop;
  Model model;
};

TEST_P(RealFiles, KeepTheLastCommitThroughCrashes) {
  sim::Random random(1);
  for (int life = 0; life < 40 && !HasFailure(); ++life) {
    EXPECT_NE(live({random.bits(), 30, random.below(150)}), Status::disk_failed);
    if (model.is_adopted) expect_inspector_agrees();
  }
  for (const bool compresses : {false, true}) {
    EXPECT_EQ(live({.seed = random.bits(), .epochs = 20, .compresses = compresses}),
              Status::finished);
    expect_inspector_agrees();
  }
  EXPECT_GT(model.coverage.commits, 0);
  EXPECT_EQ(StoreInspector(folder.path()).committed(), model.commit) << "`close` records it";
}

TEST_P(RealFiles, InspectorFindsACorruptBlock) { expect_inspector_finds_corruption(false); }
TEST_P(RealFiles, InspectorFindsACorruptCompressedBlock) {
  expect_inspector_finds_corruption(true);
}

uint64_t bytes_read_from_devices() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock * uint64_t{512};
}

TEST_P(RealFiles, InspectorReadsTheMediumAndNotTheCache) {
  for (uint64_t seed = 0; !any_stored_block(); ++seed) {
    ASSERT_EQ(live({.seed = seed, .epochs = 3}), Status::finished);
  }
  const std::string path = folder.path() + "/blocks";
  const Descriptor blocks(open(path.c_str(), O_RDONLY));
  posix_fadvise(blocks.get(), 0, 0, POSIX_FADV_DONTNEED);
  const uint64_t at_start = bytes_read_from_devices();
  read_file(path);
  if (bytes_read_from_devices() == at_start) GTEST_SKIP() << "no device is seen under the folder";

  StoreInspector inspector(folder.path());
  const uint64_t before = bytes_read_from_devices();
  const Store::Read read = inspector.read(*any_stored_block(), block_of(0).span());
  EXPECT_GE(bytes_read_from_devices() - before, read.encoded_bytes);
}

INSTANTIATE_TEST_SUITE_P(Modes, RealFiles, all_disk_modes(), testing::PrintToStringParamName());

TEST(StoreInspector, TakesAMissingFolderForAnEmptyOne) {
  const TemporaryFolder folder;
  const StoreInspector inspector(folder.path() + "/missing");
  EXPECT_EQ(inspector.id(), StoreId::none);
  EXPECT_FALSE(std::filesystem::exists(folder.path() + "/missing"));
}

}  // namespace
}  // namespace epocharray::store
