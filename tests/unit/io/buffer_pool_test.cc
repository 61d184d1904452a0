#include "io/buffer_pool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "unit/io/manual_loop.h"

namespace epocharray {
namespace {

using testing::ElementsAre;

constexpr size_t kPageBytes = 4096;

class BufferPoolTest : public testing::Test {
 protected:
  Task<> borrow(int name) {
    const Buffer buffer = co_await pool_.acquire();
    served_.push_back(name);
  }

  ManualLoop loop_;
  BufferPool pool_{loop_, 1, kPageBytes};
  std::vector<int> served_;
  Scope scope_;
};

TEST_F(BufferPoolTest, ReleasingMemoryLeavesTheNeighboursAndTheHugePagesBeforeThem) {
  constexpr size_t kBufferBytes = HugePages::kPageBytes / 4;
  BufferPool pool(loop_, 13, kBufferBytes);
  std::vector<Buffer> buffers;
  while (const Buffer buffer = pool.try_acquire()) buffers.push_back(buffer);
  for (const Buffer& buffer : buffers) std::ranges::fill(buffer.span(), std::byte{1});
  const bool has_huge_pages = HugePages::contain(buffers[0].span());
  EXPECT_EQ(HugePages::contain(buffers[11].span()), has_huge_pages);
  EXPECT_FALSE(HugePages::contain(buffers[12].span()));

  pool.release_memory(std::vector{buffers[9], buffers[5], buffers[6]});
  for (size_t index = 0; index < buffers.size(); ++index) {
    const bool is_released = index == 5 || index == 6 || index == 9;
    EXPECT_EQ(std::ranges::count(buffers[index].span(), std::byte{1}),
              is_released ? 0 : kBufferBytes);
    EXPECT_EQ(HugePages::contain(buffers[index].span()), has_huge_pages && index < 4);
  }
}

TEST_F(BufferPoolTest, ABufferIsAlignedAndComesBackWithItsLastCopy) {
  Buffer part = pool_.try_acquire().first(10);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(part.data()) % kPageBytes, 0);
  EXPECT_FALSE(pool_.try_acquire());
  part = {};
  EXPECT_EQ(pool_.available(), 1);
}

TEST_F(BufferPoolTest, WaitersAreServedInOrderAndNobodyJumpsTheQueue) {
  Buffer held = pool_.try_acquire();
  for (int name : {1, 2, 3}) scope_.spawn(borrow(name));
  held = {};
  EXPECT_FALSE(pool_.try_acquire());
  loop_.run_ready();
  EXPECT_THAT(served_, ElementsAre(1, 2, 3));
}

TEST_F(BufferPoolTest, CancelledWaitersPassTheirTurnOnEvenIfAlreadyServed) {
  Buffer held = pool_.try_acquire();
  Scope served_then_cancelled;
  Scope cancelled;
  cancelled.spawn(borrow(1));
  served_then_cancelled.spawn(borrow(2));
  scope_.spawn(borrow(3));
  cancelled.clear();
  held = {};
  served_then_cancelled.clear();
  loop_.run_ready();
  EXPECT_THAT(served_, ElementsAre(3));
  EXPECT_EQ(pool_.available(), 1);
}

TEST_F(BufferPoolTest, ABufferMayOutliveItsPool) {
  const Buffer buffer = BufferPool(loop_, 1, kPageBytes).try_acquire();
  buffer.span().back() = std::byte{7};
  EXPECT_EQ(buffer.view().back(), 7);
}

}  // namespace
}  // namespace epocharray
