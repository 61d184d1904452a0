#include "data/fetch/fetch_call.h"

#include <cstring>

#include "base/hash.h"
#include "io/off_loop.h"
#include "storage/codec/encoded_block.h"

namespace epocharray {

Task<Fetched> fetch_encoded(Peers& peers, WorkerId peer, BlockId block, wire::Fetch::Mode mode,
                            Buffer into) {
  wire::Request request;
  request.mutable_fetch()->set_block(raw(block));
  request.mutable_fetch()->set_mode(mode);
  const Payload none;
  const Answer answer = co_await peers.call(peer, std::move(request), none, into);
  const wire::Fetched& head = answer.head.fetched();
  const Buffer& bytes = answer.payload.bytes;
  if (head.status() == wire::Fetched::DATA) {
    if (!is_encoded_block(bytes.span(), into.size())) throw Malformed("block");
    if (bytes.data() != into.data()) std::memcpy(into.data(), bytes.data(), bytes.size());
  }
  co_return Fetched{head.status(),
                    WorkerId{static_cast<uint16_t>(head.relay())},
                    {into.first(std::min(bytes.size(), into.size())), answer.payload.checksum},
                    head.was_wanted()};
}

Task<Fetched> fetch_block(Peers& peers, WorkerId peer, BlockId block, wire::Fetch::Mode mode,
                          Buffer into) {
  Fetched fetched = co_await fetch_encoded(peers, peer, block, mode, into);
  const size_t encoded_bytes = fetched.encoded.bytes.size();
  if (fetched.status != wire::Fetched::DATA || encoded_bytes == into.size()) co_return fetched;
  OffLoop expanding(peers.loop(), into.size(), [&] {
    if (!expand(into.span(), encoded_bytes)) fetched.status = wire::Fetched::CORRUPT;
  });
  co_await expanding.done();
  co_return fetched;
}

namespace {

Task<Payload> encode_block(Loop& loop, const std::byte* block, Buffer into, Cache::Entry* entry) {
  size_t encoded_bytes = 0;
  uint32_t encoded_checksum = 0;
  OffLoop compressing(loop, into.size(), [&] {
    encoded_bytes = compress(block, into.span());
    encoded_checksum = checksum(into.span().first(encoded_bytes));
  });
  if (entry != nullptr) Cache::read_off_loop(*entry, compressing.work());
  co_await compressing.done();
  co_return Payload{into.first(encoded_bytes), encoded_checksum};
}

}  // namespace

Task<Payload> encode_block(Loop& loop, const std::byte* block, Buffer into) {
  return encode_block(loop, block, std::move(into), nullptr);
}

Task<Payload> encode_block(Loop& loop, Cache::Entry& entry, Buffer into) {
  return encode_block(loop, entry.frame.data(), std::move(into), &entry);
}

void reply_fetched(Incoming& call, wire::Fetched::Status status, Payload payload) {
  wire::Reply reply;
  reply.mutable_fetched()->set_status(status);
  call.reply(std::move(reply), std::move(payload));
}

}  // namespace epocharray
