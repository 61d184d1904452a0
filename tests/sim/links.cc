#include "sim/links.h"

#include "base/check.h"

namespace epocharray::sim {
namespace {

constexpr Duration kFirstResending = std::chrono::milliseconds(200);
constexpr Duration kLongestResending = std::chrono::seconds(3);

}  // namespace

void Links::heal(MachineId from, MachineId to) {
  const auto cut = cuts_.find({from, to});
  EA_CHECK(cut != cuts_.end());
  cuts_.erase(cut);
}

void Links::set_power(MachineId machine, bool on) {
  if (on) {
    without_power_.erase(machine);
  } else {
    without_power_.insert(machine);
  }
}

bool Links::reaches(MachineId from, MachineId to) const {
  if (without_power_.contains(from) || without_power_.contains(to)) return false;
  return from == to || !cuts_.contains({from, to});
}

bool Links::can_connect(MachineId from, MachineId to) const {
  const bool is_dropped = filters_.contains(to) && filters_.at(to).drops_new_connections;
  return reaches(from, to) && reaches(to, from) && (from == to || !is_dropped);
}

bool Links::is_too_large(MachineId from, MachineId to, size_t bytes) const {
  constexpr size_t kSmallPacketBytes = 1000;
  return bytes > kSmallPacketBytes && from != to && filters_.contains(to) &&
         filters_.at(to).drops_large_packets;
}

Duration Links::latency(MachineId from, MachineId to) {
  if (from == to) return world_.random().latency(typical_ / 8);
  const auto extra = extra_delay_.find(from);
  const uint64_t loss_percent =
      sicknesses_.empty() ? 0 : std::max(sickness(from).loss_percent, sickness(to).loss_percent);
  Duration resending{};
  while (loss_percent > 0 && resending < kLongestResending && world_.random().percent(loss_percent))
    resending += resending + kFirstResending;
  return world_.random().latency(typical_) + resending +
         (extra == extra_delay_.end() ? Duration{} : extra->second);
}

Duration Links::time_in_queues(MachineId from, MachineId to, size_t bytes) {
  if (from == to || sicknesses_.empty()) return {};
  Duration longest{};
  for (const MachineId machine : {from, to}) {
    const uint64_t bytes_per_s = sickness(machine).bytes_per_s;
    if (bytes_per_s == 0) continue;
    Duration& until = busy_until_[machine];
    until = std::max(until, world_.now()) + Duration(bytes * std::nano::den / bytes_per_s);
    longest = std::max(longest, until - world_.now());
  }
  return longest;
}

}  // namespace epocharray::sim
