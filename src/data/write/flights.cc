#include "data/write/flights.h"

namespace epocharray {
namespace {

/// A window is this part of the buffers, or more if there are too few machines to use the rest.
constexpr int kWindowsInBuffers = 4;
constexpr int kTicksPerTimeout = 20;
constexpr Duration kLongestTick = std::chrono::milliseconds(250);
/// Ticks, and not time, so that this worker's own pause is not held against a replica.
constexpr int kTicksToStall = 8;
/// If the other writers have found the replica slow, a new connection is unlikely to help.
constexpr int kTicksToStallIfSlow = 2;
/// The whole job then waits for these few blocks, and a move costs only their extents.
constexpr int kTicksToStallInSync = 4;
constexpr int kStallOverUsualWait = 4;

size_t window_for(size_t buffers, const Roster& roster) {
  return std::max<size_t>(1, buffers / std::clamp(roster.machines() - 1, 1, kWindowsInBuffers));
}

}  // namespace

Replicas replicas_of(Placement placement) {
  Replicas replicas;
  for (const WorkerId replica : {placement.backup, placement.owner}) {
    if (replica != WorkerId::none) replicas.push_back(replica);
  }
  return replicas;
}

Flights::Flight::Flight(Flights& flights, BlockId block, const Replicas& replicas)
    : flights_(flights), block_(block), answered_(flights.context_.loop) {
  EA_CHECK(flights_.by_block_.emplace(block, this).second);
  for (const WorkerId replica : replicas) {
    Copy& copy = copies_.emplace_back([this](std::exception_ptr error) {
      error_ = std::move(error);
      answered_.notify_all();
    });
    copy.block = block;
    flights_.enter(copy, replica);
  }
}

Flights::Flight::~Flight() {
  flights_.by_block_.erase(block_);
  for (Copy& copy : copies_) flights_.leave(copy);
}

Task<> Flights::Flight::send(Payload encoded) {
  encoded_ = std::move(encoded);
  for (Copy& copy : copies_) copy.call.spawn(deliver(copy));
  while (!error_ && std::ranges::any_of(copies_, &Copy::is_linked)) co_await answered_.wait();
  if (error_) std::rethrow_exception(error_);
  ++flights_.blocks_delivered_;
}

Task<> Flights::Flight::deliver(Copy& copy) {
  Peers& peers = flights_.peers_;
  wire::Request request;
  request.mutable_write()->set_block(raw(block_));
  copy.sent = peers.loop().now();
  co_await peers.tell(copy.replica, std::move(request), encoded_);
  if (!peers.roster().same_machine(copy.replica, peers.self())) {
    flights_.pace_.note_answer(copy.replica, peers.loop().now() - copy.sent);
  }
  flights_.leave(copy);
  if (std::ranges::none_of(copies_, &Copy::is_linked)) answered_.notify_all();
}

Flights::Flights(Context& context, Peers& peers, FlushPace& pace, size_t buffers,
                 std::function<void(WorkerId)> on_room)
    : context_(context),
      peers_(peers),
      pace_(pace),
      window_(window_for(buffers, peers.roster())),
      tick_(std::min(Duration(context.settings.failure_timeout) / kTicksPerTimeout, kLongestTick)),
      on_room_(std::move(on_room)),
      began_(context.loop) {}

bool Flights::is_full(WorkerId replica) const {
  const auto found = unanswered_.find(replica);
  return replica != peers_.self() && found != unanswered_.end() && found->second.size() >= window_;
}

void Flights::enter(Copy& copy, WorkerId replica) {
  if (unanswered_.empty()) began_.notify_all();
  copy.replica = replica;
  copy.unanswered_ticks = 0;
  unanswered_[replica].push_back(copy);
}

void Flights::leave(Copy& copy) {
  if (!copy.is_linked()) return;
  auto& copies = unanswered_.at(copy.replica);
  copies.erase(copies.iterator_to(copy));
  const size_t left = copies.size();
  if (left == 0) unanswered_.erase(copy.replica);
  if (left == window_ / 2) on_room_(copy.replica);
}

Task<std::vector<WorkerId>> Flights::find_stalled(bool does_sync_wait) {
  while (unanswered_.empty()) co_await began_.wait();
  co_await sleep(context_.loop, tick_);
  const int usual_ticks = does_sync_wait ? kTicksToStallInSync : kTicksToStall;
  std::vector<WorkerId> stalled;
  for (auto& [replica, copies] : unanswered_) {
    const Weights::Machine machine = peers_.machine_of(replica);
    const bool is_slow = machine.is_light();
    Duration longest{};
    for (Copy& copy : copies) {
      if (copy.call.empty()) continue;
      if (++copy.unanswered_ticks >= (is_slow ? kTicksToStallIfSlow : usual_ticks))
        longest = std::max(longest, context_.loop.now() - copy.sent);
    }
    // A copy that leaves this worker's disk has to take its link and its processor.
    if (replica == peers_.self() && !(is_slow && machine.has_slow_disk)) continue;
    if (longest > Duration() && longest > kStallOverUsualWait * pace_.usual_wait_beside(replica))
      stalled.push_back(replica);
  }
  co_return stalled;
}

std::set<ExtentId> Flights::extents_at(WorkerId replica) const {
  std::set<ExtentId> extents;
  if (const auto found = unanswered_.find(replica); found != unanswered_.end()) {
    for (const Copy& copy : found->second) extents.insert(extent_of(copy.block));
  }
  return extents;
}

std::vector<Flights::Flight*> Flights::flights_of(ExtentId extent) const {
  std::vector<Flight*> flights;
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const auto found = by_block_.find(block_at(extent, position));
    if (found != by_block_.end()) flights.push_back(found->second);
  }
  return flights;
}

bool Flights::can_redirect(ExtentId extent, WorkerId from) const {
  return std::ranges::all_of(flights_of(extent), [&](const Flight* flight) {
    return std::ranges::count(flight->copies_, from, &Copy::replica) > 0;
  });
}

BlockMask Flights::redirect(ExtentId extent, WorkerId from, WorkerId to) {
  BlockMask blocks = 0;
  for (Flight* flight : flights_of(extent)) {
    const auto copy = std::ranges::find(flight->copies_, from, &Copy::replica);
    EA_CHECK(copy != flight->copies_.end());
    copy->call.clear();
    leave(*copy);
    enter(*copy, to);
    if (flight->encoded_.bytes) copy->call.spawn(flight->deliver(*copy));
    blocks |= mask_of(flight->block_);
  }
  return blocks;
}

}  // namespace epocharray
