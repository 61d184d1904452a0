// A worker's account says how it spent an epoch. Accounts are added up on their way up the sync's
// tree, and the sum comes back down. These pure functions make that sum, and read it.
#pragma once

#include <map>

#include "io/loop.h"
#include "monitoring/status/history.h"
#include "rpc/roster.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

/// The result's size does not depend on how many workers are in it.
void add_account(wire::Account& into, const wire::Account& other);

/// `all` is the sum over the job, and `seconds` the epoch's length on this worker's clock.
monitoring::Account split_time(const wire::Account& all, double seconds);

/// How long after the average worker the slowest was ready.
double delay_s(const wire::Account& all);

/// For one worker's account. `waits` are those of its calls, by machine.
void set_awaited(wire::Account& account, std::vector<Duration> waits);
/// The seconds for which machines have held the epoch up: by answering slowly, by coming late to
/// the sync, or by preparing slowly.
std::map<int, double> delays_by_machine(const wire::Account& all, const Roster& roster);

monitoring::HostUsage usage_in(const wire::Account& account);
void set_usage(wire::Account& account, const monitoring::HostUsage& usage);

/// These two convert between an account's checkout times and their form in memory.
monitoring::CheckoutTimes checkouts_in(const wire::Account& account);
void set_checkouts(wire::Account& account, const monitoring::CheckoutTimes& times);

}  // namespace epocharray
