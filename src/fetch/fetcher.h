// Gets committed blocks from wherever they are: the local disk, a holder, or a relay.
#pragma once

#include "cache/cache.h"
#include "fetch/fetch_times.h"
#include "fetch/relay_tree.h"
#include "membership/peers.h"
#include "ownership/layout.h"
#include "store/store.h"

namespace epocharray {

struct Fetched {
  wire::Fetched::Status status{};
  WorkerId relay{};
  Payload image;
  bool was_wanted = false;
};
/// Asks one peer for one block. With DATA, its image lies at the start of `into`.
Task<Fetched> fetch_image(Peers& peers, WorkerId peer, BlockId block, wire::Fetch::Mode mode,
                          Buffer into);
/// The same, but `into` then holds the block, and of `image` only the length still counts.
Task<Fetched> fetch_from(Peers& peers, WorkerId peer, BlockId block, wire::Fetch::Mode mode,
                         Buffer into);

/// Lives for one epoch, so nothing that it fetched can be taken for a later one.
class Fetcher {
 public:
  using Describe = std::function<std::string(BlockId)>;
  /// What it learns about its peers. That outlives it, and says nothing about any block's bytes.
  struct Experience {
    FetchTimes times;
    Stampedes stampedes;
  };

  Fetcher(Context& context, Peers& peers, const Layout& layout, Store& store, Cache& cache,
          Experience& experience, Describe describe);

  /// Returns the buffer that holds the block: `into`, or a frame of the cache if a hedge won.
  /// Throws DataUnavailable if no copy is sound.
  Task<Buffer> committed(BlockId block, Buffer into);

  /// Copies some committed bytes from a peer, without the rest of their block. False if that would
  /// gain nothing, or did not work at the first try; the whole block is then the way to go.
  Task<bool> try_part(BlockId block, Interval bytes, std::span<std::byte> into);

  /// For a block that a child has asked for: it is to come down the tree, whatever the guess was.
  void expect_stampede(BlockId block);
  /// Once it has come: whether it met other askers further up.
  bool had_company(BlockId block) const {
    return stampedes_.had_company(layout_.at(extent_of(block)).owner, block);
  }

 private:
  struct Race;

  Task<Buffer> from_peers(BlockId block, Placement placement, Buffer into);
  Task<Buffer> from_either_holder(BlockId block, Placement placement, Buffer into);
  Task<> run_in(Race& race, Task<bool> fetch, Buffer into);
  Task<bool> from_tree_or(Race& race, WorkerId holder, BlockId block, Buffer into);
  Task<bool> from_parent(BlockId block, WorkerId owner, Buffer into);
  Task<bool> from_holder(WorkerId holder, BlockId block, Buffer into);
  Task<wire::Fetched::Status> ask_holder(WorkerId holder, BlockId block, wire::Fetch::Mode mode,
                                         Buffer into);
  WorkerId nearest_peer(Placement placement);
  Duration hedge_delay(BlockId block, WorkerId owner) const;
  [[noreturn]] void throw_unavailable(BlockId block, Placement placement) const;

  Context& context_;
  Peers& peers_;
  const Layout& layout_;
  Store& store_;
  Cache& cache_;
  FetchTimes& times_;
  Stampedes& stampedes_;
  Describe describe_;
};

}  // namespace epocharray
