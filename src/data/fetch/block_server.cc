#include "data/fetch/block_server.h"

#include <cstring>

#include "storage/codec/encoded_block.h"

namespace epocharray {

BlockServer::BlockServer(Context& context, Peers& peers, Store& store, Fetcher& fetcher,
                         Cache& cache, BufferPool& buffers, CachedBlocks& cached)
    : context_(context),
      peers_(peers),
      store_(store),
      fetcher_(fetcher),
      cache_(cache),
      buffers_(buffers),
      cached_(cached),
      hot_(peers.roster()) {}

Task<> BlockServer::fetch(Incoming call) {
  const BlockId block{call.request().fetch().block()};
  const wire::Fetch::Mode mode = call.request().fetch().mode();
  const bool is_stampede = hot_.note_request(block, context_.loop.now());
  if (mode == wire::Fetch::RELAY || mode == wire::Fetch::TREE) {
    co_return co_await relay(call, block);
  }
  // An extent that is still being rebuilt is "not here", never zeros.
  if (!store_.holds(extent_of(block))) co_return reply_fetched(call, wire::Fetched::NOT_HERE);
  if ((store_.stored(extent_of(block)) & mask_of(block)) == 0) {
    co_return reply_fetched(call, wire::Fetched::ZEROS);
  }
  if (send_elsewhere(call, block, is_stampede)) co_return;
  const bool is_sound = co_await send_own_copy(call, block);
  if (is_sound) co_return;
  reply_fetched(call, wire::Fetched::CORRUPT);
  co_await heal(block);
}

/// False if this worker should send the block itself.
bool BlockServer::send_elsewhere(Incoming& call, BlockId block, bool is_stampede) {
  const wire::Fetch::Mode mode = call.request().fetch().mode();
  if (mode == wire::Fetch::DIRECT || !context_.settings.hot_relief) return false;
  if (mode == wire::Fetch::ANY && is_stampede) {
    context_.counters.add(Counter::stampedes);
    reply_fetched(call, wire::Fetched::STAMPEDE);
    return true;
  }
  const std::optional<WorkerId> relay = hot_.route(block, call.from(), context_.loop.now());
  if (!relay) return false;
  if (peers_.machine_of(*relay).is_poor_relay() &&
      !peers_.roster().same_machine(*relay, call.from()))
    return false;
  context_.counters.add(Counter::redirects);
  wire::Reply reply;
  reply.mutable_fetched()->set_status(wire::Fetched::REDIRECT);
  reply.mutable_fetched()->set_relay(raw(*relay));
  call.reply(std::move(reply));
  return true;
}

/// Passes on a block that this worker has fetched or is fetching. The reply's buffer is taken only
/// after the block has arrived, because the workers that the fetch waits for may themselves need a
/// reply from this worker.
Task<> BlockServer::relay(Incoming& call, BlockId block) {
  bool is_first_requester = false;
  if (call.request().fetch().mode() == wire::Fetch::TREE) {
    hot_.note_child(block, context_.loop.now());
    fetcher_.expect_stampede(block);
    is_first_requester = cached_.load_for_child(block);
  }
  co_await cached_.arrival(block);
  const Buffer buffer = co_await buffers_.acquire();
  if (cached_.committed(block) == nullptr) co_return reply_fetched(call, wire::Fetched::NOT_HERE);
  Payload encoded = co_await encode_block(context_.loop, *cache_.find(block), buffer);
  count_copy(block);
  wire::Reply reply;
  reply.mutable_fetched()->set_status(wire::Fetched::DATA);
  reply.mutable_fetched()->set_was_wanted(!is_first_requester || fetcher_.was_in_demand(block));
  call.reply(std::move(reply), std::move(encoded));
}

/// Returns false, and leaves the call unanswered, if this worker's copy is corrupt. The reply is
/// never sent straight from a frame of the cache, because the program could write to that frame
/// while the socket is still reading it.
Task<bool> BlockServer::send_own_copy(Incoming& call, BlockId block) {
  const Buffer buffer = co_await buffers_.acquire();
  Payload encoded;
  if (cached_.committed(block) != nullptr) {
    encoded = co_await encode_block(context_.loop, *cache_.find(block), buffer);
  } else {
    const Store::Read read = co_await store_.read_encoded(block, Store::Version::committed, buffer);
    context_.counters.add(Counter::disk_reads);
    if (read.status != Store::Read::Status::data) co_return false;
    encoded = {buffer.first(read.encoded_bytes), read.checksum};
  }
  if (count_copy(block) > 1) cached_.keep_for_peers(block, encoded.bytes);
  reply_fetched(call, wire::Fetched::DATA, std::move(encoded));
  co_return true;
}

uint32_t BlockServer::count_copy(BlockId block) {
  const uint32_t copies = hot_.count_copy(block);
  context_.counters.add(Counter::blocks_sent);
  context_.counters.raise_to(Counter::max_copies_sent, copies);
  return copies;
}

/// Replaces a corrupt copy. The Fetcher does that as a side effect of reading the block.
Task<> BlockServer::heal(BlockId block) {
  const Buffer frame = cache_.try_allocate();
  // If both copies are corrupt, each replica's attempt to heal would start another attempt at the
  // other replica, for ever. So a block that can't be healed stays in `healing_`.
  if (!frame || !healing_.insert(block).second) co_return;
  try {
    co_await fetcher_.committed(block, frame);
    healing_.erase(block);
  } catch (const DataUnavailable& error) {
    context_.log(LogLevel::warning, error.what());
  }
}

void BlockServer::list_blocks(Incoming call) const {
  const ExtentId extent{call.request().list_blocks().extent()};
  wire::Reply reply;
  if (store_.holds(extent)) reply.set_stored_blocks(store_.stored(extent));
  call.reply(std::move(reply));
}

}  // namespace epocharray
