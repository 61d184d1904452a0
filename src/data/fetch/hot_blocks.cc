#include "data/fetch/hot_blocks.h"

#include <algorithm>

namespace epocharray {
namespace {

constexpr size_t kMaxRecentBlocks = 4096;
constexpr size_t kMaxRecentRequesters = 32 << 10;
/// A requester is *fresh* for this long. After that it may well have evicted the block.
constexpr uint32_t kFreshMs = 1000;
/// Requesters are forgotten after this long, so that a block which is asked for only now and then
/// does not become hot in a long epoch.
constexpr uint32_t kForgottenMs = 10'000;
constexpr int kFanOutOfRepeater = 4;
/// A hundred requests a second for one block, or fewer, are answered one by one.
constexpr uint32_t kPauseMs = 10;

uint32_t in_ms(Time time) {
  return static_cast<uint32_t>(time.time_since_epoch() / std::chrono::milliseconds(1));
}

}  // namespace

uint32_t RequestBurst::note(Time now) {
  if (in_ms(now) - std::exchange(last_request_ms_, in_ms(now)) > kPauseMs) requests_ = 0;
  return ++requests_;
}

HotBlocks::BlockStats& HotBlocks::stats_of(BlockId block) {
  if (const auto found = recent_.find(block); found != recent_.end()) return found->second;
  auto survivor = older_.extract(block);
  if (recent_.size() >= kMaxRecentBlocks || recent_requesters_ >= kMaxRecentRequesters) {
    older_ = std::exchange(recent_, {});
    recent_requesters_ = 0;
  }
  BlockStats& stats = recent_[block];
  if (survivor) stats = std::move(survivor.mapped());
  recent_requesters_ += stats.requesters.size();
  return stats;
}

bool HotBlocks::note_request(BlockId block, Time now) {
  BlockStats& stats = stats_of(block);
  if (++stats.requests > hottest_.requests) hottest_ = {block, stats.requests};
  const uint32_t burst = stats.burst.note(now);
  const bool is_in_tree = stats.last_child && in_ms(now) - in_ms(*stats.last_child) <= kFreshMs;
  // A job of at most 2 * kFanOut workers is too small to overwhelm a replica.
  return (is_in_tree ? stats.requests : burst) > kFanOut && roster_.size() > 2 * kFanOut;
}

std::optional<WorkerId> HotBlocks::route(BlockId block, WorkerId requester, Time now) {
  BlockStats& stats = stats_of(block);
  const uint32_t now_ms = in_ms(now);
  // A worker that asks again soon may already have been named as the relay for later requesters,
  // which may now be waiting for it. Redirecting it to one of them would close a cycle of waits. So
  // it is redirected only to a worker that has repeated its own request at least as often.
  const auto before = std::ranges::find(stats.requesters, requester, &Requester::worker);
  const bool is_repeating = before != stats.requesters.end() && now_ms - before->at_ms <= kFreshMs;
  const uint32_t repeats = is_repeating ? before->repeats + 1 : 0;
  recent_requesters_ -= std::erase_if(stats.requesters, [&](const Requester& earlier) {
    return earlier.worker == requester || now_ms - earlier.at_ms > kForgottenMs;
  });
  std::optional<WorkerId> relay;
  if (Requester* chosen = choose_relay(stats, requester, repeats, now_ms)) {
    ++chosen->referrals;
    relay = chosen->worker;
  }
  // A worker that asks again may have relayed the block already, so it gets fewer new referrals.
  const uint16_t referrals = is_repeating ? kFanOut - kFanOutOfRepeater : 0;
  stats.requesters.push_back({requester, referrals, now_ms, repeats});
  ++recent_requesters_;
  return relay;
}

/// Chooses among the earlier requesters. The best relay is a fresh one on the requester's own
/// machine, which saves network traffic. Next is the earliest fresh one, which keeps the tree
/// shallow. Failing that, a first-time requester gets the latest one, which has had no referrals
/// yet. Returns null if the replica should send the block itself.
HotBlocks::Requester* HotBlocks::choose_relay(BlockStats& stats, WorkerId requester,
                                              uint32_t repeats, uint32_t now_ms) const {
  if (stats.requesters.size() < kFanOut) return nullptr;
  Requester* earliest = nullptr;
  for (Requester& earlier : stats.requesters) {
    if (earlier.referrals >= kFanOut || now_ms - earlier.at_ms > kFreshMs ||
        earlier.repeats < repeats) {
      continue;
    }
    if (roster_.same_machine(earlier.worker, requester)) return &earlier;
    if (earliest == nullptr) earliest = &earlier;
  }
  return earliest != nullptr || repeats > 0 ? earliest : &stats.requesters.back();
}

}  // namespace epocharray
