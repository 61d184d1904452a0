// Arrays into which all workers add in one epoch, without claims.
#pragma once

#include <map>

#include "data/accumulate/applier.h"
#include "rpc/rounds.h"

namespace epocharray {

/// One worker, the *collector*, receives all updates of an extent. It is the extent's owner, or for
/// a new extent a worker chosen by hash. Nothing else happens before the sync, so reads show the
/// last commit. At the sync the collector combines the updates with the committed blocks, and
/// writes the results as a program would. Since only one worker computes each result, both replicas
/// get the same bytes, although a floating-point sum depends on its order.
///
/// It lives for one epoch, on the loop.
class Accumulations {
 public:
  /// How much memory one array's updates take at a worker that sends them. Its UpdateLogs take
  /// three times as much again.
  static size_t buffer_bytes(const Settings& settings);
  /// The part of `buffer_bytes` that is taken from the cache. The rest, 1 MiB by default, lies
  /// outside the cache's budget.
  static size_t cache_share_bytes(const Settings& settings);

  Accumulations(Context& context, Peers& peers, Rounds& rounds, const Layout& layout,
                const Store& store, Access& access, SpillArea& spill, uint32_t block_bytes,
                Scope& scope);

  /// A barrier. Throws UsageError on every worker, and changes nothing, if any has written the
  /// array in this epoch. If the workers disagree about what to accumulate, the epoch is aborted.
  Task<> begin(wire::Array array, Combiner combiner);
  bool includes(ArrayId array) const { return arrays_.contains(array); }

  /// Returns once the updates have reached their collectors. They must come from an UpdateBuffer,
  /// and their indices must lie in the array.
  Task<> send(ArrayId array, const Updates& updates);
  /// Answers an Accumulate request.
  Task<> receive(Incoming call);

  /// The first step of a sync: waits until every worker has got here, and writes the results.
  Task<> apply();

 private:
  /// The updates of some of an array's extents. Threads work on different shards at the same time.
  struct Shard {
    std::unique_ptr<UpdateLog> log;
    TouchedExtents touched;
  };
  struct Array {
    ArrayShape shape;
    Combiner combiner;
    std::vector<Shard> shards;
  };

  static std::pair<size_t, SentUpdates> take_extent(Array& array, SentUpdates& rest);
  WorkerId collector_of(ExtentId extent) const;
  Task<> send_some(ArrayId array, const Updates& updates, WorkerId collector,
                   std::span<const uint32_t> positions);
  Task<> apply_to(const Array& array, Shard& shard);

  Context& context_;
  Peers& peers_;
  Rounds& rounds_;
  const Layout& layout_;
  const Store& store_;
  Access& access_;
  SpillArea& spill_;
  const uint32_t block_bytes_;
  Scope& scope_;
  std::map<ArrayId, Array> arrays_;
};

}  // namespace epocharray
