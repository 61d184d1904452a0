#include "rpc/call_log.h"

#include <algorithm>

namespace epocharray {

void CallNumbers::open(Call& call, bool may_wait_long) {
  call.number = ++last_;
  (may_wait_long ? waiting_ : prompt_).push_back(call);
}

void CallNumbers::report_ended(wire::Request& request) const {
  request.set_ended_below(prompt_.empty() ? last_ + 1 : prompt_.front().number);
  request.clear_waiting();
  for (const Call& call : waiting_) request.add_waiting(call.number);
}

struct CallLog::Call {
  uint32_t resends = 0;  // Of the latest copy.
  bool keeps_reply = true;
  /// Null once the call has been answered or refused.
  std::unique_ptr<Responder> responder;
  std::optional<Packet> reply;
};

class CallLog::Recorder final : public Responder, public Recycled {
 public:
  explicit Recorder(std::shared_ptr<Call> call) : call_(std::move(call)) {}
  ~Recorder() override { call_->responder.reset(); }

  void reply(Packet packet) override {
    if (call_->keeps_reply) call_->reply = packet;
    std::exchange(call_->responder, nullptr)->reply(std::move(packet));
  }

 private:
  std::shared_ptr<Call> call_;
};

std::unique_ptr<Responder> CallLog::admit(const wire::Request& request,
                                          std::unique_ptr<Responder> responder) {
  forget_ended(request);
  if (request.number() == 0) return responder;
  if (request.number() < ended_below_ && !calls_.contains(request.number())) return nullptr;
  std::shared_ptr<Call>& call = calls_[request.number()];
  if (call) {
    if (request.resends() <= call->resends) return nullptr;
    call->resends = request.resends();
    if (call->responder) {
      call->responder = std::move(responder);
      return nullptr;
    }
    if (call->reply) responder->reply(*call->reply);
    if (call->keeps_reply) return nullptr;
  }
  call = make_recycled<Call>();
  *call = {request.resends(), !request.has_read_back(), std::move(responder), std::nullopt};
  return std::make_unique<Recorder>(call);
}

/// What a request says of ended calls stays true, so the order of arrival does not matter.
void CallLog::forget_ended(const wire::Request& request) {
  for (const uint64_t number : request.waiting()) {
    if (number >= ended_below_) calls_.try_emplace(number);
  }
  ended_below_ = std::max(ended_below_, request.ended_below());
  for (auto call = calls_.begin(); call != calls_.end() && call->first < request.ended_below();) {
    const bool is_waiting = std::ranges::count(request.waiting(), call->first) > 0;
    call = is_waiting ? std::next(call) : calls_.erase(call);
  }
}

}  // namespace epocharray
