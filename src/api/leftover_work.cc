#include "api/leftover_work.h"

#include "api/for_each.h"

namespace epocharray::detail {

void LeftoverWork::begin_phase() {
  bodys_thread_ = std::this_thread::get_id();
  // The others may have saved the phase whose body threw here. Then the next one drains its work.
  if (!has_thrown_) have_other_threads_changed_ = false;
  is_watching_ = true;
}

bool LeftoverWork::run(const std::function<void()>& body) {
  const bool follows_throw = std::exchange(has_thrown_, true);
  is_repeat_asked_ = false;
  body();
  has_thrown_ = false;
  return is_repeat_asked_ || (follows_throw && have_other_threads_changed_ && is_watching_);
}

void LeftoverWork::recover(const std::function<bool()>& action) {
  begin_phase();  // The old work may write as soon as the job runs again.
  if (action() && !has_sync_thrown_) has_thrown_ = true;
  has_sync_thrown_ = false;
  if (!has_thrown_) end_phase();
}

void LeftoverWork::sync(const std::function<void(bool)>& action) {
  end_phase();
  has_sync_thrown_ = true;
  action(std::exchange(has_thrown_, false) && have_other_threads_changed_);
  has_sync_thrown_ = false;
}

/// The library's own loops wait for their threads, also when they throw.
void LeftoverWork::note_thread() {
  if (have_other_threads_changed_ || is_in_loop()) return;
  if (std::this_thread::get_id() != bodys_thread_) have_other_threads_changed_ = true;
}

void repeat_attempt() { own_client().leftover_work().ask_for_repeat(); }

}  // namespace epocharray::detail
