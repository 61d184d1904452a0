#include "data/claims/arbiter.h"

#include <bit>
#include <list>

#include "base/hash.h"

namespace epocharray {
namespace {

/// Neighbouring new extents share an arbiter, so that one request and one connection serve several
/// of them. Far into a large array these stretches of extents are longer, since there are still
/// enough stretches to give every worker some.
constexpr uint64_t kLeastExtentsPerHash = 8;
constexpr uint64_t kMostExtentsPerHash = 256;
/// The first extents of an array get different arbiters. All claims in a small array would
/// otherwise go to one worker.
constexpr uint64_t kSpreadExtents = 32;

}  // namespace

WorkerId arbiter_of(ExtentId extent, const Layout& layout) {
  if (const Placement placement = layout.at(extent)) return placement.owner;
  const auto& members = layout.roster().members();
  const uint64_t index = index_in_array(block_at(extent, 0)) / kExtentBlocks;
  const uint64_t stretch =
      std::clamp(std::bit_floor(index / members.size()), kLeastExtentsPerHash, kMostExtentsPerHash);
  const uint64_t place = index < kSpreadExtents ? scramble(raw(array_of(extent))) + index
                                                : scramble(raw(extent) / stretch * stretch);
  return members[place % members.size()].id;
}

Arbiter::Arbiter(Context& context, Peers& peers, const Layout& layout, Placer& placer,
                 const TableSpace& space)
    : context_(context),
      peers_(peers),
      layout_(layout),
      placer_(placer),
      scope_(space.scope),
      extent_bytes_(static_cast<uint32_t>(space.block_bytes) * kExtentBlocks),
      entries_(space),
      changed_(context.loop) {}

wire::Grant Arbiter::grant_delegation(ExtentClaims& extent,
                                      const wire::ExtentRequest& extent_request,
                                      WorkerId claimant) const {
  if (extent.is_free() && !layout_.at(ExtentId{extent_request.extent()})) {
    extent.proposal = Placement::unpack(extent_request.proposal());
  }
  extent.delegate = claimant;
  wire::Grant grant;
  grant.set_decision(wire::Grant::DELEGATED);
  grant.set_placement(extent.proposal.packed());
  return grant;
}

Task<> Arbiter::delegate(Incoming call) {
  wire::Reply reply;
  for (const wire::ExtentRequest& extent_request : call.request().delegate().extent_requests()) {
    wire::Grant& grant = *reply.mutable_grants()->add_grants();
    const auto extent = co_await entries_.open(ExtentId{extent_request.extent()});
    if (extent->may_be_delegated_to(call.from()))
      grant = grant_delegation(*extent, extent_request, call.from());
  }
  call.reply(std::move(reply));
}

Task<> Arbiter::claim(Incoming call) {
  const wire::Claim& claim = call.request().claim();
  const ExtentId id{claim.extent_request().extent()};
  auto open_entry = co_await entries_.open(id);
  Waiting waiting(id, std::move(open_entry), call.from(),
                  wire::decode(claim.bytes(), extent_bytes_));
  waiting_.insert(waiting);
  ExtentClaims& extent = *waiting.extent;
  const IntervalSet& bytes = waiting.bytes;
  // End the claimant's previous lock-ahead before any wait. The claimant can't answer a recall of
  // that lock-ahead until this claim has been answered, so waiting first could deadlock.
  if (claim.has_used()) {
    extent.end_lock_ahead(call.from(), wire::decode(claim.used(), extent_bytes_), false);
    changed_.notify_all();
  }

  const auto tentative_id =
      claim.tentative() ? std::optional(ExtentClaims::kOrdinaryClaim) : std::nullopt;
  // Two workers that only ask ahead would otherwise take the delegation from each other for ever.
  const bool may_delegate = !bytes.empty() || extent.delegate == WorkerId::none;
  std::optional<wire::Grant> grant;
  while (!grant) {
    if (!recall_obstacles(id, extent, call.from(), bytes)) {
      co_await changed_.wait();
    } else if (may_delegate && extent.may_be_delegated_to(call.from())) {
      grant = grant_delegation(extent, claim.extent_request(), call.from());
    } else if (grant = extent.decide(call.from(), bytes, tentative_id); !grant) {
      context_.counters.add(Counter::tentative_waits);
      co_await changed_.wait();
    }
  }
  if (grant->decision() == wire::Grant::GRANTED) grant_ahead(extent, call, bytes, *grant);
  wire::Reply reply;
  *reply.mutable_grant() = std::move(*grant);
  call.reply(std::move(reply));
}

void Arbiter::grant_ahead(ExtentClaims& extent, const Incoming& call, const IntervalSet& claimed,
                          wire::Grant& grant) {
  const wire::Claim& claim = call.request().claim();
  if (claim.has_wanted()) {
    const IntervalSet wanted = wire::decode(claim.wanted(), extent_bytes_);
    grant.set_ahead_below(extent.grant_ahead(call.from(), wanted, extent_bytes_));
    if (wanted.intersects({0, grant.ahead_below()})) context_.counters.add(Counter::lock_aheads);
  } else if (claimed.count() == 1 && !claim.tentative()) {
    const Interval ahead = extent.grant_neighbourhood(call.from(), *claimed.begin(), extent_bytes_);
    grant.set_ahead_from(ahead.begin);
    grant.set_ahead_below(ahead.end);
    if (ahead.size() > 0) context_.counters.add(Counter::neighbourhood_lock_aheads);
  }
}

/// Starts the recalls that a claim needs. Returns whether the claim can be decided now.
bool Arbiter::recall_obstacles(ExtentId id, ExtentClaims& extent, WorkerId claimant,
                               const IntervalSet& bytes) {
  if (extent.delegate != WorkerId::none && extent.delegate != claimant && !extent.recalling) {
    scope_.spawn(recall(id));
  }
  return !extent.recalling && !recall_lock_aheads(id, extent, claimant, bytes);
}

/// The record must be open. Leaves the extent contested, or free if nothing was claimed in it.
Task<> Arbiter::recall(ExtentId id) {
  context_.counters.add(Counter::recalls);
  const auto extent = *entries_.try_open(id);
  extent->recalling = true;
  Turn turn(context_.loop);
  uint32_t from = 0;
  do {
    const Answer answer = co_await ask_what_was_claimed(id, extent->delegate, from);
    extent->add_delegates_claims(wire::decode(answer.head.claimed(), extent_bytes_));
    // An extent that has an owner moves only once it is wholly claimed, so no other will write it.
    if (answer.head.moved_to() != 0 && !layout_.at(id)) {
      context_.counters.add(Counter::moves_recalled);
      extent->proposal = Placement::unpack(answer.head.moved_to());
    }
    from = answer.head.more_from();
    if (from != 0 && turn.is_over()) co_await turn.yield();
  } while (from != 0);
  extent->end_delegation();
  if (extent->is_free()) context_.counters.add(Counter::redelegations);
  changed_.notify_all();
}

/// Recalls other workers' lock-aheads that overlap the claim. Returns whether the claim must wait
/// for any of them.
///
/// The claim then waits for the lock-ahead to end, and not for the reply to the recall. The grantee
/// may have sent a claim of its own, which ends its lock-ahead on arrival, and which may be waiting
/// here for this claimant's lock-ahead. The grantee answers the recall only after that claim, so
/// waiting for the reply could deadlock.
bool Arbiter::recall_lock_aheads(ExtentId id, ExtentClaims& extent, WorkerId claimant,
                                 const IntervalSet& bytes) {
  const auto is_met = [&](const ExtentClaims::LockAhead& lock_ahead) {
    return lock_ahead.worker != claimant && lock_ahead.bytes.first_overlap(bytes);
  };
  std::vector<WorkerId> grantees;
  bool overlaps_lock_ahead = false;
  for (ExtentClaims::LockAhead& lock_ahead : extent.lock_aheads) {
    if (!is_met(lock_ahead)) continue;
    overlaps_lock_ahead = true;
    if (!std::exchange(lock_ahead.recalling, true)) grantees.push_back(lock_ahead.worker);
  }
  for (const WorkerId grantee : grantees) scope_.spawn(recall_lock_ahead(id, grantee));
  // If the grantee is this worker itself, the recall may have ended already.
  return overlaps_lock_ahead && std::ranges::any_of(extent.lock_aheads, is_met);
}

Task<> Arbiter::recall_lock_ahead(ExtentId id, WorkerId grantee) {
  context_.counters.add(Counter::lock_aheads_recalled);
  const auto extent = co_await entries_.open(id);
  const Answer answer = co_await ask_what_was_claimed(id, grantee, 0);
  extent->end_lock_ahead(grantee, wire::decode(answer.head.claimed(), extent_bytes_), true);
  changed_.notify_all();
}

Task<Answer> Arbiter::ask_what_was_claimed(ExtentId id, WorkerId worker, uint32_t from) {
  wire::Request request;
  request.mutable_recall()->set_extent(raw(id));
  request.mutable_recall()->set_from(from);
  return peers_.call(worker, std::move(request));
}

Task<> Arbiter::resolve(Incoming call) {
  const wire::Resolve& resolve = call.request().resolve();
  const auto extent = co_await entries_.open(ExtentId{resolve.extent()});
  extent->resolve(call.from(), ExtentClaims::kOrdinaryClaim, resolve.keep());
  changed_.notify_all();
  call.reply();
}

// ---- Batches

/// A part that is neither granted nor refused stays without a decision.
Task<> Arbiter::claim_batch(Incoming call) {
  const wire::ClaimBatch& batch = call.request().claim_batch();
  if (batch.id() == ExtentClaims::kOrdinaryClaim) throw Malformed("batch of claims");
  wire::Reply reply;
  std::list<Waiting> parts;
  bool has_failed = false;
  const auto is_over = [&](Waiting& part) {
    const Progress progress = has_failed ? Progress::batch_fails : try_decide(part, batch.id());
    has_failed = progress == Progress::batch_fails;
    return progress != Progress::must_wait;
  };
  Turn turn(context_.loop);
  for (const wire::ClaimBatch::Part& wanted : batch.parts()) {
    if (turn.is_over()) co_await turn.yield();
    wire::Grant* const grant = reply.mutable_grants()->add_grants();
    if (has_failed) continue;
    const ExtentId id{wanted.extent()};
    auto extent = co_await entries_.open(id);
    Waiting& part = parts.emplace_back(id, std::move(extent), call.from(),
                                       wire::decode(wanted.bytes(), extent_bytes_));
    part.batch_grant = grant;
    waiting_.insert(part);
    if (is_over(part)) parts.pop_back();
  }
  const Time deadline = context_.loop.now() + std::chrono::microseconds(batch.timeout_us());
  for (parts.remove_if(is_over); !parts.empty() && !has_failed && context_.loop.now() < deadline;
       parts.remove_if(is_over)) {
    co_await changed_.wait_for(deadline - context_.loop.now());
  }
  call.reply(std::move(reply));
}

/// The arbiter itself chooses the replicas of a new extent, since a batch proposes none: many
/// workers may be scattering into the extent.
Arbiter::Progress Arbiter::try_decide(Waiting& part, uint32_t batch_id) {
  ExtentClaims& extent = *part.extent;
  if (must_give_way(part)) return Progress::batch_fails;
  if (!recall_obstacles(part.id, extent, part.claimant, part.bytes)) return Progress::must_wait;
  if (extent.is_free() && !layout_.at(part.id)) {
    extent.proposal = layout_.trim(part.id, placer_.choose({}, {}, part.id));
  }
  std::optional<wire::Grant> grant = extent.decide(part.claimant, part.bytes, batch_id);
  if (!grant) {
    return extent.overlaps_batch_of_lower_id(part.claimant, part.bytes) ? Progress::batch_fails
                                                                        : Progress::must_wait;
  }
  *part.batch_grant = std::move(*grant);
  return part.batch_grant->decision() == wire::Grant::GRANTED ? Progress::granted
                                                              : Progress::batch_fails;
}

bool Arbiter::must_give_way(const Waiting& part) const {
  const auto [first, end] = waiting_.equal_range(part);
  return std::any_of(first, end, [&](const Waiting& other) {
    const bool goes_first = other.batch_grant == nullptr || other.claimant < part.claimant;
    return other.claimant != part.claimant && goes_first && other.bytes.first_overlap(part.bytes);
  });
}

Task<> Arbiter::resolve_batch(Incoming call) {
  const wire::ResolveBatch& batch = call.request().resolve_batch();
  for (const uint64_t id : batch.extents()) {
    const auto extent = co_await entries_.open(ExtentId{id});
    extent->resolve(call.from(), batch.id(), batch.keep());
    changed_.notify_all();
  }
  call.reply();
}

// ---- For workers that read back their own writes

Task<IntervalSet> ask_for_claims(Peers& peers, const Layout& layout, BlockId block, WorkerId worker,
                                 uint32_t block_bytes) {
  wire::Request request;
  request.mutable_list_claims()->set_block(raw(block));
  request.mutable_list_claims()->set_worker(raw(worker));
  const Answer answer =
      co_await peers.call(arbiter_of(extent_of(block), layout), std::move(request));
  co_return wire::decode(answer.head.claimed(), block_bytes);
}

Task<> Arbiter::list_claims(Incoming call) {
  const wire::ListClaims& asked = call.request().list_claims();
  const BlockId block{asked.block()};
  const auto extent = co_await entries_.open(extent_of(block));
  const Interval window = place_in_extent(block, extent_bytes_ / kExtentBlocks);
  wire::Reply reply;
  *reply.mutable_claimed() =
      wire::encode(extent->writable_by(static_cast<WorkerId>(asked.worker()), window));
  call.reply(std::move(reply));
}

}  // namespace epocharray
