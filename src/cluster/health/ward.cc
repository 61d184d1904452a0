#include "cluster/health/ward.h"

#include <fmt/format.h>

#include "cluster/health/timed_transfer.h"
#include "ledger/record/sick_leave.h"

namespace epocharray::health {
namespace {

/// A machine is shown to operators once it has been slow for so long, until its weight is 1 again.
constexpr uint32_t kSlowPeriodsToShow = 3;
constexpr int kPeriodsBetweenTests = 5;
/// A return that fails costs the job about ten periods, so each makes the next wait twice as long.
constexpr int kPeriodsOut = 10;
constexpr uint32_t kMostDoublings = 7;
/// A link that loses packets passes a single test now and then.
constexpr int kTestsToPass = 3;
constexpr float kMostBytesPerSync = 8 << 20;

}  // namespace

void Ward::note(Verdict verdict) {
  verdict_ = std::move(verdict);
  has_been_member_ = true;
  for (const Chart& chart : verdict_.charts()) {
    if (chart.relief() > 0) ever_relieved_[chart.sickness().machine()] = chart.sickness();
  }
}

std::vector<wire::Sickness> Ward::note(WeightList weights, const Roster& roster) {
  weights_ = std::move(weights);
  const std::set<std::string> before = std::exchange(of_low_weight_, {});
  std::vector<wire::Sickness> found;
  for (const Weight& weight : weights_) {
    const WorkerId worker{static_cast<uint16_t>(weight.worker())};
    if (!roster.contains(worker)) continue;
    const std::string& name = roster.machine_name(worker);
    if (weight.slow_periods() < kSlowPeriodsToShow && !before.contains(name)) continue;
    of_low_weight_.insert(name);
    wire::Sickness sickness;
    sickness.set_machine(name);
    sickness.set_worker(weight.worker());
    sickness.set_part(weight.part());
    sickness.set_slowdown(weight.slowdown());
    if (ever_relieved_.insert_or_assign(name, sickness).second) found.push_back(sickness);
  }
  return found;
}

std::map<std::string, Ward::Patient> Ward::patients() const {
  std::map<std::string, Patient> patients;
  for (const auto& [name, sickness] : ever_relieved_) patients[name] = {sickness, State::recovered};
  for (const Chart& chart : verdict_.charts()) {
    if (chart.relief() > 0) patients[chart.sickness().machine()].state = State::relieved;
  }
  for (const std::string& name : of_low_weight_) patients[name].state = State::relieved;
  for (const wire::SickLeave& leave : ledger_.record().sick_leaves()) {
    const Patient patient{leave.sickness(), leave.is_out() ? State::out : State::recovered};
    const std::string& name = leave.sickness().machine();
    if (leave.is_out() || !patients.contains(name)) patients[name] = patient;
  }
  return patients;
}

/// The worker that the ledger names may be gone, if the host has been started anew.
const wire::SickLeave* Ward::leave_to_end() const {
  const wire::LedgerRecord& record = ledger_.record();
  const wire::SickLeave* leave = find_sick_leave(record, context_.settings.machine);
  if (leave == nullptr || !has_been_member_) return leave;
  const int identity = static_cast<int>(leave->sickness().worker()) - 1;
  const bool is_named = identity >= 0 && identity < record.identities_size() &&
                        record.identities(identity).name() == context_.settings.name;
  return is_named ? leave : nullptr;
}

Task<> Ward::return_when_well(Store& store) {
  const std::string& machine = context_.settings.machine;
  for (int periods_out = 0;;) {
    co_await sleep(context_.loop, kPeriodsBetweenTests * period_of(context_.settings));
    const wire::SickLeave* leave = leave_to_end();
    periods_out = leave != nullptr ? periods_out + kPeriodsBetweenTests : 0;
    if (leave == nullptr) continue;
    // A host that has been started anew may have been repaired, and is tested at once.
    const int least_periods = kPeriodsOut << std::min(leave->times() - 1, kMostDoublings);
    if (has_been_member_ && periods_out < least_periods) continue;
    const bool has_passed = co_await is_well(leave->sickness(), store);
    if (!has_passed) {
      context_.counters.add(Counter::returns_refused);
      continue;
    }
    verdict_.Clear();
    weights_.Clear();
    of_low_weight_.clear();
    context_.log(LogLevel::info, fmt::format("machine {} is fast again, and rejoins", machine));
    const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
      return end_sick_leave(record, machine);
    };
    co_await ledger_.update(change);
  }
}

Task<bool> Ward::is_well(wire::Sickness sickness, Store& store) {
  try {
    for (int test = 0; test < kTestsToPass; ++test) {
      const float rate = co_await time_part(sickness, store);
      if (rate < sickness.sound_rate()) co_return false;
    }
  } catch (const OutOfDisk&) {
    // The room for a test comes only with the return, which erases the old copies.
  }
  if (sickness.sound_bandwidth() == 0) co_return true;
  co_return co_await has_bandwidth(sickness.sound_bandwidth());
}

std::string Ward::address_of_any_member() const {
  const auto& members = ledger_.record().members();
  return members[static_cast<int>(context_.loop.random() % members.size())].address();
}

/// The best try counts, since the member at the other end may be busy.
Task<bool> Ward::has_bandwidth(float bytes_per_s) {
  for (int test = 0; test < kTestsToPass && !ledger_.record().members().empty(); ++test) {
    const std::string address = address_of_any_member();
    const float bandwidth = co_await time_bandwidth(context_, network_, address);
    if (bandwidth >= bytes_per_s) co_return true;
  }
  co_return false;
}

Task<float> Ward::time_part(const wire::Sickness& sickness, Store& store) {
  if (sickness.part() == wire::Sickness::DISK) {
    if (store.id() == StoreId::none) co_return sickness.sound_rate();  // It is a new disk.
    const auto bytes = static_cast<uint64_t>(
        std::clamp<float>(sickness.bytes_per_sync(), kPageBytes, kMostBytesPerSync));
    const Time began = context_.loop.now();
    co_await store.write_for_test(bytes);
    const std::chrono::duration<float> taken = context_.loop.now() - began + Duration(1);
    co_return static_cast<float>(bytes) / taken.count();
  }
  if (sickness.part() == wire::Sickness::PROCESSOR && processor_ != nullptr) {
    processor_->start(kProcessorTestLength);
    co_await sleep(context_.loop, 2 * kProcessorTestLength);
    co_return static_cast<float>(processor_->rate());
  }
  if (ledger_.record().members().empty()) co_return 0;
  const std::string address = address_of_any_member();
  co_return co_await time_transfer(context_, network_, address);
}

}  // namespace epocharray::health
