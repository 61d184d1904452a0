#include "data/fetch/fetch_call.h"

#include <cstring>

#include "base/hash.h"
#include "io/off_loop.h"
#include "storage/codec/image.h"

namespace epocharray {

Task<Fetched> fetch_image(Peers& peers, WorkerId peer, BlockId block, wire::Fetch::Mode mode,
                          Buffer into) {
  wire::Request request;
  request.mutable_fetch()->set_block(raw(block));
  request.mutable_fetch()->set_mode(mode);
  const Payload none;
  const Answer answer = co_await peers.call(peer, std::move(request), none, into);
  const wire::Fetched& head = answer.head.fetched();
  const Buffer& bytes = answer.payload.bytes;
  if (head.status() == wire::Fetched::DATA) {
    if (!is_image(bytes.span(), into.size())) throw Malformed("block");
    if (bytes.data() != into.data()) std::memcpy(into.data(), bytes.data(), bytes.size());
  }
  co_return Fetched{head.status(),
                    WorkerId{static_cast<uint16_t>(head.relay())},
                    {into.first(std::min(bytes.size(), into.size())), answer.payload.checksum},
                    head.was_wanted()};
}

Task<Fetched> fetch_block(Peers& peers, WorkerId peer, BlockId block, wire::Fetch::Mode mode,
                          Buffer into) {
  Fetched fetched = co_await fetch_image(peers, peer, block, mode, into);
  const size_t image_bytes = fetched.image.bytes.size();
  if (fetched.status != wire::Fetched::DATA || image_bytes == into.size()) co_return fetched;
  OffLoop expanding(peers.loop(), into.size(), [&] {
    if (!expand(into.span(), image_bytes)) fetched.status = wire::Fetched::CORRUPT;
  });
  co_await expanding.done();
  co_return fetched;
}

namespace {

Task<Payload> make_image(Loop& loop, const std::byte* block, Buffer into, Cache::Entry* entry) {
  size_t image_bytes = 0;
  uint32_t image_checksum = 0;
  OffLoop compressing(loop, into.size(), [&] {
    image_bytes = compress(block, into.span());
    image_checksum = checksum(into.span().first(image_bytes));
  });
  if (entry != nullptr) Cache::read_off_loop(*entry, compressing.work());
  co_await compressing.done();
  co_return Payload{into.first(image_bytes), image_checksum};
}

}  // namespace

Task<Payload> make_image(Loop& loop, const std::byte* block, Buffer into) {
  return make_image(loop, block, std::move(into), nullptr);
}

Task<Payload> make_image(Loop& loop, Cache::Entry& entry, Buffer into) {
  return make_image(loop, entry.frame.data(), std::move(into), &entry);
}

void reply_fetched(Incoming& call, wire::Fetched::Status status, Payload payload) {
  wire::Reply reply;
  reply.mutable_fetched()->set_status(status);
  call.reply(std::move(reply), std::move(payload));
}

}  // namespace epocharray
