#include "platform/disk/file_disk.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/wait.h>

#include <algorithm>
#include <latch>
#include <random>

#include "base/hash.h"
#include "epocharray/errors.hpp"
#include "io/buffer_pool.h"
#include "unit/platform/disk/disk_modes.h"
#include "unit/temporary_folder.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using Kind = DiskRequest::Kind;
using testing::Each;

constexpr uint64_t kMiB = 1 << 20;

Buffer filled(uint64_t bytes, char value) {
  Buffer buffer(map_memory(bytes), bytes);
  std::ranges::fill(buffer.span(), static_cast<std::byte>(value));
  return buffer;
}

class FileDiskTest : public testing::TestWithParam<FileDiskOptions> {
 protected:
  void SetUp() override { reopen(); }
  void TearDown() override {
    loop.enter([&] { disk.reset(); });
  }

  uint64_t reopen() {
    std::latch done(1);
    Disk::Opened opened;
    loop.enter([&] {
      disk.reset();
      disk = open_file_disk(loop, folder, GetParam());
      disk->open({"file"}, [&](Disk::Opened result) {
        opened = std::move(result);
        done.count_down();
      });
    });
    done.wait();
    EXPECT_FALSE(opened.error);
    return opened.file_bytes.at(0);
  }

  /// Starts them in one turn of the loop, so that neighbours merge.
  std::vector<std::error_code> run(const std::vector<DiskRequest>& requests) {
    std::vector<std::error_code> errors(requests.size());
    std::latch done(std::ssize(requests));
    loop.enter([&] {
      for (size_t index = 0; index < requests.size(); ++index) {
        disk->start(requests[index], [&, index](std::error_code error) {
          errors[index] = error;
          done.count_down();
        });
      }
    });
    done.wait();
    return loop.enter([&] { return errors; });
  }
  void succeed(const std::vector<DiskRequest>& requests) {
    EXPECT_THAT(run(requests), Each(std::error_code()));
  }

  /// Meanwhile these requests must succeed.
  std::optional<uint64_t> other_writers(const std::vector<DiskRequest>& requests = {}) {
    std::latch done(1);
    Disk::Examined examined;
    loop.enter([&] {
      disk->examine([&](Disk::Examined result) {
        examined = std::move(result);
        done.count_down();
      });
    });
    succeed(requests);
    done.wait();
    return loop.enter([&] {
      EXPECT_FALSE(examined.error);
      return examined.other_writers;
    });
  }

  bool can_find_open_writers() {
    struct statfs system {};
    EXPECT_EQ(statfs(file.c_str(), &system), 0);
    return other_writers() && (system.f_type == EXT4_SUPER_MAGIC ||
                               system.f_type == XFS_SUPER_MAGIC || system.f_type == TMPFS_MAGIC);
  }

  uint64_t allocated_bytes() const {
    struct stat status {};
    EXPECT_EQ(stat(file.c_str(), &status), 0);
    return status.st_blocks * S_BLKSIZE;
  }

  TemporaryFolder parent;
  const fs::path folder = fs::path(parent.path()) / "machine" / "worker";
  const fs::path file = folder / "file";
  RealLoop loop;
  std::unique_ptr<Disk> disk;
};

/// They join waiting calls at either end, and close the gaps between calls. The second round's
/// writes follow reads, and so go a few at a time.
TEST_P(FileDiskTest, RequestsInAnyOrderKeepTheirOwnBytes) {
  constexpr uint64_t kPieces = 100, kBytes = 10 * kPageBytes;
  std::mt19937 random(1);
  for (const int round : {1, 2}) {
    const auto value_at = [&](uint64_t offset) {
      return static_cast<char>(round + offset / kBytes);
    };
    std::vector<DiskRequest> writes;
    std::vector<DiskRequest> reads;
    for (uint64_t offset = 0; offset < kPieces * kBytes; offset += kBytes) {
      writes.push_back({Kind::write, {}, offset, 0, filled(kBytes, value_at(offset))});
      reads.push_back({Kind::read, {}, offset, 0, filled(kBytes, 0)});
    }
    std::ranges::shuffle(writes, random);
    std::ranges::shuffle(reads, random);
    succeed(writes);
    succeed(reads);
    for (const DiskRequest& read : reads) {
      EXPECT_EQ(read.buffer.view().find_first_not_of(value_at(read.offset)), std::string::npos);
    }
  }
}

