// Measures the store alone: several workers' stores on one disk, with no cache and no network.
// journal/disk-io.md quotes it.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <filesystem>
#include <latch>

#include "base/hash.h"
#include "base/settings.h"
#include "bench/measure/stopwatch.h"
#include "bench/measure/usage.h"
#include "io/buffer_pool.h"
#include "platform/disk/file_disk.h"
#include "storage/store/store.h"

namespace epocharray {
namespace {

struct StoreBench {
  std::string folder;
  size_t workers = 16;
  uint64_t extents = 64;  ///< For each worker.
  uint32_t block_bytes = kDefaultBlockBytes;
  size_t outstanding = 32;
  uint64_t streams = 1;
  size_t idle_syncs = 0;
  FileDiskOptions disk;
};

/// One worker's store. Its tasks run on its own loop.
class Worker {
 public:
  Worker(const StoreBench& settings, size_t number) : settings_(settings) {
    loop_.enter([&] {
      disk_ = open_file_disk(loop_, fmt::format("{}/{}", settings.folder, number), settings.disk);
    });
  }
  ~Worker() {
    loop_.enter([&] {
      store_.reset();
      disk_.reset();
    });
  }

  void start(Task<> (Worker::*step)(), std::latch& done) {
    loop_.enter([&] { scope_.spawn(count_down((this->*step)(), done)); });
  }

  Task<> open() {
    const Store::Options options{"bench", UINT64_MAX};
    store_ = co_await Store::open(loop_, *disk_, options);
    co_await store_->install_snapshot(StoreId{1}, settings_.block_bytes, {}, "", nullptr);
    // Incompressible, in case something below the file system cares.
    auto* words = reinterpret_cast<uint64_t*>(buffers_.address_of(0));
    std::generate_n(words, buffers_.count() * buffers_.buffer_bytes() / sizeof *words,
                    [&] { return loop_.random(); });
  }

  /// Blocks arrive from `streams` writers in turn, each of which goes through an extent in order.
  Task<> write() {
    const uint64_t streams = settings_.streams;
    TaskGroup writes(loop_);
    for (uint64_t turn = 0; turn < blocks(); ++turn) {
      const BlockId block{turn % streams * (blocks() / streams) + turn / streams};
      Buffer buffer = co_await buffers_.acquire();
      std::ranges::copy(std::as_bytes(std::span(&turn, 1)), buffer.data());
      const uint32_t sum = checksum(buffer.span());
      writes.spawn(store_->stage(block, std::move(buffer), sum));
    }
    co_await writes.wait();
    co_await commit(settings_.extents);
  }

  Task<> scan() { return read(false); }
  Task<> read_scattered() { return read(true); }
  Task<> sync() { return commit(0); }

 private:
  static Task<> count_down(Task<> task, std::latch& done) {
    co_await task;
    done.count_down();
  }
  uint64_t blocks() const { return settings_.extents * kExtentBlocks; }

  Task<> commit(uint64_t gained_extents) {
    Store::Prepare prepare{.commit = {Generation{1}, next(store_->committed().epoch)}};
    for (uint64_t extent = 0; extent < gained_extents; ++extent) {
      prepare.gained.push_back(ExtentId{extent});
    }
    co_await store_->prepare(prepare);
    store_->commit();
    if (store_->wants_checkpoint()) store_->checkpoint("");
  }

  Task<> read(bool scattered) {
    TaskGroup reads(loop_);
    for (uint64_t turn = 0; turn < blocks(); ++turn) {
      Buffer buffer = co_await buffers_.acquire();
      reads.spawn(
          read_block(BlockId{scattered ? scramble(turn) % blocks() : turn}, std::move(buffer)));
    }
    co_await reads.wait();
  }

  Task<> read_block(BlockId block, Buffer into) {
    const Store::Read read = co_await store_->read(block, Store::Version::committed, into);
    EA_CHECK(read.status == Store::Read::Status::data);
  }

  const StoreBench& settings_;
  RealLoop loop_;
  BufferPool buffers_{loop_, settings_.outstanding, settings_.block_bytes};
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Store> store_;
  Scope scope_;
};

/// Runs a step on all workers at once, and returns the seconds until the last has finished.
double run(std::deque<Worker>& workers, Task<> (Worker::*step)()) {
  const bench::Stopwatch watch;
  std::latch done(std::ssize(workers));
  for (Worker& worker : workers) worker.start(step, done);
  done.wait();
  return watch.seconds();
}

void measure_transfers(std::deque<Worker>& workers, const StoreBench& settings) {
  const auto blocks = static_cast<double>(settings.workers * settings.extents * kExtentBlocks);
  const auto measure = [&](const char* name, Task<> (Worker::*step)()) {
    const double cpu_before = bench::cpu_seconds();
    const double seconds = run(workers, step);
    fmt::print("{} {:.0f} MB/s {:.1f} CPU us/block\n", name,
               blocks * settings.block_bytes / seconds / 1e6,
               (bench::cpu_seconds() - cpu_before) / blocks * 1e6);
  };
  measure("grow", &Worker::write);
  run(workers, &Worker::write);  // Makes the second copy, whose slots the next step reuses.
  measure("rewrite", &Worker::write);
  measure("scan", &Worker::scan);
  measure("scattered", &Worker::read_scattered);
}

void measure_syncs(std::deque<Worker>& workers, size_t count) {
  std::vector<double> ms(count);
  for (double& one : ms) one = run(workers, &Worker::sync) * 1e3;
  std::ranges::sort(ms);
  fmt::print("sync {:.2f} p50 ms {:.2f} p99 ms\n", ms[count / 2], ms[count * 99 / 100]);
}

}  // namespace
}  // namespace epocharray

int main(int argc, char** argv) {
  using namespace epocharray;
  StoreBench settings;
  CLI::App app("Measures the store alone");
  app.add_option("folder", settings.folder, "Made, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--workers", settings.workers);
  app.add_option("--extents", settings.extents, "For each worker");
  app.add_option("--block-bytes", settings.block_bytes);
  app.add_option("--outstanding", settings.outstanding, "Blocks that a worker has under way");
  app.add_option("--streams", settings.streams, "Extents written side by side; divides --extents");
  app.add_option("--idle-syncs", settings.idle_syncs, "Time so many empty epochs instead");
  app.add_option("--direct", settings.disk.direct);
  app.add_option("--io-uring", settings.disk.io_uring);
  app.add_option("--contiguous", settings.disk.contiguous);
  app.add_option("--depth", settings.disk.depth);
  app.add_option("--merge-bytes", settings.disk.merge_bytes);
  CLI11_PARSE(app, argc, argv);

  const Finally clean_up([&] { std::filesystem::remove_all(settings.folder); });
  std::deque<Worker> workers;
  while (workers.size() < settings.workers) workers.emplace_back(settings, workers.size());
  run(workers, &Worker::open);
  if (settings.idle_syncs > 0) {
    measure_syncs(workers, settings.idle_syncs);
  } else {
    measure_transfers(workers, settings);
  }
}
