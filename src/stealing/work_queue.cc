#include "stealing/work_queue.h"

#include <algorithm>

#include "base/hash.h"
#include "base/run_list.h"

namespace epocharray {
namespace {

constexpr int kMaxSizeForAskingAll = 33;

/// Everyone in a small job. In a large one, the ranks at distances of 1, 2, 4, ...: always the
/// same few connections, and work still spreads everywhere in a few steals.
std::vector<WorkerId> victims_of(const Roster& roster, WorkerId thief) {
  const int size = roster.size();
  const int rank = roster.rank_of(thief);
  std::vector<WorkerId> victims;
  for (int distance = 1; 2 * distance <= size;
       distance = size <= kMaxSizeForAskingAll ? distance + 1 : distance * 2) {
    victims.push_back(roster.members()[(rank + distance) % size].id);
    if (2 * distance < size) {
      victims.push_back(roster.members()[(rank + size - distance) % size].id);
    }
  }
  return victims;
}

}  // namespace

WorkQueue::WorkQueue(Context& context, Peers& peers)
    : context_(context), peers_(peers), changed_(context.loop) {}

void WorkQueue::open(Hand hand) {
  items_ = std::move(hand.items);
  digest_ = scramble(digest_ + hand.digest);
  exhausted_ = false;
  takes_ = taken_ = 0;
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
    stealing_ = true;
    co_await steal();
    stealing_ = false;
    changed_.notify_all();
  }
  ++taken_;
  Taken taken{items_.front().begin++};
  if (items_.front().empty()) items_.pop_front();
  if (!items_.empty()) taken.following = items_.front().begin;
  co_return taken;
}

Task<> WorkQueue::steal() {
  const std::vector<WorkerId> victims = victims_of(peers_.roster(), peers_.self());
  std::vector<uint64_t> counts(victims.size());
  TaskGroup questions(context_.loop);
  for (size_t index = 0; index < victims.size(); ++index) {
    questions.spawn(count_at(victims[index], counts[index]));
  }
  co_await questions.wait();
  const auto richest = std::max_element(counts.begin(), counts.end());
  exhausted_ = richest == counts.end() || *richest == 0;
  if (exhausted_) co_return;

  const Answer answer = co_await ask(victims[richest - counts.begin()], false);
  const std::string& loot = answer.head.stolen().items();
  for (RunReader reader(loot); reader.peek(); reader.skip_to(reader.peek()->end)) {
    items_.push_back({reader.peek()->begin, reader.peek()->end});
  }
  if (!items_.empty()) context_.counters.add(Counter::steals);
}

Task<> WorkQueue::count_at(WorkerId victim, uint64_t& count) {
  const Answer answer = co_await ask(victim, true);
  count = answer.head.stolen().count();
}

Task<Answer> WorkQueue::ask(WorkerId victim, bool only_count) {
  wire::Request request;
  request.mutable_steal()->set_loop(loop_);
  request.mutable_steal()->set_only_count(only_count);
  return peers_.call(victim, std::move(request));
}

Task<> WorkQueue::answer(Incoming call) {
  const wire::Steal& steal = call.request().steal();
  // A worker that has not reached the loop yet has all of its items left.
  while (loop_ < steal.loop() && !closed_) co_await changed_.wait();
  wire::Reply reply;
  if (loop_ == steal.loop()) {
    reply.mutable_stolen()->set_count(size());
    if (!steal.only_count()) reply.mutable_stolen()->set_items(give_half());
  }
  call.reply(std::move(reply));
}

/// A thread comes for an item when it has finished its last, except the first time.
WorkQueue::Progress WorkQueue::progress() const {
  const uint64_t first_takes = std::min<uint64_t>(takes_, context_.settings.threads);
  return {closed_ ? taken_ : std::min(taken_, takes_ - first_takes), taken_ + size()};
}

uint64_t WorkQueue::size() const {
  uint64_t size = 0;
  for (const Range range : items_) size += range.size();
  return size;
}

/// The far half, so that this worker's prefetches stay good.
std::string WorkQueue::give_half() {
  std::vector<Range> given;
  for (uint64_t wanted = (size() + 1) / 2; wanted > 0;) {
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
