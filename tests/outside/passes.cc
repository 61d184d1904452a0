// The second workload: a `Job::loop` whose steps are passes of `Job::for_each`, saved by time.
//
// Step S makes the array state-(S+1) from state-S. Each run of an item draws a new token, which
// decides what it writes and contributes. So a run that counts twice, in part, or beside another
// run of the same item shows in the record.
#include <array>
#include <future>

#include "workload.h"

namespace outside {
namespace {

constexpr uint64_t kItems = 120;
// Counters that show whether items overlapped saves and aborts, or were handed back.
constexpr std::string_view kPaths[] = {"items_kept", "reads_during_syncs", "loads_held_for_commit",
                                       "items_handed_back"};

// What the loop saves.
struct State {
  uint64_t step = 0;
  uint64_t tokens = 0;  // The sum of all that have counted.
  uint64_t ticks = 0;   // The steps of all inner loops.
  uint64_t stops = 0;
};

std::string NameOfState(uint64_t step) { return "state-" + std::to_string(step); }

class Passes {
 public:
  Passes(ea::Job& job, const Settings& settings, const Log& outcomes)
      : job_(job),
        settings_(settings),
        outcomes_(outcomes),
        log_(settings.folder / "record" / "passes"),
        item_bytes_(settings.big_bytes / 2 / kItems) {}

  void Run() {
    totals_ = job_.array<uint64_t>("totals", kItems + 1);
    if (const auto saved = job_.attribute("state")) {
      std::sscanf(saved->c_str(), "%lu %lu %lu", &state_.step, &state_.tokens, &state_.ticks);
    } else {
      job_.array({NameOfState(0), kItems * item_bytes_, 1, ""});
    }
    log_.Append(Noted("start").Add("run", settings_.run));
    job_.loop(
        "steps", state_, [&] { return !state_.stops; },
        [&] {
          try {
            Step();
          } catch (const ea::Overtaken&) {
            log_.Append(Event("overtaken"));
            throw;
          }
        });
    log_.Append(Noted("finish").Add("run", settings_.run));
  }

 private:
  Event Noted(std::string_view kind) const {
    Event event(kind);
    return event.Add("step", state_.step).Add("tokens", state_.tokens).Add("ticks", state_.ticks);
  }

  void Step() {
    log_.Append(Noted("step").Add("catalogue", job_.arrays()));
    from_ = job_.open(NameOfState(state_.step));
    to_ = job_.create_with_next_phase({NameOfState(state_.step + 1), from_.size(), 1, ""});
    RecordResults(job_.for_each(
        "pass", [&] { return Describe(); },
        [&](ea::Phase& phase, uint64_t item) {
          if (!Overlaps() || item % 5 == 0) return RunItem(phase, item);
          RunOverlappingItem(phase, item);
        },
        [&](ea::Phase& phase) { phase.sum("workers", 1), phase.max("size", job_.size()); }));
    uint64_t ticks = 0;
    job_.loop(
        "ticks", ticks, [&] { return ticks < state_.step % 3; }, [&] { Tick(), ++ticks; });
    state_.ticks += ticks;
    Close();
  }

  ea::Items Describe() const {
    ea::Items items{kItems};
    items.by_machine = state_.step % 3 == 1;
    items.may_hand_back = fs::exists(settings_.folder / "load");  // From the first slowness on.
    if (state_.step % 3 == 2) {
      items.home = [&](uint64_t item) { return from_.home_of(item * item_bytes_); };
    }
    return items;
  }

