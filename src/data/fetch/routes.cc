#include "data/fetch/routes.h"

#include <cmath>
#include <cstring>

namespace epocharray {
namespace {

/// A hedge doubles the traffic, so the delay is long: it should catch a replica that is failing,
/// and not the slower answers of one that is merely busy.
constexpr int kHedgeAfterTypicalWaits = 8;
constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(50);
/// A relay with a full cache may have evicted the block already. Its requesters then try other
/// relays, up to this many, so that they don't all fall back on the replica.
constexpr int kMaxRelaysTried = 3;

bool gives_block(wire::Fetched::Status status) {
  return status == wire::Fetched::DATA || status == wire::Fetched::ZEROS;
}

}  // namespace

Routes::Routes(Context& context, Peers& peers, Cache& cache, PeerStats& peer_stats)
    : context_(context),
      peers_(peers),
      cache_(cache),
      times_(peer_stats.times),
      stampedes_(peer_stats.stampedes) {}

bool Routes::is_outweighed(WorkerId replica, WorkerId other) const {
  const Roster& roster = peers_.roster();
  const bool is_here = roster.same_machine(replica, peers_.self());
  if (is_here && !peers_.machine_of(replica).has_slow_disk) return false;
  return should_read_elsewhere(peers_.weight(replica), peers_.weight(other),
                               scramble(raw(peers_.self())) + raw(replica));
}

/// The replica on this machine, or else the owner. But the other one, if that weighs much more or
/// answers this worker much sooner. An owner that is spared changes places with the backup.
WorkerId Routes::first_choice(Placement placement) {
  const WorkerId self = peers_.self();
  const Roster& roster = peers_.roster();
  const auto [owner, backup] = placement;
  if (backup == WorkerId::none || backup == self) return owner;
  if (owner == self) return backup;
  if (roster.same_machine(backup, self)) return is_outweighed(backup, owner) ? owner : backup;
  const bool may_compare_times = !roster.same_machine(owner, self) && !is_outweighed(backup, owner);
  const auto is_spared = [&](WorkerId id) {
    return spared_machines_.contains(roster.member(id).machine);
  };
  const auto is_late = [&] {
    return is_spared(owner) && !is_spared(backup) ? !times_.should_avoid(backup, owner)
                                                  : times_.should_avoid(owner, backup);
  };
  if (!is_outweighed(owner, backup) && !(may_compare_times && is_late())) return owner;
  context_.counters.add(Counter::owners_avoided);
  return backup;
}

/// In a tree of relays the delay grows with the depth. The children of a slow relay then hedge
/// first, and their answers serve all of their descendants, which need not hedge.
Duration Routes::hedge_delay(const FetchContext& fetch_context) const {
  const WorkerId owner = fetch_context.placement.owner;
  Duration delay = std::max(kMinHedgeDelay, times_.typical() * kHedgeAfterTypicalWaits);
  // A hedge would go to the lighter replica, which is overloaded already. So it waits for longer.
  if (const WorkerId backup = fetch_context.placement.backup; backup != WorkerId::none) {
    const auto [lighter, heavier] = std::minmax({peers_.weight(owner), peers_.weight(backup)});
    if (lighter < kSlowWeight * heavier) delay *= std::lround(heavier / lighter);
  }
  if (!stampedes_.is_likely(owner, fetch_context.block)) return delay;
  return delay * Uplink::of(peers_.roster(), owner, peers_.self()).depth;
}

Task<bool> Routes::from_tree_or_replica(FetchContext& fetch_context, WorkerId replica,
                                        Buffer into) {
  const BlockId block = fetch_context.block;
  const WorkerId owner = fetch_context.placement.owner;
  // If this worker is itself a replica, it is healing or rebuilding its copy. It must not use the
  // tree, in which other workers may be waiting for it.
  if (fetch_context.placement.includes(peers_.self()))
    co_return co_await from_replica(replica, block, into);
  if (!stampedes_.is_likely(owner, block)) {
    const auto status = co_await ask_replica(replica, block, wire::Fetch::ANY, into);
    if (status != wire::Fetched::STAMPEDE) {
      stampedes_.note_lone_request(owner);
      co_return gives_block(status);
    }
    stampedes_.note_demand(owner, block);
  }
  if (std::exchange(fetch_context.has_asked_parent, true)) {
    // The fetch from the other replica has gone to the parent already. This one becomes its hedge.
    co_await sleep(context_.loop, hedge_delay(fetch_context));
  } else {
    const bool found = co_await from_parent(block, fetch_context.placement, into);
    if (found) co_return true;
  }
  co_return co_await from_replica(replica, block, into);
}

/// Slow machines are passed over for their own parents. The children of an owner that is outweighed
/// have no parent, and so ask the backup.
Task<bool> Routes::from_parent(BlockId block, Placement placement, Buffer into) {
  const Roster& roster = peers_.roster();
  const WorkerId owner = placement.owner;
  WorkerId parent = Uplink::of(roster, owner, peers_.self()).parent;
  while (parent != owner && !roster.same_machine(parent, peers_.self()) &&
         peers_.machine_of(parent).is_poor_relay()) {
    parent = Uplink::of(roster, owner, parent).parent;
  }
  if (parent == owner && placement.backup != WorkerId::none &&
      is_outweighed(owner, placement.backup)) {
    co_return false;
  }
  const Fetched fetched = co_await fetch_block(peers_, parent, block, wire::Fetch::TREE, into);
  const bool found = fetched.status == wire::Fetched::DATA;
  if (found && fetched.was_wanted) {
    stampedes_.note_demand(owner, block);
  } else {
    stampedes_.note_lone_request(owner);
  }
  context_.counters.add(found ? Counter::tree_fetches : Counter::tree_misses);
  if (found) context_.counters.add(Counter::peer_fetches);
  context_.counters.add(Counter::bytes_fetched, fetched.encoded.bytes.size());
  co_return found;
}

Task<bool> Routes::from_replica(WorkerId replica, BlockId block, Buffer into) {
  const auto status = co_await ask_replica(replica, block, wire::Fetch::NO_TREE, into);
  co_return gives_block(status);
}

/// Follows the replica's redirects, so the answer is never REDIRECT.
Task<wire::Fetched::Status> Routes::ask_replica(WorkerId replica, BlockId block,
                                                wire::Fetch::Mode mode, Buffer into) {
  Fetched fetched;
  {
    // The time counts also if a hedge wins, and cancels this fetch.
    const Time start = context_.loop.now();
    const Finally record([&] { times_.record_answer(replica, context_.loop.now() - start); });
    fetched = co_await fetch_block(peers_, replica, block, mode, into);
  }
  // The replica has noted this worker as a relay for later requesters.
  if (fetched.status == wire::Fetched::REDIRECT) cache_.expect_reuse(block);
  for (int relays = 1; fetched.status == wire::Fetched::REDIRECT; ++relays) {
    fetched = co_await fetch_block(peers_, fetched.relay, block, wire::Fetch::RELAY, into);
    if (fetched.status == wire::Fetched::DATA) break;
    context_.counters.add(Counter::relay_misses);
    // This worker's parent may be one of the later requesters that were redirected to this worker.
    // Asking the parent could then deadlock, so the tree must not be used any more.
    mode = relays < kMaxRelaysTried ? wire::Fetch::NO_TREE : wire::Fetch::DIRECT;
    fetched = co_await fetch_block(peers_, replica, block, mode, into);
  }
  if (fetched.status == wire::Fetched::ZEROS) std::memset(into.data(), 0, into.size());
  if (fetched.status == wire::Fetched::DATA) context_.counters.add(Counter::peer_fetches);
  if (fetched.status == wire::Fetched::NOT_HERE) context_.counters.add(Counter::fetches_not_here);
  context_.counters.add(Counter::bytes_fetched, fetched.encoded.bytes.size());
  co_return fetched.status;
}

}  // namespace epocharray
