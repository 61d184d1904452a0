#include "rpc/flow_judge.h"

#include <algorithm>

namespace epocharray {
namespace {

constexpr int kCrawlingTicks = 4;
/// A slow disk at the peer is the likelier cause of that.
constexpr int kQuietTicks = 20;
/// By then Peers has given the peer up, so no message is sent again and again for ever.
constexpr int kMostPatience = 64;
/// A connection crawls below this part of an even share, within these bounds.
constexpr uint64_t kShareOverCrawl = 32;
constexpr double kLeastCrawlBytesPerS = 64 << 10;
constexpr double kMostCrawlBytesPerS = 4 << 20;

uint64_t bytes_moved_by(const Flow& flow) { return flow.acknowledged_bytes + flow.received_bytes; }

uint64_t bytes_in(std::chrono::duration<double> time, double bytes_per_s) {
  return static_cast<uint64_t>(bytes_per_s * time.count());
}

}  // namespace

std::vector<uint64_t> FlowJudge::judge(std::span<const Flow> flows) {
  ++ticks_;
  std::erase_if(patience_, [&](const auto& entry) { return entry.second.until_tick <= ticks_; });
  std::map<uint64_t, Watched> now;
  uint64_t moved_bytes = 0;
  size_t backed_up = 0;
  for (const Flow& flow : flows) {
    const Watched& watched = now[flow.connection] = follow(flow);
    moved_bytes += watched.moved_bytes;
    backed_up += watched.is_backed_up ? 1 : 0;
  }
  watched_ = std::move(now);
  most_bytes_per_tick_ = std::max(most_bytes_per_tick_, moved_bytes);

  std::vector<uint64_t> slow;
  const uint64_t least_bytes = least_bytes_per_tick(backed_up);
  for (auto& [connection, watched] : watched_) {
    // A round's message may be large, and would have to begin again while pings wait behind it.
    const bool is_control = watched.flow.traffic_class == TrafficClass::control;
    const uint64_t least = is_control ? bytes_in(tick_, kLeastCrawlBytesPerS) : least_bytes;
    // Acknowledgements come in bursts, so one tick says little.
    watched.crawled_bytes += watched.moved_bytes;
    ++watched.crawling_ticks;
    if (!watched.is_backed_up ||
        watched.crawled_bytes >= least * std::max(watched.crawling_ticks, kCrawlingTicks)) {
      watched.crawled_bytes = watched.crawling_ticks = 0;
    }
    if (watched.is_condemned || !has_run_out_of_patience(watched)) continue;
    watched.is_condemned = true;
    slow.push_back(connection);
  }
  return slow;
}

bool FlowJudge::is_backed_up(const std::string& address, TrafficClass traffic_class) const {
  return std::ranges::any_of(watched_, [&](const auto& entry) {
    const Watched& watched = entry.second;
    return watched.is_backed_up && watched.flow.traffic_class == traffic_class &&
           watched.flow.address == address;
  });
}

FlowJudge::Watched FlowJudge::follow(const Flow& flow) const {
  const auto found = watched_.find(flow.connection);
  if (found == watched_.end()) return {flow};
  const Watched& before = found->second;
  const uint64_t moved_bytes = bytes_moved_by(flow) - bytes_moved_by(before.flow);
  const bool requests_wait = flow.acknowledged_bytes < before.flow.sent_bytes && !flow.is_peer_full;
  const bool replies_wait = flow.is_mid_reply && before.flow.is_mid_reply;
  const bool is_quiet =
      moved_bytes == 0 && !flow.is_peer_full && flow.traffic_class != TrafficClass::control;
  return {flow,
          moved_bytes,
          requests_wait || replies_wait,
          before.crawling_ticks,
          before.crawled_bytes,
          is_quiet ? before.quiet_ticks + 1 : 0,
          before.is_condemned};
}

uint64_t FlowJudge::least_bytes_per_tick(size_t backed_up) const {
  return std::clamp(most_bytes_per_tick_ / kShareOverCrawl / std::max<size_t>(backed_up, 1),
                    bytes_in(tick_, kLeastCrawlBytesPerS), bytes_in(tick_, kMostCrawlBytesPerS));
}

bool FlowJudge::has_run_out_of_patience(const Watched& watched) {
  const auto inherited = patience_.find(watched.flow.predecessor);
  // If nothing moves, a new connection wastes nothing, and the peer may soon count as silent.
  const bool is_urgent =
      watched.flow.traffic_class == TrafficClass::control && watched.moved_bytes == 0;
  const int factor = inherited == patience_.end() || is_urgent ? 1 : inherited->second.factor;
  if (watched.crawling_ticks < factor * kCrawlingTicks &&
      watched.quiet_ticks < factor * kQuietTicks) {
    return false;
  }
  const int next = std::min(2 * factor, kMostPatience);
  patience_[watched.flow.connection] = {next, ticks_ + uint64_t{2} * next * kQuietTicks};
  return true;
}

}  // namespace epocharray
