// How a machine's workers act as one: each reads what the others hold, without a message.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "data/fetch/fetcher.h"
#include "data/sharing/directory.h"

namespace epocharray {

/// A load tries this class before the Fetcher. It looks for a committed block in the caches of this
/// machine's other workers, its *neighbours*, and then in their files. If a neighbour is already
/// fetching the block from another machine, it waits briefly for that fetch, so that the block
/// crosses the network once. If anything goes wrong, the Fetcher gets the block in the usual way.
///
/// It also keeps this worker's own directory in step with the epochs. It lives for one generation,
/// on the loop. journal/machine-sharing.md has the measurements.
class MachineSharing {
 public:
  /// `own` is null if this worker shares nothing. It then reads nothing of its neighbours either.
  MachineSharing(Context& context, SharedMemory& memory, DirectoryWriter* own, const Peers& peers,
                 const Store& store, Cache& cache);
  ~MachineSharing();

  /// Call `open` at the start of each epoch. Call `close` at its end, before the store commits what
  /// it has prepared.
  void open(const Layout& layout);
  void close();

  /// As Fetcher::committed.
  Task<Buffer> committed(BlockId block, Buffer into, Fetcher& fetcher);
  /// Whether a neighbour has the block in its cache, or is fetching it.
  bool is_cached_near(BlockId block) const;
  /// Whether the block can probably be read from this worker's file or a neighbour's.
  bool is_stored_near(BlockId block) const;
  /// Lists a frame that holds exactly the committed bytes in this worker's directory. The cache has
  /// it removed again before the frame changes or is reused.
  void offer(const Cache::Entry& entry);
  /// Stops waiting for a neighbour's fetch of the block. Call it when a peer asks this worker for
  /// the block: that peer may be the very neighbour whose fetch this worker is waiting for.
  void stop_awaiting(BlockId block);

 private:
  struct Member {
    WorkerId id;
    DirectoryReader directory;
    bool has_readable_memory = true;
    // After one wait has timed out, this worker no longer waits for that neighbour's fetches, or
    // reads its file, for the rest of the epoch.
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
