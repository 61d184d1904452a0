// A library to preload into a job. A thread that has called `limit_threads` can start only so many
// more. A real limit would also hit the threads that the library starts for its disk.
// With THREADS_OF_A_WORKER, each worker can start only that many in all its life.
#include <dlfcn.h>
#include <pthread.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>

namespace {

thread_local int t_threads_left = -1;  // Negative without a limit.

bool is_over_the_workers_limit() {
  static const char* const limit =
      getenv("EPOCHARRAY_SETTINGS") != nullptr ? getenv("THREADS_OF_A_WORKER") : nullptr;
  static std::atomic<long> started = 0;
  return limit != nullptr && started++ >= strtol(limit, nullptr, 10);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] void limit_threads(int count) { t_threads_left = count; }

extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
                              void* (*run)(void*), void* argument) noexcept {
  static auto* const real =
      reinterpret_cast<decltype(pthread_create)*>(dlsym(RTLD_NEXT, "pthread_create"));
  if (t_threads_left == 0) return EAGAIN;
  if (is_over_the_workers_limit()) return EAGAIN;
  if (t_threads_left > 0) --t_threads_left;
  return real(thread, attributes, run, argument);
}
