#include "data/fetch/fetcher.h"

#include <fmt/format.h>

#include <cstring>

#include "storage/codec/encoded_block.h"

namespace epocharray {
namespace {

void fill_with_zeros(const Buffer& buffer) { std::memset(buffer.data(), 0, buffer.size()); }

/// Concurrent fetches of one block. The first to get the block wins. Destroying the Race cancels
/// the others.
class Race {
 public:
  explicit Race(Loop& loop)
      : changed_(loop), fetches_([this](std::exception_ptr error) {
          error_ = std::move(error);
          changed_.notify_all();
        }) {}

  /// `fetch` says whether it has filled `into`.
  void enter(Task<bool> fetch, Buffer into) { fetches_.spawn(run(std::move(fetch), into)); }
  bool is_over() const { return winner_ || error_ || running_ == 0; }
  Signal& changed() { return changed_; }
  /// The winner's buffer, or an empty one if no fetch got the block. If no fetch got the block and
  /// one of them threw, this rethrows that error.
  Buffer winner() const {
    if (!winner_ && error_) std::rethrow_exception(error_);
    return winner_;
  }

 private:
  Task<> run(Task<bool> fetch, Buffer into) {
    ++running_;
    const bool found = co_await fetch;
    if (found && !winner_) winner_ = into;
    --running_;
    changed_.notify_all();
  }

