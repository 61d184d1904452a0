#include "recovery/down_replicas.h"

#include "epocharray/errors.hpp"
#include "ledger/record/sick_leave.h"

namespace epocharray {
namespace {

constexpr int kLooksPerTimeout = 5;

std::vector<WorkerId> absent_replicas(const Roster& roster, const OwnershipMap& map) {
  std::vector<WorkerId> absent;
  for (size_t id = 1; id < roster.id_limit(); ++id) {
    const WorkerId worker{static_cast<uint16_t>(id)};
    if (!roster.contains(worker) && map.tally().held(worker) > 0) absent.push_back(worker);
  }
  return absent;
}

}  // namespace

void DownReplicas::note_members(const Roster& roster) {
  if (std::erase_if(awaited_, [&](WorkerId worker) { return roster.contains(worker); }) > 0) {
    waited_in_.reset();
  }
}

Task<> DownReplicas::wait_if_curable(std::exception_ptr error, const Peers& peers,
                                     const OwnershipMap& map) {
  const Cause cause = cause_of(error);
  if (cause.kind != ErrorKind::data_unavailable) co_return;
  if (ledger_.record().purpose().may_go_back()) throw LostData(cause.message);
  awaited_ = absent_replicas(peers.roster(), map);
  if (awaited_.empty()) co_return;
  const Epoch epoch = peers.stamp().epoch;
  if (std::exchange(waited_in_, epoch) != epoch) {
    deadline_ = context_.loop.now() + context_.settings.unavailable_timeout;
    context_.log(LogLevel::warning, cause.message + ". Waiting for the workers that are away");
  }
  const LedgerClient::Change recall = end_all_sick_leaves;
  while (context_.loop.now() < deadline_) {
    co_await ledger_.try_refresh();
    co_await ledger_.update(recall);
    if (const auto& waiting = ledger_.record().waiting(); !waiting.empty()) {
      throw EpochAborted("worker " + waiting[0] + " is joining");
    }
    co_await sleep(context_.loop, Duration(context_.settings.failure_timeout) / kLooksPerTimeout);
  }
}

}  // namespace epocharray
