#include "checkpoint/schedule.h"

namespace epocharray::checkpoint {
namespace {

constexpr size_t kMaxAnswered = 4096;
constexpr Duration kLongestRetryDelay = std::chrono::minutes(1);

}  // namespace

Schedule::Schedule(Context& context, Seams seams)
    : own_files(context),
      context_(context),
      seams_(std::move(seams)),
      due_(context.loop.now() + context.settings.checkpoint.interval) {}

void Schedule::ask(uint64_t request, bool stops) {
  if (std::ranges::count(answered_, request) == 0) requests_[request] = stops;
}

Part Schedule::wishes() const {
  Part part;
  // The news of a stop is repeated, since an abort may have kept it from some workers.
  part.set_stops(has_stopped_);
  part.set_is_due(has_stopped_ || !requests_.empty() || context_.loop.now() >= due_);
  for (const auto& [request, stops] : requests_) {
    part.add_requests(request);
    stops ? part.set_stops(true) : part.set_is_kept(true);
  }
  return part;
}

void Schedule::note_begun(const Part& plan) {
  interruptions_ = plan.interruptions();  // So the count outlives any worker.
  // Its id differs from the attempt's, whose real end other workers may have told of.
  if_interrupted_ = {~plan.attempt(), plan.shown_epoch(),
                     "an abort interrupted it, so it is tried again with the files that still fit"};
}

void Schedule::tell_if_interrupted() {
  if (!if_interrupted_) return;
  seams_.tell(*std::exchange(if_interrupted_, std::nullopt));
  due_ = context_.loop.now();
  ++interruptions_;
}

void Schedule::hear(const News& news) {
  if_interrupted_.reset();
  interruptions_ = 0;
  const Duration interval = context_.settings.checkpoint.interval;
  due_ = context_.loop.now() +
         (news.error.empty() ? interval : std::min(interval, kLongestRetryDelay));
  for (const uint64_t request : news.requests) {
    requests_.erase(request);
    answered_.push_back(request);
    if (answered_.size() > kMaxAnswered) answered_.pop_front();
  }
  has_stopped_ |= news.stops;
  seams_.tell(news);
}

}  // namespace epocharray::checkpoint