TEST_P(FileDiskTest, MergedRequestsKeepTheirOwnBytesAndReadZerosPastTheEnd) {
  constexpr uint64_t kPages = 600;
  const auto value_of = [](uint64_t page) {
    return page < kPages && page % 7 ? 1 + page % 100 : 0;
  };
  std::vector<DiskRequest> writes;
  std::vector<DiskRequest> reads;
  for (uint64_t page = 0; page < kPages + 10; ++page) {
    const Buffer bytes = filled(kPageBytes, static_cast<char>(value_of(page)));
    if (value_of(page) != 0) writes.push_back({Kind::write, {}, page * kPageBytes, 0, bytes});
    reads.push_back({Kind::read, {}, page * kPageBytes, 0, filled(kPageBytes, 'x')});
  }
  succeed(writes);
  succeed({{Kind::sync}});
  EXPECT_EQ(reopen(), kPages * kPageBytes);
  succeed(reads);
  for (uint64_t page = 0; page < reads.size(); ++page) {
    EXPECT_EQ(reads[page].buffer.view().find_first_not_of(static_cast<char>(value_of(page))),
              std::string_view::npos)
        << "page " << page;
  }
}

TEST_P(FileDiskTest, RequestsOfAllSizesShareTheContiguousArea) {
  std::vector<DiskRequest> writes;
  std::vector<DiskRequest> reads;
  uint64_t offset = 0;
  for (uint64_t index = 0; index < 100; ++index) {
    const uint64_t bytes = index == 50 ? 3 * kMiB : (1 + scramble(index) % 70) * kPageBytes;
    writes.push_back({Kind::write, {}, offset, 0, filled(bytes, static_cast<char>(index))});
    reads.push_back({Kind::read, {}, offset, 0, filled(bytes, 'x')});
    offset += bytes + (index % 3 == 0 ? kPageBytes : 0);
  }
  succeed(writes);
  succeed(reads);
  for (size_t index = 0; index < reads.size(); ++index) {
    EXPECT_TRUE(reads[index].buffer.view() == writes[index].buffer.view()) << "request " << index;
  }
}

TEST_P(FileDiskTest, OneCallMixesBuffersInHugePagesWithBouncedOnes) {
  constexpr uint64_t kBytes = 8 * kPageBytes;
  constexpr uint64_t kRequests = 12;
  const auto memory = std::make_shared<HugePages>(HugePages::kPageBytes);
  Buffer huge({memory, memory->data()}, HugePages::kPageBytes);
  const auto next_buffer = [&](bool is_huge, char value) {
    if (!is_huge) return filled(kBytes, value);
    Buffer buffer = std::exchange(huge, huge.after(kBytes)).first(kBytes);
    std::ranges::fill(buffer.span(), static_cast<std::byte>(value));
    return buffer;
  };
  std::vector<DiskRequest> writes;
  std::vector<DiskRequest> reads;
  for (uint64_t index = 0; index < kRequests; ++index) {
    const auto value = static_cast<char>('a' + index);
    writes.push_back({Kind::write, {}, index * kBytes, 0, next_buffer(index % 2 == 0, value)});
    reads.push_back({Kind::read, {}, index * kBytes, 0, next_buffer(index % 3 == 0, 'x')});
  }
  // A read past the end is short, and so is made twice.
  reads.push_back({Kind::read, {}, kRequests * kBytes, 0, filled(kBytes, 'x')});
  succeed(writes);
  succeed(reads);
  for (uint64_t index = 0; index < kRequests; ++index) {
    EXPECT_TRUE(reads[index].buffer.view() == writes[index].buffer.view()) << "request " << index;
  }
  EXPECT_TRUE(reads.back().buffer.view() == filled(kBytes, 0).view());
}

TEST_P(FileDiskTest, TakesSpaceAndGivesItBack) {
  succeed({{Kind::allocate, {}, 0, 8 * kMiB}});
  EXPECT_GE(allocated_bytes(), 8 * kMiB);
  succeed({{Kind::release, {}, kMiB, 6 * kMiB}});
  EXPECT_LT(allocated_bytes(), 3 * kMiB);
  EXPECT_EQ(reopen(), 8 * kMiB);
  succeed({{Kind::truncate, {}, kMiB}});
  EXPECT_EQ(reopen(), kMiB);
}

