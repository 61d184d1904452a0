// Both ends of one Fetch: the request to one peer, and its reply.
#pragma once

#include "rpc/peers.h"
#include "storage/cache/cache.h"

namespace epocharray {

/// A wire::Fetched, with the bytes that came with it.
struct Fetched {
  wire::Fetched::Status status{};
  WorkerId relay{};
  Payload encoded;
  bool was_wanted = false;
};

/// Asks one peer for one block. With DATA, its encoded form lies at the start of `into`.
Task<Fetched> fetch_encoded(Peers& peers, WorkerId peer, BlockId block, wire::Fetch::Mode mode,
                            Buffer into);
/// Like `fetch_encoded`, but expands the block in `into`. Only the length of the result's `encoded`
/// is then meaningful.
Task<Fetched> fetch_block(Peers& peers, WorkerId peer, BlockId block, wire::Fetch::Mode mode,
                          Buffer into);

/// Encodes a block into `into`, outside the loop. `block` may point into `into`.
Task<Payload> encode_block(Loop& loop, const std::byte* block, Buffer into);
/// Encodes a cached block, as it is when the task starts.
Task<Payload> encode_block(Loop& loop, Cache::Entry& entry, Buffer into);

void reply_fetched(Incoming& call, wire::Fetched::Status status, Payload payload = {});

}  // namespace epocharray
