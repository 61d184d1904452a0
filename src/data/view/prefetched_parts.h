// Small parts of remote blocks that are fetched before the program reads them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <deque>

#include "data/fetch/parts.h"
#include "data/view/part_policy.h"

namespace epocharray {

/// Each part holds committed bytes, waits on the heap for one read, and is then forgotten. It lives
/// for one epoch, on the loop.
class PrefetchedParts {
 public:
  struct Part : boost::intrusive::list_base_hook<> {
    Part(Loop& loop, BlockId block, Interval bytes, WorkerId holder)
        : block(block), bytes(bytes), holder(holder), answered(loop) {}

    const BlockId block;
    const Interval bytes;
    const WorkerId holder;
    bool is_answered = false;
    Signal answered;
    std::vector<std::byte> data;  ///< Stays empty if the holder does not send it.
  };

  /// `policy` is told of the parts that nobody reads.
  PrefetchedParts(Context& context, Peers& peers, PartPolicy& policy, uint32_t block_bytes,
                  Scope::OnError on_error);

  /// Null unless a part with these bytes has been asked for.
  const Part* find(BlockId block, Interval bytes) const;
  /// Whether so many requests are under way that no more should be started.
  bool is_busy() const;
  /// The block must have no part yet.
  void start(BlockId block, Interval bytes, WorkerId holder);
  /// As `find`, for the read. The part's request goes out now, if it has not yet.
  std::shared_ptr<Part> take(BlockId block, Interval bytes);
  void drop(BlockId block);
  /// Cancels all requests. Nobody may be waiting for a part.
  void close();

 private:
  using Parts = std::vector<std::shared_ptr<Part>>;

  std::shared_ptr<Part> remove(BlockId block);
  void send_queued();
  Task<> fetch(PartsRequest request, Parts parts);

  Context& context_;
  Peers& peers_;
  PartPolicy& policy_;
  const uint32_t block_bytes_;
  absl::flat_hash_map<BlockId, std::shared_ptr<Part>> parts_;
  boost::intrusive::list<Part> by_age_;
  size_t bytes_ = 0;
  Parts queued_;
  size_t requests_ = 0;  // Under way.
  Scope scope_;
};

}  // namespace epocharray
