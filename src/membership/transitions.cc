#include "membership/transitions.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "membership/exclusion.h"
#include "membership/roster.h"
#include "wire/convert.h"

namespace epocharray {
namespace {

constexpr size_t kMaxCauseBytes = 4096;
constexpr int kMaxAccusations = 64;
/// One is added for each folder that has left the store, or was emptied.
constexpr size_t kMaxEarlierLaunches = 4096;
/// More than it takes to exclude one side of a cut, which should not be slowed down.
constexpr uint32_t kSetbacksPerDoubling = 4;
constexpr uint32_t kMaxDoublings = 3;
/// Each doubling beyond this adds a window.
constexpr unsigned kFewWorkers = 16;

template <class Container, class Value>
bool has(const Container& container, const Value& value) {
  return std::find(container.begin(), container.end(), value) != container.end();
}

const wire::Seat& seat_of(const wire::LedgerRecord& record, const wire::Member& member) {
  if (member.worker() == 0 || member.worker() > static_cast<uint32_t>(record.seats_size())) {
    throw Malformed("list of members");
  }
  return record.seats(static_cast<int>(member.worker()) - 1);
}

void set_cause(wire::LedgerRecord& record, const Cause& cause) {
  record.mutable_cause()->set_kind(static_cast<uint32_t>(cause.kind));
  record.mutable_cause()->set_message(cause.message.substr(0, kMaxCauseBytes));
}

/// Gives each registered worker its old seat or a new one.
std::vector<wire::Member> seat(wire::LedgerRecord& record, std::span<const wire::Notice> notices) {
  std::map<std::string, int> seats;
  for (int index = 0; index < record.seats_size(); ++index)
    seats[record.seats(index).name()] = index;
  std::vector<wire::Member> members;
  for (const wire::Notice& notice : notices) {
    const auto [place, is_new] = seats.try_emplace(notice.seat().name(), record.seats_size());
    *(is_new ? record.add_seats() : record.mutable_seats(place->second)) = notice.seat();
    members.push_back(notice.member());
    members.back().set_worker(place->second + 1);
  }
  return members;
}

/// Notes that processes which are not among `staying` may still hold leases.
void incur_lease_debt(wire::LedgerRecord& record, std::span<const wire::Member> staying) {
  std::set<uint64_t> processes;
  for (const wire::Member& member : staying) processes.insert(member.process());
  for (const wire::Member& member : record.members()) {
    if (!processes.contains(member.process())) {
      record.set_lease_debt_ms(std::max(record.lease_debt_ms(), record.lease_ms()));
    }
  }
}

/// Whatever is left of the record's job must never join a later one, however long it sleeps.
void retire_launches(wire::LedgerRecord& record) {
  std::set<uint32_t> places;
  for (const uint64_t launch : record.launches()) places.insert(place_of(launch));
  std::vector<uint64_t> earlier(record.ended_launches().begin(), record.ended_launches().end());
  earlier.insert(earlier.end(), record.earlier_launches().begin(), record.earlier_launches().end());
  std::erase_if(earlier, [&](uint64_t launch) { return places.contains(place_of(launch)); });
  earlier.resize(std::min(earlier.size(), kMaxEarlierLaunches));
  record.mutable_earlier_launches()->Assign(earlier.begin(), earlier.end());
  *record.mutable_ended_launches() = record.launches();
  record.clear_launches();
}

/// The job is alive, so these have joined it, even if they get to close the next list alone.
void adopt_waiting_launches(wire::LedgerRecord& record) {
  for (const uint64_t launch : record.waiting_launches()) {
    if (!has(record.launches(), launch)) record.add_launches(launch);
  }
}

void choose_run(wire::LedgerRecord& record, std::span<const wire::Notice> notices,
                uint64_t random) {
  if (!continues_job(record, notices)) {
    // Without the data they can only wait, and the unfinished job may yet come back and adopt them.
    const bool has_data =
        record.commit_epoch() == 0 || std::ranges::any_of(notices, [](const wire::Notice& notice) {
          return notice.member().has_commit();
        });
    if (!has_data && !record.launches().empty()) return;
    const bool resume = std::any_of(notices.begin(), notices.end(),
                                    [](const wire::Notice& notice) { return notice.resume(); });
    if (!resume || record.run() == 0) record.set_run(random | 1);
    if (!record.launches().empty()) retire_launches(record);  // That job died without ending.
    record.clear_accusations();
    record.clear_setbacks();
    record.clear_exclusions();
  }
  for (const wire::Notice& notice : notices) {
    if (!has(record.launches(), notice.launch())) record.add_launches(notice.launch());
  }
}

std::set<std::string_view> names_in(std::span<const wire::Notice> notices) {
  std::set<std::string_view> names;
  for (const wire::Notice& notice : notices) names.insert(notice.seat().name());
  return names;
}

size_t machines_with_absentees(const wire::LedgerRecord& record,
                               const std::set<std::string_view>& present) {
  std::set<std::string_view> machines;
  for (const wire::Member& member : record.members()) {
    const wire::Seat& seat = seat_of(record, member);
    if (!present.contains(seat.name())) machines.insert(seat.machine());
  }
  return machines.size();
}

/// Shorter names first, so that worker 9 comes before worker 10.
auto natural_order(const wire::Seat& seat) {
  return std::tuple(seat.machine().size(), std::string_view(seat.machine()), seat.name().size(),
                    std::string_view(seat.name()));
}

}  // namespace

wire::LedgerRecord new_ledger(StoreId store, uint32_t block_bytes) {
  wire::LedgerRecord record;
  record.set_format(kLedgerFormat);
  record.set_store(raw(store));
  record.set_block_bytes(block_bytes);
  record.set_copies(1);
  return record;
}

std::string serialize(wire::LedgerRecord record) {
  // Two messages, one after the other, are read as one.
  wire::LedgerRecord lists;
  lists.mutable_seats()->Swap(record.mutable_seats());
  lists.mutable_members()->Swap(record.mutable_members());
  lists.mutable_exclusions()->Swap(record.mutable_exclusions());
  lists.mutable_launches()->Swap(record.mutable_launches());
  lists.mutable_ended_launches()->Swap(record.mutable_ended_launches());
  lists.mutable_earlier_launches()->Swap(record.mutable_earlier_launches());
  return lists.SerializeAsString() + record.SerializeAsString();
}

wire::LedgerRecord parse_ledger_record(std::string_view bytes) {
  auto record = wire::parse<wire::LedgerRecord>(bytes);
  if (record.format() != kLedgerFormat) {
    throw UsageError(fmt::format("the ledger has format {}, but this version knows only {}",
                                 record.format(), kLedgerFormat));
  }
  const uint32_t block_bytes = record.block_bytes();
  const bool runs = record.state() == wire::LedgerRecord::RUNNING;
  if (!std::has_single_bit(block_bytes) || block_bytes > kMaxBlockBytes || record.copies() == 0 ||
      record.copies() > 2 || !wire::LedgerRecord::State_IsValid(record.state()) ||
      record.cause().kind() > static_cast<uint32_t>(ErrorKind::job_failed) ||
      (runs && (record.members().empty() || record.lease_ms() == 0))) {
    throw Malformed("record in the ledger");
  }
  Roster::check(record);
  return record;
}

bool is_running(const wire::LedgerRecord& record, Generation generation) {
  return record.state() == wire::LedgerRecord::RUNNING && record.generation() == raw(generation);
}

const wire::Member* find_member(const wire::LedgerRecord& record, const std::string& name) {
  for (const wire::Member& member : record.members()) {
    if (seat_of(record, member).name() == name) return &member;
  }
  return nullptr;
}

bool is_retired(const wire::LedgerRecord& record, uint64_t launch) {
  return has(record.ended_launches(), launch) || has(record.earlier_launches(), launch);
}

std::optional<Cause> last_cause(const wire::LedgerRecord& record) {
  if (record.cause().kind() == 0) return std::nullopt;
  return Cause{static_cast<ErrorKind>(record.cause().kind()), record.cause().message()};
}

Duration patience(const wire::LedgerRecord& record, const Settings& settings) {
  const uint32_t doublings = std::min(record.setbacks() / kSetbacksPerDoubling, kMaxDoublings);
  return settings.failure_timeout * (1 << doublings);
}

Duration shortest_window(const wire::LedgerRecord& record, const Settings& settings) {
  return patience(record, settings) * 3 / 5;
}

void raise(wire::LedgerRecord& record, const Cause& cause, WorkerId accuser) {
  if (cause.accused != WorkerId::none) record.set_setbacks(record.setbacks() + 1);
  record.set_generation(record.generation() + 1);
  record.set_state(wire::LedgerRecord::OPEN);
  set_cause(record, cause);
  for (const wire::Member& member : record.members()) {
    if (member.worker() != raw(cause.accused)) continue;
    if (record.accusations_size() == kMaxAccusations) {
      record.mutable_accusations()->DeleteSubrange(0, 1);
    }
    wire::Accusation& accusation = *record.add_accusations();
    accusation.set_accuser(raw(accuser));
    accusation.set_accused(member.worker());
    accusation.set_accused_process(member.process());
  }
}

bool continues_job(const wire::LedgerRecord& record, std::span<const wire::Notice> notices) {
  return std::any_of(notices.begin(), notices.end(), [&](const wire::Notice& notice) {
    return has(record.launches(), notice.launch());
  });
}

bool all_registered(const wire::LedgerRecord& record, std::span<const wire::Notice> notices,
                    const Settings& settings) {
  if (!continues_job(record, notices) && notices.size() < settings.expected_workers) return false;
  const std::set<std::string_view> present = names_in(notices);
  return machines_with_absentees(record, present) == 0 &&
         std::all_of(record.waiting().begin(), record.waiting().end(),
                     [&](const std::string& name) { return present.contains(name); });
}

/// One machine can be done without. Two may well have both copies of something, so that closing
/// early would gain nothing; and the more workers there are, the likelier that some are just slow.
Duration registration_window(const wire::LedgerRecord& record,
                             std::span<const wire::Notice> notices, const Settings& settings) {
  const Duration window = shortest_window(record, settings);
  if (machines_with_absentees(record, names_in(notices)) <= 1) return window;
  return window * std::max<int>(1, std::bit_width(unsigned(record.members_size()) / kFewWorkers));
}

void close(wire::LedgerRecord& record, std::vector<wire::Notice> notices, const Settings& settings,
           uint64_t random) {
  std::sort(notices.begin(), notices.end(), [](const wire::Notice& a, const wire::Notice& b) {
    return natural_order(a.seat()) < natural_order(b.seat());
  });
  choose_run(record, notices, random);
  std::vector<wire::Member> members = seat(record, notices);
  // Whoever has registered has given up its lease, even if it is now excluded.
  incur_lease_debt(record, members);
  exclude_troublemakers(record, members);

  record.mutable_members()->Assign(members.begin(), members.end());
  if (seat_of(record, members.front()).machine() != seat_of(record, members.back()).machine()) {
    record.set_copies(2);
  }
  record.clear_waiting();
  record.clear_unfit();
  record.clear_waiting_launches();
  record.clear_roll_call();
  record.set_lease_ms(static_cast<uint32_t>(settings.failure_timeout.count()));
  record.set_state(wire::LedgerRecord::RUNNING);
}

bool knock(wire::LedgerRecord& record, const Settings& settings, bool is_fit) {
  const bool is_new = !has(record.waiting(), settings.name);
  auto& unfit = *record.mutable_unfit();
  const auto entry = std::find(unfit.begin(), unfit.end(), settings.name);
  if (!is_new && (!is_fit || entry == unfit.end())) return false;
  if (is_new) record.add_waiting(settings.name);
  if (!has(record.waiting_launches(), settings.launch)) {
    record.add_waiting_launches(settings.launch);
  }
  if (entry != unfit.end()) unfit.erase(entry);
  if (!is_fit) record.add_unfit(settings.name);
  return true;
}

void commit(wire::LedgerRecord& record, uint64_t map_digest) {
  record.set_commit_generation(record.generation());
  record.set_commit_epoch(record.commit_epoch() + 1);
  record.set_map_digest(map_digest);
  record.clear_lease_debt_ms();
  record.clear_accusations();
  record.clear_setbacks();
  adopt_waiting_launches(record);
  for (const std::string& name : record.waiting()) {
    if (has(record.unfit(), name)) continue;
    return raise(record, {ErrorKind::epoch_aborted, "worker " + name + " is joining"});
  }
}

void end_job(wire::LedgerRecord& record, const std::optional<Cause>& failure) {
  record.set_generation(record.generation() + 1);
  record.set_state(wire::LedgerRecord::ENDED);
  record.clear_cause();
  if (failure) {
    set_cause(record, *failure);
    incur_lease_debt(record, {});
  }
  record.clear_members();
  record.clear_waiting();
  record.clear_unfit();
  adopt_waiting_launches(record);
  record.clear_waiting_launches();
  retire_launches(record);
}

}  // namespace epocharray
