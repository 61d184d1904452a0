// The arbiter's side of claims: who may write which bytes of an extent in this epoch.
#pragma once

#include <boost/intrusive/set.hpp>

#include "cluster/ownership/placer.h"
#include "data/claims/extent_claims.h"
#include "rpc/peers.h"
#include "storage/spill/extent_table.h"

namespace epocharray {

/// An extent's arbiter is its owner. If nobody owns the extent, it is a member chosen by hash.
WorkerId arbiter_of(ExtentId extent, const Layout& layout);

/// Asks the arbiter which bytes of the block `worker` may have written. The answer includes all of
/// that worker's claims, and no byte that another worker has claimed.
Task<IntervalSet> ask_for_claims(Peers& peers, const Layout& layout, BlockId block, WorkerId worker,
                                 uint32_t block_bytes);

/// An extent starts *free*. It is *delegated* to its first claimant, who then records its own
/// claims without messages. When a second claimant appears, the arbiter *recalls* the delegation,
/// and learns what the delegate has claimed. From then on the extent is *contested*: every claim is
/// decided here. If the delegate had claimed nothing, the extent becomes free again instead.
///
/// In a contested extent a claimant may be granted a *lock-ahead*: bytes that no other worker has
/// claimed or locked ahead. They are either the bytes that it expects to claim next, or a range in
/// which only it has claimed so far. The grantee can claim within its lock-ahead without a message.
/// A lock-ahead never causes a refusal by itself. A claim that overlaps it waits until the arbiter
/// has recalled it, and so learnt which of its bytes the grantee has used.
///
/// A BatchClaim is always recorded here, even in an extent that is delegated to its sender. Batches
/// take their extents in no order, so they could keep each other or an ordinary claim from ever
/// finishing. Therefore a batch gives way at once to an ordinary claim that is waiting for any of
/// its bytes, and to a batch of a worker with a lower id.
///
/// It lives for one epoch, on the loop.
class Arbiter {
 public:
  Arbiter(Context& context, Peers& peers, const Layout& layout, Placer& placer,
          const TableSpace& space);

  /// Each answers the request of its name in rpc/wire/messages.proto.
  Task<> delegate(Incoming call);
  Task<> claim(Incoming call);
  Task<> resolve(Incoming call);
  Task<> claim_batch(Incoming call);
  Task<> resolve_batch(Incoming call);
  Task<> list_claims(Incoming call);

  /// See ExtentTable::close.
  Task<> close() { return entries_.close(); }

 private:
  /// A claim of one extent that is not decided yet. It leaves `waiting_` when it is destroyed.
  struct Waiting : boost::intrusive::set_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Waiting(ExtentId id, ExtentTable<ExtentClaims>::Handle extent, WorkerId claimant,
            IntervalSet bytes)
        : id(id), extent(std::move(extent)), claimant(claimant), bytes(std::move(bytes)) {}

    ExtentId id;
    ExtentTable<ExtentClaims>::Handle extent;
    WorkerId claimant;
    IntervalSet bytes;
    wire::Grant* batch_grant = nullptr;  // Where the decision goes, if it is part of a batch.

    bool operator<(const Waiting& other) const { return id < other.id; }
  };
  enum class Progress { granted, must_wait, batch_fails };

  wire::Grant grant_delegation(ExtentClaims& extent, const wire::ExtentRequest& extent_request,
                               WorkerId claimant) const;
  void grant_ahead(ExtentClaims& extent, const Incoming& call, const IntervalSet& claimed,
                   wire::Grant& grant);
  bool recall_obstacles(ExtentId id, ExtentClaims& extent, WorkerId claimant,
                        const IntervalSet& bytes);
  Progress try_decide(Waiting& part, uint32_t batch_id);
  bool must_give_way(const Waiting& part) const;
  Task<> recall(ExtentId id);
  bool recall_lock_aheads(ExtentId id, ExtentClaims& extent, WorkerId claimant,
                          const IntervalSet& bytes);
  Task<> recall_lock_ahead(ExtentId id, WorkerId grantee);
  Task<Answer> ask_what_was_claimed(ExtentId id, WorkerId worker, uint32_t from);

  Context& context_;
  Peers& peers_;
  const Layout& layout_;
  Placer& placer_;
  Scope& scope_;
  const uint32_t extent_bytes_;
  ExtentTable<ExtentClaims> entries_;
  /// By extent.
  boost::intrusive::multiset<Waiting, boost::intrusive::constant_time_size<false>> waiting_;
  Signal changed_;
};

}  // namespace epocharray
