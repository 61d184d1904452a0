#include "ledger/record/ledger_pool.h"

#include "base/deflate.h"
#include "base/varint.h"

namespace epocharray {
namespace {

/// No message of Protocol Buffers begins with it.
constexpr char kMarkOfPool = '\0';
/// Workers that hear of a view change together may be so many shared reads apart when they
/// register.
constexpr int kReadsBehind = 4;

std::string pack(const std::map<std::string, std::string>& registrations) {
  std::string all;
  for (const auto& [name, value] : registrations) {
    append_varint(all, value.size());
    all += value;
  }
  return kMarkOfPool + deflated(all);
}

}  // namespace

std::vector<std::string> registrations_in(std::string_view value) try {
  if (!value.starts_with(kMarkOfPool)) return {std::string(value)};
  const std::string all = inflated(value.substr(1));
  std::vector<std::string> values;
  for (std::string_view rest = all; !rest.empty(); rest.remove_prefix(values.back().size())) {
    const uint64_t bytes = take_varint(rest);
    values.emplace_back(rest.substr(0, bytes));
  }
  return values;
} catch (const Malformed&) {
  return {};
}

LedgerPool::LedgerPool(Loop& loop, Ledger& ledger, Options options)
    : loop_(loop), ledger_(ledger), options_(std::move(options)) {
  scope_.spawn(read_for_ever());
  scope_.spawn(post_for_ever());
}

Task<std::string> LedgerPool::refresh() {
  Future<std::string> error(loop_);
  readers_.push_back(error.callback());
  has_reader_.notify_all();
  co_return co_await error.get();
}

/// A read that is under way may miss a swap that ended before a later caller came, so that caller
/// waits for the next one.
Task<> LedgerPool::read_for_ever() {
  for (;;) {
    while (readers_.empty()) co_await has_reader_.wait();
    const Waiters readers = std::exchange(readers_, {});
    const Time began = loop_.now();
    Future<Ledger::Reading> future(loop_);
    ledger_.read(version_, future.callback());
    Ledger::Reading reading = co_await future.get();
    if (reading.error.empty() && reading.version != version_) {
      // If the ledger has gone back, the workers are to see that.
      newest_ = reading.version < version_ ? reading.version : std::max(newest_, reading.version);
      version_ = reading.version;
      record_ = std::move(reading.record);
    }
    for (const auto& tell : readers) tell(reading.error);
    const Duration taken = loop_.now() - began;
    read_period_ = std::max(taken, options_.gap);
    if (taken < options_.gap) co_await sleep(loop_, options_.gap - taken);
  }
}

/// Workers that swap at the same time mostly mean the same change. A loser reads before its next
/// try. It is told of the other's error, since its own swap would have met that too.
Task<Ledger::Swap> LedgerPool::swap(Ledger::Version expected, std::string record) {
  if (may_win(expected)) {
    Future<Ledger::Swap> outcome(loop_);
    scope_.spawn(pass_swap_on(expected, std::move(record), outcome.callback()));
    co_return co_await outcome.get();
  }
  Ledger::Swap lost;
  if (is_swapping_) {
    Future<std::string> error(loop_);
    losers_.push_back(error.callback());
    lost.error = co_await error.get();
  }
  co_return lost;
}

Task<> LedgerPool::pass_swap_on(Ledger::Version expected, std::string record,
                                std::function<void(Ledger::Swap)> done) {
  Future<Ledger::Swap> future(loop_);
  is_swapping_ = true;
  ledger_.swap(expected, std::move(record), future.callback());
  const Ledger::Swap outcome = co_await future.get();
  is_swapping_ = false;
  newest_ = std::max(newest_, outcome.version);
  done(outcome);
  for (const auto& tell : std::exchange(losers_, {})) tell(outcome.error);
}

Task<std::string> LedgerPool::post(std::string name, std::string value) {
  registrations_[std::move(name)] = std::move(value);
  Future<std::string> error(loop_);
  posters_.push_back(error.callback());
  has_poster_.notify_all();
  co_return co_await error.get();
}

Task<> LedgerPool::post_for_ever() {
  for (;;) {
    while (posters_.empty()) co_await has_poster_.wait();
    const Time deadline =
        loop_.now() + std::min(kReadsBehind * read_period_, options_.longest_wait);
    while (posters_.size() < options_.workers && loop_.now() < deadline) {
      co_await has_poster_.wait_for(deadline - loop_.now());
    }
    const Waiters posters = std::exchange(posters_, {});
    Future<std::string> future(loop_);
    ledger_.post(options_.host, pack(registrations_), future.callback());
    const std::string error = co_await future.get();
    for (const auto& tell : posters) tell(error);
  }
}

}  // namespace epocharray
