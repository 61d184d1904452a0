#include "worker/failure_log.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/malformed.h"

namespace epocharray {
namespace {

constexpr size_t kMostKeptCauses = 1024;
constexpr size_t kMostReportedMessages = 16;
/// A failure that recurs by itself may keep a program from ever catching up.
constexpr uint64_t kMostWithheld = 64;

Cause forgotten_cause(ErrorKind kind = ErrorKind::job_failed) {
  return {kind, "an attempt has failed, too long ago for its cause to be known"};
}

Cause decode(const wire::Cause& cause) {
  if (cause.kind() > static_cast<uint32_t>(ErrorKind::job_failed)) throw Malformed("failure");
  Cause failure{static_cast<ErrorKind>(cause.kind()), cause.message()};
  if (failure.worth_retrying()) throw Malformed("failure");
  return failure.message.empty() ? forgotten_cause(failure.kind) : failure;
}

}  // namespace

/// What was withheld before a later commit concerns the program no more.
void FailureLog::begin(Epoch epoch) {
  if (std::exchange(epoch_, epoch) == epoch) return;
  latest_.resize(latest_.size() - std::min<uint64_t>(latest_.size(), count_ - due_));
  first_of_epoch_ = count_ = due_;
}

void FailureLog::append(Cause failure) {
  EA_CHECK(!failure.worth_retrying());
  if (latest_.size() == kMostKeptCauses) latest_.pop_front();
  latest_.push_back(std::move(failure));
  ++count_;
}

void FailureLog::add(Cause failure, Epoch epoch) {
  begin(epoch);
  append(std::move(failure));
  if (!is_behind_ || count_ - due_ > kMostWithheld) due_ = count_;
}

wire::Failures FailureLog::since(Epoch epoch) {
  begin(epoch);
  wire::Failures failures;
  failures.set_count(count_ - first_of_epoch_);
  const auto reported = std::min<size_t>(failures.count(), latest_.size());
  for (size_t index = latest_.size() - reported; index < latest_.size(); ++index) {
    wire::Cause& cause = *failures.add_latest();
    cause.set_kind(static_cast<uint32_t>(latest_[index].kind));
    // The kind alone decides which handler of the program gets it.
    if (latest_.size() - index <= kMostReportedMessages) cause.set_message(latest_[index].message);
  }
  return failures;
}

void FailureLog::learn(const wire::Failures& longest) {
  while (count_ - first_of_epoch_ < longest.count()) {
    const uint64_t left = longest.count() - (count_ - first_of_epoch_);
    append(std::cmp_greater(left, longest.latest_size())
               ? forgotten_cause()
               : decode(longest.latest(longest.latest_size() - static_cast<int>(left))));
  }
}

bool FailureLog::catch_up() {
  is_behind_ = false;
  return std::exchange(due_, count_) != count_;
}

Cause FailureLog::take_due() {
  EA_CHECK(has_due());
  const uint64_t left = count_ - taken_++;
  return left > latest_.size() ? forgotten_cause() : latest_[latest_.size() - left];
}

}  // namespace epocharray
