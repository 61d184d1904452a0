#include "data/fetch/hot_blocks.h"

#include <algorithm>

namespace epocharray {
namespace {

constexpr size_t kMaxRecentBlocks = 4096;
constexpr size_t kMaxRecentAskers = 32 << 10;
/// An asker of longer ago may well have evicted the block.
constexpr uint32_t kFreshMs = 1000;
/// A block that has had few askers in this long is not hot, however long the epoch.
constexpr uint32_t kForgottenMs = 10'000;
constexpr int kFanOutOfRepeater = 4;
/// A hundred requests a second for one block, or fewer, are answered one by one.
constexpr uint32_t kPauseMs = 10;

uint32_t in_ms(Time time) {
  return static_cast<uint32_t>(time.time_since_epoch() / std::chrono::milliseconds(1));
}

}  // namespace

uint32_t Rush::note(Time now) {
  if (in_ms(now) - std::exchange(last_request_ms_, in_ms(now)) > kPauseMs) requests_ = 0;
  return ++requests_;
}

HotBlocks::Crowd& HotBlocks::crowd_of(BlockId block) {
  if (const auto found = recent_.find(block); found != recent_.end()) return found->second;
  auto survivor = older_.extract(block);
  if (recent_.size() >= kMaxRecentBlocks || recent_askers_ >= kMaxRecentAskers) {
    older_ = std::exchange(recent_, {});
    recent_askers_ = 0;
  }
  Crowd& crowd = recent_[block];
  if (survivor) crowd = std::move(survivor.mapped());
  recent_askers_ += crowd.askers.size();
  return crowd;
}

bool HotBlocks::note_request(BlockId block, Time now) {
  Crowd& crowd = crowd_of(block);
  if (++crowd.requests > hottest_.requests) hottest_ = {block, crowd.requests};
  const uint32_t rush = crowd.rush.note(now);
  const bool is_in_tree = crowd.last_child && in_ms(now) - in_ms(*crowd.last_child) <= kFreshMs;
  // With so few workers the holder can't be asked for too many copies.
  return (is_in_tree ? crowd.requests : rush) > kFanOut && roster_.size() > 2 * kFanOut;
}

std::optional<WorkerId> HotBlocks::route(BlockId block, WorkerId asker, Time now) {
  Crowd& crowd = crowd_of(block);
  const uint32_t now_ms = in_ms(now);
  // Others may still be on their way to one that asked a moment ago, and sending it to them would
  // close a circle of waits. So it is sent only to one that has repeated itself at least as often.
  const auto before = std::ranges::find(crowd.askers, asker, &Asker::worker);
  const bool is_repeating = before != crowd.askers.end() && now_ms - before->at_ms <= kFreshMs;
  const uint32_t repeats = is_repeating ? before->repeats + 1 : 0;
  recent_askers_ -= std::erase_if(crowd.askers, [&](const Asker& earlier) {
    return earlier.worker == asker || now_ms - earlier.at_ms > kForgottenMs;
  });
  std::optional<WorkerId> relay;
  if (Asker* chosen = choose_relay(crowd, asker, repeats, now_ms)) {
    ++chosen->referrals;
    relay = chosen->worker;
  }
  // One that repeats itself may have done its share of relaying already.
  const uint16_t referrals = is_repeating ? kFanOut - kFanOutOfRepeater : 0;
  crowd.askers.push_back({asker, referrals, now_ms, repeats});
  ++recent_askers_;
  return relay;
}

/// Best is a fresh one on the asker's own machine, which spares the network. Then the earliest
/// fresh one, which keeps the tree shallow. Otherwise the latest, which has no referrals yet.
/// Null if the holder should send the block itself.
HotBlocks::Asker* HotBlocks::choose_relay(Crowd& crowd, WorkerId asker, uint32_t repeats,
                                          uint32_t now_ms) const {
  if (crowd.askers.size() < kFanOut) return nullptr;
  Asker* earliest = nullptr;
  for (Asker& earlier : crowd.askers) {
    if (earlier.referrals >= kFanOut || now_ms - earlier.at_ms > kFreshMs ||
        earlier.repeats < repeats) {
      continue;
    }
    if (roster_.same_machine(earlier.worker, asker)) return &earlier;
    if (earliest == nullptr) earliest = &earlier;
  }
  return earliest != nullptr || repeats > 0 ? earliest : &crowd.askers.back();
}

}  // namespace epocharray
