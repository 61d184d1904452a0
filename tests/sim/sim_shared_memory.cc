#include "sim/sim_shared_memory.h"

#include <cstring>

namespace epocharray::sim {
namespace {

class SimNeighbour final : public Neighbour {
 public:
  SimNeighbour(const SharedTables& all, Loop& loop, std::shared_ptr<SharedTables::Table> table)
      : all_(all), loop_(loop), table_(std::move(table)) {}

  std::span<const uint64_t> table() const override { return table_->words; }

  bool read_table(size_t first_word, std::span<uint64_t> into) override {
    if (first_word + into.size() > table_->words.size()) return false;
    std::copy_n(&table_->words[first_word], into.size(), into.begin());
    return true;
  }

  Task<bool> read_memory(uint64_t address, std::span<std::byte> into) override {
    const auto* from = reinterpret_cast<const std::byte*>(address);  // NOLINT
    const size_t cut = loop_.random() % into.size();
    if (!table_->is_owner_alive) co_return false;
    std::memcpy(into.data(), from, cut);
    if (loop_.random() % 4 == 0) co_await sleep(loop_, up_to(all_.longest_copy));
    if (!table_->is_owner_alive) co_return false;
    std::memcpy(into.data() + cut, from + cut, into.size() - cut);
    co_return true;
  }

  void read_blocks_file(uint64_t offset, Buffer into,
                        std::function<void(std::error_code)> done) override {
    reads_.spawn(read(offset, std::move(into), std::move(done)));
  }

 private:
  Duration up_to(Duration limit) { return Duration(loop_.random() % (limit.count() + 1)); }

  Task<> read(uint64_t offset, Buffer into, std::function<void(std::error_code)> done) {
    const SimDisk& disk = table_->disk;
    co_await sleep(loop_, up_to(disk.faults.max_latency));
    while (disk.faults.requests_until_hang == 0) {
      co_await sleep(loop_, std::chrono::milliseconds(100));
    }
    if (disk.faults.block_reads_to_fail > 0)
      co_return done(std::make_error_code(std::errc::io_error));
    disk.peek("blocks", offset, into.span());
    done({});
  }

  const SharedTables& all_;
  Loop& loop_;
  const std::shared_ptr<SharedTables::Table> table_;
  Scope reads_;
};

}  // namespace

SimSharedMemory::~SimSharedMemory() {
  if (own_) own_->is_owner_alive = false;
}

std::span<uint64_t> SimSharedMemory::create(size_t words) {
  own_ = std::make_shared<SharedTables::Table>(
      SharedTables::Table{std::vector<uint64_t>(words), disk_});
  all_.tables.push_back(own_);
  handle_ = all_.tables.size();
  return own_->words;
}

std::unique_ptr<Neighbour> SimSharedMemory::attach(uint64_t handle) {
  std::shared_ptr<SharedTables::Table> table = all_.tables.at(handle - 1).lock();
  if (!table || !table->is_owner_alive) return nullptr;
  return std::make_unique<SimNeighbour>(all_, loop_, std::move(table));
}

}  // namespace epocharray::sim
