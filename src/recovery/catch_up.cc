#include "recovery/catch_up.h"

#include "base/check.h"

namespace epocharray {
namespace {

Task<std::string> fetch_snapshot(Peers& peers, WorkerId source) {
  std::string snapshot;
  for (;;) {
    wire::Request request;
    request.mutable_get_snapshot()->set_offset(snapshot.size());
    const Answer answer = co_await peers.call(source, std::move(request));
    snapshot += answer.payload.bytes.view();
    if (answer.payload.bytes.size() < kSnapshotChunkBytes) co_return snapshot;
  }
}

}  // namespace

Task<std::optional<Metadata>> fetch_metadata(Context& context, Peers& peers,
                                             const wire::LedgerRecord& record) {
  std::string snapshot;
  if (record.commit_epoch() != 0) {
    std::vector<WorkerId> sources;
    for (const Roster::Member& member : peers.roster().members()) {
      if (member.has_commit) sources.push_back(member.id);
    }
    if (sources.empty()) co_return std::nullopt;
    snapshot = co_await fetch_snapshot(peers, sources[context.loop.random() % sources.size()]);
  }
  co_return Metadata(record.block_bytes(), snapshot);
}

Task<> catch_up(Context& context, DurableState& durable_state, const wire::LedgerRecord& record,
                std::optional<Metadata> fetched) {
  if (!fetched) {
    // The members have recorded the commit before they registered, and they are a quorum.
    EA_CHECK(durable_state.has_last_commit(record));
    durable_state.store().confirm_commit();
    if (!durable_state.has_undone_prepare(record))
      co_await durable_state.give_back_inherited_space();
    co_await durable_state.copy_ledger(record);
    co_return;
  }
  if (record.commit_epoch() != 0) context.counters.add(Counter::snapshots_installed);
  co_await durable_state.install_snapshot(record, std::move(*fetched));
  EA_CHECK(durable_state.has_last_commit(record));
}

void SnapshotServer::answer(Incoming call) {
  if (!snapshot_) snapshot_ = Buffer::of(durable_state_.metadata().snapshot());
  const uint64_t offset = call.request().get_snapshot().offset();
  if (offset > snapshot_.size()) throw Malformed("offset in the snapshot");
  const Buffer rest = snapshot_.after(offset);
  if (rest.size() < kSnapshotChunkBytes) snapshot_ = {};
  call.reply({}, Payload::of(rest.first(std::min(rest.size(), kSnapshotChunkBytes))));
}

}  // namespace epocharray
