#include "sim/sim_ledger.h"

#include <optional>

namespace epocharray::sim {

using namespace std::chrono_literals;

namespace {

constexpr Duration kMaxTimeout = 1500ms;
constexpr Duration kMaxLateness = 10s;
constexpr const char* kOutOfReach = "the ledger did not answer";
constexpr const char* kNoSpace = "the ledger has no space left";

bool answers_at(const LedgerService& service, uint64_t place) {
  return service.has_quorum && !service.is_lost && service.place == place;
}

}  // namespace

bool SimLedger::Route::request_gets_through() const {
  return answers_at(service, place) && links.reaches(machine, kLedgerMachine);
}

template <class Answer>
void SimLedger::Route::call(std::function<Answer(LedgerService&)> serve, Answer failure,
                            std::function<void(Answer)> done) const {
  world.schedule(links.latency(machine, kLedgerMachine), [=, *this] {
    Random& random = world.random();
    std::optional<Answer> answer;
    if (request_gets_through()) answer = serve(service);
    if (!links.reaches(kLedgerMachine, machine) || random.percent(service.lost_reply_percent)) {
      answer.reset();
    }
    const Duration delay =
        answer ? links.latency(kLedgerMachine, machine) : random.between(10ms, kMaxTimeout);
    loop.post(delay, [done, result = answer.value_or(failure)] { done(result); });
  });
}

void SimLedger::Route::land_late(std::function<void(LedgerService&)> serve) const {
  const Duration lateness =
      world.random().between(0s, world.random().pick({kMaxTimeout, kMaxLateness}));
  world.schedule(lateness, [serve, &service = service, place = place] {
    if (answers_at(service, place)) serve(service);
  });
}

void SimLedger::read(Version known, std::function<void(Reading)> done) {
  if (const auto& remnant = route_.service.remnant;
      remnant && remnant->machine == route_.machine && remnant->place == route_.place) {
    return route_.loop.post(100us, [done, reading = remnant->reading] { done(reading); });
  }
  const auto serve = [known](LedgerService& service) {
    return Reading{"", service.version, service.version == known ? "" : service.record};
  };
  route_.call<Reading>(serve, {kOutOfReach}, std::move(done));
}

void SimLedger::swap(Version expected, std::string record, std::function<void(Swap)> done) {
  const auto serve = [expected, record = std::move(record)](LedgerService& service) -> Swap {
    if (service.is_read_only) return {kNoSpace};
    if (service.is_too_large && service.is_too_large(record)) return {.is_too_large = true};
    if (service.version != expected) return {};
    service.record = record;
    ++service.version;
    if (service.on_swap) service.on_swap(record);
    return {"", true, service.version};
  };
  const uint64_t late_percent =
      route_.request_gets_through() ? route_.service.late_swap_percent : 50;
  if (!route_.world.random().percent(late_percent)) {
    return route_.call<Swap>(serve, {kOutOfReach}, std::move(done));
  }
  route_.land_late(serve);
  route_.loop.post(route_.world.random().between(10ms, kMaxTimeout),
                   [done] { done({kOutOfReach}); });
}

void SimLedger::post(std::string name, std::string value, std::function<void(std::string)> done) {
  const auto serve = [name = std::move(name), value = std::move(value)](LedgerService& service) {
    if (service.is_read_only) return std::string(kNoSpace);
    service.registrations[name] = value;
    return std::string();
  };
  route_.call<std::string>(serve, kOutOfReach, std::move(done));
}

void SimLedger::registrations(std::function<void(Registrations)> done) {
  const auto serve = [](LedgerService& service) {
    Registrations all;
    for (const auto& [name, value] : service.registrations) all.values.push_back(value);
    return all;
  };
  route_.call<Registrations>(serve, {kOutOfReach}, std::move(done));
}

void SimLedger::fault_tolerance(int /*machines*/, std::function<void(Tolerance)> done) {
  Tolerance answer = route_.service.wants_machine ? Tolerance::wants_machine : Tolerance::enough;
  if (!route_.service.has_fault_tolerance) answer = Tolerance::not_yet;
  route_.loop.post({}, [done, answer] { done(answer); });
}

}  // namespace epocharray::sim
