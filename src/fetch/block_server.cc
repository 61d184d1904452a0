#include "fetch/block_server.h"

#include <cstring>

#include "codec/image.h"

namespace epocharray {
namespace {

/// For less, the request costs far more than its bytes.
constexpr size_t kLeastCompressedPartBytes = 2 << 10;

}  // namespace

void reply_fetched(Incoming& call, wire::Fetched::Status status, Payload payload) {
  wire::Reply reply;
  reply.mutable_fetched()->set_status(status);
  call.reply(std::move(reply), std::move(payload));
}

BlockServer::BlockServer(Context& context, Peers& peers, Store& store, Fetcher& fetcher,
                         Cache& cache, BufferPool& buffers, Cached cached)
    : context_(context),
      store_(store),
      fetcher_(fetcher),
      cache_(cache),
      buffers_(buffers),
      cached_(std::move(cached)),
      hot_(peers.roster()) {}

Task<> BlockServer::fetch(Incoming call) {
  const BlockId block{call.request().fetch().block()};
  const wire::Fetch::Mode mode = call.request().fetch().mode();
  const bool is_stampede =
      !call.request().fetch().has_part() && hot_.note_request(block, context_.loop.now());
  if (mode == wire::Fetch::RELAY || mode == wire::Fetch::TREE) {
    co_return co_await relay(call, block);
  }
  // An extent that is still being rebuilt is "not here", never zeros.
  if (!store_.holds(extent_of(block))) co_return reply_fetched(call, wire::Fetched::NOT_HERE);
  if ((store_.stored(extent_of(block)) & mask_of(block)) == 0) {
    co_return reply_fetched(call, wire::Fetched::ZEROS);
  }
  if (mode != wire::Fetch::DIRECT && context_.settings.hot_relief) {
    if (mode == wire::Fetch::ANY && is_stampede) {
      context_.counters.add(Counter::stampedes);
      co_return reply_fetched(call, wire::Fetched::STAMPEDE);
    }
    if (const std::optional<WorkerId> relay = hot_.route(block, call.from(), context_.loop.now())) {
      context_.counters.add(Counter::redirects);
      wire::Reply reply;
      reply.mutable_fetched()->set_status(wire::Fetched::REDIRECT);
      reply.mutable_fetched()->set_relay(raw(*relay));
      co_return call.reply(std::move(reply));
    }
  }
  co_await send_block(call, block, Source::cache_or_disk, true);
}

/// It holds none of the reserve while it waits for others.
Task<> BlockServer::relay(Incoming& call, BlockId block) {
  bool was_wanted = true;
  if (call.request().fetch().mode() == wire::Fetch::TREE) {
    fetcher_.expect_stampede(block);
    was_wanted = !cached_.load_for_child(block);
  }
  co_await cached_.arrival(block);
  co_await send_block(call, block, Source::cache, was_wanted);
}

Task<> BlockServer::send_block(Incoming& call, BlockId block, Source source, bool was_wanted) {
  const bool may_use_disk = source == Source::cache_or_disk;
  const bool wants_part = call.request().fetch().has_part();
  Payload payload;
  payload.bytes = co_await buffers_.acquire();
  // A copy, since the program may write to the frame while the socket is still reading it.
  if (const std::byte* frame = cached_.committed(block)) {
    if (wants_part) {
      std::memcpy(payload.bytes.data(), frame, payload.bytes.size());
    } else {
      payload = Payload::of(compress(frame, payload.bytes));
    }
  } else if (may_use_disk) {
    const Store::Read read =
        co_await store_.read_image(block, Store::Version::committed, payload.bytes);
    context_.counters.add(Counter::disk_reads);
    if (read.status != Store::Read::Status::data ||
        (wants_part && !expand(payload.bytes.span(), read.image_bytes))) {
      payload = {};
      reply_fetched(call, wire::Fetched::CORRUPT);
      co_await heal(block);
      co_return;
    }
    if (!wants_part) payload = {payload.bytes.first(read.image_bytes), read.checksum};
  } else {
    co_return reply_fetched(call, wire::Fetched::NOT_HERE);
  }
  if (wants_part) {
    const IntervalSet part = wire::decode(call.request().fetch().part(), store_.block_bytes());
    const Buffer bytes = pack(part, payload.bytes.data(), payload.bytes);
    payload = Payload::of(bytes.size() < kLeastCompressedPartBytes ? bytes
                                                                   : compress(bytes.data(), bytes));
  } else {
    context_.counters.add(Counter::blocks_sent);
    const uint32_t copies = hot_.count_copy(block);
    context_.counters.raise_to(Counter::max_copies_sent, copies);
    if (copies > 1 && may_use_disk) cached_.sent_again(block, payload.bytes);
  }
  wire::Reply reply;
  reply.mutable_fetched()->set_status(wire::Fetched::DATA);
  reply.mutable_fetched()->set_was_wanted(was_wanted);
  call.reply(std::move(reply), std::move(payload));
}

/// Reading the block as this worker's own program would has the side effect of replacing it.
Task<> BlockServer::heal(BlockId block) {
  const Buffer frame = cache_.try_allocate();
  // If both copies are corrupt, each holder's attempt would start another at the other. So a block
  // that can't be healed stays in the set.
  if (!frame || !healing_.insert(block).second) co_return;
  try {
    co_await fetcher_.committed(block, frame);
    healing_.erase(block);
  } catch (const DataUnavailable& error) {
    context_.log(error.what());
  }
}

void BlockServer::list_blocks(Incoming call) const {
  const ExtentId extent{call.request().list_blocks().extent()};
  wire::Reply reply;
  if (store_.holds(extent)) reply.set_stored_blocks(store_.stored(extent));
  call.reply(std::move(reply));
}

}  // namespace epocharray
