#include "data/fetch/routes.h"

#include <cstring>

namespace epocharray {
namespace {

/// A hedge is for a holder in trouble, not for the tail of a busy one: it doubles the traffic.
constexpr int kHedgeAfterTypicalWaits = 8;
constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(50);
/// A relay with a full cache may have evicted the block already. Its askers try other relays first,
/// or they would all fall on the holder.
constexpr int kMaxRelaysTried = 3;

bool gives_block(wire::Fetched::Status status) {
  return status == wire::Fetched::DATA || status == wire::Fetched::ZEROS;
}

}  // namespace

Routes::Routes(Context& context, Peers& peers, Cache& cache, Experience& experience)
    : context_(context),
      peers_(peers),
      cache_(cache),
      times_(experience.times),
      stampedes_(experience.stampedes) {}

/// The owner, unless that is this worker, or the backup is on this machine or answers much sooner.
WorkerId Routes::first_choice(Placement placement) {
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
Duration Routes::hedge_delay(const Errand& errand) const {
  const WorkerId owner = errand.placement.owner;
  const Duration delay = std::max(kMinHedgeDelay, times_.typical() * kHedgeAfterTypicalWaits);
  if (!stampedes_.is_likely(owner, errand.block)) return delay;
  return delay * Uplink::of(peers_.roster(), owner, peers_.self()).depth;
}

Task<bool> Routes::from_tree_or_holder(Errand& errand, WorkerId holder, Buffer into) {
  const BlockId block = errand.block;
  const WorkerId owner = errand.placement.owner;
  // A holder that asks is healing or rebuilding its copy, and those below it may be waiting for it.
  if (errand.placement.includes(peers_.self())) co_return co_await from_holder(holder, block, into);
  if (!stampedes_.is_likely(owner, block)) {
    const auto status = co_await ask_holder(holder, block, wire::Fetch::ANY, into);
    if (status != wire::Fetched::STAMPEDE) {
      stampedes_.note_solitude(owner);
      co_return gives_block(status);
    }
    stampedes_.note_company(owner, block);
  }
  if (std::exchange(errand.has_asked_parent, true)) {
    // The fetch from the other holder has gone to the parent already. This one becomes its hedge.
    co_await sleep(context_.loop, hedge_delay(errand));
  } else {
    const bool found = co_await from_parent(block, owner, into);
    if (found) co_return true;
  }
  co_return co_await from_holder(holder, block, into);
}

Task<bool> Routes::from_parent(BlockId block, WorkerId owner, Buffer into) {
  const WorkerId parent = Uplink::of(peers_.roster(), owner, peers_.self()).parent;
  const Fetched fetched = co_await fetch_block(peers_, parent, block, wire::Fetch::TREE, into);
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

Task<bool> Routes::from_holder(WorkerId holder, BlockId block, Buffer into) {
  const auto status = co_await ask_holder(holder, block, wire::Fetch::NO_TREE, into);
  co_return gives_block(status);
}

/// Follows the holder's redirects, so the answer is never REDIRECT.
Task<wire::Fetched::Status> Routes::ask_holder(WorkerId holder, BlockId block,
                                               wire::Fetch::Mode mode, Buffer into) {
  Fetched fetched;
  {
    // The time counts also if a hedge wins, and cancels this fetch.
    const Time start = context_.loop.now();
    const Finally record([&] { times_.record_answer(holder, context_.loop.now() - start); });
    fetched = co_await fetch_block(peers_, holder, block, mode, into);
  }
  // The holder has noted this worker as a relay for later askers.
  if (fetched.status == wire::Fetched::REDIRECT) cache_.expect_reuse(block);
  for (int relays = 1; fetched.status == wire::Fetched::REDIRECT; ++relays) {
    fetched = co_await fetch_block(peers_, fetched.relay, block, wire::Fetch::RELAY, into);
    if (fetched.status == wire::Fetched::DATA) break;
    context_.counters.add(Counter::relay_misses);
    // This worker's parent may be one of those later askers, so the tree is closed to it now.
    mode = relays < kMaxRelaysTried ? wire::Fetch::NO_TREE : wire::Fetch::DIRECT;
    fetched = co_await fetch_block(peers_, holder, block, mode, into);
  }
  if (fetched.status == wire::Fetched::ZEROS) std::memset(into.data(), 0, into.size());
  if (fetched.status == wire::Fetched::DATA) context_.counters.add(Counter::peer_fetches);
  if (fetched.status == wire::Fetched::NOT_HERE) context_.counters.add(Counter::fetches_not_here);
  context_.counters.add(Counter::bytes_fetched, fetched.image.bytes.size());
  co_return fetched.status;
}

}  // namespace epocharray
