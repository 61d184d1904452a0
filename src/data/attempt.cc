#include "data/attempt.h"

#include "cluster/collectives/barrier.h"

namespace epocharray {
namespace {

/// The claims' memory is split evenly among the tables of the Arbiter, the Claimant and the Writer,
/// and the dirty blocks' lists of unsent bytes.
constexpr size_t kClaimTables = 4;
/// With frames borrowed from the cache, the tables may grow to this many times their own memory.
constexpr size_t kMaxClaimGrowth = 16;
constexpr size_t kMinLogIndexBytes = 2 << 20;

uint64_t mean_extent_bytes(DurableState& durable_state, WorkerId self) {
  const int64_t extents = durable_state.metadata().map().tally().held(self);
  return extents == 0 ? 0 : durable_state.store().bytes_of_blocks() / extents;
}

}  // namespace

Attempt::Attempt(Context& context, Peers& peers, Rounds& rounds, const Layout& layout,
                 DurableState& durable_state, Memory& memory, MachineSharing& sharing,
                 Fetcher::PeerStats& peer_stats, PartPolicy& part_policy,
                 const Scope::OnError& on_error)
    : number_(raw(peers.stamp().generation) + raw(peers.stamp().epoch)),
      context_(context),
      peers_(peers),
      rounds_(rounds),
      layout_(layout),
      memory_(memory),
      block_bytes_(durable_state.metadata().block_bytes()),
      catalogue_(durable_state.metadata().catalogue()),
      scope_(on_error),
      spill_(context, durable_state.store(), memory.bases),
      allowance_(context, memory.cache, block_bytes_, kMaxClaimGrowth * memory.claim_bytes, scope_),
      table_space_{context,      spill_,    scope_, memory.claim_bytes / kClaimTables,
                   block_bytes_, allowance_},
      placer_(context.loop, layout, peers.self(),
              {.declared_extents = [this] { return declared_extents(); },
               .disk_is_filling =
                   [&store = durable_state.store(), quota = context.settings.disk_bytes] {
                     return Placer::is_near_quota(store.bytes_in_use(), quota);
                   },
               .held_extents = [&store = durable_state.store()] { return store.held(); },
               .weights = &peers.weights(),
               .is_filling = [&peers](WorkerId worker) { return peers.is_filling(worker); },
               .mean_extent_bytes = mean_extent_bytes(durable_state, peers.self())}),
      arbiter_(context, peers, layout, placer_, table_space_),
      claimant_(context, peers, layout, placer_, table_space_),
      fetcher_(context, peers, layout, durable_state.store(), memory.cache, peer_stats,
               [this](BlockId block) {
                 return describe_blocks(catalogue_, block_bytes_, block, next(block));
               }),
      writer_(context, peers, layout, placer_, claimant_, memory.cache, memory.outgoing,
              memory.flush_pace, table_space_),
      part_log_(context, spill_, memory.log_pages, memory.cache,
                std::max(kMinLogIndexBytes, memory.claim_bytes / 2), scope_),
      merger_(context, durable_state.store(), durable_state.metadata().catalogue(), layout,
              fetcher_, part_log_, memory.merging, memory.bases, scope_),
      view_(context, peers, sharing, fetcher_, writer_, memory.cache, memory.scratch_frames,
            memory.write_buffers, scope_),
      server_(context, peers, durable_state.store(), fetcher_, memory.cache, memory.serving, view_),
      lines_(context, memory.cache, block_bytes_, scope_),
      part_server_(context, durable_state.store(), memory.cache.frames(), memory.serving, view_,
                   lines_),
      scattered_(context, peers, fetcher_, view_, memory.cache, lines_, part_policy, block_bytes_,
                 on_error),
      access_(context, catalogue_, peers.roster(), block_bytes_, memory.cache, claimant_, writer_,
              view_, scattered_, memory.write_buffers, scope_),
      accumulations_(context, peers, rounds, layout, durable_state.store(), access_, spill_,
                     block_bytes_, scope_),
      work_(context, peers, [this](WorkerId victim) { fetcher_.spare(victim); }),
      cancel_tasks_([this] {
        scattered_.close();
        scope_.clear();
      }) {}

void Attempt::handle(Incoming call) {
  switch (call.request().body_case()) {
    case wire::Request::kDelegate:
      return spawn(arbiter_.delegate(std::move(call)));
    case wire::Request::kClaim:
      return spawn(arbiter_.claim(std::move(call)));
    case wire::Request::kResolve:
      return spawn(arbiter_.resolve(std::move(call)));
    case wire::Request::kClaimBatch:
      return spawn(arbiter_.claim_batch(std::move(call)));
    case wire::Request::kResolveBatch:
      return spawn(arbiter_.resolve_batch(std::move(call)));
    case wire::Request::kListClaims:
      return spawn(arbiter_.list_claims(std::move(call)));
    case wire::Request::kRecall:
      return spawn(claimant_.answer_recall(std::move(call)));
    case wire::Request::kWrite:
      return spawn(merger_.write(std::move(call)));
    case wire::Request::kWriteParts:
      return spawn(merger_.write_parts(std::move(call)));
    case wire::Request::kAccumulate:
      return spawn(accumulations_.receive(std::move(call)));
    case wire::Request::kReadBack:
      return spawn(merger_.read_back(std::move(call), peers_));
    case wire::Request::kZero:
      return spawn(merger_.zero(std::move(call)));
    case wire::Request::kFetch:
      if (call.request().fetch().mode() == wire::Fetch::STAGED) {
        return spawn(merger_.fetch_staged(std::move(call), memory_.serving));
      }
      return spawn(server_.fetch(std::move(call)));
    case wire::Request::kFetchParts:
      return spawn(part_server_.answer(std::move(call)));
    case wire::Request::kListBlocks:
      return server_.list_blocks(std::move(call));
    case wire::Request::kSteal:
      return spawn(work_.answer(std::move(call)));
    default:
      throw Malformed("request");
  }
}

Task<wire::Changes> Attempt::barrier(wire::Changes mine) {
  return epocharray::barrier(context_, peers_, rounds_, scope_, std::move(mine));
}

Task<> Attempt::close_claims() {
  co_await arbiter_.close();
  co_await claimant_.close();
  co_await writer_.close_records();
}

Task<> Attempt::accumulate(ArrayId id, Combiner combiner) {
  const wire::Array* array = catalogue_.find(id);
  if (array == nullptr) throw UsageError("this array has been dropped");
  for (const wire::Edit& edit : edits_) {
    if (edit.array().id() != raw(id) || edit.kind() == wire::Edit::CREATE) continue;
    throw UsageError("array '" + array->name() +
                     "' can't accumulate in this epoch, because it was resized; sync first");
  }
  work_.note_accumulation();
  return accumulations_.begin(*array, std::move(combiner));
}

void Attempt::edit(const wire::Edit& edit) {
  if (accumulations_.includes(ArrayId{edit.array().id()})) {
    throw UsageError("array '" + edit.array().name() +
                     "' accumulates in this epoch, and can't be resized or dropped until the next");
  }
  check_array_size(edit.array(), block_bytes_);
  const wire::Array* same_id = catalogue_.find(ArrayId{edit.array().id()});
  if (edit.kind() == wire::Edit::CREATE && same_id != nullptr &&
      same_id->SerializeAsString() != edit.array().SerializeAsString()) {
    throw UsageError("two threads created the arrays '" + same_id->name() + "' and '" +
                     edit.array().name() +
                     "' at once. Create arrays from one thread, and not in a loop's items");
  }
  for (const wire::Edit& earlier : edits_) {
    // The replicas zero the cut-off records only when they prepare the commit, so growing now would
    // bring those records back.
    if (edit.kind() == wire::Edit::GROW && earlier.kind() == wire::Edit::SHRINK &&
        earlier.array().id() == edit.array().id()) {
      throw UsageError("array '" + edit.array().name() +
                       "' has shrunk in this epoch, and can't grow until the next");
    }
  }
  catalogue_.apply(edit);
  edits_.push_back(edit);
}

uint64_t Attempt::declared_extents() const {
  uint64_t extents = 0;
  for (const auto& [id, array] : catalogue_.arrays()) {
    extents += Geometry(array, block_bytes_).extents;
  }
  return extents;
}

}  // namespace epocharray
