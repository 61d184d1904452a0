// A directory between two real processes, whose owner is stopped after every single instruction.
#include "data/sharing/directory.h"

#include <gtest/gtest.h>
#include <signal.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <map>

#include "base/hash.h"
#include "platform/disk/process_memory.h"
#include "sim/sim_disk.h"
#include "sim/world.h"

namespace epocharray {
namespace {

constexpr uint64_t kProcess = 77;
constexpr uint64_t kBlocks = 2;
constexpr uint64_t kEpochs = 3;

/// A block's bytes in one epoch. Each half ends in its own checksum, so every mixture of halves has
/// the same checksum as well, and only the versions can tell them apart.
struct Contents {
  struct Half {
    uint32_t value = 0;
    uint32_t sum = 0;
    friend bool operator==(const Half&, const Half&) = default;
  };
  Contents() = default;
  Contents(uint64_t block, uint64_t epoch) {
    const auto value = static_cast<uint32_t>(1 + block + epoch * kBlocks);
    halves.fill({value, checksum(std::as_bytes(std::span(&value, 1)))});
  }
  std::span<std::byte> bytes() { return std::as_writable_bytes(std::span(halves)); }
  friend bool operator==(const Contents&, const Contents&) = default;

  alignas(8) std::array<Half, 2> halves;
};

Stamp stamp_of(uint64_t epoch) { return {Generation{1}, Epoch{epoch}}; }

/// Reuses one frame for each block of each epoch, as a cache of one frame would.
[[noreturn]] void run_owner(SharedMemory& memory, int pipe) {
  const DirectoryShape shape = DirectoryShape::for_room(1, 1);
  DirectoryWriter directory(memory.create(shape.words()), shape, kProcess);
  const uint64_t handle = memory.handle();
  Contents frame(0, 0);
  if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0) _exit(1);
  if (write(pipe, &handle, sizeof handle) < 0 || raise(SIGSTOP) != 0) _exit(1);
  for (uint64_t epoch = 0; epoch < kEpochs; ++epoch) {
    directory.open(stamp_of(epoch));
    for (uint64_t block = 0; block < kBlocks; ++block) {
      directory.list_fetch(BlockId{block});
      frame = Contents(block, epoch);
      directory.list_frame(BlockId{block}, frame.bytes());
      if (block + 1 == kBlocks) directory.close();
      directory.remove_frame(BlockId{block});
    }
  }
  _exit(0);
}

class SteppedWriter : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    owner = fork();
    if (owner == 0) run_owner(*memory, ends[1]);
    if (!has_stopped()) GTEST_SKIP() << "this system does not allow ptrace";
    uint64_t handle = 0;
    ASSERT_EQ(read(ends[0], &handle, sizeof handle), sizeof handle);
    for (const int end : ends) close(end);
    EXPECT_FALSE(DirectoryReader::of(memory->attach(handle), kProcess + 1));
    reader = DirectoryReader::of(memory->attach(handle), kProcess);
    ASSERT_TRUE(reader);
  }

  bool has_stopped() const {
    int status = 0;
    return waitpid(owner, &status, 0) == owner && WIFSTOPPED(status);
  }
  /// False once the owner has ended.
  bool step() const {
    return ptrace(PTRACE_SINGLESTEP, owner, nullptr, nullptr) == 0 && has_stopped();
  }

  DirectoryReader::Copy copy(const DirectoryReader::Frame& frame, Contents& into) {
    DirectoryReader::Copy result{};
    const auto task = [&]() -> Task<> { result = co_await reader->copy(frame, into.bytes()); };
    Scope scope;
    scope.spawn(task());
    EXPECT_TRUE(world.run_until([&] { return scope.empty(); }, std::chrono::seconds(1)));
    return result;
  }

  sim::World world{1};
  sim::SimDisk unused_disk{1};
  sim::SimLoop& loop = world.new_loop();
  std::unique_ptr<Disk> disk = unused_disk.attach(loop);
  std::unique_ptr<SharedMemory> memory = open_process_memory(loop, *disk, "blocks");
  pid_t owner = 0;
  std::optional<DirectoryReader> reader;
};

// The reader is paused too: it finishes each lookup at that instruction, and at every later one.
TEST_F(SteppedWriter, NoCopyPassesForValidUnlessItIsRight) {
  ASSERT_EQ(checksum(Contents(0, 0).bytes()), checksum(Contents(1, 2).bytes()));
  std::map<std::pair<uint64_t, uint64_t>, DirectoryReader::Frame> found;
  std::map<DirectoryReader::Copy, int> results;
  do {
    for (uint64_t epoch = 0; epoch < kEpochs; ++epoch) {
      for (uint64_t block = 0; block < kBlocks; ++block) {
        const auto frame = reader->find_frame(BlockId{block}, stamp_of(epoch));
        if (frame && frame->address != 0) found[{block, epoch}] = *frame;
      }
    }
    for (const auto& [key, frame] : found) {
      Contents seen;
      const DirectoryReader::Copy result = copy(frame, seen);
      ++results[result];
      if (result == DirectoryReader::Copy::valid) {
        EXPECT_EQ(seen, Contents(key.first, key.second));
      }
    }
  } while (step());
  EXPECT_EQ(found.size(), kBlocks * kEpochs);
  EXPECT_GT(results[DirectoryReader::Copy::valid], 0);
  EXPECT_GT(results[DirectoryReader::Copy::changed], 0);
}

TEST_F(SteppedWriter, AKilledWriterLeavesADirectoryThatGivesNothing) {
  std::optional<DirectoryReader::Frame> frame;
  while (!frame || frame->address == 0) {
    ASSERT_TRUE(step());
    frame = reader->find_frame(BlockId{0}, stamp_of(0));
  }
  kill(owner, SIGKILL);
  ASSERT_FALSE(has_stopped());
  Contents seen;
  EXPECT_EQ(copy(*frame, seen), DirectoryReader::Copy::refused);
}

}  // namespace
}  // namespace epocharray