  void RunItem(ea::Phase& phase, uint64_t item) {
    Dice dice(Now() + item);
    const uint64_t token = 1 + dice.Below(settings_.pool.size() * 3 / 4), began = job_.epoch();
    const auto bytes = std::span(settings_.pool).subspan(token, item_bytes_);
    const bool early = dice.OneIn(2);
    if (fs::remove(settings_.folder / "throw")) throw std::runtime_error("the client's own error");

    const bool by_helper = HasHelpers() && dice.OneIn(8);
    const ea::Reductions sums = by_helper ? phase.reductions() : ea::Reductions(phase);
    std::async(by_helper ? std::launch::async : std::launch::deferred, [&] {
      sums.sum("early", token);
    }).get();
    job_.gather("runs", item, std::array{item, token});
    if (early) ea::Phase::repeatable([&] { to_.put(item * item_bytes_, bytes); });
    Linger(dice.OneIn(30) ? 150 : dice.Below(8));
    if (job_.epoch() != began && !Overlaps()) OfferItselfAsBait();
    Event event("item");
    event.Add("read", CrcOf(from_, (7 * item + state_.step) % kItems));
    if (dice.OneIn(4)) ea::Phase::last_safepoint();

    const uint64_t first_write = job_.epoch();
    AddToTotal(item, token, dice);
    Linger(dice.OneIn(30) ? 30 : 2);  // These safepoints must do nothing.
    if (!early) to_.put(item * item_bytes_, bytes);
    phase.sum("late", token);
    event.Add("step", state_.step).Add("item", item).Add("token", token);
    event.Add("epochs", std::vector{began, first_write, job_.epoch()});
    log_.Append(event.Add("own", CrcOf(to_, item)));
  }

  bool Overlaps() const { return fs::exists(settings_.folder / "overlap"); }

