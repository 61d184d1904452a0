#include "forks.h"

#include <pthread.h>

namespace epocharray::python {
namespace {

bool g_is_forked = false;

}  // namespace

void watch_for_forks() {
  [[maybe_unused]] static const int once =
      pthread_atfork(nullptr, nullptr, [] { g_is_forked = true; });
}

bool is_forked() { return g_is_forked; }

}  // namespace epocharray::python
