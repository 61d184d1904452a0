#include "temporary_store.h"

#include "base/threads.h"

namespace epocharray::cli {

TemporaryStore::TemporaryStore() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    if (action.sa_handler != SIG_IGN) sigaddset(&signals, signal);  // As under nohup.
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  start_thread([signals, path = folder_.path()] {
    int signal = 0;
    sigwait(&signals, &signal);
    std::error_code ignored;
    std::filesystem::remove_all(path, ignored);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    raise(signal);
  }).detach();
}

Settings TemporaryStore::only_worker(const Settings& wanted) const {
  JobOptions options{.workers = 1};
  options.worker = wanted;
  return lay_out_workers(folder_, options).front();
}

}  // namespace epocharray::cli
