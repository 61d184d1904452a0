#include "claims/arbiter.h"

#include <algorithm>

#include "base/hash.h"
#include "claims/packing.h"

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

Arbiter::Holder& Arbiter::Case::holder(WorkerId worker) {
  const auto found = std::find_if(holders.begin(), holders.end(),
                                  [&](const Holder& holder) { return holder.worker == worker; });
  return found != holders.end() ? *found : holders.emplace_back(Holder{worker});
}

void Arbiter::Holder::end_loan(const IntervalSet& drawn) {
  bytes.add(drawn);
  loan.clear();
}

size_t Arbiter::Case::heap_bytes() const {
  size_t bytes = holders.capacity() * sizeof(Holder);
  for (const Holder& one : holders) {
    bytes += one.bytes.heap_bytes() + one.tentative.heap_bytes() + one.loan.heap_bytes();
  }
  return bytes;
}

std::string Arbiter::Case::pack() const {
  Packer packer;
  packer.number(proposal.packed()).number(raw(delegate)).number(holders.size());
  for (const Holder& one : holders) {
    packer.number(raw(one.worker)).set(one.bytes).set(one.tentative).set(one.loan);
  }
  return packer.finish();
}

Arbiter::Case Arbiter::Case::unpack(std::string_view bytes) {
  Unpacker packed(bytes);
  Case extent{Placement::unpack(packed.number()), static_cast<WorkerId>(packed.number())};
  extent.holders.resize(packed.number());
  for (Holder& one : extent.holders) {
    one = {static_cast<WorkerId>(packed.number()), packed.set(), packed.set(), packed.set()};
  }
  return extent;
}

Arbiter::Arbiter(Context& context, Peers& peers, const Layout& layout, const TableSpace& space)
    : context_(context),
      peers_(peers),
      layout_(layout),
      scope_(space.scope),
      extent_bytes_(static_cast<uint32_t>(space.block_bytes) * kExtentBlocks),
      cases_(space),
      changed_(context.loop) {}

wire::Grant Arbiter::grant_delegation(Case& extent, const wire::Wish& wish,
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
  Case& extent = *open_case;
  // Before any wait: a recall of this loan can't be answered until this claim has been.
  if (claim.has_drawn()) {
    extent.holder(call.from()).end_loan(wire::decode(claim.drawn(), extent_bytes_));
    changed_.notify_all();
  }

  std::optional<wire::Grant> grant;
  while (!grant) {
    if (extent.recalling) {
      co_await changed_.wait();
    } else if (extent.is_free()) {
      grant = grant_delegation(extent, claim.wish(), call.from());
    } else if (extent.delegate != WorkerId::none) {
      co_await recall(id, extent);
    } else if (recall_loans(id, extent, call.from(), bytes)) {
      co_await changed_.wait();
    } else if (grant = judge(extent, call.from(), bytes, claim.tentative()); !grant) {
      context_.counters.add(Counter::tentative_waits);
      co_await changed_.wait();
    }
  }
  if (grant->verdict() == wire::Grant::GRANTED && claim.has_wanted()) {
    grant->set_lent_below(lend(extent, call.from(), wire::decode(claim.wanted(), extent_bytes_)));
  }
  wire::Reply reply;
  *reply.mutable_grant() = std::move(*grant);
  call.reply(std::move(reply));
}

Task<> Arbiter::recall(ExtentId id, Case& extent) {
  context_.counters.add(Counter::recalls);
  extent.recalling = true;
  IntervalSet taken = co_await ask_what_was_claimed(id, extent.delegate);
  if (taken.empty()) {
    context_.counters.add(Counter::redelegations);
  } else {
    extent.holder(extent.delegate).bytes = std::move(taken);
  }
  extent.delegate = WorkerId::none;
  extent.recalling = false;
  changed_.notify_all();
}

/// Whether the claim meets any loan. It then waits for the loan's end, not for the recall's reply:
/// the borrower may be busy with a claim that waits here for this claimant's loan.
bool Arbiter::recall_loans(ExtentId id, Case& extent, WorkerId claimant, const IntervalSet& bytes) {
  bool meets_loan = false;
  for (Holder& rival : extent.holders) {
    if (rival.worker == claimant || !rival.loan.first_overlap(bytes)) continue;
    if (!std::exchange(rival.recalling, true)) scope_.spawn(recall_loan(id, rival.worker));
    // This worker's own loan may have ended already.
    meets_loan = meets_loan || !rival.loan.empty();
  }
  return meets_loan;
}

Task<> Arbiter::recall_loan(ExtentId id, WorkerId borrower) {
  context_.counters.add(Counter::loans_recalled);
  const auto extent = co_await cases_.open(id);
  const IntervalSet drawn = co_await ask_what_was_claimed(id, borrower);
  Holder& holder = extent->holder(borrower);
  holder.end_loan(drawn);
  holder.recalling = false;
  changed_.notify_all();
}

Task<IntervalSet> Arbiter::ask_what_was_claimed(ExtentId id, WorkerId worker) {
  wire::Request request;
  request.mutable_recall()->set_extent(raw(id));
  const Answer answer = co_await peers_.call(worker, std::move(request));
  co_return wire::decode(answer.head.recalled(), extent_bytes_);
}

/// Nothing if the claim has to wait: it meets only bytes that their claimant may yet withdraw.
std::optional<wire::Grant> Arbiter::judge(Case& extent, WorkerId claimant, const IntervalSet& bytes,
                                          bool tentative) {
  wire::Grant grant;
  bool must_wait = false;
  for (const Holder& rival : extent.holders) {
    if (rival.worker == claimant) continue;
    if (const std::optional<Interval> overlap = rival.bytes.first_overlap(bytes)) {
      grant.set_verdict(wire::Grant::REFUSED);
      grant.set_rival(raw(rival.worker));
      grant.set_overlap_begin(overlap->begin);
      grant.set_overlap_end(overlap->end);
      return grant;
    }
    must_wait = must_wait || rival.tentative.first_overlap(bytes);
  }
  if (must_wait) return std::nullopt;
  Holder& holder = extent.holder(claimant);
  (tentative ? holder.tentative : holder.bytes).add(bytes);
  grant.set_verdict(wire::Grant::GRANTED);
  grant.set_placement(extent.proposal.packed());
  return grant;
}

/// Returns the byte below which `wanted` is lent.
uint32_t Arbiter::lend(Case& extent, WorkerId claimant, const IntervalSet& wanted) {
  Holder& borrower = extent.holder(claimant);
  if (borrower.recalling) return 0;
  uint32_t limit = extent_bytes_;
  for (const Holder& rival : extent.holders) {
    if (rival.worker == claimant) continue;
    for (const IntervalSet* held : {&rival.bytes, &rival.tentative, &rival.loan}) {
      if (const auto overlap = held->first_overlap(wanted)) limit = std::min(limit, overlap->begin);
    }
  }
  borrower.loan = wanted.slice({0, limit});
  if (!borrower.loan.empty()) context_.counters.add(Counter::loans);
  return limit;
}

Task<> Arbiter::settle(Incoming call) {
  const wire::Settle& settle = call.request().settle();
  const auto extent = co_await cases_.open(ExtentId{settle.extent()});
  Holder& holder = extent->holder(call.from());
  if (settle.keep()) holder.bytes.add(holder.tentative);
  holder.tentative = {};
  changed_.notify_all();
  call.reply();
}

}  // namespace epocharray
