#include "claims/arbiter.h"

#include "base/hash.h"

namespace epocharray {
namespace {

/// Neighbouring new extents share an arbiter, so that one request covers several.
constexpr uint64_t kExtentsPerHash = 8;

}  // namespace

WorkerId arbiter_of(ExtentId extent, const Layout& layout) {
  if (const Placement placement = layout.at(extent)) return placement.owner;
  const auto& members = layout.roster().members();
  return members[scramble(raw(extent) / kExtentsPerHash) % members.size()].id;
}

Arbiter::Arbiter(Context& context, Peers& peers, const Layout& layout, const TableSpace& space)
    : context_(context),
      peers_(peers),
      layout_(layout),
      scope_(space.scope),
      extent_bytes_(static_cast<uint32_t>(space.block_bytes) * kExtentBlocks),
      cases_(space),
      changed_(context.loop) {}

wire::Grant Arbiter::grant_delegation(ExtentCase& extent, const wire::Wish& wish,
                                      WorkerId claimant) const {
  if (!layout_.at(ExtentId{wish.extent()})) extent.proposal = Placement::unpack(wish.proposal());
  extent.delegate = claimant;
  wire::Grant grant;
  grant.set_verdict(wire::Grant::DELEGATED);
  grant.set_placement(extent.proposal.packed());
  return grant;
}

Task<> Arbiter::delegate(Incoming call) {
  wire::Reply reply;
  for (const wire::Wish& wish : call.request().delegate().wishes()) {
    wire::Grant& grant = *reply.mutable_grants()->add_grants();
    const auto extent = co_await cases_.open(ExtentId{wish.extent()});
    if (extent->is_free()) grant = grant_delegation(*extent, wish, call.from());
  }
  call.reply(std::move(reply));
}

Task<> Arbiter::claim(Incoming call) {
  const wire::Claim& claim = call.request().claim();
  const ExtentId id{claim.wish().extent()};
  const IntervalSet bytes = wire::decode(claim.bytes(), extent_bytes_);
  const auto open_case = co_await cases_.open(id);
  ExtentCase& extent = *open_case;
  // Before any wait: a recall of this loan can't be answered until this claim has been.
  if (claim.has_drawn()) {
    extent.stake_of(call.from()).end_loan(wire::decode(claim.drawn(), extent_bytes_));
    changed_.notify_all();
  }

  std::optional<wire::Grant> grant;
  while (!grant) {
    if (extent.is_free()) {
      grant = grant_delegation(extent, claim.wish(), call.from());
    } else if (extent.delegate != WorkerId::none && !extent.recalling) {
      co_await recall(id, extent);
    } else if (extent.recalling || recall_loans(id, extent, call.from(), bytes)) {
      co_await changed_.wait();
    } else if (grant = extent.judge(call.from(), bytes, claim.tentative()); !grant) {
      context_.counters.add(Counter::tentative_waits);
      co_await changed_.wait();
    }
  }
  if (grant->verdict() == wire::Grant::GRANTED && claim.has_wanted()) {
    const IntervalSet wanted = wire::decode(claim.wanted(), extent_bytes_);
    grant->set_lent_below(extent.lend(call.from(), wanted, extent_bytes_));
    if (wanted.intersects({0, grant->lent_below()})) context_.counters.add(Counter::loans);
  }
  wire::Reply reply;
  *reply.mutable_grant() = std::move(*grant);
  call.reply(std::move(reply));
}

/// Leaves the extent contested, or free if the delegate has claimed nothing in it.
Task<> Arbiter::recall(ExtentId id, ExtentCase& extent) {
  context_.counters.add(Counter::recalls);
  extent.recalling = true;
  IntervalSet taken = co_await ask_what_was_claimed(id, extent.delegate);
  if (taken.empty()) {
    context_.counters.add(Counter::redelegations);
  } else {
    extent.stake_of(extent.delegate).bytes = std::move(taken);
  }
  extent.delegate = WorkerId::none;
  extent.recalling = false;
  changed_.notify_all();
}

/// Recalls the loans that the claim meets, and says whether it must wait for any. It then waits for
/// the loan's end, not for the recall's reply: the borrower may be busy with a claim of its own,
/// which has ended its loan and waits here for this claimant's.
bool Arbiter::recall_loans(ExtentId id, ExtentCase& extent, WorkerId claimant,
                           const IntervalSet& bytes) {
  bool meets_loan = false;
  for (ExtentCase::Stake& rival : extent.stakes) {
    if (rival.worker == claimant || !rival.loan.first_overlap(bytes)) continue;
    if (!std::exchange(rival.recalling, true)) scope_.spawn(recall_loan(id, rival.worker));
    // If the borrower is this worker itself, the recall may have ended already.
    meets_loan = meets_loan || !rival.loan.empty();
  }
  return meets_loan;
}

Task<> Arbiter::recall_loan(ExtentId id, WorkerId borrower) {
  context_.counters.add(Counter::loans_recalled);
  const auto extent = co_await cases_.open(id);
  const IntervalSet drawn = co_await ask_what_was_claimed(id, borrower);
  ExtentCase::Stake& stake = extent->stake_of(borrower);
  stake.end_loan(drawn);
  stake.recalling = false;
  changed_.notify_all();
}

Task<IntervalSet> Arbiter::ask_what_was_claimed(ExtentId id, WorkerId worker) {
  wire::Request request;
  request.mutable_recall()->set_extent(raw(id));
  const Answer answer = co_await peers_.call(worker, std::move(request));
  co_return wire::decode(answer.head.recalled(), extent_bytes_);
}

Task<> Arbiter::settle(Incoming call) {
  const wire::Settle& settle = call.request().settle();
  const auto extent = co_await cases_.open(ExtentId{settle.extent()});
  extent->stake_of(call.from()).settle(settle.keep());
  changed_.notify_all();
  call.reply();
}

}  // namespace epocharray
