#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <random>
#include <thread>

#include "epocharray/epocharray.hpp"
#include "inspection/in_parallel.h"
#include "inspection/recent.h"
#include "unit/inspection/small_checkpoint.h"
#include "unit/temporary_folder.h"

namespace epocharray {
namespace {

class SavedStore : public testing::Test {
 protected:
  SavedStore() { saved.write(folder.path()); }

  SavedArray<uint64_t> open() const { return Store::open(folder.path()).array<uint64_t>("x"); }
  uint64_t expected(uint64_t index) const { return index < saved.written ? index : 0; }

  TemporaryFolder folder;
  SmallCheckpoint saved{1500};  // Enough for one read to take several threads.
};

TEST_F(SavedStore, ManyThreadsReadRangesAndIndicesOfAnyNumberAndLength) {
  const SavedArray<uint64_t> x = open();
  in_parallel(60, 4, [&](size_t seed) {
    std::mt19937_64 random(seed);
    std::vector<Range> ranges(seed % 5);
    std::vector<uint64_t> indices;
    for (Range& range : ranges) {
      range.begin = random() % x.size();
      range.end = std::min(x.size(), range.begin + random() % (uint64_t{1} << seed % 14));
      for (uint64_t index = range.begin; index < range.end; ++index) indices.push_back(index);
    }
    std::vector<uint64_t> found(indices.size(), 1);
    x.get_scattered(ranges, found);
    for (size_t i = 0; i < found.size(); ++i) ASSERT_EQ(found[i], expected(indices[i]));
    std::ranges::shuffle(indices, random);
    x.gather(indices, found);
    for (size_t i = 0; i < found.size(); ++i) ASSERT_EQ(found[i], expected(indices[i]));
  });
  std::vector<uint64_t> all(x.size() - 3, 1);
  x.get(3, all);
  for (size_t i = 0; i < all.size(); ++i) ASSERT_EQ(all[i], expected(3 + i));
}

TEST_F(SavedStore, MistakesAreUsageErrors) {
  const Store store = Store::open(folder.path() + "@5");
  EXPECT_EQ(store.arrays(), std::vector{open().info()});
  EXPECT_THROW(Store::open(folder.path(), 4), UsageError);
  EXPECT_THROW(Store::open(folder.path() + "@5", 4), UsageError);
  EXPECT_THROW(Store::open(folder.path() + "/nothing"), UsageError);
  EXPECT_THROW(store.array("y"), UsageError);
  EXPECT_THROW(store.array<double>("x"), UsageError);
  EXPECT_THROW(store.array<Range>("x"), UsageError);
  std::array<uint64_t, 2> two{};
  EXPECT_THROW(open().get(open().size() - 1, two), UsageError);
  EXPECT_THROW(open().get(UINT64_MAX, two), UsageError);
  EXPECT_THROW(open().gather(std::array{uint64_t{0}, UINT64_MAX}, two), UsageError);
  EXPECT_THROW(open().gather(std::array{uint64_t{0}}, two), UsageError);
  EXPECT_THROW(store.array("x").get(0, std::as_writable_bytes(std::span(two)).first(9)),
               UsageError);
}

TEST_F(SavedStore, DamageThatAnotherThreadMeetsReachesTheCaller) {
  saved.data[saved.data.size() * 3 / 4] ^= 1;
  saved.write(folder.path());
  std::vector<uint64_t> all(saved.written);
  EXPECT_THAT([&] { open().get(0, all); },
              testing::ThrowsMessage<DataUnavailable>(testing::HasSubstr("of array 'x'")));
  EXPECT_EQ(open().get(77), 77);
}

TEST(Recent, AChildThatIsForkedBesideABusyThreadCanUseIt) {
  const Recent<int> cache(1);
  const auto get = [&] { return *cache.get(0, [] { return std::make_shared<int>(7); }); };
  get();
  const std::jthread busy([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) get();
  });
  for (int i = 0; i < 100; ++i) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(30);
      raise(get() == 7 ? SIGKILL : SIGABRT);  // A sanitizer would check a process that exits.
    }
    int status = 0;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_EQ(WTERMSIG(status), SIGKILL);
  }
}

}  // namespace
}  // namespace epocharray
