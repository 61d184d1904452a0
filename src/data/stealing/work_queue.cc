#include "data/stealing/work_queue.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "base/run_list.h"
#include "data/stealing/victims.h"
#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

/// So that a reply to a thief fits in a message.
constexpr size_t kMaxRunsToGive = 1 << 16;
using namespace std::chrono_literals;

/// Two threads keep a core busy, since each also waits for blocks.
constexpr int kThreadsToFillCore = 2;

/// `wait_for_core` allows more threads per core than that, since stolen items wait for more blocks.
constexpr int kThreadsBeforeWaiting = 3;
/// A worker waits for a core before each of its last few items.
constexpr uint64_t kLastItems = 3;
/// A worker that waits for a core or for thieves pauses between polls, for the time that it has
/// waited so far divided by this.
constexpr int kWaitOverPause = 8;
constexpr Duration kShortestPause = 1ms;
constexpr Duration kLongestPause = 200ms;
constexpr Duration kLeastGrace = 20ms;

Duration pause_after(Duration waited) {
  return std::clamp(waited / kWaitOverPause, kShortestPause, kLongestPause);
}

}  // namespace

WorkQueue::WorkQueue(Context& context, Peers& peers, std::function<void(WorkerId)> on_steal)
    : context_(context), peers_(peers), on_steal_(std::move(on_steal)), changed_(context.loop) {}

void WorkQueue::open(Assignment assignment) {
  items_ = std::move(assignment.items);
  digest_ = scramble(digest_ + assignment.digest);
  exhausted_ = has_told_end_ = is_withdrawn_ = waits_for_cores_ = false;
  waiting_since_.reset();
  yielding_since_.reset();
  is_behind_.reset();
  takes_ = taken_ = withdrawn_ = 0;
  finished_before_ = assignment.finished_before;
  ++loop_;
  changed_.notify_all();
}

void WorkQueue::note_meaning(uint64_t number) { digest_ = scramble(digest_ + number); }

void WorkQueue::note_accumulation() {
  ++accumulations_;
  changed_.notify_all();
}

void WorkQueue::close() {
  closed_ = true;
  items_.clear();
  changed_.notify_all();
}

void WorkQueue::abandon() {
  items_.clear();
  exhausted_ = has_told_end_ = true;
}

std::deque<Range> WorkQueue::withdraw() {
  EA_CHECK(!stealing_);
  withdrawn_ = size();
  is_withdrawn_ = !exhausted_;
  exhausted_ = has_told_end_ = true;
  return std::exchange(items_, {});
}

