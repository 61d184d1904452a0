// When to stop retrying an epoch.
//
// Crashes, pauses and cuts are retried for as long as they go on, since the job must finish after
// any number of them. Two things are not: an error that comes back in every attempt, and a machine
// that the job can neither work with nor do without.
#pragma once

#include "base/settings.h"
#include "io/loop.h"
#include "ledger/record/ledger_record.h"

namespace epocharray {

/// Enough for the exclusion of five machines with an error of their own.
constexpr int kMaxFailedAttempts = 12;

/// How long workers wait before they register for the view change that is under way. The pause
/// grows with repeated errors within workers, so that a transient cause, such as a shortage of
/// memory, has about twenty failure timeouts to go away.
Duration pause_before_retry(const wire::LedgerRecord& record, const Settings& settings);

/// The cause with which to end the record's generation: `cause` itself, or one that is not worth
/// retrying if the epoch has had its last attempt. `reporter` is the worker that found the cause.
Cause limit_retries(const wire::LedgerRecord& record, Cause cause, WorkerId reporter,
                    const Settings& settings);

}  // namespace epocharray
