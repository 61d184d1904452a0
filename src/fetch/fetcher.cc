#include "fetch/fetcher.h"

#include <fmt/format.h>

#include <cstring>

#include "codec/image.h"

namespace epocharray {
namespace {

/// A hedge is for a holder in trouble, not for the tail of a busy one: it doubles the traffic.
constexpr int kHedgeAfterTypicalWaits = 8;
constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(50);
/// A full cache may evict a block at once, and all whom that relay fails must not fall on the
/// holder.
constexpr int kMaxRelaysTried = 3;

void fill_with_zeros(const Buffer& buffer) { std::memset(buffer.data(), 0, buffer.size()); }

bool is_answer(wire::Fetched::Status status) {
  return status == wire::Fetched::DATA || status == wire::Fetched::ZEROS;
}

}  // namespace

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

Task<Fetched> fetch_from(Peers& peers, WorkerId peer, BlockId block, wire::Fetch::Mode mode,
                         Buffer into) {
  const Fetched fetched = co_await fetch_image(peers, peer, block, mode, into);
  EA_CHECK(fetched.status != wire::Fetched::DATA ||
           expand(into.span(), fetched.image.bytes.size()));
  co_return fetched;
}

/// The fetches of one block from its two holders.
struct Fetcher::Race {
  explicit Race(Loop& loop) : changed(loop) {}
  Signal changed;
  int running = 0;
  bool has_asked_parent = false;
  Buffer winner;
  std::exception_ptr error;
};

Fetcher::Fetcher(Context& context, Peers& peers, const Layout& layout, Store& store, Cache& cache,
                 Experience& experience, Describe describe)
    : context_(context),
      peers_(peers),
      layout_(layout),
      store_(store),
      cache_(cache),
      times_(experience.times),
      stampedes_(experience.stampedes),
      describe_(std::move(describe)) {}

Task<Buffer> Fetcher::committed(BlockId block, Buffer into) {
  const Placement placement = layout_.at(extent_of(block));
  if (!placement) {
    fill_with_zeros(into);
    co_return into;
  }
  if (!store_.holds(extent_of(block))) co_return co_await from_peers(block, placement, into);

  const Store::Read read = co_await store_.read(block, Store::Version::committed, into);
  if (read.status == Store::Read::Status::zeros) {
    fill_with_zeros(into);
    co_return into;
  }
  context_.counters.add(Counter::disk_reads);
  if (read.status == Store::Read::Status::data) co_return into;

  context_.counters.add(Counter::corrupt_blocks);
  context_.log(describe_(block) + " is corrupt on this disk; replacing it from the other copy");
  const Buffer sound = co_await from_peers(block, placement, into);
  try {
    co_await store_.heal(block, sound);
    context_.counters.add(Counter::healed_blocks);
  } catch (const OutOfDisk&) {
    // The reader has its bytes. The next one will try again.
  }
  co_return sound;
}

Task<Buffer> Fetcher::from_peers(BlockId block, Placement placement, Buffer into) {
  const Buffer found = co_await from_either_holder(block, placement, into);
  if (found) co_return found;
  if (const WorkerId spare = layout_.spare(extent_of(block));
      spare != WorkerId::none && spare != peers_.self()) {
    context_.counters.add(Counter::spares_asked);
    const bool is_there = co_await from_holder(spare, block, into);
    if (is_there) co_return into;
  }
  throw_unavailable(block, placement);
}

/// Empty if neither has a sound copy.
Task<Buffer> Fetcher::from_either_holder(BlockId block, Placement placement, Buffer into) {
  const WorkerId self = peers_.self();
  const WorkerId first = nearest_peer(placement);
  const WorkerId second = placement.other_than(first);
  if (first == self) co_return Buffer();
  bool second_is_left = second != WorkerId::none && second != self;

  const Time start = context_.loop.now();
  Race race(context_.loop);
  Scope fetches([&](std::exception_ptr error) {
    race.error = std::move(error);
    race.changed.notify_all();
  });
  fetches.spawn(run_in(race, from_tree_or(race, first, block, into), into));
  while (!race.winner) {
    if (race.error) std::rethrow_exception(race.error);
    if (!second_is_left) {
      if (race.running == 0) co_return Buffer();
      co_await race.changed.wait();
    } else if (race.running == 0) {
      second_is_left = false;
      fetches.spawn(run_in(race, from_holder(second, block, into), into));
    } else {
      co_await race.changed.wait_for(hedge_delay(block, placement.owner));
      if (race.running == 0) continue;
      // The first fetch may still be writing to its buffer, so a hedge needs another.
      if (Buffer frame = cache_.try_allocate()) {
        context_.counters.add(Counter::hedges);
        second_is_left = false;
        Task<bool> hedge = race.has_asked_parent ? from_holder(second, block, frame)
                                                 : from_tree_or(race, second, block, frame);
        fetches.spawn(run_in(race, std::move(hedge), frame));
      }
    }
  }
  if (race.winner.data() != into.data()) context_.counters.add(Counter::hedges_won);
  times_.record_block(context_.loop.now() - start);
  co_return race.winner;
}

Task<> Fetcher::run_in(Race& race, Task<bool> fetch, Buffer into) {
  ++race.running;
  const bool found = co_await fetch;
  if (found && !race.winner) race.winner = into;
  --race.running;
  race.changed.notify_all();
}

/// By the owner's tree if this worker expects a stampede, or `holder` tells it of one.
Task<bool> Fetcher::from_tree_or(Race& race, WorkerId holder, BlockId block, Buffer into) {
  const Placement placement = layout_.at(extent_of(block));
  // A holder that asks is healing or rebuilding its copy, and those below it may be waiting for it.
  if (placement.includes(peers_.self())) co_return co_await from_holder(holder, block, into);
  if (!stampedes_.is_likely(placement.owner, block)) {
    const auto status = co_await ask_holder(holder, block, wire::Fetch::ANY, into);
    if (status != wire::Fetched::STAMPEDE) {
      stampedes_.note_solitude(placement.owner);
      co_return is_answer(status);
    }
    stampedes_.note_company(placement.owner, block);
  }
  if (std::exchange(race.has_asked_parent, true)) {
    // Both holders have said so. This fetch becomes the other one's hedge.
    co_await sleep(context_.loop, hedge_delay(block, placement.owner));
  } else {
    const bool found = co_await from_parent(block, placement.owner, into);
    if (found) co_return true;
  }
  co_return co_await from_holder(holder, block, into);
}

Task<bool> Fetcher::from_parent(BlockId block, WorkerId owner, Buffer into) {
  const WorkerId parent = Uplink::of(peers_.roster(), owner, peers_.self()).parent;
  const Fetched fetched = co_await fetch_from(peers_, parent, block, wire::Fetch::TREE, into);
  const bool found = fetched.status == wire::Fetched::DATA;
  if (found && fetched.was_wanted) {
    stampedes_.note_company(owner, block);
  } else {
    stampedes_.note_solitude(owner);
  }
  context_.counters.add(found ? Counter::tree_fetches : Counter::tree_misses);
  if (found) context_.counters.add(Counter::peer_fetches);
  context_.counters.add(Counter::bytes_fetched, fetched.image.bytes.size());
  co_return found;
}

void Fetcher::expect_stampede(BlockId block) {
  const Placement placement = layout_.at(extent_of(block));
  if (placement) stampedes_.note_guess(placement.owner, block);
}

Task<bool> Fetcher::from_holder(WorkerId holder, BlockId block, Buffer into) {
  const auto status = co_await ask_holder(holder, block, wire::Fetch::NO_TREE, into);
  co_return is_answer(status);
}

/// Follows its redirects.
Task<wire::Fetched::Status> Fetcher::ask_holder(WorkerId holder, BlockId block,
                                                wire::Fetch::Mode mode, Buffer into) {
  Fetched fetched;
  {
    const Time start = context_.loop.now();
    const Finally record([&] { times_.record_answer(holder, context_.loop.now() - start); });
    fetched = co_await fetch_from(peers_, holder, block, mode, into);
  }
  // The holder has noted this worker as a relay for later askers.
  if (fetched.status == wire::Fetched::REDIRECT) cache_.expect_reuse(block);
  for (int relays = 1; fetched.status == wire::Fetched::REDIRECT; ++relays) {
    fetched = co_await fetch_from(peers_, fetched.relay, block, wire::Fetch::RELAY, into);
    if (fetched.status == wire::Fetched::DATA) break;
    context_.counters.add(Counter::relay_misses);
    // Its parent may be one of those later askers, so the tree is closed to it now.
    mode = relays < kMaxRelaysTried ? wire::Fetch::NO_TREE : wire::Fetch::DIRECT;
    fetched = co_await fetch_from(peers_, holder, block, mode, into);
  }
  if (fetched.status == wire::Fetched::ZEROS) fill_with_zeros(into);
  if (fetched.status == wire::Fetched::DATA) context_.counters.add(Counter::peer_fetches);
  context_.counters.add(Counter::bytes_fetched, fetched.image.bytes.size());
  if (fetched.status == wire::Fetched::NOT_HERE) context_.counters.add(Counter::fetches_not_here);
  co_return fetched.status;
}

Task<bool> Fetcher::try_part(BlockId block, Interval bytes, std::span<std::byte> into) {
  const Placement placement = layout_.at(extent_of(block));
  if (!placement || placement.includes(peers_.self())) co_return false;
  wire::Request request;
  request.mutable_fetch()->set_block(raw(block));
  request.mutable_fetch()->set_mode(wire::Fetch::DIRECT);
  *request.mutable_fetch()->mutable_part() = wire::encode(IntervalSet(bytes));
  // Into the heap: after an abort the socket may go on writing, but `into` may be gone.
  const Answer answer = co_await peers_.call(nearest_peer(placement), std::move(request));
  if (answer.head.fetched().status() != wire::Fetched::DATA) co_return false;
  const Buffer& image = answer.payload.bytes;
  if (!is_image(image.span(), into.size())) throw Malformed("part of a block");
  std::memcpy(into.data(), image.data(), image.size());
  const bool is_expanded = expand(into, image.size());
  EA_CHECK(is_expanded);
  context_.counters.add(Counter::part_fetches);
  context_.counters.add(Counter::part_bytes_fetched, image.size());
  co_return true;
}

/// The owner, unless that is this worker, or the backup is on this machine or answers much sooner.
WorkerId Fetcher::nearest_peer(Placement placement) {
  const WorkerId self = peers_.self();
  const Roster& roster = peers_.roster();
  const auto [owner, backup] = placement;
  if (backup == WorkerId::none || backup == self) return owner;
  if (owner == self || roster.same_machine(backup, self)) return backup;
  if (roster.same_machine(owner, self) || !times_.should_avoid(owner, backup)) return owner;
  context_.counters.add(Counter::owners_avoided);
  return backup;
}

/// In a tree those just below the trouble hedge first, which cures it for all who are below them.
Duration Fetcher::hedge_delay(BlockId block, WorkerId owner) const {
  const Duration delay = std::max(kMinHedgeDelay, times_.typical() * kHedgeAfterTypicalWaits);
  if (!stampedes_.is_likely(owner, block)) return delay;
  return delay * Uplink::of(peers_.roster(), owner, peers_.self()).depth;
}

void Fetcher::throw_unavailable(BlockId block, Placement placement) const {
  const Roster& roster = peers_.roster();
  std::string holders = roster.describe(placement.owner);
  if (placement.backup != WorkerId::none) holders += " and " + roster.describe(placement.backup);
  throw DataUnavailable(fmt::format("{} has no sound copy: it is corrupt or missing at {}",
                                    describe_(block), holders));
}

}  // namespace epocharray