  // It asks nothing before its writes, and so may be kept over an abort, with what it has
  // contributed and, if that was saved, with its early output.
  void RunOverlappingItem(ea::Phase& phase, uint64_t item) {
    Dice dice(Now() + item);
    const uint64_t token = 1 + dice.Below(settings_.pool.size() * 3 / 4);
    const auto bytes = std::span(settings_.pool).subspan(token, item_bytes_);
    const auto write_output = [&] { to_.put(item * item_bytes_, bytes); };
    const auto lingers = [&] { return item == 1 && fs::exists(settings_.folder / "linger"); };
    const uint64_t when = lingers() ? 0 : dice.Below(3);
    phase.sum("early", token);
    job_.gather("runs", item, std::array{item, token});
    if (when == 0) ea::Phase::repeatable(write_output);
    Event event("item");
    ea::Phase::overlap_saves([&] {
      ReadThroughSaves(item, when == 0 ? token : 0, dice);
      while (when == 0 && lingers()) {
        const Log sign_of_life(settings_.folder / ("lingering." + std::to_string(getpid())));
        ReadThroughSaves(item, token, dice);
      }
      if (when == 1) ea::Phase::repeatable(write_output);
      if (dice.OneIn(2)) ea::Phase::safepoint();
      if (dice.OneIn(2)) ReadThroughSaves(item, when < 2 ? token : 0, dice);
      event.Add("read", CrcOf(from_, (7 * item + state_.step) % kItems));
    });
    AddToTotal(item, token, dice);
    const uint64_t first_write = job_.epoch();
    // The next save must now wait for the item's end.
    ea::Phase::overlap_saves([&] { usleep(dice.OneIn(30) ? 120'000 : 1000); });
    if (when == 2) write_output();
    phase.sum("late", token);
    event.Add("step", state_.step).Add("item", item).Add("token", token);
    event.Add("epochs", std::vector{first_write, first_write, job_.epoch()});
    log_.Append(event.Add("own", CrcOf(to_, item)));
  }

  // Reads parts of the pass before, large and small, while it holds another. If it has written its
  // output, from `token`, it reads that too. One that takes the bait goes on for three timeouts.
  void ReadThroughSaves(uint64_t item, uint64_t token, Dice& dice) const {
    const fs::path taken = settings_.folder / ("taken." + std::to_string(getpid()));
    const bool baited = rename((settings_.folder / "bait").c_str(), taken.c_str()) == 0;
    const int64_t end = Now() + kMillisecond * (baited ? 6000 : dice.OneIn(30) ? 400 : 8);
    const uint64_t at = dice.Below(kItems) * item_bytes_;
    const auto held = from_.read({at, at + 1});
    for (int late = 0; late<(baited ? 20 : 1); late += Now()> end) {
      const bool own = token && dice.OneIn(3);
      const uint64_t of = own ? item : dice.Below(kItems), size = dice.Size(item_bytes_);
      const uint64_t offset = dice.Below(item_bytes_ - size + 1);
      std::vector<std::byte> bytes(size);
      Event event("overlap");
      (own ? to_ : from_).get(of * item_bytes_ + offset, bytes);
      event.Add("step", state_.step).Add("of", of).Add("token", own ? token : 0);
      event.Add("part", ea::Range{offset, offset + size}).Add("seen", Crc(bytes));
      log_.Append(event.Add("holds", at / item_bytes_).Add("held", Crc(held.span())));
      usleep(3000);
    }
  }

  // Any thread may write and contribute, and so may one that an item starts.
  bool HasHelpers() const { return state_.step % 4 == 1; }

  static void Linger(uint64_t safepoints) {
    for (; safepoints > 0; --safepoints) {
      usleep(4000);
      ea::Phase::safepoint();
    }
  }

  // The item that takes the bait has been suspended, and goes on until an error stops it.
  void OfferItselfAsBait() const {
    const fs::path taken = settings_.folder / ("taken." + std::to_string(getpid()));
    if (rename((settings_.folder / "bait").c_str(), taken.c_str()) != 0) return;
    const uint64_t generation = job_.generation();
    while (job_.generation() == generation) {
      from_.read({0, 1});
      Linger(1);
    }
  }

  // A write that does harm if it is repeated, by each of the calls that can write.
  void AddToTotal(uint64_t item, uint64_t token, Dice& dice) const {
    const uint64_t total = totals_.get(item) + token;
    const ea::Range range{item, item + 1};
    if (HasHelpers() && dice.OneIn(4))
      return std::async(std::launch::async, [&, mine = job_.on(totals_)] { mine.set(item, total); })
          .get();
    switch (dice.Below(6)) {
      case 0:
        return void(totals_.write(range)[0] += token);
      case 1:
        return void(totals_.overwrite(range)[0] = total);
      case 2:
        return void(totals_.write_batch({&range, 1})[0][0] += token);
      case 3:
        return totals_.scatter({&item, 1}, {&total, 1});
      case 4:
        totals_.discard(range);
        Linger(2);
        [[fallthrough]];
      default:
        return totals_.set(item, total);
    }
  }

  uint64_t CrcOf(const ea::RawArray& array, uint64_t item) const {
    std::vector<std::byte> bytes(item_bytes_);
    array.get(item * item_bytes_, bytes);
    return Crc(bytes);
  }

  void RecordResults(const std::vector<ea::Results>& phases) {
    std::vector<std::vector<uint64_t>> runs;
    std::vector<std::vector<int64_t>> sums;
    for (const ea::Results& results : phases) {
      runs.push_back(results.gathered<uint64_t>("runs"));
      sums.push_back({results.integer("early"), results.integer("late"), results.integer("workers"),
                      results.integer("size")});
      state_.tokens += results.integer("late");
    }
    log_.Append(Event("pass").Add("step", state_.step).Add("runs", runs).Add("sums", sums));
  }

  void Tick() {
    job_.phase("tick", [&](ea::Phase&) {
      if (job_.rank() == job_.size() - 1) ++totals_.write({kItems, kItems + 1})[0];
    });
  }

  void Close() {
    bool ran = false;
    const ea::Results results = job_.phase("close", [&](ea::Phase& phase) {
      std::vector<uint64_t> totals(kItems + 1);
      totals_.get(0, totals);
      log_.Append(Noted("totals").Add("totals", totals));
      job_.open(NameOfState(state_.step)).drop();
      phase.set_attribute(
          "state", Json(state_.step + 1) + ' ' + Json(state_.tokens) + ' ' + Json(state_.ticks));
      phase.max("stops", int{fs::exists(settings_.folder / "stop")});
      ran = true;
    });
    state_.stops = results.integer("stops");
    ++state_.step;
    Event counters("counters");
    for (const auto& [name, value] : job_.counters()) {
      if (std::ranges::count(kPaths, name)) counters.Add("counter " + name, value);
    }
    log_.Append(counters);
    outcomes_.Append(Event("synced").Add("ran", ran).Add("machine", Machine()));
  }

  ea::Job& job_;
  const Settings& settings_;
  const Log& outcomes_;
  Log log_;
  uint64_t item_bytes_;
  State state_;
  ea::Array<uint64_t> totals_;  // Each item's sum of tokens, and then the ticks.
  ea::RawArray from_, to_;
};

}  // namespace

void RunPasses(ea::Job& job, const Settings& settings, const Log& outcomes) {
  Passes(job, settings, outcomes).Run();
}

}  // namespace outside
