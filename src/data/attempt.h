// All state of one attempt at one epoch. Commit and rollback alike end by destroying it.
#pragma once

#include <set>

#include "cluster/metadata/durable_state.h"
#include "data/accumulate/accumulations.h"
#include "data/claims/arbiter.h"
#include "data/fetch/block_server.h"
#include "data/memory.h"
#include "data/stealing/work_queue.h"
#include "data/view/access.h"
#include "data/write/merger.h"

namespace epocharray {

class Attempt {
 public:
  Attempt(Context& context, Peers& peers, Rounds& rounds, const Layout& layout,
          DurableState& durable_state, Memory& memory, MachineSharing& sharing,
          Fetcher::PeerStats& peer_stats, PartPolicy& part_policy, const Scope::OnError& on_error);

  /// Rises with each attempt. It lets the caller check that a write checkout is released in the
  /// attempt that opened it.
  uint64_t number() const { return number_; }

  /// Hands a peer's request to the component that answers it.
  void handle(Incoming call);
  /// Runs a task in the background. The task is cancelled when the attempt is destroyed.
  void spawn(Task<> task) { scope_.spawn(std::move(task)); }

  /// The committed catalogue with this epoch's edits.
  const Catalogue& catalogue() const { return catalogue_; }
  void edit(const wire::Edit& edit);
  const std::vector<wire::Edit>& edits() const { return edits_; }

  /// In a remake, the recipes whose arrays the program may have read, and which must match.
  const std::set<uint32_t>& finished_recipes() const { return finished_recipes_; }
  void set_finished_recipes(std::set<uint32_t> recipes) { finished_recipes_ = std::move(recipes); }

  /// See Accumulations::begin. It also refuses an array that was resized in this epoch.
  Task<> accumulate(ArrayId array, Combiner combiner);

  /// As in cluster/collectives/barrier.h.
  Task<wire::Changes> barrier(wire::Changes mine);

  /// Frees the disk space of the spilled claim tables. Call it once every write has reached its
  /// replicas.
  Task<> close_claims();

  Access& access() { return access_; }
  Accumulations& accumulations() { return accumulations_; }
  ScatteredReads& scattered_reads() { return scattered_; }
  const Layout& layout() const { return layout_; }
  View& view() { return view_; }
  Fetcher& fetcher() { return fetcher_; }
  Writer& writer() { return writer_; }
  Merger& merger() { return merger_; }
  WorkQueue& work() { return work_; }

  WorkQueue::Progress progress() const { return work_.progress(); }
  HotBlocks::Hottest hottest_block() const { return server_.hottest(); }

 private:
  uint64_t declared_extents() const;

  const uint64_t number_;
  Context& context_;
  Peers& peers_;
  Rounds& rounds_;
  const Layout& layout_;
  Memory& memory_;
  const uint32_t block_bytes_;
  Catalogue catalogue_;
  std::vector<wire::Edit> edits_;
  std::set<uint32_t> finished_recipes_;
  Scope scope_;
  SpillArea spill_;
  HeapAllowance allowance_;
  const TableSpace table_space_;
  Placer placer_;
  Arbiter arbiter_;
  Claimant claimant_;
  Fetcher fetcher_;
  Writer writer_;
  PartLog part_log_;
  Merger merger_;
  View view_;
  BlockServer server_;
  LineCache lines_;
  PartServer part_server_;
  ScatteredReads scattered_;
  Access access_;
  Accumulations accumulations_;
  WorkQueue work_;
  /// The members above spawn tasks into `scope_` while they are being constructed, so `scope_` is
  /// declared before them. But the tasks must be cancelled before any of those members is
  /// destroyed. This member comes last in order to do that.
  Finally<std::function<void()>> cancel_tasks_;
};

}  // namespace epocharray
