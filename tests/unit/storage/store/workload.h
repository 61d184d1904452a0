// Random epochs on a store, checked against a model, through any number of crashes.
#pragma once

#include <map>

#include "io/disk.h"
#include "sim/random.h"
#include "storage/store/store.h"
#include "unit/storage/store/blocks.h"

namespace epocharray::store {

/// What outlives a crash: the ledger's last commit, and what the store has promised about it.
struct Model {
  using Extents = std::map<ExtentId, std::array<Token, kExtentBlocks>>;
  struct Coverage {
    int commits = 0, checkpoints = 0, seals = 0, reads_across_commits = 0;
    int found_prepared_and_committed = 0, found_prepared_and_aborted = 0;
    int seals_under_way_at_prepare = 0, refusals = 0;
    int deltas = 0, heals = 0;
  };

  bool is_adopted = false;
  Stamp commit;
  Generation generation{};
  Extents held;
  /// Seals that were begun but not acknowledged, and so may or may not count.
  Extents maybe_sealed;
  /// Every delta so far, joined. A checkpoint's snapshot is just that.
  std::string metadata;
  /// The bytes of the tokens that stand for a changed block.
  std::map<Token, std::string> changed;
  Coverage coverage;
};

/// One life of a worker's process. It reports differences as GoogleTest failures. Destroying it is
/// a crash; do that, like everything else, on the loop.
class Workload {
 public:
  struct Plan {
    uint64_t seed = 0;
    int epochs = 0;
    /// The process stops dead when so many disk requests have ended.
    uint64_t requests_until_crash = UINT64_MAX;
    uint64_t quota_bytes = 1 << 30;
    /// Whether blocks are given as encoded blocks of several lengths, or all as they are.
    bool compresses = false;
    /// Whether a few bytes of blocks are changed too, and such blocks are read in part and healed.
    bool is_sparse = false;
  };
  enum class Status { running, finished, crashed, disk_failed };

  Workload(Loop& loop, std::unique_ptr<Disk> disk, Model& model, Plan plan);
  ~Workload();
  Status status() const { return status_; }

 private:
  class UnevenDisk;
  using Staged = std::map<BlockId, Token>;

  Task<> live();
  Task<> recover();
  Task<> check_everything();
  Task<> check_read(BlockId block, Store::Version version, Token expected);
  Task<> run_epoch();
  Task<> stage_some(Staged& staged);
  Task<> change_some(Staged& staged);
  Task<> change(BlockId block, Token& token);
  Task<> check_part(BlockId block, Token expected);
  Task<> spoil_and_heal(BlockId block, Token token);
  Task<> rebuild(ExtentId extent);
  Task<> disturb();
  Task<> end_epoch(const Staged& staged);
  Task<> abort();
  Store::Prepare draw_prepare();
  void commit(const Store::Prepare& prepare, const Staged& staged);
  void learn_seals();

  ExtentId any_extent();
  BlockId any_block_of(ExtentId extent);
  Interval any_bytes();
  Buffer bytes_of(Token token) const;
  Buffer encode(Token token) const;
  Task<> stage(BlockId block, Token token);
  Task<> short_wait();

  Loop& loop_;
  Model& model_;
  Plan plan_;
  sim::Random random_;
  Status status_ = Status::running;
  const Buffer spoiled_ = block_of(0);  ///< What is read into this comes out corrupt.
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Store> store_;
  Scope readers_;
  Scope main_;
};

}  // namespace epocharray::store