Task<std::optional<WorkQueue::Taken>> WorkQueue::take() {
  yielding_since_.reset();
  ++takes_;
  while (items_.empty()) {
    if (exhausted_) {
      has_told_end_ = true;
      co_return std::nullopt;
    }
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
  taken.following = peek(context_.settings.threads - 1);
  co_return taken;
}

Task<bool> WorkQueue::wait_for_core() {
  const std::vector<WorkerId> neighbours = neighbours_of(peers_.roster(), peers_.self());
  waits_for_cores_ = true;
  const bool can_be_crowded = is_crowded(std::ssize(neighbours), kThreadsBeforeWaiting);
  if (size() > kLastItems || exhausted_ || !can_be_crowded) co_return true;
  QueueSizes found = co_await poll(neighbours);
  // Workers that are waiting with items of their own go before newcomers and thieves. Otherwise
  // their items would be stolen, and each pass would move more of the machine's data to the same
  // few workers.
  if (!waiting_since_ || items_.empty()) found.at_work += found.waiting_with_items;
  if (!is_crowded(found.at_work, kThreadsBeforeWaiting)) {
    waiting_since_.reset();
    co_return true;
  }
  if (!waiting_since_) {
    waiting_since_ = context_.loop.now();
    context_.counters.add(Counter::waits_for_core);
  }
  co_await sleep(context_.loop, pause_after(context_.loop.now() - *waiting_since_));
  co_return false;
}

/// The calls to a machine whose link is spared understate how slow that link is.
bool WorkQueue::is_behind() const {
  const Weights::Machine own = own_weight();
  return is_behind_.value_or(own.has_slow_link ? own.is_light() : own.weight < kSlowWeight);
}

/// A worker counts as idle while it waits here, so some worker always goes on. One that has no
/// items waits only while others have, since it may catch up and steal those.
Task<bool> WorkQueue::wait_for_thieves() {
  if (!is_behind() || (exhausted_ && items_.empty())) co_return true;
  if (!yielding_since_) yielding_since_ = context_.loop.now();
  const QueueSizes found = co_await poll(counterparts_of(peers_.roster(), peers_.self()));
  if (found.at_work == 0 || !yielding_since_ || (items_.empty() && found.most_items == 0))
    co_return true;
  co_await sleep(context_.loop, pause_after(context_.loop.now() - *yielding_since_));
  co_return false;
}

Task<bool> WorkQueue::put_back(uint64_t item) {
  items_.push_back({item, item + 1});
  --taken_;
  --takes_;
  const QueueSizes found = co_await poll(counterparts_of(peers_.roster(), peers_.self()));
  const auto is_it = [=](Range range) { return range.begin == item && range.size() == 1; };
  co_return found.at_work > 0 || std::erase_if(items_, is_it) == 0;
}

/// An item that is stolen from another machine brings its blocks over the network. Its output then
/// lies apart from that of the adjacent items, which costs traffic in every later pass. So a thief
/// asks its own machine first. And while its own machine's cores are busy anyway, it does not take
/// the last item of another machine's worker, unless that is slow or waits for a thief.
Task<> WorkQueue::steal() {
  const Roster& roster = peers_.roster();
  QueueSizes found;
  if (!is_behind_.value_or(false)) found = co_await poll(neighbours_of(roster, peers_.self()));
  if (found.most_items == 0 && !is_behind()) {
    const uint64_t least_items =
        !waits_for_cores_ && is_crowded(found.at_work, kThreadsToFillCore) ? 2 : 1;
    found = co_await poll(counterparts_of(roster, peers_.self()), least_items);
    if (found.most_items < least_items && !found.is_fullest_waiting) found = {};
  }
  exhausted_ = found.most_items == 0;
  if (exhausted_) co_return;

  const Answer answer = co_await ask(found.fullest, false);
  const std::string& stolen_items = answer.head.stolen().items();
  for (RunReader reader(stolen_items); reader.peek(); reader.skip_to(reader.peek()->end)) {
    items_.push_back({reader.peek()->begin, reader.peek()->end});
  }
  if (!items_.empty()) context_.counters.add(Counter::steals);
  if (!roster.same_machine(found.fullest, peers_.self())) {
    context_.counters.add(Counter::items_from_other_machines, size());
    if (on_steal_ && !items_.empty()) on_steal_(found.fullest);
  }
}

/// Whether the machine's cores would be busy without this worker.
bool WorkQueue::is_crowded(int workers_at_work, int threads_per_core) const {
  const Settings& settings = context_.settings;
  return workers_at_work * settings.threads >= threads_per_core * settings.cores;
}

/// A thief that has found a queue of `enough` items does not wait long for the slowest answers.
Task<WorkQueue::QueueSizes> WorkQueue::poll(std::vector<WorkerId> victims,
                                            std::optional<uint64_t> enough) {
  const Time began = context_.loop.now();
  QueueSizes sizes;
  TaskGroup questions(context_.loop);
  for (const WorkerId victim : victims) questions.spawn(add_to(sizes, victim));
  if (enough) {
    co_await questions.wait(victims.size() / 2);
    const Duration grace = std::max(context_.loop.now() - began, kLeastGrace);
    co_await questions.wait_for(grace);
    while (sizes.most_items < *enough && !sizes.is_fullest_waiting &&
           sizes.answers < std::ssize(victims))
      co_await questions.wait(victims.size() - sizes.answers - 1);
    co_return sizes;
  }
  co_await questions.wait();
  co_return sizes;
}

Task<> WorkQueue::add_to(QueueSizes& sizes, WorkerId victim) {
  const Answer answer = co_await ask(victim, true);
  const wire::Stolen& state = answer.head.stolen();
  ++sizes.answers;
  if (!state.is_idle()) ++sizes.at_work;
  if (state.is_idle() && state.count() > 0) ++sizes.waiting_with_items;
  const bool is_waiting = state.count() > 0 && (state.is_idle() || peers_.is_slow(victim));
  if (state.count() + (is_waiting ? 1 : 0) <= sizes.most_items) co_return;
  sizes.fullest = victim;
  sizes.most_items = state.count();
  sizes.is_fullest_waiting = is_waiting;
}

Task<Answer> WorkQueue::ask(WorkerId victim, bool only_count) {
  wire::Request request;
  request.mutable_steal()->set_loop(loop_);
  request.mutable_steal()->set_only_count(only_count);
  request.mutable_steal()->set_accumulations(accumulations_);
  return peers_.call(victim, std::move(request));
}

Task<> WorkQueue::answer(Incoming call) {
  const wire::Steal& steal = call.request().steal();
  // A worker that has not reached the loop yet has all of its items left.
  while (loop_ < steal.loop() && !closed_) {
    if (accumulations_ > steal.accumulations()) {
      throw UsageError(fmt::format(
          "the workers are out of step: {} waits in `accumulate`, but another has gone on to a "
          "loop. Every worker must call `accumulate`",
          peers_.roster().describe(peers_.self())));
    }
    co_await changed_.wait();
  }
  wire::Reply reply;
  // A worker whose queue was withdrawn for a save is not idle: its running items go on.
  const bool has_ended = (exhausted_ || closed_) && !is_withdrawn_;
  reply.mutable_stolen()->set_is_idle(loop_ != steal.loop() || has_ended || waiting_since_ ||
                                      yielding_since_);
  if (loop_ == steal.loop()) {
    reply.mutable_stolen()->set_count(size());
    if (!steal.only_count()) reply.mutable_stolen()->set_items(give_half());
  }
  call.reply(std::move(reply));
}

/// Each call of `take`, except a thread's first, means that the thread has finished an item.
WorkQueue::Progress WorkQueue::progress() const {
  const uint64_t first_takes = std::min<uint64_t>(takes_, context_.settings.threads);
  const uint64_t done = closed_ ? taken_ : std::min(taken_, takes_ - first_takes);
  return {finished_before_ + done, finished_before_ + taken_ + size() + withdrawn_};
}

std::optional<uint64_t> WorkQueue::peek(uint64_t place) const {
  for (const Range range : items_) {
    if (place < range.size()) return range.begin + place;
    place -= range.size();
  }
  return std::nullopt;
}

uint64_t WorkQueue::size() const {
  uint64_t size = 0;
  for (const Range range : items_) size += range.size();
  return size;
}

/// Gives away the back half of the queue, so that this worker's prefetches for the front stay
/// useful.
std::string WorkQueue::give_half() {
  std::vector<Range> given;
  for (uint64_t wanted = (size() + 1) / 2; wanted > 0 && given.size() < kMaxRunsToGive;) {
    Range& last = items_.back();
    const uint64_t count = std::min(wanted, last.size());
    given.push_back({last.end - count, last.end});
    last.end -= count;
    wanted -= count;
    if (last.empty()) items_.pop_back();
  }
  std::ranges::sort(given, {}, &Range::begin);  // An item that was put back may be out of order.
  RunWriter runs;
  for (const Range range : given) runs.add(Run{range.begin, range.end});
  return runs.finish();
}

}  // namespace epocharray