TEST_P(FileDiskTest, LeavesNothingInThePageCache) {
  struct statfs file_system {};
  statfs(file.c_str(), &file_system);
  if (file_system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "tmpfs is nothing but page cache";
  succeed({{Kind::write, {}, 0, 0, filled(4 * kMiB, 'a')}});
  succeed({{Kind::read, {}, kMiB, 0, filled(kMiB, 'x')}});

  const int descriptor = open(file.c_str(), O_RDONLY);
  void* mapped = mmap(nullptr, 4 * kMiB, PROT_READ, MAP_SHARED, descriptor, 0);
  std::vector<unsigned char> is_cached(4 * kMiB / getpagesize());
  ASSERT_EQ(mincore(mapped, 4 * kMiB, is_cached.data()), 0);
  EXPECT_EQ(std::ranges::count(is_cached, 1), 0);
  munmap(mapped, 4 * kMiB);
  close(descriptor);
}

TEST_P(FileDiskTest, AMappingCountsAsAWriterForAsLongAsItLasts) {
  if (!can_find_open_writers()) GTEST_SKIP() << "no leases, or no events";
  void* const mapping = mmap(nullptr, kPageBytes, PROT_READ | PROT_WRITE, MAP_SHARED,
                             Descriptor(open(file.c_str(), O_RDWR)).get(), 0);
  reopen();  // So no event tells of it.
  const auto first = other_writers(), second = other_writers();
  EXPECT_GT(first, 0U);
  EXPECT_GT(second, first);
  munmap(mapping, kPageBytes);
  const auto last = other_writers();
  EXPECT_EQ(other_writers(), last);
}

TEST_P(FileDiskTest, ReadersAndForkedChildrenAreNoWritersAndDisturbNoRequest) {
  if (!can_find_open_writers()) GTEST_SKIP() << "no leases, or no events";
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
  const Descriptor to_child(sockets[0]), to_parent(sockets[1]);
  char byte = 0;
  const pid_t child = fork();
  if (child == 0) _exit(write(to_parent.get(), &byte, 1) + read(to_parent.get(), &byte, 1) != 2);
  ASSERT_EQ(read(to_child.get(), &byte, 1), 1);

  std::vector<DiskRequest> writes;
  for (uint64_t page = 0; page < 200; page += 2) {
    writes.push_back({Kind::write, {}, page * kPageBytes, 0, filled(kPageBytes, 'x')});
  }
  for (int round = 0; round < 10; ++round) {
    const Descriptor reader(open(file.c_str(), O_RDONLY));
    other_writers(writes);
    EXPECT_NE(flock(reader.get(), LOCK_EX | LOCK_NB), 0);  // A successor would still have to wait.
  }
  // On a busy machine io_uring may let go of a descriptor late, which passes for a writer once.
  bool has_settled = false;
  for (int tries = 0; tries < 100 && !has_settled; ++tries) {
    const auto before = other_writers();
    const Descriptor reader(open(file.c_str(), O_RDONLY));
    has_settled = other_writers() == before;
  }
  EXPECT_TRUE(has_settled);
  EXPECT_EQ(write(to_child.get(), &byte, 1), 1);
  waitpid(child, nullptr, 0);
}

TEST_P(FileDiskTest, ALimitOnFileSizeIsAFullDisk) {
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit small{kMiB, before.rlim_max};
  setrlimit(RLIMIT_FSIZE, &small);
  const auto errors =
      run({{Kind::allocate, {}, 0, 2 * kMiB}, {Kind::write, {}, kMiB / 2, 0, filled(kMiB, 'a')}});
  setrlimit(RLIMIT_FSIZE, &before);
  EXPECT_THAT(errors, Each(std::errc::no_space_on_device));
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // They dislike a new user.
TEST_P(FileDiskTest, ALimitOnThreadsIsNoFaultOfTheDisk) {
  constexpr uid_t kNobody = 65534;  // The limit does not bind root.
  const bool was_root = getuid() == 0 && setresuid(kNobody, kNobody, 0) == 0;
  rlimit before{};
  getrlimit(RLIMIT_NPROC, &before);
  const rlimit none{1, before.rlim_max};
  setrlimit(RLIMIT_NPROC, &none);
  succeed({{Kind::write, {}, 0, 0, filled(kMiB, 'a')}});
  succeed({{Kind::sync}});
  setrlimit(RLIMIT_NPROC, &before);
  EXPECT_TRUE(!was_root || setresuid(0, 0, 0) == 0);
}
#endif

TEST_P(FileDiskTest, DestroyingItDropsCallbacksAndLetsGoOfBuffers) {
  BufferPool pool(loop, 200, kPageBytes);
  std::latch first_done(1);
  int callbacks = 0;
  loop.enter([&] {
    for (uint64_t page = 0; page < pool.count(); ++page) {
      disk->start({Kind::write, {}, 2 * page * kPageBytes, 0, pool.try_acquire()}, [&](auto) {
        disk.reset();
        if (++callbacks == 1) first_done.count_down();
      });
    }
  });
  first_done.wait();
  reopen();
  EXPECT_EQ(callbacks, 1);
  EXPECT_EQ(pool.available(), pool.count());
}

TEST_P(FileDiskTest, TheFolderIsPrivateAndHasOneUser) {
  EXPECT_EQ(fs::status(folder).permissions(), fs::perms::owner_all);
  EXPECT_THAT([&] { loop.enter([&] { open_file_disk(loop, folder); }); },
              testing::ThrowsMessage<UsageError>(testing::HasSubstr("in use")));
  EXPECT_THROW(loop.enter([&] { open_file_disk(loop, file / "below_a_file"); }), UsageError);
}

INSTANTIATE_TEST_SUITE_P(Modes, FileDiskTest, all_disk_modes(), testing::PrintToStringParamName());

}  // namespace
}  // namespace epocharray