  Signal changed_;
  int running_ = 0;
  Buffer winner_;
  std::exception_ptr error_;
  Scope fetches_;
};

}  // namespace

Fetcher::Fetcher(Context& context, Peers& peers, const Layout& layout, Store& store, Cache& cache,
                 PeerStats& peer_stats, Describe describe)
    : context_(context),
      peers_(peers),
      layout_(layout),
      store_(store),
      cache_(cache),
      stampedes_(peer_stats.stampedes),
      routes_(context, peers, cache, peer_stats),
      describe_(std::move(describe)) {}

Task<Buffer> Fetcher::committed(BlockId block, Buffer into) {
  const Placement placement = layout_.at(extent_of(block));
  if (!placement) {
    fill_with_zeros(into);
    co_return into;
  }
  // A damaged copy of a derived extent stays on the disk until the next commit.
  const bool is_given_up = layout_.is_derived(extent_of(block)) &&
                           !placement.includes(peers_.self()) &&
                           layout_.spare_copies(extent_of(block)).front() != peers_.self();
  if (!store_.holds(extent_of(block)) || is_given_up) {
    co_return co_await from_peers(block, placement, into);
  }

  const Store::Read read = co_await store_.read(block, Store::Version::committed, into);
  if (read.status == Store::Read::Status::zeros) {
    fill_with_zeros(into);
    co_return into;
  }
  context_.counters.add(Counter::disk_reads);
  if (read.status == Store::Read::Status::data) co_return into;

  context_.counters.add(Counter::corrupt_blocks);
  if (layout_.is_derived(extent_of(block))) throw_unavailable(block, placement);
  context_.log(LogLevel::warning,
               describe_(block) + " is corrupt on this disk; replacing it from the other copy");
  const Buffer sound = co_await from_peers(block, placement, into);
  try {
    co_await store_.heal(block, sound);
    context_.counters.add(Counter::healed_blocks);
  } catch (const OutOfDisk&) {
    // This read still succeeds. The next read will try to heal the block again.
  }
  co_return sound;
}

bool Fetcher::avoids_own_disk(Placement placement) const {
  return placement.backup != WorkerId::none && placement.includes(peers_.self()) &&
         routes_.is_outweighed(peers_.self(), placement.other_than(peers_.self()));
}

Task<Buffer> Fetcher::quickest(BlockId block, Buffer into) {
  const Placement placement = layout_.at(extent_of(block));
  if (!avoids_own_disk(placement)) return committed(block, std::move(into));
  return past_own_disk(block, placement.other_than(peers_.self()), std::move(into));
}

Task<Buffer> Fetcher::past_own_disk(BlockId block, WorkerId other, Buffer into) {
  const bool is_there = co_await routes_.from_replica(other, block, into);
  if (is_there) co_return into;
  co_return co_await committed(block, into);
}

Task<Buffer> Fetcher::from_peers(BlockId block, Placement placement, Buffer into) {
  const Buffer found = co_await from_either_replica(block, placement, into);
  if (found) co_return found;
  for (const WorkerId spare : layout_.spare_copies(extent_of(block))) {
    if (spare == WorkerId::none || spare == peers_.self()) continue;
    context_.counters.add(Counter::third_copies_asked);
    const bool is_there = co_await routes_.from_replica(spare, block, into);
    if (is_there) co_return into;
  }
  throw_unavailable(block, placement);
}

/// Empty if neither has a sound copy.
Task<Buffer> Fetcher::from_either_replica(BlockId block, Placement placement, Buffer into) {
  const WorkerId first = routes_.first_choice(placement);
  const WorkerId second = placement.other_than(first);
  if (first == peers_.self()) co_return Buffer();
  bool second_is_left = second != WorkerId::none && second != peers_.self();

  const Time start = context_.loop.now();
  Routes::FetchContext fetch_context{block, placement};
  Race race(context_.loop);
  race.enter(routes_.from_tree_or_replica(fetch_context, first, into), into);
  while (second_is_left && !race.is_over()) {
    co_await race.changed().wait_for(routes_.hedge_delay(fetch_context));
    // The first fetch may still be writing to its buffer, so a hedge needs another.
    const Buffer frame = race.is_over() ? Buffer() : cache_.try_allocate();
    if (!frame) continue;
    context_.counters.add(Counter::hedges);
    second_is_left = false;
    Task<bool> hedge = fetch_context.has_asked_parent
                           ? routes_.from_replica(second, block, frame)
                           : routes_.from_tree_or_replica(fetch_context, second, frame);
    race.enter(std::move(hedge), frame);
  }
  if (second_is_left && !race.winner()) race.enter(routes_.from_replica(second, block, into), into);
  while (!race.is_over()) co_await race.changed().wait();

  const Buffer winner = race.winner();
  if (!winner) co_return winner;
  if (winner.data() != into.data()) context_.counters.add(Counter::hedges_won);
  routes_.note_arrival(context_.loop.now() - start);
  co_return winner;
}

WorkerId Fetcher::nearest_replica(BlockId block) {
  const Placement placement = layout_.at(extent_of(block));
  if (!placement) return WorkerId::none;
  const bool reads_own = placement.includes(peers_.self()) && !avoids_own_disk(placement);
  return reads_own ? peers_.self() : routes_.first_choice(placement);
}

WorkerId Fetcher::equal_of(BlockId block, WorkerId nearest) const {
  const WorkerId other = layout_.at(extent_of(block)).other_than(nearest);
  const Roster& roster = peers_.roster();
  const bool is_equal = roster.contains(other) && !roster.same_machine(nearest, peers_.self()) &&
                        !roster.same_machine(other, peers_.self()) &&
                        !routes_.is_outweighed(other, nearest);
  return is_equal ? other : WorkerId::none;
}

bool Fetcher::is_on_other_hosts(BlockId block) const {
  const Placement placement = layout_.at(extent_of(block));
  const auto is_here = [&](WorkerId replica) {
    return peers_.roster().contains(replica) && peers_.roster().same_host(replica, peers_.self());
  };
  return placement && !is_here(placement.owner) && !is_here(placement.backup);
}

Duration Fetcher::hedge_delay(BlockId block) const {
  return routes_.hedge_delay({block, layout_.at(extent_of(block))});
}

void Fetcher::expect_stampede(BlockId block) {
  const Placement placement = layout_.at(extent_of(block));
  if (placement) stampedes_.note_guess(placement.owner, block);
}

bool Fetcher::was_in_demand(BlockId block) const {
  return stampedes_.was_in_demand(layout_.at(extent_of(block)).owner, block);
}

void Fetcher::throw_unavailable(BlockId block, Placement placement) const {
  // The owner has noted the damage, and will leave the extent out of its next block report.
  if (layout_.is_derived(extent_of(block))) {
    throw EpochAborted(describe_(block) + " is corrupt, and must be remade");
  }
  if (layout_.is_unavailable(extent_of(block))) {
    throw DataUnavailable(layout_.describe_loss(describe_(block)));
  }
  const Roster& roster = peers_.roster();
  std::string replicas = roster.describe(placement.owner);
  if (placement.backup != WorkerId::none) replicas += " and " + roster.describe(placement.backup);
  throw DataUnavailable(fmt::format("{} has no sound copy: it is corrupt or missing at {}",
                                    describe_(block), replicas));
}

}  // namespace epocharray
