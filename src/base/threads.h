// Starting threads, which a limit on processes or on address space may refuse.
#pragma once

#include <pthread.h>

#include <csignal>
#include <system_error>
#include <thread>

namespace epocharray {

/// Throws a std::system_error that tells the user which limits to look at.
template <class Body>
std::jthread start_thread(Body body) {
  try {
    return std::jthread(std::move(body));
  } catch (const std::system_error& refusal) {
    throw std::system_error(
        refusal.code(),
        "can't start a thread (raise ulimit -u and -v, or use fewer workers or --threads)");
  }
}

/// Blocks all signals in this thread for as long as it lives, so that new threads inherit that.
/// Signals are the business of the user's threads.
class NoSignals {
 public:
  NoSignals() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before_);
  }
  NoSignals(const NoSignals&) = delete;
  NoSignals& operator=(const NoSignals&) = delete;
  ~NoSignals() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

}  // namespace epocharray
