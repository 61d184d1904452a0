#include "stealing/work_queue.h"

#include <algorithm>

#include "base/hash.h"
#include "base/run_list.h"
#include "stealing/thief.h"

namespace epocharray {

WorkQueue::WorkQueue(Context& context, Peers& peers)
    : context_(context), peers_(peers), changed_(context.loop) {}

void WorkQueue::open(Hand hand) {
  items_ = std::move(hand.items);
  digest_ = scramble(digest_ + hand.digest);
  exhausted_ = false;
  takes_ = taken_ = 0;
  began_ = last_taken_ = context_.loop.now();
  ++loop_;
  changed_.notify_all();
}

void WorkQueue::close() {
  closed_ = true;
  items_.clear();
  changed_.notify_all();
}

Task<std::optional<WorkQueue::Taken>> WorkQueue::take() {
  ++takes_;
  while (items_.empty()) {
    if (exhausted_) co_return std::nullopt;
    if (stealing_) {
      co_await changed_.wait();
      continue;
    }
    co_await steal();
  }
  ++taken_;
  last_taken_ = context_.loop.now();
  Taken taken{items_.front().begin++};
  if (items_.front().empty()) items_.pop_front();
  if (!items_.empty()) taken.following = items_.front().begin;
  co_return taken;
}

Task<> WorkQueue::steal() {
  stealing_ = true;
  const Time hungry_since = context_.loop.now();
  Thief thief(context_, peers_, loop_, pace());
  std::optional<std::deque<Range>> loot = co_await thief.steal();
  exhausted_ = !loot;
  if (loot) items_ = std::move(*loot);
  began_ += context_.loop.now() - hungry_since;
  stealing_ = false;
  changed_.notify_all();
}

Task<> WorkQueue::answer(Incoming call) {
  const wire::Steal& steal = call.request().steal();
  // A worker that has not reached the loop yet has all of its items left.
  while (loop_ < steal.loop() && !closed_) co_await changed_.wait();
  wire::Reply reply;
  if (loop_ == steal.loop() && !closed_) {
    wire::Stolen& stolen = *reply.mutable_stolen();
    if (steal.only_pace()) {
      *stolen.mutable_pace() = to_wire(pace());
    } else {
      stolen.set_items(give(pace().worth_giving(cost_of(steal), context_.settings.threads)));
    }
  }
  call.reply(std::move(reply));
}

/// A thread comes for an item when it has finished its last, except the first time.
WorkQueue::Progress WorkQueue::progress() const {
  const uint64_t first_takes = std::min<uint64_t>(takes_, context_.settings.threads);
  return {closed_ ? taken_ : std::min(taken_, takes_ - first_takes), taken_ + size()};
}

Pace WorkQueue::pace() const {
  const Time now = context_.loop.now();
  const uint64_t done = progress().done;
  return {done, taken_ - done, size(), now - began_, now - last_taken_};
}

uint64_t WorkQueue::size() const {
  uint64_t size = 0;
  for (const Range range : items_) size += range.size();
  return size;
}

/// From the far end, so that this worker's prefetches stay good.
std::string WorkQueue::give(uint64_t wanted) {
  std::vector<Range> given;
  while (wanted > 0) {
    Range& last = items_.back();
    const uint64_t count = std::min(wanted, last.size());
    given.push_back({last.end - count, last.end});
    last.end -= count;
    wanted -= count;
    if (last.empty()) items_.pop_back();
  }
  RunWriter runs;
  for (auto range = given.rbegin(); range != given.rend(); ++range) {
    runs.add(Run{range->begin, range->end});
  }
  return runs.finish();
}

}  // namespace epocharray
