// How a machine's workers act as one: each reads what the others hold, without a message.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "data/fetch/fetcher.h"
#include "data/sharing/directory.h"

namespace epocharray {

/// Stands before the Fetcher. It looks for a committed block in the caches of this machine's other
/// workers, its *neighbours*, and then in their files. If a neighbour is fetching the block from
/// another machine just now, it gives that fetch a moment, so the block crosses the network once.
/// Whatever goes wrong, the Fetcher gets the block in the usual way.
///
/// It also keeps this worker's own directory in step with the epochs. It lives for one generation,
/// on the loop. journal/machine-sharing.md has the measurements.
class MachineSharing {
 public:
  /// `own` is null if this worker shares nothing. It then reads nothing of its neighbours either.
  MachineSharing(Context& context, SharedMemory& memory, DirectoryWriter* own, const Peers& peers,
                 const Store& store, Cache& cache);
  ~MachineSharing();

  /// At the start of each epoch, and at its end, before the store commits what it has prepared.
  void open(const Layout& layout);
  void close();

  /// As Fetcher::committed.
  Task<Buffer> committed(BlockId block, Buffer into, Fetcher& fetcher);
  /// Whether the block can probably be had without a message.
  bool is_near(BlockId block) const;
  /// Lists a frame that holds exactly the committed bytes. The cache reports when that ends.
  void offer(const Cache::Entry& entry);
  /// For when a peer wants the block from this worker. That may be the neighbour that is fetching
  /// it.
  void stop_awaiting(BlockId block);

 private:
  struct Member {
    WorkerId id;
    DirectoryReader directory;
    bool has_readable_memory = true;
    // After one wait in vain, the epoch goes on without that neighbour's fetches, or its file.
    bool is_slow_to_fetch = false;
    bool is_slow_to_read = false;
  };

  Task<bool> from_caches(BlockId block, Buffer into);
  Task<bool> from_file(BlockId block, Placement placement, Buffer& into);
  Task<bool> read_file(Member& member, DirectoryReader::Stored stored, Buffer& into);
  Member* find_fetcher(BlockId block);
  Task<> await_fetch(Member& member, BlockId block);
  Task<> poll();

  Context& context_;
  DirectoryWriter* const own_;
  const Peers& peers_;
  const Store& store_;
  Cache& cache_;
  std::vector<Member> neighbours_;
  const Layout* layout_ = nullptr;
  int epochs_opened_ = 0;
  std::vector<ExtentId> changed_extents_;
  absl::flat_hash_set<BlockId> awaited_;  // At most one for each load.
  bool is_polling_ = false;
  Signal polled_;
  Scope scope_;
};

}  // namespace epocharray
