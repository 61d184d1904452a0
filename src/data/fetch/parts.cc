#include "data/fetch/parts.h"

#include <cstring>

#include "data/fetch/fetch_call.h"
#include "io/disk.h"
#include "storage/codec/encoded_block.h"

namespace epocharray {
namespace {

/// More parts in one request would save few bytes, and a large read would no longer be spread over
/// several requests.
constexpr size_t kMaxParts = 32;
/// Less than this is not worth compressing: the request costs far more than its bytes.
constexpr size_t kLeastCompressedBytes = 2 << 10;

}  // namespace

uint32_t bytes_of_pages(const IntervalSet& bytes) {
  uint64_t total = 0, end = 0;
  for (const Interval interval : bytes) {
    const uint64_t begin = std::max(end, interval.begin / kPageBytes * kPageBytes);
    end = round_up_to_page(interval.end);
    total += end - begin;
  }
  return static_cast<uint32_t>(total);
}

PartsRequest::PartsRequest(WorkerId replica, uint32_t block_bytes, bool is_checkout)
    : replica_(replica), block_bytes_(block_bytes) {
  request_.mutable_fetch_parts()->set_is_checkout(is_checkout);
}

bool PartsRequest::has_room_for(const IntervalSet& bytes) const {
  return offsets_.size() <= kMaxParts && offsets_.back() + bytes.bytes() <= block_bytes_;
}

void PartsRequest::add(BlockId block, const IntervalSet& bytes) {
  EA_CHECK(has_room_for(bytes));
  wire::FetchParts::Part& part = *request_.mutable_fetch_parts()->add_parts();
  part.set_block(raw(block));
  *part.mutable_bytes() = wire::encode(bytes);
  offsets_.push_back(offsets_.back() + bytes.bytes());
}

Task<> PartsRequest::send(Context& context, Peers& peers) {
  // A larger reply takes its memory only when it arrives.
  Buffer reply_space;
  if (offsets_.back() <= kSmallReplyBytes)
    reply_space = Buffer::of(std::string(offsets_.back(), 0));
  const Payload none;
  const Answer answer = co_await peers.call(replica_, std::move(request_), none, reply_space);
  const Buffer& encoded = answer.payload.bytes;
  bytes_.resize(offsets_.back());
  if (!is_encoded_block(encoded.span(), bytes_.size())) throw Malformed("parts of blocks");
  const bool is_sound = expand(encoded.span(), bytes_);
  is_missing_.assign(offsets_.size() - 1, !is_sound);
  for (const uint32_t position : answer.head.fetched().missing_parts()) {
    if (position >= is_missing_.size()) throw Malformed("parts of blocks");
    is_missing_[position] = true;
  }
  context.counters.add(Counter::part_fetches, std::ranges::count(is_missing_, false));
  context.counters.add(Counter::part_bytes_fetched, encoded.size());
}

const std::byte* PartsRequest::bytes_of(size_t position) const {
  return is_missing_.at(position) ? nullptr : bytes_.data() + offsets_[position];
}

PartServer::PartServer(Context& context, Store& store, size_t cache_frames, BufferPool& buffers,
                       CachedBlocks& cached, LineCache& lines)
    : context_(context),
      store_(store),
      buffers_(buffers),
      cached_(cached),
      lines_(lines),
      requests_(cache_frames),
      answered_(context.loop) {}

Task<> PartServer::answer(Incoming call) {
  const wire::FetchParts& request = call.request().fetch_parts();
  std::vector<IntervalSet> parts;
  size_t total_bytes = 0;
  for (const wire::FetchParts::Part& part : request.parts()) {
    total_bytes += parts.emplace_back(wire::decode(part.bytes(), store_.block_bytes())).bytes();
  }
  if (total_bytes == 0 || total_bytes > store_.block_bytes()) throw Malformed("request for parts");

  // The parts are collected on the heap. If a task held one of `buffers_` for its reply while it
  // waited for more of them to read blocks into, the tasks could deadlock. Limiting the number of
  // answers under way bounds the heap that they take.
  while (answering_ >= buffers_.count()) co_await answered_.wait();
  ++answering_;
  const Finally count_out([this] {
    --answering_;
    answered_.notify_all();
  });
  std::vector<std::byte> collected(total_bytes);
  std::string is_missing(parts.size(), false);
  TaskGroup reads(context_.loop);
  std::byte* into = collected.data();
  for (size_t position = 0; position < parts.size(); ++position) {
    const BlockId block{request.parts(static_cast<int>(position)).block()};
    reads.spawn(
        read_part(block, parts[position], request.is_checkout(), into, is_missing[position]));
    into += parts[position].bytes();
  }
  co_await reads.wait();

  const Buffer space = (co_await buffers_.acquire()).first(total_bytes);
  Payload encoded;
  if (total_bytes >= kLeastCompressedBytes) {
    encoded = co_await encode_block(context_.loop, collected.data(), space);
  } else {
    std::memcpy(space.data(), collected.data(), total_bytes);
    encoded = Payload::of(space);
  }
  wire::Reply reply;
  for (uint32_t position = 0; position < parts.size(); ++position) {
    if (is_missing[position]) reply.mutable_fetched()->add_missing_parts(position);
  }
  call.reply(std::move(reply), std::move(encoded));
}

/// `into` holds zeros at first.
Task<> PartServer::read_part(BlockId block, IntervalSet bytes, bool is_checkout, std::byte* into,
                             char& is_missing) {
  const bool is_hot =
      is_checkout && requests_[block].checkouts.note(context_.loop.now()) > HotBlocks::kFanOut;
  // An extent that is still being rebuilt is missing, never zeros.
  is_missing = is_hot || !store_.holds(extent_of(block));
  if (is_missing || (store_.stored(extent_of(block)) & mask_of(block)) == 0) co_return;

  absl::InlinedVector<std::pair<Interval, std::byte*>, 2> wanted;
  IntervalSet unread;
  const bool is_cached = cached_.committed(block) != nullptr;
  for (const Interval interval : bytes) {
    std::byte* const place = std::exchange(into, into + interval.size());
    if (!is_cached && lines_.read(block, interval, place)) continue;
    wanted.emplace_back(interval, place);
    unread.add(lines_.widened(interval));
  }
  if (wanted.empty()) co_return;

  Buffer buffer;
  if (!is_cached) buffer = co_await buffers_.acquire();
  const std::byte* whole = cached_.committed(block);
  if (whole != nullptr) {
    cached_.keep_for_peers(block, {});
  } else {
    const bool is_read = co_await read_from_disk(block, unread, buffer);
    is_missing = !is_read;
    if (is_missing) co_return;
    whole = buffer.data();
  }
  for (const auto& [interval, place] : wanted) {
    std::memcpy(place, whole + interval.begin, interval.size());
  }
}

/// Only `bytes` of `into` are sure to be valid afterwards.
Task<bool> PartServer::read_from_disk(BlockId block, const IntervalSet& bytes, Buffer into) {
  context_.counters.add(Counter::disk_reads);
  if (uint32_t& spent = requests_[block].spent_bytes; spent < store_.block_bytes()) {
    spent += bytes_of_pages(bytes);
    const Store::Read::Status status = co_await store_.read_part(block, bytes, into);
    if (status != Store::Read::Status::data) co_return false;
    for (const Interval interval : bytes) {
      lines_.insert(block, interval, into.data() + interval.begin);
    }
    co_return true;
  }
  const Store::Read read = co_await store_.read(block, Store::Version::committed, into);
  if (read.status == Store::Read::Status::data) cached_.keep_for_peers(block, into);
  co_return read.status == Store::Read::Status::data;
}

}  // namespace epocharray
