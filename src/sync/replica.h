// This worker's copy of the last commit: its store, and the metadata that the store keeps.
#pragma once

#include "io/context.h"
#include "metadata/metadata.h"
#include "store/store.h"

namespace epocharray {

/// Moves the two from one commit to the next together, and keeps them in line with the ledger.
class Replica {
 public:
  /// `block_bytes` is the ledger's.
  Replica(Context& context, std::unique_ptr<Store> store, uint32_t block_bytes);

  Store& store() { return *store_; }
  const Metadata& metadata() const { return metadata_; }

  /// Commits or drops what is prepared, if the record says which. Returns whether this disk is then
  /// at the record's last commit. Throws UsageError, and changes nothing, if the disk is another
  /// store's or is ahead of the ledger.
  bool reconcile(const wire::LedgerRecord& record);
  /// Starts over at the record's last commit, holding nothing.
  Task<> adopt(StoreId id, Stamp commit, std::string snapshot);

  Task<> prepare(Stamp commit, wire::Delta delta, std::vector<ExtentId> gained,
                 std::vector<ExtentId> dropped);
  void commit();
  /// Replaces the manifest's log by a checkpoint, in the background, if the store wants that.
  void checkpoint_if_wanted();

  /// How often `commit` has run, and the outcome of the last time.
  uint64_t commits() const { return commits_; }
  const wire::Outcome& last_outcome() const { return last_outcome_; }

 private:
  void check_belongs_to(const wire::LedgerRecord& record) const;

  Context& context_;
  std::unique_ptr<Store> store_;
  Metadata metadata_;
  wire::Delta prepared_;
  uint64_t commits_ = 0;
  wire::Outcome last_outcome_;
};

}  // namespace epocharray
