#include "data/claims/claimant.h"

#include <map>

#include "data/claims/arbiter.h"
#include "data/claims/batch_claim.h"
#include "storage/spill/packing.h"

namespace epocharray {
namespace {

constexpr size_t kMaxExtentRequestsAtOnce = 4096;
constexpr size_t kMaxIntervalsPerRequest = 1 << 16;
constexpr size_t kMaxParallelRequests = 32;
constexpr size_t kMaxHints = 1 << 14;
constexpr size_t kMaxRequestsAhead = 128;
constexpr size_t kMaxWidenedIntervals = 256;
/// A claim state's ClaimMap has only one claimant.
constexpr ClaimMap::Claimant kSelf = 1;
constexpr size_t kMaxPackedHintBytes = 1 << 10;

ExtentId extent_at(const Claim& claim, uint64_t index) {
  return ExtentId{raw(claim.first) + index};
}

}  // namespace

bool Claimant::ClaimState::allows(Interval wanted) const {
  return delegated || has_locked_ahead(wanted) || bytes.covers(wanted, kSelf);
}

IntervalSet Claimant::ClaimState::used() const {
  IntervalSet claimed;
  for (const Interval granted : lock_ahead) claimed.add(bytes.bytes_of(kSelf, granted));
  return claimed;
}

std::string Claimant::ClaimState::pack() const {
  Packer packer;
  packer.number(delegated).number(asked).number(has_claimed).number(locked).number(tentative);
  packer.number(is_reporting);
  if (delegated || is_reporting || bytes.heap_bytes() <= kMaxPackedHintBytes) {
    bytes.pack(packer);
  } else {
    ClaimMap unreported;
    unreported.add(used(), kSelf);
    unreported.pack(packer);
  }
  packer.number(moved_to.packed());
  packer.number(proposal.packed()).number(raw(preferred_owner)).number(raw(reader)).set(lock_ahead);
  return packer.number(is_lock_ahead_recalled).finish();
}

Claimant::ClaimState Claimant::ClaimState::unpack(std::string_view bytes) {
  Unpacker packed(bytes);
  ClaimState state;
  for (bool* flag : {&state.delegated, &state.asked, &state.has_claimed, &state.locked,
                     &state.tentative, &state.is_reporting}) {
    *flag = packed.flag();
  }
  state.bytes = ClaimMap::unpack(packed);
  state.moved_to = Placement::unpack(packed.number());
  state.proposal = Placement::unpack(packed.number());
  state.preferred_owner = static_cast<WorkerId>(packed.number());
  state.reader = static_cast<WorkerId>(packed.number());
  state.lock_ahead = packed.set();
  state.is_lock_ahead_recalled = packed.flag();
  return state;
}

Claimant::Claimant(Context& context, Peers& peers, const Layout& layout, Placer& placer,
                   const TableSpace& space)
    : context_(context),
      peers_(peers),
      layout_(layout),
      placer_(placer),
      strides_(static_cast<uint32_t>(space.block_bytes)),
      states_(space),
      unlocked_(context.loop),
      scope_(space.scope),
      may_ask_ahead_(context.loop) {
  scope_.spawn(ask_ahead_for_ever());
}

Placement Claimant::placement_of(ExtentId extent) const {
  const ClaimState* state = states_.peek(extent);
  EA_CHECK(state != nullptr);
  return state->proposal ? state->proposal : layout_.at(extent);
}

bool Claimant::is_delegated(ExtentId extent) const {
  const ClaimState* state = states_.peek(extent);
  return state != nullptr && state->delegated;
}

bool Claimant::has_preferred_owner(ExtentId extent) const {
  const ClaimState* state = states_.peek(extent);
  return state != nullptr && state->preferred_owner != WorkerId::none;
}

void Claimant::note_move(ExtentId extent, Placement placement) {
  const std::optional<OpenClaimState> state = states_.try_open(extent);
  EA_CHECK(state && (*state)->delegated && (*state)->has_claimed);
  (*state)->moved_to = placement;
}

Task<> Claimant::prefer(ExtentId extent, Copy copy, WorkerId worker) {
  if (layout_.at(extent)) co_return;
  const OpenClaimState state = co_await states_.open(extent);
  if (state->asked || state->locked) co_return;
  (copy == Copy::owner ? state->preferred_owner : state->reader) = worker;
}

Task<std::optional<Refusal>> Claimant::claim(std::span<const Claim> claims, uint32_t used_bytes) {
  // A claim over several extents first asks for all their delegations at once, to save round trips.
  // A claim of one interval may be the next of a stride, and then asks for a lock-ahead.
  Strides::Guess guess;
  if (claims.size() > 1 || (!claims.empty() && claims.front().extents > 1)) {
    co_await ask_for_delegations(claims);
  } else if (!claims.empty() && claims.front().bytes.count() == 1) {
    const Interval bytes = *claims.front().bytes.begin();
    if (try_claim(claims.front().first, bytes, used_bytes)) co_return std::nullopt;
    guess = strides_.note(claims.front().first, bytes, used_bytes);
  }
  for (const Claim& claim : claims) {
    for (uint64_t index = 0; index < claim.extents; ++index) {
      const bool is_last = &claim == &claims.back() && index + 1 == claim.extents;
      const auto refusal = co_await lock(extent_at(claim, index), claim.bytes, is_last, guess);
      if (!refusal) continue;
      co_await conclude(claims, refusal->extent);
      co_return refusal;
    }
  }
  co_await conclude(claims, std::nullopt);
  co_return std::nullopt;
}

bool Claimant::try_claim(ExtentId extent, Interval bytes, uint32_t used_bytes) {
  const std::optional<OpenClaimState> state = states_.try_open(extent);
  if (!state || ((*state)->locked && !(*state)->is_widening) || !(*state)->allows(bytes))
    return false;
  if (!(*state)->delegated) strides_.note(extent, bytes, used_bytes);
  enter(extent, **state, bytes);
  return true;
}

BatchClaim Claimant::begin_batch(int tries) {
  return {context_, peers_, layout_, *this, batches_++ % UINT32_MAX + 1, tries};
}

Task<> Claimant::note_placement(ExtentId extent, Placement placement) {
  const OpenClaimState state = co_await states_.open(extent);
  state->proposal = placement;
  state->has_claimed = true;
}

/// Leaves the claim state locked, whatever the answer.
Task<std::optional<Refusal>> Claimant::lock(ExtentId extent, const IntervalSet& bytes, bool is_last,
                                            Strides::Guess guess) {
  const OpenClaimState state = co_await states_.open(extent);
  while (state->locked) co_await unlocked_.wait();
  state->locked = true;
  const auto is_allowed = [&](Interval wanted) { return state->allows(wanted); };
  if (std::ranges::all_of(bytes, is_allowed)) co_return std::nullopt;
  if (bytes.count() > kMaxIntervalsPerRequest) {
    co_return co_await ask_in_pieces(extent, *state, bytes);
  }
  IntervalSet wanted = strides_.bytes_of(guess, *bytes.begin());
  co_return co_await ask_arbiter(extent, *state, bytes, is_last, std::move(wanted));
}

/// The pieces add up to one tentative claim. They ascend, as extents do, so waits form no cycle.
Task<std::optional<Refusal>> Claimant::ask_in_pieces(ExtentId extent, ClaimState& state,
                                                     const IntervalSet& bytes) {
  std::optional<Refusal> refusal;
  for (const Interval* next = bytes.begin(); next != bytes.end() && !refusal && !state.delegated;) {
    IntervalSet piece;
    while (next != bytes.end() && piece.count() < kMaxIntervalsPerRequest) piece.add(*next++);
    refusal = co_await ask_arbiter(extent, state, piece, /*is_last=*/false, IntervalSet());
  }
  co_return refusal;
}

/// One request carries the claim, ends the previous lock-ahead, and asks for the next lock-ahead. A
/// claim's last extent is not claimed tentatively, since the decision on it decides the whole
/// claim.
Task<std::optional<Refusal>> Claimant::ask_arbiter(ExtentId extent, ClaimState& state,
                                                   const IntervalSet& bytes, bool is_last,
                                                   IntervalSet wanted) {
  EA_CHECK(state.locked && !state.delegated);
  const wire::ExtentRequest extent_request = extent_request_for(extent, state);
  wanted.add(state.expected.begin_request());
  wire::Request request;
  wire::Claim& claim = *request.mutable_claim();
  *claim.mutable_extent_request() = extent_request;
  *claim.mutable_bytes() = wire::encode(bytes);
  claim.set_tentative(!is_last);
  if (!state.lock_ahead.empty() && !state.is_widening)
    *claim.mutable_used() = wire::encode(state.used());
  if (!wanted.empty()) *claim.mutable_wanted() = wire::encode(wanted);

  const Placement replicas = layout_.at(extent);
  for (const WorkerId replica : {replicas.owner, replicas.backup})
    peers_.connect_for_writes(replica);
  const WorkerId arbiter = arbiter_of(extent, layout_);
  count_round_trip(arbiter);
  const Answer answer = co_await peers_.call(arbiter, std::move(request));
  const wire::Grant& grant = answer.head.grant();
  if (grant.decision() == wire::Grant::NONE) throw Malformed("grant");
  note_grant(state, extent_request, grant);
  if (grant.ahead_from() > grant.ahead_below()) throw Malformed("lock-ahead");
  if (!state.is_widening) state.lock_ahead.clear();
  state.lock_ahead.add(wanted.empty() ? IntervalSet({grant.ahead_from(), grant.ahead_below()})
                                      : wanted.slice({0, grant.ahead_below()}));
  state.is_lock_ahead_recalled = false;
  state.expected.note_grant(state.lock_ahead, state.delegated);
  if (grant.decision() == wire::Grant::GRANTED && !is_last) state.tentative = true;
  if (grant.decision() != wire::Grant::REFUSED) co_return std::nullopt;
  co_return Refusal::of(extent, grant);
}

/// Records the claim, or withdraws it if it was refused, and unlocks its claim states.
Task<> Claimant::conclude(std::span<const Claim> claims, std::optional<ExtentId> refused_at) {
  TaskGroup calls(context_.loop);
  for (const Claim& claim : claims) {
    for (uint64_t index = 0; index < claim.extents; ++index) {
      const ExtentId extent = extent_at(claim, index);
      if (refused_at && extent > *refused_at) break;
      OpenClaimState state = co_await states_.open(extent);
      for (const Interval bytes : claim.bytes) {
        if (!refused_at) enter(extent, *state, bytes);
      }
      if (std::exchange(state->tentative, false)) {
        calls.spawn(resolve(extent, std::move(state), !refused_at));
        co_await calls.wait(kMaxParallelRequests);
      } else {
        unlock(*state);
      }
    }
  }
  co_await calls.wait();
}

void Claimant::enter(ExtentId extent, ClaimState& state, Interval bytes) {
  state.bytes.add(bytes, kSelf);
  state.has_claimed = true;
  if (state.has_locked_ahead(bytes)) context_.counters.add(Counter::claims_locked_ahead);
  state.expected.note_claim(bytes);
  if (!state.delegated && state.expected.is_request_due()) expect(extent, {});
}

void Claimant::expect(ExtentId extent, Interval bytes) {
  if (hints_.size() < kMaxHints) hints_.emplace_back(extent, bytes);
  may_ask_ahead_.notify_all();
}

/// The hints of one turn are all noted first, so that those of an extent share a request.
Task<> Claimant::ask_ahead_for_ever() {
  for (Turn turn(context_.loop);;) {
    while (hints_.empty()) {
      co_await may_ask_ahead_.wait();
      turn.restart();
    }
    const auto hints = std::exchange(hints_, {});
    for (const auto& [extent, bytes] : hints) {
      if (turn.is_over()) co_await turn.yield();
      const OpenClaimState state = co_await states_.open(extent);
      // A delegation may be recalled before the write.
      if (bytes.size() > 0 && (state->delegated || !state->allows(bytes)))
        state->expected.add(bytes);
    }
    for (const auto& [extent, bytes] : hints) {
      if (turn.is_over()) co_await turn.yield();
      while (requests_ahead_ >= kMaxRequestsAhead) co_await may_ask_ahead_.wait();
      OpenClaimState state = co_await states_.open(extent);
      if (state->delegated || state->is_asking_ahead || !state->expected.is_request_due()) continue;
      scope_.spawn(ask_ahead(extent, std::move(state)));
    }
  }
}

/// The request is a claim of no bytes. It widens the lock-ahead, unless that is recalled or has
/// grown large: then it ends it, as any other claim does. A request that widens never waits at the
/// arbiter, since no other worker has the delegation, so it can't hold up a recall for long.
Task<> Claimant::ask_ahead(ExtentId extent, OpenClaimState state) {
  state->is_asking_ahead = true;
  ++requests_ahead_;
  const IntervalSet none;
  while (state->locked || (!state->delegated && state->expected.is_request_due())) {
    if (state->locked) {
      co_await unlocked_.wait();
      continue;
    }
    state->locked = true;
    context_.counters.add(Counter::claims_asked_ahead);
    state->is_widening = !state->is_lock_ahead_recalled && !state->lock_ahead.empty() &&
                         state->lock_ahead.count() < kMaxWidenedIntervals;
    co_await ask_arbiter(extent, *state, none, /*is_last=*/true, none);
    state->is_widening = false;
    unlock(*state);
  }
  state->is_asking_ahead = false;
  --requests_ahead_;
  may_ask_ahead_.notify_all();
}

Task<> Claimant::resolve(ExtentId extent, OpenClaimState state, bool keep) {
  if (!keep) context_.counters.add(Counter::claims_withdrawn);
  wire::Request request;
  request.mutable_resolve()->set_extent(raw(extent));
  request.mutable_resolve()->set_keep(keep);
  co_await peers_.tell(arbiter_of(extent, layout_), std::move(request));
  unlock(*state);
}

void Claimant::unlock(ClaimState& state) {
  EA_CHECK(state.locked && !state.tentative);
  state.locked = false;
  unlocked_.notify_all();
}

Task<> Claimant::ask_for_delegations(std::span<const Claim> claims) {
  std::vector<ExtentId> extents;
  for (const Claim& claim : claims) {
    for (uint64_t index = 0; index < claim.extents; ++index) {
      extents.push_back(extent_at(claim, index));
      if (extents.size() < kMaxExtentRequestsAtOnce) continue;
      co_await ask_for_delegations(std::exchange(extents, {}));
    }
  }
  co_await ask_for_delegations(std::move(extents));
}

Task<> Claimant::ask_for_delegations(std::vector<ExtentId> extents) {
  for (std::span rest(extents); !rest.empty();) {
    std::map<WorkerId, std::vector<ExtentId>> by_arbiter;
    for (size_t count = 0; count < kMaxExtentRequestsAtOnce && !rest.empty(); ++count) {
      by_arbiter[arbiter_of(rest.front(), layout_)].push_back(rest.front());
      rest = rest.subspan(1);
    }
    TaskGroup calls(context_.loop);
    for (auto& [arbiter, wanted] : by_arbiter) {
      calls.spawn(ask_one_arbiter(arbiter, std::move(wanted)));
      co_await calls.wait(kMaxParallelRequests);
    }
    co_await calls.wait();
  }
}

/// Locks claim states in any order. That can't deadlock, because this function skips states that
/// are locked already, and the arbiter answers without waiting for other claims.
Task<> Claimant::ask_one_arbiter(WorkerId arbiter, std::vector<ExtentId> extents) {
  wire::Delegate extent_requests;
  std::vector<OpenClaimState> states;
  for (const ExtentId extent : extents) {
    OpenClaimState state = co_await states_.open(extent);
    if (state->asked || state->locked) continue;
    state->locked = true;
    *extent_requests.add_extent_requests() = extent_request_for(extent, *state);
    states.push_back(std::move(state));
  }
  if (states.empty()) co_return;
  wire::Request request;
  *request.mutable_delegate() = extent_requests;
  count_round_trip(arbiter);
  const Answer answer = co_await peers_.call(arbiter, std::move(request));
  if (answer.head.grants().grants_size() != extent_requests.extent_requests_size())
    throw Malformed("grants");
  for (int index = 0; index < extent_requests.extent_requests_size(); ++index) {
    note_grant(*states[index], extent_requests.extent_requests(index),
               answer.head.grants().grants(index));
    unlock(*states[index]);
  }
}

Task<> Claimant::answer_recall(Incoming call) {
  const OpenClaimState state = co_await states_.open(ExtentId{call.request().recall().extent()});
  // The lock's holder may be a claim that waits for this recall to end.
  if (const uint32_t from = call.request().recall().from(); from > 0) {
    co_return call.reply(report_piece(*state, from));
  }
  // A recall can overtake the reply that grants the delegation. The state is locked until that
  // reply arrives, so waiting for the lock handles this case too.
  if (state->locked) context_.counters.add(Counter::recalls_delayed);
  while (state->locked) co_await unlocked_.wait();
  const bool was_delegated = std::exchange(state->delegated, false);
  state->is_lock_ahead_recalled = true;
  // If this worker has claimed nothing, the next claimant gets the extent, and chooses its
  // placement.
  if (was_delegated && !state->has_claimed) placer_.cancel(std::exchange(state->proposal, {}));
  if (was_delegated && state->expected.is_request_due())
    expect(ExtentId{call.request().recall().extent()}, {});
  if (was_delegated) co_return call.reply(report_piece(*state, 0));
  wire::Reply reply;
  *reply.mutable_claimed() = wire::encode(state->used());
  call.reply(std::move(reply));
}

/// The claims stay as they are between the pieces, since the arbiter grants nothing meanwhile.
wire::Reply Claimant::report_piece(ClaimState& state, uint32_t from) {
  const Interval piece{from, from + kClaimPieceBytes};
  wire::Reply reply;
  *reply.mutable_claimed() = wire::encode(state.bytes.bytes_of(kSelf, piece));
  reply.set_more_from(state.bytes.first_from(piece.end).value_or(0));
  reply.set_moved_to(state.moved_to.packed());
  state.is_reporting = reply.more_from() != 0;
  return reply;
}

wire::ExtentRequest Claimant::extent_request_for(ExtentId extent, const ClaimState& state) {
  wire::ExtentRequest extent_request;
  extent_request.set_extent(raw(extent));
  if (!layout_.at(extent) && !state.proposal) {
    const Placement proposal =
        layout_.trim(extent, placer_.choose(state.preferred_owner, state.reader, extent));
    if (proposal.owner == state.preferred_owner) context_.counters.add(Counter::extents_placed);
    if (state.reader != WorkerId::none && state.preferred_owner == WorkerId::none &&
        proposal.backup != WorkerId::none) {
      const bool is_near = layout_.roster().same_machine(proposal.backup, state.reader);
      context_.counters.add(is_near ? Counter::backups_placed : Counter::backup_hints_ignored);
    }
    extent_request.set_proposal(proposal.packed());
  }
  return extent_request;
}

void Claimant::note_grant(ClaimState& state, const wire::ExtentRequest& extent_request,
                          const wire::Grant& grant) {
  state.asked = true;
  state.delegated = grant.decision() == wire::Grant::DELEGATED;
  if (!state.delegated) placer_.cancel(Placement::unpack(extent_request.proposal()));
  if (grant.placement() != 0) state.proposal = Placement::unpack(grant.placement());
}

void Claimant::count_round_trip(WorkerId arbiter) {
  if (arbiter != peers_.self()) context_.counters.add(Counter::claim_round_trips);
}

}  // namespace epocharray
