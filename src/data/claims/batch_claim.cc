#include "data/claims/batch_claim.h"

#include "data/claims/arbiter.h"

namespace epocharray {
namespace {

constexpr size_t kMaxParallelRequests = 256;
constexpr int kMaxExtentsPerResolution = 4096;
/// Enough for a recall between machines. It doubles with each try, up to about a second.
constexpr uint32_t kFirstTimeoutUs = 8'000;
constexpr int kMaxDoublings = 6;

/// Random, so that batches which have failed together don't come back together.
uint32_t random_timeout_us(Loop& loop, int tries) {
  const uint32_t least_us = kFirstTimeoutUs << std::min(tries, kMaxDoublings);
  return least_us + static_cast<uint32_t>(loop.random() % least_us);
}

}  // namespace

BatchClaim::BatchClaim(Context& context, Peers& peers, const Layout& layout, Claimant& claimant,
                       uint32_t id, int tries)
    : context_(context),
      peers_(peers),
      layout_(layout),
      claimant_(claimant),
      id_(id),
      timeout_us_(random_timeout_us(context.loop, tries)) {}

Task<> BatchClaim::add(std::span<const Claim> claims) {
  std::map<WorkerId, wire::Request> requests;
  for (const Claim& claim : claims) {
    const WorkerId arbiter = arbiter_of(claim.first, layout_);
    extents_[arbiter].insert(claim.first);
    wire::ClaimBatch::Part& part = *requests[arbiter].mutable_claim_batch()->add_parts();
    part.set_extent(raw(claim.first));
    *part.mutable_bytes() = wire::encode(claim.bytes);
  }
  // The request to this worker itself comes last, so that it is decided while the others travel.
  auto own = requests.extract(peers_.self());
  TaskGroup calls(context_.loop);
  for (auto& [arbiter, request] : requests) {
    context_.counters.add(Counter::claim_round_trips);
    calls.spawn(ask(arbiter, std::move(request)));
    co_await calls.wait(kMaxParallelRequests);
  }
  if (own) calls.spawn(ask(own.key(), std::move(own.mapped())));
  co_await calls.wait();
}

Task<> BatchClaim::ask(WorkerId arbiter, wire::Request request) {
  wire::ClaimBatch& batch = *request.mutable_claim_batch();
  batch.set_id(id_);
  batch.set_timeout_us(timeout_us_);
  std::vector<ExtentId> extents;
  for (const wire::ClaimBatch::Part& part : batch.parts()) {
    extents.push_back(ExtentId{part.extent()});
  }
  const Answer answer = co_await peers_.call(arbiter, std::move(request));
  const auto& grants = answer.head.grants().grants();
  if (grants.size() != std::ssize(extents)) throw Malformed("grants");
  for (int index = 0; index < grants.size(); ++index) {
    const wire::Grant& grant = grants[index];
    has_failed_ = has_failed_ || grant.decision() != wire::Grant::GRANTED;
    if (grant.decision() == wire::Grant::REFUSED) refusal_ = Refusal::of(extents[index], grant);
    if (grant.placement() == 0) continue;
    co_await claimant_.note_placement(extents[index], Placement::unpack(grant.placement()));
  }
}

Task<> BatchClaim::resolve(bool keep) {
  if (!keep) context_.counters.add(Counter::batches_withdrawn);
  wire::ResolveBatch resolution;
  resolution.set_id(id_);
  resolution.set_keep(keep);
  return send_resolutions(context_.loop, peers_, std::move(extents_), std::move(resolution));
}

Task<> BatchClaim::send_resolutions(Loop& loop, Peers& peers, ExtentsByArbiter extents,
                                    wire::ResolveBatch resolution) {
  TaskGroup calls(loop);
  for (const auto& [arbiter, own] : extents) {
    for (auto next = own.begin(); next != own.end();) {
      wire::Request request;
      wire::ResolveBatch& piece = *request.mutable_resolve_batch() = resolution;
      while (next != own.end() && piece.extents_size() < kMaxExtentsPerResolution) {
        piece.add_extents(raw(*next++));
      }
      calls.spawn(peers.tell(arbiter, std::move(request)));
      co_await calls.wait(kMaxParallelRequests);
    }
  }
  co_await calls.wait();
}

}  // namespace epocharray
