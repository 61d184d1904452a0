#pragma once

#include <gtest/gtest.h>

#include "sim/sim_disk.h"
#include "sim/world.h"
#include "storage/store/store.h"
#include "unit/storage/store/blocks.h"

namespace epocharray::store {

using namespace std::chrono_literals;

/// A new store on a simulated disk, driven by plain calls that return when their task has ended.
class SimulatedStore : public testing::Test {
 protected:
  void SetUp() override { start_afresh(); }

  void start_afresh() {
    store.reset();
    access.reset();
    disk.wipe();
    restart();
    wait(store->install_snapshot(kTestStore, kTestBlockBytes, {}, "new", nullptr));
  }

  /// A new process on the same disk.
  void restart() {
    store.reset();
    access.reset();
    access = disk.attach(loop);
    store = wait(Store::open(loop, *access, options));
  }

  template <class T>
  T wait(Task<T> task) {
    std::conditional_t<std::is_void_v<T>, bool, T> result{};
    TaskGroup group(loop);
    group.spawn(keep(std::move(task), result));
    bool is_done = false;
    std::exception_ptr error;
    Scope scope([&](std::exception_ptr thrown) { error = std::move(thrown); });
    scope.spawn(keep(group.wait(), is_done));
    loop.run_ready();
    if (!world.run_until([&] { return is_done || error; }, 1h)) throw std::logic_error("it hangs");
    if (error) std::rethrow_exception(error);
    if constexpr (!std::is_void_v<T>) return result;
  }

  Task<> staging(uint64_t block, Token token) {
    const Buffer encoded = compresses ? compressed(token) : block_of(token);
    return store->stage(BlockId{block}, encoded, checksum(encoded.span()));
  }
  /// Stages `token` in the blocks from `first` on.
  void stage(uint64_t first, uint64_t count, Token token) {
    for (uint64_t block = first; block < first + count; ++block) wait(staging(block, token));
  }

  static std::vector<ExtentId> extents(uint64_t first, uint64_t count) {
    std::vector<ExtentId> list;
    while (list.size() < count) list.push_back(ExtentId{first + list.size()});
    return list;
  }

  void prepare(Store::Prepare changes = {}) {
    changes.commit = {Generation{1}, next(store->committed().epoch)};
    wait(store->prepare(std::move(changes)));
  }
  /// Ends an epoch as a worker does.
  void commit(Store::Prepare changes = {}) {
    prepare(std::move(changes));
    store->commit();
    if (store->wants_checkpoint()) store->checkpoint(snapshot);
  }
  void write_extents(uint64_t first, uint64_t count, Token token) {
    stage(first * kExtentBlocks, count * kExtentBlocks, token);
    commit({.gained = extents(first, count)});
  }

  /// Empty if the block is corrupt.
  std::optional<Token> read(uint64_t block) {
    const Buffer into = block_of(0);
    const Store::Read result = wait(store->read(BlockId{block}, Store::Version::committed, into));
    if (result.status == Store::Read::Status::corrupt) return std::nullopt;
    return *reinterpret_cast<const Token*>(into.data());
  }

  /// Once the background has had its time. The store's own count must agree with the disk's.
  uint64_t settled_bytes() {
    loop.run_ready();
    world.run_for(1s);
    EXPECT_EQ(store->allocated_bytes(), disk.allocated_bytes());
    return disk.allocated_bytes();
  }

  sim::World world{1};
  sim::SimLoop& loop = world.new_loop();
  sim::SimDisk disk{1};
  Counters counters;
  Store::Options options{
      .worker_name = "host/3", .quota_bytes = 1 << 30, .hang_timeout = 5s, .counters = &counters};
  bool compresses = false;
  std::string snapshot = "snapshot";
  std::unique_ptr<Disk> access;
  std::unique_ptr<Store> store;

 private:
  template <class T>
  static Task<> keep(Task<T> task, T& result) {
    result = co_await task;
  }
  static Task<> keep(Task<> task, bool& is_done) {
    co_await task;
    is_done = true;
  }
};

}  // namespace epocharray::store
