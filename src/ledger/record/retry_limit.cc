#include "ledger/record/retry_limit.h"

#include <fmt/format.h>

#include "ledger/record/exclusion.h"

namespace epocharray {
namespace {

constexpr int kAttemptsWithoutPause = 2;
constexpr uint32_t kLeastCutsToGiveUp = 8;

/// How many exclusions in one epoch make the job give up. Their back-offs then add up to more than
/// the unavailable timeout.
uint32_t cuts_to_give_up(const Settings& settings) {
  const auto longest_back_off = back_off_after(kMaxBackOffDoublings, settings);
  return kLeastCutsToGiveUp + settings.unavailable_timeout / longest_back_off;
}

/// The exclusion of `suspected` or `reporter` that has been repeated too often in this epoch, or
/// null.
const wire::Exclusion* find_lasting_cut(const wire::LedgerRecord& record, WorkerId suspected,
                                        WorkerId reporter, const Settings& settings) {
  for (const wire::Exclusion& exclusion : record.exclusions()) {
    const bool is_party =
        exclusion.worker() == raw(suspected) || exclusion.worker() == raw(reporter);
    if (is_party && exclusion.cut_epoch() == record.commit_epoch() &&
        exclusion.cuts() >= cuts_to_give_up(settings)) {
      return &exclusion;
    }
  }
  return nullptr;
}

}  // namespace

Duration pause_before_retry(const wire::LedgerRecord& record, const Settings& settings) {
  const auto& attempts = record.failed_attempts();
  if (attempts.size() <= kAttemptsWithoutPause) return {};
  const wire::FailedAttempt& last = *attempts.rbegin();
  if (last.generation() != record.generation() || last.worker() == 0) return {};
  return Duration(settings.failure_timeout) / 2 * (attempts.size() - kAttemptsWithoutPause);
}

Cause limit_retries(const wire::LedgerRecord& record, Cause cause, WorkerId reporter,
                    const Settings& settings) {
  if (!cause.worth_retrying()) return cause;
  if (cause.origin != Cause::Origin::cluster) {
    if (record.failed_attempts_size() + 1 < kMaxFailedAttempts) return cause;
    cause.kind = ErrorKind::job_failed;
    cause.message = fmt::format("{} attempts at epoch {} have ended in errors. The last: {}",
                                kMaxFailedAttempts, record.commit_epoch(), cause.message);
  } else if (cause.suspected != WorkerId::none) {
    const wire::Exclusion* cut = find_lasting_cut(record, cause.suspected, reporter, settings);
    if (cut == nullptr) return cause;
    cause.kind = ErrorKind::data_unavailable;
    cause.message = fmt::format(
        "the job can neither work with machine {} nor commit without it: it was excluded {} times "
        "in epoch {}. The last failure: {}",
        record.identities(static_cast<int>(cut->worker()) - 1).machine(), cut->cuts(),
        record.commit_epoch(), cause.message);
  }
  return cause;
}

}  // namespace epocharray
