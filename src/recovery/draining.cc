#include "recovery/draining.h"

#include <fmt/format.h>

#include "base/check.h"
#include "ledger/record/drains.h"
#include "recovery/block_report.h"

namespace epocharray {
namespace {

uint64_t bytes_for_an_epoch(DurableState& durable_state) {
  return std::max(durable_state.store().bytes_of_blocks(), durable_state.bytes_at_last_prepare());
}

}  // namespace

bool has_room_without_a_machine(const Roster& roster, DurableState& durable_state, WorkerId self,
                                uint64_t quota_bytes, uint64_t free_bytes) {
  EA_CHECK(roster.machines() > 1);
  const uint64_t bytes = bytes_for_an_epoch(durable_state);
  const uint64_t share_bytes = bytes / (roster.machines() - 1);
  const uint64_t slack_bytes = share_bytes / 2;  // Shares are uneven, and manifests grow too.
  return bytes + share_bytes + slack_bytes <=
         room_of(durable_state.store(), roster, self, quota_bytes, free_bytes);
}

void check_room_for_drain(const Layout& layout, DurableState& durable_state, WorkerId self,
                          uint64_t quota_bytes, uint64_t free_bytes) {
  const Store& store = durable_state.store();
  const uint64_t held = store.held().size();
  const auto due = static_cast<uint64_t>(layout.held(self));
  if (due <= held) return;
  // The extents to come are taken to compress, and to be rewritten, like those that are here.
  uint64_t extent_bytes = held == 0 ? uint64_t{kExtentBlocks} * store.block_bytes()
                                    : bytes_for_an_epoch(durable_state) / held;
  // A small disk is spared what is new or moves, so it need only rewrite what it holds.
  if (held > 0 && layout.room().is_small(self))
    extent_bytes = std::min(extent_bytes, 2 * store.bytes_of_blocks() / held);
  const Roster& roster = layout.roster();
  const uint64_t room_bytes = room_of(store, roster, self, quota_bytes, free_bytes);
  if (due * extent_bytes <= room_bytes) return;
  throw OutOfDisk(fmt::format(
      "{} would need {} bytes, but {} {} bytes", roster.describe(self), due * extent_bytes,
      room_bytes == quota_bytes ? "its quota (--disk) is" : "its file system has room for",
      room_bytes));
}

Task<> confirm_drains(LedgerClient& ledger, Generation generation) {
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    return is_running(record, generation) && confirm_drains(record);
  };
  co_await ledger.update(change);
}

}  // namespace epocharray
