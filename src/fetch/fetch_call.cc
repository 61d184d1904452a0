#include "fetch/fetch_call.h"

#include <cstring>

#include "codec/image.h"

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
  if (fetched.status == wire::Fetched::DATA && !expand(into.span(), fetched.image.bytes.size())) {
    fetched.status = wire::Fetched::CORRUPT;
  }
  co_return fetched;
}

void reply_fetched(Incoming& call, wire::Fetched::Status status, Payload payload) {
  wire::Reply reply;
  reply.mutable_fetched()->set_status(status);
  call.reply(std::move(reply), std::move(payload));
}

}  // namespace epocharray
