#include "stealing/thief.h"

#include <algorithm>
#include <cmath>

#include "base/run_list.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxSizeForAskingAll = 33;
/// With that many at work, a machine's cores stay busy although each waits for blocks now and then.
/// One more would only slow the others down, so it takes over nothing but a large backlog.
constexpr uint64_t kCrowdPerCore = 2;
constexpr double kCrowdedFirstPenalty = 6;
constexpr double kCrowdedLaterPenalty = 2;
constexpr Seconds kShortestPause = 1ms;
constexpr Seconds kLongestPause = 250ms;

/// All others on a small machine. On a large one, those at distances of 1, 2, 4, ...: always the
/// same few connections, and work still spreads everywhere in a few steals.
std::vector<WorkerId> neighbours_of(const Roster& roster, WorkerId thief) {
  const auto machine = std::ranges::equal_range(roster.members(), roster.member(thief).machine, {},
                                                &Roster::Member::machine);
  const int size = static_cast<int>(machine.size());
  const int place = roster.rank_of(thief) - roster.rank_of(machine.front().id);
  std::vector<WorkerId> neighbours;
  for (int distance = 1; 2 * distance <= size;
       distance = size <= kMaxSizeForAskingAll ? distance + 1 : distance * 2) {
    neighbours.push_back(machine[(place + distance) % size].id);
    if (2 * distance < size) neighbours.push_back(machine[(place + size - distance) % size].id);
  }
  return neighbours;
}

Seconds from_wire(uint64_t nanoseconds) { return Seconds(nanoseconds / 1e9); }
uint64_t nanoseconds_in(Seconds time) { return std::llround(time / 1ns); }

Pace from_wire(const wire::Pace& pace) {
  return {pace.done(), pace.running(), pace.queued(), from_wire(pace.worked_ns()),
          from_wire(pace.since_start_ns())};
}

}  // namespace

/// Its own machine comes first, since the items' data is there. Elsewhere it goes to its partners,
/// to whom it has connections anyway.
Thief::Thief(Context& context, Peers& peers, uint64_t loop, const Pace& own)
    : context_(context),
      peers_(peers),
      loop_(loop),
      own_(own),
      near_{.first_penalty = 1.5, .later_penalty = 1.1},
      far_{.first_penalty = 2, .later_penalty = 1.3} {
  for (const WorkerId id : neighbours_of(peers.roster(), peers.self()))
    near_.victims.push_back({id});
  for (const WorkerId id : peers.roster().partners(peers.self())) far_.victims.push_back({id});
}

Task<std::optional<std::deque<Range>>> Thief::steal() {
  for (;;) {
    for (Circle* circle : {&near_, &far_}) {
      co_await ask_all(*circle);
      if (const Victim* victim = choose(*circle)) {
        co_return co_await take_from(victim->id, cost_in(*circle));
      }
    }
    // Those who have items, but none to spare, may yet fall behind. In a crowd, others will see to
    // it.
    const auto has_no_items = [](const Victim& victim) { return victim.pace.queued == 0; };
    const std::optional<Seconds> pause = time_to_look_again();
    if (!pause) co_return std::nullopt;
    context_.counters.add(Counter::steals_put_off);
    if (is_crowded()) co_return std::nullopt;
    std::erase_if(near_.victims, has_no_items);
    std::erase_if(far_.victims, has_no_items);
    co_await sleep(context_.loop, std::chrono::round<Duration>(*pause));
  }
}

Task<> Thief::ask_all(Circle& circle) {
  TaskGroup questions(context_.loop);
  for (Victim& victim : circle.victims) questions.spawn(ask(victim));
  co_await questions.wait();
}

Task<> Thief::ask(Victim& victim) {
  wire::Request request;
  request.mutable_steal()->set_loop(loop_);
  request.mutable_steal()->set_only_pace(true);
  const Answer answer = co_await peers_.call(victim.id, std::move(request));
  victim.pace = from_wire(answer.head.stolen().pace());
}

bool Thief::is_crowded() const {
  uint64_t threads = 0;
  for (const Victim& neighbour : near_.victims) threads += neighbour.pace.busy_threads();
  return threads >= kCrowdPerCore * context_.settings.cores;
}

Cost Thief::cost_in(const Circle& circle) const {
  const Seconds usual = own_.interval();
  if (is_crowded()) return {usual * kCrowdedFirstPenalty, usual * kCrowdedLaterPenalty};
  return {usual * circle.first_penalty, usual * circle.later_penalty};
}

/// The one that would end last, of those that would give something.
const Thief::Victim* Thief::choose(const Circle& circle) const {
  const Cost cost = cost_in(circle);
  const Victim* last = nullptr;
  for (const Victim& victim : circle.victims) {
    if (victim.pace.worth_giving(cost, context_.settings.threads) == 0) continue;
    if (!last || victim.pace.until_last_start() > last->pace.until_last_start()) last = &victim;
  }
  return last;
}

/// The victim decides how many, since another thief may have come meanwhile.
Task<std::deque<Range>> Thief::take_from(WorkerId victim, Cost cost) {
  wire::Request request;
  request.mutable_steal()->set_loop(loop_);
  request.mutable_steal()->set_first_ns(nanoseconds_in(cost.first));
  request.mutable_steal()->set_later_ns(nanoseconds_in(cost.later));
  const Answer answer = co_await peers_.call(victim, std::move(request));
  std::deque<Range> loot;
  const std::string& items = answer.head.stolen().items();
  for (RunReader reader(items); reader.peek(); reader.skip_to(reader.peek()->end)) {
    loot.push_back({reader.peek()->begin, reader.peek()->end});
  }
  if (!loot.empty()) context_.counters.add(Counter::steals);
  co_return loot;
}

/// Nothing if nobody has an item left. Not later than the last is begun, or the sync would wait.
std::optional<Seconds> Thief::time_to_look_again() const {
  std::optional<Seconds> last_start;
  for (const Circle* circle : {&near_, &far_}) {
    for (const auto& [id, pace] : circle->victims) {
      if (pace.queued > 0) last_start = std::max(last_start, {pace.until_last_start()});
    }
  }
  if (!last_start) return std::nullopt;
  return std::clamp(std::min(*last_start, own_.interval() / 3), kShortestPause, kLongestPause);
}

wire::Pace to_wire(const Pace& pace) {
  wire::Pace message;
  message.set_done(pace.done);
  message.set_running(pace.running);
  message.set_queued(pace.queued);
  message.set_worked_ns(nanoseconds_in(pace.worked));
  message.set_since_start_ns(nanoseconds_in(pace.since_start));
  return message;
}

Cost cost_of(const wire::Steal& steal) {
  return {from_wire(steal.first_ns()), from_wire(steal.later_ns())};
}

}  // namespace epocharray
