// The simulated form of the shared-memory seam.
#pragma once

#include "io/shared_memory.h"
#include "sim/sim_disk.h"

namespace epocharray::sim {

/// The tables of all processes that have made one. A handle is a place in the list, plus one.
struct SharedTables {
  struct Table {
    std::vector<uint64_t> words;
    const SimDisk& disk;
    bool is_owner_alive = true;
  };
  std::vector<std::weak_ptr<Table>> tables;
  /// How long a reader may stand still in the middle of copying a frame.
  Duration longest_copy = std::chrono::milliseconds(5);
};

/// One process's access. A copy takes time, so the owner can reuse the frame, commit or die while
/// it is half done, and a pause can strike the reader there.
class SimSharedMemory final : public SharedMemory {
 public:
  SimSharedMemory(SharedTables& all, Loop& loop, const SimDisk& disk)
      : all_(all), loop_(loop), disk_(disk) {}
  ~SimSharedMemory() override;

  std::span<uint64_t> create(size_t words) override;
  uint64_t handle() const override { return handle_; }
  std::unique_ptr<Neighbour> attach(uint64_t handle) override;

 private:
  SharedTables& all_;
  Loop& loop_;
  const SimDisk& disk_;
  std::shared_ptr<SharedTables::Table> own_;
  uint64_t handle_ = 0;
};

}  // namespace epocharray::sim
