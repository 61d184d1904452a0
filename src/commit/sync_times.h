// Times the steps of one sync, for the counters and the debug log.
#pragma once

#include "base/ids.h"
#include "io/context.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

class SyncTimes {
 public:
  SyncTimes(Context& context, Epoch epoch, const wire::Step& step);

  /// `own_end` is when this worker's writes had arrived. It then waited for the other workers'.
  void end_drain(Time own_end);
  void end_prepare() { prepare_ = end_step(Counter::sync_prepare_us); }
  void end_commit() { commit_ = end_step(Counter::sync_commit_us); }
  void end_confirmation();

 private:
  Duration end_step(Counter counter);

  Context& context_;
  const std::string name_;
  Time step_began_ = context_.loop.now();
  Duration own_drain_{}, others_drain_{}, prepare_{}, commit_{};
};

}  // namespace epocharray
