#include "ledger/record/ledger_client.h"

#include <fmt/format.h>

#include "ledger/record/invariants.h"
#include "ledger/record/ledger_pool.h"
#include "ledger/record/retry_limit.h"
#include "ledger/record/transitions.h"

namespace epocharray {
namespace {

constexpr int kRetriesPerTimeout = 25;

}  // namespace

void LedgerClient::take(wire::LedgerRecord record, Ledger::Version version) {
  if (record.generation() != record_.generation()) generation_seen_at_ = context_.loop.now();
  record_ = std::move(record);
  version_ = version;
  write_trouble_.clear();
}

Task<bool> LedgerClient::try_refresh() {
  Future<Ledger::Reading> future(context_.loop);
  const Ledger::Version known = version_;
  const Time asked = context_.loop.now();
  context_.counters.add(Counter::ledger_calls);
  ledger_.read(known, future.callback());
  const Ledger::Reading reading = co_await future.get();
  trouble_ = reading.error;
  if (!trouble_.empty()) co_return false;
  bool has_gone_back = reading.version < known;
  if (reading.version > version_) {
    wire::LedgerRecord record = parse_ledger_record(reading.record);
    if (exists() && record.incarnation().id() != record_.incarnation().id()) {
      throw Fenced("the store has been reopened since worker " + context_.settings.name + " began");
    }
    // A ledger that has lost writes may have passed the known version, and caught up in
    // generations.
    has_gone_back = record.commit_epoch() < record_.commit_epoch() ||
                    record.generation() < record_.generation() ||
                    changes_running_generation(record_, record);
    if (!has_gone_back) take(std::move(record), reading.version);
  }
  if (has_gone_back) {
    trouble_ = "it has gone back to an older state";
    co_return false;
  }
  if (context_.loop.now() - asked <= longest_delay_) {
    longest_delay_ = Duration::max();
    co_return true;
  }
  trouble_ = why_too_slow_;
  co_return false;
}

void LedgerClient::refuse_answers_slower_than(Duration delay, std::string why) {
  longest_delay_ = delay;
  why_too_slow_ = std::move(why);
}

Task<> LedgerClient::refresh() {
  for (;;) {
    const bool reached = co_await try_refresh();
    if (reached) co_return;
    co_await sleep(context_.loop, Duration(context_.settings.failure_timeout) / kRetriesPerTimeout);
  }
}

Task<bool> LedgerClient::ping() {
  Future<bool> future(context_.loop);
  ledger_.ping(future.callback());
  co_return co_await future.get();
}

std::optional<LedgerClient::Draft> LedgerClient::draft_of(const Change& change) const {
  Draft draft{version_, record_};
  if (!change(draft.record)) return std::nullopt;
  if (exists()) check_swap(record_, draft.record);
  draft.bytes = serialize(draft.record);
  return draft;
}

std::optional<LedgerClient::Draft> LedgerClient::draft_ahead(const Change& change) {
  std::optional<Draft> draft = draft_of(change);
  if (draft) ledger_.expect_swap(draft->replaces, draft->bytes);
  return draft;
}

Task<> LedgerClient::update(Change change, std::optional<Draft> draft) {
  for (;; draft.reset()) {
    if (!draft || draft->replaces != version_) draft = draft_of(change);
    if (!draft) co_return;
    wire::LedgerRecord& changed = draft->record;
    Future<Ledger::Swap> future(context_.loop);
    context_.counters.add(Counter::ledger_calls);
    ledger_.swap(version_, std::move(draft->bytes), future.callback());
    const Ledger::Swap swap = co_await future.get();
    if (swap.is_too_large) {
      throw RecordTooLarge(fmt::format(
          "a job of {} workers is too large for the ledger, since etcd refuses their list. If a "
          "host has just been added, --resume without it. Or make a store in another --dir, with "
          "fewer --workers-per-host "
          "and more --threads",
          changed.members_size()));
    }
    write_trouble_ = swap.error;
    if (swap.won) {
      if (swap.version > version_) take(std::move(changed), swap.version);
      co_return;
    }
    if (!swap.error.empty()) {
      co_await sleep(context_.loop,
                     Duration(context_.settings.failure_timeout) / kRetriesPerTimeout);
    }
    co_await refresh();
  }
}

Task<> LedgerClient::create(uint32_t block_bytes) {
  const Change change = [&](wire::LedgerRecord& record) {
    if (exists()) return false;
    record = new_ledger(StoreId{context_.loop.random() | 1}, block_bytes);
    return true;
  };
  co_await update(change);
}

Task<> LedgerClient::wait_for_record() {
  const Settings& settings = context_.settings;
  const Duration pause = Duration(settings.failure_timeout) / 2;
  for (Duration waited{}; !exists(); waited += pause) {
    if (waited >= settings.unavailable_timeout + settings.failure_timeout) {
      throw Fenced(
          fmt::format("worker {} can't reach the ledger: etcd has lost its record", settings.name));
    }
    co_await sleep(context_.loop, pause);
    co_await try_refresh();
  }
}

Task<> LedgerClient::start_view_change(Generation generation, Cause cause, WorkerId reporter) {
  const Change change = [&](wire::LedgerRecord& record) {
    if (record.generation() != raw(generation)) return false;
    epocharray::start_view_change(record, limit_retries(record, cause, reporter, context_.settings),
                                  reporter);
    return true;
  };
  co_await update(change);
}

Task<> LedgerClient::note_blocked(Generation generation) {
  const Change change = [&](wire::LedgerRecord& record) {
    if (!is_running(record, generation)) return false;
    record.set_blocked_generation(raw(generation));
    return true;
  };
  co_await update(change);
}

Task<bool> LedgerClient::try_post(const wire::Registration& registration) {
  Future<std::string> future(context_.loop);
  context_.counters.add(Counter::ledger_calls);
  ledger_.post(registration.identity().name(), registration.SerializeAsString(), future.callback());
  write_trouble_ = co_await future.get();
  co_return write_trouble_.empty();
}

Task<std::vector<wire::Registration>> LedgerClient::registrations(uint64_t generation) {
  Future<Ledger::Registrations> future(context_.loop);
  context_.counters.add(Counter::ledger_calls);
  ledger_.registrations(future.callback());
  const Ledger::Registrations registry = co_await future.get();
  write_trouble_ = registry.error;
  std::vector<wire::Registration> registrations;
  // A worker may have registered both through its host's pool and by itself. If the one that is
  // taken is of an earlier process, the present one starts another view change.
  std::set<std::string> names;
  for (const std::string& value : registry.values) {
    for (const std::string& bytes : registrations_in(value)) {
      wire::Registration registration;
      if (registration.ParseFromString(bytes) && registration.store() == record_.store() &&
          registration.incarnation() == record_.incarnation().id() &&
          registration.generation() == generation &&
          names.insert(registration.identity().name()).second) {
        registrations.push_back(std::move(registration));
      }
    }
  }
  co_return registrations;
}

Task<Ledger::Tolerance> LedgerClient::fault_tolerance(int machines) {
  if (std::exchange(generation_of_machines_, record_.generation()) != record_.generation()) {
    std::set<std::string> names;
    for (const wire::Member& member : record_.members())
      names.insert(member_identity(record_, member).machine());
    ledger_.note_machines(names);
  }
  Future<Ledger::Tolerance> future(context_.loop);
  ledger_.fault_tolerance(machines, future.callback());
  co_return co_await future.get();
}

}  // namespace epocharray
